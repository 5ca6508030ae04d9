// Whether a request leaves a decode instance that is silent or stalled.
#include "unit/gateway/failover_fixture.h"

namespace kvhandoff::gateway {
namespace {

class HungInstance : public FailoverFixture {
 protected:
  /// Returns the instance that has refused the request, 3 s after the other one has admitted it.
  ScriptedInstance& admit_after_refusal() {
    start_fleet(0, 2);
    start_request();
    get_decode_call().send_report("refused {}");
    get_decode_call().send_report(kArrived);
    world_.run_for(3s);
    return decode_calls_.at(0).instance;
  }
  /// Returns 8 s into a response that needs 15 s with local prefill, and has a timeout of 20 s.
  void start_long_response(bool uses_transfer = true, std::size_t token_count = 100) {
    start_request({.token_count = token_count, .headers = {{"X-Request-Timeout-Ms", "20000"}}});
    get_prefill_call().send_report(
        fmt::format("arrived {{prompt_tokens: {} service_us: 100000}}", token_count));
    get_decode_call().send_report(
        fmt::format("arrived {{prompt_tokens: {} service_us: 5000000 decode_us: 10000000 "
                    "min_response_us: 15000000}}",
                    token_count));
    if (uses_transfer) get_prefill_call().send_report("computed {}");
    get_decode_call().send_report(
        fmt::format("first_token {{used_transfer: {} attempt: 1}}", uses_transfer));
    world_.run_for(8s);
  }
  /// Returns `run_time` into a local prefill of 5 s, for a stream with a timeout of 9 s.
  void start_long_prefill(Duration run_time, int decode_count = 2) {
    start_fleet(0, decode_count);
    start_request({.is_streaming = true, .headers = {{"X-Request-Timeout-Ms", "9000"}}});
    get_decode_call().send_report(
        "arrived {prompt_tokens: 100 service_us: 5000000 decode_us: 2000000 "
        "min_response_us: 7000000}");
    world_.run_for(run_time);
  }
  void stall_instance() {
    get_decode_call().instance.load.set_is_stalled(true);
    get_decode_call().instance.send_message();
    world_.run_for(100ms);
  }
};

TEST_F(HungInstance, LosesARequestToAnInstanceThatRefusedItEarlier) {
  const ScriptedInstance& other = admit_after_refusal();
  stall_instance();
  EXPECT_EQ(&get_decode_call().instance, &other);
}

TEST_F(HungInstance, GetsNoRequestBackThatIsQueuedElsewhere) {
  ScriptedInstance& other = admit_after_refusal();
  stall_instance();
  ASSERT_EQ(decode_calls_.size(), 3);
  EngineCall& queued = get_decode_call();
  ASSERT_EQ(&queued.instance, &other);
  queued.send_report("queued {}");
  queued.set_poll_answer("queued {}");
  world_.run_for(2s);
  ASSERT_EQ(decode_calls_.size(), 3);
  queued.set_poll_answer("running {}");
  queued.send_report(kArrived);
  EXPECT_TRUE(finish_attempt(&queued));
}

TEST_F(HungInstance, KeepsARequestThatTheOtherInstanceHasFailed) {
  start_fleet(0, 2);
  start_request();
  get_decode_call().send_response(502);
  get_decode_call().send_report(kArrived);
  world_.run_for(3s);
  stall_instance();
  EXPECT_TRUE(finish_attempt(&decode_calls_.at(1)));
}

TEST_F(HungInstance, LosesAResponseThatOnlyAHandoffCanRestartInTime) {
  start_fleet(1, 2);
  start_long_response();
  start_pause(1600ms);
  EXPECT_TRUE(finish_healthy_attempt());
}

TEST_F(HungInstance, KeepsThatResponseDuringAShortPause) {
  start_fleet(1, 2);
  start_long_response();
  pause_instance(900ms);
  EXPECT_TRUE(finish_first_attempt());
}

TEST_F(HungInstance, KeepsAResponseWhoseRestartNeedsThePrefixOfACancelledPrefill) {
  start_fleet(1, 2);
  pods_[0].hello.set_prefix_cache_tokens(100000);
  reconnect_instance(pods_[0]);
  start_long_response(/*uses_transfer=*/false, /*token_count=*/5000);
  pause_instance(3s);
  EXPECT_TRUE(finish_first_attempt());
}

TEST_F(HungInstance, LosesAResponseWhoseHandoffIsInTimeWithoutThatPrefix) {
  start_fleet(1, 2);
  pods_[0].hello.set_prefix_cache_tokens(100000);
  reconnect_instance(pods_[0]);
  start_long_response(/*uses_transfer=*/false, /*token_count=*/600);
  stall_instance();
  EXPECT_TRUE(finish_healthy_attempt());
}

TEST_F(HungInstance, KeepsAPrefillThatCannotRestartInTimeDuringALongPause) {
  start_long_prefill(4500ms);
  pause_instance(1700ms);
  EXPECT_TRUE(finish_first_attempt());
}

TEST_F(HungInstance, GetsANewConnectionAndKeepsThatPrefillUntilItIsLateToo) {
  start_long_prefill(4500ms);
  const EngineCall& call = get_decode_call();
  call.instance.answers_polls = false;
  world_.run_for(1500ms);
  EXPECT_EQ(call.instance.connection_count, 2);
  world_.run_for(2300ms);
  EXPECT_TRUE(call.is_open());
  world_.run_for(700ms);
  EXPECT_EQ(get_status(), 503);
  EXPECT_FALSE(call.is_open());
}

TEST_F(HungInstance, KeepsNoOtherRequestForTheSakeOfThatPrefill) {
  start_long_prefill(4500ms, /*decode_count=*/1);
  start_request();
  decoders_[0].process.pause();
  world_.run_for(1600ms);
  EXPECT_EQ(get_status(), 503);
  EXPECT_FALSE(exchanges_[0]->is_complete());
  decoders_[0].process.resume();
  world_.run_for(100ms);
  EXPECT_TRUE(decode_calls_[0].is_open());
}

TEST_F(HungInstance, LosesALocalPrefillWhosePromptAPrefillInstanceMayHaveCached) {
  start_fleet(1, 2);
  pods_[0].hello.set_prefix_cache_tokens(100000);
  reconnect_instance(pods_[0]);
  start_request(
      {.token_count = 5000, .is_streaming = true, .headers = {{"X-Request-Timeout-Ms", "9000"}}});
  get_prefill_call().send_report("arrived {prompt_tokens: 5000 service_us: 100000}");
  get_decode_call().send_report(
      "arrived {prompt_tokens: 5000 service_us: 5000000 min_response_us: 5000000}");
  get_prefill_call().send_report("computed {}");
  fail_load(FallbackReason::kDeadline, /*is_local=*/true);
  world_.run_for(4500ms);
  start_pause(1700ms);
  EXPECT_TRUE(finish_healthy_attempt());
}

TEST_F(HungInstance, KeepsAStreamWhoseFirstTokenWouldBeLateAfterARestart) {
  start_long_prefill(4500ms);
  pause_instance(600ms);
  EXPECT_TRUE(finish_first_attempt());
}

TEST_F(HungInstance, LosesAStreamWhoseFirstTokenIsInTimeAfterARestart) {
  start_long_prefill(3s);
  start_pause(600ms);
  EXPECT_TRUE(finish_healthy_attempt());
}

TEST_F(HungInstance, KeepsAPrefillDuringAShortPauseIfNoOtherInstanceHasRoom) {
  start_long_prefill(2s);
  for (ScriptedInstance& instance : decoders_) {
    instance.load.set_free_tokens(10);
    instance.load.set_stream_count(1);
    instance.send_message();
  }
  world_.run_for(100ms);
  pause_instance(600ms);
  EXPECT_TRUE(finish_first_attempt());
}

}  // namespace
}  // namespace kvhandoff::gateway
