#include "tools/bench/traffic.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numbers>
#include <random>
#include <stdexcept>

namespace kvhandoff::bench {
namespace {

constexpr double kMaxGeneratedRequestCount = 10e6;
/// How long after its unloaded prefill time a request may still be in its handoff.
constexpr double kHandoffMarginMs = 50;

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

class LengthSampler {
 public:
  explicit LengthSampler(const LengthDistribution& distribution)
      : distribution_(distribution), location_(compute_location(distribution)) {}

  std::uint32_t draw_length(std::mt19937_64& random) {
    const double length = std::round(std::exp(location_ + distribution_.sigma * normal_(random)));
    return static_cast<std::uint32_t>(std::clamp<double>(length, 1, distribution_.maximum));
  }

 private:
  LengthDistribution distribution_;
  double location_;
  std::normal_distribution<double> normal_;
};

std::discrete_distribution<std::size_t> create_zipf_distribution(std::size_t count) {
  std::vector<double> weights(count);
  for (std::size_t index = 0; index < count; ++index) {
    weights[index] = 1.0 / static_cast<double>(index + 1);
  }
  return {weights.begin(), weights.end()};
}

/// Draws arrivals at the burst rate, and thins them outside the bursts.
std::vector<double> draw_arrival_times(const TrafficOptions& options, std::mt19937_64& random) {
  const TrafficBursts bursts = options.bursts.value_or(TrafficBursts{.factor = 1});
  std::bernoulli_distribution is_kept_outside_burst(1 / bursts.factor);
  std::vector<double> times_ms;
  double phase_end_ms = 0;
  for (const TrafficPhase& phase : options.phases) {
    double time_ms = phase_end_ms;
    phase_end_ms += phase.duration_ms;
    if (phase.requests_per_second == 0) continue;
    std::exponential_distribution<double> gap_ms(phase.requests_per_second * bursts.factor / 1000);
    while ((time_ms += gap_ms(random)) < phase_end_ms) {
      const bool is_in_burst =
          std::fmod(time_ms, bursts.interval_ms) >= bursts.interval_ms - bursts.duration_ms;
      if (is_in_burst || is_kept_outside_burst(random)) times_ms.push_back(time_ms);
      if (static_cast<double>(times_ms.size()) > kMaxGeneratedRequestCount) {
        throw std::invalid_argument(fmt::format(
            "traffic has more than {} requests; lower requests_per_second or duration_ms",
            kMaxGeneratedRequestCount));
      }
    }
  }
  return times_ms;
}

double draw_cancel_delay_ms(const TraceRequest& request, const model::ModelOptions& model,
                            std::mt19937_64& random) {
  double limit_ms = get_prefill_time_ms(model, request.input_length) + kHandoffMarginMs;
  if (std::bernoulli_distribution(0.5)(random)) {
    limit_ms += get_generation_time_ms(request.output_length);
  }
  return std::uniform_real_distribution<double>(0, limit_ms)(random);
}

}  // namespace

Trace generate_trace(const TrafficOptions& options, const model::ModelOptions& model) {
  std::mt19937_64 random(options.seed);
  LengthSampler input_lengths(options.input_length);
  LengthSampler output_lengths(options.output_length);
  auto conversations = create_zipf_distribution(options.conversation_count);
  std::bernoulli_distribution is_cancelled(options.cancel_fraction);

  Trace trace;
  for (const double time_ms : draw_arrival_times(options, random)) {
    TraceRequest request{.line = trace.size() + 1, .timestamp_ms = time_ms};
    request.input_length = input_lengths.draw_length(random);
    request.output_length = output_lengths.draw_length(random);
    // The last block is the new turn. It gets no hash id, so that no two prompts are equal.
    const std::uint64_t conversation = conversations(random);
    for (std::size_t index = 0; index < (request.input_length - 1) / kHashBlockTokens; ++index) {
      request.hash_ids.push_back(conversation * model::kMaxPromptTokens + index);
    }
    request.timeout_ms = std::ceil(options.timeout_ms.value_or(
        options.first_token_timeout_ms + get_generation_time_ms(request.output_length)));
    if (is_cancelled(random)) {
      request.cancel_after_ms = draw_cancel_delay_ms(request, model, random);
    }
    trace.push_back(std::move(request));
  }
  if (trace.empty()) {
    throw std::invalid_argument(
        "traffic has no requests; raise requests_per_second or duration_ms");
  }
  return trace;
}

}  // namespace kvhandoff::bench
