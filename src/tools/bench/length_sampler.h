// The distributions that generated traffic is drawn from.
#pragma once

#include <cstdint>
#include <random>

namespace kvhandoff::bench {

/// A log-normal distribution, clamped to [1, maximum], whose mean after clamping is `mean`.
struct LengthDistribution {
  double mean = 0;
  std::uint32_t maximum = 0;
  /// The standard deviation of the logarithm. With 0, every length is `mean`.
  double sigma = 0;
};

class LengthSampler {
 public:
  explicit LengthSampler(const LengthDistribution& distribution);

  std::uint32_t draw_length(std::mt19937_64& random);

 private:
  LengthDistribution distribution_;
  double location_;
  std::normal_distribution<double> normal_;
};

/// Draws an index below `count` with a probability proportional to 1 / (index + 1).
[[nodiscard]] std::discrete_distribution<std::size_t> create_zipf_distribution(std::size_t count);

}  // namespace kvhandoff::bench
