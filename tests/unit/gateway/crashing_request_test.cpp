// A request whose decode instances crash or lose their connections, as the cause or as a bystander.
#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

constexpr const char* kRepeatableArrival =
    R"(arrived {generation_report: '{"prompt_token_count":100,"max_tokens":100,)"
    R"("model_digest":"model","is_repeatable":true,"is_resumable":false,"resumed_token_count":0}'})";

class CrashingRequest : public ScriptedFleet {
 protected:
  void wait_for_next_attempt_or_end() {
    const std::size_t call_count = decode_calls_.size();
    EXPECT_TRUE(world_.run_until(
        [&] { return decode_calls_.size() > call_count || exchanges_.back()->is_complete(); }, 2s));
    world_.run_for({});
  }
  void crash_instance() {
    get_decode_call().instance.process.kill();
    wait_for_next_attempt_or_end();
  }
  void crash_in_prefill() {
    get_decode_call().send_report(kArrived);
    crash_instance();
  }
  void run_generation(Duration run_time) {
    get_decode_call().send_report(kArrived);
    get_decode_call().send_report("first_token {}");
    world_.run_for(run_time);
  }
  void crash_after_events(int event_count) {
    get_decode_call().send_report(kRepeatableArrival);
    get_decode_call().send_report("first_token {}");
    for (int index = 0; index < event_count; ++index) {
      get_decode_call().send_event(R"({"choices":[{"index":0,"text":"a"}]})");
    }
    crash_instance();
  }
  void reset_connections() {
    world_.get_network().reset_connections(get_decode_call().instance.process.get_node(),
                                           Traffic::kControl);
    wait_for_next_attempt_or_end();
  }
  void expect_failure(std::size_t call_count) {
    EXPECT_EQ(decode_calls_.size(), call_count);
    EXPECT_THAT(exchanges_[0]->get_response().body, testing::HasSubstr("generation_failed"));
  }
  void expect_completion() {
    run_generation({});
    get_decode_call().send_response(200);
    EXPECT_EQ(get_status(), 200);
  }
};

TEST_F(CrashingRequest, EndsAfterTwoCrashesInItsPrefill) {
  start_fleet(0, 3);
  start_request();
  crash_in_prefill();
  crash_in_prefill();
  expect_failure(2);
  EXPECT_EQ(events_.find_events("finish").at(0).event.detail, "repeated_crash");
}

TEST_F(CrashingRequest, EndsAfterTwoCrashesAtTheSameRunTime) {
  start_fleet(0, 3);
  start_request();
  for (const Duration run_time : {5000ms, 5200ms}) {
    run_generation(run_time);
    crash_instance();
  }
  expect_failure(2);
}

TEST_F(CrashingRequest, StreamEndsAfterTwoCrashesAtTheSameEvent) {
  start_fleet(0, 3);
  start_request({.is_streaming = true});
  crash_after_events(5);
  crash_after_events(5);
  expect_failure(2);
}

TEST_F(CrashingRequest, CountsAnEngineThatExitsBehindALiveApiServer) {
  start_fleet(0, 8);
  start_request();
  for (int index = 0; index < 6 && get_status() == 0; ++index) {
    run_generation({});
    get_decode_call().instance.stop_agent();
    wait_for_next_attempt_or_end();
  }
  expect_failure(2);
}

TEST_F(CrashingRequest, BystanderSurvivesTwoCrashesAtDifferentPoints) {
  start_fleet(0, 5);
  start_request();
  run_generation(5s);
  crash_instance();
  crash_in_prefill();
  expect_completion();

  start_request({.is_streaming = true});
  crash_after_events(5);
  crash_after_events(3);
  EXPECT_TRUE(get_decode_call().is_open());
}

TEST_F(CrashingRequest, BystanderSurvivesTwoCrashesAtDifferentTimesOfItsPrefill) {
  start_fleet(0, 3);
  start_request();
  for (const Duration prefill_time : {200ms, 400ms}) {
    get_decode_call().send_report(kArrived);
    world_.run_for(prefill_time);
    crash_instance();
  }
  ASSERT_EQ(get_status(), 0);
  expect_completion();
}

TEST_F(CrashingRequest, BystanderSurvivesCrashesThatIncludeAnInstanceWithoutIt) {
  start_fleet(0, 4);
  start_request();
  get_decode_call().send_report(kArrived);
  get_decode_call().instance.process.kill();
  world_.run_for(5ms);
  get_decode_call().send_report(kArrived);
  const auto idle_instance = std::ranges::find_if(decoders_, [&](const ScriptedInstance& instance) {
    return &instance != &decode_calls_[0].instance && &instance != &decode_calls_[1].instance;
  });
  idle_instance->process.kill();
  crash_instance();
  expect_completion();
}

TEST_F(CrashingRequest, BystanderSurvivesIfAnotherRequestExplainsBothCrashes) {
  start_fleet(0, 1);
  start_request();
  start_request();
  for (int index = 1; index <= 2; ++index) {
    decode_calls_.at(2 * index - 2).send_report(kArrived);
    get_decode_call().send_report(kArrived);
    decoders_.emplace_back(world_, FailureDomain{"", fmt::format("decode/{}", index)},
                           tracker_address_, decode_calls_);
    world_.run_for(1s);
    crash_instance();
  }
  EXPECT_EQ(decode_calls_.size(), 6);
}

