#include "kvhandoff/policy/fallback_scheduler.h"

#include <algorithm>
#include <boost/range/adaptor/reversed.hpp>

namespace kvhandoff::policy {

using Slot = ReservationSchedule::Slot;

std::optional<ReservationId> FallbackScheduler::select_local_prefill(TimePoint now) const {
  if (schedule_.get_local_backlog() == Duration::zero()) return std::nullopt;
  std::optional<ReservationId> earliest_deadline_id;
  using Choice = std::pair<ReservationId, const Reservation*>;
  std::optional<Choice> earliest_end;
  std::optional<Choice> shortest;
  bool is_urgent = false;
  schedule_.visit_reservations(now, [&](const Slot& slot) {
    const Reservation& reservation = slot.reservation;
    is_urgent = is_urgent || slot.laxity < reaction_time_;
    if (slot.group_index != 0 || reservation.prefill_time == Duration::zero()) return;
    if (!earliest_deadline_id) earliest_deadline_id = slot.id;
    if (!earliest_end || reservation.expected_end < earliest_end->second->expected_end) {
      earliest_end = {slot.id, &reservation};
    }
    if (!shortest || reservation.prefill_time < shortest->second->prefill_time) {
      shortest = {slot.id, &reservation};
    }
  });
  if (is_urgent || !earliest_end || !shortest) return earliest_deadline_id;
  // A backlog of old requests must not hold up one that would hardly delay them.
  const bool is_much_shorter =
      kOvertakingFactor * shortest->second->prefill_time <= earliest_end->second->prefill_time;
  return (is_much_shorter ? shortest : earliest_end)->first;
}

std::vector<ReservationId> FallbackScheduler::select_late_handoffs(TimePoint now) const {
  std::vector<Slot> slots;
  schedule_.visit_reservations(now, [&](const Slot& slot) { slots.push_back(slot); });

  // From the last deadline to the first: which overdue handoffs have no time left to wait, and how
  // much local prefill could be inserted at each without making a later one late.
  struct Candidate {
    const Slot* slot;
    Duration local_laxity;
  };
  std::vector<Candidate> candidates;
  std::vector<bool> is_group_urgent(slots.size() + 1);
  Duration min_local_laxity = Duration::max();
  for (const Slot& slot : boost::adaptors::reverse(slots)) {
    // The margin must not rule out a fallback that would probably be in time.
    const Duration local_laxity =
        slot.reservation.deadline - now -
        schedule_.remove_margin(slot.local_time_ahead + slot.prefill_time);
    if (slot.laxity < reaction_time_) is_group_urgent[slot.group_index] = true;
    if (slot.group_index == 0) {
      min_local_laxity = std::min(min_local_laxity, local_laxity);
    } else if (is_group_urgent[slot.group_index] &&
               now > slot.reservation.expected_end + reaction_time_) {
      candidates.push_back(
          {&slot,
           std::min(local_laxity, min_local_laxity - schedule_.remove_margin(slot.prefill_time))});
    }
  }

  std::vector<ReservationId> late_handoffs;
  Duration added_time{};
  for (const Candidate& candidate : boost::adaptors::reverse(candidates)) {
    // While the device works on earlier deadlines, a fallback would only queue and its laxity does
    // not shrink. The handoff may finish meanwhile, which matters most in a fallback storm.
    if (candidate.slot->local_time_ahead + added_time > reaction_time_) break;
    if (candidate.local_laxity < schedule_.remove_margin(added_time)) continue;
    added_time += candidate.slot->prefill_time;
    late_handoffs.push_back(candidate.slot->id);
  }
  return late_handoffs;
}

}  // namespace kvhandoff::policy
