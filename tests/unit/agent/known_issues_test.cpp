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

}  // namespace
}  // namespace kvhandoff::agent
