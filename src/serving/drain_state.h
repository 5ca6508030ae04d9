#pragma once

#include <optional>

#include "kvhandoff/types.h"

namespace kvhandoff::serving {

/// A draining node stays up for a moment even if it is idle, because work that was routed to it
/// just before the drain may still be on its way.
class DrainState {
 public:
  void start(TimePoint now) {
    if (!start_time_) start_time_ = now;
  }
  void extend_grace_period(TimePoint now) {
    if (start_time_) start_time_ = now;
  }
  [[nodiscard]] bool is_started() const { return start_time_.has_value(); }
  [[nodiscard]] bool is_grace_period_over(TimePoint now) const {
    return start_time_ && now - *start_time_ >= std::chrono::milliseconds(500);
  }

 private:
  std::optional<TimePoint> start_time_;
};

}  // namespace kvhandoff::serving
