#include "gateway/decode_attempt.h"

#include "library/net/units.h"

namespace kvhandoff::gateway {
namespace {

using net::from_microseconds;
using VerdictKind = ResponseVerdict::Kind;

/// A handoff competes with a local prefill only if it ends this much sooner.
constexpr Duration kMinHandoffGain = std::chrono::seconds(1);
/// It does so only after this long, by when the trackers have judged the pod that has failed.
constexpr Duration kMinLocalTime = std::chrono::seconds(1);

}  // namespace

DecodeAttempt::OwnedHandoff::OwnedHandoff(DecodeAttempt& attempt, Handoff::Options options)
    : owner(&attempt),
      placement(attempt.request_.placement),
      scope{attempt.request_.context,  attempt.request_.id,      attempt.request_.body, placement,
            attempt.request_.handoffs, attempt.request_.recorder},
      handoff(scope, [&] {
        options.on_overload = [this](Duration wait) {
          owner->listener_.handle_overload(*owner, wait);
        };
        return std::move(options);
      }()) {}

DecodeAttempt::DecodeAttempt(const RequestScope& request, Listener& listener,
                             const Handoff::Options& options, StreamRelay& relay,
                             StreamParser parser, TimePoint response_deadline)
    : listener_(listener),
      request_(request),
      handoff_options_(options),
      response_deadline_(response_deadline),
      handoff_(std::make_unique<OwnedHandoff>(*this, options)),
      relay_(relay),
      parser_(relay, std::move(parser)) {}

void DecodeAttempt::start_prefill(const Route& route, DecodeAttempt* suspect) {
  const Instance& instance = request_.context.decode_pool.get_instance(route.decode.instance_id);
  handoff_->placement.fingerprint = instance.get_hello().fingerprint();
  // A request that will probably be refused or queued must cost no prefill.
  if (!route.prefill || !route.decode.has_room) return;
  if (suspect == nullptr || suspect->has_arrived() ||
      suspect->get_handoff().get_prefill_instance() == nullptr ||
      suspect->handoff_->placement.fingerprint != handoff_->placement.fingerprint) {
    return get_handoff().start_prefill(*route.prefill);
  }
  std::swap(handoff_, suspect->handoff_);
  std::swap(handoff_->owner, suspect->handoff_->owner);
  suspect->get_handoff().set_decode(*suspect->dispatch_);
}

void DecodeAttempt::replace_handoff() {
  handoff_ = std::make_unique<OwnedHandoff>(*this, handoff_options_);
  handoff_->placement.fingerprint = get_instance().get_hello().fingerprint();
  get_handoff().set_decode(*dispatch_);
}

void DecodeAttempt::send_request(const policy::Choice& choice, proto::Dispatch message) {
  Dispatch& dispatch = dispatch_.emplace(
      request_.context.runtime, request_.context.decode_pool,
      request_.placement.create_decode_demand(get_handoff().get_prefill_instance()), choice,
      [this](const proto::Report* report) { handle_report(report); });
  record_progress();
  report_kind_ = proto::Report::KIND_NOT_SET;
  is_queued_ = false;
  expects_room_ = choice.has_room;
  message.set_request_id(request_.id);
  message.set_attempt(request_.handoffs.get_last_number());
  dispatch.start_record(request_.recorder, message);
  dispatch.send_request(request_.body.create_decode_request(
                            dispatch.encode_message(std::move(message)), parser_->tracks_tokens(),
                            parser_->get_replay_records(), parser_->get_resumed_tokens()),
                        [this] {
                          collect_progress();
                          listener_.handle_response(*this);
                        });
  relay_.add_exchange(get_exchange());
  get_handoff().set_decode(dispatch);
}

void DecodeAttempt::handle_report(const proto::Report* report) {
  collect_progress();
  if (report == nullptr) {
    report_kind_ = proto::Report::KIND_NOT_SET;
    is_detached_ = true;
    return listener_.update_attempts();
  }
  report_kind_ = report->kind_case();
  is_detached_ = is_detached_ && is_absent();
  if (report->has_phase()) {
    absent_time_ = std::min(absent_time_, from_microseconds(report->phase().overdue_us()));
  }
  dispatch_->set_restart_cost(estimate_restart_cost());
  if (is_absent() && get_exchange().is_complete()) return listener_.handle_response(*this);
  if (!is_generating()) return handle_pending_report(*report);
  if (report->has_arrived()) assign_further_sequence();
}

// How long another attempt would need to get as far as this one.
Duration DecodeAttempt::estimate_restart_cost() const {
  if (!is_replaceable()) return Duration::max();
  if (!is_generating()) return {};
  const TimePoint start_time = dispatch_->get_start_time();
  if (!request_.body.is_streaming()) {
    // Until the engine has finished, silence delays nothing, and the cost still grows.
    return is_absent() ? get_time() - absent_time_ - start_time : Duration::max();
  }
  return (parser_->get_history().is_resumable() ? first_token_time_ : get_time() - silence_) -
         start_time;
}

void DecodeAttempt::handle_pending_report(const proto::Report& report) {
  is_admitted_ |= report.is_admitted();
  switch (report.kind_case()) {
    case proto::Report::kRefused:
      return listener_.handle_refusal(*this, from_microseconds(report.refused().retry_us()));
    case proto::Report::kArrived:
      return listener_.handle_arrival(*this, report);
    case proto::Report::kQueued:
      is_queued_ = true;
      request_.placement.min_decode_tokens = std::max<std::size_t>(
          request_.placement.min_decode_tokens, report.queued().required_tokens());
      // An offer would hold the memory of its prefill instance for the whole wait.
      if (get_handoff().get_prefill_instance() != nullptr) replace_handoff();
      return;
    case proto::Report::kLate:
      // If all devices share the cause, a second attempt only adds work.
      if (request_.placement.has_timely_decode(get_instance(),
                                               get_handoff().get_first_token_deadline())) {
        prefill_health_ = AttemptHealth::kSlow;
      }
      return;
    case proto::Report::kFirstToken:
      get_handoff().handle_decode_report(report);
      return listener_.handle_first_token(*this, report.first_token());
    default:
      get_handoff().handle_decode_report(report);
      if (prefill_health_ == AttemptHealth::kWorking && local_time_ >= kMinLocalTime &&
          request_.body.is_transferable() &&
          request_.placement.has_timely_handoff(
              get_instance(), from_microseconds(report.local_prefill_us()) - kMinHandoffGain)) {
        prefill_health_ = AttemptHealth::kBacklogged;
        // The next request must see what this one adds to the queue of its prefill instance.
        listener_.update_attempts();
      }
  }
}

void DecodeAttempt::assign_further_sequence() {
  proto::Assignment& assignment = dispatch_->add_assignment();
  assignment.set_first_token_timeout_us(net::to_microseconds(Duration::max()));
  assignment.mutable_fallback()->set_attempt(request_.handoffs.allocate_number());
  assignment.mutable_fallback()->set_cause(encode_cause(agent::SkipReason::kNotTransferable));
}

void DecodeAttempt::start_generation(bool used_transfer, std::optional<CacheUsage> cache_usage) {
  first_token_time_ = get_time();
  used_transfer_ = used_transfer;
  return_token();
  record_progress();
  hung_time_ = unexplained_time_ = {};
  prefill_health_ = AttemptHealth::kWorking;
  parser_->set_cache_usage(cache_usage);
  handoff_.reset();
  dispatch_->end_prefill();
  dispatch_->set_restart_cost(estimate_restart_cost());
  dispatch_->record_result(Outcome::kSuccess);
}

void DecodeAttempt::handle_tick(std::uint64_t tick_index, Duration min_silence) {
  const auto count_time = [](Duration& time, bool is_counted) {
    time = is_counted ? time + timeouts::kGatewayTickInterval : Duration{};
  };
  collect_progress();
  silence_ = std::max(silence_ + timeouts::kGatewayTickInterval, min_silence);
  hung_time_ += static_cast<int>(was_hung_) * timeouts::kGatewayTickInterval;
  count_time(absent_time_, is_absent());
  if (is_admitted_ && get_time() - timeouts::kUsefulHedgeTime >= token_time_) return_token();
  Duration poll_interval = timeouts::kOutputPollInterval;
  if (handoff_) {
    poll_interval = timeouts::kPollInterval;
    get_handoff().check_prefill(is_due(tick_index, poll_interval));
    count_time(local_time_, get_handoff().get_prefill_instance() == nullptr);
    count_time(unexplained_time_, report_kind_ == proto::Report::kRunning &&
                                      !get_handoff().awaits_prefill() &&
                                      get_instance().get_load().wait_us() == 0);
  }
  if (is_due(tick_index, poll_interval) && silence_ >= timeouts::kPollInterval) {
    dispatch_->send_poll();
  }
}

bool DecodeAttempt::detect_new_hang() {
  const bool was_hung = std::exchange(was_hung_, is_hung(get_health()));
  return was_hung_ && !was_hung;
}

void DecodeAttempt::take_token() {
  token_time_ = get_time();
  request_.context.recovery_budget.take_token();
}

void DecodeAttempt::return_token() {
  if (std::exchange(token_time_, TimePoint::max()) != TimePoint::max())
    request_.context.recovery_budget.return_token();
}

void DecodeAttempt::record_error() {
  if (!std::exchange(has_recorded_error_, true)) dispatch_->record_result(Outcome::kError);
}

ResponseVerdict DecodeAttempt::inspect_instance() const {
  const Instance& instance = get_instance();
  // An API server can keep its connections open after its engine has exited.
  if (is_silent() && instance.is_refused()) return {VerdictKind::kLost, "its engine has exited"};
  if (!dispatch_->is_attached()) {
    // An agent keeps only admitted requests beyond their connection, and an older one only those
    // that have a first token. If it lacks the request later, the response may still be on its way.
    const bool is_retained = is_assigned() && instance.get_hello().retains_admitted_requests();
    if (is_generating() ? is_absent() && is_stalled() && is_replaceable()
                        : is_absent() || !is_retained) {
      return {VerdictKind::kLost, "its control connection closed"};
    }
  }
  if (!has_arrived() && !get_exchange().is_complete() &&
      instance.get_api_state() == ApiMonitor::State::kUnreachable) {
    return {VerdictKind::kLost, instance.describe_api_failure(), /*may_be_cause=*/false};
  }
  return {};
}

ResponseState DecodeAttempt::get_response_state() const {
  http::Exchange& exchange = get_exchange();
  return {.response = exchange.get_response(),
          .is_complete = exchange.is_complete(),
          .error = exchange.get_error(),
          .is_connection_refused = exchange.is_refused(),
          .attempt_state = get_state(),
          .is_absent = is_absent(),
          .is_streaming = request_.body.is_streaming(),
          .has_delivered_output = parser_->get_history().has_output()};
}

DecodeAttempt::StreamProgress DecodeAttempt::read_stream(std::string& events) {
  const ResponseState state = get_response_state();
  const std::size_t old_event_count = parser_->get_event_count();
  const OutputStatus& output = parser_->filter_events(get_response().body, events);
  StreamProgress progress{classify_output(output, state)};
  const VerdictKind kind = progress.verdict.kind;
  const bool is_intact = kind == VerdictKind::kCompleted ||
                         (kind == VerdictKind::kPending && output.internal_error.empty());
  if (is_intact || state.has_delivered_output) {
    progress.has_progress = parser_->get_event_count() > old_event_count;
    if (progress.has_progress) record_progress();
    return progress;
  }
  // vLLM announces the role even of a chat that it aborts. That must not prevent another attempt.
  parser_->discard_output();
  events.clear();
  if (kind != VerdictKind::kInternalErrorEvent) return progress;
  get_response() = {.status = 500, .body = std::move(progress.verdict.detail)};
  return {classify_response(get_response_state())};
}

ResponseVerdict DecodeAttempt::read_response() {
  const ResponseState state = get_response_state();
  record_progress();
  return classify_output(state.is_complete
                             ? filter_response(get_response().body, parser_->get_cache_usage())
                             : OutputStatus{},
                         state);
}

DecodeAttempt::ApiHealth DecodeAttempt::probe_api() {
  if (!api_probe_) {
    api_probe_ = get_instance().start_exchange({.method = "GET", .path = "/health"},
                                               [this] { listener_.handle_response(*this); });
  }
  if (!api_probe_->get_error().empty() || api_probe_->get_response().status >= 500) {
    return ApiHealth::kFailed;
  }
  return api_probe_->is_complete() ? ApiHealth::kHealthy : ApiHealth::kUnknown;
}

AttemptState DecodeAttempt::get_state() const {
  if (!handoff_) return AttemptState::kGenerating;
  if (get_handoff().is_assigned()) return AttemptState::kAssigned;
  if (get_handoff().has_decode_arrival()) return AttemptState::kArrived;
  return is_queued_ ? AttemptState::kQueued : AttemptState::kDispatched;
}

AttemptStatus DecodeAttempt::get_status() const {
  AttemptStatus status{
      .state = get_state(), .health = get_health(), .output_delay = get_time() - start_time_};
  if (!is_generating()) {
    status.output_delay =
        std::max(status.output_delay, get_handoff().get_predicted_end() - start_time_);
    return status;
  }
  // A hang begins before it is noticed. Its length counts twice, so that a lost instance does not
  // stay the more advanced one.
  status.min_run_time = get_run_time() - timeouts::kDecodeStallTimeout - 2 * hung_time_;
  // An instance that is cut off goes on generating. Among streams, only new output proves a lead.
  status.max_run_time = parser_->get_history().has_output() ? Duration::max() : get_run_time();
  return status;
}

AttemptHealth DecodeAttempt::get_health() const {
  using enum AttemptHealth;
  if (is_silent()) return kSilent;
  if (is_stalled()) return kStalled;
  if (get_state() == AttemptState::kQueued) return kQueued;
  if (get_instance().get_load().is_draining() &&
      !(is_generating() && parser_->get_history().has_output())) {
    return kDraining;
  }
  if (is_retiring()) return kRetiring;
  // The delay is expected to last as long again.
  const Duration delay = has_arrived() ? Duration{} : get_intake_delay();
  return request_.context.rescue_policy.may_rescue({delay, delay}) ? kSlow : prefill_health_;
}

// A stream that would have to be generated again gains nothing by leaving early. Nor does one that
// is due before its instance exits, and a handover could make that one late.
bool DecodeAttempt::is_retiring() const {
  const Instance& instance = get_instance();
  return instance.get_load().is_draining() &&
         response_deadline_ >
             instance.get_drain_report_time() + request_.context.options.decode_drain_timeout &&
         parser_->get_history().is_resumable();
}

// Before the first token, the end of the connection usually is that of the engine's process. A new
// connection ends no silence by itself, because the instance may have restarted.
bool DecodeAttempt::is_silent() const {
  const Instance& instance = get_instance();
  return (instance.is_silent() && silence_ >= defaults::kSilenceTimeout) ||
         (is_detached_ && (!is_generating() || was_hung_ || is_absent()));
}

bool DecodeAttempt::is_stalled() const {
  const proto::AgentMessage::Load& load = get_instance().get_load();
  // Preemption, a parser or `stream_interval` can pause the text of a stream, but not its token
  // ids. An engine sends output only between steps.
  const bool expects_output = is_generating() && request_.body.is_streaming() &&
                              (parser_->tracks_tokens() || parser_->get_event_count() == 0);
  return load.is_stalled() || get_intake_delay() > timeouts::kApiStallTimeout ||
         unexplained_time_ > request_.context.options.default_timeout ||
         (expects_output && silence_ > timeouts::kApiStallTimeout +
                                           from_microseconds(load.step_age_us()) +
                                           get_instance().get_message_allowance());
}

// A stall that is reported sooner than its timeout began before the request was sent.
bool DecodeAttempt::may_have_caused_hang() const {
  const Instance& instance = get_instance();
  return !instance.get_load().is_stalled() ||
         instance.get_stall_report_time() >= dispatch_->get_start_time() +
                                                 timeouts::kDecodeStallTimeout -
                                                 2 * timeouts::kAgentCheckInterval;
}

// An engine takes in requests only between steps, and its API server tokenizes them first.
Duration DecodeAttempt::get_intake_delay() const {
  const Instance& instance = get_instance();
  const Duration delay = absent_time_ - from_microseconds(instance.get_load().step_age_us()) -
                         instance.get_upload_allowance();
  if (has_arrived()) return delay;
  return delay -
         instance.estimate_base_time(request_.placement.demand.token_count) / kTokenizationDivisor;
}

FailureHistory::Kind DecodeAttempt::get_failure_kind() const {
  using enum FailureHistory::Kind;
  const http::Exchange& exchange = get_exchange();
  // An engine that has exited is silent too.
  if (get_instance().is_silent() && !get_instance().is_refused()) return kSilence;
  if (parser_->get_status().is_unavailable) return kUnavailable;
  if (!exchange.is_complete()) {
    return exchange.get_error().empty() && dispatch_->is_attached() ? kOther : kConnectionLoss;
  }
  if (get_response().status != 500) return kOther;
  return has_arrived() || !dispatch_->is_attached() ? kInternalError : kApiError;
}

FailureHistory::Failure DecodeAttempt::describe_failure() const {
  using Phase = FailureHistory::Phase;
  const TimePoint now = request_.context.runtime.get_time();
  FailureHistory::Failure failure{get_instance().get_id(), dispatch_->get_outage_count(),
                                  dispatch_->get_pool_outage_count(), get_failure_kind()};
  if (failure.kind == FailureHistory::Kind::kSilence) return failure;
  if (handoff_) {
    if (get_handoff().is_assigned() && !get_handoff().awaits_prefill())
      failure.phase = Phase::kPrefill;
    failure.progress = (now - dispatch_->get_start_time()).count();
  } else if (!request_.body.is_streaming()) {
    failure.phase = Phase::kResponse;
    failure.progress = (now - first_token_time_).count();
  } else if (!has_extended_output_) {
    failure.phase = Phase::kStream;
    failure.progress = static_cast<std::int64_t>(parser_->get_event_count());
  }
  return failure;
}

}  // namespace kvhandoff::gateway
