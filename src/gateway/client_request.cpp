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
namespace causes = serving::causes;

/// How many decode instances may refuse a request before the gateway does.
constexpr std::size_t kMaxRefusalCount = 4;
/// The default deadline leaves this many prefill times: for a handoff that fails at its end, for
/// local prefill, and for the error of an estimate that precedes tokenization.
constexpr int kDefaultPrefillTimes = 3;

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

/// `attempt` has had its first token. An agent of an earlier release gets no result.
std::optional<RunningDispatch> describe_running_dispatch(DecodeAttempt& attempt) {
  const Instance& instance = attempt.get_instance();
  if (!instance.get_hello().offers_running_requests()) return std::nullopt;
  return RunningDispatch{instance.get_id(), attempt.get_dispatch().get_id()};
}

/// Keeps `count` equal to the number of requests whose `was_counted` is true. Returns whether it
/// has decreased.
bool update_count(std::size_t& count, bool& was_counted, bool is_counted) {
  const std::size_t old_count = count;
  count += static_cast<std::size_t>(is_counted);
  count -= static_cast<std::size_t>(std::exchange(was_counted, is_counted));
  return count < old_count;
}

}  // namespace

http::RequestError create_overload_error(const serving::Cause& cause, Duration retry_delay) {
  return {429, "overloaded", "",
          fmt::format("the fleet is too busy to serve the request in time: {} ({})",
                      cause.description, cause.name),
          std::chrono::ceil<std::chrono::milliseconds>(retry_delay)};
}

ClientRequest::ClientRequest(ModelTable& models, CompletionInput& input, http::Responder& responder)
    : request_id_(input.get_request_id()),
      body_claim_(models.get_shared_state(), input.get_request()),
      body_(input.take_body(models.has_prefix_caches())),
      context_(models.select_context(body_.get_model(), body_.get_prefixes())),
      tracks_tokens_(body_.is_streaming() && body_.is_transferable() &&
                     context_.decode_pool.supports_event_ids()),
      placement_(context_, body_.get_model(), body_.get_prefixes(),
                 body_.get_estimated_token_count()),
      response_(scope_, responder),
      relay_(input.get_request().relay_thread),
      arrival_time_(get_time()),
      timeout_(http::read_timeout(input.get_request())),
      is_retry_(is_retry(input.get_request())) {
  recorder_.start_trace(input.get_request());
  placement_.failures = &failures_;
  placement_.max_output_tokens = body_.get_max_tokens();
  placement_.logprob_count = body_.get_logprob_count();
  if (body_.needs_abort_check()) placement_.require_abort_check();
  const std::optional<Route> route = placement_.select_any_route(body_.is_transferable());
  Duration decode_time{};
  if (route) {
    const Instance& decode = context_.decode_pool.get_instance(route->decode.instance_id);
    if (input.get_request().find_header(http::kLastEventIdHeader) &&
        !decode.get_hello().supports_event_ids()) {
      throw http::RequestError(400, "invalid_header", http::kLastEventIdHeader,
                               "the engine does not support Last-Event-ID");
    }
    // A deadline that grew with a passing slowdown would let a long backlog be admitted.
    prefill_time_ = decode.estimate_base_time(placement_.demand.token_count);
    if (route->prefill) {
      const Instance& prefill = context_.prefill_pool.get_instance(route->prefill->instance_id);
      prefill_time_ =
          std::max(prefill_time_, prefill.estimate_base_time(placement_.demand.token_count));
    }
    decode_time = policy::estimate_time(static_cast<double>(body_.get_max_tokens()),
                                        from_microseconds(decode.get_load().step_interval_us()));
  }
  // The upload of a client that has set no timeout may take any time.
  const TimePoint start_time = timeout_ ? input.get_request().start_time : arrival_time_;
  deadline_ = start_time + timeout_.value_or(get_default_timeout());
  context_.options.on_event(
      {.name = "request",
       .time = arrival_time_,
       .request_id = request_id_,
       .detail = recorder_.describe_trace(),
       .deadline = start_time + timeout_.value_or(get_default_timeout() + decode_time)});
  entry_ = context_.requests.insert(context_.requests.end(), {*this});
  if (relay_.get_thread() != nullptr) entry_->relay = &relay_;
  check_admission(route);
}

ClientRequest::~ClientRequest() {
  handle_relayed_end();
  if (is_finished_) return;
  if (!response_.get_responder().is_server_stopping()) {
    finish_request("cancelled");
    return;
  }
  send_error(create_shutdown_error(), "failed", causes::kShuttingDown);
}

