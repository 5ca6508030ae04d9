// Tests of docs/known-issues.md for agents. Each expects its bug to fail one assertion.
#include <gtest/gtest-spi.h>

#include "unit/agent/decode_fixture.h"

namespace kvhandoff::agent {
namespace {

using KnownIssueOfDecode = Decode;

TEST_F(KnownIssueOfDecode, IdleEngineWithoutAProbeForgetsItsSlowSteps) {
  const RequestId id = start_stream();
  for (int index = 0; index < 50; ++index) {
    world_.run_for(100ms);
    agent_->record_decode_step();
  }
  ASSERT_GT(poll_load().step_interval_us(), 90'000);
  agent_->remove_request(id, /*is_completed=*/true);
  world_.run_for(5s);
  const std::uint64_t step_interval_us = poll_load().step_interval_us();
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(step_interval_us, 90'000), "step_interval_us");
}

// vLLM states no step interval.
TEST_F(KnownIssueOfDecode, NewEngineReservesNoTimeForItsOutput) {
  start_agent(DecodeAgentOptions{create_options()});
  std::ignore = agent_->add_request(
      {.dispatch = create_dispatch(), .prompt_tokens = 10, .min_output_tokens = 500});
  const proto::Report report = get_last_report();
  ASSERT_TRUE(report.has_arrived());
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(report.arrived().decode_us(), 0), "decode_us");
}

TEST_F(KnownIssueOfDecode, SlowReadOfAnAdapterCountsAsAStall) {
  const PrefillChunk chunk{
      assign_request(add_request(), {.host = std::nullopt}), 0, 10, {{"adapter", 10}}};
  agent_->start_prefill_step({&chunk, 1});
  world_.run_for(1500ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(agent_->is_stalled()), "is_stalled");
}

// The engine has no request of a response while its API server runs a tool.
TEST_F(KnownIssueOfDecode, TurnAfterAToolCallTakesTheStreamOfAnAdmittedRequest) {
  const DecodeArrival turn{.dispatch = create_dispatch(), .prompt_tokens = 10};
  const RequestId id = assign_request(agent_->add_request(turn), {.host = std::nullopt});
  agent_->record_first_token(id);
  agent_->remove_request(id, /*is_completed=*/true);
  for (int index = 0; index < 4; ++index) assign_request(add_request());
  std::ignore = agent_->add_request(turn);
  const std::uint64_t stream_count = poll_load().stream_count();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(stream_count, 4), "stream_count");
}

TEST_F(KnownIssueOfDecode, RequestForAllStreamsDoesNotWaitForAnIdleInstance) {
  agent_->record_first_token(assign_request(add_request(), {.host = std::nullopt}));
  proto::Dispatch dispatch;
  dispatch.set_max_room_wait_us(60'000'000);
  std::ignore = agent_->add_request(
      {.dispatch = create_dispatch(dispatch), .prompt_tokens = 10, .sibling_count = 3});
  const bool is_refused = get_last_report().has_refused();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_refused), "is_refused");
}

}  // namespace
}  // namespace kvhandoff::agent
