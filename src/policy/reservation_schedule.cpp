#include "kvhandoff/policy/reservation_schedule.h"

#include <algorithm>
#include <stdexcept>
#include <string_view>

#include "library/assertion.h"

namespace kvhandoff::policy {

/// Adds up reservations in deadline order.
class ReservationSchedule::Pass {
 public:
  /// The handoffs that fall back together.
  struct Group {
    std::size_t index = 0;
    Duration prefill_time{};
    TimePoint last_handoff_end{};
  };

  /// With `has_one_group`, the handoffs of all hosts fall back together.
  Pass(TimePoint start_time, bool has_one_group)
      : start_time_(start_time), has_one_group_(has_one_group) {}

  /// Returns the group of `reservation`, or null if it is local.
  const Group* add_reservation(const Reservation& reservation, Duration prefill_time) {
    if (reservation.host.empty()) {
      local_time_ += prefill_time;
      return nullptr;
    }
    Group& group =
        has_one_group_
            ? only_group_
            : groups_.try_emplace(reservation.host, Group{groups_.size() + 1}).first->second;
    group.prefill_time += prefill_time;
    group.last_handoff_end = std::max(group.last_handoff_end, reservation.expected_end);
    max_group_time_ = std::max(max_group_time_, group.prefill_time);
    return &group;
  }

  /// When the last reservation would end if `group` fell back now. Null selects the largest group.
  [[nodiscard]] TimePoint get_end(const Group* group) const {
    return start_time_ + local_time_ + (group != nullptr ? group->prefill_time : max_group_time_);
  }
  [[nodiscard]] Duration get_local_time() const { return local_time_; }