void ClientRequest::check_admission(std::optional<Route> route) {
  if (!route) return refuse_without_route();
  const policy::Choice choice = route->prefill.value_or(route->decode);
  const double cached_share = std::max(choice.cached_share, choice.history_share);
  uncached_time_ = policy::estimate_time(1 - cached_share, prefill_time_);
  policy::AdmissionController& admission = context_.admission;
  const bool is_next =
      context_.held_requests.empty() ||
      (context_.can_pass_held_requests(*this) && context_.find_next_held_request() == nullptr);
  const Duration hold_time = is_next ? Duration{} : context_.estimate_hold_time(arrival_time_);
  Duration net_wait = hold_time + placement_.estimate_net_wait(*route);
  max_wait_ = admission.reduce_wait_limit(
      arrival_time_, admission.update_wait_limit(arrival_time_, net_wait), uncached_time_);
  placement_.max_prefill_wait = max_wait_ - hold_time;
  // The state of the caches can outweigh a queue that is too long, while other instances are idle.
  if (net_wait > max_wait_ && route->prefill && context_.prefill_pool.has_prefix_caches()) {
    route = placement_.select_any_route(body_.is_transferable());
    if (!route) return refuse_without_route();
    net_wait = hold_time + placement_.estimate_net_wait(*route);
  }
  const Duration wait = hold_time + route->prefill.value_or(route->decode).published_wait;
  if (net_wait > max_wait_ || arrival_time_ + wait > deadline_) {
    const serving::Cause& queue =
        route->prefill ? causes::kPrefillQueue : causes::kLocalPrefillQueue;
    return wait_for_prefix_or_refuse(2 * hold_time > wait ? causes::kGatewayHold : queue, wait);
  }
  admission.record_admission(uncached_time_);
  computed_prefix_ = context_.pending_prefixes.add_prompt(body_.get_prefixes(), cached_share);
  if (is_next && context_.try_start_request(*this)) return start_attempt(*route);
  held_position_ = context_.held_requests.insert(context_.held_requests.end(), this);
}

void ClientRequest::wait_for_prefix_or_refuse(const serving::Cause& cause, Duration retry_delay) {
  computed_prefix_.reset();
  if (awaited_prefix_) return refuse_request(cause, retry_delay);
  awaited_prefix_ = context_.pending_prefixes.find_prefix(body_.get_prefixes());
  if (!PendingPrefixes::is_pending(*awaited_prefix_)) return refuse_request(cause, retry_delay);
  placement_.excluded_decode_ids.clear();
  placement_.max_prefill_wait = Duration::max();
}

void ClientRequest::release_hold() {
  // Agents admit by the speed of their own devices, which shows a shared bottleneck too late.
  const Duration delay = get_time() - arrival_time_ + context_.admission.get_median_lateness();
  if (delay > get_max_hold_time()) return refuse_request(causes::kGatewayHold, delay);
  context_.held_requests.erase(std::exchange(held_position_, std::nullopt).value());
  overdue_prefill_expiry_ = get_time() + timeouts::kFallbackReactionTime;
  set_overdue(true, /*has_overdue_prefill=*/true);
  update_attempts();
}

void ClientRequest::set_overdue(bool is_overdue, bool has_overdue_prefill) {
  bool has_decreased = update_count(context_.overdue_count, is_overdue_, is_overdue);
  has_decreased |=
      update_count(context_.overdue_prefill_count, has_overdue_prefill_, has_overdue_prefill);
  if (has_decreased && !context_.held_requests.empty()) context_.schedule_release();
}

void ClientRequest::update_overdue(TimePoint now) {
  if (!is_dispatched_) return;
  const Handoff& handoff = attempts_.back()->get_handoff();
  // Overdue requests would tell the comparison baseline of a stall, which it must not detect.
  const bool is_overdue = now > handoff.get_predicted_end() && !context_.is_baseline;
  if (is_overdue && handoff.awaits_prefill()) {
    overdue_prefill_expiry_ = now + timeouts::kFallbackReactionTime;
  }
  set_overdue(is_overdue, now < overdue_prefill_expiry_);
}

void ClientRequest::check_progress(TimePoint now, std::uint64_t tick_index) {
  if (held_position_ || (awaited_prefix_ && PendingPrefixes::is_pending(*awaited_prefix_))) {
    if (now - arrival_time_ > get_max_hold_time()) {
      refuse_request(causes::kGatewayHold, get_max_hold_time());
    }
    return;
  }
  idle_time_ += timeouts::kGatewayTickInterval;
  for (const auto& attempt : attempts_) {
    attempt->handle_tick(tick_index, entry_->output_silence);
    if (attempt->was_hung() || !attempt->has_arrived()) continue;
    idle_time_ = {};
    if (!body_.is_streaming()) clear_earlier_failures(*attempt, max_failed_run_time_);
  }
  update_entry();
  update_overdue(now);
  update_attempts();
  lend_stream();
}

