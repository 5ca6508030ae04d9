// A gateway's guard against overload that no backlog estimate shows: CPU for I/O, memory bandwidth,
// or the gateway itself. See journal/overload.md. No I/O and no clock.
#pragma once

#include <cstddef>
#include <map>
#include <optional>

#include "kvhandoff/types.h"

namespace kvhandoff::serving {

/// Sets no limit until many handoffs are far later than their estimates. It then limits how many
/// requests wait for their first token, and adapts that limit so that most handoffs end on time.
class HandoffLimit {
  /// Start times, by the time at which each handoff is expected to have ended.
  using Handoffs = std::multimap<TimePoint, TimePoint>;

 public:
  using Handle = Handoffs::const_iterator;

  /// Whether a new request may start. `waiting_count` includes the requests that prefill locally,
  /// since they use the same CPUs.
  [[nodiscard]] bool try_enter(TimePoint now, std::size_t waiting_count);
  /// Both durations are estimates.
  [[nodiscard]] Handle add_handoff(TimePoint now, Duration queue_wait, Duration prefill_time);
  /// The handoff has produced its first token. Call `remove_handoff` too.
  void record_completion(TimePoint now, Handle handle);
  void remove_handoff(Handle handle) { handoffs_.erase(handle); }
  /// A request was refused for lack of CPUs, or the gateway itself has a backlog. Both keep
  /// handoffs from becoming overdue, so they start the limit too if they persist.
  void record_contention(TimePoint now);

 private:
  struct Limit {
    double request_count = 0;
    Duration target_lateness{};
    TimePoint start_time;
    /// When `request_count` was last well above its minimum, or `target_lateness` last rose.
    TimePoint last_high_time;
    /// When `target_lateness` last changed.
    TimePoint target_time;
    /// The first admission since the last handoff started.
    std::optional<TimePoint> local_only_start;
    TimePoint last_refusal_time;
    bool is_slow_start = true;
  };

  static void adapt_target(TimePoint now, Duration lateness, Limit& limit);
  [[nodiscard]] bool has_sustained_contention(TimePoint now) const;
  [[nodiscard]] bool has_many_overdue_handoffs(TimePoint now) const;

  Handoffs handoffs_;
  std::optional<Limit> limit_;
  TimePoint contention_start_;
  TimePoint last_contention_time_;
};

}  // namespace kvhandoff::serving
