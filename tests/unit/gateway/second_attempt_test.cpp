// A request with two live decode attempts.
#include "unit/gateway/failover_fixture.h"

namespace kvhandoff::gateway {
namespace {

/// A stream whose engines resume from tokens. Each token has one letter as its text.
class HedgedStream : public FailoverFixture {
 protected:
  explicit HedgedStream(std::vector<http::Header> headers = {}) {
    start_fleet(0, 2);
    for (ScriptedInstance& instance : decoders_) {
      instance.hello.set_supports_event_ids(true);
      reconnect_instance(instance);
    }
    start_request({.token_count = 1, .is_streaming = true, .headers = std::move(headers)});
    start_output(get_first_call(), "", 'a');
  }
  EngineCall& get_first_call() { return decode_calls_.at(0); }
  ScriptedInstance& get_other_instance() {
    return decoders_[&get_first_call().instance == &decoders_[0] ? 1 : 0];
  }
  static void send_token(EngineCall& call, char text) {
    call.send_event(fmt::format(R"({{"choices":[{{"index":0,"text":"{}","token_ids":[{}]}}]}})",
                                text, int{text}));
  }
  /// Reports the arrival of `call`, which continues after `count` tokens.
  static void report_arrival(EngineCall& call, std::size_t count, Duration service_time = {},
                             std::string_view prompt_digest = "prompt") {
    call.send_report(
        fmt::format(R"(arrived {{generation_report: '{{"prompt_token_count":{},"max_tokens":{},)"
                    R"("model_digest":"model","is_repeatable":false,"is_resumable":true,)"
                    R"("resumed_token_count":{},"prompt_digest":"{}"}}' service_us: {}}})",
                    1 + count, 100 - count, count, prompt_digest, service_time / 1us));
  }
  /// Lets `call` continue after `resumed_text` with `text`.
  static void start_output(EngineCall& call, const std::string& resumed_text, char text) {
    report_arrival(call, resumed_text.size());
    call.send_report("first_token {}");
    send_token(call, text);
  }
  std::string get_client_text() {
    constexpr std::string_view kKey = R"("text":")";
    const std::string& body = exchanges_[0]->get_response().body;
    std::string text;
    for (auto offset = body.find(kKey); offset != std::string::npos;
         offset = body.find(kKey, offset + 1)) {
      text += body[offset + kKey.size()];
    }
    return text;
  }
  /// Returns the second attempt, once the first instance has been silent or has begun to drain.
  EngineCall& wait_for_second_attempt() {
    const std::size_t call_count = decode_calls_.size();
    EXPECT_TRUE(world_.run_until([&] { return decode_calls_.size() > call_count; }, 600ms));
    world_.run_for({});
    return get_decode_call();
  }
  /// Lets the first attempt send the token 'b' `count` times, each followed by `interval`.
  void stream_tokens(int count, Duration interval) {
    for (int index = 0; index < count; ++index) {
      send_token(get_first_call(), 'b');
      world_.run_for(interval);
    }
  }
  /// Ends the latest attempt with an error that has `field`. Returns whether another one follows.
  bool abort_attempt(const char* field) {
    const std::size_t call_count = decode_calls_.size();
    EngineCall& call = get_decode_call();
    if (call_count > 1) {
      report_arrival(call, 1);
      call.send_report("first_token {}");
    }
    call.send_event(fmt::format(R"({{"error":{{"message":"aborted",{}}}}})", field));
    return world_.run_until([&] { return decode_calls_.size() > call_count; }, 1s);
  }
  static void set_paused(ScriptedInstance& instance, bool is_paused) {
    instance.load.set_is_paused(is_paused);
    instance.send_message();
  }
  void pause_all_engines() {
    for (ScriptedInstance& instance : decoders_) set_paused(instance, true);
    EXPECT_FALSE(abort_attempt(R"("code":503)"));
  }
  /// Kills the first instance, and lets the other one queue the stream.
  void wait_in_queue() {
    get_first_call().instance.process.kill();
    EngineCall& queued = wait_for_second_attempt();
    queued.send_report("queued {}");
    queued.set_poll_answer("queued {}");
  }
  void start_drain() {
    get_first_call().instance.load.set_is_draining(true);
    get_first_call().instance.send_message();
  }
};

TEST_F(HedgedStream, StaysIfItsInstanceResumesFirst) {
  get_first_call().instance.answers_polls = false;
  const EngineCall& second = wait_for_second_attempt();
  send_token(get_first_call(), 'b');
  EXPECT_FALSE(second.is_open());
  EXPECT_EQ(get_client_text(), "ab");
}

TEST_F(HedgedStream, MovesIfTheSecondAttemptIsFirst) {
  get_first_call().instance.answers_polls = false;
  EngineCall& second = wait_for_second_attempt();
  ASSERT_TRUE(get_first_call().is_open());
  start_output(second, "a", 'x');
  EXPECT_FALSE(get_first_call().is_open());
  EXPECT_EQ(get_client_text(), "ax");
}

TEST_F(HedgedStream, KeepsItsSecondAttemptIfTheFirstSendsOnlyAComment) {
  get_first_call().instance.answers_polls = false;
  EngineCall& second = wait_for_second_attempt();
  get_first_call().send_chunk(": keep-alive\n\n");
  ASSERT_TRUE(second.is_open());
  start_output(second, "a", 'x');
  EXPECT_EQ(get_client_text(), "ax");
}

TEST_F(HedgedStream, StartsNoAttemptOnAnInstanceWithAnotherFingerprint) {
  get_other_instance().hello.set_fingerprint("new");
  reconnect_instance(get_other_instance());
  stream_tokens(1, 0ms);
  get_first_call().instance.answers_polls = false;
  world_.run_for(1s);
  EXPECT_EQ(decode_calls_.size(), 1);
}

TEST_F(HedgedStream, HasOneEventForItsFirstOutput) {
  get_first_call().instance.answers_polls = false;
  start_output(wait_for_second_attempt(), "a", 'x');
  EXPECT_EQ(events_.count_events("first_output"), 1);
}

TEST_F(HedgedStream, OutlastsASecondAttemptWithAnotherPrompt) {
  get_first_call().instance.answers_polls = false;
  EngineCall& second = wait_for_second_attempt();
  report_arrival(second, 1, {}, "another prompt");
  EXPECT_FALSE(second.is_open());
  send_token(get_first_call(), 'b');
  EXPECT_EQ(get_client_text(), "ab");
  EXPECT_FALSE(exchanges_[0]->is_complete());
}

TEST_F(HedgedStream, DeliversEachTokenOfAnInstanceThatResumesFromRepeatedPauses) {
  ScriptedInstance& instance = get_first_call().instance;
  std::string expected_text = "a";
  for (const char text : {'b', 'c', 'd'}) {
    instance.answers_polls = false;
    const EngineCall& second = wait_for_second_attempt();
    instance.answers_polls = true;
    send_token(get_first_call(), text);
    EXPECT_EQ(get_client_text(), expected_text += text);
    EXPECT_FALSE(second.is_open());
    world_.run_for(150ms);
  }
  stream_tokens(4, 500ms);
  EXPECT_EQ(decode_calls_.size(), 4);
}

TEST_F(HedgedStream, LeavesADrainingInstanceAtOnceWhileItsTokensFlow) {
  start_drain();
  world_.run_for(25ms);
  ASSERT_EQ(decode_calls_.size(), 2);
  for (int index = 0; index < 35; ++index) {
    send_token(get_first_call(), 'b');
    world_.run_for(20ms);
    if (index == 0) decode_calls_[1].set_poll_answer("running {}");
  }
  start_output(decode_calls_[1], "a", 'x');
  EXPECT_EQ(get_client_text(), "ax");
  EXPECT_FALSE(get_first_call().is_open());
  EXPECT_EQ(get_first_call().instance.outlier_error_count, 0);
}

TEST_F(HedgedStream, GoesOnAtADrainingInstanceIfItsSuccessorHasToQueue) {
  start_drain();
  EngineCall& second = wait_for_second_attempt();
  send_token(get_first_call(), 'b');
  second.send_report("queued {}");
  send_token(get_first_call(), 'c');
  EXPECT_EQ(get_client_text(), "abc");
  EXPECT_FALSE(second.is_open());
  world_.run_for(900ms);
  EXPECT_EQ(decode_calls_.size(), 2);
  start_output(wait_for_second_attempt(), "abc", 'x');
  EXPECT_EQ(get_client_text(), "abcx");
}

TEST_F(HedgedStream, StaysOnADrainingInstanceWhileTheOtherHasAQueue) {
  publish_wait(get_other_instance(), 2s);
  start_drain();
  world_.run_for(1s);
  EXPECT_EQ(decode_calls_.size(), 1);
  publish_wait(get_other_instance(), {});
  start_output(wait_for_second_attempt(), "a", 'x');
  EXPECT_EQ(get_client_text(), "ax");
}

TEST_F(HedgedStream, StaysOnADrainingInstanceIfItsSuccessorPredictsALongPrefill) {
  start_drain();
  EngineCall& second = wait_for_second_attempt();
  report_arrival(second, 1, 2100ms);
  EXPECT_FALSE(second.is_open());
  stream_tokens(1, 50ms);
  EXPECT_EQ(get_client_text(), "ab");
}

TEST_F(HedgedStream, WaitsOnceAndBrieflyForASuccessorThatIsSlowerThanPredicted) {
  start_drain();
  EngineCall& second = wait_for_second_attempt();
  report_arrival(second, 1, 2ms);
  second.set_poll_answer("running {}");
  stream_tokens(10, 50ms);
  ASSERT_EQ(get_client_text(), "a");
  stream_tokens(8, 50ms);
  EXPECT_EQ(get_client_text(), "a" + std::string(18, 'b'));
  EXPECT_FALSE(second.is_open());
  stream_tokens(20, 500ms);
  EXPECT_EQ(decode_calls_.size(), 2);
}

TEST_F(HedgedStream, StaysUntilTheExitOfADrainingInstanceIfItsHandoverWouldBeLong) {
  get_other_instance().load.set_unit_seconds(1);
  publish_wait(get_other_instance(), 100ms);
  get_first_call().instance.load.set_unit_seconds(1);
  get_first_call().instance.send_message();
  stream_tokens(4, 500ms);
  start_drain();
  stream_tokens(60, 500ms);
  EXPECT_EQ(decode_calls_.size(), 1);
  EXPECT_EQ(get_client_text(), "a" + std::string(64, 'b'));
  get_first_call().instance.process.kill();
  report_arrival(wait_for_second_attempt(), 65, 45s);
  EXPECT_TRUE(decode_calls_[1].is_open());
}

TEST_F(HedgedStream, WaitsBrieflyForASuccessorThatHasAFirstTokenButNoOutput) {
  start_drain();
  EngineCall& second = wait_for_second_attempt();
  report_arrival(second, 1);
  second.send_report("first_token {}");
  stream_tokens(17, 50ms);
  EXPECT_EQ(get_client_text(), "a" + std::string(17, 'b'));
  EXPECT_FALSE(second.is_open());
}

TEST_F(HedgedStream, KeepsItsSuccessorIfTheDrainingInstanceExitsDuringTheHandover) {
  start_drain();
  EngineCall& second = wait_for_second_attempt();
  stream_tokens(2, 50ms);
  get_first_call().instance.process.kill();
  world_.run_for(50ms);
  start_output(second, "a", 'x');
  EXPECT_EQ(get_client_text(), "ax");
  EXPECT_EQ(decode_calls_.size(), 2);
}

TEST_F(HedgedStream, FailsAfterAMinuteInAQueue) {
  wait_in_queue();
  world_.run_for(59s);
  ASSERT_FALSE(exchanges_[0]->is_complete());
  world_.run_for(2s);
  EXPECT_THAT(exchanges_[0]->get_response().body, testing::HasSubstr("generation_failed"));
}

TEST_F(HedgedStream, OutlastsMoreErrorEventsOfPausedEnginesThanItsBudgetOfFailures) {
  for (const char* field : {R"("code":503)", R"("type":"overloaded_error")"}) {
    for (std::size_t index = 0; index < options_.max_failed_attempts; ++index) {
      ASSERT_TRUE(abort_attempt(field));
    }
  }
  start_output(get_decode_call(), "a", 'x');
  EXPECT_EQ(get_client_text(), "ax");
}

TEST_F(HedgedStream, WaitsWithoutAnAttemptUntilOneOfThePausedEnginesResumes) {
  pause_all_engines();
  world_.run_for(50s);
  EXPECT_EQ(decode_calls_.size(), 1);
  set_paused(get_other_instance(), false);
  start_output(wait_for_second_attempt(), "a", 'x');
  EXPECT_EQ(get_client_text(), "ax");
}

TEST_F(HedgedStream, FailsIfAllEnginesStayPausedForAMinute) {
  pause_all_engines();
  world_.run_for(61s);
  EXPECT_THAT(exchanges_[0]->get_response().body, testing::HasSubstr("generation_failed"));
}

TEST_F(HedgedStream, GoesOnAtAPausedEngineThatFinishesItsRequests) {
  set_paused(get_first_call().instance, true);
  stream_tokens(3, 500ms);
  EXPECT_EQ(decode_calls_.size(), 1);
  EXPECT_EQ(get_client_text(), "abbb");
}

TEST_F(HedgedStream, FailsIfTenAttemptsAreAborted) {
  for (int index = 0; index < 9; ++index) ASSERT_TRUE(abort_attempt(R"("code":503)"));
  EXPECT_FALSE(abort_attempt(R"("code":503)"));
  EXPECT_THAT(exchanges_[0]->get_response().body, testing::HasSubstr("generation_failed"));
}

TEST_F(HedgedStream, StaysInAQueueInsteadOfReturningToAPausedEngine) {
  ASSERT_TRUE(abort_attempt(R"("code":503)"));
  EngineCall& queued = get_decode_call();
  queued.send_report("queued {}");
  queued.set_poll_answer("queued {}");
  world_.run_for(4s);
  EXPECT_EQ(decode_calls_.size(), 2);
  start_output(queued, "a", 'x');
  EXPECT_EQ(get_client_text(), "ax");
}

TEST_F(HedgedStream, ReturnsToAnEngineThatHasAbortedItIfTheOtherIsSilent) {
  ASSERT_TRUE(abort_attempt(R"("code":503)"));
  start_output(get_decode_call(), "a", 'x');
  get_other_instance().answers_polls = false;
  EngineCall& third = wait_for_second_attempt();
  EXPECT_EQ(&third.instance, &get_first_call().instance);
  start_output(third, "ax", 'y');
  EXPECT_EQ(get_client_text(), "axy");
}

class HedgedStreamWithTimeout : public HedgedStream {
 protected:
  HedgedStreamWithTimeout() : HedgedStream({{"X-Request-Timeout-Ms", "29000"}}) {}
};

TEST_F(HedgedStreamWithTimeout, StaysOnADrainingInstanceThatExitsAfterItsDeadline) {
  start_drain();
  stream_tokens(50, 500ms);
  EXPECT_EQ(decode_calls_.size(), 1);
  EXPECT_EQ(get_client_text(), "a" + std::string(50, 'b'));
}

TEST_F(HedgedStreamWithTimeout, FailsByItsDeadlineInAQueue) {
  wait_in_queue();
  world_.run_for(28s);
  ASSERT_FALSE(exchanges_[0]->is_complete());
  world_.run_for(1s);
  EXPECT_THAT(exchanges_[0]->get_response().body, testing::HasSubstr("generation_failed"));
}

TEST_F(HedgedStreamWithTimeout, LeavesAnInstanceThatHangsDuringItsDrain) {
  start_drain();
  get_first_call().instance.answers_polls = false;
  start_output(wait_for_second_attempt(), "a", 'x');
  EXPECT_EQ(get_client_text(), "ax");
}

using SecondAttempt = FailoverFixture;

TEST_F(SecondAttempt, NeverRunsBesideOneThatRunsTools) {
  constexpr const char* kToolArrival =
      R"(arrived {generation_report: '{"prompt_token_count":100,"max_tokens":9,"model_digest":"m",)"
      R"("is_repeatable":true,"is_resumable":false,"resumed_token_count":0,)"
      R"("has_side_effects":true}'})";
  start_fleet(1, 3);
  for (const std::size_t index : {0U, 1U}) {
    start_request();
    ASSERT_TRUE(world_.run_until([this] { return get_live_attempts().size() == 2; }, 1s));
    EngineCall& call = *get_live_attempts().at(index);
    call.send_report(kToolArrival);
    call.instance.answers_polls = false;
    world_.run_for(1s);
    EXPECT_THAT(get_live_attempts(), testing::ElementsAre(&call));
    call.instance.answers_polls = true;
    exchanges_.clear();
    world_.run_for(1s);
  }
}

TEST_F(SecondAttempt, ThatRepeatsOtherTextLeavesTheStreamToTheFirst) {
  const auto send_text = [](EngineCall& call, char text) {
    report_first_token(call,
                       R"(arrived {generation_report: '{"prompt_token_count":100,"max_tokens":9,)"
                       R"("model_digest":"m","is_repeatable":true,"is_resumable":false,)"
                       R"("resumed_token_count":0}'})");
    call.send_event(fmt::format(R"({{"choices":[{{"index":0,"text":"{}"}}]}})", text));
  };
  start_fleet(0, 2);
  http::Exchange& exchange = start_request({.is_streaming = true});
  EngineCall& first = get_decode_call();
  send_text(first, 'a');
  first.instance.answers_polls = false;
  ASSERT_TRUE(world_.run_until([this] { return get_live_attempts().size() == 2; }, 1s));
  send_text(get_decode_call(), 'x');
  ASSERT_THAT(get_live_attempts(), testing::ElementsAre(&first));
  exchange.get_response().body.clear();
  send_text(first, 'b');
  EXPECT_EQ(exchange.get_response().body, R"(data: {"choices":[{"index":0,"text":"b"}]})"
                                          "\n\n");
}

TEST_F(SecondAttempt, ThatHasToQueueHoldsNoPrefill) {
  start_fleet(1, 2);
  start_generation();
  get_decode_call().instance.process.kill();
  world_.run_for({});
  ASSERT_EQ(prefill_calls_.size(), 2);
  get_decode_call().send_report("queued {}");
  EXPECT_FALSE(get_prefill_call().is_open());
  get_decode_call().set_poll_answer("queued {}");
  world_.run_for(59s);
  ASSERT_EQ(get_status(), 0);
  get_decode_call().set_poll_answer("running {}");
  get_decode_call().send_report("arrived {prompt_tokens: 100 service_us: 3000000}");
  EXPECT_EQ(prefill_calls_.size(), 3);
  EXPECT_TRUE(finish_attempt(&get_decode_call()));
}

TEST_F(SecondAttempt, LeavesItsQueueAtOnceForAnInstanceWithRoom) {
  start_fleet(1, 3);
  start_generation();
  get_decode_call().instance.answers_polls = false;
  ASSERT_TRUE(world_.run_until([this] { return get_live_attempts().size() == 2; }, 1s));
  for (const bool is_replaced : {true, false}) {
    EngineCall& queued = get_decode_call();
    queued.send_report("queued {}");
    queued.set_poll_answer("queued {}");
    world_.run_for(100ms);
    // Both instances seem to have room, and the request must not alternate between them.
    EXPECT_EQ(queued.is_open(), !is_replaced);
    EXPECT_EQ(decode_calls_.size(), 3);
  }
}

TEST_F(SecondAttempt, ReturnsToAnInstanceThatHasLostItWhileTheFirstIsSilent) {
  start_fleet(1, 2);
  start_generation();
  get_decode_call().instance.answers_polls = false;
  ASSERT_TRUE(world_.run_until([this] { return get_live_attempts().size() == 2; }, 1s));
  EngineCall& second = get_decode_call();
  second.instance.close_control_connection();
  ASSERT_TRUE(world_.run_until([this] { return decode_calls_.size() == 3; }, 2s));
  EXPECT_EQ(&get_decode_call().instance, &second.instance);
  EXPECT_TRUE(finish_attempt(&get_decode_call()));
}

TEST_F(SecondAttempt, LeavesThePrefillInstanceOfASilentConsumerUnblamed) {
  start_fleet(2, 1);
  start_request();
  get_prefill_call().send_report(kArrived);
  get_decode_call().send_report("arrived {prompt_tokens: 100 service_us: 3000000}");
  decoders_[0].answers_polls = false;
  world_.run_for(500ms);
  get_prefill_call().send_response(503);
  EXPECT_EQ(prefill_calls_.size(), 1);
  EXPECT_EQ(describe_assignment(), "local after prefill_refused");
}

}  // namespace
}  // namespace kvhandoff::gateway
