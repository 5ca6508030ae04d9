#include "backends/vllm/proxied_request.h"

#include <fmt/chrono.h>

#include "http/request_fields.h"
#include "library/assertion.h"

namespace kvhandoff::vllm {
namespace {

using Decision = policy::AdmissionController::Decision;
using std::chrono::milliseconds;

/// It also bounds how many instances a request can crash.
constexpr std::size_t kMaxAttemptCount = 3;
constexpr const char* kNoDecodeEngineMessage = "no decode instance is available";

/// For the first token of a request without X-Request-Timeout-Ms.
Duration get_default_timeout(Duration prefill_time) {
  return std::chrono::seconds(60) + 4 * prefill_time;
}

}  // namespace

ProxiedRequest::ProxiedRequest(GatewayContext& context, const http::Request& request,
                               std::string request_id, http::Responder& responder)
    : context_(context),
      responder_(responder),
      request_id_(std::move(request_id)),
      request_(request, request_id_),
      timeout_(http::read_timeout(request)),
      // Tracking costs the engines some output, and gains nothing without a second instance.
      filter_(request_.is_resumable() && context.fleet.get_available_decode_count() > 1),
      deadline_timer_(context.runtime.create_timer()) {
  if (request.find_header(http::kLastEventIdHeader)) {
    throw http::RequestError(400, "invalid_header", http::kLastEventIdHeader,
                             "Last-Event-ID is not supported in front of vLLM");
  }
  ++context_.open_request_count;
  start_deadline_timer();
  context_.on_event({.name = "request",
                     .time = context.runtime.get_time(),
                     .request_id = request_id_,
                     .deadline = first_token_deadline_});
  request_admission();
}

ProxiedRequest::~ProxiedRequest() {
  if (state_ != State::kFinished) finish_request("cancelled");
}

void ProxiedRequest::start_deadline_timer() {
  const TimePoint now = context_.runtime.get_time();
  const Duration timeout =
      timeout_.value_or(get_default_timeout(context_.planner.get_cost_model().estimate_prefill_time(
          now, request_.get_estimated_token_count())));
  first_token_deadline_ = now + timeout;
  deadline_timer_->start(timeout, [this] { handle_deadline(); });
}

void ProxiedRequest::request_admission() {
  const TimePoint now = context_.runtime.get_time();
  const std::optional<Route> route = select_route();
  if (!route) return refuse_request(503, "no_decode_worker", kNoDecodeEngineMessage);
  policy::AdmissionController& controller = context_.admission.get_controller();
  const std::size_t prefill_count = context_.fleet.get_rank_selector().get_rank_counts().usable;
  controller.set_device_count(prefill_count > 0 ? prefill_count
                                                : context_.fleet.get_available_decode_count());
  if (const auto wait = controller.check_arrival(now, route->forecast, first_token_deadline_)) {
    return refuse_request(429, "overloaded",
                          fmt::format("the fleet is overloaded: the request would wait {}",
                                      std::chrono::ceil<milliseconds>(*wait)));
  }
  admission_id_ = controller.add_request(route->forecast.service_time, first_token_deadline_);
  if (try_start(route)) {
    context_.admission.hold_request(*admission_id_, [this] { return try_start(select_route()); });
  }
}

bool ProxiedRequest::try_start(std::optional<Route> route) {
  KVHANDOFF_ASSERT(state_ == State::kHeld && admission_id_);
  if (!route) {
    refuse_request(503, "no_decode_worker", kNoDecodeEngineMessage);
    return false;
  }
  const Decision decision = context_.admission.get_controller().try_start(
      context_.runtime.get_time(), *admission_id_, route->forecast);
  if (decision == Decision::kHold) return true;
  if (decision == Decision::kRefuse || !route->is_reservable) {
    refuse_request(429, "overloaded", "the first token would not arrive by the deadline");
    return false;
  }
  state_ = State::kWaiting;
  first_pod_ = route->placement.domain.pod;
  start_attempt(std::move(*route));
  return false;
}

std::optional<Route> ProxiedRequest::select_route() {
  return context_.planner.select_route(context_.runtime.get_time(),
                                       {.token_count = request_.get_estimated_token_count(),
                                        .is_transferable = request_.is_transferable(),
                                        .first_token_deadline = first_token_deadline_,
                                        .excluded_decode_engines = failed_engines_});
}

void ProxiedRequest::start_attempt(Route route) {
  attempt_.emplace(AttemptContext{context_.runtime, context_.planner, context_.on_event,
                                  request_id_, request_, filter_, *this},
                   std::move(route), static_cast<std::uint32_t>(failed_engines_.size() + 1));
}

void ProxiedRequest::handle_deadline() {
  if (state_ == State::kHeld) {
    refuse_request(429, "overloaded", "the request could not start by its deadline");
  } else {
    send_error({503, "generation_failed", "", "no output arrived by the deadline"}, "failed");
  }
}

bool ProxiedRequest::can_move() {
  return filter_.can_continue() && failed_engines_.size() + 1 < kMaxAttemptCount &&
         context_.fleet.get_worker_selector().select_worker(context_.runtime.get_time(), {},
                                                            failed_engines_);
}

void ProxiedRequest::on_first_token(bool is_observed) {
  finish_admission(/*is_sample=*/attempt_->get_route().is_measured);
  // The client's own timeout covers the whole of a response that is no stream.
  if (is_observed || !timeout_) deadline_timer_->cancel();
}

void ProxiedRequest::on_events(std::string_view events) {
  if (state_ == State::kStreaming) return responder_.write_chunk(events);
  state_ = State::kStreaming;
  http::Response response{.body = std::string(events)};
  http::mark_event_stream(response);
  add_headers(response);
  responder_.start_stream(response);
}

void ProxiedRequest::on_last_events(std::string_view events) {
  if (state_ != State::kStreaming) on_events(std::exchange(events, {}));
  responder_.end_stream(events);
  finish_request("completed");
}

void ProxiedRequest::on_response(http::Response response) {
  KVHANDOFF_ASSERT(state_ == State::kWaiting);
  add_headers(response);
  responder_.send_response(response);
  finish_request(response.status == 200 ? "completed" : "rejected");
}

void ProxiedRequest::on_failure(std::string detail) {
  failed_engines_.push_back(attempt_->get_route().decode_engine->get_name());
  attempt_.reset();
  std::optional<Route> route;
  if (filter_.can_continue() && failed_engines_.size() < kMaxAttemptCount) {
    filter_.start_next_attempt();
    if (state_ == State::kStreaming) {
      request_.set_resume_point(filter_.get_token_ids(), filter_.get_generated_count());
      timeout_.reset();
    }
    if (!timeout_ && !admission_id_) start_deadline_timer();
    route = select_route();
  }
  if (!route) return send_error({503, "generation_failed", "", detail}, "failed");
  start_attempt(std::move(*route));
}

void ProxiedRequest::refuse_request(unsigned status, const char* code, const std::string& message) {
  send_error({status, code, "", message}, "refused");
}

void ProxiedRequest::send_error(const http::RequestError& error, std::string_view outcome) {
  http::Response response = error.to_response();
  if (state_ == State::kStreaming) {
    responder_.end_stream(http::format_error_event(response));
  } else {
    add_headers(response);
    responder_.send_response(response);
  }
  finish_request(outcome);
}

void ProxiedRequest::add_headers(http::Response& response) const {
  response.headers.push_back({http::kRequestIdHeader, request_id_});
  if (!first_pod_.empty()) response.headers.push_back({"X-KV-Pod", first_pod_});
  if (response.status != 200) return;
  response.headers.push_back(
      {"X-KV-Path", attempt_->uses_transfer() ? "transfer" : "local_prefill"});
}

void ProxiedRequest::finish_admission(bool is_sample) {
  if (const auto admission_id = std::exchange(admission_id_, std::nullopt)) {
    context_.admission.finish_request(*admission_id, is_sample);
  }
}

void ProxiedRequest::finish_request(std::string_view outcome) {
  KVHANDOFF_ASSERT(state_ != State::kFinished);
  state_ = State::kFinished;
  deadline_timer_->cancel();
  attempt_.reset();
  finish_admission(/*is_sample=*/false);
  --context_.open_request_count;
  context_.on_event({.name = "finish",
                     .time = context_.runtime.get_time(),
                     .request_id = request_id_,
                     .reason = outcome});
}

}  // namespace kvhandoff::vllm
