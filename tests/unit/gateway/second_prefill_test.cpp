// A prefill that its instance cannot start soon.
#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

class SecondPrefill : public ScriptedFleet {
 protected:
  /// Local prefill takes `local_time`, and a remote one 1 s.
  void start_second_attempt(int prefill_count, Duration local_time = 5s) {
    start_fleet(prefill_count, 1);
    start_request({.token_count = 1000});
    report_arrival(get_prefill_call(), {});
    report_arrival(get_decode_call(), {}, local_time);
    fail_load(FallbackReason::kSilent);
    ASSERT_EQ(describe_assignment(), "handoff after silent");
  }
  static void report_arrival(EngineCall& call, Duration wait, Duration service_time = 1s) {
    call.send_report(fmt::format("arrived {{prompt_tokens: 1000 wait_us: {} service_us: {}}}",
                                 wait / 1us, service_time / 1us));
  }
};

TEST_F(SecondPrefill, LeavesAQueueAtMostFourTimesAndStillOutlastsAFailure) {
  start_second_attempt(8);
  for (int index = 0; index < 5; ++index) report_arrival(get_prefill_call(), 300ms);
  EXPECT_EQ(prefill_calls_.size(), 6);
  EXPECT_EQ(describe_assignment(), "handoff after prefill_refused");
  fail_load(FallbackReason::kSilent);
  EXPECT_EQ(describe_assignment(), "handoff after silent");
}

TEST_F(SecondPrefill, StaysForAShortWait) {
  start_second_attempt(3);
  report_arrival(get_prefill_call(), 80ms);
  EXPECT_EQ(prefill_calls_.size(), 2);
}

TEST_F(SecondPrefill, StaysOnAnIdleInstanceAfterOneLateStep) {
  start_second_attempt(3);
  report_arrival(get_prefill_call(), {}, 1250ms);
  EXPECT_EQ(prefill_calls_.size(), 2);
}

TEST_F(SecondPrefill, LeavesAnIdleInstanceThatIsMuchSlower) {
  start_second_attempt(3);
  report_arrival(get_prefill_call(), {}, 1500ms);
  EXPECT_EQ(prefill_calls_.size(), 3);
}

TEST_F(SecondPrefill, LeavesTheOnlyQueueForLocalPrefill) {
  start_second_attempt(2, /*local_time=*/1s);
  report_arrival(get_prefill_call(), 2s);
  EXPECT_EQ(describe_assignment(), "local after prefill_refused");
}

TEST_F(SecondPrefill, LeavesAnInstanceThatHasNotAnsweredWithinTwoPolls) {
  start_fleet(3, 1);
  start_handoff();
  for (ScriptedInstance& pod : pods_) pod.answers_polls = false;
  fail_load(FallbackReason::kSilent);
  ASSERT_EQ(prefill_calls_.size(), 2);
  world_.run_for(125ms);
  EXPECT_EQ(prefill_calls_.size(), 3);
  EXPECT_EQ(describe_assignment(), "handoff after prefill_refused");
}

using FirstPrefill = SecondPrefill;

TEST_F(FirstPrefill, LeavesASilentInstanceAfterTwoPollsUnlessItHasArrived) {
  start_fleet(2, 1);
  for (const bool has_arrived : {true, false}) {
    start_request({.token_count = 1000});
    EngineCall& call = get_prefill_call();
    if (has_arrived) report_arrival(call, {});
    report_arrival(get_decode_call(), {}, 5s);
    call.instance.answers_polls = false;
    world_.run_for(175ms);
    EXPECT_EQ(call.is_open(), has_arrived);
    if (!has_arrived) report_arrival(get_prefill_call(), {});
    EXPECT_EQ(describe_assignment(), "handoff");
    call.instance.answers_polls = true;
    world_.run_for(1s);
  }
}

TEST_F(FirstPrefill, LeavesAShorterQueueAfterItHasLeftASilentInstance) {
  start_fleet(3, 1);
  start_request({.token_count = 1000});
  get_prefill_call().instance.answers_polls = false;
  report_arrival(get_decode_call(), {}, 5s);
  world_.run_for(175ms);
  ASSERT_EQ(prefill_calls_.size(), 2);
  report_arrival(get_prefill_call(), 400ms);
  EXPECT_EQ(prefill_calls_.size(), 3);
}

}  // namespace
}  // namespace kvhandoff::gateway
