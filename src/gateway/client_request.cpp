#include "gateway/client_request.h"

#include <fmt/format.h>

#include "http/request_fields.h"
#include "library/assertion.h"
#include "library/net/units.h"

namespace kvhandoff::gateway {
namespace {

using net::from_microseconds;

/// How many decode instances may refuse a request before the gateway does.
constexpr std::size_t kMaxRefusalCount = 4;
/// The default deadline leaves this many prefill times: for a handoff that fails at its end, for
/// local prefill, and for the error of an estimate that precedes tokenization.
constexpr int kDefaultPrefillTimes = 3;
/// This long after a dispatch, the instances that were full or paused before it are eligible again.
constexpr Duration kExclusionTimeout = std::chrono::seconds(1);
/// The longest request that may pass a room reservation, and so the delay that it can add.
constexpr Duration kMaxBackfillTime = std::chrono::seconds(3);

Duration get_min_timeout(Duration min_response_time) {
  return min_response_time + 2 * timeouts::kDeliveryMargin;
}

}  // namespace

http::RequestError create_overload_error(Duration retry_delay) {
  return {429, "overloaded", "", "the fleet is too busy to serve the request in time",
          std::chrono::ceil<std::chrono::milliseconds>(retry_delay)};
}

ClientRequest::ClientRequest(Context& context, const http::Request& request, std::string request_id,
                             http::Responder& responder)
    : context_(context),
      responder_(responder),
      request_id_(std::move(request_id)),
      body_reservation_(context, request),
      body_(request, request_id_,
            context.prefill_pool.has_prefix_caches() || context.decode_pool.has_prefix_caches()),
      filter_(body_.is_streaming() && body_.is_transferable() &&
                  context.decode_pool.supports_event_ids(),
              body_.returns_token_ids()),
      placement_(context, body_.get_model(), body_.get_prefixes(),
                 body_.get_estimated_token_count()),
      shared_{context, request_id_, body_, placement_},
      arrival_time_(context.runtime.get_time()),
      timeout_(http::read_timeout(request)) {
  if (context_.options.refuses_beam_search && body_.is_beam_search()) {
    throw create_beam_search_error();
  }
  const std::optional<Route> route = select_route();
  Duration prefill_time{};
  Duration decode_time{};
  if (route) {
    const Instance& decode = context_.decode_pool.get_instance(route->decode.instance_id);
    if (request.find_header(http::kLastEventIdHeader) && !decode.get_hello().supports_event_ids()) {
      throw http::RequestError(400, "invalid_header", http::kLastEventIdHeader,
                               "the engine does not support Last-Event-ID");
    }
    // A deadline that grew with a passing slowdown would let a long backlog be admitted.
    prefill_time = decode.estimate_base_time(placement_.demand.token_count);
    if (route->prefill) {
      const Instance& prefill = context_.prefill_pool.get_instance(route->prefill->instance_id);
      prefill_time =
          std::max(prefill_time, prefill.estimate_base_time(placement_.demand.token_count));
    }
    decode_time = policy::estimate_time(static_cast<double>(body_.get_max_tokens()),
                                        from_microseconds(decode.get_load().step_interval_us()));
  }
  prefill_time_ = prefill_time;
  is_short_ = body_.get_max_tokens() > 0 && prefill_time + decode_time <= kMaxBackfillTime;
  deadline_ = arrival_time_ + timeout_.value_or(get_default_timeout());
  context_.options.on_event({.name = "request",
                             .time = arrival_time_,
                             .request_id = request_id_,
                             .deadline = timeout_ ? deadline_ : deadline_ + decode_time});
  entry_ = context_.requests.insert(context_.requests.end(), {*this});
  check_admission(route);
}

ClientRequest::~ClientRequest() {
  if (state_ == State::kFinished) return;
  finish_request(responder_.is_server_stopping() ? "failed" : "cancelled");
}

void ClientRequest::enter_state(State state) {
  KVHANDOFF_ASSERT(state_ != State::kFinished);
  if (state_ == State::kDispatched) --context_.dispatched_count;
  if (state == State::kDispatched) ++context_.dispatched_count;
  state_ = state;
  entry_->is_running = state == State::kRunning;
  entry_->output_silence = absent_time_ = {};
  is_absent_ = false;
  KVHANDOFF_ASSERT(held_position_.has_value() == (state == State::kHeld));
  KVHANDOFF_ASSERT((attempt_ != nullptr) == (state == State::kDispatched));
  KVHANDOFF_ASSERT(decode_.has_value() ==
                   (state == State::kDispatched || state == State::kRunning));
}

void ClientRequest::check_admission(std::optional<Route> route) {
  if (!route) return refuse_without_route();
  policy::AdmissionController& admission = context_.admission;
  const bool is_next =
      context_.held_requests.empty() ||
      (context_.can_pass_held_requests(*this) && context_.find_next_held_request() == nullptr);
  const Duration hold_time = is_next ? Duration{} : context_.estimate_hold_time(arrival_time_);
  Duration wait = hold_time + route->prefill.value_or(route->decode).published_wait;
  shared_.max_wait = admission.update_wait_limit(arrival_time_, wait);
  // A prefix hit can outweigh a queue that is too long, while other instances are idle.
  if (wait > shared_.max_wait && route->prefill && route->prefill->cached_share > 0) {
    placement_.max_prefill_wait = shared_.max_wait - hold_time;
    route = select_route();
    if (!route) return refuse_without_route();
    wait = hold_time + route->prefill.value_or(route->decode).published_wait;
  }
  if (wait > shared_.max_wait || arrival_time_ + wait > deadline_) return refuse_request(wait);
  if (is_next && context_.try_start_request(*this)) {
    return start_attempt(*route);
  }
  held_position_ = context_.held_requests.insert(context_.held_requests.end(), this);
  enter_state(State::kHeld);
}

void ClientRequest::release_hold() {
  // Agents admit by the speed of their own devices, which shows a shared bottleneck too late.
  const Duration delay =
      context_.runtime.get_time() - arrival_time_ + context_.admission.get_median_lateness();
  if (delay > get_max_hold_time()) return refuse_request(delay);
  context_.held_requests.erase(std::exchange(held_position_, std::nullopt).value());
  const std::optional<Route> route = select_route();
  overdue_prefill_expiry_ = context_.runtime.get_time() + timeouts::kFallbackReactionTime;
  set_overdue(true, /*has_overdue_prefill=*/true);
  route ? start_attempt(*route) : refuse_without_route();
}

void ClientRequest::set_overdue(bool is_overdue, bool has_overdue_prefill) {
  const auto update_count = [&](std::size_t& count, bool& was_counted, bool is_counted) {
    if (std::exchange(was_counted, is_counted) == is_counted) return;
    is_counted ? ++count : --count;
    if (!is_counted && !context_.held_requests.empty()) context_.schedule_release();
  };
  update_count(context_.overdue_count, is_overdue_, is_overdue);
  update_count(context_.overdue_prefill_count, has_overdue_prefill_, has_overdue_prefill);
}

std::optional<ClientRequest::Route> ClientRequest::select_route() {
  std::optional<policy::Choice> prefill =
      body_.is_transferable() && !is_late_ ? placement_.select_prefill() : std::nullopt;
  if (prefill) {
    if (const auto decode =
            placement_.select_decode(&context_.prefill_pool.get_instance(prefill->instance_id))) {
      const Instance& instance = context_.decode_pool.get_instance(decode->instance_id);
      if (const auto other = decode->has_room ? std::nullopt : select_other_fingerprint(instance)) {
        return Route{*other};
      }
      if (placement_.prefers_local(instance, *decode, *prefill)) prefill.reset();
      return Route{*decode, prefill};
    }
  }
  const std::optional<policy::Choice> decode = placement_.select_decode(nullptr);
  return decode ? std::optional(Route{*decode}) : std::nullopt;
}

// Its attempt chooses a matching prefill instance once that one has the request.
std::optional<policy::Choice> ClientRequest::select_other_fingerprint(
    const Instance& decode) const {
  if (!context_.decode_pool.has_several_fingerprints() || filter_.has_output()) return std::nullopt;
  Placement others = placement_;
  others.fingerprint.reset();
  const auto has_same_fingerprint = [&](const Instance& instance) {
    return instance.get_hello().fingerprint() == decode.get_hello().fingerprint();
  };
  for (const Instance* instance : context_.decode_pool.find_instances(has_same_fingerprint)) {
    others.excluded_decode_ids.push_back(instance->get_id());
  }
  const std::optional<policy::Choice> choice = others.select_decode(nullptr);
  return choice && choice->has_room ? choice : std::nullopt;
}

void ClientRequest::start_attempt(const Route& route) {
  shared_.first_token_deadline = deadline_ - timeouts::kDeliveryMargin;
  attempt_ =
      std::make_unique<Attempt>(shared_, std::bind_front(&ClientRequest::refuse_request, this));
  // A request that will probably be refused must cost no prefill.
  if (route.prefill && route.decode.has_room) attempt_->start_handoff(*route.prefill);
  send_to_decode(route.decode);
}

void ClientRequest::send_to_decode(const policy::Choice& choice) {
  health_probe_.reset();
  decode_.emplace(context_.runtime, context_.decode_pool,
                  placement_.create_decode_demand(attempt_->get_prefill_instance()), choice,
                  std::bind_front(&ClientRequest::handle_decode_report, this));
  expects_room_ = choice.has_room;
  placement_.fingerprint = decode_->get_instance().get_hello().fingerprint();
  proto::Dispatch message;
  message.set_request_id(request_id_);
  message.set_attempt(shared_.attempt_count);
  message.set_is_accepted(is_accepted_);
  // The dispatch replaces a reservation on its instance.
  const bool had_reservation = placement_.room_reservations.erase(choice.instance_id) > 0;
  message.set_needs_reservation(had_reservation || needs_further_reservation());
  message.set_allows_backfill(placement_.has_room_reservation());
  message.set_is_short(is_short_);
  if (!is_accepted_)
    message.set_max_wait_us(std::max<std::uint64_t>(net::to_microseconds(shared_.max_wait), 1));
  if (timeout_ && !is_accepted_) {
    message.set_max_response_us(net::to_microseconds(*timeout_ - 2 * timeouts::kDeliveryMargin));
  }
  message.set_unit_seconds(context_.prefill_pool.get_selector().get_typical_unit_time().count());
  decode_->send_request(body_.create_decode_request(decode_->encode_message(std::move(message)),
                                                    filter_.tracks_tokens()),
                        [this] { handle_decode_response(); });
  attempt_->set_decode(*decode_);
  enter_state(State::kDispatched);
}

// The first reserving instance may free nothing in time.
bool ClientRequest::needs_further_reservation() const {
  const bool has_waited =
      first_refusal_time_ &&
      context_.runtime.get_time() - *first_refusal_time_ >= timeouts::kSingleReservationTime;
  return is_accepted_ && (has_waited || !placement_.has_room_reservation());
}

void ClientRequest::handle_decode_report(const proto::Report* report) {
  is_absent_ = report != nullptr && report->has_absent();
  if (state_ == State::kRunning) {
    // An error that waits for the answer to a poll.
    if ((report == nullptr || is_absent_) && decode_->get_exchange().is_complete()) {
      return handle_decode_response();
    }
    // The engine has started a further sequence of the request after the earlier ones had ended.
    if (report == nullptr || !report->has_arrived()) return;
    proto::Assignment& assignment = decode_->add_assignment();
    assignment.set_first_token_timeout_us(net::to_microseconds(Duration::max()));
    assignment.mutable_fallback()->set_attempt(++shared_.attempt_count);
    assignment.mutable_fallback()->set_cause(encode_cause(agent::SkipReason::kNotTransferable));
  } else if (report == nullptr) {
    handle_decode_loss("its control connection closed");
  } else if (report->has_refused()) {
    handle_decode_refusal(from_microseconds(report->refused().retry_us()),
                          report->refused().reserves_room());
  } else if (report->has_arrived()) {
    handle_decode_arrival(*report);
  } else if (report->has_late()) {
    rescue_late_prefill();
  } else if (is_absent_ && decode_->get_exchange().is_complete()) {
    handle_decode_response();
  } else {
    attempt_->handle_decode_report(*report);
    if (!report->has_first_token()) return;
    record_state_origin(report->first_token());
    first_token_time_ = context_.runtime.get_time();
    if (std::exchange(is_accepted_, true)) context_.decode_pool.record_move(first_token_time_);
    context_.admission.record_first_token(first_token_time_,
                                          first_token_time_ - attempt_->get_predicted_end());
    set_overdue(false);
    attempt_.reset();
    placement_.excluded_decode_ids.clear();
    placement_.prefill_crash_count = 0;
    decode_->end_prefill();
    decode_->record_result(Outcome::kSuccess);
    enter_state(State::kRunning);
    handle_decode_response();
  }
}

void ClientRequest::handle_decode_arrival(const proto::Report& report) {
  const proto::Report::Arrived& arrived = report.arrived();
  for (const auto& [instance_id, start_time] : std::exchange(unconfirmed_errors_, {})) {
    context_.decode_pool.record_result(instance_id, start_time, Outcome::kError);
  }
  placement_.room_reservations.clear();
  first_refusal_time_.reset();
  // An instance that has refused it may have the prompt cached, so a retry can succeed there.
  const bool has_timely_arrival = min_response_time_ != Duration::zero();
  const Duration min_response_time = from_microseconds(arrived.min_response_us());
  if (!has_timely_arrival && is_timeout_too_short(min_response_time)) {
    return handle_short_timeout(min_response_time, from_microseconds(arrived.service_us()));
  }
  min_response_time_ = min_response_time;
  has_decode_prefix_hit_ = arrived.cached_tokens() > 0;
  reserved_output_tokens_ = arrived.reserved_output_tokens();
  decode_time_ = from_microseconds(arrived.decode_us());
  if (!is_accepted_ && context_.exit_time &&
      min_response_time > *context_.exit_time - context_.runtime.get_time()) {
    return send_error({503, "shutting_down", "", "the gateway exits before the response would end"},
                      "refused");
  }
  // The queue of its prefill is not known yet, so the limit for it stands in.
  const TimePoint end_time = context_.runtime.get_time() + context_.options.max_queue_wait +
                             from_microseconds(arrived.service_us()) + decode_time_;
  if (!is_accepted_ && would_exit_before(end_time)) {
    if (placement_.has_available_decode()) return handle_decode_refusal({});
    return send_error(context_.decode_pool.create_unavailable_error(), "refused");
  }
  if (!handle_output_status(filter_.record_report(arrived.generation_report()))) return;
  // A moved stream is late rather than cut. Until an instance has it, its error is due in time.
  if (has_sent_header_ && timeout_) extend_deadline();
  // The second margin is for the way back from the engine, and for a step that is running.
  shared_.first_token_deadline = deadline_ - 2 * timeouts::kDeliveryMargin;
  shared_.is_late = is_late_;
  if (timeout_ && !is_late_) shared_.first_token_deadline -= decode_time_;
  attempt_->handle_decode_report(report);
}

void ClientRequest::rescue_late_prefill() {
  // If all devices share the cause, each move only discards work.
  if (has_left_slow_instance_ || !filter_.can_continue() ||
      !placement_.has_timely_decode(decode_->get_instance(), shared_.first_token_deadline)) {
    return;
  }
  has_left_slow_instance_ = true;
  handle_decode_loss("its prefill would miss the deadline", /*may_be_cause=*/false);
}

void ClientRequest::record_state_origin(const proto::Report::FirstToken& report) {
  const bool used_transfer = report.used_transfer();
  used_transfer_ = used_transfer;
  const std::size_t hit_count = used_transfer ? std::exchange(shared_.prefill_cached_tokens, 0)
                                              : attempt_->get_cached_token_count();
  // The engine's own count is right only if it has computed the state in the first attempt.
  const bool replaces_count = used_transfer || max_cached_tokens_;
  max_cached_tokens_ = std::min(hit_count, max_cached_tokens_.value_or(hit_count));
  const CacheUsage usage{*max_cached_tokens_, report.stored_tokens()};
  filter_.set_cache_usage(replaces_count ? std::optional(usage) : std::nullopt);
}

void ClientRequest::handle_decode_refusal(Duration retry_delay, bool reserves_room) {
  if (!first_refusal_time_) first_refusal_time_ = context_.runtime.get_time();
  // A notice from before the refusal is obsolete.
  decode_->get_instance().take_room_notice(request_id_);
  placement_.record_decode_refusal(decode_->get_instance().get_id(), reserves_room);
  // A slow instance stays empty and so is asked first, but says nothing about the others.
  if (!context_.decode_pool.has_slow_device(decode_->get_instance())) ++refusal_count_;
  // An instance without room was chosen only because no other seemed to have any.
  if (refusal_count_ < kMaxRefusalCount && expects_room_) {
    if (const auto choice = placement_.select_decode(attempt_->get_prefill_instance())) {
      return send_to_decode(*choice);
    }
  }
  if (!is_accepted_) {
    const std::optional<policy::Choice> other = select_other_fingerprint(decode_->get_instance());
    if (!other) return refuse_request(retry_delay);
    restart_request();
    return start_attempt({*other});
  }
  is_late_ = true;
  // A host that it has left may have been slow only briefly, and no other path is in time.
  placement_.excluded_hosts.clear();
  restart_request();
}

void ClientRequest::handle_decode_loss(const std::string& detail, bool may_be_cause) {
  const Instance& instance = decode_->get_instance();
  failure_message_ =
      fmt::format("the decode instance {} failed: {}", instance.get_listing().domain.pod, detail);
  is_accepted_ |= attempt_ && attempt_->is_assigned();
  is_late_ = false;
  const TimePoint now = context_.runtime.get_time();
  const FailureHistory::Failure failure = describe_failure();
  // An engine that has exited is silent too.
  const bool is_paused = instance.is_silent() && !instance.is_refused();
  if (may_be_cause && !is_paused && !instance.get_load().is_draining()) {
    failures_.add_failure(failure);
    if (state_ == State::kRunning) {
      max_failed_run_time_ = std::max(max_failed_run_time_, now - first_token_time_);
    }
    // Besides, one fault can end many connections, and the last attempt must avoid them all.
    if (failures_.awaits_outages()) retry_time_ = now + defaults::kSilenceTimeout;
  } else if (is_paused && failure.phase == FailureHistory::Phase::kResponse) {
    has_moved_for_silence_ = true;
    failures_.add_failure(
        {.instance_id = instance.get_id(), .kind = FailureHistory::Kind::kSilence});
    max_failed_run_time_ = std::max(max_failed_run_time_, now - first_token_time_);
  }
  if (failure.kind == FailureHistory::Kind::kApiError ||
      failure.kind == FailureHistory::Kind::kClosedStream) {
    unconfirmed_errors_.emplace_back(instance.get_id(), decode_->get_start_time());
  } else {
    decode_->record_result(Outcome::kError);
  }
  placement_.excluded_decode_ids.push_back(instance.get_id());
  placement_.avoid_deployment(instance);
  if (!filter_.can_continue() || failures_.is_exhausted()) {
    return send_error({503, "generation_failed", "", failure_message_}, "failed");
  }
  restart_request();
  try_next_attempt();
}

FailureHistory::Failure ClientRequest::describe_failure() const {
  using Kind = FailureHistory::Kind;
  using Phase = FailureHistory::Phase;
  FailureHistory::Failure failure{decode_->get_instance().get_id(), decode_->get_outage_count(),
                                  decode_->get_pool_outage_count()};
  http::Exchange& exchange = decode_->get_exchange();
  if (decode_->has_replaced_response()) {
    failure.kind = Kind::kClosedStream;
  } else if (exchange.is_complete()) {
    if (exchange.get_response().status == 500) {
      const bool has_arrived = !attempt_ || attempt_->has_decode_arrival();
      failure.kind =
          has_arrived || !decode_->is_attached() ? Kind::kInternalError : Kind::kApiError;
    }
  } else if (!exchange.get_error().empty() || !decode_->is_attached()) {
    failure.kind = Kind::kConnectionLoss;
  }
  if (attempt_) {
    if (attempt_->is_assigned() && !attempt_->awaits_prefill()) failure.phase = Phase::kPrefill;
    failure.progress = (context_.runtime.get_time() - decode_->get_start_time()).count();
  } else if (!body_.is_streaming()) {
    failure.phase = Phase::kResponse;
    failure.progress = (context_.runtime.get_time() - first_token_time_).count();
  } else if (!has_extended_output_) {
    failure.phase = Phase::kStream;
    failure.progress = static_cast<std::int64_t>(filter_.get_event_count());
  }
  return failure;
}

bool ClientRequest::has_caused_crashes() const {
  return failures_.has_repeated_crash() &&
         std::ranges::none_of(context_.requests, [&](const RequestEntry& entry) {
           return &entry.request != this && failures_.shares_blame_with(entry.request.failures_);
         });
}

void ClientRequest::clear_earlier_failures(bool has_new_output) {
  if ((failures_.is_empty() && !left_stall_run_time_) || state_ != State::kRunning) return;
  const Duration run_time = context_.runtime.get_time() - first_token_time_;
  if (run_time <
      timeouts::kMinStableOutputTime + (has_new_output ? Duration{} : max_failed_run_time_))
    return;
  failures_.clear_failures();
  left_stall_run_time_.reset();
}

Duration ClientRequest::get_default_timeout() const {
  return context_.options.default_timeout + kDefaultPrefillTimes * prefill_time_;
}

void ClientRequest::extend_deadline() {
  timeout_.reset();
  deadline_ = context_.runtime.get_time() + context_.options.default_timeout +
              (deadline_ - arrival_time_) / 2;
}

void ClientRequest::restart_request() {
  const TimePoint now = context_.runtime.get_time();
  // A stream that has begun is late rather than cut.
  const bool is_late_stream = has_sent_header_ && now + timeouts::kDeliveryMargin >= deadline_;
  if (state_ == State::kRunning && (!timeout_ || is_late_stream)) extend_deadline();
  if (attempt_ && attempt_->may_have_computed()) {
    const std::size_t hit_count = attempt_->get_cached_token_count();
    max_cached_tokens_ = std::min(hit_count, max_cached_tokens_.value_or(hit_count));
  }
  used_transfer_ = has_extended_output_ = false;
  end_attempt();
  enter_state(State::kRetrying);
  if (const std::optional<ResumePoint> point = filter_.start_next_attempt()) {
    body_.set_resume_point(*point);
    placement_.demand.token_count = body_.get_estimated_token_count();
  }
  if (!filter_.has_output()) placement_.fingerprint.reset();
  placement_.demand.is_urgent |= is_accepted_;
  refusal_count_ = 0;
}

void ClientRequest::try_next_attempt() {
  if (retry_time_ && context_.runtime.get_time() < *retry_time_) return;
  const bool is_judged = std::exchange(retry_time_, std::nullopt).has_value();
  if (is_judged && has_caused_crashes()) {
    return send_error(
        {503, "generation_failed", "",
         failure_message_ + "; two instances crashed at the same point of the request"},
        "failed", "repeated_crash");
  }
  if (failures_.is_exhausted()) {
    return send_error({503, "generation_failed", "", failure_message_}, "failed");
  }
  if (const std::optional<Route> route = select_route()) return start_attempt(*route);
  if (!is_accepted_) return refuse_without_route();
  // New requests would take each stream slot that becomes free, unless an instance reserves one.
  if (const auto choice =
          placement_.select_decode(nullptr, /*accepts_full=*/needs_further_reservation())) {
    return start_attempt({*choice});
  }
  // The instances that have failed or refused it may have recovered by the next try.
  placement_.excluded_decode_ids.clear();
}

void ClientRequest::check_progress(TimePoint now, std::uint64_t tick_index) {
  // Overdue requests would tell the comparison baseline of a stall, which it must not detect.
  const bool is_overdue = attempt_ && now > attempt_->get_predicted_end() && !context_.is_baseline;
  if (is_overdue && attempt_->awaits_prefill()) {
    overdue_prefill_expiry_ = now + timeouts::kFallbackReactionTime;
  }
  set_overdue(is_overdue, attempt_ && now < overdue_prefill_expiry_);
  // A response that has begun is late rather than cut while a working instance has its prefill.
  if (!timeout_ && first_token_time_ != TimePoint{} && attempt_ && attempt_->is_assigned() &&
      attempt_->awaits_prefill()) {
    deadline_ = std::max(deadline_, now + context_.options.default_timeout);
  }
  // The same holds while instances refuse it because other moved requests take their turns.
  if (!timeout_ && first_token_time_ != TimePoint{} && is_late_ && state_ != State::kRunning) {
    deadline_ =
        std::max(deadline_, context_.decode_pool.get_last_move_time() + get_default_timeout());
  }
  const bool has_deadline = state_ != State::kRunning || (timeout_ && !has_sent_header_);
  if (has_deadline && now + timeouts::kDeliveryMargin >= deadline_) {
    if (!may_be_admitted()) return refuse_request({});
    // A stream that has somewhere to move is late rather than cut.
    const bool is_moving =
        has_sent_header_ && timeout_ &&
        (decode_ ? decode_->get_instance().is_usable()
                 : placement_.has_room_reservation() || select_route().has_value());
    if (!is_moving) {
      return send_error({503, "generation_failed", "", "no output arrived by the deadline"},
                        "failed");
    }
    extend_deadline();
  }
  const bool is_poll_due = is_due(tick_index, timeouts::kPollInterval);
  if (is_poll_due) placement_.renew_room_reservations(request_id_);
  if (state_ == State::kHeld) {
    if (now - arrival_time_ > get_max_hold_time()) refuse_request(get_max_hold_time());
  } else if (state_ == State::kRetrying) {
    if (is_poll_due) try_next_attempt();
  } else {
    if (attempt_) attempt_->check_handoff(is_poll_due);
    if (attempt_ && may_be_admitted() && now - decode_->get_start_time() >= kExclusionTimeout) {
      std::erase_if(placement_.excluded_decode_ids, [this](policy::InstanceId instance_id) {
        return !failures_.has_failure(instance_id) && !undersized_ids_.contains(instance_id);
      });
    }
    check_decode_instance(now, tick_index);
  }
}

void ClientRequest::refuse_without_route() {
  if (placement_.select_decode(nullptr, /*accepts_full=*/true)) return refuse_request({});
  send_error(context_.decode_pool.create_unavailable_error(), "refused");
}

bool ClientRequest::is_timeout_too_short(Duration min_response_time) const {
  return timeout_ && *timeout_ < get_min_timeout(min_response_time) && !is_accepted_;
}

// The prefix index of a new gateway is empty, so any instance with a cache may have the prompt.
void ClientRequest::handle_short_timeout(Duration min_response_time, Duration prefill_time) {
  const policy::InstanceId instance_id = decode_->get_instance().get_id();
  late_response_times_[instance_id] = min_response_time;
  const auto may_have_prefix = [this](const Instance& other) {
    return other.get_availability() == policy::Availability::kAvailable &&
           other.get_hello().prefix_cache_tokens() > 0 &&
           other.get_hello().fingerprint() == placement_.fingerprint &&
           placement_.has_model(other) && !late_response_times_.contains(other.get_id());
  };
  if (is_timeout_too_short(min_response_time - prefill_time) ||
      late_response_times_.size() >= kMaxRefusalCount ||
      context_.decode_pool.find_instances(may_have_prefix).empty()) {
    for (const auto& [id, time] : late_response_times_) {
      min_response_time = std::min(min_response_time, time);
    }
    return reject_timeout(min_response_time);
  }
  placement_.excluded_decode_ids.push_back(instance_id);
  const std::optional<policy::Choice> choice =
      placement_.select_decode(attempt_->get_prefill_instance());
  choice ? send_to_decode(*choice) : refuse_request({});
}

void ClientRequest::reject_timeout(Duration min_response_time) {
  send_error({400, "timeout_too_short", http::kTimeoutHeader,
              fmt::format("{} is {}, but this request needs at least {} ms", http::kTimeoutHeader,
                          net::to_milliseconds(timeout_.value()),
                          net::to_milliseconds(get_min_timeout(min_response_time)) + 1)},
             "rejected");
}

void ClientRequest::refuse_request(Duration retry_delay) {
  KVHANDOFF_ASSERT(!is_accepted_);
  // Such a timeout can expire before the engine has reported, and no retry would succeed.
  if (is_timeout_too_short({})) return reject_timeout({});
  send_error(create_overload_error(retry_delay), "refused");
}

void ClientRequest::send_error(const http::RequestError& error, std::string_view outcome,
                               std::string_view detail) {
  http::Response response = error.to_response();
  if (has_sent_header_) {
    responder_.end_stream(body_.format_error_event(response));
  } else {
    add_headers(response);
    responder_.send_response(response);
  }
  finish_request(outcome, detail);
}

void ClientRequest::finish_request(std::string_view outcome, std::string_view detail) {
  end_attempt();
  if (held_position_) context_.held_requests.erase(*std::exchange(held_position_, std::nullopt));
  enter_state(State::kFinished);
  context_.requests.erase(entry_);
  Event event{.name = "finish",
              .time = context_.runtime.get_time(),
              .request_id = request_id_,
              .reason = outcome,
              .detail = std::string(detail)};
  if (shared_.attempt_count > 0) event.attempt = shared_.attempt_count;
  context_.options.on_event(event);
}

void ClientRequest::end_attempt() {
  set_overdue(false);
  attempt_.reset();
  health_probe_.reset();
  decode_.reset();
}

}  // namespace kvhandoff::gateway
