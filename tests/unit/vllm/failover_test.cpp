#include "unit/vllm/gateway_fixture.h"

namespace kvhandoff::vllm {
namespace {

using testing::HasSubstr;
using testing::Not;

struct PrefillFault {
  const char* name;
  void (*inject)(MockEngine&);
  /// From the fault until the decode instance has the request.
  Duration max_delay;
};

class VllmPrefillFault : public GatewayFixture, public testing::WithParamInterface<PrefillFault> {};

TEST_P(VllmPrefillFault, SendsTheRequestToTheDecodeInstanceInTimeAndAvoidsThePod) {
  start_fleet(2, 1);
  const Call& call = start_call({.token_count = 4000});
  MockEngine& engine = wait_for_busy_engine(prefill_engines_);
  const TimePoint fault_time = world_.get_time();
  GetParam().inject(engine);
  expect_success(call);

  const auto& received = decode_engines_[0].requests.back();
  EXPECT_LE(received.time - fault_time, GetParam().max_delay);
  EXPECT_FALSE(received.body.at("kv_transfer_params").as_object().contains("do_remote_prefill"));
  run_calls(20, 250ms);
  EXPECT_EQ(events_.count_events("fallback"), 1);
}

INSTANTIATE_TEST_SUITE_P(
    Faults, VllmPrefillFault,
    testing::Values(
        PrefillFault{"Kill", [](MockEngine& engine) { engine.kill_processes(); }, 5ms},
        PrefillFault{"Pause", [](MockEngine& engine) { engine.pause_processes(); }, 400ms},
        PrefillFault{"PauseCore", [](MockEngine& engine) { engine.core_process.pause(); }, 400ms},
        PrefillFault{"HungCompute", [](MockEngine& engine) { engine.hang_compute(); }, 2s},
        PrefillFault{"PauseApi", [](MockEngine& engine) { engine.api_process.pause(); }, 4250ms}),
    [](const auto& test) { return test.param.name; });

using VllmFailover = GatewayFixture;

TEST_F(VllmFailover, APausedPodServesAgainAfterItResumes) {
  start_fleet(1, 1);
  prefill_engines_[0].pause_processes();
  run_calls(10, 300ms);
  prefill_engines_[0].resume_processes();
  world_.run_for(2s);
  const std::size_t fallback_count = events_.count_events("fallback");
  run_calls(5, 300ms);
  EXPECT_EQ(events_.count_events("fallback"), fallback_count);
  EXPECT_EQ(prefill_engines_[0].get_open_count(), 0);
}

TEST_F(VllmFailover, ASlowPodCostsEachRequestLittleAndThenGetsFewRequests) {
  start_fleet(2, 1);
  prefill_engines_[0].prefill_time_per_token *= 30;
  run_calls(60, 300ms);
  for (const Call& call : calls_) EXPECT_LT(*call.response_time - call.start_time, 2s);
  EXPECT_GT(events_.count_events("fallback", "slow"), 0);
  EXPECT_EQ(gateway_->get_degraded_domains().size(), 1);
  const std::size_t request_count = prefill_engines_[0].requests.size();
  run_calls(40, 300ms);
  EXPECT_LE(prefill_engines_[0].requests.size() - request_count, 3);
}

TEST_F(VllmFailover, APodWhoseStateIsRecomputedGetsFewRequests) {
  start_fleet(2, 1);
  decode_engines_[0].unreachable_pods = {"pod/0"};
  run_calls(40, 300ms);
  const std::size_t request_count = prefill_engines_[0].requests.size();
  run_calls(40, 300ms);
  EXPECT_LE(prefill_engines_[0].requests.size() - request_count, 5);
}

TEST_F(VllmFailover, TheLossOfAllTrackersFailsNoRequest) {
  start_fleet(2, 1);
  const Call& call = start_call({.max_tokens = 200});
  for (simulation::Process* process : tracker_processes_) process->kill();
  run_calls(30, 300ms);
  expect_success(call);
}

TEST_F(VllmFailover, APausedGatewayBlamesNoInstance) {
  start_fleet(1, 2);
  const Call& call = start_call({.max_tokens = 1000, .is_streaming = false});
  wait_for_busy_engine(decode_engines_);
  gateway_process_.pause();
  world_.run_for(10s);
  gateway_process_.resume();
  expect_success(call);
  EXPECT_EQ(events_.count_events("worker_lost"), 0);
}

TEST_F(VllmFailover, ARequestMovesFromALostDecodeInstanceAndItsStreamContinues) {
  start_fleet(1, 9);
  for (const bool is_paused : {false, true}) {
    for (const bool is_chat : {false, true}) {
      for (const bool is_streaming : {false, true}) {
        const Call& call =
            start_call({.max_tokens = 40, .is_streaming = is_streaming, .is_chat = is_chat});
        MockEngine& engine = wait_for_busy_engine(decode_engines_);
        world_.run_for(300ms);
        is_paused ? engine.pause_processes() : engine.kill_processes();
        expect_success(call);
        EXPECT_LT(world_.get_time() - call.start_time, 3500ms);

        const auto chunks = call.get_chunks();
        EXPECT_EQ(chunks.size(), is_streaming ? 40 + is_chat : 1);
        EXPECT_EQ(chunks.back().at("created"), chunks.front().at("created"));
        EXPECT_EQ(chunks.back().at("usage").at("prompt_tokens"), 1000);
        EXPECT_EQ(chunks.back().at("usage").at("completion_tokens"), 40);
        world_.run_for(2s);
      }
    }
  }
  EXPECT_EQ(events_.count_events("worker_lost"), 8);
}

TEST_F(VllmFailover, AStreamThatCannotContinueNeverLooksComplete) {
  start_fleet(1, 4);
  for (MockEngine& engine : decode_engines_) engine.ignores_prompt_token_ids = true;
  for (const CallOptions& options :
       {CallOptions{.max_tokens = 40, .extra_fields = R"("stop":["x"],)"},
        CallOptions{.max_tokens = 40, .is_chat = true}}) {
    const Call& call = start_call(options);
    MockEngine& engine = wait_for_busy_engine(decode_engines_);
    world_.run_for(300ms);
    engine.kill_processes();
    wait_for_end(call);
    EXPECT_THAT(call.get_response().body, HasSubstr("generation_failed"));
    EXPECT_THAT(call.get_response().body, Not(HasSubstr("[DONE]")));
    EXPECT_THAT(call.expected_text, testing::StartsWith(call.get_text()));
  }
}

TEST_F(VllmFailover, AnAbortByTheEngineIsNoResult) {
  start_fleet(1, 2);
  decode_engines_[0].abort_token_count = 3;
  for (int index = 0; index < 20; ++index) {
    expect_success(start_call({.is_streaming = index % 2 == 0}));
  }
  EXPECT_GT(events_.count_events("worker_lost"), 1);
}

TEST_F(VllmFailover, TheOnlyDecodeInstanceKeepsItsRequestsThroughAPause) {
  start_fleet(1, 1);
  const Call& call = start_call({.max_tokens = 40});
  wait_for_busy_engine(decode_engines_).pause_processes();
  world_.run_for(10s);
  decode_engines_[0].resume_processes();
  expect_success(call);
  world_.run_for(1s);
  run_calls(2, 0ms);
}

TEST_F(VllmFailover, ARequestWithoutOutputEndsAtItsDeadline) {
  start_fleet(1, 1);
  decode_engines_[0].hang_compute();
  for (const bool is_streaming : {false, true}) {
    const Call& call =
        start_call({.is_streaming = is_streaming, .headers = {{"X-Request-Timeout-Ms", "3000"}}});
    wait_for_end(call);
    EXPECT_EQ(call.get_response().status, 503);
    EXPECT_LT(*call.response_time - call.start_time, 3010ms);
  }
}

}  // namespace
}  // namespace kvhandoff::vllm
