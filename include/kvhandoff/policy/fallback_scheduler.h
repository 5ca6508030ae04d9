// When a decode worker stops waiting for a handoff, and in which order it prefills locally.
#pragma once

#include <optional>
#include <vector>

#include "kvhandoff/policy/reservation_schedule.h"

namespace kvhandoff::policy {

/// Keeps the deadlines that a `ReservationSchedule` has accepted. It only reads the schedule: the
/// caller acts on each decision and records the result there.
///
/// Not thread-safe. Each call takes time linear in the number of reservations.
class FallbackScheduler {
 public:
  /// A request goes ahead of those whose prefill is this many times as long.
  static constexpr int kOvertakingFactor = 8;

  /// `schedule` outlives the scheduler. `reaction_time` covers the interval between two calls and
  /// the work that the device cannot interrupt; it is below the schedule's `detection_time`.
  FallbackScheduler(const ReservationSchedule& schedule, Duration reaction_time)
      : schedule_(schedule), reaction_time_(reaction_time) {}

  /// The local prefill to work on next, among those with time left. It is the one that would finish
  /// first, so that few requests wait long, or one that is 8 times shorter than that. While any
  /// laxity is below `reaction_time`, it is the one with the earliest deadline. Ask again after
  /// each chunk.
  [[nodiscard]] std::optional<ReservationId> select_local_prefill(TimePoint now) const;

  /// The handoffs to abandon now. Each is `reaction_time` past its `expected_end`, and its reserved
  /// time is about to begin. A handoff continues if local prefill would be too late as well, would
  /// make another local prefill late, or could not start yet. Call it periodically while handoffs
  /// are open.
  [[nodiscard]] std::vector<ReservationId> select_late_handoffs(TimePoint now) const;

 private:
  const ReservationSchedule& schedule_;
  Duration reaction_time_;
};

}  // namespace kvhandoff::policy