void ClientRequest::update_attempts() {
  if (handle_relayed_end()) return;
  for (const auto& attempt : attempts_) {
    const ResponseVerdict verdict = attempt->inspect_instance();
    if (verdict.kind == VerdictKind::kLost) return handle_verdict(*attempt, verdict);
    if (attempt->detect_new_hang()) {
      record_failure(*attempt, fmt::format("it is {}", to_string(attempt->get_health())),
                     attempt->may_have_caused_hang());
    }
  }
  if (attempts_.empty() && placement_.is_divergence_final()) {
    return fail_request(causes::kDiverged, failure_message_ + "; no other instance continues it");
  }
  if (retry_time_ && get_time() >= *retry_time_) {
    retry_time_.reset();
    if (has_caused_crashes()) {
      return fail_request(
          causes::kRepeatedCrash,
          failure_message_ + "; two instances crashed at the same point of the request");
    }
  }
  placement_.running_dispatch.reset();
  for (const auto& attempt : attempts_) {
    // An instance that a request leaves for another reason may be faulty.
    if (attempt->is_generating() && attempt->get_instance().get_load().is_draining()) {
      placement_.running_dispatch = describe_running_dispatch(*attempt);
    }
  }
  RequestStatus status = get_status();
  const std::optional<Alternative> required = find_required_alternative(status);
  std::optional<Route> route;
  if (required && !retry_time_ &&
      (required != last_search_.first || get_time() >= last_search_.second) && try_acquire_turn()) {
    last_search_ = {required, get_time() + timeouts::kPollInterval};
    route = select_alternative(*required);
  }
  status.alternative = rate_route(route);
  const auto [kind, index] = select_action(status);
  if (index) {
    cancelled_delay_ = status.attempts[*index].output_delay;
    end_attempt(*attempts_[*index], "cancelled");
  }
  switch (kind) {
    case Action::Kind::kWait:
    case Action::Kind::kCancel:
      return;
    case Action::Kind::kStart:
      // An instance can seem ready and lack room, so the starts that rely on that are limited.
      if (required >= Alternative::kReady) {
        next_hedge_time_ = get_time() + timeouts::kMinHedgeInterval;
      }
      context_.recovery_queue.record_start(placement_.demand.token_count);
      return start_attempt(route.value());
    case Action::Kind::kTimeOut:
      if (!may_be_admitted()) return refuse_request(causes::kAdmissionTimeout, {});
      if (status.has_begun) return fail_request(causes::kDecodeLost, failure_message_);
      return fail_request(causes::kDeadline, "no output arrived by the deadline");
    case Action::Kind::kFail:
      return fail_request(causes::kDecodeLost, failure_message_);
    case Action::Kind::kRefuse:
      return refuse_without_route();
  }
}

RequestStatus ClientRequest::get_status() const {
  // An error that is sent later could miss the deadline.
  const bool is_due = get_time() + timeouts::kDeliveryMargin >= deadline_;
  RequestStatus status{.has_begun = has_begun(),
                       .is_deadline_due = is_due && (timeout_ || !has_begun()),
                       .idle_time = idle_time_,
                       .can_wait = is_accepted_ || retry_time_,
                       .is_exhausted = failures_.is_exhausted(),
                       .is_start_too_late = get_time() > last_start_time_};
  for (const auto& attempt : attempts_) status.attempts.push_back(attempt->get_status());
  return status;
}

bool ClientRequest::has_attempt(bool (DecodeAttempt::*predicate)() const) const {
  return std::ranges::any_of(attempts_, predicate);
}

Placement ClientRequest::create_placement() const {
  Placement placement = placement_;
  placement.demand.is_urgent |= may_be_admitted();
  for (const auto& attempt : attempts_) placement.exclude_decode(attempt->get_instance());
  return placement;
}

std::optional<Route> ClientRequest::select_alternative(Alternative required) {
  if (has_attempt(&DecodeAttempt::has_tools) || !history_->can_continue()) {
    return std::nullopt;
  }
  Placement placement = create_placement();
  if (const std::optional<ResumePoint> point = history_->get_resume_point()) {
    placement.demand.token_count = point->expected_report.prompt_token_count;
  }
  std::optional<Route> route = placement.select_any_route(body_.is_transferable());
  const bool has_room = rate_route(route) >= Alternative::kBusy && route->decode.has_room;
  if ((!has_room || refusal_count_ > 0) && required < Alternative::kReady && may_be_admitted()) {
    route = placement.select_queue();
  }
  if (!has_room) context_.decode_pool.request_loads();
  // A new request waits for room on one instance at a time.
  if (!has_room && !may_be_admitted() && has_attempt(&DecodeAttempt::is_queued)) return {};
  if (rate_route(route) >= Alternative::kBusy) return route;
  // The instances that have refused or failed it may have recovered by the next search. Only an
  // attempt shows the end of an engine's pause, and it would displace a queued one.
  const bool are_all_hung = std::ranges::all_of(attempts_, &DecodeAttempt::was_hung);
  std::erase_if(placement_.excluded_decode_ids, [&](policy::InstanceId instance_id) {
    return attempts_.empty() ? is_accepted_
                             : !(failures_.has_lasting_failure(instance_id, !are_all_hung) ||
                                 undersized_ids_.contains(instance_id));
  });
  return route;
}

Alternative ClientRequest::rate_route(const std::optional<Route>& route) const {
  if (!route) return Alternative::kNone;
  if (!placement_.is_decode_available(route->decode.instance_id)) return Alternative::kLastResort;
  if (!route->decode.has_room || get_time() < next_hedge_time_ ||
      route->prefill.value_or(route->decode).wait > timeouts::kMaxHedgeWait) {
    return Alternative::kBusy;
  }
  if (placement_.may_outgrow(context_.decode_pool.get_instance(route->decode.instance_id))) {
    return Alternative::kReady;
  }
  return std::max(placement_.estimate_time(*route), cancelled_delay_) <= timeouts::kMaxHedgeWait
             ? Alternative::kFast
             : Alternative::kReady;
}

// Admission bounds the first attempts.
bool ClientRequest::try_acquire_turn() {
  return (!is_start_speculative() && !is_accepted_) ||
         context_.recovery_queue.try_acquire(recovery_entry_,
                                             {is_start_speculative(), -idle_time_});
}

