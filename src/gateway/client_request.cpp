#include "gateway/client_request.h"

#include <fmt/format.h>

#include "http/prefetch.h"
#include "http/request_fields.h"
#include "library/assertion.h"
#include "library/net/units.h"

namespace kvhandoff::gateway {
namespace {

using net::from_microseconds;
using VerdictKind = ResponseVerdict::Kind;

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

/// Returns false if the memory of `instance` is unknown.
bool has_at_most_memory_of(const Instance& instance, const Instance& other) {
  const proto::AgentMessage::Hello& hello = instance.get_hello();
  return hello.max_cache_tokens() > 0 && hello.fingerprint() == other.get_hello().fingerprint() &&
         hello.max_cache_tokens() <= other.get_hello().max_cache_tokens() &&
         hello.max_staging_bytes() <= other.get_hello().max_staging_bytes();
}

}  // namespace

http::RequestError create_overload_error(Duration retry_delay) {
  return {429, "overloaded", "", "the fleet is too busy to serve the request in time",
          std::chrono::ceil<std::chrono::milliseconds>(retry_delay)};
}

ClientRequest::ClientRequest(Context& context, const http::Request& request, std::string request_id,
                             http::Responder& responder)
    : context_(context),
      request_id_(std::move(request_id)),
      body_reservation_(context, request),
      body_(request, request_id_,
            context.prefill_pool.has_prefix_caches() || context.decode_pool.has_prefix_caches()),
      tracks_tokens_(body_.is_streaming() && body_.is_transferable() &&
                     context.decode_pool.supports_event_ids()),
      placement_(context, body_.get_model(), body_.get_prefixes(),
                 body_.get_estimated_token_count()),
      response_(scope_, responder),
      arrival_time_(context.runtime.get_time()),
      deadline_{http::read_timeout(request)} {
  if (body_.needs_abort_check()) placement_.require_abort_check();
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
  deadline_.time = arrival_time_ + deadline_.timeout.value_or(get_default_timeout());
  context_.options.on_event(
      {.name = "request",
       .time = arrival_time_,
       .request_id = request_id_,
       .deadline = deadline_.timeout ? deadline_.time : deadline_.time + decode_time});
  entry_ = context_.requests.insert(context_.requests.end(), {*this});
  check_admission(route);
}

ClientRequest::~ClientRequest() {
  if (state_ == State::kFinished) return;
  if (!response_.get_responder().is_server_stopping()) {
    finish_request("cancelled");
    return;
  }
  send_error(create_shutdown_error(), "failed");
}

void ClientRequest::enter_state(State state) {
  KVHANDOFF_ASSERT(state_ != State::kFinished);
  if (state_ == State::kDispatched) --context_.dispatched_count;
  if (state == State::kDispatched) ++context_.dispatched_count;
  state_ = state;
  entry_->is_running = state == State::kRunning;
  entry_->output_silence = {};
  KVHANDOFF_ASSERT(held_position_.has_value() == (state == State::kHeld));
  KVHANDOFF_ASSERT((get_handoff() != nullptr) == (state == State::kDispatched));
  KVHANDOFF_ASSERT(attempt_.has_value() ==
                   (state == State::kDispatched || state == State::kRunning));
}

void ClientRequest::check_admission(std::optional<Route> route) {
  if (!route) return refuse_without_route();
  policy::AdmissionController& admission = context_.admission;
  const bool is_next =
      context_.held_requests.empty() ||
      (context_.can_pass_held_requests(*this) && context_.find_next_held_request() == nullptr);
  const Duration hold_time = is_next ? Duration{} : context_.estimate_hold_time(arrival_time_);
  Duration net_wait = hold_time + placement_.estimate_net_wait(*route);
  max_wait_ = admission.update_wait_limit(arrival_time_, net_wait);
  // A prefix hit can outweigh a queue that is too long, while other instances are idle.
  if (net_wait > max_wait_ && route->prefill && route->prefill->cached_share > 0) {
    placement_.max_prefill_wait = max_wait_ - hold_time;
    route = select_route();
    if (!route) return refuse_without_route();
    net_wait = hold_time + placement_.estimate_net_wait(*route);
  }
  const Duration wait = hold_time + route->prefill.value_or(route->decode).published_wait;
  if (net_wait > max_wait_ || arrival_time_ + wait > deadline_.time) return refuse_request(wait);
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

std::optional<Route> ClientRequest::select_route() {
  const std::optional<policy::Choice> prefill =
      body_.is_transferable() && !is_late_ ? placement_.select_prefill() : std::nullopt;
  if (prefill) {
    if (const auto decode =
            placement_.select_decode(&context_.prefill_pool.get_instance(prefill->instance_id))) {
      const Instance& instance = context_.decode_pool.get_instance(decode->instance_id);
      if (const auto other = decode->has_room ? std::nullopt : select_other_fingerprint(instance)) {
        return Route{*other};
      }
      return placement_.select_route({*decode, prefill});
    }
  }
  const std::optional<policy::Choice> decode = placement_.select_decode(nullptr);
  return decode ? std::optional(Route{*decode}) : std::nullopt;
}

// Its attempt chooses a matching prefill instance once that one has the request.
std::optional<policy::Choice> ClientRequest::select_other_fingerprint(
    const Instance& decode) const {
  if (!context_.decode_pool.has_several_fingerprints() || history_.has_output())
    return std::nullopt;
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
  auto handoff = std::make_unique<Handoff>(
      scope_,
      Handoff::Options{.max_wait = max_wait_,
                       .first_token_deadline = deadline_.time - timeouts::kDeliveryMargin,
                       .on_overload = std::bind_front(&ClientRequest::refuse_request, this)});
  // A request that will probably be refused must cost no prefill.
  if (route.prefill && route.decode.has_room) handoff->start_prefill(*route.prefill);
  send_to_decode(route.decode, std::move(handoff));
}

void ClientRequest::redirect_attempt(const policy::Choice& choice) {
  send_to_decode(choice, attempt_->release_handoff());
}

void ClientRequest::send_to_decode(const policy::Choice& choice, std::unique_ptr<Handoff> handoff) {
  attempt_.emplace(
      scope_, choice, std::move(handoff),
      StreamParser(history_, tracks_tokens_, body_.returns_token_ids()),
      [this](const proto::Report* report) { handle_decode_report(report); },
      [this] { handle_decode_response(); });
  placement_.fingerprint = attempt_->get_instance().get_hello().fingerprint();
  proto::Dispatch message;
  message.set_is_accepted(is_accepted_);
  // The dispatch replaces a reservation on its instance.
  const bool had_reservation = placement_.room_reservations.erase(choice.instance_id) > 0;
  message.set_needs_reservation(had_reservation || needs_further_reservation());
  message.set_allows_backfill(placement_.has_room_reservation());
  message.set_is_short(is_short_);
  if (!is_accepted_) {
    message.set_max_wait_us(std::max<std::uint64_t>(net::to_microseconds(max_wait_), 1));
    if (deadline_.timeout) {
      message.set_max_response_us(
          net::to_microseconds(*deadline_.timeout - 2 * timeouts::kDeliveryMargin));
    }
  }
  message.set_unit_seconds(context_.prefill_pool.get_selector().get_typical_unit_time().count());
  attempt_->send_request(std::move(message));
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
  using enum DecodeAttempt::ReportKind;
  switch (attempt_->record_report(report)) {
    case kNone:
      return;
    case kResponse:
      return handle_decode_response();
    case kDisconnection:
      return handle_decode_loss("its control connection closed");
    case kRefusal:
      return handle_decode_refusal(from_microseconds(report->refused().retry_us()),
                                   report->refused().reserves_room());
    case kArrival:
      return handle_decode_arrival(*report);
    case kLatePrefill:
      if (!move_rules_.try_leave_late_prefill(*attempt_)) return;
      return handle_decode_loss("its prefill would miss the deadline", /*may_be_cause=*/false);
    case kFirstToken:
      return handle_first_token(report->first_token());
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
  const Duration min_response_time = from_microseconds(arrived.min_response_us());
  if (!move_rules_.has_min_response_time() && is_timeout_too_short(min_response_time)) {
    return handle_short_timeout(min_response_time, from_microseconds(arrived.service_us()));
  }
  move_rules_.record_arrival(arrived);
  const Duration decode_time = from_microseconds(arrived.decode_us());
  if (!is_accepted_ && context_.exit_time &&
      min_response_time > *context_.exit_time - context_.runtime.get_time()) {
    return send_error(create_shutdown_error(), "refused");
  }
  // The queue of its prefill is not known yet, so the limit for it stands in.
  const TimePoint end_time = context_.runtime.get_time() + context_.options.max_queue_wait +
                             from_microseconds(arrived.service_us()) + decode_time;
  if (!is_accepted_ && move_rules_.would_exit_before(attempt_->get_instance(), end_time)) {
    if (placement_.has_available_decode()) return handle_decode_refusal({});
    return send_error(context_.decode_pool.create_unavailable_error(), "refused");
  }
  const OutputStatus& status = attempt_->get_parser().record_report(arrived.generation_report());
  if (status.state != OutputStatus::State::kOpen) return handle_decode_loss(status.detail);
  // A moved stream is late rather than cut. Until an instance has it, its error is due in time.
  if (history_.has_output() && deadline_.timeout) extend_deadline();
  // The second margin is for the way back from the engine, and for a step that is running.
  TimePoint first_token_deadline = deadline_.time - 2 * timeouts::kDeliveryMargin;
  if (deadline_.timeout && !is_late_) first_token_deadline -= decode_time;
  get_handoff()->set_first_token_deadline(first_token_deadline, is_late_);
  get_handoff()->handle_decode_report(report);
}

void ClientRequest::handle_first_token(const proto::Report::FirstToken& report) {
  const TimePoint now = context_.runtime.get_time();
  const Handoff& handoff = *get_handoff();
  // The engine's own count is right only if it has computed the state in the first attempt.
  const bool replaces_count = report.used_transfer() || max_cached_tokens_;
  record_prefix_hit(report.used_transfer() ? handoff.get_delivered_cached_token_count()
                                           : handoff.get_cached_token_count());
  const CacheUsage usage{*max_cached_tokens_, report.stored_tokens()};
  has_had_first_token_ = true;
  if (std::exchange(is_accepted_, true)) context_.decode_pool.record_move(now);
  context_.admission.record_first_token(now, now - handoff.get_predicted_end());
  set_overdue(false);
  placement_.excluded_decode_ids.clear();
  placement_.prefill_crash_count = 0;
  attempt_->start_generation(now, report.used_transfer(),
                             replaces_count ? std::optional(usage) : std::nullopt);
  enter_state(State::kRunning);
  handle_decode_response();
}

void ClientRequest::record_prefix_hit(std::size_t hit_count) {
  max_cached_tokens_ = std::min(hit_count, max_cached_tokens_.value_or(hit_count));
}

void ClientRequest::handle_decode_refusal(Duration retry_delay, bool reserves_room) {
  if (!first_refusal_time_) first_refusal_time_ = context_.runtime.get_time();
  // A notice from before the refusal is obsolete.
  attempt_->get_instance().take_room_notice(request_id_);
  placement_.record_decode_refusal(attempt_->get_instance().get_id(), reserves_room);
  // A slow instance stays empty and so is asked first, but says nothing about the others.
  if (!context_.decode_pool.has_slow_device(attempt_->get_instance())) ++refusal_count_;
  // An instance without room was chosen only because no other seemed to have any.
  if (refusal_count_ < kMaxRefusalCount && attempt_->expects_room()) {
    if (const auto choice = placement_.select_decode(get_handoff()->get_prefill_instance())) {
      return redirect_attempt(*choice);
    }
  }
  if (!is_accepted_) {
    const std::optional<policy::Choice> other = select_other_fingerprint(attempt_->get_instance());
    if (!other) return refuse_request(retry_delay);
    restart_request();
    return start_attempt({*other});
  }
  is_late_ = true;
  // A host that it has left may have been slow only briefly, and no other path is in time.
  placement_.excluded_hosts.clear();
  restart_request();
}

void ClientRequest::handle_decode_response() {
  http::prefetch_memory(this, sizeof(*this));
  http::prefetch_memory(&response_.get_responder());
  handle_verdict(attempt_->inspect_response());
}

void ClientRequest::handle_verdict(const ResponseVerdict& verdict) {
  switch (verdict.kind) {
    case VerdictKind::kPending:
      return;
    case VerdictKind::kOutput:
      return handle_verdict(body_.is_streaming() ? relay_stream() : relay_response());
    case VerdictKind::kCompleted:
      return finish_request("completed");
    case VerdictKind::kRefused:
      return handle_decode_refusal({});
    case VerdictKind::kTooLarge:
      return handle_size_rejection();
    case VerdictKind::kInvalid:
    case VerdictKind::kUnconfirmedError:
      return handle_client_error(verdict);
    case VerdictKind::kInvalidOutput:
      return relay_confirmed_error("rejected");
    case VerdictKind::kInvalidEvent:
      response_.send_error({.status = 400, .body = verdict.detail});
      return finish_request("rejected");
    case VerdictKind::kInternalError:
    case VerdictKind::kInternalErrorEvent:
      return handle_internal_error(verdict.detail);
    case VerdictKind::kLost:
      return handle_decode_loss(verdict.detail, verdict.may_be_cause);
    case VerdictKind::kDiverged:
      return fail_request(fmt::format("the stream moved to the decode instance {}, but {}",
                                      attempt_->get_instance().get_listing().domain.pod,
                                      verdict.detail));
  }
}

ResponseVerdict ClientRequest::relay_stream() {
  context_.events.clear();
  auto [verdict, has_progress] = attempt_->read_stream(context_.events);
  if (has_progress) {
    entry_->output_silence = {};
    if (!attempt_->get_parser().has_unrepeated_text() && !context_.events.empty()) {
      attempt_->set_extended_output(!failures_.is_empty());
      clear_earlier_failures(/*has_new_output=*/true);
    }
  }
  if (!context_.events.empty()) entry_->client_silence = {};
  response_.write_events(context_.events, verdict.kind == VerdictKind::kCompleted,
                         attempt_->has_used_transfer());
  return std::move(verdict);
}

ResponseVerdict ClientRequest::relay_response() {
  entry_->output_silence = {};
  ResponseVerdict verdict = attempt_->read_response();
  if (verdict.kind == VerdictKind::kCompleted) {
    response_.send_response(attempt_->get_response(), attempt_->has_used_transfer());
  }
  return verdict;
}

void ClientRequest::handle_client_error(const ResponseVerdict& verdict) {
  Instance& instance = attempt_->get_instance();
  if (instance.remove_unloaded_adapter(body_.get_model(), attempt_->get_response()) &&
      attempt_->is_replaceable()) {
    restart_request();
    return try_next_attempt();
  }
  if (is_accepted_) return handle_decode_loss(verdict.detail);
  if (verdict.kind == VerdictKind::kUnconfirmedError && unconfirmed_errors_.empty() &&
      move_rules_.can_move(*attempt_)) {
    unconfirmed_errors_.emplace_back(instance.get_id(), attempt_->get_dispatch().get_start_time());
    placement_.excluded_decode_ids.push_back(instance.get_id());
    restart_request();
    return try_next_attempt();
  }
  relay_confirmed_error("rejected");
}

void ClientRequest::handle_internal_error(const std::string& detail) {
  const Instance& instance = attempt_->get_instance();
  const auto has_not_failed = [&](const Instance& other) {
    return &other != &instance && (other.get_listing().is_listed || other.is_usable()) &&
           other.get_availability() != policy::Availability::kLastResort &&
           placement_.has_model(other) && !failures_.has_failure(other.get_id());
  };
  // If every live engine gives this answer, the request is the cause, and a retry would not help.
  // An API server that shuts down gives it to every request.
  const bool is_request_cause =
      !history_.has_output() && attempt_->is_replaceable() &&
      attempt_->get_dispatch().is_attached() && !instance.get_load().is_draining() &&
      failures_.has_only_internal_errors() &&
      (failures_.is_last_attempt(attempt_->describe_failure().kind) ||
       (!may_be_admitted() && context_.decode_pool.find_instances(has_not_failed).empty()));
  if (!is_request_cause) return handle_decode_loss(detail);
  if (!try_resend_request()) relay_confirmed_error("failed");
}

// A request that is aborted during preprocessing leaves its media in the cache of vLLM's API
// server, but not in the engine's. The next request with that media gets status 500, which repairs
// the cache.
bool ClientRequest::try_resend_request() {
  const bool may_be_cache_miss = body_.has_media() && !attempt_->has_arrived();
  if (!may_be_cache_miss || std::exchange(has_resent_request_, true)) return false;
  // The other instances may have had the same cache miss, which is no fault.
  unconfirmed_errors_.clear();
  restart_request();
  try_next_attempt();
  return true;
}

void ClientRequest::handle_size_rejection() {
  undersized_ids_.insert(attempt_->get_instance().get_id());
  // A lost instance cannot be asked, but its last hello states its size.
  const auto is_lost_and_undersized = [&](const Instance& other) {
    return !other.is_usable() && has_at_most_memory_of(other, attempt_->get_instance());
  };
  for (const Instance* other : context_.decode_pool.find_instances(is_lost_and_undersized)) {
    undersized_ids_.insert(other->get_id());
  }
  const std::vector<const Instance*> candidates = context_.decode_pool.find_instances(
      [&](const Instance& instance) { return !undersized_ids_.contains(instance.get_id()); });
  if (candidates.empty() && !is_accepted_) return relay_confirmed_error("rejected");
  placement_.excluded_decode_ids.push_back(attempt_->get_instance().get_id());
  // The handoff goes on, so this costs no prefill.
  if (const auto choice = placement_.select_decode(get_handoff()->get_prefill_instance())) {
    return redirect_attempt(*choice);
  }
  if (!is_accepted_ && std::ranges::any_of(candidates, [&](const Instance* instance) {
        return instance->is_usable() &&
               std::ranges::count(placement_.excluded_decode_ids, instance->get_id()) > 0;
      })) {
    return refuse_request({});
  }
  restart_request();
  if (!is_accepted_) try_next_attempt();
}

// Unless the agent still answers, the error may be that of a dying engine, or of a new process at
// the same address.
void ClientRequest::relay_confirmed_error(std::string_view outcome) {
  if (!attempt_->is_absent()) return attempt_->get_dispatch().send_poll();
  // An API server fails every request from its engine's exception on, before the agent stops.
  if (attempt_->get_response().status == 500) {
    const DecodeAttempt::Health health = attempt_->probe_health();
    if (health == DecodeAttempt::Health::kUnknown) return;
    if (health == DecodeAttempt::Health::kFailed) {
      return handle_decode_loss("it answered with status 500, and /health failed too");
    }
  }
  response_.send_error(std::move(attempt_->get_response()));
  finish_request(outcome);
}

void ClientRequest::handle_decode_loss(const std::string& detail, bool may_be_cause) {
  const Instance& instance = attempt_->get_instance();
  failure_message_ =
      fmt::format("the decode instance {} failed: {}", instance.get_listing().domain.pod, detail);
  is_accepted_ |= attempt_->is_assigned();
  is_late_ = false;
  const TimePoint now = context_.runtime.get_time();
  const FailureHistory::Failure failure = attempt_->describe_failure();
  // An engine that has exited is silent too.
  const bool is_paused = instance.is_silent() && !instance.is_refused();
  if (may_be_cause && !is_paused && !instance.get_load().is_draining()) {
    failures_.add_failure(failure);
    if (state_ == State::kRunning) {
      max_failed_run_time_ = std::max(max_failed_run_time_, now - attempt_->get_first_token_time());
    }
    // Besides, one fault can end many connections, and the last attempt must avoid them all.
    if (failures_.awaits_outages()) retry_time_ = now + defaults::kSilenceTimeout;
  } else if (is_paused && failure.phase == FailureHistory::Phase::kResponse) {
    move_rules_.record_silent_loss();
    failures_.add_failure(
        {.instance_id = instance.get_id(), .kind = FailureHistory::Kind::kSilence});
    max_failed_run_time_ = std::max(max_failed_run_time_, now - attempt_->get_first_token_time());
  }
  if (failure.kind == FailureHistory::Kind::kApiError) {
    unconfirmed_errors_.emplace_back(instance.get_id(), attempt_->get_dispatch().get_start_time());
  } else {
    attempt_->get_dispatch().record_result(Outcome::kError);
  }
  placement_.excluded_decode_ids.push_back(instance.get_id());
  placement_.avoid_deployment(instance);
  placement_.readmit_cancelling_host();
  if (!attempt_->is_replaceable() || failures_.is_exhausted()) {
    return fail_request(failure_message_);
  }
  restart_request();
  try_next_attempt();
}

bool ClientRequest::has_caused_crashes() const {
  return failures_.has_repeated_crash() &&
         std::ranges::none_of(context_.requests, [&](const RequestEntry& entry) {
           return &entry.request != this && failures_.shares_blame_with(entry.request.failures_);
         });
}

void ClientRequest::clear_earlier_failures(bool has_new_output) {
  if ((failures_.is_empty() && !move_rules_.has_left_stall()) || state_ != State::kRunning) return;
  const Duration run_time = context_.runtime.get_time() - attempt_->get_first_token_time();
  if (run_time <
      timeouts::kMinStableOutputTime + (has_new_output ? Duration{} : max_failed_run_time_))
    return;
  failures_.clear_failures();
  move_rules_.clear_stall();
}

Duration ClientRequest::get_default_timeout() const {
  return context_.options.default_timeout + kDefaultPrefillTimes * prefill_time_;
}

void ClientRequest::extend_deadline() {
  deadline_.timeout.reset();
  deadline_.time = context_.runtime.get_time() + context_.options.default_timeout +
                   (deadline_.time - arrival_time_) / 2;
}

void ClientRequest::restart_request() {
  const TimePoint now = context_.runtime.get_time();
  // A stream that has begun is late rather than cut.
  const bool is_late_stream = history_.has_output() && deadline_.is_due(now);
  if (state_ == State::kRunning && (!deadline_.timeout || is_late_stream)) extend_deadline();
  if (const Handoff* handoff = get_handoff(); handoff != nullptr && handoff->may_have_computed()) {
    record_prefix_hit(handoff->get_cached_token_count());
  }
  end_attempt();
  enter_state(State::kRetrying);
  if (const std::optional<ResumePoint> point = history_.get_resume_point()) {
    body_.set_resume_point(*point);
    placement_.demand.token_count = body_.get_estimated_token_count();
  }
  if (!history_.has_output()) placement_.fingerprint.reset();
  placement_.demand.is_urgent |= is_accepted_;
  refusal_count_ = 0;
}

void ClientRequest::try_next_attempt() {
  if (retry_time_ && context_.runtime.get_time() < *retry_time_) return;
  const bool is_judged = std::exchange(retry_time_, std::nullopt).has_value();
  if (is_judged && has_caused_crashes()) {
    return fail_request(
        failure_message_ + "; two instances crashed at the same point of the request",
        "repeated_crash");
  }
  if (failures_.is_exhausted()) {
    return fail_request(failure_message_);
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
  Handoff* const handoff = get_handoff();
  // Overdue requests would tell the comparison baseline of a stall, which it must not detect.
  const bool is_overdue =
      handoff != nullptr && now > handoff->get_predicted_end() && !context_.is_baseline;
  if (is_overdue && handoff->awaits_prefill()) {
    overdue_prefill_expiry_ = now + timeouts::kFallbackReactionTime;
  }
  set_overdue(is_overdue, handoff != nullptr && now < overdue_prefill_expiry_);
  if (!check_deadline(now)) return;
  const bool is_poll_due = is_due(tick_index, timeouts::kPollInterval);
  if (is_poll_due) placement_.renew_room_reservations(request_id_);
  if (state_ == State::kHeld) {
    if (now - arrival_time_ > get_max_hold_time()) refuse_request(get_max_hold_time());
    return;
  }
  if (state_ == State::kRetrying) {
    if (is_poll_due) try_next_attempt();
    return;
  }
  if (handoff != nullptr) {
    handoff->check_prefill(is_poll_due);
    if (may_be_admitted() && now - attempt_->get_dispatch().get_start_time() >= kExclusionTimeout) {
      std::erase_if(placement_.excluded_decode_ids, [this](policy::InstanceId instance_id) {
        return !failures_.has_failure(instance_id) && !undersized_ids_.contains(instance_id);
      });
    }
  }
  attempt_->handle_tick(tick_index, entry_->output_silence);
  execute_decision(
      move_rules_.check_attempt(*attempt_, now, entry_->output_silence, refusal_count_ > 0));
}

void ClientRequest::send_keep_alive(TimePoint now) {
  if (body_.is_streaming() && !response_.has_sent_status()) {
    // The status costs later errors their own, so it waits for as long as proxies allow. An
    // engine's comment shows that its operator has set a shorter interval.
    const bool is_due = now - arrival_time_ >= timeouts::kMaxStatusDelay ||
                        (attempt_ && attempt_->has_keep_alive_comment());
    if (!is_due || !(is_accepted_ || (attempt_ && attempt_->is_admitted()))) return;
  }
  entry_->client_silence = {};
  if (body_.is_streaming()) response_.write_comment();
}

bool ClientRequest::check_deadline(TimePoint now) {
  if (!deadline_.timeout && has_had_first_token_) {
    // A response that has begun is late rather than cut while a working instance has its prefill.
    if (const Handoff* handoff = get_handoff();
        handoff != nullptr && handoff->is_assigned() && handoff->awaits_prefill()) {
      deadline_.time = std::max(deadline_.time, now + context_.options.default_timeout);
    }
    // The same holds while instances refuse it because other moved requests take their turns.
    if (is_late_ && state_ != State::kRunning) {
      deadline_.time = std::max(deadline_.time,
                                context_.decode_pool.get_last_move_time() + get_default_timeout());
    }
  }
  const bool has_deadline =
      state_ != State::kRunning || (deadline_.timeout && !history_.has_output());
  if (!has_deadline || !deadline_.is_due(now)) return true;
  if (!may_be_admitted()) {
    refuse_request({});
    return false;
  }
  // A stream that has somewhere to move is late rather than cut.
  const bool is_moving =
      history_.has_output() && deadline_.timeout &&
      (attempt_ ? attempt_->get_instance().is_usable()
                : placement_.has_room_reservation() || select_route().has_value());
  is_moving ? extend_deadline() : fail_request("no output arrived by the deadline");
  return is_moving;
}

void ClientRequest::execute_decision(const MoveRules::Decision& decision) {
  using enum MoveRules::Decision::Action;
  switch (decision.action) {
    case kWait:
      return;
    case kRecordProgress:
      return clear_earlier_failures(/*has_new_output=*/false);
    case kRedirect:
      attempt_->get_dispatch().record_result(Outcome::kError);
      placement_.avoid_deployment(attempt_->get_instance());
      return handle_decode_refusal({});
    case kAbandon:
      return handle_decode_loss(decision.detail, decision.may_be_cause);
    case kLeaveDrain:
      is_accepted_ = true;
      restart_request();
      return try_next_attempt();
    case kFail:
      return fail_request("the decode instance failed: " + decision.detail);
  }
}

void ClientRequest::refuse_without_route() {
  if (placement_.select_decode(nullptr, /*accepts_full=*/true)) return refuse_request({});
  send_error(context_.decode_pool.create_unavailable_error(), "refused");
}

bool ClientRequest::is_timeout_too_short(Duration min_response_time) const {
  return deadline_.timeout && *deadline_.timeout < get_min_timeout(min_response_time) &&
         !is_accepted_;
}

// The prefix index can lack a prompt, so any instance with a cache may have it.
void ClientRequest::handle_short_timeout(Duration min_response_time, Duration prefill_time) {
  const policy::InstanceId instance_id = attempt_->get_instance().get_id();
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
      placement_.select_decode(get_handoff()->get_prefill_instance());
  choice ? redirect_attempt(*choice) : refuse_request({});
}

void ClientRequest::reject_timeout(Duration min_response_time) {
  send_error({400, "timeout_too_short", http::kTimeoutHeader,
              fmt::format("{} is {}, but this request needs at least {} ms", http::kTimeoutHeader,
                          net::to_milliseconds(deadline_.timeout.value()),
                          net::to_milliseconds(get_min_timeout(min_response_time)) + 1)},
             "rejected");
}

void ClientRequest::refuse_request(Duration retry_delay) {
  KVHANDOFF_ASSERT(!is_accepted_);
  // Such a timeout can expire before the engine has reported, and no retry would succeed.
  if (is_timeout_too_short({})) return reject_timeout({});
  send_error(create_overload_error(retry_delay), "refused");
}

void ClientRequest::fail_request(const std::string& message, std::string_view detail) {
  send_error({503, "generation_failed", "", message}, "failed", detail);
}

void ClientRequest::send_error(const http::RequestError& error, std::string_view outcome,
                               std::string_view detail) {
  const bool may_have_run_tools = attempt_ && attempt_->may_have_side_effects();
  response_.send_error(may_have_run_tools ? create_response_without_retry(error)
                                          : error.to_response());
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
  if (attempts_.get_last_number() > 0) event.attempt = attempts_.get_last_number();
  context_.options.on_event(event);
}

void ClientRequest::end_attempt() {
  set_overdue(false);
  attempt_.reset();
}

}  // namespace kvhandoff::gateway
