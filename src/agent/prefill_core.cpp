#include "agent/prefill_core.h"

#include <cmath>
#include <unordered_set>

#include "kvhandoff/policy/instance_selector.h"
#include "library/net/units.h"

namespace kvhandoff::agent {
namespace {

/// An agent publishes this many of the jobs that shorter ones may overtake.
constexpr int kMaxPublishedJobCount = 8;
/// The prefill time that it assumes of a cached turn for that purpose.
constexpr Duration kCachedTurnTime = std::chrono::milliseconds(250);
/// The weight of a cached turn's time falls by a factor of e in this time.
constexpr std::chrono::duration<double> kTurnShareHorizon{20};
/// The longest time from a chunk's deadline to its end.
constexpr Duration kMaxChunkDelay = timeouts::kMaxPayloadGap - timeouts::kMaxChunkInterval;

}  // namespace

PrefillCore::PrefillCore(Runtime& runtime, PrefillAgentOptions options)
    : AgentCore(runtime, std::move(options.agent)),
      endpoints_(std::move(options.endpoints)),
      can_interleave_(options.can_interleave) {
  set_sources(endpoints_, options.layout_description);
  address_proofs_ = compute_address_proofs(sources_, options_.secret);
  loss_meter_.emplace();
}

std::optional<AcceptedPrefill> PrefillCore::add_request(const PrefillArrival& arrival) {
  const proto::Dispatch dispatch = decode_dispatch(arrival.dispatch, arrival.engine_request_id);
  if (const auto id =
          try_add_offer_only_request(dispatch, arrival.prompt_tokens, arrival.cached_tokens)) {
    return AcceptedPrefill{*id, create_handoff(dispatch), /*awaits_commands=*/true};
  }
  const Origin origin{find_connection(dispatch), dispatch.dispatch_id()};
  const bool has_gateway = dispatch.connection_id() != 0;
  if (has_gateway && origin.connection == nullptr) return std::nullopt;
  meter_.discard_outlier_sample(get_time(), policy::UnitTime(dispatch.unit_seconds()));
  meter_.suggest_unit_time(policy::UnitTime(dispatch.unit_seconds()));

  const bool follows_plans = has_gateway && options_.history.can_load;
  const bool awaits_plan = follows_plans && dispatch.plan_timeout_us() > 0;
  Job job = create_job(arrival, dispatch, origin);
  const std::size_t first_token =
      std::max(arrival.cached_tokens, awaits_plan ? std::min(dispatch.expected_history_tokens(),
                                                             std::max(job.prompt_tokens, 1UL) - 1)
                                                  : 0);
  const Slot slot = find_slot(job, first_token);
  // A refusal would make another instance compute the cached prefix.
  const Duration saved_time =
      policy::estimate_time(options_.work_model.count_work(0, first_token), get_unit_time(job));
  if (has_gateway && slot.wait - saved_time > net::from_microseconds(dispatch.max_wait_us())) {
    add_report(origin).mutable_refused()->set_retry_us(net::to_microseconds(slot.wait));
    return std::nullopt;
  }

  AcceptedPrefill accepted{job.id, create_handoff(dispatch), awaits_plan};
  if (follows_plans) set_begin_token(accepted.handoff, dispatch.handoff_begin_token(), job);
  proto::Report::Arrived& report = *add_report(origin).mutable_arrived();
  report.set_prompt_tokens(arrival.prompt_tokens);
  report.set_cached_tokens(arrival.cached_tokens);
  report.set_wait_us(net::to_microseconds(slot.wait));
  report.set_service_us(net::to_microseconds(slot.service_time));
  report.set_handoff_begin_token(accepted.handoff.begin_token);
  if (has_gateway) origin.connection->request_ids.emplace(origin.dispatch_id, job.id);
  Job& entry = jobs_[accepted.request_id] = std::move(job);
  enqueue_job(entry, slot);
  has_urgent_arrival_ |= dispatch.is_urgent();
  if (awaits_plan) await_plan(entry, dispatch, accepted.handoff);
  return accepted;
}

void PrefillCore::record_cached_chunk(RequestId request_id) {
  if (Job* job = find_queued_job(request_id)) {
    job->next_chunk_deadline = get_time() + timeouts::kMaxChunkInterval;
  }
}

void PrefillCore::start_prefill_step(std::span<const PrefillChunk> chunks) {
  meter_.start_step(get_time(), chunks);
  for (const PrefillChunk& chunk : chunks) {
    if (Job* job = find_queued_job(chunk.request_id)) {
      job->submitted_end = chunk.end_token;
      job->chunk_work = std::max(job->chunk_work, count_work(chunk.begin_token, chunk.end_token));
      job->next_chunk_deadline = TimePoint::max();
    }
  }
}

void PrefillCore::finish_prefill_step() {
  const DeviceMeter::Step step = meter_.finish_step(get_time());
  measure_base_model(step);
  for (const PrefillChunk& chunk : step.chunks) {
    Job* job = find_queued_job(chunk.request_id);
    if (job == nullptr) continue;
    job->next_chunk_deadline = get_time() + timeouts::kMaxChunkInterval;
    job->chunk_slack = std::clamp(kMaxChunkDelay - 3 * step.time, {}, timeouts::kMaxChunkInterval);
    job->step_work += step.work;
    job->step_time += step.time;
    if (job->is_background) background_time_ += step.time / std::ssize(step.chunks);
    if (job->is_cached_turn) {
      turn_share_ = get_turn_share() + count_work(chunk.begin_token, chunk.end_token) *
                                           meter_.get_base_unit_time() / kTurnShareHorizon;
      turn_share_time_ = get_time();
    }
    job->extra_work = std::max(job->extra_work - meter_.estimate_extra_work(chunk.extra_work), 0.0);
    set_remaining_work(*job, count_work(chunk.end_token, job->prompt_tokens) + job->extra_work);
    if (chunk.end_token < job->prompt_tokens) continue;
    proto::Report::Computed& report = *add_report(job->origin).mutable_computed();
    report.set_lost_us(net::to_microseconds(get_lost_time(*job)));
    report.set_work(job->step_work);
    report.set_device_us(net::to_microseconds(job->step_time));
    dequeue_job(*job);
  }
  schedule_flush();
}

std::vector<RequestId> PrefillCore::get_prefill_order(std::size_t max_count) const {
  const Duration open_time = meter_.estimate_confirmed_time(get_time(), meter_.count_open_work());
  const bool is_turn_next =
      !queue_.empty() && queue_.front()->is_cached_turn && !queue_.front()->is_urgent;
  const auto needs_chunk = [&](const Job& job) {
    // A job that lets another go first has its chunk only after the open steps and two more. With
    // very long chunks, those are as long as its own.
    const Duration own_time = policy::estimate_time(job.chunk_work, meter_.get_base_unit_time());
    const Duration chunk_delay =
        open_time +
        2 * (own_time > timeouts::kMaxChunkInterval ? std::max(open_time, own_time) : open_time);
    // A chunk at each interval would take a third of the device from the cached turns.
    const bool has_slack =
        is_turn_next && chunk_delay <= kMaxChunkDelay - timeouts::kMaxChunkInterval;
    return get_time() + std::max(chunk_delay - kMaxChunkDelay, {}) -
               (has_slack ? job.chunk_slack : Duration{}) >
           job.next_chunk_deadline;
  };
  // The jobs that are due go first, and the one whose load would stall soonest leads them.
  const bool can_start = can_start_job();
  std::vector<std::pair<std::pair<bool, TimePoint>, RequestId>> jobs;
  double max_work_ahead = 0;
  for (const Job* job : queue_) {
    // A job that has waited for its plan can be ahead of one that has started.
    const bool is_due = needs_chunk(*job) || !can_interrupt(*job, max_work_ahead);
    max_work_ahead = std::max(max_work_ahead, job->remaining_work);
    if (job->submitted_end < job->prompt_tokens && !job->plan && commands_.is_taken(job->id)) {
      jobs.push_back({{!can_start && !job->has_started(),
                       is_due ? job->next_chunk_deadline : TimePoint::max()},
                      job->id});
    }
  }
  std::ranges::stable_sort(jobs, {}, [](const auto& entry) { return entry.first; });
  std::vector<RequestId> order;
  for (std::size_t index = 0; index < std::min(jobs.size(), max_count); ++index)
    order.push_back(jobs[index].second);
  return order;
}

// A due job can wait for two steps of each other one: one that is open, and one that is due
// earlier.
bool PrefillCore::can_start_job() const {
  double started_count = 0;
  double max_chunk_work = 0;
  for (const Job* job : queue_) {
    if (job->has_started() && job->submitted_end < job->prompt_tokens) ++started_count;
    max_chunk_work = std::max(max_chunk_work, job->chunk_work);
  }
  return started_count < 2 ||
         policy::estimate_time(2 * started_count * max_chunk_work, meter_.get_base_unit_time()) <=
             timeouts::kMaxPayloadGap;
}

Duration PrefillCore::get_queue_time() const {
  return estimate_queue_time(queued_work_);
}

double PrefillCore::count_work(std::size_t begin_token, std::size_t end_token) const {
  return options_.work_model.step_work + options_.work_model.count_work(begin_token, end_token);
}

void PrefillCore::measure_base_model(const DeviceMeter::Step& step) {
  bool is_base_model = meter_.is_calibrated();
  for (const PrefillChunk& chunk : step.chunks) {
    const Job* job = find_queued_job(chunk.request_id);
    has_computed_adapter_ |= job != nullptr && job->has_adapter;
    is_base_model &= job != nullptr && !job->has_adapter;
  }
  if (is_base_model) base_model_cost_.add_sample(get_time(), step.work, step.time);
}

policy::UnitTime PrefillCore::get_max_unit_time(double adapter_share) const {
  const policy::UnitTime unit_time = get_queue_unit_time();
  if (!has_computed_adapter_) return unit_time;
  const policy::UnitTime base_model_time = base_model_cost_.estimate_bound(get_time(), 1);
  return std::min(unit_time, adapter_share * unit_time + (1 - adapter_share) * base_model_time);
}

Duration PrefillCore::estimate_queue_time(double work) const {
  const double adapter_share = work > 0 ? std::clamp(queued_adapter_work_ / work, 0.0, 1.0) : 0;
  return estimate_wait(work, get_max_unit_time(adapter_share));
}

double PrefillCore::get_device_work() const {
  return meter_.get_finished_work() + meter_.estimate_partial_work(get_time()) +
         meter_.get_own_work(get_time());
}

policy::UnitTime PrefillCore::get_unit_time(const Job& job) const {
  return std::min(meter_.get_recent_unit_time(get_time()),
                  get_max_unit_time(job.has_adapter ? 1 : 0));
}

PrefillCore::Job PrefillCore::create_job(const PrefillArrival& arrival,
                                         const proto::Dispatch& dispatch, const Origin& origin) {
  Job job{.id = allocate_id(),
          .origin = origin,
          .prompt_tokens = arrival.prompt_tokens,
          .cached_tokens = arrival.cached_tokens,
          .has_adapter = arrival.has_adapter,
          .extra_work = meter_.estimate_extra_work(arrival.extra_work),
          .is_urgent = dispatch.is_urgent(),
          .keeps_order = dispatch.keeps_order(),
          .is_background = dispatch.connection_id() != 0 && dispatch.max_wait_us() == 0,
          .priority = arrival.priority,
          .max_delay = net::from_microseconds(dispatch.max_delay_us())};
  // Under overload, shorter prompts keep coming, so they may add only half of the wait limit.
  // That does not apply to cached turns, whose alternative is to compute their history elsewhere.
  const Duration max_wait = net::from_microseconds(dispatch.max_wait_us());
  job.urgent_delay = job.max_delay / 4;
  job.reserved_delay = std::max(job.urgent_delay, job.max_delay - max_wait / 2);
  start_pace(job);
  return job;
}

void PrefillCore::start_pace(Job& job) const {
  job.pace_start = get_time();
  job.arrival_work = get_device_work();
  job.has_known_pace = meter_.is_calibrated();
}

Handoff PrefillCore::create_handoff(const proto::Dispatch& dispatch) {
  return {.request_id = dispatch.request_id(),
          .attempt = dispatch.attempt(),
          .key = dispatch.connection_id() != 0 ? dispatch.key() : generate_handoff_key(runtime_),
          .endpoints = endpoints_,
          .layout_description = sources_.layout_description(),
          .address_proofs = address_proofs_};
}

bool PrefillCore::can_interrupt(const Job& job, double work) const {
  const Duration payload_gap = policy::estimate_time(
      std::min(work, job.chunk_work) + job.chunk_work, meter_.get_base_unit_time());
  return job.submitted_end == 0 || (can_interleave_ && payload_gap <= timeouts::kMaxPayloadGap);
}

bool PrefillCore::can_delay(const Job& job, Duration delay, double work) const {
  return !job.is_urgent && job.max_delay > delay && can_interrupt(job, work);
}

PrefillCore::Position PrefillCore::find_position(const Job& job, double work, Duration service_time,
                                                 bool is_cached_turn) const {
  Position position{queue_.end(), queued_work_};
  for (; position.next_job != queue_.begin(); --position.next_job) {
    const Job& other = **std::prev(position.next_job);
    const bool is_shorter = (!job.keeps_order || is_cached_turn) &&
                            policy::kPrefillOvertakingFactor * work <= other.remaining_work;
    const bool precedes =
        job.priority == other.priority ? is_shorter : job.priority < other.priority;
    const Duration reserved_delay = is_cached_turn ? other.urgent_delay : other.reserved_delay;
    const bool overtakes = job.is_urgent
                               ? can_delay(other, service_time, work)
                               : precedes && can_delay(other, service_time + reserved_delay, work);
    if (!overtakes) break;
    position.work_ahead -= other.remaining_work;
  }
  position.work_ahead = std::max(position.work_ahead, meter_.count_open_work());
  return position;
}

PrefillCore::Slot PrefillCore::find_slot(const Job& job, std::size_t first_token) const {
  const double work = count_work(first_token, job.prompt_tokens) + job.extra_work;
  const Duration service_time = policy::estimate_time(work, get_unit_time(job));
  const bool is_cached_turn = 2 * first_token >= job.prompt_tokens;
  const Position position = find_position(job, work, service_time, is_cached_turn);
  return {position.next_job, work, estimate_queue_time(position.work_ahead), service_time,
          is_cached_turn};
}

double PrefillCore::get_turn_share() const {
  return turn_share_ * std::exp(-(get_time() - turn_share_time_) / kTurnShareHorizon);
}

void PrefillCore::enqueue_job(Job& job, const Slot& slot) {
  for (auto other = slot.next_job; other != queue_.end(); ++other) {
    (*other)->max_delay -= slot.service_time;
    if (slot.is_cached_turn) {
      (*other)->overtaken_time += policy::estimate_time(slot.work, meter_.get_base_unit_time());
    }
  }
  job.is_cached_turn = slot.is_cached_turn;
  set_remaining_work(job, slot.work);
  job.position = queue_.insert(slot.next_job, &job);
  schedule_flush();
}

Duration PrefillCore::get_lost_time(const Job& job) const {
  if (!job.has_known_pace || job.plan) return {};
  return get_time() - job.pace_start -
         policy::estimate_time(get_device_work() - job.arrival_work,
                               meter_.get_tolerated_unit_time());
}

PrefillCore::Job* PrefillCore::find_queued_job(RequestId request_id) {
  const auto entry = jobs_.find(request_id);
  return entry != jobs_.end() && entry->second.position ? &entry->second : nullptr;
}

void PrefillCore::set_remaining_work(Job& job, double work) {
  const double change = work - std::exchange(job.remaining_work, work);
  queued_work_ += change;
  if (job.has_adapter) queued_adapter_work_ += change;
}

void PrefillCore::dequeue_job(Job& job) {
  if (!job.position) return;
  set_remaining_work(job, 0);
  queue_.erase(*std::exchange(job.position, std::nullopt));
  if (queue_.empty()) queued_work_ = queued_adapter_work_ = 0;
  schedule_flush();
}

void PrefillCore::write_hello(proto::AgentMessage::Hello& hello) const {
  hello.set_is_prefill(true);
  hello.set_can_load_history(options_.history.can_load);
}

void PrefillCore::write_load(proto::AgentMessage::Load& load) const {
  // An open step of a background job must not count until its end.
  const Duration background_time =
      background_time_ + (!queue_.empty() && queue_.front()->is_background
                              ? meter_.get_step_age(get_time())
                              : Duration{});
  load.set_used_us(net::to_microseconds(meter_.get_busy_time(get_time()) - background_time));
  load.set_cached_turn_share(static_cast<float>(get_turn_share()));
  load.set_step_delay_us(net::to_microseconds(meter_.get_step_delay(get_time())));
  const Duration mean_service_time = get_queue_time() / std::max(std::ssize(queue_), 1L);
  const Position position =
      find_position({.is_urgent = true}, /*work=*/0, mean_service_time, /*is_cached_turn=*/false);
  load.set_urgent_wait_us(net::to_microseconds(estimate_queue_time(position.work_ahead)));
  for (auto job = queue_.rbegin();
       job != queue_.rend() && load.overtakable_us_size() < kMaxPublishedJobCount; ++job) {
    const Duration time =
        policy::estimate_time((*job)->remaining_work, policy::UnitTime(load.unit_seconds()));
    // With a cache, the figure is for cached turns. Another prompt learns its wait on arrival.
    const Duration delay = options_.prefix_cache_tokens > 0
                               ? (*job)->urgent_delay + std::min(time / 4, kCachedTurnTime)
                               : (*job)->reserved_delay + time / 4;
    if (time <= timeouts::kMaxQueueDrift || !can_delay(**job, delay)) break;
    load.add_overtakable_us(net::to_microseconds(time));
  }
}

void PrefillCore::end_job(Job& job) {
  if (job.plan && job.plan->history) {
    emit_history_event("history_load_end", *job.plan->history,
                       to_string(FallbackReason::kCancelled));
  }
  job.plan.reset();
  commands_.remove_request(job.id);
  dequeue_job(job);
  release_origin(job.origin, job.id);
}

void PrefillCore::erase_request(RequestId request_id, bool /*is_completed*/) {
  const auto entry = jobs_.find(request_id);
  if (entry == jobs_.end()) return;
  end_job(entry->second);
  jobs_.erase(entry);
}

void PrefillCore::abort_offer_only_request(RequestId request_id) {
  cancellations_.push_back(request_id);
  schedule_update();
}

void PrefillCore::cancel_request(RequestId request_id) {
  end_job(jobs_.at(request_id));
  cancellations_.push_back(request_id);
  schedule_update();
}

Duration PrefillCore::get_busy_gateway_timeout() const {
  return timeouts::kOfferingGatewayTimeout;
}

void PrefillCore::answer_poll(std::span<const RequestId> request_ids) {
  const std::unordered_set<RequestId> polled_ids(request_ids.begin(), request_ids.end());
  double work = 0;
  for (Job* job : queue_) {
    work += job->remaining_work;
    if (!polled_ids.contains(job->id)) continue;
    proto::Report::Computing& report = *add_report(job->origin).mutable_computing();
    // The gateway adds the delay of the open step itself.
    const Duration remaining_time = meter_.estimate_confirmed_time(get_time(), work);
    const Duration lost_time = get_lost_time(*job);
    // Time that a long prompt has gained must not hide a later fault.
    job->pace_start += std::min(lost_time, Duration{});
    Duration projected_time{};
    if (meter_.is_persistently_slow()) {
      projected_time = std::max(
          remaining_time - policy::estimate_time(work, meter_.get_tolerated_unit_time()), {});
    }
    report.set_remaining_us(net::to_microseconds(remaining_time));
    if (job->plan && job->plan->history) write_history_progress(*job, report);
    report.set_lost_us(net::to_microseconds(lost_time + projected_time));
    report.set_work_us(
        net::to_microseconds(policy::estimate_time(work, meter_.get_base_unit_time())));
    report.set_overtaken_us(net::to_microseconds(job->overtaken_time));
    report.set_projected_us(net::to_microseconds(projected_time));
  }
}

}  // namespace kvhandoff::agent