void ClientRequest::start_attempt(const Route& route) {
  is_accepted_ = may_be_admitted();
  placement_.demand.is_urgent |= is_accepted_;
  const bool is_speculative = is_start_speculative();
  DecodeAttempt* const suspect = get_newest_attempt();
  if (suspect != nullptr) {
    context_.options.on_event({.name = "hedge",
                               .time = get_time(),
                               .request_id = request_id_,
                               .reason = to_string(suspect->get_health()),
                               .peer = suspect->get_instance().get_listing().domain.pod});
    if (suspect->get_health() == AttemptHealth::kSlow) suspect->record_error();
    record_prefix_hit(*suspect);
  }
  if (const std::optional<ResumePoint> point = history_->get_resume_point()) {
    placement_.demand.token_count = point->expected_report.prompt_token_count;
  }
  refusal_count_ = 0;
  last_search_ = {};
  DecodeAttempt& attempt = *attempts_.emplace_back(std::make_unique<DecodeAttempt>(
      scope_, static_cast<DecodeAttempt::Listener&>(*this),
      Handoff::Options{.max_wait = max_wait_, .first_token_deadline = get_first_token_deadline({})},
      relay_, StreamParser(*history_, tracks_tokens_, body_.returns_token_ids()),
      timeout_ ? deadline_ : TimePoint::max()));
  if (is_speculative) attempt.take_token();
  attempt.start_prefill(route, suspect);
  send_to_decode(attempt, route.decode);
}

void ClientRequest::send_to_decode(DecodeAttempt& attempt, const policy::Choice& choice) {
  proto::Dispatch message;
  message.set_is_accepted(is_accepted_);
  if (!is_accepted_) {
    message.set_max_wait_us(std::max<std::uint64_t>(net::to_microseconds(max_wait_), 1));
    // In both cases, `handle_refusal` would ask no further instance.
    const std::size_t instance_count = context_.decode_pool.get_selector().get_usable_count();
    if (!choice.has_room || refusal_count_ + 1 >= std::min(kMaxRefusalCount, instance_count)) {
      message.set_max_room_wait_us(
          net::to_microseconds((deadline_ - get_time() - uncached_time_) / 2));
    }
    if (timeout_) {
      message.set_max_response_us(net::to_microseconds(*timeout_ - get_min_timeout({})));
    }
  }
  message.set_unit_seconds(context_.prefill_pool.get_selector().get_typical_unit_time().count());
  attempt.send_request(choice, std::move(message));
  entry_->output_silence = {};
  update_entry();
}

bool ClientRequest::try_redirect(DecodeAttempt& attempt) {
  Placement placement = placement_;
  for (const auto& other : attempts_) {
    placement.excluded_decode_ids.push_back(other->get_instance().get_id());
  }
  placement.fingerprint = attempt.get_instance().get_hello().fingerprint();
  const auto choice = placement.select_decode(attempt.get_handoff().get_prefill_instance());
  if (choice) send_to_decode(attempt, *choice);
  return choice.has_value();
}

void ClientRequest::end_attempt(const DecodeAttempt& attempt, std::string_view reason) {
  const std::string name = attempt.get_instance().get_listing().domain.pod;
  attempts_.erase(std::ranges::find(attempts_, &attempt, &std::unique_ptr<DecodeAttempt>::get));
  for (const auto& other : attempts_) {
    context_.options.on_event({.name = "hedge_end",
                               .time = get_time(),
                               .request_id = request_id_,
                               .reason = reason,
                               .detail = name,
                               .peer = other->get_instance().get_listing().domain.pod});
  }
  update_entry();
}

void ClientRequest::retry_attempt(const DecodeAttempt& attempt) {
  record_prefix_hit(attempt);
  end_attempt(attempt, "refused");
  update_attempts();
}

void ClientRequest::update_entry() {
  const DecodeAttempt* attempt = get_newest_attempt();
  const bool is_dispatched = attempt != nullptr && !attempt->is_generating() &&
                             attempt->get_state() != AttemptState::kQueued;
  update_count(context_.dispatched_count, is_dispatched_, is_dispatched);
  if (!is_dispatched) set_overdue(false);
  const bool is_only_generating = attempts_.size() == 1 && attempt->is_generating();
  entry_->only_instance = is_only_generating ? &attempt->get_instance() : nullptr;
}

void ClientRequest::handle_arrival(DecodeAttempt& attempt, const proto::Report& report) {
  const proto::Report::Arrived& arrived = report.arrived();
  for (const auto& [instance_id, start_time] : std::exchange(unconfirmed_errors_, {})) {
    context_.decode_pool.record_result(instance_id, start_time, Outcome::kError);
  }
  placement_.demand.token_count = arrived.prompt_tokens();
  if (!may_be_admitted() && !check_response_time(attempt, arrived)) return;
  const OutputStatus& status = attempt.get_parser().record_report(arrived.generation_report());
  if (status.state != OutputStatus::State::kOpen) return handle_divergence(attempt, status.detail);
  // The other attempt cannot have run a tool, or this one would not have started.
  if (attempt.has_tools() && attempts_.size() > 1) {
    end_attempt(get_other_attempt(attempt), "cancelled");
  }
  if (timeout_ && !body_.is_streaming()) {
    last_start_time_ = deadline_ - from_microseconds(arrived.min_response_us()) +
                       from_microseconds(arrived.service_us());
  }
  // The further margin is for the way back from the engine, and for a step that is running.
  attempt.get_handoff().set_first_token_deadline(
      get_first_token_deadline(from_microseconds(arrived.decode_us())) - timeouts::kDeliveryMargin);
  attempt.get_handoff().handle_decode_report(report);
  update_entry();
  update_attempts();
}

