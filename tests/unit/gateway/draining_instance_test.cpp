// Requests that cannot end on a draining decode instance before it exits.
#include "unit/gateway/failover_fixture.h"

namespace kvhandoff::gateway {
namespace {

class DrainingInstance : public FailoverFixture {
 protected:
  void run_long_generation(const ScriptedInstance& instance) {
    EngineCall* call = find_attempt_on(instance);
    ASSERT_NE(call, nullptr);
    report_first_token(*call, "arrived {prompt_tokens: 100 min_response_us: 40000000}");
  }
  /// Returns the other instance, which has refused the request once.
  ScriptedInstance& return_after_refusal() {
    start_fleet(0, 2);
    start_request({.extra_fields = R"("max_tokens":800,)"});
    ScriptedInstance& draining = get_decode_call().instance;
    run_long_generation(draining);
    draining.load.set_is_draining(true);
    EXPECT_TRUE(world_.run_until([this] { return decode_calls_.size() == 2; }, 1s));
    ScriptedInstance& other = get_decode_call().instance;
    get_decode_call().send_report("refused {}");
    run_long_generation(draining);
    return other;
  }
  static void start_drain(ScriptedInstance& instance) {
    instance.load.set_is_draining(true);
    instance.send_message();
  }
};

TEST_F(DrainingInstance, LosesAResponseThatCannotEndThereBeforeItsFirstToken) {
  start_fleet(0, 2);
  start_request({.headers = {{"X-Request-Timeout-Ms", "44000"}}});
  get_decode_call().send_report("arrived {prompt_tokens: 100 min_response_us: 40000000}");
  start_drain(get_decode_call().instance);
  world_.run_for(100ms);
  ASSERT_EQ(decode_calls_.size(), 2);
  EXPECT_TRUE(get_decode_call().dispatch.is_accepted());
}

TEST_F(DrainingInstance, KeepsAPrefillWhoseResponseCanEndThere) {
  start_fleet(0, 2);
  start_request();
  get_decode_call().send_report("arrived {prompt_tokens: 100 min_response_us: 25000000}");
  start_drain(get_decode_call().instance);
  world_.run_for(2s);
  EXPECT_TRUE(finish_first_attempt());
}

TEST_F(DrainingInstance, LosesARefusedResponseOnceAnotherHasRoomForItsOutput) {
  ScriptedInstance& other = return_after_refusal();
  const EngineCall* call = find_oldest_attempt();
  ASSERT_NE(call, nullptr);
  other.load.set_free_tokens(500);
  other.send_message();
  world_.run_for(10s);
  ASSERT_TRUE(call->is_open());
  other.load.set_free_tokens(1000);
  other.send_message();
  world_.run_for(300ms);
  EXPECT_TRUE(finish_healthy_attempt());
}

TEST_F(DrainingInstance, RestartsAResponseRarelyIfTheOtherKeepsRefusing) {
  const ScriptedInstance& other = return_after_refusal();
  const ScriptedInstance& draining = decode_calls_[0].instance;
  std::size_t refusal_count = 0;
  for (int index = 0; index < 600; ++index) {
    world_.run_for(100ms);
    EngineCall* call = find_attempt_on(other);
    if (call == nullptr) continue;
    ++refusal_count;
    call->send_report("refused {}");
    run_long_generation(draining);
  }
  EXPECT_GE(refusal_count, 4);
  const auto start_count = std::ranges::count_if(
      decode_calls_, [&](const EngineCall& call) { return &call.instance == &draining; });
  EXPECT_LE(start_count, 6);
}

TEST_F(DrainingInstance, AsTheLastOneTakesOnlyRequestsThatEndBeforeItsExit) {
  constexpr const char* kArrival = "arrived {prompt_tokens: 100 decode_us: 2000000}";
  start_fleet(0, 1);
  start_drain(decoders_[0]);
  world_.run_for(20s);
  start_request({.is_streaming = true});
  get_decode_call().send_report(kArrival);
  EXPECT_EQ(get_decode_call().assignments.size(), 1);
  exchanges_.clear();
  world_.run_for(8s);
  start_request({.is_streaming = true});
  get_decode_call().send_report(kArrival);
  EXPECT_EQ(get_status(), 503);
  EXPECT_THAT(exchanges_.back()->get_response().body, testing::HasSubstr("no_decode_worker"));
  EXPECT_TRUE(get_decode_call().assignments.empty());
}

TEST_F(DrainingInstance, PassesOnALongRequestThatWasSentBeforeItsDrain) {
  start_fleet(0, 2);
  start_request({.is_streaming = true});
  start_drain(get_decode_call().instance);
  get_decode_call().send_report("arrived {prompt_tokens: 100 decode_us: 40000000}");
  EXPECT_EQ(get_status(), 0);
  EXPECT_FALSE(get_decode_call().instance.load.is_draining());
}

TEST_F(DrainingInstance, LosesAResponseThatHasWaitedTooLongForItsPrefill) {
  start_fleet(0, 2);
  start_request({.headers = {{"X-Request-Timeout-Ms", "50000"}}});
  EngineCall& call = get_decode_call();
  call.send_report("arrived {prompt_tokens: 100 decode_us: 29000000 min_response_us: 29100000}");
  start_drain(call.instance);
  run_healthy_instances(2s);
  call.send_report("first_token {}");
  world_.run_for(300ms);
  EXPECT_TRUE(finish_healthy_attempt());
}

TEST_F(DrainingInstance, LosesAResponseInTimeDespiteOneRefusal) {
  start_fleet(0, 2);
  start_request({.headers = {{"X-Request-Timeout-Ms", "41500"}}});
  ScriptedInstance& draining = get_decode_call().instance;
  run_long_generation(draining);
  start_drain(draining);
  ASSERT_TRUE(world_.run_until([this] { return decode_calls_.size() == 2; }, 1s));
  get_decode_call().send_report("refused {}");
  run_long_generation(draining);
  run_healthy_instances(1300ms);
  EXPECT_TRUE(finish_healthy_attempt());
}

using DrainingGateway = ScriptedFleet;

TEST_F(DrainingGateway, RefusesOnlyTheRequestsThatWouldOutlastIt) {
  start_fleet(0, 1);
  gateway_->set_exit_time(gateway_process_.get_time() + 26s);
  start_request();
  get_decode_call().send_report("arrived {prompt_tokens: 100 min_response_us: 28000000}");
  EXPECT_EQ(get_status(), 503);
  EXPECT_TRUE(get_decode_call().assignments.empty());
  start_request();
  get_decode_call().send_report("arrived {prompt_tokens: 100 min_response_us: 24000000}");
  EXPECT_EQ(get_decode_call().assignments.size(), 1);
  EXPECT_EQ(get_status(), 0);
}

}  // namespace
}  // namespace kvhandoff::gateway
