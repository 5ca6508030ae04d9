#include "gateway/decode_attempt.h"

#include "library/net/units.h"

namespace kvhandoff::gateway {

using VerdictKind = ResponseVerdict::Kind;

DecodeAttempt::DecodeAttempt(const RequestScope& request, const policy::Choice& choice,
                             std::unique_ptr<Handoff> handoff, StreamParser parser,
                             Instance::ReportHandler on_report, Task on_response)
    : request_(request),
      on_response_(std::move(on_response)),
      dispatch_(request.context.runtime, request.context.decode_pool,
                request.placement.create_decode_demand(handoff->get_prefill_instance()), choice,
                std::move(on_report)),
      handoff_(std::move(handoff)),
      parser_(std::move(parser)),
      expects_room_(choice.has_room) {}

void DecodeAttempt::send_request(proto::Dispatch message) {
  message.set_request_id(request_.id);
  message.set_attempt(request_.attempts.get_last_number());
  dispatch_.send_request(
      request_.body.create_decode_request(dispatch_.encode_message(std::move(message)),
                                          parser_.tracks_tokens(), parser_.get_replay_records()),
      on_response_);
  handoff_->set_decode(dispatch_);
}

DecodeAttempt::ReportKind DecodeAttempt::record_report(const proto::Report* report) {
  const bool has_response = dispatch_.get_exchange().is_complete();
  is_absent_ = report != nullptr && report->has_absent();
  if (is_absent_ && has_response) return ReportKind::kResponse;
  if (report == nullptr) {
    if (!is_generating())
      return survives_disconnection() ? ReportKind::kNone : ReportKind::kDisconnection;
    return has_response ? ReportKind::kResponse : ReportKind::kNone;
  }
  if (is_generating()) {
    if (report->has_arrived()) assign_further_sequence();
    return ReportKind::kNone;
  }
  is_admitted_ |= report->is_admitted();
  if (report->has_refused()) return ReportKind::kRefusal;
  if (report->has_arrived()) return ReportKind::kArrival;
  if (report->has_late()) return ReportKind::kLatePrefill;
  handoff_->handle_decode_report(*report);
  return report->has_first_token() ? ReportKind::kFirstToken : ReportKind::kNone;
}

// A connection that ends without a preceding silence usually ends with its process.
bool DecodeAttempt::survives_disconnection() const {
  const Instance& instance = get_instance();
  return is_assigned() && instance.get_hello().retains_admitted_requests() &&
         instance.is_reconnection_due();
}

void DecodeAttempt::assign_further_sequence() {
  proto::Assignment& assignment = dispatch_.add_assignment();
  assignment.set_first_token_timeout_us(net::to_microseconds(Duration::max()));
  assignment.mutable_fallback()->set_attempt(request_.attempts.allocate_number());
  assignment.mutable_fallback()->set_cause(encode_cause(agent::SkipReason::kNotTransferable));
}

void DecodeAttempt::start_generation(TimePoint now, bool used_transfer,
                                     std::optional<CacheUsage> cache_usage) {
  first_token_time_ = now;
  used_transfer_ = used_transfer;
  absent_time_ = {};
  parser_.set_cache_usage(cache_usage);
  handoff_.reset();
  dispatch_.end_prefill();
  dispatch_.record_result(Outcome::kSuccess);
}

void DecodeAttempt::handle_tick(std::uint64_t tick_index, Duration output_silence) {
  absent_time_ = is_absent_ ? absent_time_ + timeouts::kGatewayTickInterval : Duration{};
  const Duration interval = handoff_ ? timeouts::kPollInterval : timeouts::kOutputPollInterval;
  if (is_due(tick_index, interval) && output_silence >= timeouts::kPollInterval) {
    dispatch_.send_poll();
  }
}

ResponseState DecodeAttempt::get_response_state() const {
  http::Exchange& exchange = dispatch_.get_exchange();
  return {.response = exchange.get_response(),
          .is_complete = exchange.is_complete(),
          .error = exchange.get_error(),
          .is_connection_refused = exchange.is_refused(),
          .attempt_state = get_state(),
          .is_absent = is_absent_,
          .is_streaming = request_.body.is_streaming(),
          .has_delivered_output = parser_.get_history().has_output()};
}

DecodeAttempt::StreamProgress DecodeAttempt::read_stream(std::string& events) {
  const ResponseState state = get_response_state();
  const std::size_t old_event_count = parser_.get_event_count();
  const OutputStatus& output = parser_.filter_events(get_response().body, events);
  StreamProgress progress{classify_output(output, state)};
  const VerdictKind kind = progress.verdict.kind;
  const bool is_intact = kind == VerdictKind::kCompleted ||
                         (kind == VerdictKind::kPending && output.internal_error.empty());
  if (is_intact || state.has_delivered_output) {
    progress.has_progress = parser_.get_event_count() > old_event_count;
    if (progress.has_progress) absent_time_ = {};
    return progress;
  }
  // vLLM announces the role even of a chat that it aborts. That must not prevent another attempt.
  parser_.discard_output();
  events.clear();
  if (kind != VerdictKind::kInternalErrorEvent) return progress;
  get_response() = {.status = 500, .body = std::move(progress.verdict.detail)};
  return {classify_response(get_response_state())};
}

ResponseVerdict DecodeAttempt::read_response() {
  const ResponseState state = get_response_state();
  absent_time_ = {};
  const bool has_body = state.is_complete && state.error.empty();
  return classify_output(
      has_body ? filter_response(get_response().body, parser_.get_cache_usage()) : OutputStatus{},
      state);
}

DecodeAttempt::Health DecodeAttempt::probe_health() {
  if (!health_probe_) {
    health_probe_ =
        get_instance().start_exchange({.method = "GET", .path = "/health"}, on_response_);
  }
  if (!health_probe_->get_error().empty() || health_probe_->get_response().status >= 500) {
    return Health::kFailed;
  }
  return health_probe_->is_complete() ? Health::kHealthy : Health::kUnknown;
}

AttemptState DecodeAttempt::get_state() const {
  if (!handoff_) return AttemptState::kGenerating;
  if (handoff_->is_assigned()) return AttemptState::kAssigned;
  return handoff_->has_decode_arrival() ? AttemptState::kArrived : AttemptState::kDispatched;
}

Duration DecodeAttempt::estimate_tokenization_time() const {
  if (has_arrived()) return {};
  return get_instance().estimate_base_time(request_.placement.demand.token_count) /
         kTokenizationDivisor;
}

FailureHistory::Kind DecodeAttempt::get_failure_kind() const {
  using enum FailureHistory::Kind;
  const http::Exchange& exchange = dispatch_.get_exchange();
  if (!exchange.is_complete()) {
    return exchange.get_error().empty() && dispatch_.is_attached() ? kOther : kConnectionLoss;
  }
  if (get_response().status != 500) return kOther;
  return has_arrived() || !dispatch_.is_attached() ? kInternalError : kApiError;
}

FailureHistory::Failure DecodeAttempt::describe_failure() const {
  using Phase = FailureHistory::Phase;
  const TimePoint now = request_.context.runtime.get_time();
  FailureHistory::Failure failure{get_instance().get_id(), dispatch_.get_outage_count(),
                                  dispatch_.get_pool_outage_count(), get_failure_kind()};
  if (handoff_) {
    if (handoff_->is_assigned() && !handoff_->awaits_prefill()) failure.phase = Phase::kPrefill;
    failure.progress = (now - dispatch_.get_start_time()).count();
  } else if (!request_.body.is_streaming()) {
    failure.phase = Phase::kResponse;
    failure.progress = (now - first_token_time_).count();
  } else if (!has_extended_output_) {
    failure.phase = Phase::kStream;
    failure.progress = static_cast<std::int64_t>(parser_.get_event_count());
  }
  return failure;
}

}  // namespace kvhandoff::gateway
