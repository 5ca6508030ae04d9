// Tests of docs/known-issues.md for the gateway. Each fails once its issue is fixed.
#include <gtest/gtest-spi.h>

#include "unit/gateway/failover_fixture.h"

namespace kvhandoff::gateway {
namespace {

class KnownIssue : public FailoverFixture {};

TEST_F(KnownIssue, RequestThatCrashesEnginesBeforeItsArrivalStopsThreeDecodeInstances) {
  start_fleet(0, 3);
  start_request();
  for (int index = 0; index < 2; ++index) {
    get_decode_call().instance.process.kill();
    world_.run_for(100ms);
  }
  world_.run_for(300ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(decode_calls_.size(), 2), "decode_calls_");
}

TEST_F(KnownIssue, PrefillThatWaitsForASequenceSlotIsNotRescued) {
  start_fleet(1, 1);
  start_handoff();
  get_prefill_call().set_poll_answer("computing {remaining_us: 100000}");
  world_.run_for(5s);
  ASSERT_EQ(get_status(), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(get_prefill_call().is_open()), "is_open");
}

TEST_F(KnownIssue, NewGatewayAsksOnlyFourInstancesForAPrefix) {
  start_fleet(0, 5);
  for (ScriptedInstance& instance : decoders_) {
    instance.hello.set_prefix_cache_tokens(1000);
    reconnect_instance(instance);
  }
  start_request({.headers = {{"X-Request-Timeout-Ms", "800"}}});
  for (std::size_t index = 0; index < 4; ++index) {
    ASSERT_EQ(decode_calls_.size(), index + 1);
    get_decode_call().send_report(
        "arrived {prompt_tokens: 100 service_us: 1100000 min_response_us: 1200000}");
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(get_status(), 400), "get_status");
}

// The first attempt has generated for 2 s and the second for 1.6 s when each falls silent.
TEST_F(KnownIssue, AttemptThatHasHungLongerIsReplacedAlthoughItIsAhead) {
  start_fleet(0, 3);
  start_request();
  run_healthy_instances(2s);
  get_decode_call().instance.answers_polls = false;
  run_healthy_instances(2s);
  ASSERT_EQ(get_live_attempts().size(), 2);
  get_decode_call().instance.answers_polls = false;
  world_.run_for(600ms);
  ASSERT_EQ(decode_calls_.size(), 3);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(decode_calls_[0].is_open()), "is_open");
}

// The pause leaves the first attempt no time for its prefill, but it counts as healthy afterwards.
TEST_F(KnownIssue, RequestThatAPauseHasMadeLateIgnoresAnInstanceThatGetsRoom) {
  start_fleet(0, 3);
  ScriptedInstance& spare = decoders_[2];
  spare.load.set_is_full(true);
  spare.send_message();
  start_request({.is_streaming = true, .headers = {{"X-Request-Timeout-Ms", "3000"}}});
  EngineCall& first = get_decode_call();
  first.send_report("arrived {prompt_tokens: 100 service_us: 2500000}");
  first.instance.answers_polls = false;
  ASSERT_TRUE(world_.run_until([this] { return get_live_attempts().size() == 2; }, 1s));
  get_decode_call().send_report("queued {}");
  get_decode_call().set_poll_answer("queued {}");
  world_.run_for(500ms);
  first.instance.answers_polls = true;
  world_.run_for(100ms);
  spare.load.set_is_full(false);
  spare.send_message();
  world_.run_for(1s);
  ASSERT_EQ(get_live_attempts().size(), 2);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(find_attempt_on(spare), nullptr), "spare");
}

TEST_F(KnownIssue, LastAttemptWaitsForTheOutagesOfTwoLostInstances) {
  start_fleet(0, 3);
  start_request();
  for (const Duration run_time : {2s, 1s}) {
    run_healthy_instances(run_time);
    get_decode_call().instance.process.kill();
    world_.run_for(100ms);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(decode_calls_.size(), 3), "decode_calls_");
  world_.run_for(300ms);
  EXPECT_TRUE(finish_healthy_attempt());
}

TEST_F(KnownIssue, WholeBurstOfLongBodiesIsForwardedBeforeAnyAdmission) {
  constexpr std::size_t kRequestCount = 32;
  start_fleet(0, 1);
  const std::string field = fmt::format(R"("user":"{}",)", std::string(1'000'000, 'a'));
  for (std::size_t index = 0; index < kRequestCount; ++index) {
    start_request({.token_count = 1, .extra_fields = field});
  }
  ASSERT_EQ(events_.count_events("request"), kRequestCount);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(decode_calls_.size(), kRequestCount), "decode_calls_");
}

}  // namespace
}  // namespace kvhandoff::gateway
