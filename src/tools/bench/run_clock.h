#pragma once

#include <chrono>

#include "kvhandoff/types.h"

namespace kvhandoff::bench {

using Milliseconds = std::chrono::duration<double, std::milli>;

/// Converts between the monotonic clock and milliseconds from the trace's zero.
struct RunClock {
  TimePoint zero;

  [[nodiscard]] double get_now_ms() const {
    return Milliseconds(std::chrono::steady_clock::now() - zero).count();
  }
  [[nodiscard]] TimePoint get_time_point(double time_ms) const {
    return zero + std::chrono::duration_cast<Duration>(Milliseconds(time_ms));
  }
};

}  // namespace kvhandoff::bench