bool ClientRequest::check_response_time(DecodeAttempt& attempt,
                                        const proto::Report::Arrived& arrived) {
  const Duration min_time = from_microseconds(arrived.min_response_us());
  const Duration prefill_time = from_microseconds(arrived.service_us());
  min_response_time_ = std::min(min_time, min_response_time_.value_or(min_time));
  // Another instance may have the prompt cached, even if the prefix index does not say so.
  const Duration max_saving = context_.decode_pool.has_prefix_caches() ? prefill_time : Duration{};
  const Instance& instance = attempt.get_instance();
  // The queue of its prefill is not known yet, so the limit for it stands in.
  const bool outlasts_instance =
      instance.get_load().is_draining() &&
      get_time() + context_.options.max_queue_wait + prefill_time +
              from_microseconds(arrived.decode_us()) >
          instance.get_drain_report_time() + context_.options.decode_drain_timeout;
  if (is_timeout_too_short(min_time - max_saving)) {
    reject_timeout(min_time);
  } else if (is_timeout_too_short(min_time)) {
    placement_.excluded_decode_ids.push_back(instance.get_id());
    if (++refusal_count_ >= kMaxRefusalCount ||
        !placement_.select_decode(nullptr, /*accepts_full=*/true)) {
      refuse_request(causes::kDecodeCapacity, {}, *min_response_time_);
    } else if (!try_redirect(attempt)) {
      refuse_request(causes::kDecodeCapacity, {});
    }
  } else if (min_time > context_.shared.exit_time.value_or(TimePoint::max()) - get_time()) {
    send_error(create_shutdown_error(), "refused", causes::kShuttingDown);
  } else if (!outlasts_instance) {
    return true;
  } else if (placement_.has_available_decode()) {
    handle_refusal(attempt, {});
  } else {
    send_error(context_.decode_pool.create_unavailable_error(), "refused",
               causes::kNoDecodeInstance);
  }
  return false;
}

// Only an agent of an earlier release refuses an accepted request.
void ClientRequest::handle_refusal(DecodeAttempt& attempt, Duration retry_delay) {
  const Instance& instance = attempt.get_instance();
  placement_.excluded_decode_ids.push_back(instance.get_id());
  min_response_time_.emplace();
  // A slow instance stays empty and so is asked first, but says nothing about the others.
  ++(context_.decode_pool.has_slow_device(instance) ? slow_refusal_count_ : refusal_count_);
  // An instance without room was chosen only because no other seemed to have any.
  if (refusal_count_ < kMaxRefusalCount && attempt.expects_room() &&
      context_.redirect_budget.has_token() && try_redirect(attempt)) {
    return context_.redirect_budget.take_token();
  }
  const std::optional<policy::Choice> other = create_placement().select_other_fingerprint(instance);
  if (!other) return handle_overload(attempt, retry_delay);
  end_attempt(attempt, "refused");
  start_attempt({*other});
}

void ClientRequest::handle_overload(DecodeAttempt& attempt, Duration retry_delay) {
  record_prefix_hit(attempt);
  end_attempt(attempt, "refused");
  if (attempts_.empty() && !is_accepted_) {
    return wait_for_prefix_or_refuse(recorder_.get_refusal_cause(), retry_delay);
  }
  retry_time_ = retry_time_.value_or(get_time() + timeouts::kPollInterval);
}

void ClientRequest::handle_first_token(DecodeAttempt& attempt,
                                       const proto::Report::FirstToken& report) {
  const Handoff& handoff = attempt.get_handoff();
  // The engine's own count is right only if it has computed the state in the first attempt.
  const bool replaces_count = report.used_transfer() || max_cached_tokens_;
  const std::size_t hit_count = report.used_transfer() ? handoff.get_delivered_cached_token_count()
                                                       : handoff.get_cached_token_count();
  max_cached_tokens_ = std::min(hit_count, max_cached_tokens_.value_or(hit_count));
  const CacheUsage usage{*max_cached_tokens_, report.stored_tokens()};
  if (attempt.get_instance().get_hello().can_offer_history()) {
    context_.history_replicator.add_prompt(scope_, prefill_time_,
                                           describe_running_dispatch(attempt));
  }
  is_accepted_ = has_had_first_token_ = true;
  if (!body_.is_streaming()) {
    recorder_.record_first_token(attempt.get_dispatch().get_record(), usage.hit_count);
  }
  if (const auto prefix = std::exchange(computed_prefix_, nullptr)) prefix->is_computed = true;
  context_.admission.record_first_token(get_time(), get_time() - handoff.get_predicted_end());
  context_.recovery_budget.record_success();
  context_.redirect_budget.record_success(std::exchange(slow_refusal_count_, 0));
  placement_.excluded_decode_ids.clear();
  refusal_count_ = 0;
  failures_.clear_prefill_crashes();
  attempt.start_generation(report.used_transfer(),
                           replaces_count ? std::optional(usage) : std::nullopt);
  entry_->output_silence = {};
  update_entry();
  handle_response(attempt);
}

void ClientRequest::record_prefix_hit(const DecodeAttempt& attempt) {
  if (attempt.is_generating() || !attempt.get_handoff().may_have_computed()) return;
  const std::size_t hit_count = attempt.get_handoff().get_cached_token_count();
  max_cached_tokens_ = std::min(hit_count, max_cached_tokens_.value_or(hit_count));
}

