#include "gateway/handoff.h"

#include "gateway/classify_response.h"
#include "library/net/units.h"

namespace kvhandoff::gateway {
namespace {

using agent::FallbackCause;
using agent::SkipReason;
using net::from_microseconds;
using net::to_microseconds;

/// Each rescue adds this to the handoff number, which keeps it apart from those of dispatches.
constexpr std::uint32_t kRescueNumberOffset = 10'000;
/// How often a prefill that has not failed is placed again, both before and after its assignment,
/// and how many rescues follow failures.
constexpr std::uint32_t kMaxReplacementCount = 2;
constexpr std::uint32_t kMaxRescueCount = 2;
/// The first limit for an urgent prefill whose instance reports a queue. After a large loss, all
/// gateways compete for the same idle instances. See journal/fault-goodput-misses.md.
constexpr std::uint32_t kMaxUrgentReplacementCount = 4;
/// A prefill that has not failed is replaced only by a plan that is this much sooner.
constexpr Duration kMinGain = 2 * timeouts::kMaxQueueDrift;

policy::Choice to_choice(const Instance& instance, const proto::Report::Arrived& arrived) {
  return {.instance_id = instance.get_id(),
          .cached_share = static_cast<double>(arrived.cached_tokens()) /
                          std::max(static_cast<double>(arrived.prompt_tokens()), 1.0),
          .wait = from_microseconds(arrived.wait_us()),
          .service_time = from_microseconds(arrived.service_us())};
}

std::uint64_t get_validation_digest(const Dispatch& dispatch) {
  return dispatch.get_instance().get_hello().limits().validation_digest();
}

/// Whether `cause` counts against the prefill instance, so that another one may do better.
bool is_source_failure(const FallbackCause& cause) {
  const auto* reason = std::get_if<FallbackReason>(&cause);
  return reason != nullptr && *reason != FallbackReason::kNoLease &&
         *reason != FallbackReason::kConsumerStalled;
}

/// Whether the exit of the prefill instance's engine can give `cause`.
bool may_be_crash(const FallbackCause& cause) {
  const auto* reason = std::get_if<FallbackReason>(&cause);
  return reason != nullptr &&
         (*reason == FallbackReason::kConnectionFailed || *reason == FallbackReason::kPodDead ||
          *reason == FallbackReason::kOfferUnavailable);
}

}  // namespace

Handoff::Prefill::Prefill(Handoff& handoff, const policy::Choice& choice,
                          std::uint32_t handoff_number)
    : dispatch(handoff.context_.runtime, handoff.context_.prefill_pool,
               handoff.request_.placement.demand, choice,
               std::bind_front(&Handoff::handle_prefill_report, &handoff)),
      history(handoff.request_, handoff.hits_, dispatch, choice, handoff_number),
      progress(handoff.get_time(), choice, handoff.context_.projection_delay),
      number(handoff_number),
      eviction_time(choice.eviction_time),
      start_index(handoff.context_.rescue_policy.get_outcome_count()),
      domain(dispatch.get_instance().get_listing().domain),
      key(agent::generate_handoff_key(handoff.context_.runtime)) {}

Handoff::Handoff(const RequestScope& request, Options options)
    : request_(request),
      context_(request.context),
      options_(std::move(options)),
      number_(request.handoffs.allocate_number()),
      predicted_end_(get_time()) {}

void Handoff::start_prefill(const policy::Choice& choice) {
  Prefill& prefill = prefill_.emplace(*this, choice, number_ + rescue_count_ * kRescueNumberOffset);
  request_.handoffs.record_pod(prefill.domain.pod);
  predict_end(prefill.dispatch, choice.get_total_time());
  emit_proxy_event(rescue_count_ == 0 ? "dispatch" : "second_attempt");
  const bool is_urgent = request_.placement.demand.is_urgent;
  proto::Dispatch message;
  message.set_request_id(request_.id);
  message.set_attempt(prefill.number);
  message.set_key(prefill.key);
  message.set_is_urgent(is_urgent);
  message.set_unit_seconds(context_.prefill_pool.get_selector().get_typical_unit_time().count());
  message.set_keeps_order(request_.placement.keeps_order());
  message.set_max_wait_us(
      std::max<std::uint64_t>(to_microseconds(is_urgent ? Duration::max() : options_.max_wait), 1));
  // Cached turns wait behind a long prompt once they have used its share of this slack.
  const Duration slack = options_.first_token_deadline - prefill.progress.get_compute_end();
  message.set_max_delay_us(
      to_microseconds(slack / (context_.prefill_pool.has_prefix_caches() ? 2 : 4)));
  if (decode_ != nullptr) prefill.history.set_decode(*decode_);
  if (local_choice_) prefill.history.record_decode_arrival(decode_arrival_);
  prefill.history.prepare_dispatch(message);
  prefill.dispatch.start_record(request_.recorder, message);
  prefill.dispatch.send_request(
      request_.body.create_prefill_request(prefill.dispatch.encode_message(std::move(message))),
      [this] { handle_prefill_response(); });
  // The instance may have failed together with the previous one.
  if (rescue_count_ > 0) context_.prefill_pool.get_instance(choice.instance_id).send_poll();
}

void Handoff::set_decode(Dispatch& decode) {
  decode_ = &decode;
  local_choice_.reset();
  is_assigned_ = false;
  // Local prefill was planned for the cache and the queue of the previous decode instance.
  for (const SkipReason reason : {SkipReason::kShortPrefill, SkipReason::kNoHistory}) {
    if (prefill_ || !fallback_ || fallback_->cause() != agent::encode_cause(reason)) continue;
    // The prefill that was left has used the number.
    if (!fallback_->pod().empty()) number_ = request_.handoffs.allocate_number();
    fallback_.reset();
  }
  if (prefill_) prefill_->history.set_decode(decode);
  emit_dispatch_event();
}

const Instance* Handoff::get_prefill_instance() const {
  return prefill_ ? &prefill_->dispatch.get_instance() : nullptr;
}

void Handoff::handle_prefill_report(const proto::Report* report) {
  // An agent cancels the offers of a connection that has ended, and the load then says so.
  if (report == nullptr) {
    if (awaits_prefill()) rescue_request(FallbackReason::kConnectionFailed);
    return;
  }
  if (report->has_refused()) {
    return handle_prefill_refusal(from_microseconds(report->refused().retry_us()));
  }
  // The engine has aborted the request. Before its plan there is no load whose failure shows that.
  if (report->has_absent() && prefill_->progress.has_arrived() && prefill_->history.awaits_plan()) {
    return switch_source(SkipReason::kPrefillRefused, select_rescue_prefill());
  }
  if (report->has_phase()) {
    record_phase(*report);
    prefill_->progress.record_own_time(get_time() -
                                       from_microseconds(report->phase().overdue_us()));
  }
  // The answer may have waited for a pause of this gateway, so it dates from its poll.
  if (const auto poll_time = std::exchange(prefill_->poll_time, {});
      poll_time && report->has_absent()) {
    const Instance& instance = prefill_->dispatch.get_instance();
    prefill_->progress.record_absence(*poll_time - instance.get_upload_allowance() -
                                      from_microseconds(instance.get_load().step_age_us()));
  }
  prefill_->progress.record_prefill_report(get_time(), *report);
  // An overdue request indicates an unseen bottleneck, and gets all new requests held.
  if (report->has_computing()) {
    const Duration time = from_microseconds(report->computing().overtaken_us());
    predicted_end_ += time - std::exchange(prefill_->overtaken_time, time);
  }
  if (report->has_computing() && is_assigned_ &&
      get_time() - assignment_time_ >= policy::AdmissionController::kProgressTime &&
      !std::exchange(has_recorded_progress_, true)) {
    context_.admission.record_progress(prefill_->progress.get_compute_end() - predicted_end_);
  }
  if (report->has_arrived()) {
    prefill_->arrival = report->arrived();
    request_.placement.demand.token_count = report->arrived().prompt_tokens();
    hits_[get_prefill_instance()] = report->arrived().cached_tokens();
    // A rescue is assigned before it arrives, and a first prefill afterwards.
    if (is_assigned_ == (rescue_count_ > 0) && try_leave_prefill(SkipReason::kPrefillRefused))
      return;
  }
  prefill_->history.record_prefill_report(*report);
  if (report->has_planned() || (report->has_arrived() && !prefill_->history.awaits_plan())) {
    handle_prefill_start(report->planned().is_loading());
  } else if (report->history_ended().has_cause()) {
    handle_history_failure();
  } else if (report->has_history_ended() && request_.placement.demand.is_urgent) {
    // The engine may have queued steps of other prompts during the load.
    try_leave_prefill(SkipReason::kPrefillRefused);
  } else if (!report->has_arrived()) {
    cancel_slow_history();
    rescue_if_slow();
  }
}

void Handoff::handle_prefill_start(bool is_loading) {
  // The plan may have found less of the history than the instance expected at the arrival.
  const Duration expected_time = from_microseconds(prefill_->arrival.service_us());
  const bool lacks_history = prefill_->progress.get_service_time() > expected_time + kMinGain ||
                             prefill_->history.is_history_missing();
  if (lacks_history && try_leave_prefill(SkipReason::kNoHistory)) return;
  proto::Report::Arrived forecast = prefill_->arrival;
  forecast.set_wait_us(to_microseconds(get_prefill_choice().wait));
  forecast.set_service_us(to_microseconds(get_prefill_choice().service_time));
  prefill_->dispatch.publish_prefixes(request_.body.get_prefixes(), forecast, is_loading);
  if (!is_assigned_) send_assignment();
}

void Handoff::handle_history_failure() {
  if (try_leave_prefill(SkipReason::kNoHistory)) return;
  predict_end(prefill_->dispatch, get_prefill_choice().get_total_time());
}

bool Handoff::try_leave_prefill(SkipReason reason, bool is_silent) {
  policy::Choice best = get_prefill_choice();
  if (is_silent) best.wait += policy::kSuspectCost;
  if (is_proxied() || best.get_total_time() <= kMinGain) return false;
  best.wait -= kMinGain;
  const bool is_slow = has_slow_device();
  Placement others = create_placement();
  others.demand.is_urgent |= is_slow || is_silent || is_assigned_;
  others.excluded_prefill_ids.push_back(best.instance_id);
  if (is_slow) others.excluded_hosts.push_back(prefill_->domain.host);
  const bool was_urgent = request_.placement.demand.is_urgent;
  const bool can_replace =
      (is_assigned_ ? move_count_ : replacement_count_) <
      (was_urgent && !is_silent ? kMaxUrgentReplacementCount : kMaxReplacementCount);
  std::optional<policy::Choice> other = can_replace ? others.select_prefill() : std::nullopt;
  // Until its plan, the instance can expect to load what any other one would.
  const bool awaits_plan = prefill_->history.awaits_plan() && !is_silent;
  if (other && awaits_plan && !is_slow) {
    best.service_time = std::min(best.service_time, other->service_time);
    best.wait += prefill_->eviction_time;
  }
  // One late step raises an instance's estimate by up to a quarter, which is no reason to leave it.
  if (other && was_urgent &&
      std::max(other->cached_share, other->history_share) <= best.cached_share) {
    best.service_time =
        std::clamp(other->service_time, best.service_time * 4 / 5, best.service_time);
  }
  // An urgent request counts only its own time. A rescue may also use the reserve of its decode
  // instance.
  if (other && other->get_total_time() + other->eviction_time +
                       (was_urgent || is_silent ? Duration{} : other->service_time / 2) >=
                   best.get_total_time()) {
    other.reset();
  }
  const bool is_local =
      local_choice_ && !awaits_plan &&
      (rescue_count_ > 0 || (decode_arrival_.cached_tokens() > prefill_->arrival.cached_tokens() &&
                             has_history(*local_choice_))) &&
      !others.select_route({get_local_choice(), other.value_or(best)}, /*has_request=*/true)
           .prefill;
  if (!is_local && !other) return false;
  if (is_slow || is_silent) {
    prefill_->dispatch.record_result(is_slow ? Outcome::kSlowDevice : Outcome::kLate);
  }
  request_.placement.demand.is_urgent = others.demand.is_urgent;
  if (is_assigned_) {
    ++move_count_;
    start_rescue(reason, is_local ? std::nullopt : other);
  } else if (is_local) {
    drop_prefill(SkipReason::kShortPrefill);
    send_assignment();
  } else {
    // An instance has accepted the request, so an estimate that proves wrong must not get it
    // refused. The index also lists prefixes that are still being computed.
    options_.max_wait = Duration::max();
    replace_prefill(*other);
  }
  return true;
}

void Handoff::handle_prefill_refusal(Duration wait) {
  if (request_.placement.demand.is_urgent || is_assigned_ || is_proxied()) {
    return rescue_request(SkipReason::kPrefillRefused);
  }
  request_.placement.excluded_prefill_ids.push_back(prefill_->dispatch.get_instance().get_id());
  const std::optional<policy::Choice> other = create_placement().select_prefill();
  if (other && other->get_net_wait() <= options_.max_wait &&
      replacement_count_ < kMaxReplacementCount) {
    return replace_prefill(*other);
  }
  const auto on_overload = options_.on_overload;
  on_overload(wait);
}

void Handoff::handle_prefill_rejection() {
  request_.placement.record_rejection(prefill_->dispatch.get_instance());
  const bool is_first = rescue_count_ == 0 && !is_assigned_;
  const bool can_replace = is_first ? replacement_count_ < kMaxReplacementCount
                                    : rescue_count_ - move_count_ < kMaxRescueCount;
  const auto other = can_replace ? create_placement().select_prefill() : std::nullopt;
  if (other && is_first) return replace_prefill(*other);
  start_rescue(SkipReason::kPrefillRefused, other);
}

void Handoff::handle_prefill_response() {
  http::Exchange& exchange = prefill_->dispatch.get_exchange();
  if (!awaits_prefill()) return;
  if (!exchange.get_error().empty()) return rescue_request(FallbackReason::kConnectionFailed);
  const unsigned status = exchange.get_response().status;
  // The decode instance repeats a client error, unless the cause is this instance.
  if (is_proxied() && exchange.is_complete() && status < 500) {
    if (status != 200) return rescue_request(SkipReason::kPrefillRefused);
    record_delivery();
    options_.on_prefill_end(&exchange.get_response());
    return prefill_.reset();
  }
  // The agent reports a success or a refusal itself.
  if (!exchange.is_complete() || status == 200 || status == 429) return;
  if (status == 413 || prefill_->dispatch.get_instance().remove_unloaded_adapter(
                           request_.body.get_model(), exchange.get_response())) {
    return rescue_request(SkipReason::kPrefillRefused);
  }
  if (is_queue_overflow(exchange.get_response())) return handle_prefill_refusal({});
  if ((status == 400 || status == 422) && decode_ != nullptr &&
      get_validation_digest(prefill_->dispatch) != get_validation_digest(*decode_)) {
    return handle_prefill_rejection();
  }
  // A prefill instance gives up a handoff whose consumer has failed, so that is no fault of its
  // own.
  if (is_assigned_ && decode_->get_instance().has_failed()) {
    drop_prefill(SkipReason::kPrefillRefused);
    return send_assignment();
  }
  if (local_choice_) {
    prefill_->dispatch.record_result(Outcome::kError);
  } else {
    unconfirmed_errors_.emplace_back(prefill_->dispatch.get_instance().get_id(),
                                     prefill_->dispatch.get_start_time());
  }
  if (status == 500) count_possible_crash();
  switch_source(SkipReason::kPrefillRefused, select_rescue_prefill());
}

void Handoff::check_prefill(bool sends_poll) {
  if (!awaits_prefill()) return;
  prefill_->history.check_source(sends_poll);
  Dispatch& dispatch = prefill_->dispatch;
  const Instance& instance = dispatch.get_instance();
  prefill_->progress.record_absence(
      std::min(dispatch.get_start_time() + instance.get_silence(), get_time()));
  const Duration api_delay =
      prefill_->progress.is_computed()
          ? get_time() - prefill_->progress.get_compute_end() - instance.get_message_allowance()
          : prefill_->progress.get_arrival_delay();
  if (instance.is_silent()) {
    rescue_request(FallbackReason::kSilent);
  } else if (instance.get_listing().is_stalled ||
             api_delay > context_.handoff_tolerance + timeouts::kApiStallTimeout) {
    rescue_request(FallbackReason::kStalled);
  } else if (!prefill_->progress.has_arrived() && instance.has_overdue_poll() &&
             try_leave_prefill(SkipReason::kPrefillRefused, /*is_silent=*/true)) {
    // The prefill had no progress to lose.
  } else if (sends_poll &&
             get_time() - dispatch.get_start_time() >= timeouts::kGatewayTickInterval) {
    dispatch.send_poll();
    prefill_->poll_time = prefill_->poll_time.value_or(get_time());
    rescue_if_slow();
  }
}

void Handoff::handle_decode_report(const proto::Report& report) {
  if (report.has_arrived()) return handle_decode_arrival(report.arrived());
  if (report.has_phase()) record_phase(report);
  if (prefill_ && report.has_offer_ended())
    prefill_->history.record_offer_end(report.offer_ended());
  if (!prefill_ || !is_assigned_) return;
  if (report.has_handoff_ended()) {
    handle_handoff_end(report.handoff_ended());
  } else if (report.first_token().used_transfer() &&
             report.first_token().attempt() == prefill_->number) {
    // Otherwise an earlier handoff has won the race with this one's assignment.
    record_delivery();
  } else if (report.has_running()) {
    prefill_->progress.record_no_load(get_time());
  } else if (report.loading().attempt() == prefill_->number) {
    prefill_->progress.record_load(
        get_time(), report.loading(), estimate_delivery_time(),
        context_.link_jitter.estimate_allowance(get_time(), prefill_->domain.host));
    rescue_if_slow();
  }
}

void Handoff::handle_decode_arrival(const proto::Report::Arrived& arrived) {
  request_.placement.demand.token_count = arrived.prompt_tokens();
  local_choice_ = to_choice(decode_->get_instance(), arrived);
  decode_arrival_time_ = get_time();
  decode_arrival_ = arrived;
  hits_[&decode_->get_instance()] = arrived.cached_tokens();
  decode_->publish_prefixes(request_.body.get_prefixes(), arrived);
  for (const auto& [instance_id, start_time] : std::exchange(unconfirmed_errors_, {})) {
    context_.prefill_pool.record_result(instance_id, start_time, Outcome::kError);
  }
  if (prefill_) prefill_->history.record_decode_arrival(arrived);
  if (prefill_ && !prefill_->history.can_decode_load()) {
    // The handoff omits tokens that only the previous decode instance has.
    prefill_.reset();
    fallback_.reset();
    number_ = request_.handoffs.allocate_number();
    emit_dispatch_event();
  }
  if (prefill_ || fallback_) return send_assignment();

  // The decode instance was asked first.
  if (arrived.wait_us() == 0) {
    context_.route_times.decode_intake.add_limited_sample(get_time(), arrived.prompt_tokens(),
                                                          get_time() - decode_->get_start_time());
  }
  const Placement placement = create_placement();
  const std::optional<policy::Choice> remote =
      request_.body.is_transferable() ? placement.select_prefill() : std::nullopt;
  if (!remote) {
    drop_prefill(request_.body.is_transferable() ? SkipReason::kNoPod
                                                 : SkipReason::kNotTransferable);
  } else if (!placement.select_route({*local_choice_, remote}, /*has_request=*/true).prefill) {
    drop_prefill(SkipReason::kShortPrefill);
  } else {
    start_prefill(*remote);
    emit_dispatch_event();
  }
  send_assignment();
}

void Handoff::handle_handoff_end(const proto::Report::HandoffEnded& ended) {
  const FallbackCause cause = agent::decode_cause(ended.cause());
  const bool is_current = ended.attempt() == prefill_->number;
  if (is_current && is_source_failure(cause)) record_link_failure();
  if (ended.is_local()) {
    if (is_current && is_source_failure(cause)) prefill_->dispatch.record_result(Outcome::kError);
    if (is_current && may_be_crash(cause)) count_possible_crash();
    drop_prefill(cause);
    predict_end(*decode_, get_local_choice().get_total_time());
  } else if (is_current) {
    rescue_request(cause);
  }
}

void Handoff::record_delivery() {
  const TimePoint now = get_time();
  const HandoffProgress& progress = prefill_->progress;
  delivered_cached_tokens_ = prefill_->get_cached_token_count();
  prefill_->dispatch.end_prefill();
  // Most handoffs of a lossy host are in time, but each of them risks a long delay.
  prefill_->dispatch.record_result(
      prefill_->dispatch.get_instance().get_load().is_lossy()
          ? Outcome::kReportedFault
          : progress.assess_delivery(context_.handoff_tolerance / 2,
                                     context_.prefill_pool.get_selector().get_typical_unit_time()));
  context_.rescue_policy.record_delivery(progress.get_lost_time());
  context_.link_jitter.record_delivery(now, prefill_->domain.host, progress.get_max_link_delay());
  // The limit keeps one slow link from raising the figure by which it is judged.
  const Duration max_time = 2 * estimate_delivery_time() + timeouts::kPollInterval;
  const Duration time = now - std::max(progress.get_compute_end(), assignment_time_);
  const std::size_t token_count =
      request_.placement.count_handoff_tokens(prefill_->history.get_handoff_begin().value_or(0));
  context_.delivery_cost.add_sample(now, static_cast<double>(token_count),
                                    std::min(time, max_time));
  context_.route_times.delivery.add_limited_sample(now, token_count, time);
}

void Handoff::record_link_failure() const {
  context_.failed_links.record_failure(get_time(), prefill_->domain.pod,
                                       decode_->get_instance().get_id());
}

void Handoff::count_possible_crash() {
  // An engine can crash before its agent has reported the request's arrival.
  if (!prefill_->dispatch.get_exchange().is_refused() && !prefill_->progress.is_computed()) {
    request_.placement.failures->add_prefill_crash(context_.prefill_pool,
                                                   get_prefill_instance()->get_id(),
                                                   prefill_->dispatch.get_outage_count());
  }
}

bool Handoff::has_slow_device() const {
  return context_.prefill_pool.has_slow_device(prefill_->dispatch.get_instance());
}

void Handoff::replace_prefill(const policy::Choice& choice) {
  ++replacement_count_;
  // No earlier handoff has used a number, so the replaced pod was the request's first.
  if (request_.handoffs.get_last_number() == replacement_count_)
    request_.handoffs.clear_first_pod();
  number_ = request_.handoffs.allocate_number();
  start_prefill(choice);
  emit_dispatch_event();
}

void Handoff::rescue_request(const FallbackCause& cause) {
  if (cause == FallbackCause(FallbackReason::kConsumerStalled)) {
    return start_rescue(cause, select_rescue_prefill(/*excludes_host=*/false));
  }
  if (!is_source_failure(cause)) return switch_source(cause, std::nullopt);
  prefill_->dispatch.record_result(Outcome::kError);
  if (may_be_crash(cause)) count_possible_crash();
  switch_source(cause, select_rescue_prefill());
}

policy::HandoffForecast Handoff::create_own_forecast() const {
  const Instance& instance = prefill_->dispatch.get_instance();
  policy::HandoffForecast forecast = prefill_->progress.get_forecast(
      get_time(), instance.get_silence(), from_microseconds(instance.get_load().step_delay_us()));
  forecast.host = prefill_->domain.host;
  forecast.start_index = prefill_->start_index;
  return forecast;
}

bool Handoff::is_impaired(std::optional<TimePoint> start_time,
                          const policy::HandoffForecast& own) const {
  // A degraded pod gets few trials, so a second instance rarely confirms the symptom of one.
  if (context_.rescue_policy.is_late(own) &&
      context_.prefill_pool.get_selector().is_limited(prefill_->domain)) {
    return true;
  }
  // Placement has weighed an impairment that preceded the dispatch.
  return start_time && get_time() - *start_time >= context_.projection_delay &&
         (own.lost_time > Duration::zero() || *start_time >= prefill_->dispatch.get_start_time());
}

void Handoff::rescue_if_slow() {
  policy::HandoffForecast own = create_own_forecast();
  const std::optional<TimePoint> impairment_start =
      context_.prefill_pool.get_symptoms().find_impairment_start(prefill_->domain.pod);
  own.is_suspect =
      impairment_start || (own.lost_time > Duration::zero() &&
                           context_.prefill_pool.get_selector().is_suspect(prefill_->domain));
  policy::HandoffForecast forecast = own;
  if (is_impaired(impairment_start, own)) {
    const Duration delay = prefill_->progress.estimate_impairment_delay(
        own.remaining_time, from_microseconds(get_prefill_instance()->get_load().step_age_us()));
    forecast.lost_time += delay;
    forecast.remaining_time += delay;
  }
  if (context_.rescue_policy.is_late(forecast) && !std::exchange(prefill_->was_late, true)) {
    context_.rescue_policy.record_late_handoff(forecast);
  }
  if ((!local_choice_ && !is_proxied()) || !context_.rescue_policy.may_rescue(forecast)) return;
  // Near the deadline any rescue becomes local prefill, which must not be too late itself.
  if (local_choice_ &&
      get_time() + get_local_choice().get_total_time() > options_.first_token_deadline) {
    return;
  }
  // When every link is slow, each rescue wastes what its link has carried so far.
  if (context_.prefill_pool.get_selector().are_most_failing()) return;
  const std::optional<policy::Choice> choice = select_rescue_prefill();
  if (!choice && is_proxied()) return;
  const Duration alternative_time = choice ? choice->get_total_time() + estimate_delivery_time()
                                           : get_local_choice().get_total_time();
  if (!context_.rescue_policy.try_rescue(forecast, alternative_time)) return;
  // A long prompt also gains by leaving a device whose speed is within the healthy range.
  const Outcome device_outcome = has_slow_device() ? Outcome::kSlowDevice : Outcome::kInconclusive;
  const bool is_device_cause = 2 * prefill_->progress.get_device_delay() > own.lost_time;
  // Otherwise the symptoms of the pod would renew themselves.
  if (context_.rescue_policy.is_late(own)) {
    prefill_->dispatch.record_result(is_device_cause ? device_outcome : Outcome::kError);
    if (!is_device_cause && is_assigned_) record_link_failure();
  }
  switch_source(FallbackReason::kSlow, choice);
}

void Handoff::cancel_slow_history() {
  const Duration service_time = prefill_->progress.get_service_time();
  prefill_->history.cancel_if_slow(service_time, [&](Duration saved_time) {
    return std::min(saved_time + service_time,
                    local_choice_ ? get_local_choice().get_total_time() : Duration::max());
  });
}

std::optional<policy::Choice> Handoff::select_rescue_prefill(bool excludes_host) const {
  if (context_.is_baseline || rescue_count_ - move_count_ >= kMaxRescueCount) {
    return std::nullopt;
  }
  Placement placement = create_placement();
  placement.demand.is_urgent = true;
  if (excludes_host) placement.excluded_hosts.push_back(prefill_->domain.host);
  const std::optional<policy::Choice> choice = placement.select_prefill();
  if (!choice || !local_choice_) return choice;
  return placement.select_route({get_local_choice(), choice}, /*has_request=*/true).prefill;
}

void Handoff::switch_source(const FallbackCause& cause,
                            const std::optional<policy::Choice>& choice) {
  // Once a load has started, its decode instance reports the pod. But it does not count its own
  // pauses as silence, so this switch can end the load before that report.
  if (!prefill_->progress.has_arrived() ||
      prefill_->progress.get_link_silence() > 2 * timeouts::kPingInterval) {
    context_.shared.watcher->report_pod(prefill_->domain.pod);
  }
  request_.placement.excluded_hosts.push_back(prefill_->domain.host);
  start_rescue(cause, choice);
}

void Handoff::start_rescue(const FallbackCause& cause,
                           const std::optional<policy::Choice>& choice) {
  request_.placement.demand.is_urgent = true;
  ++rescue_count_;
  emit_proxy_event("fallback", agent::to_string(cause));
  drop_prefill(cause);
  if (choice) start_prefill(*choice);
  if (!choice && is_proxied()) options_.on_prefill_end(nullptr);
  send_assignment();
}

void Handoff::drop_prefill(const FallbackCause& cause) {
  if (prefill_ && cause != FallbackCause(SkipReason::kShortPrefill)) {
    request_.recorder.record_rescue(prefill_->number, prefill_->domain, agent::to_string(cause));
  }
  if (!fallback_ || is_assigned_) {
    proto::Assignment::Fallback& fallback = fallback_.emplace();
    fallback.set_attempt(prefill_ ? prefill_->number : number_);
    fallback.set_cause(agent::encode_cause(cause));
    if (prefill_) {
      fallback.set_host(prefill_->domain.host);
      fallback.set_pod(prefill_->domain.pod);
    }
  }
  prefill_.reset();
}

void Handoff::send_assignment() {
  if (!local_choice_) return;
  if (prefill_ && (!prefill_->history.get_handoff_begin() ||
                   (!prefill_->progress.has_arrived() && !fallback_))) {
    return;
  }
  const TimePoint now = get_time();
  is_assigned_ = true;
  assignment_time_ = now;
  proto::Assignment& assignment = decode_->add_assignment();
  assignment.set_first_token_timeout_us(
      to_microseconds(options_.first_token_deadline - decode_arrival_time_));
  if (fallback_) *assignment.mutable_fallback() = *fallback_;
  if (!prefill_) {
    const policy::Choice local = get_local_choice();
    predict_end(*decode_, local.get_total_time());
    return context_.decode_pool.get_selector().add_wait(now, local.instance_id, local.service_time);
  }
  prefill_->progress.record_no_load(now);
  const Duration remaining_time = std::max(now, prefill_->progress.get_compute_end()) - now;
  predict_end(prefill_->dispatch, remaining_time);
  assignment.set_attempt(prefill_->number);
  proto::Assignment::Handoff& message = *assignment.mutable_handoff();
  message.set_key(prefill_->key);
  message.set_begin_token(prefill_->history.get_handoff_begin().value_or(0));
  *message.mutable_sources() = prefill_->dispatch.get_instance().get_hello().sources();
  message.set_wait_us(to_microseconds(remaining_time - prefill_->progress.get_service_time()));
  message.set_remaining_us(to_microseconds(remaining_time));
}

void Handoff::record_phase(const proto::Report& report) {
  predicted_end_ = std::max(predicted_end_, get_time() + 2 * timeouts::kPollInterval -
                                                from_microseconds(report.phase().overdue_us()));
}

void Handoff::predict_end(const Dispatch& dispatch, Duration remaining_time) {
  const proto::AgentMessage::Load& load = dispatch.get_instance().get_load();
  const double speed = load.unit_seconds() > load.base_unit_seconds()
                           ? load.base_unit_seconds() / load.unit_seconds()
                           : 1;
  predicted_end_ = get_time() + policy::estimate_time(speed, remaining_time);
}

policy::Choice Handoff::get_local_choice() const {
  policy::Choice choice = local_choice_.value();
  choice.wait = context_.decode_pool.get_selector().get_wait(get_time(), choice.instance_id);
  return choice;
}

policy::Choice Handoff::get_prefill_choice() const {
  policy::Choice choice = to_choice(prefill_->dispatch.get_instance(), prefill_->arrival);
  choice.service_time = prefill_->progress.get_service_time();
  choice.wait =
      std::max(prefill_->progress.get_compute_end() - get_time() - choice.service_time, Duration{});
  return choice;
}

Duration Handoff::estimate_delivery_time() const {
  return request_.placement.estimate_delivery_time(
      prefill_->history.get_handoff_begin().value_or(0));
}

Placement Handoff::create_placement() const {
  return request_.placement.create_view(hits_,
                                        decode_ != nullptr ? &decode_->get_instance() : nullptr);
}

void Handoff::emit_proxy_event(std::string_view name, std::string_view reason) const {
  if (!is_proxied()) return;
  context_.options.on_event({.name = name,
                             .time = get_time(),
                             .request_id = request_.id,
                             .attempt = prefill_->number,
                             .domain = prefill_->domain,
                             .reason = reason});
}

void Handoff::emit_dispatch_event() const {
  Event event{.name = "dispatch",
              .time = get_time(),
              .request_id = request_.id,
              .attempt = number_,
              .peer = decode_->get_instance().get_listing().domain.pod};
  if (prefill_ && prefill_->number == number_) {
    event.domain = prefill_->domain;
    const auto& endpoints = prefill_->dispatch.get_instance().get_hello().sources().endpoints();
    if (endpoints.size() == 1) event.rank = endpoints[0].rank();
  }
  context_.options.on_event(event);
}

}  // namespace kvhandoff::gateway
