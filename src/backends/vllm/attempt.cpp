#include "backends/vllm/attempt.h"

#include <fmt/format.h>

#include <boost/json/parse.hpp>

namespace kvhandoff::vllm {
namespace {

namespace json = boost::json;
using policy::HandoffOutcome;
using State = OutputStatus::State;

/// Estimates change as other requests end, so a wait for prefill is judged again this often.
constexpr Duration kPrefillCheckInterval = std::chrono::milliseconds(250);
/// A request leaves an unavailable decode instance once it has had no output for this long.
constexpr Duration kMoveSilence = std::chrono::milliseconds(500);
/// A request that cannot move waits this long for the instance to return.
constexpr Duration kMaxUnavailableSilence = std::chrono::seconds(30);
constexpr Duration kDecodeCheckInterval = std::chrono::milliseconds(100);
/// How much of an engine's error response the client's error quotes.
constexpr std::size_t kMaxQuotedBytes = 500;

double get_number(const json::value& document, std::string_view pointer) {
  json::error_code error;
  const json::value* value = document.find_pointer(pointer, error);
  return value != nullptr && value->is_number() ? value->to_number<double>() : 0;
}

double get_computed_fraction(const json::value& reply) {
  const double prompt_count = std::max(get_number(reply, "/usage/prompt_tokens"), 1.0);
  const double cached_count = get_number(reply, "/kv_transfer_params/cached_token_count");
  return std::clamp(1 - cached_count / prompt_count, 0.0, 1.0);
}

/// Whether another instance would give the same answer to the request.
bool is_client_error(unsigned status) {
  return status >= 400 && status < 500 && status != 408 && status != 429;
}

}  // namespace

Attempt::Attempt(const AttemptContext& context, Route route, std::uint32_t attempt_number)
    : context_(context),
      attempt_number_(attempt_number),
      assignment_(context.runtime, context.planner, std::move(route)) {
  emit_event({.name = "dispatch", .peer = get_route().decode_engine->get_name()});
  emit_event({.name = "admit", .deadline = get_route().reservation.deadline});
  if (get_route().prefill_engine) {
    start_prefill();
    return;
  }
  emit_event({.name = "fallback",
              .reason = context.request.is_transferable() ? "no_pod" : "not_transferable"});
  start_decode({}, get_route().forecast.queue_wait + get_route().forecast.service_time);
}

Attempt::~Attempt() {
  emit_event({.name = "decode_end", .reason = has_completed_ ? "completed" : "cancelled"});
}

void Attempt::start_prefill() {
  exchange_.emplace(
      get_route().prefill_engine,
      context_.request.create_prefill_request(add_identity({{"do_remote_decode", true}})),
      [this] { check_prefill(); });
  exchange_->schedule_check(kPrefillCheckInterval);
}

void Attempt::check_prefill() {
  const TimePoint now = context_.runtime.get_time();
  const std::string_view fault = get_route().prefill_engine->get_fault();
  const TimePoint slow_time = assignment_.get_slow_time();
  const TimePoint last_fallback_time = assignment_.get_last_fallback_time();
  if (!exchange_->get_error().empty()) {
    fall_back("connection_failed", HandoffOutcome::kAbandoned, exchange_->get_error());
  } else if (exchange_->is_complete()) {
    handle_prefill_reply();
  } else if (!fault.empty()) {
    fall_back(fault, HandoffOutcome::kAbandoned);
  } else if (now >= slow_time) {
    fall_back("slow", HandoffOutcome::kAbandoned);
  } else if (now >= last_fallback_time && now > get_route().reservation.expected_end) {
    fall_back("deadline", HandoffOutcome::kCancelled);
  } else {
    const TimePoint due_time =
        std::min(slow_time, std::max(last_fallback_time, get_route().reservation.expected_end));
    exchange_->schedule_check(
        std::clamp<Duration>(due_time - now, std::chrono::milliseconds(1), kPrefillCheckInterval));
  }
}

// The decode instance has the last word on a request that the prefill instance has rejected.
void Attempt::handle_prefill_reply() {
  const http::Response& response = exchange_->get_response();
  json::error_code error;
  const json::value reply = json::parse(response.body, error);
  const json::value* parameters = reply.find_pointer("/kv_transfer_params", error);
  if (response.status != 200 || parameters == nullptr || !parameters->is_object()) {
    const bool is_failure = response.status >= 500 && response.status != 503;
    fall_back("prefill_refused",
              is_failure ? HandoffOutcome::kAbandoned : HandoffOutcome::kCancelled,
              response.status == 200 ? "its reply has no kv_transfer_params"
                                     : fmt::format("it answered with status {}", response.status));
    return;
  }
  assignment_.record_prefill(get_computed_fraction(reply));
  uses_transfer_ = true;
  json::object decode_parameters = parameters->get_object();
  decode_parameters["recompute_ms"] =
      std::chrono::ceil<std::chrono::milliseconds>(assignment_.estimate_fallback_time()).count();
  start_decode(std::move(decode_parameters), {});
}

void Attempt::fall_back(std::string_view reason, HandoffOutcome outcome, std::string detail) {
  emit_event({.name = "fallback", .reason = reason, .detail = std::move(detail)});
  const Duration fallback_time = assignment_.estimate_fallback_time();
  assignment_.record_fallback(outcome, /*is_slow=*/reason == "slow");
  start_decode({}, fallback_time);
}

void Attempt::start_decode(json::object parameters, Duration first_token_delay) {
  exchange_.emplace(get_route().decode_engine,
                    context_.request.create_decode_request(add_identity(std::move(parameters)),
                                                           context_.filter.tracks_tokens()),
                    [this] { check_decode(); });
  if (context_.request.is_streaming()) return;
  first_token_timer_ = context_.runtime.create_timer();
  first_token_timer_->start(first_token_delay,
                            [this] { record_first_token(/*is_observed=*/false); });
}

void Attempt::check_decode() {
  const http::Response& response = exchange_->get_response();
  if (response.status == 200 && response.content_type.starts_with("text/event-stream")) {
    relay_stream();
  } else if (exchange_->is_complete()) {
    relay_response();
  } else {
    check_decode_engine();
  }
}

void Attempt::relay_stream() {
  events_.clear();
  const OutputStatus status =
      context_.filter.filter_events(exchange_->get_response().body, events_);
  record_output(status);
  if (!events_.empty()) record_first_token(/*is_observed=*/true);
  if (status.state == State::kComplete) {
    context_.observer.on_last_events(events_);
    return;
  }
  if (!events_.empty()) context_.observer.on_events(events_);
  if (status.state == State::kRejected && !context_.filter.has_output()) {
    context_.observer.on_response({.status = 400, .body = status.detail});
  } else if (status.state != State::kOpen) {
    fail_attempt(status.detail);
  } else if (exchange_->is_complete()) {
    fail_attempt("its stream ended without [DONE]");
  } else {
    check_decode_engine();
  }
}

void Attempt::relay_response() {
  http::Response response = std::move(exchange_->get_response());
  if (response.status == 200) {
    const OutputStatus status = filter_response(response.body);
    record_output(status);
    if (status.state != State::kComplete) return fail_attempt(status.detail);
    record_first_token(/*is_observed=*/false);
  } else if (!is_client_error(response.status) || context_.filter.has_output()) {
    return fail_attempt(fmt::format("it answered with status {}: {:?}", response.status,
                                    std::string_view(response.body).substr(0, kMaxQuotedBytes)));
  }
  context_.observer.on_response(std::move(response));
}

void Attempt::check_decode_engine() {
  if (!exchange_->get_error().empty()) return fail_attempt(exchange_->get_error());
  if (get_route().decode_engine->is_available()) return;
  const Duration silence = exchange_->get_silence();
  if (silence >= kMaxUnavailableSilence ||
      (silence >= kMoveSilence && context_.observer.can_move())) {
    return fail_attempt("it stopped responding");
  }
  exchange_->schedule_check(kDecodeCheckInterval);
}

void Attempt::record_first_token(bool is_observed) {
  if (std::exchange(has_first_token_, true)) return;
  assignment_.record_first_token(is_observed);
  // The decode instance's own event says whether the transfer succeeded.
  if (is_observed) {
    emit_event(
        {.name = "first_token", .reason = uses_transfer_ ? "remote_prefill" : "local_prefill"});
  }
  context_.observer.on_first_token(is_observed);
}

void Attempt::record_output(const OutputStatus& status) {
  has_completed_ = status.state == State::kComplete;
  if (!uses_transfer_ || status.kv_path.empty()) return;
  uses_transfer_ = status.kv_path == "transfer";
  assignment_.record_transfer(uses_transfer_);
}

void Attempt::fail_attempt(std::string detail) {
  const std::string& name = get_route().decode_engine->get_name();
  emit_event({.name = "worker_lost", .detail = detail, .peer = name});
  context_.observer.on_failure(fmt::format("the decode instance {} failed: {}", name, detail));
}

json::object Attempt::add_identity(json::object parameters) const {
  parameters["request_id"] = context_.request_id;
  parameters["attempt"] = attempt_number_;
  return parameters;
}

void Attempt::emit_event(Event event) const {
  event.time = context_.runtime.get_time();
  event.request_id = context_.request_id;
  event.attempt = attempt_number_;
  event.domain = get_route().placement.domain;
  context_.on_event(event);
}

}  // namespace kvhandoff::vllm
