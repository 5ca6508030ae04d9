#include "gateway/classify_response.h"

#include <gtest/gtest.h>

namespace kvhandoff::gateway {
namespace {

using enum AttemptState;
using enum ResponseVerdict::Kind;
using OutputState = OutputStatus::State;

TEST(ClassifyResponse, MeaningOfAStatusDependsOnTheStateOfTheAttempt) {
  const std::array states = {kDispatched, kArrived, kAssigned, kGenerating};
  const std::vector<std::pair<unsigned, std::array<ResponseVerdict::Kind, 4>>> cases = {
      {200, {kPending, kPending, kPending, kOutput}},
      {302, {kLost, kLost, kLost, kLost}},
      {400, {kInvalid, kInvalidOutput, kInvalidOutput, kInvalidOutput}},
      {404, {kUnconfirmedError, kUnconfirmedError, kUnconfirmedError, kUnconfirmedError}},
      {408, {kLost, kLost, kLost, kLost}},
      {413, {kTooLarge, kTooLarge, kUnconfirmedError, kUnconfirmedError}},
      {429, {kRefused, kRefused, kPending, kUnconfirmedError}},
      {500, {kInternalError, kInternalError, kInternalError, kInternalError}},
      {503, {kLost, kLost, kLost, kLost}}};
  for (const auto& [status, expected_kinds] : cases) {
    const http::Response response{.status = status};
    for (std::size_t index = 0; index < states.size(); ++index) {
      const ResponseVerdict verdict = classify_response(
          {.response = response, .is_complete = true, .attempt_state = states[index]});
      EXPECT_EQ(verdict.kind, expected_kinds[index]) << status << " in state " << index;
      EXPECT_EQ(verdict.may_be_cause, status != 503);
    }
  }
}

TEST(ClassifyResponse, ClosedStreamIsALoss) {
  const http::Response response;
  EXPECT_EQ(classify_response({.response = response, .error = "closed"}).kind, kLost);
}

TEST(ClassifyOutput, InternalErrorEventStandsForAStatusOnlyBeforeAnyOutput) {
  const http::Response response;
  const OutputStatus output{OutputState::kEngineFailed, "failed", "{}"};
  ResponseState state{.response = response, .is_streaming = true};
  EXPECT_EQ(classify_output(output, state).kind, kPending);
  state.is_complete = true;
  EXPECT_EQ(classify_output(output, state).kind, kInternalErrorEvent);
  state.has_delivered_output = true;
  EXPECT_EQ(classify_output(output, state).kind, kLost);
}

TEST(ClassifyOutput, RejectionOfAMovedStreamAtItsArrivalIsALoss) {
  const http::Response response;
  ResponseState state{.response = response, .is_streaming = true, .has_delivered_output = true};
  EXPECT_EQ(classify_output({OutputState::kRejected}, state).kind, kLost);
  state.attempt_state = kGenerating;
  EXPECT_EQ(classify_output({OutputState::kRejected}, state).kind, kInvalidEvent);
}

}  // namespace
}  // namespace kvhandoff::gateway
