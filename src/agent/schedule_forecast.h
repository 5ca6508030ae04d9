// Compares a decode instance's reservations with the measured speed of its device.
#pragma once

#include <map>
#include <set>

#include "agent/device_meter.h"
#include "kvhandoff/policy/reservation_schedule.h"

namespace kvhandoff::agent {

/// The schedule holds work as its time at this speed, and scales it by the measured one.
inline constexpr policy::UnitTime kReferenceUnitTime = std::chrono::microseconds(1);

/// Whether a handoff is late, and a sudden slowdown could make a fallback miss its deadline.
[[nodiscard]] bool needs_speed_sample(const policy::ReservationSchedule& schedule, TimePoint now);
/// For each local prefill, the work of the queued ones until its end, if all run in deadline order.
[[nodiscard]] std::map<RequestId, double> sum_local_work(
    const policy::ReservationSchedule& schedule, TimePoint now);
/// The local prefills that will miss their deadlines at the device's present speed.
[[nodiscard]] std::set<RequestId> find_late_prefills(const policy::ReservationSchedule& schedule,
                                                     const DeviceMeter& meter, TimePoint now);

}  // namespace kvhandoff::agent
