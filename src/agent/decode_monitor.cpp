// What a decode agent measures of its engine: memory, steps and stalls.
#include "agent/decode_core.h"
#include "agent/timeouts.h"
#include "library/net/units.h"

namespace kvhandoff::agent {
namespace {

/// Other programs on a device's CPU slow it by up to about this factor.
constexpr int kMaxSuddenSlowdown = 64;

}  // namespace

void DecodeCore::set_free_memory(Memory free_memory,
                                 std::span<const RequestId> allocated_requests) {
  free_memory_ = free_memory;
  if (!capacity_) capacity_ = free_memory;
  has_new_memory_report_ = true;
  for (const RequestId request_id : allocated_requests) {
    if (Request* request = find_request(request_id)) release_memory(*request);
  }
}

void DecodeCore::release_memory(Request& request) {
  const Memory memory = std::exchange(request.unallocated_memory, {});
  unallocated_memory_.cache_tokens -= memory.cache_tokens;
  unallocated_memory_.staging_bytes -= memory.staging_bytes;
}

Memory DecodeCore::get_unreserved_memory() const {
  const auto subtract = [](std::size_t free, std::size_t used) {
    return free - std::min(free, used);
  };
  return {subtract(free_memory_.cache_tokens, unallocated_memory_.cache_tokens),
          subtract(free_memory_.staging_bytes, unallocated_memory_.staging_bytes)};
}

std::vector<std::string> DecodeCore::renew_room_reservations(const proto::GatewayMessage& message) {
  std::vector<std::string> ready_ids;
  Memory ready_memory;
  std::size_t ready_stream_count = 0;
  for (const std::string& request_id : message.waiting_request_ids()) {
    if (const RoomReservations::Entry* entry = room_reservations_.renew_reservation(
            request_id, get_time() + timeouts::kRoomReservationTimeout)) {
      const Memory memory{ready_memory.cache_tokens + entry->memory.cache_tokens,
                          ready_memory.staging_bytes + entry->memory.staging_bytes};
      const std::size_t stream_count = ready_stream_count + entry->stream_count;
      if (find_shortage(memory, stream_count, /*is_accepted=*/true)) continue;
      ready_memory = memory;
      ready_stream_count = stream_count;
    }
    ready_ids.push_back(request_id);
  }
  return ready_ids;
}

void DecodeCore::finish_prefill_step() {
  meter_.finish_step(get_time());
  record_progress();
  schedule_flush();
}

void DecodeCore::record_decode_step() {
  const TimePoint now = get_time();
  if (last_step_time_) {
    const Duration max_interval = step_interval_.estimate_mean(now, 1) + timeouts::kMaxCountedPause;
    step_interval_.add_sample(now, 1, std::min(now - *last_step_time_, max_interval));
  }
  if (running_count_ > 0) last_step_time_ = now;
  record_progress();
}

void DecodeCore::record_progress() {
  progress_timer_.record_input();
  set_stalled(false);
}

void DecodeCore::set_stalled(bool is_stalled) {
  if (std::exchange(is_stalled_, is_stalled) == is_stalled) return;
  options_.on_event({.name = is_stalled ? "engine_stall" : "engine_stall_end", .time = get_time()});
  schedule_flush();
}

bool DecodeCore::needs_speed_sample() const {
  const TimePoint now = get_time();
  bool has_late_handoff = false;
  bool has_deadline_at_risk = false;
  Duration total_time{};
  schedule_.visit_reservations(now, [&](const policy::ReservationSchedule::Slot& slot) {
    total_time += schedule_.remove_margin(slot.prefill_time);
    has_late_handoff |= slot.group_index != 0 &&
                        now > slot.reservation.expected_end + timeouts::kAgentCheckInterval;
    has_deadline_at_risk |= total_time > (slot.reservation.deadline - now) / kMaxSuddenSlowdown;
  });
  return has_late_handoff && has_deadline_at_risk;
}

std::set<RequestId> DecodeCore::find_late_prefills() const {
  std::set<RequestId> late_ids;
  if (!meter_.is_persistently_slow()) return late_ids;
  const TimePoint now = get_time();
  double work = meter_.count_open_work();
  schedule_.visit_reservations(now, [&](const policy::ReservationSchedule::Slot& slot) {
    if (slot.group_index != 0) return;
    work += slot.reservation.prefill_time / kReferenceUnitTime;
    if (now + meter_.estimate_confirmed_time(now, work) > slot.reservation.deadline) {
      late_ids.insert(slot.id);
    }
  });
  return late_ids;
}

void DecodeCore::update_late_prefills() {
  const std::set<RequestId> late_ids = find_late_prefills();
  for (const auto& [request_id, request] : pending_requests_) {
    if (!late_ids.contains(request_id)) {
      request->late_forecast_time.reset();
    } else if (!request->late_forecast_time) {
      request->late_forecast_time = get_time();
    }
  }
}

bool DecodeCore::is_confirmed_late(const Request& request) const {
  return request.state == State::kLocal && request.late_forecast_time &&
         get_time() - *request.late_forecast_time >= timeouts::kLateConfirmationTime;
}

bool DecodeCore::try_extend_load(Request& request) {
  const TimePoint now = get_time();
  if (request.state != State::kLoading || !request.progress) return false;
  if (!request.completion_deadline) {
    const auto received_bytes = static_cast<double>(request.progress->received_bytes);
    const auto missing_bytes = static_cast<double>(request.progress->total_bytes) - received_bytes;
    // At the load's mean rate.
    if (missing_bytes * (now - request.load_start_time) >=
        received_bytes * timeouts::kLoadCompletionTime) {
      return false;
    }
    request.completion_deadline = now + timeouts::kLoadCompletionTime;
  }
  return now < *request.completion_deadline;
}

void DecodeCore::check_requests(Duration idle_time) {
  const TimePoint now = get_time();
  update_slowdown();
  retry_deferred_assignments();
  for (const RequestId request_id : scheduler_.select_late_handoffs(now)) {
    if (try_extend_load(requests_.at(request_id))) continue;
    schedule_.record_handoff(now, /*is_delivered=*/false);
    fall_back(requests_.at(request_id), FallbackReason::kDeadline);
  }
  update_late_prefills();
  const bool has_reported_memory = std::exchange(has_new_memory_report_, false);
  bool has_work = running_count_ > 0 || meter_.is_busy();
  for (const auto& [request_id, request] : pending_requests_) {
    if (request->state == State::kFailed &&
        now - request->report_time >= timeouts::kAssignmentTimeout) {
      fall_back(*request, request->failure);
    }
    // A load that has all its bytes waits for a copy to the device, and one that is no longer
    // reported waits for the engine's next step. So does one that has not started, unless the
    // engine runs and has no memory for it.
    const std::optional<LoadProgress>& progress = request->progress;
    const bool waits_for_engine =
        request->state == State::kLoading &&
        (progress ? progress->received_bytes >= progress->total_bytes ||
                        now - request->report_time > timeouts::kLoadReportTimeout
                  : !has_reported_memory);
    has_work |=
        waits_for_engine || request->state == State::kLocal || request->state == State::kLoaded;
  }
  const double step_work = std::max(meter_.count_open_work(),
                                    options_.work_model.count_work(0, options_.group_step_tokens));
  const Duration step_time = policy::estimate_time(step_work, meter_.get_sustained_unit_time(now)) +
                             step_interval_.estimate_mean(now, 1);
  if (idle_time > timeouts::kDecodeStallTimeout + step_time) set_stalled(true);
  // An engine that has removed its requests runs again, and only new ones can show its progress.
  if (!has_work && (!is_stalled_ || requests_.size() == pending_requests_.size()))
    record_progress();
  if (!has_work && requests_.empty()) progress_timer_.stop();
}

void DecodeCore::write_hello(proto::AgentMessage::Hello& hello) const {
  hello.set_retains_admitted_requests(true);
  if (!capacity_) return;
  hello.set_max_cache_tokens(capacity_->cache_tokens);
  hello.set_max_staging_bytes(capacity_->staging_bytes);
}

void DecodeCore::write_load(proto::AgentMessage::Load& load) const {
  const std::size_t stream_count = count_streams();
  load.set_is_stalled(is_stalled_);
  load.set_stream_count(stream_count);
  load.set_pending_count(pending_requests_.size());
  load.set_resumed_count(resumed_count_);
  load.set_is_full(stream_count >= max_stream_count_);
  load.set_free_tokens(get_unreserved_memory().cache_tokens);
  load.set_step_interval_us(net::to_microseconds(step_interval_.estimate_mean(get_time(), 1)));
}

}  // namespace kvhandoff::agent