void ClientRequest::handle_response(DecodeAttempt& attempt) {
  http::prefetch_memory(this, sizeof(*this));
  http::prefetch_memory(&attempt, sizeof(attempt));
  http::prefetch_memory(&response_.get_responder());
  relay_.clear_parsed_end();
  // Each event of a retiring attempt would outdate its successor. The events stay in the response,
  // and reach the client if the successor becomes suspect or is cancelled, or the response ends.
  if (attempts_.size() > 1 && attempt.get_health() == AttemptHealth::kRetiring &&
      attempts_.back()->get_health() == AttemptHealth::kWorking &&
      !attempt.get_exchange().is_complete()) {
    if (const std::string error = attempt.get_exchange().get_error(); !error.empty()) {
      return handle_loss(attempt, error);
    }
    entry_->output_silence = {};
    return attempt.record_progress();
  }
  handle_verdict(attempt, attempt.inspect_response());
  lend_stream();
}

bool ClientRequest::handle_relayed_end() {
  if (!relay_.has_parsed_end() || attempts_.empty()) return false;
  handle_response(*attempts_.front());
  return true;
}

// Under these conditions, `relay_stream` does nothing with an event that `StreamRelay` does not.
void ClientRequest::lend_stream() {
  if (relay_.get_thread() == nullptr || attempts_.size() != 1 || !failures_.is_empty()) return;
  DecodeAttempt& attempt = *attempts_.front();
  if (attempt.is_generating() && !attempt.has_extended_output() && history_->has_output() &&
      attempt.get_response().status == 200) {
    relay_.start_loan(attempt.get_exchange(), response_.get_responder(), attempt.get_parser(),
                      *gap_meter_);
  }
}

void ClientRequest::handle_verdict(DecodeAttempt& attempt, const ResponseVerdict& verdict) {
  const bool is_invalid =
      verdict.kind == VerdictKind::kInvalid || verdict.kind == VerdictKind::kInvalidEvent;
  if (is_invalid && !attempt.has_arrived() &&
      placement_.try_exclude_limits(attempt.get_instance())) {
    return retry_attempt(attempt);
  }
  switch (verdict.kind) {
    case VerdictKind::kPending:
      return;
    case VerdictKind::kOutput:
      return handle_verdict(attempt,
                            body_.is_streaming() ? relay_stream(attempt) : relay_response(attempt));
    case VerdictKind::kCompleted:
      return finish_request("completed");
    case VerdictKind::kRefused:
      return handle_refusal(attempt, {});
    case VerdictKind::kTooLarge:
      return handle_size_rejection(attempt);
    case VerdictKind::kInvalid:
    case VerdictKind::kUnconfirmedError:
      return handle_client_error(attempt, verdict);
    case VerdictKind::kInvalidOutput:
      return relay_confirmed_error(attempt, "rejected", causes::kInvalidRequest);
    case VerdictKind::kInvalidEvent:
      response_.send_error({.status = 400, .body = verdict.detail});
      return finish_request("rejected", causes::kInvalidRequest);
    case VerdictKind::kInternalError:
    case VerdictKind::kInternalErrorEvent:
      return handle_internal_error(attempt, verdict.detail);
    case VerdictKind::kDiverged:
      return handle_divergence(attempt, verdict.detail);
    case VerdictKind::kLost:
      return handle_loss(attempt, verdict.detail, verdict.may_be_cause);
  }
}

// The events of a lent stream do not come here. See `lend_stream`.
ResponseVerdict ClientRequest::relay_stream(DecodeAttempt& attempt) {
  context_.events.clear();
  auto [verdict, has_progress] = attempt.read_stream(context_.events);
  if (has_progress) entry_->output_silence = idle_time_ = {};
  if (context_.events.empty() && verdict.kind != VerdictKind::kCompleted) return std::move(verdict);
  entry_->client_silence = {};
  response_.write_events(context_.events, verdict.kind == VerdictKind::kCompleted,
                         attempt.has_used_transfer());
  if (!gap_meter_->has_output()) {
    recorder_.record_first_token(attempt.get_dispatch().get_record(),
                                 max_cached_tokens_.value_or(0));
    placement_.record_origin(attempt.get_instance(), attempt.get_parser().get_report().max_tokens);
  }
  gap_meter_->record_output(get_time());
  if (has_progress && !attempt.get_parser().has_unrepeated_text()) {
    attempt.set_extended_output(!failures_.is_empty());
    clear_earlier_failures(attempt, {});
  }
  if (attempts_.size() > 1 && get_other_attempt(attempt).get_parser().is_outdated()) {
    end_attempt(get_other_attempt(attempt), "cancelled");
  }
  update_body_claim();
  return std::move(verdict);
}

ResponseVerdict ClientRequest::relay_response(DecodeAttempt& attempt) {
  ResponseVerdict verdict = attempt.read_response();
  if (verdict.kind == VerdictKind::kCompleted) {
    recorder_.record_response(attempt.get_response().body);
    response_.send_response(attempt.get_response(), attempt.has_used_transfer());
  }
  return verdict;
}

void ClientRequest::handle_client_error(DecodeAttempt& attempt, const ResponseVerdict& verdict) {
  Instance& instance = attempt.get_instance();
  if (instance.remove_unloaded_adapter(body_.get_model(), attempt.get_response()) &&
      attempt.is_replaceable()) {
    return retry_attempt(attempt);
  }
  if (is_accepted_) return handle_loss(attempt, verdict.detail);
  if (verdict.kind != VerdictKind::kUnconfirmedError || !unconfirmed_errors_.empty() ||
      rate_route(select_alternative(Alternative::kBusy)) < Alternative::kBusy) {
    return relay_confirmed_error(attempt, "rejected", causes::kInvalidRequest);
  }
  unconfirmed_errors_.emplace_back(instance.get_id(), attempt.get_dispatch().get_start_time());
  placement_.excluded_decode_ids.push_back(instance.get_id());
  retry_attempt(attempt);
}