 private:
  TimePoint start_time_;
  bool has_one_group_;
  Duration local_time_{};
  Duration max_group_time_{};
  Group only_group_{1};
  std::unordered_map<std::string_view, Group> groups_;
};

ReservationSchedule::ReservationSchedule(const ReservationScheduleOptions& options)
    : options_(options) {}

void ReservationSchedule::record_handoff(TimePoint now, bool is_delivered) {
  last_delivery_time_ = is_delivered ? std::optional(now) : std::nullopt;
}

bool ReservationSchedule::are_hosts_independent(TimePoint now) const {
  return last_delivery_time_ && now - *last_delivery_time_ <= options_.evidence_timeout;
}

Duration ReservationSchedule::apply_slowdown(Duration prefill_time) const {
  return std::chrono::duration_cast<Duration>(prefill_time * slowdown_);
}

bool ReservationSchedule::can_reserve(TimePoint now, const Reservation& candidate) const {
  std::set<ReservationId> delayed_ids;
  return check_deadlines(now, candidate, delayed_ids);
}

bool ReservationSchedule::check_deadlines(TimePoint now, const Reservation& candidate,
                                          std::set<ReservationId>& delayed_ids) const {
  // No loss ends later than this, so a burst of requests with slack needs no pass for each.
  const TimePoint max_end =
      std::max({now, device_free_time_, max_handoff_end_, candidate.expected_end}) +
      apply_slowdown(total_prefill_time_ + candidate.prefill_time);
  if (max_end + options_.detection_time < candidate.deadline) return true;
  return survives_loss(now, candidate, /*loses_all_hosts=*/false, delayed_ids) &&
         (are_hosts_independent(now) ||
          survives_loss(now, candidate, /*loses_all_hosts=*/true, delayed_ids));
}

bool ReservationSchedule::survives_loss(TimePoint now, const Reservation& candidate,
                                        bool loses_all_hosts,
                                        std::set<ReservationId>& delayed_ids) const {
  // A handoff delays only the local prefill and the handoffs of its own host.
  const bool skips_other_hosts = !loses_all_hosts && !candidate.host.empty();
  const TimePoint start_time = std::max(now, device_free_time_);
  Pass pass(start_time, loses_all_hosts || skips_other_hosts);
  const auto meets_deadline = [&](const Reservation& reservation) {
    if (skips_other_hosts && !reservation.host.empty() && reservation.host != candidate.host) {
      return true;
    }
    const Pass::Group* group =
        pass.add_reservation(reservation, apply_slowdown(reservation.prefill_time));
    // Two cases bound the worst moment. The host fails now, and its requests queue with the local
    // ones; or it fails just before its last handoff ends, and all its requests start over. A
    // cause that is common to all hosts is assumed to exist already.
    TimePoint end = pass.get_end(group);
    if (group != nullptr && !loses_all_hosts) {
      end = std::max(end, group->last_handoff_end + group->prefill_time);
    }
    // Local prefill goes on while the failure is detected.
    if (group != nullptr) end += options_.detection_time;
    return end <= reservation.deadline;
  };
  auto entry = entries_.begin();
  // `candidate` does not delay an earlier deadline, so one that is already lost does not count.
  for (; entry != entries_.end() && entry->second.deadline <= candidate.deadline; ++entry) {
    meets_deadline(entry->second);
  }
  if (!meets_deadline(candidate)) return false;
  // A delay of 1% is far within the margin of a measured cost. Without this exception, one long
  // request whose estimate has risen would lock out all short ones.
  const Duration delay = pass.get_end(nullptr) - start_time;
  return std::all_of(entry, entries_.end(), [&](const auto& later_entry) {
    if (meets_deadline(later_entry.second)) return true;
    const auto [deadline, id] = later_entry.first;
    delayed_ids.insert(id);
    const auto earlier = exempt_delays_.find(id);
    const Duration total_delay = apply_slowdown(candidate.prefill_time) +
                                 (earlier != exempt_delays_.end() ? earlier->second : Duration{});
    return std::max(delay, total_delay) <= (deadline - now) / 100;
  });
}

bool ReservationSchedule::has_time_for_handoff(const Reservation& candidate) const {
  return candidate.expected_end + options_.detection_time +
             apply_slowdown(candidate.prefill_time) <=
         candidate.deadline;
}

bool ReservationSchedule::try_reserve(TimePoint now, ReservationId id,
                                      const Reservation& reservation) {
  if (entries_by_id_.contains(id)) {
    throw std::invalid_argument("reservation id " + std::to_string(id) + " is in use");
  }
  std::set<ReservationId> delayed_ids;
  if (!check_deadlines(now, reservation, delayed_ids)) return false;
  // A handoff delays them only if it fails.
  if (!reservation.host.empty()) delayed_ids.clear();
  for (const ReservationId delayed_id : delayed_ids) {
    exempt_delays_[delayed_id] += apply_slowdown(reservation.prefill_time);
  }
  entries_by_id_[id] = entries_.emplace(std::pair(reservation.deadline, id), reservation).first;
  if (reservation.host.empty()) local_backlog_ += reservation.prefill_time;
  total_prefill_time_ += reservation.prefill_time;
  max_handoff_end_ = std::max(max_handoff_end_, reservation.expected_end);
  return true;
}

void ReservationSchedule::start_local_prefill(TimePoint now, ReservationId id) {
  Reservation& reservation = entries_by_id_.at(id)->second;
  if (reservation.host.empty()) return;
  reservation.host.clear();
  reservation.expected_end = now + remove_margin(apply_slowdown(reservation.prefill_time));
  local_backlog_ += reservation.prefill_time;
}

void ReservationSchedule::start_handoff(ReservationId id, std::string host,
                                        TimePoint expected_end) {
  if (host.empty()) throw std::invalid_argument("the host of a handoff must not be empty");
  Reservation& reservation = entries_by_id_.at(id)->second;
  if (reservation.host.empty()) local_backlog_ -= reservation.prefill_time;
  reservation.host = std::move(host);
  reservation.expected_end = expected_end;
  max_handoff_end_ = std::max(max_handoff_end_, expected_end);
}

void ReservationSchedule::set_prefill_time(ReservationId id, Duration prefill_time) {
  Reservation& reservation = entries_by_id_.at(id)->second;
  if (reservation.host.empty()) local_backlog_ += prefill_time - reservation.prefill_time;
  total_prefill_time_ += prefill_time - reservation.prefill_time;
  reservation.prefill_time = prefill_time;
}

void ReservationSchedule::release(ReservationId id) {
  if (!entries_by_id_.contains(id)) return;
  set_prefill_time(id, {});
  exempt_delays_.erase(id);
  entries_.erase(entries_by_id_.extract(id).mapped());
  KVHANDOFF_ASSERT(!entries_.empty() || local_backlog_ == Duration::zero());
}

const Reservation& ReservationSchedule::get_reservation(ReservationId id) const {
  return entries_by_id_.at(id)->second;
}

void ReservationSchedule::visit_reservations(TimePoint now,
                                             const std::function<void(const Slot&)>& visit) const {
  Pass pass(std::max(now, device_free_time_), !are_hosts_independent(now));
  for (const auto& [key, reservation] : entries_) {
    const Duration prefill_time = apply_slowdown(reservation.prefill_time);
    const Duration local_time_ahead = pass.get_local_time();
    const Pass::Group* group = pass.add_reservation(reservation, prefill_time);
    visit({key.second, reservation, prefill_time, local_time_ahead,
           reservation.deadline - pass.get_end(group), group != nullptr ? group->index : 0});
  }
}

}  // namespace kvhandoff::policy
