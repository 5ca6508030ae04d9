#include "serving/routed_request.h"

#include <fmt/format.h>

#include "library/assertion.h"
#include "library/net/units.h"
#include "serving/timeouts.h"

namespace kvhandoff::serving {
namespace {

using Kind = GenerationError::Kind;
using policy::HandoffOutcome;

/// How many workers may refuse a request before the gateway does.
constexpr std::size_t kMaxRefusalCount = 4;

std::string_view get_finish_reason(Kind kind) {
  if (kind == Kind::kFailed) return "failed";
  return kind == Kind::kOverloaded || kind == Kind::kNoDecodeWorker ? "refused" : "rejected";
}

void write_assignment(const policy::Placement& placement, proto::Dispatch::Assignment& assignment) {
  assignment.set_host(placement.domain.host);
  assignment.set_pod(placement.domain.pod);
  assignment.set_queue_wait_us(net::to_microseconds(placement.queue_wait));
  for (const policy::Placement::Rank& rank : placement.ranks) {
    proto::Dispatch::Rank& entry = *assignment.add_ranks();
    entry.set_rank(rank.rank);
    entry.set_service_address(rank.service_address);
    entry.set_data_address(rank.data_address.to_string());
  }
}

}  // namespace

RoutedRequest::RoutedRequest(Router& router, GenerationRequest request,
                             GenerationObserver& observer)
    : router_(router),
      request_(std::move(request)),
      observer_(observer),
      layout_(router.model.get_layout(request_.prompt.size())),
      prefill_time_(router.model.get_nominal_prefill_time(layout_.total_bytes)),
      next_token_index_(request_.first_token_index),
      timer_(router.runtime.create_timer()) {
  ++router_.open_request_count;
  Event event = create_event("request");
  if (request_.timeout) {
    deadline_ = event.time + *request_.timeout;
  } else {
    // The default leaves time for a handoff that fails at its end, and then for local prefill into
    // untouched memory beside decode steps.
    const auto choice = router_.worker_selector.select_worker(
        event.time, {.prefill_time = prefill_time_, .state_bytes = layout_.total_bytes});
    deadline_ = event.time + kDefaultFirstTokenTimeout + 2 * prefill_time_ +
                std::chrono::ceil<Duration>(2 * kMaxFirstTouchTimePerByte * layout_.total_bytes) +
                (choice ? choice->local_prefill.service_time : prefill_time_) +
                get_remaining_decode_time();
  }
  event.deadline = deadline_;
  event.byte_count = layout_.total_bytes;
  router_.options.fleet.on_event(event);
  timer_->start({}, [this] { check_arrival(); });
}

RoutedRequest::~RoutedRequest() {
  if (state_ != State::kFinished) finish("cancelled");
}

void RoutedRequest::enter_state(State state) {
  KVHANDOFF_ASSERT(state_ != State::kFinished && state != State::kNew);
  state_ = state;
  const bool is_held = admission_id_ && router_.held_requests.contains(*admission_id_);
  KVHANDOFF_ASSERT(is_held == (state == State::kHeld));
  KVHANDOFF_ASSERT(round_.has_value() == (state == State::kDispatched));
  KVHANDOFF_ASSERT(attempt_.has_value() ==
                   (state == State::kDispatched || state == State::kStreaming));
  KVHANDOFF_ASSERT(!admission_id_ || (state != State::kStreaming && state != State::kFinished));
  KVHANDOFF_ASSERT(is_accepted_ || (state != State::kRetrying && !is_overdue_));
  KVHANDOFF_ASSERT(next_token_index_ < request_.max_tokens || state == State::kFinished);
}

void RoutedRequest::check_arrival() {
  const Duration min_timeout =
      prefill_time_ + get_remaining_decode_time() + 2 * kGatewayPollInterval;
  if (request_.timeout && *request_.timeout < min_timeout) {
    return fail({Kind::kTimeoutTooShort,
                 fmt::format("X-Request-Timeout-Ms is {}, but this request needs at least {} ms",
                             net::to_milliseconds(*request_.timeout),
                             net::to_milliseconds(min_timeout) + 1)});
  }
  std::optional<Route> route = select_route();
  if (!route) return refuse_without_worker();
  // A worker's slowdown must not make a short request count as a long one.
  const policy::Forecast forecast{route->forecast.queue_wait,
                                  std::min(route->forecast.service_time, prefill_time_)};
  if (const auto wait = router_.admission.check_arrival(router_.runtime.get_time(), forecast,
                                                        get_first_token_deadline())) {
    return fail({Kind::kOverloaded, "the queue for prefill is too long", *wait});
  }
  admission_id_ = router_.admission.add_request(forecast.service_time, get_first_token_deadline());
  router_.held_requests.emplace(*admission_id_, this);
  enter_state(State::kHeld);
  try_start(std::move(*route));
}

void RoutedRequest::retry_start() {
  KVHANDOFF_ASSERT(state_ == State::kHeld);
  std::optional<Route> route = select_route();
  if (!route) return refuse_without_worker();
  try_start(std::move(*route));
}

void RoutedRequest::try_start(Route route) {
  using Decision = policy::AdmissionController::Decision;
  const TimePoint now = router_.runtime.get_time();
  const auto refuse = [this] {
    fail({Kind::kOverloaded, "the cluster is too busy to meet the request's deadline",
          router_.options.admission.max_queue_wait});
  };
  switch (router_.admission.try_start(now, *admission_id_, route.forecast)) {
    case Decision::kStart:
      router_.held_requests.erase(*admission_id_);
      // The comparison baseline keeps sending requests to a dead pod, however many wait there.
      if (router_.is_baseline()) end_admission(false);
      return start_round(std::move(route));
    case Decision::kHold:
      timer_->start(get_first_token_deadline() - route.forecast.service_time - now, refuse);
      return router_.schedule_held_requests(kGatewayPollInterval);
    case Decision::kRefuse:
      return refuse();
  }
}

void RoutedRequest::start_round(Route route) {
  Round& round = round_.emplace(Round{std::move(route)});
  ++router_.routed_count;
  if (round.route.replaces_lost_ranks) ++router_.replacement_count;
  if (const auto& placement = round.route.placement) {
    round.handoff_id =
        router_.rank_selector.start_handoff(router_.runtime.get_time(), *placement, prefill_time_);
    if (attempt_number_ == 0) first_pod_ = placement->domain.pod;
  }
  start_deadline_timer();
  start_attempt(round.route.worker_address);
}

void RoutedRequest::start_deadline_timer() {
  timer_->start(deadline_ - kGatewayPollInterval - router_.runtime.get_time(), [this] {
    fail({Kind::kFailed, "no decode worker produced the next token before the deadline"});
  });
}

void RoutedRequest::start_attempt(const std::string& worker_address) {
  const Route& route = round_->route;
  attempt_ = {&router_.workers.get_worker(worker_address), ++router_.last_stream_id,
              router_.worker_selector.add_assignment(worker_address, route.demand)};
  ++attempt_number_;
  router_.streams.emplace(attempt_->stream_id, this);
  enter_state(State::kDispatched);

  Event event = create_event("dispatch");
  event.peer = attempt_->worker->get_name();
  proto::GatewayMessage message;
  proto::Dispatch& dispatch = *message.mutable_dispatch();
  if (route.placement) {
    event.domain = route.placement->domain;
    if (route.placement->ranks.size() == 1) event.rank = route.placement->ranks.front().rank;
    write_assignment(*route.placement, *dispatch.mutable_assignment());
  }
  router_.options.fleet.on_event(event);

  dispatch.set_stream_id(attempt_->stream_id);
  dispatch.set_request_id(request_.request_id);
  dispatch.set_attempt(attempt_number_);
  dispatch.mutable_prompt()->Add(request_.prompt.begin(), request_.prompt.end());
  dispatch.set_max_tokens(request_.max_tokens);
  dispatch.set_first_token_index(next_token_index_);
  dispatch.set_timeout_us(net::to_microseconds(deadline_ - event.time));
  dispatch.set_first_token_timeout_us(
      net::to_microseconds(get_first_token_deadline() - event.time));
  attempt_->worker->open_stream(message);
}

void RoutedRequest::handle_refusal() {
  if (state_ != State::kDispatched) return;
  round_->refusing_workers.push_back(attempt_->worker->get_address());
  end_attempt(false);
  if (round_->refusing_workers.size() < kMaxRefusalCount) {
    if (const auto choice = router_.worker_selector.select_worker(
            router_.runtime.get_time(), round_->route.demand, round_->refusing_workers)) {
      return start_attempt(choice->worker);
    }
  }
  end_round();
  handle_failed_round();
}

void RoutedRequest::handle_failed_round() {
  if (!is_accepted_) {
    return fail({Kind::kOverloaded, "no decode worker can take the request in time",
                 router_.options.admission.max_queue_wait});
  }
  const Duration delay = std::exchange(is_overdue_, true) ? kGatewayPollInterval : Duration{};
  enter_state(State::kRetrying);
  if (router_.runtime.get_time() + delay >= deadline_ - kGatewayPollInterval) {
    return start_deadline_timer();
  }
  timer_->start(delay, [this] { restart_round(); });
}

void RoutedRequest::restart_round() {
  std::optional<Route> route = select_route();
  if (!route) return handle_failed_round();
  start_round(std::move(*route));
}

void RoutedRequest::handle_fallback(bool is_pod_at_fault) {
  if (state_ != State::kDispatched) return;
  finish_handoff(is_pod_at_fault ? HandoffOutcome::kAbandoned : HandoffOutcome::kCancelled);
  router_.worker_selector.record_fallback(attempt_->assignment_id);
}

void RoutedRequest::handle_first_token(bool used_transfer, Token token) {
  if (state_ != State::kDispatched) return;
  timer_->cancel();
  if (used_transfer) finish_handoff(HandoffOutcome::kDelivered);
  end_round();
  end_admission(true);
  router_.worker_selector.record_first_token(attempt_->assignment_id);
  enter_state(State::kStreaming);
  if (next_token_index_ == request_.first_token_index) {
    const auto observer = lifetime_.observe();
    observer_.on_start(used_transfer, first_pod_);
    if (observer.expired()) return;
  }
  handle_token(next_token_index_, token);
}

void RoutedRequest::handle_token(std::uint32_t token_index, Token token) {
  if (state_ != State::kStreaming || token_index != next_token_index_) return;
  if (++next_token_index_ == request_.max_tokens) finish("completed");
  observer_.on_token(token_index, token);
}

void RoutedRequest::handle_worker_loss() {
  end_attempt(true);
  end_round();
  // The time that the request has lost says nothing of the fleet's load.
  end_admission(false);
  is_accepted_ = true;
  is_overdue_ = false;
  enter_state(State::kRetrying);
  timer_->start({}, [this] { restart_round(); });
}

void RoutedRequest::finish_handoff(HandoffOutcome outcome) {
  if (const auto handoff_id = std::exchange(round_->handoff_id, std::nullopt)) {
    router_.rank_selector.finish_handoff(router_.runtime.get_time(), *handoff_id, outcome);
  }
}

void RoutedRequest::end_round() {
  if (!round_) return;
  finish_handoff(HandoffOutcome::kCancelled);
  --router_.routed_count;
  if (round_->route.replaces_lost_ranks) --router_.replacement_count;
  round_.reset();
}

void RoutedRequest::end_attempt(bool cancels_work) {
  if (!attempt_) return;
  attempt_->worker->close_stream(attempt_->stream_id, cancels_work);
  router_.worker_selector.release_assignment(attempt_->assignment_id);
  router_.streams.erase(attempt_->stream_id);
  attempt_.reset();
}

void RoutedRequest::end_admission(bool has_first_token) {
  if (!admission_id_) return;
  router_.admission.finish_request(router_.runtime.get_time(), *admission_id_, has_first_token);
  router_.held_requests.erase(*admission_id_);
  admission_id_.reset();
  router_.schedule_held_requests({});
}

void RoutedRequest::refuse_without_worker() {
  const std::size_t pool_bytes = router_.worker_selector.get_max_capacity_bytes();
  if (pool_bytes == 0) {
    return fail({Kind::kNoDecodeWorker, "no decode worker is available", kIdlePingInterval});
  }
  fail({Kind::kPromptTooLarge,
        fmt::format("the prompt's {} tokens need {} bytes of KV state, but the largest pool has {}",
                    request_.prompt.size(), layout_.total_bytes, pool_bytes)});
}

void RoutedRequest::fail(const GenerationError& error) {
  finish(get_finish_reason(error.kind));
  observer_.on_error(error, std::string(first_pod_));
}

void RoutedRequest::finish(std::string_view reason) {
  timer_->cancel();
  end_attempt(next_token_index_ < request_.max_tokens);
  end_round();
  end_admission(false);
  enter_state(State::kFinished);
  --router_.open_request_count;
  Event event = create_event("finish");
  event.reason = reason;
  router_.options.fleet.on_event(event);
}

std::optional<Route> RoutedRequest::select_route() const {
  return router_.select_route(layout_, prefill_time_, is_overdue_);
}

Duration RoutedRequest::get_remaining_decode_time() const {
  return router_.model.get_decode_time(request_.max_tokens - next_token_index_);
}

TimePoint RoutedRequest::get_first_token_deadline() const {
  return deadline_ - kGatewayPollInterval -
         (is_overdue_ ? Duration{} : get_remaining_decode_time());
}

Event RoutedRequest::create_event(std::string_view name) const {
  Event event{.name = name, .time = router_.runtime.get_time(), .request_id = request_.request_id};
  if (attempt_number_ > 0) event.attempt = attempt_number_;
  return event;
}

}  // namespace kvhandoff::serving