TEST_F(CrashingRequest, BystanderCountsTheErrorsOfOneDyingInstanceAsOneCrash) {
  start_fleet(0, 1);
  start_request();
  run_generation(5s);
  for (int index = 0; index < 4; ++index) {
    get_decode_call().set_poll_answer("absent {}");
    get_decode_call().send_response(500);
    wait_for_next_attempt_or_end();
  }
  decoders_[0].process.kill();
  world_.run_for(2s);
  ASSERT_EQ(get_status(), 0);
  decoders_.emplace_back(world_, FailureDomain{"", "decode/1"}, tracker_address_, decode_calls_);
  wait_for_next_attempt_or_end();
  expect_completion();
}

TEST_F(CrashingRequest, ResponseSurvivesEvenlySpacedResets) {
  start_fleet(0, 4);
  start_request();
  for (int index = 0; index < 5; ++index) {
    run_generation(5s);
    reset_connections();
    ASSERT_EQ(get_status(), 0);
  }
  expect_completion();
}

TEST_F(CrashingRequest, ResponseEndsIfEveryAttemptIsReset) {
  start_fleet(0, 4);
  start_request();
  for (int index = 0; index < 20 && get_status() == 0; ++index) {
    run_generation(5s);
    reset_connections();
  }
  expect_failure(10);
}

class CrashingPrefill : public CrashingRequest {
 protected:
  /// Local prefill is slower than any second attempt.
  void report_decode_arrival() {
    get_decode_call().send_report("arrived {prompt_tokens: 100 service_us: 3000000}");
  }
  void crash_prefill_instance() {
    get_prefill_call().send_report(kArrived);
    get_prefill_call().instance.process.kill();
    world_.run_for(100ms);
  }
};

TEST_F(CrashingPrefill, StopsThreeInstancesOfBothRolesTogether) {
  start_fleet(6, 3);
  start_request();
  report_decode_arrival();
  crash_prefill_instance();
  crash_prefill_instance();
  ASSERT_EQ(describe_assignment(), "local after connection_failed");
  crash_instance();
  expect_failure(1);
  EXPECT_EQ(prefill_calls_.size(), 2);
}

TEST_F(CrashingPrefill, ResetsOfPrefillConnectionsAreNoCrashes) {
  start_fleet(6, 3);
  start_request();
  report_decode_arrival();
  for (int index = 0; index < 2; ++index) {
    get_prefill_call().send_report(kArrived);
    get_prefill_call().instance.close_control_connection();
    world_.run_for(100ms);
  }
  crash_instance();
  expect_completion();
}

TEST_F(CrashingPrefill, ExitsOfDrainingPodsAreNoCrashes) {
  start_fleet(6, 3);
  start_request();
  report_decode_arrival();
  for (int index = 0; index < 2; ++index) {
    get_prefill_call().instance.load.set_is_draining(true);
    crash_prefill_instance();
  }
  EXPECT_EQ(prefill_calls_.size(), 3);
  crash_instance();
  expect_completion();
}

TEST_F(CrashingPrefill, DroppedOffersForbidRemotePrefillOnlyBriefly) {
  start_fleet(6, 3);
  start_request();
  report_decode_arrival();
  for (int index = 0; index < 2; ++index) {
    get_prefill_call().send_report(kArrived);
    fail_load(FallbackReason::kOfferUnavailable);
  }
  ASSERT_EQ(prefill_calls_.size(), 2);
  get_decode_call().set_poll_answer("running {} local_prefill_us: 9000000");
  world_.run_for(2100ms);
  EXPECT_EQ(prefill_calls_.size(), 3);
}

TEST_F(CrashingPrefill, KeepsTheLastAttemptOfItsBudgetForLocalPrefill) {
  start_fleet(6, 3);
  start_request();
  report_decode_arrival();
  crash_instance();
  report_decode_arrival();
  crash_prefill_instance();
  EXPECT_EQ(describe_assignment(), "local after connection_failed");
  expect_completion();
}

TEST_F(CrashingPrefill, CountsCrashesBeforeTheArrivalReport) {
  start_fleet(6, 1);
  start_request();
  report_decode_arrival();
  for (int index = 0; index < 2; ++index) {
    get_prefill_call().instance.process.kill();
    world_.run_for(100ms);
  }
  EXPECT_EQ(prefill_calls_.size(), 2);
  expect_completion();
}

TEST_F(CrashingPrefill, CountsCrashesThatTheLoadOrTheApiServerShowsFirst) {
  start_fleet(3, 1);
  start_request();
  report_decode_arrival();
  get_prefill_call().send_report(kArrived);
  fail_load(FallbackReason::kConnectionFailed);
  get_prefill_call().send_report(kArrived);
  get_prefill_call().send_response(500);
  EXPECT_EQ(prefill_calls_.size(), 2);
  expect_completion();
}

TEST_F(CrashingPrefill, IgnoresACrashAfterThePromptIsComputed) {
  start_fleet(3, 1);
  start_request();
  report_decode_arrival();
  get_prefill_call().send_report(kArrived);
  get_prefill_call().send_report("computed {}");
  fail_load(FallbackReason::kConnectionFailed);
  crash_prefill_instance();
  EXPECT_EQ(prefill_calls_.size(), 3);
}

TEST_F(CrashingPrefill, BystanderGetsAHandoffAgainAfterItsFirstToken) {
  start_fleet(3, 2);
  start_request();
  report_decode_arrival();
  crash_prefill_instance();
  crash_prefill_instance();
  ASSERT_EQ(prefill_calls_.size(), 2);
  get_decode_call().send_report("first_token {}");
  world_.run_for(5s);
  crash_instance();
  report_decode_arrival();
  EXPECT_EQ(prefill_calls_.size(), 3);
}

}  // namespace
}  // namespace kvhandoff::gateway
