#include "agent/decode_core.h"

#include "agent/timeouts.h"
#include "agent/usage_sample.h"
#include "library/net/units.h"

namespace kvhandoff::agent {
namespace {

/// Covers a lost connection of 20 s at 200 responses a second. A gateway relays an older response
/// without knowing where its KV state came from, and its later turn needs a new admission.
constexpr std::size_t kMaxEndedRequestCount = 4096;

Duration to_reference_time(double work) {
  return policy::estimate_time(work, kReferenceUnitTime);
}

/// A source outside a fleet may have no host name, which the schedule takes for local prefill.
std::string get_reservation_host(const Handoff& handoff) {
  const std::string& host = handoff.endpoints.front().domain.host;
  return host.empty() ? "unnamed" : host;
}

/// A wait up to the handoff's own prefill time is usual even without overload.
TimePoint estimate_queue_end(TimePoint assignment_time, const proto::Assignment::Handoff& handoff) {
  const Duration wait = net::from_microseconds(handoff.wait_us());
  return assignment_time + wait - (net::from_microseconds(handoff.remaining_us()) - wait);
}

Memory sum_dispatch_memory(const DecodeArrival& arrival) {
  return {arrival.required_memory.cache_tokens + arrival.sibling_cache_tokens,
          arrival.required_memory.staging_bytes};
}

}  // namespace

DecodeCore::DecodeCore(Runtime& runtime, DecodeAgentOptions options)
    : AgentCore(runtime, std::move(options.agent)),
      capacity_(options.max_stream_count, options_.limits.max_active_adapters),
      initial_step_interval_(options.initial_step_interval),
      scheduler_(schedule_, timeouts::kFallbackReactionTime),
      step_meter_(initial_step_interval_),
      progress_timer_(runtime, timeouts::kAgentCheckInterval,
                      std::bind_front(&DecodeCore::check_requests, this)) {
  if (options_.history.can_offer) set_sources(options.endpoints, options.layout_description);
}

RequestId DecodeCore::add_request(const DecodeArrival& arrival) {
  const proto::Dispatch dispatch = decode_dispatch(arrival.dispatch, arrival.engine_request_id);
  if (const auto id =
          try_add_offer_only_request(dispatch, arrival.prompt_tokens, arrival.cached_tokens)) {
    return *id;
  }
  std::optional<Handoff> handoff;
  if (dispatch.has_sources()) {
    verify_address_proofs(dispatch, options_.secret);
    handoff = decode_handoff(dispatch.request_id(), dispatch.attempt(), dispatch.key(),
                             dispatch.sources());
  }
  const EndedRequest* previous_turn = find_previous_turn(dispatch);
  const Origin origin{previous_turn != nullptr ? find_connection(previous_turn->connection_id)
                                               : find_connection(dispatch),
                      dispatch.dispatch_id()};
  const std::optional<RequestId> first_id =
      origin.connection != nullptr ? origin.connection->find_request(origin.dispatch_id)
                                   : std::nullopt;
  const bool is_repeated = first_id.has_value();
  const std::size_t slot_count = count_stream_slots(arrival);
  std::optional<std::string_view> shortage = is_repeated ? std::nullopt : find_shortage(arrival);
  if (has_queued_new_request()) {
    // It gives way to an accepted request, and keeps the other new ones out.
    if (!dispatch.is_accepted()) {
      shortage = "memory";
    } else if (shortage) {
      refuse_queued_new_request();
    }
  } else if (!queue_.empty()) {
    shortage = "accepted_requests";
  }
  const bool may_queue =
      dispatch.is_accepted() || (shortage == "memory" && may_wait_for_room(arrival, dispatch));

  const RequestId request_id = allocate_id();
  const policy::WorkModel& model = options_.work_model;
  const double replay_work =
      model.count_work(arrival.prompt_tokens, arrival.prompt_tokens + arrival.replayed_tokens);
  Request& request = requests_[request_id] = {
      .id = request_id,
      .origin = origin,
      .name = is_repeated || previous_turn != nullptr ? "" : dispatch.request_id(),
      .attempt = dispatch.attempt(),
      .prompt_tokens = arrival.prompt_tokens,
      .cached_tokens = arrival.cached_tokens,
      .work = meter_.estimate_extra_work(arrival.extra_work) + model.step_work + replay_work +
              std::max(model.count_work(arrival.cached_tokens, arrival.prompt_tokens), 1.0),
      .replay_work = replay_work,
      .min_prefill_time = arrival.min_prefill_time,
      .claim = capacity_.add_claim(arrival.required_memory, slot_count, arrival.adapter),
      .arrival_time = get_time(),
      .is_accepted = dispatch.is_accepted()};
  pending_requests_.emplace(request_id, &request);
  if (origin.connection != nullptr) {
    origin.connection->request_ids.emplace(origin.dispatch_id, request_id);
  }
  meter_.discard_outlier_sample(get_time(), policy::UnitTime(dispatch.unit_seconds()));
  meter_.suggest_unit_time(policy::UnitTime(dispatch.unit_seconds()));
  progress_timer_.start();
  schedule_flush();

  if (previous_turn != nullptr) {
    start_later_turn(request, *previous_turn);
  } else if (is_repeated && requests_.at(*first_id).state == State::kQueued) {
    enqueue_request(request, {request_id, arrival, dispatch, /*is_repeated=*/true}, {});
  } else if (dispatch.connection_id() == 0) {
    start_without_gateway(request, std::move(handoff));
  } else if (is_repeated && requests_.at(*first_id).state != State::kAborted) {
    start_sibling(request, arrival, std::move(handoff));
  } else if (origin.connection == nullptr || is_repeated) {
    cancel_request(request_id);
  } else if (!shortage) {
    report_arrival(request, arrival, dispatch);
  } else if (may_queue) {
    enqueue_request(request, {request_id, arrival, dispatch}, *shortage);
  } else {
    refuse_request(request, *shortage);
  }
  return request_id;
}

// An idle instance takes any batch.
std::size_t DecodeCore::count_stream_slots(const DecodeArrival& arrival) const {
  return std::max<std::size_t>(std::min(arrival.sequence_count, capacity_.get_max_stream_count()),
                               1);
}

std::optional<std::string_view> DecodeCore::find_shortage(const DecodeArrival& arrival) const {
  const std::size_t slot_count = std::min(count_stream_slots(arrival) + arrival.sibling_count,
                                          std::max(capacity_.get_max_stream_count(), 1UL));
  return capacity_.find_shortage(sum_dispatch_memory(arrival), slot_count, arrival.adapter);
}

// The claim of `request` replaces its part of the first sequence's `sibling_claim`.
void DecodeCore::start_sibling(Request& request, const DecodeArrival& arrival,
                               std::optional<Handoff> handoff) {
  const Origin& origin = request.origin;
  DecodeCapacity::Claim& claim =
      requests_.at(*origin.connection->find_request(origin.dispatch_id)).sibling_claim;
  capacity_.reduce_claim(claim, arrival.required_memory, 1);
  if (claim.stream_count == 0) capacity_.release_memory(claim);
  start_without_gateway(request, std::move(handoff));
}

// Smaller requests would otherwise take all memory that becomes free, at each retry of this one.
bool DecodeCore::may_wait_for_room(const DecodeArrival& arrival,
                                   const proto::Dispatch& dispatch) const {
  const TimePoint now = get_time();
  if (dispatch.max_room_wait_us() == 0 || !queue_.empty() || now < next_room_wait_time_) {
    return false;
  }
  std::vector<DecodeCapacity::Holder> holders;
  for (const auto& [request_id, request] : requests_) {
    if (request.claim.stream_count == 0) continue;
    const auto step_count = static_cast<double>(request.claimed_output_tokens);
    holders.push_back({request.state == State::kRunning
                           ? request.expected_end - now
                           : step_meter_.estimate_time(now, step_count),
                       request.prompt_tokens + request.claimed_output_tokens});
  }
  return capacity_.should_wait(sum_dispatch_memory(arrival).cache_tokens, holders,
                               net::from_microseconds(dispatch.max_room_wait_us()));
}

bool DecodeCore::has_queued_new_request() const {
  return !queue_.empty() && !queue_.front().dispatch.is_accepted();
}

void DecodeCore::refuse_queued_new_request() {
  refuse_request(requests_.at(queue_.front().request_id), "memory");
  while (!queue_.empty()) cancel_request(queue_.front().request_id);
}

void DecodeCore::enqueue_request(Request& request, QueueEntry entry, std::string_view reason) {
  request.state = State::kQueued;
  capacity_.release_claim(request.claim);
  add_report(request.origin)
      .mutable_queued()
      ->set_required_tokens(entry.arrival.required_memory.cache_tokens);
  emit_event("enqueue", request, reason);
  // The sequences of a dispatch stay adjacent, so they leave the queue together.
  const auto last_sibling = std::find_if(queue_.rbegin(), queue_.rend(), [&](const auto& other) {
    const Origin& origin = requests_.at(other.request_id).origin;
    return origin.connection == request.origin.connection &&
           origin.dispatch_id == request.origin.dispatch_id;
  });
  queue_.insert(last_sibling != queue_.rend() ? last_sibling.base() : queue_.end(),
                std::move(entry));
}

void DecodeCore::release_queued_requests() {
  if (has_queued_new_request()) {
    const Duration wait = get_time() - requests_.at(queue_.front().request_id).arrival_time;
    next_room_wait_time_ = get_time() + wait;
    if (wait > net::from_microseconds(queue_.front().dispatch.max_room_wait_us())) {
      refuse_queued_new_request();
    }
  }
  for (; !queue_.empty(); queue_.pop_front()) {
    const auto& [request_id, arrival, dispatch, is_repeated] = queue_.front();
    const std::size_t slot_count = count_stream_slots(arrival);
    if (!is_repeated && find_shortage(arrival)) return;
    Request& request = requests_.at(request_id);
    request.state = State::kArrived;
    request.claim = capacity_.add_claim(arrival.required_memory, slot_count, arrival.adapter);
    request.arrival_time = get_time();
    is_repeated ? start_sibling(request, arrival, std::nullopt)
                : report_arrival(request, arrival, dispatch);
  }
}

void DecodeCore::report_arrival(Request& request, const DecodeArrival& arrival,
                                const proto::Dispatch& dispatch) {
  request.sibling_claim =
      capacity_.add_claim({.cache_tokens = arrival.sibling_cache_tokens}, arrival.sibling_count);
  const auto step_count = static_cast<double>(std::max(arrival.min_output_tokens, 1UL) - 1);
  request.decode_time = std::max(step_meter_.estimate_time(get_time(), step_count),
                                 policy::estimate_time(step_count, arrival.min_step_interval));
  request.claimed_output_tokens =
      std::max(arrival.required_memory.cache_tokens, arrival.prompt_tokens) - arrival.prompt_tokens;
  if (dispatch.max_wait_us() > 0) {
    // A refusal would make another instance compute the cached prefix.
    request.max_wait =
        net::from_microseconds(dispatch.max_wait_us()) +
        policy::estimate_time(options_.work_model.count_work(0, arrival.cached_tokens),
                              meter_.get_base_unit_time());
  }
  offers_.add_request(request.id, dispatch, arrival.cached_tokens);
  proto::Report::Arrived& report = *add_report(request.origin).mutable_arrived();
  report.set_prompt_tokens(arrival.prompt_tokens);
  report.set_cached_tokens(arrival.cached_tokens);
  report.set_wait_us(net::to_microseconds(get_queue_time()));
  report.set_service_us(net::to_microseconds(estimate_service_time(request)));
  report.set_decode_us(net::to_microseconds(request.decode_time));
  // A measured speed may be that of a busy moment, and a client does not retry this rejection.
  const policy::UnitTime min_unit_time = std::min(
      meter_.get_base_unit_time(), options_.initial_unit_time.value_or(policy::UnitTime{}));
  report.set_min_response_us(
      net::to_microseconds(policy::estimate_time(request.work, min_unit_time) +
                           policy::estimate_time(step_count, initial_step_interval_)));
  report.set_generation_report(arrival.generation_report);
  // A request that the gateway is about to reject must not get a valid one refused.
  if (dispatch.has_max_response_us() && report.min_response_us() > dispatch.max_response_us()) {
    capacity_.release_memory(request.claim);
    capacity_.release_memory(request.sibling_claim);
  }
}

void DecodeCore::start_later_turn(Request& request, const EndedRequest& previous) {
  const Origin& origin = request.origin;
  if (previous.is_abandoned ||
      (origin.connection != nullptr && origin.connection->is_cancelled(origin.dispatch_id))) {
    return cancel_request(request.id);
  }
  if (origin.connection == nullptr)
    detached_requests_.emplace(origin.dispatch_id, DetachedRequest{request.id});
  start_without_gateway(request, std::nullopt);
}

void DecodeCore::start_without_gateway(Request& request, std::optional<Handoff> handoff) {
  policy::Reservation reservation = create_local_reservation(request);
  if (handoff) {
    request.domain = handoff->endpoints.front().domain;
    reservation.host = get_reservation_host(*handoff);
  }
  if (!try_admit(request, reservation)) return;
  handoff ? start_load(request, std::move(*handoff), {})
          : start_local_prefill(request, SkipReason::kNoPod);
}

void DecodeCore::handle_assignment(RequestId request_id, const proto::Assignment& message) {
  Request& request = requests_.at(request_id);
  // In a later state, the assignment has crossed the report that makes it obsolete.
  if (request.state == State::kQueued || request.state > State::kFailed) return;
  request.assignment_time = get_time();
  apply_assignment(request, message);
}

void DecodeCore::retry_deferred_assignments() {
  for (const RequestId request_id : std::exchange(deferred_ids_, {})) {
    Request* request = find_request(request_id);
    if (request == nullptr || request->state != State::kArrived) continue;
    if (const auto message = std::exchange(request->deferred_assignment, std::nullopt)) {
      apply_assignment(*request, *message);
    }
  }
}

void DecodeCore::apply_assignment(Request& request, const proto::Assignment& message) {
  const TimePoint now = get_time();
  update_slowdown();
  std::optional<Handoff> handoff;
  if (message.has_handoff()) {
    handoff = decode_handoff(request.name, message.attempt(), message.handoff().key(),
                             message.handoff().sources());
    handoff->begin_token = message.handoff().begin_token();
  }
  const bool is_first = request.state == State::kArrived;
  const bool is_second_attempt = handoff && message.has_fallback();
  if (request.state == State::kLoading) schedule_.record_handoff(now, /*is_delivered=*/false);
  if (is_first) {
    request.first_token_deadline =
        request.arrival_time + net::from_microseconds(message.first_token_timeout_us());
    request.attempt = message.has_fallback() ? message.fallback().attempt() : message.attempt();
    request.domain = handoff && !is_second_attempt
                         ? handoff->endpoints.front().domain
                         : FailureDomain{message.fallback().host(), message.fallback().pod()};
  }
  const std::size_t max_begin_token = options_.history.can_offer ? request.cached_tokens : 0;
  const bool is_unusable =
      request.declines_handoff || (handoff && handoff->begin_token > max_begin_token);
  const FallbackCause skip_cause =
      is_unusable ? SkipReason::kNotTransferable : SkipReason::kShortDeadline;
  FallbackCause cause =
      message.has_fallback() ? decode_cause(message.fallback().cause()) : skip_cause;
  // A failed load cancels its prefill, and the gateway may have seen only that effect. The
  // reverse holds if the gateway has cancelled the offer.
  if (request.state == State::kFailed && cause == FallbackCause(SkipReason::kPrefillRefused) &&
      request.failure != FallbackReason::kOfferUnavailable) {
    cause = request.failure;
  }
  policy::Reservation reservation = create_local_reservation(request);
  if (handoff) {
    // The prefill instance's estimate is a mean, and leaves out the transfer of the last chunk.
    const policy::Reservation remote{
        reservation.prefill_time, reservation.deadline, get_reservation_host(*handoff),
        std::max(now, request.assignment_time +
                          net::from_microseconds(message.handoff().remaining_us()) * 5 / 4)};
    // If mainly a queue leaves no time, that is overload: admission fails, and the device stays in
    // reserve.
    const Duration wait = net::from_microseconds(message.handoff().wait_us()) * 5 / 4;
    policy::Reservation unqueued = remote;
    if (!is_second_attempt && 2 * wait > remote.expected_end - now) unqueued.expected_end -= wait;
    // An accepted request that has no time for both paths takes the faster one. Until this device
    // is measured, both estimates assume the same speed, and that tie goes to the handoff.
    const bool uses_handoff =
        request.is_accepted
            ? schedule_.has_time_for_handoff(remote) ||
                  net::from_microseconds(message.handoff().remaining_us()) <=
                      get_queue_time() + estimate_service_time(request) + timeouts::kDeliveryMargin
            : schedule_.has_time_for_handoff(unqueued);
    if (is_unusable || !uses_handoff) handoff.reset();
    if (handoff) reservation = remote;
    request.queue_end_time = estimate_queue_end(request.assignment_time, message.handoff());
  }
  if (is_first && !handoff && estimate_local_wait(request) > request.max_wait) {
    return refuse_request(request, "queue");
  }
  if (is_first && !request.is_accepted && should_defer_admission(request, reservation)) {
    request.deferred_assignment = message;
    deferred_ids_.insert(request.id);
    return;
  }
  if (is_first && !try_admit(request, reservation)) return;
  if (!handoff) {
    start_local_prefill(request, cause);
    if (message.has_handoff()) report_handoff_end(request, skip_cause);
    return;
  }
  if (is_second_attempt) {
    emit_event("fallback", request, to_string(cause));
    request.attempt = handoff->attempt;
    request.domain = handoff->endpoints.front().domain;
    emit_event("second_attempt", request);
    schedule_.start_handoff(request.id, reservation.host, reservation.expected_end);
  }
  start_load(request, std::move(*handoff), cause);
}

void DecodeCore::update_slowdown() {
  const TimePoint now = get_time();
  schedule_.set_slowdown(meter_.get_max_unit_time(now) / kReferenceUnitTime,
                         meter_.get_mean_unit_time(now) / kReferenceUnitTime);
  update_device_free_time();
}

void DecodeCore::update_device_free_time() {
  const TimePoint now = get_time();
  const double open_work =
      meter_.count_open_work() - meter_.estimate_partial_work(now) + loaded_replay_work_;
  schedule_.set_device_free_time(now +
                                 policy::estimate_time(open_work, meter_.get_max_unit_time(now)));
}

// Without other reservations, no later answer could finish the request sooner.
bool DecodeCore::should_defer_admission(const Request& request,
                                        const policy::Reservation& reservation) {
  const TimePoint now = get_time();
  const std::optional<policy::UnitTime> unit_time = meter_.get_suspected_unit_time(now);
  if (!unit_time || schedule_.get_reservation_count() == 0 ||
      now - request.arrival_time >= timeouts::kMaxAdmissionDelay ||
      !schedule_.can_reserve(now, reservation)) {
    return false;
  }
  schedule_.set_slowdown(*unit_time / kReferenceUnitTime);
  const bool is_safe = schedule_.can_reserve(now, reservation);
  update_slowdown();
  return !is_safe;
}

bool DecodeCore::try_admit(Request& request, policy::Reservation reservation) {
  const TimePoint deadline = std::max(reservation.deadline, get_time());
  for (Duration delay = timeouts::kAgentCheckInterval;
       request.is_accepted && !schedule_.can_reserve(get_time(), reservation); delay *= 2) {
    reservation.deadline = deadline + delay;
  }
  if (!schedule_.try_reserve(get_time(), request.id, reservation)) {
    refuse_request(request, "deadline");
    return false;
  }
  request.admitted_attempt = request.attempt;
  if (!request.is_accepted && !request.name.empty()) ++admitted_count_;
  emit_event("admit", request);
  return true;
}

void DecodeCore::refuse_request(Request& request, std::string_view reason) {
  proto::Report::Refused& report = *add_report(request.origin).mutable_refused();
  report.set_retry_us(net::to_microseconds(get_queue_time()));
  report.set_reason(std::string(reason));
  emit_event("refuse", request, reason);
  cancel_request(request.id);
}

void DecodeCore::start_load(Request& request, Handoff handoff, const FallbackCause& cause) {
  request.state = State::kLoading;
  request.load_start_time = get_time();
  Command command{.kind = Command::Kind::kLoad, .handoff = std::move(handoff)};
  if (request.origin.connection == nullptr) {
    command.recompute_time = get_queue_time() + estimate_service_time(request);
  }
  send_command(request.id, std::move(command), cause);
}

void DecodeCore::start_local_prefill(Request& request, const FallbackCause& cause) {
  request.state = State::kLocal;
  request.local_cause = cause;
  if (is_cold_prefill(request)) {
    cold_prefill_time_ += policy::estimate_time(request.work, meter_.get_base_unit_time());
  }
  schedule_.start_local_prefill(get_time(), request.id);
  emit_event("fallback", request, to_string(cause));
  send_command(request.id, {.kind = Command::Kind::kPrefill}, cause);
}

void DecodeCore::fall_back(Request& request, const FallbackCause& cause) {
  start_local_prefill(request, cause);
  report_handoff_end(request, cause);
}

void DecodeCore::report_handoff_end(const Request& request, const FallbackCause& cause) {
  proto::Report::HandoffEnded& report = *add_report(request.origin).mutable_handoff_ended();
  report.set_attempt(request.attempt);
  report.set_cause(encode_cause(cause));
  report.set_is_local(request.state == State::kLocal);
}

void DecodeCore::handle_load_failure(RequestId request_id, FallbackReason failure) {
  Request& request = requests_.at(request_id);
  schedule_.record_handoff(get_time(), /*is_delivered=*/false);
  if (request.origin.connection == nullptr) return start_local_prefill(request, failure);
  request.state = State::kFailed;
  request.failure = failure;
  request.failure_time = get_time();
  report_handoff_end(request, failure);
}

void DecodeCore::handle_load_success(RequestId request_id) {
  schedule_.record_handoff(get_time(), /*is_delivered=*/true);
  Request& request = requests_.at(request_id);
  request.state = State::kLoaded;
  loaded_replay_work_ += request.replay_work;
  schedule_.release(request_id);
}

void DecodeCore::abort_offer_only_request(RequestId request_id) {
  send_command(request_id, {.kind = Command::Kind::kAbort});
}

void DecodeCore::decline_handoff(RequestId request_id) {
  Request* request = find_request(request_id);
  if (request == nullptr) return;
  request->declines_handoff = true;
  if (request->state == State::kLoading || request->state == State::kFailed) {
    fall_back(*request, SkipReason::kNotTransferable);
  }
  finish_load(request_id, FallbackReason::kCancelled);
}

void DecodeCore::record_first_token(RequestId request_id, std::size_t stored_tokens) {
  Request* request = find_request(request_id);
  if (request == nullptr || request->state >= State::kRunning) return;
  const bool used_transfer = request->state == State::kLoaded;
  proto::Report::FirstToken& report = request->first_token.emplace();
  report.set_used_transfer(used_transfer);
  report.set_stored_tokens(stored_tokens);
  report.set_attempt(request->attempt);
  *add_report(request->origin).mutable_first_token() = report;
  emit_event("first_token", *request, used_transfer ? "transfer" : "local_prefill");
  if (const Origin& origin = request->origin; origin.connection != nullptr) {
    offers_.add_running_request(request_id, {origin.connection->id, origin.dispatch_id},
                                request->name, request->prompt_tokens);
  }
  end_pending(*request, State::kRunning);
  request->expected_end =
      get_time() +
      step_meter_.estimate_time(get_time(), static_cast<double>(request->claimed_output_tokens));
  expected_ends_.insert(request->expected_end);
}

void DecodeCore::cancel_request(RequestId request_id) {
  Request& request = requests_.at(request_id);
  if (request.state >= State::kRunning) return;
  end_request(request);
  send_command(request.id, {.kind = Command::Kind::kAbort}, FallbackReason::kCancelled);
}

void DecodeCore::detach_request(RequestId request_id) {
  Request& request = requests_.at(request_id);
  // Without an admission it has no progress to lose, and it would hold memory while it waits.
  if (request.state <= State::kArrived) cancel_request(request_id);
  Origin& origin = request.origin;
  detached_requests_.emplace(origin.dispatch_id,
                             DetachedRequest{request_id, origin.connection->silence});
  release_origin(origin, request_id);
}

void DecodeCore::reattach_dispatch(Connection& connection, std::uint64_t dispatch_id) {
  const Origin origin{&connection, dispatch_id};
  for (EndedRequest& ended : ended_requests_) {
    if (ended.dispatch_id != dispatch_id || ended.connection_id == connection.id) continue;
    ended.connection_id = connection.id;
    *add_report(origin).mutable_first_token() = ended.first_token;
  }
  detach_dispatch(dispatch_id);
  const auto [begin, end] = detached_requests_.equal_range(dispatch_id);
  for (auto entry = begin; entry != end; ++entry) {
    Request& request = requests_.at(entry->second.request_id);
    request.origin = origin;
    connection.request_ids.emplace(dispatch_id, request.id);
    // A request in kFailed reports its fallback soon, so these two are all that can be lost.
    if (request.state == State::kLocal) report_handoff_end(request, request.local_cause);
    if (request.first_token) *add_report(origin).mutable_first_token() = *request.first_token;
  }
  detached_requests_.erase(begin, end);
}

void DecodeCore::abort_detached_request(RequestId request_id) {
  Request& request = requests_.at(request_id);
  if (request.state == State::kAborted) return;
  end_request(request);
  send_command(request.id, {.kind = Command::Kind::kAbort}, FallbackReason::kCancelled);
}

void DecodeCore::abandon_dispatch(std::uint64_t dispatch_id) {
  for (EndedRequest& ended : ended_requests_)
    ended.is_abandoned |= ended.dispatch_id == dispatch_id;
}

void DecodeCore::erase_request(RequestId request_id, bool is_completed) {
  Request* request = find_request(request_id);
  if (request == nullptr) return;
  // The engine can finish a turn before it takes the command to abort it.
  const bool is_abandoned = request->state == State::kAborted;
  end_request(*request);
  if (const Origin& origin = request->origin; request->first_token && origin.dispatch_id != 0) {
    if (ended_requests_.size() == kMaxEndedRequestCount) ended_requests_.pop_front();
    ended_requests_.push_back({origin.dispatch_id,
                               origin.connection != nullptr ? origin.connection->id : 0,
                               *request->first_token, is_abandoned});
  }
  release_origin(request->origin, request_id);
  const auto [begin, end] = detached_requests_.equal_range(request->origin.dispatch_id);
  const auto detached = std::find_if(
      begin, end, [&](const auto& entry) { return entry.second.request_id == request_id; });
  if (detached != end) detached_requests_.erase(detached);
  if (request->admitted_attempt) {
    request->attempt = *request->admitted_attempt;
    emit_event("decode_end", *request, is_completed ? "completed" : "cancelled");
  }
  requests_.erase(request_id);
  release_queued_requests();
}

void DecodeCore::end_request(Request& request) {
  if (request.state == State::kRunning) {
    expected_ends_.erase(expected_ends_.find(request.expected_end));
    if (expected_ends_.empty()) step_meter_.record_idle();
  }
  capacity_.release_claim(request.claim);
  capacity_.release_claim(request.sibling_claim);
  end_pending(request, State::kAborted);
}

void DecodeCore::end_pending(Request& request, State state) {
  if (request.state == State::kLoaded) {
    loaded_replay_work_ = std::max(loaded_replay_work_ - request.replay_work, 0.0);
  }
  if (std::exchange(request.state, state) == State::kQueued) {
    queue_.erase(std::ranges::find(queue_, request.id, &QueueEntry::request_id));
  }
  commands_.abandon_load(request.id);
  pending_requests_.erase(request.id);
  schedule_.release(request.id);
  capacity_.release_memory(request.claim);
  schedule_flush();
}

void DecodeCore::answer_poll(std::span<const RequestId> request_ids) {
  update_late_prefills();
  const std::map<RequestId, double> local_work = sum_local_work(schedule_, get_time());
  for (const RequestId request_id : request_ids) {
    const Request& request = requests_.at(request_id);
    proto::Report& report = add_report(request.origin);
    if (const auto work = local_work.find(request_id); work != local_work.end()) {
      report.set_local_prefill_us(
          net::to_microseconds(policy::estimate_time(work->second, meter_.get_base_unit_time())));
    }
    report.set_is_admitted(request.admitted_attempt.has_value());
    const CommandQueue::Progress* progress = commands_.find_progress(request_id);
    if (request.state == State::kAborted) {
      report.mutable_absent();
    } else if (request.state == State::kQueued) {
      report.mutable_queued();
    } else if (is_confirmed_late(request)) {
      report.mutable_late();
    } else if (progress == nullptr || progress->is_complete()) {
      report.mutable_running();
    } else {
      proto::Report::Loading& loading = *report.mutable_loading();
      loading.set_attempt(request.attempt);
      write_progress(*progress, get_time(), loading);
    }
  }
}

void DecodeCore::start_prefill_step(std::span<const PrefillChunk> chunks) {
  meter_.start_step(get_time(), chunks);
  update_device_free_time();
  for (const PrefillChunk& chunk : chunks) {
    const Request* request = find_request(chunk.request_id);
    if (request == nullptr || request->state != State::kLocal) continue;
    const double work = options_.work_model.count_work(chunk.end_token, request->prompt_tokens);
    schedule_.set_prefill_time(chunk.request_id, to_reference_time(work + request->replay_work));
  }
  progress_timer_.start();
}

std::vector<RequestId> DecodeCore::get_prefill_order(std::size_t max_count) const {
  const std::optional<RequestId> first_id = scheduler_.select_local_prefill(get_time());
  if (!first_id || max_count == 0) return {};
  std::vector<RequestId> order{*first_id};
  for (const auto& [request_id, request] : pending_requests_) {
    if (order.size() == max_count) break;
    if (request_id != *first_id && request->state == State::kLocal &&
        schedule_.get_reservation(request_id).prefill_time > Duration::zero()) {
      order.push_back(request_id);
    }
  }
  return order;
}

void DecodeCore::set_free_memory(Memory free_memory,
                                 std::span<const RequestId> allocated_requests) {
  capacity_.set_free_memory(free_memory);
  has_new_memory_report_ = true;
  for (const RequestId request_id : allocated_requests) {
    if (Request* request = find_request(request_id)) capacity_.release_memory(request->claim);
  }
  release_queued_requests();
}

void DecodeCore::finish_prefill_step() {
  meter_.finish_step(get_time());
  update_device_free_time();
  record_progress();
  schedule_flush();
}

void DecodeCore::record_decode_step() {
  step_meter_.record_step(get_time(), expected_ends_.size());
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

void DecodeCore::update_late_prefills() {
  const std::set<RequestId> late_ids = find_late_prefills(schedule_, meter_, get_time());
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
  const CommandQueue::Progress* progress = commands_.find_progress(request.id);
  if (progress == nullptr) return false;
  if (!request.completion_deadline) {
    const auto received_bytes = static_cast<double>(progress->value.received_bytes);
    const auto missing_bytes = static_cast<double>(progress->value.total_bytes) - received_bytes;
    // The reservation has a margin of at least a quarter, of which the load may use a part.
    const Duration extension =
        std::max(timeouts::kLoadCompletionTime, estimate_service_time(request) / 10);
    // At the load's mean rate.
    if (missing_bytes * (now - request.load_start_time) >= received_bytes * extension) return false;
    request.completion_deadline = now + extension;
  }
  return now < *request.completion_deadline;
}

bool DecodeCore::is_cold_prefill(const Request& request) {
  return request.state == State::kLocal && !request.name.empty() &&
         2 * request.cached_tokens < request.prompt_tokens &&
         request.local_cause != FallbackCause(SkipReason::kNotTransferable);
}

void DecodeCore::measure_usage() {
  const TimePoint now = get_time();
  UsageSample sample;
  for (const auto& [request_id, request] : pending_requests_) {
    if (request->state == State::kQueued) continue;
    if (request->is_in_prefill_queue(now) || is_cold_prefill(*request)) {
      sample.add_queued_prefill();
      continue;
    }
    const Duration time_limit =
        std::max(request->first_token_deadline - request->arrival_time, Duration(1));
    sample.add_pending_request(
        request->state == State::kLocal ? std::string_view() : request->domain.host,
        request->work * meter_.get_max_unit_time(now) / time_limit);
  }
  // No check runs while the instance is idle.
  const Duration interval =
      std::min(now - std::exchange(usage_time_, now), 2 * timeouts::kAgentCheckInterval);
  used_time_ += policy::estimate_time(sample.get_share(capacity_), interval);
}

void DecodeCore::check_requests(Duration idle_time) {
  const TimePoint now = get_time();
  measure_usage();
  update_slowdown();
  release_queued_requests();
  starvation_.add_sample(progress_timer_.get_delay());
  retry_deferred_assignments();
  for (const RequestId request_id : scheduler_.select_late_handoffs(now)) {
    if (try_extend_load(requests_.at(request_id))) continue;
    schedule_.record_handoff(now, /*is_delivered=*/false);
    fall_back(requests_.at(request_id), FallbackReason::kDeadline);
  }
  update_late_prefills();
  const bool has_reported_memory = std::exchange(has_new_memory_report_, false);
  const bool has_run_empty_step = std::exchange(has_new_empty_step_, false);
  bool has_work = meter_.is_busy();
  bool has_computable_request = !expected_ends_.empty();
  bool has_running_load = false;
  for (const auto& [request_id, request] : pending_requests_) {
    if (request->state == State::kFailed &&
        now - request->failure_time >= timeouts::kAssignmentTimeout) {
      fall_back(*request, request->failure);
    }
    // A load that has all its bytes waits for a copy to the device, and one that is no longer
    // reported waits for the engine's next step. So does one that has not started, unless the
    // engine runs and has no memory for it.
    const CommandQueue::Progress* progress = commands_.find_progress(request_id);
    const bool waits_for_engine =
        request->state == State::kLoading &&
        (progress != nullptr
             ? progress->is_complete() || now - progress->loop_time > timeouts::kLoadReportTimeout
             : !has_reported_memory);
    has_work |= waits_for_engine;
    has_running_load |= request->state == State::kLoading && progress != nullptr;
    has_computable_request |= request->state == State::kLocal || request->state == State::kLoaded;
  }
  // An engine cannot preempt a load, so all other requests may have to wait for its memory.
  has_work |= has_computable_request && !(has_run_empty_step && has_running_load);
  const double step_work = std::max(meter_.count_open_work(),
                                    options_.work_model.count_work(0, options_.group_step_tokens));
  const Duration step_time = policy::estimate_time(step_work, meter_.get_sustained_unit_time(now)) +
                             step_meter_.estimate_time(now, 1);
  if (idle_time > timeouts::kDecodeStallTimeout + step_time) set_stalled(true);
  // An engine that has removed its requests runs again, and only new ones can show its progress.
  if (!has_work && (!is_stalled_ || requests_.size() == pending_requests_.size()))
    record_progress();
  if (!has_work && requests_.empty()) progress_timer_.stop();
}

void DecodeCore::write_hello(proto::AgentMessage::Hello& hello) const {
  hello.set_retains_admitted_requests(true);
  hello.set_offers_running_requests(options_.history.can_offer);
  const Memory total_memory = capacity_.get_total_memory().value_or(Memory{});
  hello.set_max_cache_tokens(total_memory.cache_tokens);
  hello.set_max_staging_bytes(total_memory.staging_bytes);
}

void DecodeCore::write_load(proto::AgentMessage::Load& load) const {
  const std::size_t stream_count = capacity_.get_stream_count();
  load.set_is_stalled(is_stalled_);
  load.set_is_starved(starvation_.is_starved() && !requests_.empty());
  load.set_used_us(net::to_microseconds(used_time_));
  load.set_cold_prefill_us(net::to_microseconds(cold_prefill_time_));
  load.set_admitted_count(admitted_count_);
  load.set_stream_count(stream_count + queue_.size());
  load.set_pending_count(pending_requests_.size());
  load.set_prefill_wait_count(std::ranges::count_if(
      pending_requests_,
      [now = get_time()](const auto& entry) { return entry.second->is_in_prefill_queue(now); }));
  if (!expected_ends_.empty()) {
    load.set_busy_us(net::to_microseconds(*expected_ends_.rbegin() - get_time()));
  }
  load.set_is_full(stream_count >= capacity_.get_max_stream_count() || !queue_.empty());
  for (const auto& [name, count] : capacity_.get_adapters()) load.add_active_adapters(name);
  load.set_free_tokens(capacity_.get_unclaimed_memory().cache_tokens);
  load.set_step_interval_us(net::to_microseconds(step_meter_.estimate_time(get_time(), 1)));
}

Duration DecodeCore::get_queue_time() const {
  return estimate_wait(schedule_.get_local_backlog() / kReferenceUnitTime +
                           meter_.count_open_work() + loaded_replay_work_,
                       get_queue_unit_time());
}

const DecodeCore::EndedRequest* DecodeCore::find_previous_turn(
    const proto::Dispatch& dispatch) const {
  if (dispatch.connection_id() == 0) return nullptr;
  const auto entry = std::find_if(
      ended_requests_.rbegin(), ended_requests_.rend(),
      [&](const EndedRequest& ended) { return ended.dispatch_id == dispatch.dispatch_id(); });
  return entry != ended_requests_.rend() ? &*entry : nullptr;
}

DecodeCore::Request* DecodeCore::find_request(RequestId request_id) {
  const auto entry = requests_.find(request_id);
  return entry != requests_.end() ? &entry->second : nullptr;
}

policy::Reservation DecodeCore::create_local_reservation(const Request& request) const {
  const double min_work = request.min_prefill_time / meter_.get_max_unit_time(get_time());
  return {.prefill_time = to_reference_time(std::max(request.work, min_work)),
          .deadline = request.first_token_deadline,
          .expected_end = get_time() + estimate_service_time(request)};
}

// A request overtakes the much longer ones.
Duration DecodeCore::estimate_local_wait(const Request& request) const {
  return std::min(get_queue_time(),
                  policy::estimate_time(static_cast<double>(pending_requests_.size() - 1),
                                        policy::FallbackScheduler::kOvertakingFactor *
                                            estimate_service_time(request)));
}

Duration DecodeCore::estimate_service_time(const Request& request) const {
  return policy::estimate_time(request.work, meter_.get_recent_unit_time(get_time()));
}

void DecodeCore::emit_event(std::string_view name, const Request& request,
                            std::string_view reason) const {
  if (request.name.empty()) return;
  Event event{.name = name,
              .time = get_time(),
              .request_id = request.name,
              .attempt = request.attempt,
              .domain = request.domain,
              .reason = reason};
  if (request.first_token_deadline != TimePoint::max()) {
    event.deadline = request.first_token_deadline + request.decode_time;
  }
  options_.on_event(event);
}

}  // namespace kvhandoff::agent
