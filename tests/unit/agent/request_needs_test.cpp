// What a request itself needs: a slot for its adapter, time in the API server, and extra work.
#include <gtest/gtest-spi.h>

#include "kvhandoff/agent/decode_agent.h"
#include "kvhandoff/agent/prefill_agent.h"
#include "unit/agent/agent_fixture.h"

namespace kvhandoff::agent {
namespace {

class AdapterLimit : public AgentFixture<DecodeAgent> {
 protected:
  AdapterLimit() {
    AgentOptions options = create_options();
    options.limits.max_active_adapters = 1;
    start_agent(DecodeAgentOptions{options});
    agent_->set_free_memory({1000});
  }
  RequestId add_request(const std::string& adapter, bool is_accepted = false) {
    proto::Dispatch message;
    message.set_is_accepted(is_accepted);
    return agent_->add_request(
        {.dispatch = create_dispatch(message), .prompt_tokens = 10, .adapter = adapter});
  }
};

TEST_F(AdapterLimit, FurtherAdapterIsRefusedAndEveryGatewayLearnsTheActiveOnes) {
  const Gateway& other_gateway = connect_gateway();
  for (const char* adapter : {"a", "a", ""}) {
    add_request(adapter);
    EXPECT_TRUE(get_last_report().has_arrived());
  }
  add_request("b");
  EXPECT_EQ(get_last_report().refused().reason(), "adapters");
  EXPECT_THAT(other_gateway.messages.back().load().active_adapters(), testing::ElementsAre("a"));
}

TEST_F(AdapterLimit, AcceptedRequestWaitsForTheSlot) {
  const RequestId first_id = add_request("a");
  add_request("b", /*is_accepted=*/true);
  EXPECT_TRUE(get_last_report().has_queued());
  agent_->remove_request(first_id, /*is_completed=*/true);
  EXPECT_TRUE(get_last_report().has_arrived());
  EXPECT_THAT(poll_load().active_adapters(), testing::ElementsAre("b"));
}

class OwnTime : public AgentFixture<PrefillAgent> {
 protected:
  OwnTime() { start_agent(PrefillAgentOptions{create_options(), create_endpoints("host")}); }
  /// Its 200 tokens take 200 ms.
  RequestId add_prompt(const std::vector<ExtraWork>& extra_work) {
    proto::Dispatch message;
    message.set_key("key");
    message.set_max_wait_us(to_microseconds(60s));
    poll_load();
    return agent_
        ->add_request(
            {.dispatch = create_dispatch(message), .prompt_tokens = 200, .extra_work = extra_work})
        .value()
        .request_id;
  }
  proto::Report::Computed compute_prompt(const std::vector<ExtraWork>& extra_work, Duration time) {
    const RequestId request_id = add_prompt(extra_work);
    run_step({request_id, 0, 200, extra_work}, time);
    const proto::Report report = get_last_report();
    EXPECT_TRUE(report.has_computed());
    agent_->remove_request(request_id, /*is_completed=*/true);
    return report.computed();
  }

  const std::vector<ExtraWork> image_{{"encoder", 100}};
};

TEST_F(OwnTime, PollStatesThePhaseAndHowLongItsReportIsOverdue) {
  agent_->report_phases({{"malformed!", "tools"}, {create_dispatch(), "media_download"}});
  world_.run_for(kPhaseReportInterval + 300ms);
  const proto::Report report = poll_dispatch(1);
  EXPECT_TRUE(report.has_absent());
  EXPECT_EQ(report.phase().name(), "media_download");
  EXPECT_EQ(report.phase().overdue_us(), 300'000);
  EXPECT_FALSE(poll_dispatch(2).has_phase());
}

TEST_F(OwnTime, ExtraWorkIsNoLostTimeAndLeavesTheDevicesSpeedAlone) {
  for (const Duration time : {3s, 1s, 1s, 1s, 1s}) {
    const proto::Report::Computed report = compute_prompt(image_, time);
    EXPECT_EQ(report.lost_us(), 0);
    EXPECT_NEAR(static_cast<double>(report.device_us()) / report.work(), 1000, 50);
    EXPECT_NEAR(poll_load().unit_seconds(), 0.001, 0.00005);
  }
}

TEST_F(OwnTime, RequestBehindAnEncoderLosesNoTime) {
  const PrefillChunk chunk{add_prompt(image_), 0, 200, image_};
  add_prompt({});
  agent_->start_prefill_step({&chunk, 1});
  world_.run_for(1s);
  EXPECT_EQ(poll_dispatch(2).computing().lost_us(), 0);
  EXPECT_EQ(poll_load().step_delay_us(), 0);
}

TEST_F(OwnTime, KnownExtraWorkCountsInTheQueueAndHidesNoSlowDevice) {
  for (const Duration time : {3s, 1s, 1s}) compute_prompt(image_, time);
  const RequestId request_id = add_prompt(image_);
  EXPECT_NEAR(static_cast<double>(get_last_report().arrived().service_us()), 1e6, 5e4);
  agent_->remove_request(request_id, /*is_completed=*/false);
  for (int index = 0; index < 5; ++index)
    EXPECT_GT(compute_prompt(image_, 3500ms).lost_us(), 750'000);
}

using KnownIssueOfOwnTime = OwnTime;

// Without `image_`, the same step is reported as late.
TEST_F(KnownIssueOfOwnTime, HungStepWithANewKindOfExtraWorkIsNotReportedAsLate) {
  const PrefillChunk chunk{add_prompt(image_), 0, 200, image_};
  agent_->start_prefill_step({&chunk, 1});
  world_.run_for(1500ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(poll_load().step_delay_us(), 0), "step_delay_us");
}

}  // namespace
}  // namespace kvhandoff::agent
