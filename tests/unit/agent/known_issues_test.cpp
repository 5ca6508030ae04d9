// The README's known issues of agents. Each test expects the one assertion that its bug fails.
#include <gtest/gtest-spi.h>

#include "kvhandoff/agent/prefill_agent.h"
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

using KnownIssueOfPrefill = AgentFixture<PrefillAgent>;

// A gateway rescues a handoff that has lost this much time.
TEST_F(KnownIssueOfPrefill, SlowAdapterCountsAsLostTime) {
  start_agent(PrefillAgentOptions{create_options(), create_endpoints("host")});
  proto::Dispatch message;
  message.set_key("key");
  const auto accepted = agent_->add_request(
      {.dispatch = create_dispatch(message), .prompt_tokens = 200, .has_adapter = true});
  run_step({accepted.value().request_id, 0, 200}, 1s);
  const proto::Report report = get_last_report();
  ASSERT_TRUE(report.has_computed());
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(report.computed().lost_us(), 250'000), "lost_us");
}

}  // namespace
}  // namespace kvhandoff::agent
