#include "agent/schedule_forecast.h"

#include "agent/timeouts.h"

namespace kvhandoff::agent {
namespace {

/// Other programs on a device's CPU slow it by up to about this factor.
constexpr int kMaxSuddenSlowdown = 64;

}  // namespace

bool needs_speed_sample(const policy::ReservationSchedule& schedule, TimePoint now) {
  bool has_late_handoff = false;
  bool has_deadline_at_risk = false;
  Duration total_time{};
  schedule.visit_reservations(now, [&](const policy::ReservationSchedule::Slot& slot) {
    total_time += schedule.remove_margin(slot.prefill_time);
    has_late_handoff |= slot.group_index != 0 &&
                        now > slot.reservation.expected_end + timeouts::kAgentCheckInterval;
    has_deadline_at_risk |= total_time > (slot.reservation.deadline - now) / kMaxSuddenSlowdown;
  });
  return has_late_handoff && has_deadline_at_risk;
}

std::map<RequestId, double> sum_local_work(const policy::ReservationSchedule& schedule,
                                           TimePoint now) {
  std::map<RequestId, double> work_by_id;
  if (schedule.get_local_backlog() == Duration::zero()) return work_by_id;
  double work = 0;
  schedule.visit_reservations(now, [&](const policy::ReservationSchedule::Slot& slot) {
    if (slot.group_index != 0) return;
    work += slot.reservation.prefill_time / kReferenceUnitTime;
    work_by_id[slot.id] = work;
  });
  return work_by_id;
}

std::set<RequestId> find_late_prefills(const policy::ReservationSchedule& schedule,
                                       const DeviceMeter& meter, TimePoint now) {
  std::set<RequestId> late_ids;
  if (!meter.is_persistently_slow()) return late_ids;
  double work = meter.count_open_work();
  schedule.visit_reservations(now, [&](const policy::ReservationSchedule::Slot& slot) {
    if (slot.group_index != 0) return;
    work += slot.reservation.prefill_time / kReferenceUnitTime;
    if (now + meter.estimate_confirmed_time(now, work) > slot.reservation.deadline) {
      late_ids.insert(slot.id);
    }
  });
  return late_ids;
}

}  // namespace kvhandoff::agent
