// How long work takes on one device or link, from measurements.
#pragma once

#include "kvhandoff/types.h"

namespace kvhandoff::policy {

struct CostEstimatorOptions {
  /// The time of one unit of work before the first sample.
  std::chrono::duration<double> prior_time_per_unit{};
  /// The prior counts as this many units of measured work, and never ages. So the estimate returns
  /// to the prior when samples stop, and a pessimistic estimate cannot refuse all work for ever.
  /// With 0, the first sample replaces the prior.
  double prior_unit_count = 0;
  /// The weight of a sample falls by a factor of e in this time. Choose several times the duration
  /// of a typical sample.
  Duration horizon = std::chrono::seconds(1);
};

/// Estimates the time of work from recent samples, each weighted by its size.
///
/// A unit is anything to which the time is proportional: a token, a byte, or a second of nominal
/// time. If the cost has a fixed or a quadratic term, put that term into the unit count.
///
/// Not thread-safe. `now` must not decrease between calls. Every call takes constant time.
class CostEstimator {
 public:
  /// Throws std::invalid_argument if `horizon` is not positive or another option is negative.
  explicit CostEstimator(const CostEstimatorOptions& options);

  /// Records that `unit_count` units took `time`. Ignores a sample without work.
  void add_sample(TimePoint now, double unit_count, Duration time);
  /// The expected time of `unit_count` units. Use it to compare alternatives.
  [[nodiscard]] Duration estimate_mean(TimePoint now, double unit_count) const;
  /// The mean plus a margin of twice the samples' mean deviation, and of at least a quarter of the
  /// mean. Use it where a deadline depends on the estimate.
  [[nodiscard]] Duration estimate_bound(TimePoint now, double unit_count) const;

 private:
  /// Sums over the samples, each multiplied by its weight.
  struct Sums {
    double unit_count = 0;
    double seconds = 0;
    /// How far each sample's time was from the mean.
    double deviation_seconds = 0;
  };

  [[nodiscard]] Sums get_aged_sums(TimePoint now) const;
  /// The sums for one unit of work, including the prior.
  [[nodiscard]] Sums get_unit_cost(TimePoint now) const;

  CostEstimatorOptions options_;
  /// The weights are those at `last_sample_time_`.
  Sums sums_;
  TimePoint last_sample_time_;
};

}  // namespace kvhandoff::policy
