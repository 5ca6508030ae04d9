#include "gateway/classify_response.h"

#include <fmt/format.h>

namespace kvhandoff::gateway {
namespace {

using enum ResponseVerdict::Kind;

/// How much of an engine's error response the client's error quotes.
constexpr std::size_t kMaxQuotedBytes = 500;

ResponseVerdict classify_error_status(const ResponseState& state) {
  const unsigned status = state.response.status;
  if (state.attempt_state < AttemptState::kAssigned) {
    if (status == 429 || is_queue_overflow(state.response)) return {kRefused};
    if (status == 413) return {kTooLarge};
  }
  // The agent may have admitted the request and then aborted it. It reports a refusal itself.
  if (status == 429 && state.attempt_state == AttemptState::kAssigned) {
    if (!state.is_absent) return {kPending};
    return {kLost, "it aborted the request", /*may_be_cause=*/false};
  }
  std::string detail =
      fmt::format("it answered with status {}: {:?}", status,
                  std::string_view(state.response.body).substr(0, kMaxQuotedBytes));
  if (status == 500) return {kInternalError, std::move(detail)};
  if (status < 400 || status > 500 || status == 408) {
    return {kLost, std::move(detail), /*may_be_cause=*/status != 503};
  }
  if (status != 400 && status != 422) return {kUnconfirmedError, std::move(detail)};
  return {state.attempt_state < AttemptState::kArrived ? kInvalid : kInvalidOutput,
          std::move(detail)};
}

}  // namespace

bool is_queue_overflow(const http::Response& response) {
  // tests/connector/test_limits.py fails if vLLM changes this text.
  return response.status == 503 &&
         response.body.find("try again later or on a different instance") != std::string::npos;
}

ResponseVerdict classify_response(const ResponseState& state) {
  if (state.response.status == 200) {
    // Output waits for the agent's report of the first token, which says where the KV state came
    // from. A response for which the engine has generated nothing gets no such report.
    if (state.attempt_state == AttemptState::kGenerating ||
        (state.is_complete && state.is_absent)) {
      return {kOutput};
    }
  }
  if (!state.error.empty()) {
    return {kLost, std::string(state.error), /*may_be_cause=*/!state.is_connection_refused};
  }
  if (!state.is_complete || state.response.status == 200) return {kPending};
  return classify_error_status(state);
}

ResponseVerdict classify_output(const OutputStatus& output, const ResponseState& state) {
  switch (output.state) {
    case OutputStatus::State::kComplete:
      return {kCompleted};
    case OutputStatus::State::kDiverged:
      return {kDiverged, output.detail};
    case OutputStatus::State::kRejected:
      // Delivered output proves the request valid, so a rejection at a later arrival is a failure.
      if (state.has_delivered_output && state.attempt_state != AttemptState::kGenerating) {
        return {kLost, output.detail};
      }
      return {kInvalidEvent, output.detail};
    case OutputStatus::State::kEngineFailed:
      // vLLM sends status 200 before the engine has the request, and a later 500 as an event.
      if (state.is_streaming && !state.has_delivered_output && !output.internal_error.empty() &&
          state.error.empty()) {
        return {state.is_complete ? kInternalErrorEvent : kPending, output.internal_error};
      }
      return {kLost, output.detail};
    case OutputStatus::State::kOpen:
      break;
  }
  if (state.is_complete) return {kLost, "its response is no stream, or lacks the last event"};
  if (!state.error.empty()) return {kLost, std::string(state.error)};
  return {kPending};
}

}  // namespace kvhandoff::gateway
