// A gateway's guard against overload that no backlog estimate shows. No I/O and no clock.
#pragma once

#include <algorithm>
#include <iterator>
#include <set>

#include "kvhandoff/types.h"

namespace kvhandoff::serving {

/// Closes while many handoffs are far later than their estimates. That happens when the bottleneck
/// is not prefill: CPU for I/O, memory bandwidth, or the gateway itself. See journal/overload.md.
class LatenessGate {
 public:
  using Handle = std::multiset<TimePoint>::const_iterator;

  /// `expected_time` is the estimate from now until the first token.
  [[nodiscard]] Handle add_handoff(TimePoint now, Duration expected_time) {
    return overdue_times_.insert(now + 2 * expected_time + kMinLateness);
  }

  void remove_handoff(Handle handle) { overdue_times_.erase(handle); }

  [[nodiscard]] bool is_closed(TimePoint now) const {
    const std::size_t overdue_limit =
        std::clamp(overdue_times_.size() / 4, kMinOverdueCount, kMaxOverdueCount);
    return overdue_times_.size() >= overdue_limit &&
           *std::next(overdue_times_.begin(), static_cast<int>(overdue_limit) - 1) <= now;
  }

 private:
  /// Longer than a silent pod goes unnoticed, so that a pod failure causes no refusal.
  static constexpr Duration kMinLateness = std::chrono::milliseconds(600);
  /// A few late handoffs point at one rank rather than at the fleet.
  static constexpr std::size_t kMinOverdueCount = 32;
  static constexpr std::size_t kMaxOverdueCount = 128;

  std::multiset<TimePoint> overdue_times_;
};

}  // namespace kvhandoff::serving
