// The README's known issues of the gateway. Each test fails once its issue is fixed.
#include <gtest/gtest-spi.h>

#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

class KnownIssue : public ScriptedFleet {};

TEST_F(KnownIssue, RequestThatCrashesEnginesStopsThreePrefillInstances) {
  start_fleet(3, 1);
  start_request();
  get_decode_call().send_report("arrived {prompt_tokens: 100 service_us: 3000000}");
  for (int index = 0; index < 2; ++index) {
    get_prefill_call().send_report(kArrived);
    get_prefill_call().instance.process.kill();
    world_.run_for(100ms);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(prefill_calls_.size(), 2), "prefill_calls_");
}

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

TEST_F(KnownIssue, BurstOfLargeBodiesIsParsedAndForwardedBeforeAnyAdmission) {
  constexpr std::size_t kRequestCount = 8;
  start_fleet(0, 1);
  const std::string member = fmt::format(R"("user":"{}",)", std::string(3'800'000, 'a'));
  for (std::size_t index = 0; index < kRequestCount; ++index)
    start_request({.extra_fields = member});
  world_.run_for(100ms);
  ASSERT_FALSE(decode_calls_.empty());
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(decode_calls_.size(), kRequestCount), "decode_calls_");
}

TEST_F(KnownIssue, TimeoutOfACachedPromptIsJudgedByAnInstanceWithoutIt) {
  start_fleet(1, 2);
  start_request({.headers = {{"X-Request-Timeout-Ms", "800"}}});
  get_prefill_call().send_report("arrived {prompt_tokens: 100 cached_tokens: 96 service_us: 4000}");
  get_decode_call().send_report("arrived {prompt_tokens: 100 min_response_us: 1200000}");
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(get_status(), 400), "400");
}

TEST_F(KnownIssue, PrefillThatWaitsForASequenceSlotIsNotRescued) {
  start_fleet(1, 1);
  start_handoff();
  get_prefill_call().set_poll_answer("computing {remaining_us: 100000}");
  world_.run_for(5s);
  ASSERT_EQ(get_status(), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(get_prefill_call().is_open()), "is_open");
}

TEST_F(KnownIssue, ErrorEventOfEveryEngineBecomesRetryable) {
  start_fleet(0, 2);
  start_request({.is_streaming = true});
  for (int index = 0; index < 2; ++index) {
    EngineCall& call = get_decode_call();
    call.set_poll_answer("absent {}");
    call.send_event(R"({"error":{"code":500,"message":"engine"}})");
    call.responder->end_stream("data: [DONE]\n\n");
    world_.run_for(400ms);
  }
  ASSERT_NE(get_status(), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_status(), 500), "503");
}

TEST_F(KnownIssue, StreamWithAFinishedChoiceCannotMove) {
  start_fleet(0, 2);
  start_request({.is_streaming = true});
  get_decode_call().send_report(
      R"(arrived {generation_report: '{"prompt_token_count":100,"max_tokens":9,"model_digest":"m",)"
      R"("is_repeatable":true,"is_resumable":false,"resumed_token_count":0}'})");
  get_decode_call().send_report("first_token {}");
  get_decode_call().send_event(R"({"choices":[{"index":1,"text":"a"}]})");
  get_decode_call().send_event(R"({"choices":[{"index":0,"text":"a","finish_reason":"stop"}]})");
  ASSERT_EQ(get_status(), 200);
  get_decode_call().instance.stop_api();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(decode_calls_.size(), 2), "decode_calls_");
}

}  // namespace
}  // namespace kvhandoff::gateway
