// A gateway's guard against overload that no backlog estimate shows: CPU for I/O, memory bandwidth,
// or the gateway itself. See journal/overload.md. No I/O and no clock.
#pragma once

#include <cstddef>
#include <map>
#include <optional>

#include "kvhandoff/types.h"

namespace kvhandoff::serving {

/// Sets no limit until many handoffs are far later than their estimates. It then limits how many
/// are open, and adapts that limit so that most end on time.
class HandoffLimit {
  /// Start times, by the time at which each handoff is expected to have ended.
  using Handoffs = std::multimap<TimePoint, TimePoint>;

 public:
  using Handle = Handoffs::const_iterator;

  /// Whether a new request may start.
  [[nodiscard]] bool try_enter(TimePoint now);
  /// `expected_time` is the estimate from now until the first token.
  [[nodiscard]] Handle add_handoff(TimePoint now, Duration expected_time);
  /// The handoff has produced its first token. Call `remove_handoff` too.
  void record_completion(TimePoint now, Handle handle);
  void remove_handoff(Handle handle) { handoffs_.erase(handle); }

 private:
  struct Limit {
    double handoff_count = 0;
    TimePoint start_time;
    TimePoint last_refusal_time;
    bool has_seen_late_handoff = false;
  };

  [[nodiscard]] bool has_many_overdue_handoffs(TimePoint now) const;

  Handoffs handoffs_;
  std::optional<Limit> limit_;
};

}  // namespace kvhandoff::serving