void ClientRequest::handle_internal_error(DecodeAttempt& attempt, const std::string& detail) {
  const Instance& instance = attempt.get_instance();
  const auto has_not_failed = [&](const Instance& other) {
    return &other != &instance && (other.get_listing().is_listed || other.is_usable()) &&
           other.get_availability() != policy::Availability::kLastResort &&
           placement_.has_model(other) && !failures_.has_failure(other.get_id());
  };
  // If every live engine gives this answer, the request is the cause, and a retry would not help.
  // An API server that shuts down gives it to every request.
  const bool is_request_cause =
      !history_->has_output() && attempt.is_replaceable() && attempt.get_dispatch().is_attached() &&
      !instance.get_load().is_draining() && failures_.has_only_internal_errors() &&
      (failures_.is_last_attempt(attempt.describe_failure().kind) ||
       (!may_be_admitted() && context_.decode_pool.find_instances(has_not_failed).empty()));
  if (!is_request_cause) return handle_loss(attempt, detail);
  // A request that is aborted during preprocessing leaves its media in the cache of vLLM's API
  // server, but not in the engine's. The next request with that media gets status 500, which
  // repairs the cache. The other instances may have had the same cache miss, which is no fault.
  if (!body_.has_media() || attempt.has_arrived() || std::exchange(has_resent_request_, true)) {
    return relay_confirmed_error(attempt, "failed", causes::kEngineError);
  }
  unconfirmed_errors_.clear();
  retry_attempt(attempt);
}

void ClientRequest::handle_size_rejection(DecodeAttempt& attempt) {
  const Instance& instance = attempt.get_instance();
  undersized_ids_.insert(instance.get_id());
  const auto is_undersized = [&](const Instance& other) {
    return has_at_most_memory_of(other, instance);
  };
  for (const Instance* other : context_.decode_pool.find_instances(is_undersized)) {
    undersized_ids_.insert(other->get_id());
  }
  const std::vector<const Instance*> candidates = context_.decode_pool.find_instances(
      [&](const Instance& other) { return !undersized_ids_.contains(other.get_id()); });
  if (candidates.empty() && !is_accepted_) {
    return relay_confirmed_error(attempt, "rejected", causes::kTooLarge);
  }
  placement_.excluded_decode_ids.push_back(instance.get_id());
  if (try_redirect(attempt)) return;
  const auto has_refused = [&](const Instance* other) {
    return other->is_usable() &&
           std::ranges::count(placement_.excluded_decode_ids, other->get_id()) > 0;
  };
  std::ranges::any_of(candidates, has_refused) ? handle_overload(attempt, {})
                                               : retry_attempt(attempt);
}

// Unless the agent still answers, the error may be that of a dying engine, or of a new process at
// the same address.
void ClientRequest::relay_confirmed_error(DecodeAttempt& attempt, std::string_view outcome,
                                          const serving::Cause& cause) {
  if (!attempt.is_absent()) return attempt.get_dispatch().send_poll();
  // An API server fails every request from its engine's exception on, before the agent stops.
  if (attempt.get_response().status == 500) {
    const DecodeAttempt::ApiHealth health = attempt.probe_api();
    if (health == DecodeAttempt::ApiHealth::kUnknown) return;
    if (health == DecodeAttempt::ApiHealth::kFailed) {
      return handle_loss(attempt, "it answered with status 500, and /health failed too");
    }
  }
  response_.send_error(std::move(attempt.get_response()));
  finish_request(outcome, cause);
}

void ClientRequest::handle_loss(DecodeAttempt& attempt, const std::string& detail,
                                bool may_be_cause) {
  record_failure(attempt, detail, may_be_cause && !attempt.was_hung());
  is_accepted_ |= attempt.is_assigned();
  placement_.exclude_decode(attempt.get_instance());
  // An attempt that has run a tool, or written output that none can continue, is the only live one.
  if (!attempt.is_replaceable()) return fail_request(causes::kDecodeLost, failure_message_);
  record_prefix_hit(attempt);
  end_attempt(attempt, "lost");
  update_attempts();
}

// Other settings or rounding are no fault of the instance, and the request has not harmed it.
void ClientRequest::handle_divergence(DecodeAttempt& attempt, const std::string& detail) {
  failure_message_ = fmt::format("the stream moved to the decode instance {}, but {}",
                                 attempt.get_instance().get_listing().domain.pod, detail);
  if (!attempt.is_replaceable()) return fail_request(causes::kDiverged, failure_message_);
  placement_.record_divergence(attempt.get_instance());
  record_prefix_hit(attempt);
  end_attempt(attempt, "lost");
  update_attempts();
}

