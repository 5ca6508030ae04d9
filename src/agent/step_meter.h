#pragma once

#include <optional>

#include "kvhandoff/policy/cost_estimator.h"

namespace kvhandoff::agent {

/// Times an engine's decode steps. It does no I/O and reads no clock.
///
/// While the engine is idle, the estimate returns to its base interval. That is the shortest one
/// that the engine has stated or sustained, so no passing slowdown or large batch can get the
/// requests refused that would correct the estimate.
class StepMeter {
 public:
  /// `stated_interval` is 0 if the engine states none.
  explicit StepMeter(Duration stated_interval);

  /// Records a step after which `stream_count` streams are running.
  void record_step(TimePoint now, std::size_t stream_count);
  /// Call it when the last stream has ended, so that the idle time counts as no step.
  void record_idle() { last_step_time_.reset(); }
  [[nodiscard]] Duration estimate_time(TimePoint now, double step_count) const;

 private:
  /// Consecutive steps, whose mean is one candidate for `base_interval_`.
  struct Sample {
    Duration time{};
    int step_count = 0;
    std::size_t max_stream_count = 0;
  };

  /// Its unit is one step.
  policy::CostEstimator recent_interval_;
  /// Empty until the engine has stated it, or has run a whole sample with one stream.
  std::optional<Duration> base_interval_;
  Sample sample_;
  /// Empty until the running streams have had a step.
  std::optional<TimePoint> last_step_time_;
};

}  // namespace kvhandoff::agent
