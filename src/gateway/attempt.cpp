#include "gateway/attempt.h"

#include "library/net/units.h"

namespace kvhandoff::gateway {
namespace {

using agent::FallbackCause;
using agent::SkipReason;
using net::from_microseconds;
using net::to_microseconds;

/// Each rescue adds this to the attempt number, which keeps it apart from those of dispatches.
constexpr std::uint32_t kSecondAttemptOffset = 10'000;
/// How often one attempt is placed again before its assignment, and how many second attempts
/// follow.
constexpr std::uint32_t kMaxReplacementCount = 2;
constexpr std::uint32_t kMaxSecondAttemptCount = 2;

policy::Choice to_choice(const Instance& instance, const proto::Report::Arrived& arrived) {
  return {.instance_id = instance.get_id(),
          .cached_share = static_cast<double>(arrived.cached_tokens()) /
                          std::max(static_cast<double>(arrived.prompt_tokens()), 1.0),
          .wait = from_microseconds(arrived.wait_us()),
          .service_time = from_microseconds(arrived.service_us())};
}

std::size_t count_uncached_tokens(const proto::Report::Arrived& arrived) {
  return arrived.prompt_tokens() - std::min(arrived.cached_tokens(), arrived.prompt_tokens());
}

/// Whether `cause` counts against the prefill instance, so that another one may do better.
bool is_source_failure(const FallbackCause& cause) {
  const auto* reason = std::get_if<FallbackReason>(&cause);
  return reason != nullptr && *reason != FallbackReason::kNoLease;
}

/// Whether the exit of the prefill instance's engine can give `cause`.
bool may_be_crash(const FallbackCause& cause) {
  const auto* reason = std::get_if<FallbackReason>(&cause);
  return reason != nullptr &&
         (*reason == FallbackReason::kConnectionFailed || *reason == FallbackReason::kPodDead ||
          *reason == FallbackReason::kOfferUnavailable);
}

}  // namespace

Attempt::Handoff::Handoff(Attempt& attempt, const policy::Choice& choice,
                          std::uint32_t attempt_number)
    : dispatch(attempt.context_.runtime, attempt.context_.prefill_pool,
               attempt.request_.placement.demand, choice,
               std::bind_front(&Attempt::handle_prefill_report, &attempt)),
      progress(attempt.get_time(), choice, attempt.context_.projection_delay),
      number(attempt_number),
      start_index(attempt.context_.rescue_policy.get_outcome_count()),
      domain(dispatch.get_instance().get_listing().domain),
      key(agent::generate_handoff_key(attempt.context_.runtime)) {}

Attempt::Attempt(Request& request, std::function<void(Duration)> on_overload)
    : request_(request),
      context_(request.context),
      on_overload_(std::move(on_overload)),
      number_(++request.attempt_count),
      predicted_end_(get_time()) {}

void Attempt::start_handoff(const policy::Choice& choice) {
  Handoff& handoff =
      handoff_.emplace(*this, choice, number_ + rescue_count_ * kSecondAttemptOffset);
  if (request_.first_pod.empty()) request_.first_pod = handoff.domain.pod;
  predict_end(handoff.dispatch, choice.get_total_time());
  emit_proxy_event(rescue_count_ == 0 ? "dispatch" : "second_attempt");
  const bool is_urgent = request_.placement.demand.is_urgent;
  proto::Dispatch message;
  message.set_request_id(request_.id);
  message.set_attempt(handoff.number);
  message.set_key(handoff.key);
  message.set_is_urgent(is_urgent);
  message.set_keeps_order(request_.placement.keeps_order());
  message.set_max_wait_us(to_microseconds(is_urgent ? Duration::max() : request_.max_wait));
  message.set_max_delay_us(
      to_microseconds((request_.first_token_deadline - handoff.progress.get_compute_end()) / 4));
  handoff.dispatch.send_request(
      request_.body.create_prefill_request(handoff.dispatch.encode_message(std::move(message))),
      [this] { handle_prefill_response(); });
}

void Attempt::set_decode(Dispatch& decode) {
  decode_ = &decode;
  local_choice_.reset();
  is_assigned_ = false;
  emit_dispatch_event();
}

const Instance* Attempt::get_prefill_instance() const {
  return handoff_ ? &handoff_->dispatch.get_instance() : nullptr;
}

void Attempt::handle_prefill_report(const proto::Report* report) {
  // An agent cancels the offers of a connection that has ended, and the load then says so.
  if (report == nullptr) {
    if (awaits_prefill()) rescue_request(FallbackReason::kConnectionFailed);
    return;
  }
  if (report->has_refused()) {
    return handle_prefill_refusal(from_microseconds(report->refused().retry_us()));
  }
  // The answer may have waited for a pause of this gateway, so it dates from its poll.
  if (const auto poll_time = std::exchange(handoff_->poll_time, {});
      poll_time && report->has_absent()) {
    const Instance& instance = handoff_->dispatch.get_instance();
    handoff_->progress.record_absence(*poll_time -
                                      from_microseconds(instance.get_load().step_age_us()));
  }
  handoff_->progress.record_prefill_report(get_time(), *report);
  report->has_arrived() ? handle_prefill_arrival(report->arrived()) : rescue_if_slow();
}

void Attempt::handle_prefill_arrival(const proto::Report::Arrived& arrived) {
  Placement& placement = request_.placement;
  placement.demand.token_count = arrived.prompt_tokens();
  // Another gateway may have chosen the same instance, or its cache may have lost the prefix.
  const policy::Choice actual = to_choice(handoff_->dispatch.get_instance(), arrived);
  const Duration margin = 2 * timeouts::kMaxQueueDrift;
  if (rescue_count_ == 0 && !is_assigned_ && !is_proxied() &&
      replacement_count_ < kMaxReplacementCount && actual.get_total_time() > margin) {
    const bool is_slow = has_slow_device();
    Placement others = placement;
    others.demand.is_urgent |= is_slow;
    others.excluded_prefill_ids.push_back(actual.instance_id);
    if (is_slow) others.excluded_hosts.push_back(handoff_->domain.host);
    const std::optional<policy::Choice> other = others.select_prefill();
    if (other &&
        other->get_total_time() + other->service_time / 2 + margin < actual.get_total_time()) {
      if (is_slow) handoff_->dispatch.record_result(Outcome::kSlowDevice);
      placement.demand.is_urgent = others.demand.is_urgent;
      return replace_handoff(*other);
    }
  }
  handoff_->dispatch.publish_prefixes(request_.body.get_prefixes(), count_uncached_tokens(arrived));
  if (!is_assigned_) send_assignment();
}

void Attempt::handle_prefill_refusal(Duration wait) {
  if (request_.placement.demand.is_urgent || is_assigned_ || is_proxied()) {
    return rescue_request(SkipReason::kPrefillRefused);
  }
  request_.placement.excluded_prefill_ids.push_back(handoff_->dispatch.get_instance().get_id());
  const std::optional<policy::Choice> other = request_.placement.select_prefill();
  if (other && other->published_wait <= request_.max_wait &&
      replacement_count_ < kMaxReplacementCount) {
    return replace_handoff(*other);
  }
  const auto on_overload = on_overload_;
  on_overload(wait);
}

void Attempt::handle_prefill_response() {
  http::Exchange& exchange = handoff_->dispatch.get_exchange();
  if (!awaits_prefill()) return;
  if (!exchange.get_error().empty()) return rescue_request(FallbackReason::kConnectionFailed);
  const unsigned status = exchange.get_response().status;
  // The decode instance repeats a client error, unless the cause is this instance.
  if (is_proxied() && exchange.is_complete() && status < 500) {
    if (status != 200) return rescue_request(SkipReason::kPrefillRefused);
    record_delivery();
    request_.on_prefill_end(&exchange.get_response());
    return handoff_.reset();
  }
  // The agent reports a success or a refusal itself.
  if (!exchange.is_complete() || status == 200 || status == 429) return;
  if (status == 413 || handoff_->dispatch.get_instance().remove_unloaded_adapter(
                           request_.body.get_model(), exchange.get_response())) {
    return rescue_request(SkipReason::kPrefillRefused);
  }
  if (local_choice_) {
    handoff_->dispatch.record_result(Outcome::kError);
  } else {
    unconfirmed_errors_.emplace_back(handoff_->dispatch.get_instance().get_id(),
                                     handoff_->dispatch.get_start_time());
  }
  if (status == 500) count_possible_crash();
  switch_source(SkipReason::kPrefillRefused, select_second_attempt());
}

void Attempt::check_handoff(bool sends_poll) {
  if (!awaits_prefill()) return;
  Dispatch& dispatch = handoff_->dispatch;
  const Instance& instance = dispatch.get_instance();
  handoff_->progress.record_absence(
      std::min(dispatch.get_start_time() + instance.get_silence(), get_time()));
  const Duration api_delay = handoff_->progress.is_computed()
                                 ? get_time() - handoff_->progress.get_compute_end()
                                 : handoff_->progress.get_arrival_delay();
  if (instance.is_silent()) {
    rescue_request(FallbackReason::kSilent);
  } else if (instance.get_listing().is_stalled ||
             api_delay > context_.handoff_tolerance + timeouts::kApiStallTimeout) {
    rescue_request(FallbackReason::kStalled);
  } else if (sends_poll &&
             get_time() - dispatch.get_start_time() >= timeouts::kGatewayTickInterval) {
    dispatch.send_poll();
    handoff_->poll_time = handoff_->poll_time.value_or(get_time());
    rescue_if_slow();
  }
}

void Attempt::handle_decode_report(const proto::Report& report) {
  if (report.has_arrived()) return handle_decode_arrival(report.arrived());
  if (!handoff_ || !is_assigned_) return;
  if (report.has_handoff_ended()) {
    handle_handoff_end(report.handoff_ended());
  } else if (report.first_token().used_transfer() &&
             report.first_token().attempt() == handoff_->number) {
    // Otherwise an earlier handoff has won the race with this one's assignment.
    record_delivery();
  } else if (report.has_running()) {
    handoff_->progress.record_no_load(get_time());
  } else if (report.loading().attempt() == handoff_->number) {
    handoff_->progress.record_load(
        get_time(), report.loading(), request_.placement.estimate_delivery_time(),
        context_.link_jitter.estimate_allowance(get_time(), handoff_->domain.host));
    rescue_if_slow();
  }
}

void Attempt::handle_decode_arrival(const proto::Report::Arrived& arrived) {
  Placement& placement = request_.placement;
  placement.demand.token_count = arrived.prompt_tokens();
  local_choice_ = to_choice(decode_->get_instance(), arrived);
  decode_arrival_time_ = get_time();
  decode_cached_tokens_ = arrived.cached_tokens();
  decode_->publish_prefixes(request_.body.get_prefixes(), count_uncached_tokens(arrived));
  for (const auto& [instance_id, start_time] : std::exchange(unconfirmed_errors_, {})) {
    context_.prefill_pool.record_result(instance_id, start_time, Outcome::kError);
  }
  if (handoff_ || fallback_) return send_assignment();

  // The decode instance was asked first.
  const std::optional<policy::Choice> remote =
      request_.body.is_transferable() ? placement.select_prefill() : std::nullopt;
  if (!remote) {
    drop_handoff(request_.body.is_transferable() ? SkipReason::kNoPod
                                                 : SkipReason::kNotTransferable);
  } else if (placement.prefers_local(decode_->get_instance(), *local_choice_, *remote)) {
    drop_handoff(SkipReason::kShortPrefill);
  } else {
    start_handoff(*remote);
    emit_dispatch_event();
  }
  send_assignment();
}

void Attempt::handle_handoff_end(const proto::Report::HandoffEnded& ended) {
  const FallbackCause cause = agent::decode_cause(ended.cause());
  const bool is_current = ended.attempt() == handoff_->number;
  if (is_current && is_source_failure(cause)) record_link_failure();
  if (ended.is_local()) {
    if (is_current && is_source_failure(cause)) handoff_->dispatch.record_result(Outcome::kError);
    if (is_current && may_be_crash(cause)) count_possible_crash();
    drop_handoff(cause);
    predict_end(*decode_, get_local_choice().get_total_time());
  } else if (is_current) {
    rescue_request(cause);
  }
}

void Attempt::record_delivery() {
  const TimePoint now = get_time();
  const HandoffProgress& progress = handoff_->progress;
  request_.prefill_cached_tokens = progress.get_cached_token_count();
  handoff_->dispatch.end_prefill();
  // Most handoffs of a lossy host are in time, but each of them risks a long delay.
  handoff_->dispatch.record_result(
      handoff_->dispatch.get_instance().get_load().is_lossy()
          ? Outcome::kReportedFault
          : progress.assess_delivery(context_.handoff_tolerance / 2,
                                     context_.prefill_pool.get_selector().get_typical_unit_time()));
  context_.rescue_policy.record_delivery(progress.get_lost_time());
  context_.link_jitter.record_delivery(now, handoff_->domain.host, progress.get_max_link_delay());
  // The limit keeps one slow link from raising the figure by which it is judged.
  const Duration max_time =
      2 * request_.placement.estimate_delivery_time() + timeouts::kPollInterval;
  context_.delivery_cost.add_sample(
      now, static_cast<double>(request_.placement.demand.token_count),
      std::min(now - std::max(progress.get_compute_end(), assignment_time_), max_time));
}

void Attempt::record_link_failure() const {
  context_.failed_links.record_failure(get_time(), handoff_->domain.pod,
                                       decode_->get_instance().get_id());
}

void Attempt::count_possible_crash() {
  // An engine can crash before its agent has reported the request's arrival.
  if (!handoff_->dispatch.get_exchange().is_refused() && !handoff_->progress.is_computed()) {
    ++request_.placement.prefill_crash_count;
  }
}

bool Attempt::has_slow_device() const {
  return context_.prefill_pool.has_slow_device(handoff_->dispatch.get_instance());
}

void Attempt::replace_handoff(const policy::Choice& choice) {
  ++replacement_count_;
  if (request_.attempt_count == replacement_count_) request_.first_pod.clear();
  number_ = ++request_.attempt_count;
  start_handoff(choice);
  emit_dispatch_event();
}

void Attempt::rescue_request(const FallbackCause& cause) {
  if (!is_source_failure(cause)) return switch_source(cause, std::nullopt);
  handoff_->dispatch.record_result(Outcome::kError);
  if (may_be_crash(cause)) count_possible_crash();
  switch_source(cause, select_second_attempt());
}

void Attempt::rescue_if_slow() {
  const Instance& instance = handoff_->dispatch.get_instance();
  policy::HandoffForecast forecast = handoff_->progress.get_forecast(
      get_time(), instance.get_silence(), from_microseconds(instance.get_load().step_delay_us()));
  forecast.is_suspect = forecast.lost_time > Duration::zero() &&
                        context_.prefill_pool.get_selector().is_suspect(handoff_->domain);
  forecast.host = handoff_->domain.host;
  forecast.start_index = handoff_->start_index;
  if (context_.rescue_policy.is_late(forecast) && !std::exchange(handoff_->was_late, true)) {
    context_.rescue_policy.record_late_handoff(forecast);
  }
  if ((!local_choice_ && !is_proxied()) || !context_.rescue_policy.may_rescue(forecast)) return;
  // Near the deadline any rescue becomes local prefill, which must not be too late itself.
  if (local_choice_ &&
      get_time() + get_local_choice().get_total_time() > request_.first_token_deadline) {
    return;
  }
  // When every link is slow, each rescue wastes what its link has carried so far.
  if (context_.prefill_pool.get_selector().are_most_failing()) return;
  const std::optional<policy::Choice> choice = select_second_attempt();
  if (!choice && is_proxied()) return;
  const Duration alternative_time =
      choice ? choice->get_total_time() + request_.placement.estimate_delivery_time()
             : get_local_choice().get_total_time();
  if (!context_.rescue_policy.try_rescue(forecast, alternative_time)) return;
  // A long prompt also gains by leaving a device whose speed is within the healthy range.
  const Outcome device_outcome = has_slow_device() ? Outcome::kSlowDevice : Outcome::kInconclusive;
  const bool is_device_cause = 2 * handoff_->progress.get_device_delay() > forecast.lost_time;
  handoff_->dispatch.record_result(is_device_cause ? device_outcome : Outcome::kError);
  if (!is_device_cause && is_assigned_) record_link_failure();
  switch_source(FallbackReason::kSlow, choice);
}

std::optional<policy::Choice> Attempt::select_second_attempt() const {
  if (context_.is_baseline || rescue_count_ >= kMaxSecondAttemptCount) return std::nullopt;
  Placement placement = request_.placement;
  placement.demand.is_urgent = true;
  placement.excluded_hosts.push_back(handoff_->domain.host);
  const std::optional<policy::Choice> choice = placement.select_prefill();
  if (!choice || !local_choice_) return choice;
  // Local prefill also delays the running streams, so it must be faster by a part of its length.
  const policy::Choice local = get_local_choice();
  const Duration remote_time =
      choice->get_total_time() + placement.estimate_delivery_time() + timeouts::kPollInterval;
  return local.get_total_time() + local.service_time * 3 / 4 < remote_time ? std::nullopt : choice;
}

void Attempt::switch_source(const FallbackCause& cause,
                            const std::optional<policy::Choice>& choice) {
  // Once a load has started, its decode instance reports the pod. But it does not count its own
  // pauses as silence, so this switch can end the load before that report.
  if (!handoff_->progress.has_arrived() ||
      handoff_->progress.get_link_silence() > 2 * timeouts::kPingInterval) {
    context_.watcher.report_pod(handoff_->domain.pod);
  }
  request_.placement.excluded_hosts.push_back(handoff_->domain.host);
  request_.placement.demand.is_urgent = true;
  ++rescue_count_;
  emit_proxy_event("fallback", agent::to_string(cause));
  drop_handoff(cause);
  if (choice) start_handoff(*choice);
  if (!choice && is_proxied()) request_.on_prefill_end(nullptr);
  send_assignment();
}

void Attempt::drop_handoff(const FallbackCause& cause) {
  if (!fallback_ || is_assigned_) {
    proto::Assignment::Fallback& fallback = fallback_.emplace();
    fallback.set_attempt(handoff_ ? handoff_->number : number_);
    fallback.set_cause(agent::encode_cause(cause));
    if (handoff_) {
      fallback.set_host(handoff_->domain.host);
      fallback.set_pod(handoff_->domain.pod);
    }
  }
  handoff_.reset();
}

void Attempt::send_assignment() {
  if (!local_choice_ || (handoff_ && !handoff_->progress.has_arrived() && !fallback_)) return;
  const TimePoint now = get_time();
  is_assigned_ = true;
  assignment_time_ = now;
  proto::Assignment& assignment = decode_->add_assignment();
  assignment.set_first_token_timeout_us(to_microseconds(get_first_token_timeout()));
  if (fallback_) *assignment.mutable_fallback() = *fallback_;
  if (!handoff_) {
    const policy::Choice local = get_local_choice();
    predict_end(*decode_, local.get_total_time());
    return context_.decode_pool.get_selector().add_wait(now, local.instance_id, local.service_time);
  }
  handoff_->progress.record_no_load(now);
  const Duration remaining_time = std::max(now, handoff_->progress.get_compute_end()) - now;
  predict_end(handoff_->dispatch, remaining_time);
  assignment.set_attempt(handoff_->number);
  proto::Assignment::Handoff& message = *assignment.mutable_handoff();
  message.set_key(handoff_->key);
  *message.mutable_sources() = handoff_->dispatch.get_instance().get_hello().sources();
  message.set_wait_us(to_microseconds(remaining_time - handoff_->progress.get_service_time()));
  message.set_remaining_us(to_microseconds(remaining_time));
}

Duration Attempt::get_first_token_timeout() const {
  const Duration timeout = request_.first_token_deadline - decode_arrival_time_;
  // A handoff may still be in time. Without a deadline, its fallback delays no other request.
  return request_.is_late && handoff_ ? Duration::max() : timeout;
}

void Attempt::predict_end(const Dispatch& dispatch, Duration remaining_time) {
  const proto::AgentMessage::Load& load = dispatch.get_instance().get_load();
  const double speed = load.unit_seconds() > load.base_unit_seconds()
                           ? load.base_unit_seconds() / load.unit_seconds()
                           : 1;
  predicted_end_ = get_time() + policy::estimate_time(speed, remaining_time);
}

policy::Choice Attempt::get_local_choice() const {
  policy::Choice choice = local_choice_.value();
  choice.wait = context_.decode_pool.get_selector().get_wait(get_time(), choice.instance_id);
  return choice;
}

void Attempt::emit_proxy_event(std::string_view name, std::string_view reason) const {
  if (!is_proxied()) return;
  context_.options.on_event({.name = name,
                             .time = get_time(),
                             .request_id = request_.id,
                             .attempt = handoff_->number,
                             .domain = handoff_->domain,
                             .reason = reason});
}

void Attempt::emit_dispatch_event() const {
  Event event{.name = "dispatch",
              .time = get_time(),
              .request_id = request_.id,
              .attempt = number_,
              .peer = decode_->get_instance().get_listing().domain.pod};
  if (handoff_ && handoff_->number == number_) {
    event.domain = handoff_->domain;
    const auto& endpoints = handoff_->dispatch.get_instance().get_hello().sources().endpoints();
    if (endpoints.size() == 1) event.rank = endpoints[0].rank();
  }
  context_.options.on_event(event);
}

}  // namespace kvhandoff::gateway
