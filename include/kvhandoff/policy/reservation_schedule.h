// Which requests a decode worker may accept, given that a prefill host can fail at any moment.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>

#include "kvhandoff/types.h"

namespace kvhandoff::policy {

/// Chosen by the caller. It is unique among the reservations that one schedule holds.
using ReservationId = std::uint64_t;

/// The time on a decode worker's device that one request needs, or would need after a fallback.
struct Reservation {
  /// The local prefill that remains, before `ReservationSchedule::set_slowdown` is applied.
  Duration prefill_time{};
  /// When the first token is due. `TimePoint::max()` means that there is no deadline.
  TimePoint deadline = TimePoint::max();
  /// The host on which the handoff depends. Empty if the request is prefilled locally.
  std::string host{};
  /// When the handoff should be complete. For local prefill, when it would be if it ran alone.
  TimePoint expected_end{};
};

struct ReservationScheduleOptions {
  /// How much later than `expected_end` a handoff may fail and still have time for its fallback.
  Duration detection_time = std::chrono::milliseconds(600);
  /// How long a delivered handoff counts as evidence that the prefill hosts work. Without such
  /// evidence, or after a handoff was abandoned, the cause may be common to all hosts, and the
  /// schedule reserves time for the loss of all of them.
  Duration evidence_timeout = std::chrono::seconds(2);
};

/// The requests of one decode worker that have no first token yet, in deadline order. It accepts a
/// request only if local prefill, earliest deadline first, would meet every deadline after the loss
/// of any one host. `FallbackScheduler` makes the decisions that then keep those deadlines.
///
/// Not thread-safe. `can_reserve`, `try_reserve` and `visit_reservations` take time linear in the
/// number of reservations; every other call takes logarithmic time. A call with an unknown id
/// throws std::out_of_range, except for `release`.
class ReservationSchedule {
 public:
  /// One reservation's position in the schedule, if its host failed now. For local prefill, that is
  /// the host with the most work ahead of it.
  struct Slot {
    ReservationId id;
    const Reservation& reservation;
    /// `reservation.prefill_time` with the slowdown applied.
    Duration prefill_time;
    /// The local prefill that has an earlier deadline.
    Duration local_time_ahead;
    /// How long before its deadline it would finish.
    Duration laxity;
    /// Reservations that are assumed to fall back together have the same value. 0 if local.
    std::size_t group_index;
  };

  explicit ReservationSchedule(const ReservationScheduleOptions& options = {});

  /// Multiplies every `prefill_time`, so that reservations follow the measured speed of the device.
  /// If `slowdown` includes a margin, `mean_slowdown` is the figure without it.
  void set_slowdown(double slowdown, std::optional<double> mean_slowdown = {}) {
    slowdown_ = slowdown;
    mean_share_ = mean_slowdown && *mean_slowdown < slowdown ? *mean_slowdown / slowdown : 1;
  }
  /// No reservation can start before `time`, because the device has steps that it cannot interrupt.
  /// The work of those steps is in no `prefill_time`.
  void set_device_free_time(TimePoint time) { device_free_time_ = time; }
  /// Converts a time of a `Slot` to the expected one.
  [[nodiscard]] Duration remove_margin(Duration time) const {
    return std::chrono::duration_cast<Duration>(time * mean_share_);
  }
  /// Records that a handoff was delivered, or was abandoned because of its pod.
  void record_handoff(TimePoint now, bool is_delivered);

  /// Whether `candidate` would meet its deadline, and every request that it would delay too. A
  /// request does not count if `candidate` takes at most 1% of that request's time, both with the
  /// work before it and with all the local prefill that this exception has admitted so far.
  [[nodiscard]] bool can_reserve(TimePoint now, const Reservation& candidate) const;
  /// Whether the deadline of `candidate` leaves time for its handoff and then a fallback, on an
  /// otherwise idle device. If it does not, reserve local prefill instead.
  [[nodiscard]] bool has_time_for_handoff(const Reservation& candidate) const;
  /// Adds `reservation` if `can_reserve` holds. Throws std::invalid_argument if `id` is in use.
  [[nodiscard]] bool try_reserve(TimePoint now, ReservationId id, const Reservation& reservation);
  /// Records a fallback: the request no longer depends on a host.
  void start_local_prefill(TimePoint now, ReservationId id);
  /// Records that the request waits for a handoff from `host` again.
  void start_handoff(ReservationId id, std::string host, TimePoint expected_end);
  /// Records the progress of local prefill, or that this progress was discarded.
  void set_prefill_time(ReservationId id, Duration prefill_time);
  /// Call it on every exit path: first token, cancellation and failure. Ignores an unknown `id`.
  void release(ReservationId id);

  [[nodiscard]] const Reservation& get_reservation(ReservationId id) const;
  [[nodiscard]] std::size_t get_reservation_count() const { return entries_.size(); }
  /// The sum of `prefill_time` over local prefill, without the slowdown.
  [[nodiscard]] Duration get_local_backlog() const { return local_backlog_; }
  /// Calls `visit` for each reservation in deadline order. `visit` must not change the schedule.
  void visit_reservations(TimePoint now, const std::function<void(const Slot&)>& visit) const;

 private:
  class Pass;
  using Entries = std::map<std::pair<TimePoint, ReservationId>, Reservation>;

  [[nodiscard]] Duration apply_slowdown(Duration prefill_time) const;
  /// Both add to `delayed_ids` the requests for which `candidate` needs the 1% exception.
  [[nodiscard]] bool check_deadlines(TimePoint now, const Reservation& candidate,
                                     std::set<ReservationId>& delayed_ids) const;
  [[nodiscard]] bool survives_loss(TimePoint now, const Reservation& candidate,
                                   bool loses_all_hosts,
                                   std::set<ReservationId>& delayed_ids) const;
  [[nodiscard]] bool are_hosts_independent(TimePoint now) const;

  ReservationScheduleOptions options_;
  double slowdown_ = 1;
  double mean_share_ = 1;
  TimePoint device_free_time_;
  /// Empty unless the last handoff that ended was delivered.
  std::optional<TimePoint> last_delivery_time_;
  Entries entries_;
  std::unordered_map<ReservationId, Entries::iterator> entries_by_id_;
  /// The local prefill that the 1% exception has admitted ahead of each request.
  std::unordered_map<ReservationId, Duration> exempt_delays_;
  Duration local_backlog_{};
  Duration total_prefill_time_{};
  /// An upper bound, which includes released reservations.
  TimePoint max_handoff_end_;
};

}  // namespace kvhandoff::policy
