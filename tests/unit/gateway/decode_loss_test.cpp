// A decode instance that answers with an error, hangs or is lost.
#include "agent/timeouts.h"
#include "unit/gateway/failover_fixture.h"

namespace kvhandoff::gateway {
namespace {

using testing::HasSubstr;

class DecodeLoss : public FailoverFixture {
 protected:
  void stall_instance() {
    get_decode_call().instance.load.set_is_stalled(true);
    world_.run_for(300ms);
  }
};

TEST_F(DecodeLoss, StatusDecidesHowManyInstancesAreAsked) {
  start_fleet(0, 8);
  for (const auto& [status, call_count, client_status] :
       std::vector<std::array<unsigned, 3>>{{400, 1, 400},
                                            {422, 1, 422},
                                            {404, 2, 404},
                                            {302, 3, 503},
                                            {408, 3, 503},
                                            {500, 8, 500},
                                            {502, 3, 503}}) {
    const std::size_t old_count = decode_calls_.size();
    start_request();
    while (get_status() == 0) get_decode_call().send_response(status);
    EXPECT_EQ(decode_calls_.size() - old_count, call_count) << status;
    EXPECT_EQ(get_status(), client_status);
  }
}

TEST_F(DecodeLoss, ClientErrorForAnAcceptedRequestIsAFailureOfTheInstance) {
  start_fleet(1, 3);
  start_generation();
  get_decode_call().send_response(502);
  get_decode_call().send_response(400);
  EXPECT_EQ(decode_calls_.size(), 3);
  start_generation();
  get_decode_call().send_response(429);
  EXPECT_EQ(decode_calls_.size(), 5);
}

TEST_F(DecodeLoss, RequestThatWasNotAcceptedDoesNotWaitForTheOnlyInstance) {
  start_fleet(0, 1);
  start_request();
  decoders_[0].stop_api();
  EXPECT_EQ(get_status(), 503);
}

TEST_F(DecodeLoss, TruncatedResponseIsGeneratedAgain) {
  start_fleet(1, 2);
  start_generation();
  get_decode_call().send_event();
  EXPECT_EQ(decode_calls_.size(), 1);
  get_decode_call().instance.stop_api();
  EXPECT_EQ(decode_calls_.size(), 2);
  EXPECT_EQ(get_status(), 0);
}

TEST_F(DecodeLoss, RejectionInsideAStreamIsAStatusOnlyBeforeAnyOutput) {
  start_fleet(1, 2);
  for (const bool has_output : {false, true}) {
    http::Exchange& exchange = start_generation(/*is_streaming=*/true);
    if (has_output) get_decode_call().send_event();
    get_decode_call().send_event(R"({"error":{"code":400,"message":"invalid"}})");
    EXPECT_TRUE(exchange.is_complete());
    EXPECT_EQ(get_status(), has_output ? 200 : 400);
    const std::string error = R"({"error":{"code":400,"message":"invalid"}})";
    EXPECT_THAT(exchange.get_response().body,
                testing::EndsWith(has_output ? "data: " + error + "\n\n" : error));
    EXPECT_EQ(decode_calls_.size(), exchanges_.size());
  }
}

TEST_F(DecodeLoss, StreamThatCannotResumeWaitsForItsStalledInstance) {
  start_fleet(1, 2);
  const http::Exchange& exchange = start_generation(/*is_streaming=*/true);
  get_decode_call().send_event();
  stall_instance();
  world_.run_for(30s);
  EXPECT_FALSE(exchange.is_complete());
  world_.run_for(40s);
  EXPECT_TRUE(exchange.is_complete());
}

TEST_F(DecodeLoss, StreamThatCannotMoveEndsOnceItsEngineHasExited) {
  start_fleet(1, 2);
  http::Exchange& exchange = start_generation(/*is_streaming=*/true);
  get_decode_call().send_event();
  get_decode_call().instance.stop_agent();
  // The API server still delivers what the engine has generated.
  for (int index = 0; index < 20; ++index) {
    world_.run_for(100ms);
    get_decode_call().send_event();
  }
  world_.run_for(1s);
  EXPECT_TRUE(exchange.is_complete());
  EXPECT_THAT(exchange.get_response().body, HasSubstr("generation_failed"));
}

TEST_F(DecodeLoss, StreamThatCannotMoveWaitsForAnAgentThatStillListens) {
  start_fleet(1, 2);
  const http::Exchange& exchange = start_generation(/*is_streaming=*/true);
  get_decode_call().send_event();
  get_decode_call().instance.answers_polls = false;
  get_decode_call().instance.close_control_connection();
  world_.run_for(30s);
  EXPECT_FALSE(exchange.is_complete());
}

TEST_F(DecodeLoss, ResponseLeavesAnExitedEngineAndWaitsForAnotherInstance) {
  start_fleet(1, 1);
  start_generation();
  decoders_[0].stop_agent();
  world_.run_for(1s);
  EXPECT_FALSE(decode_calls_[0].is_open());
  decoders_.emplace_back(world_, FailureDomain{"", "decode/1"}, tracker_address_, decode_calls_);
  EXPECT_TRUE(world_.run_until([&] { return decode_calls_.size() == 2; }, 5s));
}

TEST_F(DecodeLoss, StallsUseTheBudgetOfARequestAndSilencesDoNot) {
  start_fleet(1, 8);
  start_generation();
  world_.run_for(1s);
  stall_instance();
  get_decode_call().send_report(kArrived);
  world_.run_for(1s);
  stall_instance();
  EXPECT_EQ(decode_calls_.size(), kMaxStalledInstanceCount);
  for (int index = 0; index < 4; ++index) {
    get_decode_call().instance.answers_polls = false;
    ASSERT_TRUE(wait_for_healthy_attempt(500ms)) << index;
    world_.run_for(100ms);
  }
  EXPECT_LE(decode_calls_.size(), kMaxStalledInstanceCount + 4);
  EXPECT_TRUE(finish_healthy_attempt());
}

TEST_F(DecodeLoss, RequestAlwaysLeavesAStallThatBeganBeforeItsDispatch) {
  start_fleet(1, 6);
  start_generation();
  world_.run_for(1s);
  for (int index = 0; index < 4; ++index) {
    stall_instance();
    get_decode_call().send_report(kArrived);
  }
  EXPECT_EQ(decode_calls_.size(), 5);
  EXPECT_TRUE(finish_healthy_attempt());
}

TEST_F(DecodeLoss, ResponseLeavesADrainingInstanceOnlyIfItCannotEndThere) {
  start_fleet(0, 3);
  for (const int response_seconds : {25, 40}) {
    start_request({.headers = {{"X-Request-Timeout-Ms", "60000"}}});
    EngineCall& call = get_decode_call();
    call.send_report(fmt::format("arrived {{min_response_us: {}000000}}", response_seconds));
    call.send_report("first_token {}");
    world_.run_for(2s);
    call.instance.load.set_is_draining(true);
    world_.run_for(300ms);
    EXPECT_TRUE(response_seconds == 25 ? finish_first_attempt() : finish_healthy_attempt());
  }
}

TEST_F(DecodeLoss, ResponseLeavesADrainingInstanceOnlyForRoomAndStaysAfterARefusal) {
  start_fleet(0, 2);
  start_request();
  ScriptedInstance& draining = get_decode_call().instance;
  ScriptedInstance& other = decoders_[&draining == &decoders_[0] ? 1 : 0];
  const auto run_generation = [&] {
    EngineCall* call = find_attempt_on(draining);
    ASSERT_NE(call, nullptr);
    report_first_token(*call, "arrived {prompt_tokens: 100 min_response_us: 40000000}");
    world_.run_for(1s);
    ASSERT_TRUE(call->is_open());
  };
  other.load.set_free_tokens(0);
  other.send_message();
  draining.load.set_is_draining(true);
  run_generation();
  other.load.set_free_tokens(1'000'000);
  other.send_message();
  ASSERT_TRUE(wait_for_healthy_attempt(1s));
  get_decode_call().send_report("refused {}");
  run_generation();
  EXPECT_TRUE(finish_attempt(find_attempt_on(draining)));
}

TEST_F(DecodeLoss, ResponseLeavesEachDrainingInstanceOfARollingUpdate) {
  start_fleet(0, 3);
  start_request({.headers = {{"X-Request-Timeout-Ms", "60000"}}});
  for (int index = 0; index < 2; ++index) {
    EngineCall& call = get_decode_call();
    call.send_report("arrived {min_response_us: 40000000}");
    call.send_report("first_token {}");
    world_.run_for(2s);
    call.instance.load.set_is_draining(true);
    world_.run_for(300ms);
    ASSERT_NE(find_healthy_attempt(), nullptr) << index;
  }
  EXPECT_TRUE(finish_healthy_attempt());
}

// The prefill instance, which has the prompt cached, can notice the loss before the gateway does.
TEST_F(DecodeLoss, HostThatCancelledTheHandoffOfALostInstanceGetsTheNextAttempt) {
  start_fleet(1, 2);
  start_handoff();
  get_prefill_call().send_response(503);
  ASSERT_EQ(describe_assignment(), "local after prefill_refused");
  get_decode_call().instance.process.kill();
  world_.run_for(10ms);
  EXPECT_EQ(decode_calls_.size(), 2);
  EXPECT_EQ(prefill_calls_.size(), 2);
}

/// A response without a timeout has moved, and has waited for a long prefill queue. Its decode
/// instance now has the whole state, but gives no token.
class MovedResponseAfterALongQueue : public DecodeLoss {
 protected:
  void start_response(std::size_t decode_count) {
    start_fleet(1, decode_count);
    start_generation();
    get_decode_call().instance.process.kill();
    world_.run_for(10ms);
    get_prefill_call().send_report("arrived {prompt_tokens: 100 wait_us: 40000000}");
    get_decode_call().send_report(kArrived);
    world_.run_for(40s);
    ASSERT_EQ(get_status(), 0);
    ASSERT_EQ(decode_calls_.size(), 2);
    get_prefill_call().send_report("computed {}");
  }
};

TEST_F(MovedResponseAfterALongQueue, WaitsForItsLastResortOnlyUntilTheTimeout) {
  start_response(/*decode_count=*/2);
  world_.run_for(timeouts::kLastResortTimeout - 1s);
  EXPECT_EQ(get_status(), 0);
  world_.run_for(options_.default_timeout + 2s);
  EXPECT_EQ(get_status(), 503);
}

TEST_F(MovedResponseAfterALongQueue, GetsASpareInstanceWithinTheDefaultTimeout) {
  start_response(/*decode_count=*/3);
  ASSERT_TRUE(world_.run_until([&] { return decode_calls_.size() == 3; }, 11s));
  EXPECT_TRUE(finish_attempt(&decode_calls_[2]));
}

TEST_F(DecodeLoss, RequestWithoutOutputMovesToAnotherFingerprintButNotToALastResort) {
  start_fleet(1, 2);
  decoders_[1].hello.set_fingerprint("new");
  decoders_[1].load.set_is_stalled(true);
  reconnect_instance(decoders_[1]);
  start_generation();
  stall_instance();
  EXPECT_TRUE(decode_calls_[0].is_open());
  decoders_[1].load.set_is_stalled(false);
  world_.run_for(1200ms);
  EXPECT_TRUE(finish_healthy_attempt());
}

TEST_F(DecodeLoss, OnlyInstanceGetsTheRequestAgainOnceItHasRestarted) {
  start_fleet(1, 1);
  start_generation();
  get_decode_call().set_poll_answer("absent {}");
  world_.run_for(3s);
  EXPECT_EQ(decode_calls_.size(), 1);
  reconnect_instance(decoders_[0]);
  world_.run_for(1s);
  EXPECT_EQ(decode_calls_.size(), 2);
}

TEST_F(DecodeLoss, ResetOfTheControlConnectionRestartsNoGeneration) {
  start_fleet(1, 1);
  start_generation(/*is_streaming=*/true);
  reconnect_instance(decoders_[0]);
  world_.run_for(3s);
  EXPECT_TRUE(decode_calls_[0].is_open());
}

TEST_F(DecodeLoss, StreamWithoutOutputMovesAfterTheApiTimeout) {
  start_fleet(1, 2);
  start_generation(/*is_streaming=*/true);
  world_.run_for(1s);
  EXPECT_EQ(decode_calls_.size(), 1);
  run_healthy_instances(1s);
  ASSERT_EQ(decode_calls_.size(), 2);
  EXPECT_TRUE(finish_attempt(&decode_calls_[1]));
}

TEST_F(DecodeLoss, MoveExtendsTheDeadlineOnlyOfAResponseThatWouldOtherwiseBeCut) {
  start_fleet(0, 8);
  // Returns the time that the second instance gets.
  const auto move_request = [&](const std::vector<http::Header>& headers, bool has_first_token) {
    start_request({.headers = headers});
    get_decode_call().send_report(kArrived);
    if (has_first_token) get_decode_call().send_report("first_token {}");
    world_.run_for(8s);
    get_decode_call().instance.stop_api();
    decode_calls_.at(decode_calls_.size() - 2).instance.stop_agent();
    get_decode_call().send_report(kArrived);
    return 1us * get_assignment().first_token_timeout_us();
  };
  EXPECT_LT(move_request({}, false), 3s);
  EXPECT_GT(move_request({}, true), 10s);
  EXPECT_LT(move_request({{"X-Request-Timeout-Ms", "10000"}}, true), 3s);
}

TEST_F(DecodeLoss, ResponseThatIsNoStreamIsGeneratedAgainAtOnce) {
  start_fleet(1, 2);
  start_generation(/*is_streaming=*/true);
  get_decode_call().send_response(200);
  EXPECT_EQ(decode_calls_.size(), 2);
}

TEST_F(DecodeLoss, RequestThatIsSlowToArriveMovesOnceAndKeepsItsHandoff) {
  start_fleet(1, 3);
  start_request();
  get_prefill_call().send_report(kArrived);
  world_.run_for(1400ms);
  EXPECT_EQ(decode_calls_.size(), 2);
  EXPECT_EQ(prefill_calls_.size(), 1);
  EXPECT_TRUE(finish_attempt(&get_decode_call()));
}

TEST_F(DecodeLoss, LongPromptMovesOnlyAfterTheTimeForItsTokenization) {
  start_fleet(0, 2);
  // Its prefill takes 160 s, so its tokenization may take 10 s.
  start_request({.token_count = 160'000});
  world_.run_for(9s);
  EXPECT_EQ(decode_calls_.size(), 1);
  world_.run_for(3s);
  EXPECT_EQ(decode_calls_.size(), 2);
}

TEST_F(DecodeLoss, AdmittedRequestThatDisappearsStartsANewHandoff) {
  start_fleet(1, 2);
  start_handoff();
  get_decode_call().set_poll_answer("absent {}");
  ASSERT_TRUE(world_.run_until([&] { return decode_calls_.size() == 2; }, 2s));
  world_.run_for({});
  EXPECT_EQ(prefill_calls_.size(), 2);
}

TEST_F(DecodeLoss, AcceptedRequestThatWaitsForAnInstanceFailsAtItsDeadline) {
  start_fleet(1, 1);
  start_generation();
  decoders_[0].process.kill();
  world_.run_for(1min);
  EXPECT_EQ(get_status(), 503);
  EXPECT_THAT(exchanges_[0]->get_response().headers,
              testing::Not(testing::Contains(testing::FieldsAre("X-KV-Path", testing::_))));
}

TEST_F(DecodeLoss, RequestOutlastsOneFaultThatEndsManyConnections) {
  start_fleet(0, 8);
  start_request();
  get_decode_call().send_report(kArrived);
  get_decode_call().send_report("first_token {}");
  for (int index = 0; index < 6; ++index) {
    if (get_decode_call().is_open()) get_decode_call().instance.stop_api();
    world_.run_for(10ms);
  }
  world_.run_for(500ms);
  EXPECT_EQ(get_status(), 0);
  EXPECT_TRUE(get_decode_call().is_open());
}

TEST_F(DecodeLoss, ResponseStaysWithASilentInstanceIfANewStartWouldBeTooLate) {
  start_fleet(0, 2);
  start_request({.headers = {{"X-Request-Timeout-Ms", "10000"}}});
  get_decode_call().send_report("arrived {prompt_tokens: 100 min_response_us: 7000000}");
  get_decode_call().send_report("first_token {}");
  world_.run_for(4s);
  get_decode_call().instance.answers_polls = false;
  world_.run_for(3s);
  EXPECT_TRUE(finish_first_attempt());
}

TEST_F(DecodeLoss, OnlyARequestThatItsClientClosesIsRecordedAsCancelled) {
  start_fleet(0, 1);
  start_request();
  start_request();
  exchanges_.pop_back();
  world_.run_for({});
  server_.reset();
  EXPECT_EQ(events_.count_events("finish", "cancelled"), 1);
  EXPECT_EQ(events_.count_events("finish", "failed"), 1);
}

class LongResponse : public DecodeLoss {
 protected:
  LongResponse() {
    start_fleet(0, 8);
    start_request();
  }
  void fail_attempt(Duration run_time, bool is_draining = false) {
    EngineCall& call = get_decode_call();
    report_first_token(call);
    call.instance.load.set_is_draining(is_draining);
    run_healthy_instances(run_time);
    call.instance.stop_api();
    world_.run_for(400ms);
  }
};

TEST_F(LongResponse, OutlastsARollingRestart) {
  for (int index = 0; index < 5 && get_status() == 0; ++index)
    fail_attempt(30s, /*is_draining=*/true);
  EXPECT_TRUE(finish_healthy_attempt());
}

TEST_F(LongResponse, IsNotBlamedForFailuresThatItHasGotPast) {
  for (int index = 0; index < 5 && get_status() == 0; ++index) fail_attempt(index * 2s);
  EXPECT_EQ(get_status(), 0);
}

TEST_F(LongResponse, LeavesAStalledInstanceAfterAFailureOfAnotherKind) {
  fail_attempt(5s);
  get_decode_call().send_report(kArrived);
  get_decode_call().send_report("first_token {}");
  stall_instance();
  run_healthy_instances(1s);
  EXPECT_TRUE(finish_healthy_attempt());
}

TEST_F(LongResponse, StartsAgainForOnlyTheFirstOfManyShortPauses) {
  for (int index = 0; index < 6; ++index) {
    ASSERT_NE(find_oldest_attempt(), nullptr);
    EngineCall& call = *find_oldest_attempt();
    report_first_token(call);
    world_.run_for(3s);
    call.instance.answers_polls = false;
    world_.run_for(600ms);
    call.instance.answers_polls = true;
  }
  EXPECT_TRUE(finish_attempt(&decode_calls_.at(decode_calls_[0].is_open() ? 0 : 1)));
}

TEST_F(LongResponse, OutlastsManyShortPausesBeforeItsFirstToken) {
  EngineCall& call = get_decode_call();
  call.send_report(kArrived);
  const auto set_others_paused = [&](bool is_paused) {
    for (ScriptedInstance& instance : decoders_) {
      instance.load.set_is_paused(is_paused && &instance != &call.instance);
      instance.send_message();
    }
  };
  set_others_paused(true);
  for (int index = 0; index < 12; ++index) {
    call.instance.answers_polls = false;
    world_.run_for(500ms);
    call.instance.answers_polls = true;
    world_.run_for(100ms);
  }
  set_others_paused(false);
  call.instance.process.kill();
  run_healthy_instances(100ms);
  EXPECT_TRUE(finish_healthy_attempt());
}

TEST_F(LongResponse, EndsIfEveryInstanceGoesSilentForLong) {
  constexpr std::size_t kMaxAttemptCount = 10;
  for (std::size_t count = 1; count <= kMaxAttemptCount; ++count) {
    ASSERT_EQ(decode_calls_.size(), count);
    EngineCall& call = get_decode_call();
    call.send_report(kArrived);
    call.send_report("first_token {}");
    world_.run_for(500ms);
    call.instance.answers_polls = false;
    world_.run_until([&] { return decode_calls_.size() > count || get_status() != 0; }, 6s);
    world_.run_for({});
    for (ScriptedInstance& instance : decoders_) {
      instance.answers_polls |= find_attempt_on(instance) == nullptr;
    }
    world_.run_for(10ms);
  }
  if (!get_live_attempts().empty()) world_.run_for(1min);
  EXPECT_EQ(decode_calls_.size(), kMaxAttemptCount);
  EXPECT_EQ(get_status(), 503);
}

TEST_F(LongResponse, EndsIfItFailsAtTheSamePointEachTime) {
  for (int index = 0; index < 3; ++index) fail_attempt(5s);
  EXPECT_EQ(get_status(), 503);
}

class ResumableStream : public ScriptedFleet {
 protected:
  /// The client has the text "aa", of two tokens, and a timeout of 1 s.
  ResumableStream() {
    start_fleet(0, 2);
    for (ScriptedInstance& instance : decoders_) {
      instance.hello.set_supports_event_ids(true);
      reconnect_instance(instance);
    }
    start_request(
        {.token_count = 1, .is_streaming = true, .headers = {{"X-Request-Timeout-Ms", "1000"}}});
    report_arrival(0);
    get_decode_call().send_report("first_token {}");
    get_decode_call().send_event(
        R"({"choices":[{"index":0,"text":"a","token_ids":[1],"prompt_token_ids":[1]}]})");
    get_decode_call().send_event();
  }
  void report_arrival(int generated_count) {
    get_decode_call().send_report(
        fmt::format(R"(arrived {{generation_report: '{{"prompt_token_count":{0},"max_tokens":{1},)"
                    R"("model_digest":"model","is_repeatable":false,"is_resumable":true,)"
                    R"("resumed_token_count":{2}}}'}})",
                    1 + generated_count, 100 - generated_count, generated_count));
  }
};

TEST_F(ResumableStream, StaysWithASilentAgentWhileItsOutputFlows) {
  get_decode_call().instance.answers_polls = false;
  for (int index = 0; index < 20; ++index) {
    world_.run_for(200ms);
    get_decode_call().send_event();
  }
  EXPECT_EQ(decode_calls_.size(), 1);
}

TEST_F(ResumableStream, OutlastsADeadlineThatPassesDuringItsMove) {
  world_.run_for(700ms);
  get_decode_call().instance.stop_api();
  report_arrival(2);
  world_.run_for(1s);
  EXPECT_TRUE(get_decode_call().is_open());
  EXPECT_FALSE(exchanges_[0]->is_complete());
}

TEST_F(ResumableStream, OutlastsADeadlineThatPassesBeforeTheNextInstanceHasIt) {
  world_.run_for(900ms);
  get_decode_call().instance.stop_api();
  world_.run_for(200ms);
  ASSERT_FALSE(exchanges_[0]->is_complete());
  report_arrival(2);
  EXPECT_GT(1us * get_assignment().first_token_timeout_us(), 1s);
}

TEST_F(ResumableStream, MovesAfterItsDeadline) {
  world_.run_for(1200ms);
  get_decode_call().instance.stop_api();
  world_.run_for(50ms);
  report_arrival(2);
  EXPECT_EQ(decode_calls_.size(), 2);
  EXPECT_THAT(get_decode_call().body, HasSubstr(R"("generated_token_ids":[1,1])"));
  EXPECT_TRUE(get_decode_call().is_open());
  EXPECT_FALSE(exchanges_[0]->is_complete());
}

}  // namespace
}  // namespace kvhandoff::gateway
