#pragma once

#include "kvhandoff/policy/instance_selector.h"

namespace kvhandoff::gateway {

/// Fits the time of an operation to its token count, by least squares over the recent samples. So
/// the latency of many short transfers is not mistaken for a slow link. Without recent samples both
/// terms return to 0, which makes the gateway try the operation again.
class LinearTimeEstimator {
 public:
  void add_sample(TimePoint now, std::size_t token_count, Duration time);
  /// Counts `time` only up to about twice its estimate, so that a fault hardly changes the fit.
  void add_limited_sample(TimePoint now, std::size_t token_count, Duration time);
  [[nodiscard]] policy::LoadCost estimate_cost(TimePoint now) const;
  [[nodiscard]] Duration estimate_time(TimePoint now, std::size_t token_count) const {
    return estimate_cost(now).estimate_load_time(token_count);
  }

 private:
  /// Sums over the samples, each multiplied by its weight.
  struct Sums {
    double count = 0;
    double tokens = 0;
    double seconds = 0;
    double squared_tokens = 0;
    double token_seconds = 0;
  };

  [[nodiscard]] Sums get_aged_sums(TimePoint now) const;

  /// The weights are those at `last_sample_time_`.
  Sums sums_;
  TimePoint last_sample_time_;
};

}  // namespace kvhandoff::gateway
