// How far a prefill agent projects a slowdown of its device.
#include "kvhandoff/agent/prefill_agent.h"
#include "unit/agent/agent_fixture.h"

namespace kvhandoff::agent {
namespace {

/// The queue holds 15 s of work, and the device has run at its stated speed for 1 s.
class SlowdownProjection : public AgentFixture<PrefillAgent> {
 protected:
  SlowdownProjection() {
    start_agent(PrefillAgentOptions{create_options(), create_endpoints("host"), "", true});
    request_id_ = add_request(16'000).value().request_id;
    run_steps(100, 10ms);
  }

  /// The wait limit is 60 s.
  std::optional<AcceptedPrefill> add_request(std::size_t token_count) {
    proto::Dispatch message;
    message.set_max_wait_us(to_microseconds(60s));
    return agent_->add_request({create_dispatch(message), "", token_count});
  }
  /// Each step has 10 ms of work, and takes `step_time`.
  void run_steps(int step_count, Duration step_time) {
    for (int index = 0; index < step_count; ++index, token_index_ += 10) {
      run_step({request_id_, token_index_, token_index_ + 10}, step_time);
    }
  }

  RequestId request_id_ = 0;
  std::size_t token_index_ = 0;
};

TEST_F(SlowdownProjection, TwoStallsGetNoRequestRefusedBehindALongQueue) {
  run_steps(2, 160ms);
  EXPECT_LT(poll_load().wait_us(), 30'000'000);
  EXPECT_TRUE(add_request(100).has_value());
}

TEST_F(SlowdownProjection, SustainedSlowdownGetsARequestRefusedBehindALongQueue) {
  run_steps(20, 160ms);
  EXPECT_FALSE(add_request(100).has_value());
}

TEST_F(SlowdownProjection, ReportSeparatesTheProjectedLossFromTheAccruedLoss) {
  EXPECT_EQ(poll_dispatch(request_id_).computing().projected_us(), 0);
  run_steps(4, 112500us);
  const proto::Report::Computing report = poll_dispatch(request_id_).computing();
  EXPECT_GT(report.projected_us(), 10'000'000);
  EXPECT_NEAR(report.lost_us() - report.projected_us(), 400'000, 30'000);
}

}  // namespace
}  // namespace kvhandoff::agent