void ClientRequest::record_failure(DecodeAttempt& attempt, std::string_view detail,
                                   bool may_be_cause) {
  const Instance& instance = attempt.get_instance();
  failure_message_ =
      fmt::format("the decode instance {} failed: {}", instance.get_listing().domain.pod, detail);
  const FailureHistory::Failure failure = attempt.describe_failure();
  if (may_be_cause && !instance.get_load().is_draining()) {
    failures_.add_failure(failure);
    max_failed_run_time_ = std::max(max_failed_run_time_, attempt.get_run_time());
    // Besides, one fault can end many connections, and the last attempt must avoid them all.
    if (failures_.awaits_outages()) retry_time_ = get_time() + defaults::kSilenceTimeout;
  }
  if (failure.kind == FailureHistory::Kind::kApiError) {
    unconfirmed_errors_.emplace_back(instance.get_id(), attempt.get_dispatch().get_start_time());
  } else {
    attempt.record_error();
  }
}

bool ClientRequest::has_caused_crashes() const {
  return failures_.has_repeated_crash() &&
         std::ranges::none_of(context_.requests, [&](const RequestEntry& entry) {
           return &entry.request != this && failures_.shares_blame_with(entry.request.failures_);
         });
}

void ClientRequest::clear_earlier_failures(const DecodeAttempt& attempt, Duration min_run_time) {
  if (attempt.get_run_time() >= timeouts::kMinStableOutputTime + min_run_time) {
    failures_.clear_failures();
  }
}

Duration ClientRequest::get_default_timeout() const {
  return context_.options.default_timeout + kDefaultPrefillTimes * prefill_time_;
}

TimePoint ClientRequest::get_first_token_deadline(Duration decode_time) const {
  if (has_begun()) return get_time() + get_default_timeout();
  return deadline_ - timeouts::kDeliveryMargin - (timeout_ ? decode_time : Duration{});
}

void ClientRequest::send_keep_alive(TimePoint now) {
  if (!body_.is_streaming() || relay_.has_parsed_end()) return;
  if (!response_.has_sent_status()) {
    // The status costs later errors their own, so it waits for as long as proxies allow. An
    // engine's comment shows that its operator has set a shorter interval.
    const bool is_due = now - arrival_time_ >= timeouts::kMaxStatusDelay ||
                        has_attempt(&DecodeAttempt::has_keep_alive_comment);
    if (!is_due || !(is_accepted_ || has_attempt(&DecodeAttempt::is_admitted))) return;
  }
  entry_->client_silence = {};
  response_.write_comment();
  lend_stream();
}

void ClientRequest::refuse_without_route() {
  if (const auto full = placement_.select_decode(nullptr, /*accepts_full=*/true)) {
    const Instance& instance = context_.decode_pool.get_instance(full->instance_id);
    return refuse_request(find_decode_shortage("streams", instance.get_load()), {});
  }
  send_error(context_.decode_pool.create_unavailable_error(), "refused", causes::kNoDecodeInstance);
}

bool ClientRequest::is_timeout_too_short(Duration min_response_time) const {
  return timeout_.value_or(Duration::max()) < get_min_timeout(min_response_time);
}

void ClientRequest::reject_timeout(Duration min_response_time) {
  send_error({400, "timeout_too_short", http::kTimeoutHeader,
              fmt::format("{} is {}, but this request needs at least {} ms", http::kTimeoutHeader,
                          net::to_milliseconds(timeout_.value()),
                          net::to_milliseconds(get_min_timeout(min_response_time)) + 1)},
             "rejected", causes::kTimeoutTooShort);
}

void ClientRequest::refuse_request(const serving::Cause& cause, Duration retry_delay,
                                   Duration min_response_time) {
  KVHANDOFF_ASSERT(!is_accepted_);
  // No retry would succeed. The shortest timeouts can expire before an engine has reported.
  if (is_timeout_too_short(min_response_time)) return reject_timeout(min_response_time);
  if (!is_retry_) context_.scaling.record_refusal();
  context_.admission.record_refusal(get_time());
  const serving::Cause& shortage =
      context_.adapter_shortages.record_refusal(get_time(), context_.decode_pool, body_.get_model())
          ? causes::kDecodeAdapters
          : cause;
  send_error(create_overload_error(shortage, retry_delay), "refused", shortage);
}

void ClientRequest::fail_request(const serving::Cause& cause, const std::string& message) {
  send_error({503, "generation_failed", "", message}, "failed", cause);
}

void ClientRequest::send_error(const http::RequestError& error, std::string_view outcome,
                               const serving::Cause& cause) {
  response_.send_error(has_attempt(&DecodeAttempt::may_have_side_effects)
                           ? create_response_without_retry(error)
                           : error.to_response());
  finish_request(outcome, cause);
}

void ClientRequest::finish_request(std::string_view outcome, const serving::Cause& cause) {
  KVHANDOFF_ASSERT(!is_finished_);
  is_finished_ = true;
  if (DecodeAttempt* attempt = get_newest_attempt(); attempt != nullptr && body_.is_streaming()) {
    recorder_.record_output(attempt->get_parser().count_output_tokens());
  }
  context_.history_replicator.record_request_end(scope_);
  computed_prefix_.reset();
  attempts_.clear();
  recovery_entry_.unlink();
  update_entry();
  if (held_position_) context_.held_requests.erase(*std::exchange(held_position_, std::nullopt));
  context_.requests.erase(entry_);
  recorder_.finish_request(outcome, cause.name);
  Event event{.name = "finish",
              .time = get_time(),
              .request_id = request_id_,
              .reason = outcome,
              .detail = std::string(cause.name)};
  if (handoff_sequence_.get_last_number() > 0) event.attempt = handoff_sequence_.get_last_number();
  context_.options.on_event(event);
}

}  // namespace kvhandoff::gateway
