#include "tools/bench/length_sampler.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <vector>

namespace kvhandoff::bench {
namespace {

double get_normal_cdf(double value) {
  return std::erfc(-value / std::numbers::sqrt2) / 2;
}

/// Solves E[min(X, maximum)] = mean for the location of the log-normal X, by bisection.
double compute_location(const LengthDistribution& distribution) {
  const double sigma = distribution.sigma;
  if (sigma == 0) return std::log(distribution.mean);
  const double log_maximum = std::log(distribution.maximum);
  double low = -50;
  double high = 50;
  for (int step = 0; step < 60; ++step) {
    const double location = (low + high) / 2;
    const double z_score = (log_maximum - location) / sigma;
    const double mean = std::exp(location + sigma * sigma / 2) * get_normal_cdf(z_score - sigma) +
                        distribution.maximum * get_normal_cdf(-z_score);
    (mean < distribution.mean ? low : high) = location;
  }
  return low;
}

}  // namespace

LengthSampler::LengthSampler(const LengthDistribution& distribution)
    : distribution_(distribution), location_(compute_location(distribution)) {}

std::uint32_t LengthSampler::draw_length(std::mt19937_64& random) {
  const double length = std::round(std::exp(location_ + distribution_.sigma * normal_(random)));
  return static_cast<std::uint32_t>(std::clamp<double>(length, 1, distribution_.maximum));
}

std::discrete_distribution<std::size_t> create_zipf_distribution(std::size_t count) {
  std::vector<double> weights(count);
  for (std::size_t index = 0; index < count; ++index) {
    weights[index] = 1.0 / static_cast<double>(index + 1);
  }
  return {weights.begin(), weights.end()};
}

}  // namespace kvhandoff::bench
