#pragma once

#include <algorithm>

#include "kvhandoff/types.h"

namespace kvhandoff::net {

/// Counts only the time during which its owner was running. Silence is measured on this clock, so
/// a paused or starved observer polls its sockets several times before a peer's timeout expires.
class ObservedClock {
 public:
  /// The owner calls `advance` at least every `tick_interval` while it measures silence.
  explicit ObservedClock(Duration tick_interval) : max_step_(2 * tick_interval) {}

  /// Returns the observed time that corresponds to the real time `now`.
  TimePoint advance(TimePoint now) {
    observed_time_ = get_time(now);
    real_time_ = now;
    return observed_time_;
  }

  /// What `advance` would return.
  [[nodiscard]] TimePoint get_time(TimePoint now) const {
    return observed_time_ + std::min(now - real_time_, max_step_);
  }

  /// The real time since the last call to `advance`.
  [[nodiscard]] Duration get_gap(TimePoint now) const { return now - real_time_; }
  /// The part of that gap which `advance` would not count.
  [[nodiscard]] Duration get_unobserved_time(TimePoint now) const {
    return std::max(get_gap(now) - max_step_, Duration{});
  }

 private:
  Duration max_step_;
  TimePoint real_time_;
  TimePoint observed_time_;
};

}  // namespace kvhandoff::net
