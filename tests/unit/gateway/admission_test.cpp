// Whether and where a request starts, and its deadline.
#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

class Arrival : public ScriptedFleet {
 protected:
  void start_request_with_timeout(Duration timeout, bool is_streaming = false) {
    start_request({.is_streaming = is_streaming,
                   .headers = {{"X-Request-Timeout-Ms", std::to_string(timeout / 1ms)}}});
  }
  /// Whether a request goes to the prefill instance at once, given the two instances' queues.
  bool starts_handoff(std::size_t token_count, Duration prefill_wait, Duration decode_wait = {}) {
    publish_wait(pods_[0], prefill_wait);
    publish_wait(decoders_[0], decode_wait);
    const std::size_t old_count = prefill_calls_.size();
    start_request({.token_count = token_count});
    EXPECT_EQ(get_status(), 0);
    exchanges_.clear();
    world_.run_for({});
    return prefill_calls_.size() > old_count;
  }
  /// Sends requests that get no first token, until one is held.
  void exceed_overdue_limit() {
    while (exchanges_.size() == decode_calls_.size()) {
      ASSERT_LT(exchanges_.size(), 100);
      world_.run_for(25ms);
      start_request({.token_count = 1});
    }
  }
};

TEST_F(Arrival, IsRefusedAtOnceIfItsWaitExceedsTheLimitOrItsTimeout) {
  start_fleet(1, 1);
  publish_wait(pods_[0], 900ms);
  start_request_with_timeout(800ms);
  EXPECT_EQ(get_status(), 429);
  publish_wait(pods_[0], 5s);
  start_request();
  EXPECT_EQ(get_status(), 429);
  EXPECT_TRUE(decode_calls_.empty());
}

TEST_F(Arrival, QueuedRequestCountsExactlyOnce) {
  start_fleet(2, 1);
  publish_wait(pods_[1], 1500ms);
  start_request({.token_count = 1000});
  pods_[0].load.set_wait_us(1'000'000);
  get_prefill_call().send_report("arrived {service_us: 1000000}");
  start_request({.token_count = 1000});
  EXPECT_EQ(get_prefill_call().instance.domain.pod, "pod/0");
  get_prefill_call().send_report("absent {}");
  start_request();
  EXPECT_EQ(get_prefill_call().instance.domain.pod, "pod/1");
}

TEST_F(Arrival, HeldRequestsStartInOrderOnceFewAreOverdue) {
  start_fleet(0, 1);
  exceed_overdue_limit();
  const std::size_t started_count = decode_calls_.size();
  for (int index = 0; index < 5; ++index) start_request({.token_count = 1000});
  for (std::size_t index = 0; decode_calls_.size() == started_count; ++index) {
    exchanges_.at(index).reset();
    world_.run_for(25ms);
  }
  start_request({.extra_fields = R"("user":"latest",)"});
  EXPECT_LT(decode_calls_.size(), started_count + 6);
  EXPECT_THAT(get_decode_call().body, testing::Not(testing::HasSubstr("latest")));
}

TEST_F(Arrival, IsHeldForAtMostHalfOfItsDeadline) {
  start_fleet(0, 1);
  exceed_overdue_limit();
  world_.run_for(options_.default_timeout / 2 - 50ms);
  EXPECT_EQ(get_status(), 0);
  world_.run_for(100ms);
  EXPECT_EQ(get_status(), 429);
}

TEST_F(Arrival, HeldRequestStartsWithoutWaitingForATick) {
  start_fleet(0, 1);
  exceed_overdue_limit();
  for (int index = 0; index < 5; ++index) start_request();
  const std::size_t started_count = decode_calls_.size();
  exchanges_.front().reset();
  world_.run_for(1ms);
  EXPECT_EQ(decode_calls_.size(), started_count + 1);
}

TEST_F(Arrival, OtherTasksRunBetweenStartsWhileManyRequestsAreOverdue) {
  // The starts since the last task that a start posted, and their maximum.
  const auto start_count = std::make_shared<int>();
  const auto max_start_count = std::make_shared<int>();
  options_.on_event = [=, this](const auto& event) {
    if (event.name != "dispatch") return;
    *max_start_count = std::max(*max_start_count, ++*start_count);
    gateway_process_.post([start_count] { *start_count = 0; });
  };
  start_fleet(0, 8);
  for (int index = 0; index < 40; ++index) {
    start_request({.token_count = 1});
    get_decode_call().send_report("arrived {prompt_tokens: 1}");
  }
  world_.run_for(100ms);
  for (int index = 0; index < 8; ++index) start_request({.token_count = 1});
  ASSERT_EQ(decode_calls_.size(), 40);
  *max_start_count = 0;
  gateway_process_.pause();
  exchanges_.erase(exchanges_.begin(), exchanges_.begin() + 20);
  world_.run_for(1ms);
  gateway_process_.resume();
  world_.run_for(1ms);
  EXPECT_EQ(decode_calls_.size(), 48);
  // A start schedules the next one before it emits its event.
  EXPECT_LE(*max_start_count, 2);
}

TEST_F(Arrival, HeldRequestIsRefusedIfFirstTokensAreTooLateForItsTimeout) {
  start_fleet(0, 1);
  exceed_overdue_limit();
  exchanges_.pop_back();
  start_request_with_timeout(1s);
  world_.run_for(400ms);
  EXPECT_EQ(get_status(), 0);
  decode_calls_.front().send_report("first_token {}");
  EXPECT_EQ(get_status(), 429);
}

TEST_F(Arrival, AsksAtMostFourDecodeInstances) {
  start_fleet(1, 6);
  start_request();
  for (int index = 0; index < 4; ++index) get_decode_call().send_report("refused {}");
  EXPECT_EQ(decode_calls_.size(), 4);
  EXPECT_EQ(get_status(), 429);
}

TEST_F(Arrival, AtAFleetWithoutMemoryAsksOneInstanceAndCostsNoPrefill) {
  start_fleet(1, 3);
  for (const bool is_full : {false, true}) {
    for (ScriptedInstance& decoder : decoders_) {
      decoder.load.set_free_tokens(1);
      decoder.load.set_is_full(is_full);
      decoder.send_message();
    }
    start_request();
    get_decode_call().send_report("refused {}");
    EXPECT_EQ(get_status(), 429);
    EXPECT_EQ(decode_calls_.size(), 1);
    EXPECT_TRUE(prefill_calls_.empty());
  }
}

TEST_F(Arrival, BodiesOfOpenRequestsAreLimited) {
  options_.max_total_body_bytes = 300;
  start_fleet(0, 1);
  start_request();
  start_request();
  EXPECT_EQ(get_status(), 503);
  get_decode_call().send_response(400);
  start_request();
  EXPECT_EQ(get_status(), 0);
}

TEST_F(Arrival, BodiesOfForwardedRequestsAreLimited) {
  options_.max_total_body_bytes = 300;
  start_fleet(0, 1);
  const http::Request request{"POST", "/tokenize", {}, "{}" + std::string(200, ' ')};
  send_request(request);
  EXPECT_EQ(get_status(), 0);
  send_request(request);
  EXPECT_EQ(get_status(), 503);
}

TEST_F(Arrival, LastEventIdRequiresAnEngineThatSupportsIt) {
  start_fleet(0, 1);
  for (const bool is_supported : {false, true}) {
    decoders_[0].hello.set_supports_event_ids(is_supported);
    reconnect_instance(decoders_[0]);
    start_request({.headers = {{"Last-Event-ID", "1"}}});
    EXPECT_EQ(get_status(), is_supported ? 0 : 400);
  }
}

TEST_F(Arrival, AsksForTokenIdsOnlyIfTheStreamCanResume) {
  start_fleet(0, 1);
  const auto asks_for_token_ids = [&](const char* fields) {
    start_request({.is_streaming = true, .extra_fields = fields});
    return get_decode_call().body.find("return_token_ids") != std::string::npos;
  };
  EXPECT_FALSE(asks_for_token_ids(""));
  EXPECT_FALSE(asks_for_token_ids(R"("unknown":1,)"));
  decoders_[0].hello.set_supports_event_ids(true);
  reconnect_instance(decoders_[0]);
  EXPECT_TRUE(asks_for_token_ids(R"("unknown":1,)"));
  EXPECT_FALSE(asks_for_token_ids(R"("n":2,)"));
}

TEST_F(Arrival, TimeoutMustLeaveTimeForTheWholeResponse) {
  start_fleet(0, 2);
  start_request_with_timeout(1s);
  get_decode_call().send_report("arrived {min_response_us: 2000000}");
  EXPECT_EQ(get_status(), 400);
  start_request_with_timeout(5s);
  get_decode_call().send_report("arrived {decode_us: 2000000}");
  EXPECT_NEAR(get_assignment().first_token_timeout_us(), 2'900'000, 100'000);
  get_decode_call().instance.stop_agent();
  get_decode_call().send_report("refused {}");
  world_.run_for(150ms);
  get_decode_call().send_report("arrived {decode_us: 9000000 min_response_us: 9000000}");
  EXPECT_EQ(get_status(), 0) << "it was accepted";
  EXPECT_TRUE(get_decode_call().dispatch.is_accepted());
  EXPECT_EQ(get_decode_call().assignments.size(), 1);
}

TEST_F(Arrival, RetryAfterEveryInstanceHasRefusedAsksTheDecodeInstanceFirst) {
  start_fleet(1, 2);
  start_handoff();
  get_decode_call().instance.stop_agent();
  get_decode_call().send_report("refused {}");
  world_.run_for(150ms);
  EXPECT_EQ(decode_calls_.size(), 3);
  EXPECT_EQ(prefill_calls_.size(), 2);
}

TEST_F(Arrival, AtItsDeadlineIsRefusedOnlyIfNoAgentCanHaveAdmittedIt) {
  start_fleet(0, 1);
  for (const int phase : {0, 1, 2, 3}) {
    start_request_with_timeout(1s);
    if (phase > 0) get_decode_call().send_report(kArrived);
    if (phase == 2) get_decode_call().send_report("first_token {}");
    if (phase == 3) decoders_[0].stop_agent();
    world_.run_for(1s);
    EXPECT_EQ(get_status(), phase == 0 ? 429 : 503) << phase;
    EXPECT_EQ(events_.find_events("finish").back().event.attempt, 1);
  }
}

TEST_F(Arrival, WithoutATimeoutOnlyTheFirstTokenHasADeadline) {
  start_fleet(1, 1);
  const http::Exchange& generation = start_generation();
  start_handoff();
  world_.run_for(2 * options_.default_timeout);
  EXPECT_EQ(get_status(), 503);
  EXPECT_FALSE(generation.is_complete());
}

TEST_F(Arrival, StartedStreamIsCutAfterItsDeadlineOnlyIfItsInstanceHangs) {
  start_fleet(0, 1);
  start_request_with_timeout(1s, /*is_streaming=*/true);
  get_decode_call().send_report(kArrived);
  get_decode_call().send_report("first_token {}");
  get_decode_call().send_event();
  for (const bool is_stalled : {true, false, true}) {
    EXPECT_FALSE(exchanges_[0]->is_complete());
    decoders_[0].load.set_is_stalled(is_stalled);
    world_.run_for(is_stalled ? 500ms : 3s);
  }
  EXPECT_THAT(exchanges_[0]->get_response().body, testing::HasSubstr("generation_failed"));
}

TEST_F(Arrival, WithoutAHandoffNamesTheReason) {
  start_fleet(1, 1);
  start_request({.extra_fields = R"("n":2,)"});
  get_decode_call().send_report(kArrived);
  EXPECT_EQ(describe_assignment(), "local after not_transferable");
  decoders_[0].load.set_free_tokens(1);
  decoders_[0].send_message();
  start_request();
  get_decode_call().send_report(kArrived);
  EXPECT_EQ(prefill_calls_.size(), 1);
  pods_[0].stop_agent();
  start_request();
  get_decode_call().send_report(kArrived);
  EXPECT_EQ(describe_assignment(), "local after no_pod");
}

TEST_F(Arrival, SkipsALongQueueOnlyIfItFitsOneDecodeStep) {
  start_fleet(1, 1);
  EXPECT_TRUE(starts_handoff(10, 100ms));
  EXPECT_FALSE(starts_handoff(10, 900ms));
  EXPECT_TRUE(starts_handoff(100, 900ms));
}

TEST_F(Arrival, IdleDecodeInstanceReplacesALostPodButNotADrainingOne) {
  start_fleet(3, 1);
  pods_[1].source->start_drain();
  pods_[2].stop_agent();
  world_.run_for(1s);
  EXPECT_TRUE(starts_handoff(100, 900ms));
  pods_[2].process.kill();
  world_.run_for(2s);
  EXPECT_FALSE(starts_handoff(100, 900ms));
  EXPECT_TRUE(starts_handoff(100, 10ms));
  EXPECT_TRUE(starts_handoff(100, 900ms, 200ms));
  decoders_[0].load.set_unit_seconds(0.1);
  EXPECT_TRUE(starts_handoff(100, 900ms, 1ms));
}

TEST_F(Arrival, SuffixOfACachedPromptIsPrefilledLocallyIfThatCostsLess) {
  start_fleet(1, 1);
  decoders_[0].hello.set_prefix_cache_tokens(100'000);
  reconnect_instance(decoders_[0]);
  start_request({.token_count = 1024});
  get_prefill_call().send_report(kArrived);
  get_decode_call().send_report(kArrived);
  EXPECT_EQ(pods_[0].prefix_message_count, 0);
  EXPECT_FALSE(starts_handoff(1074, 100ms));
  EXPECT_FALSE(starts_handoff(1724, 100ms));
  // The suffix then takes 2.1 s with the streams' delay, and the whole prompt 1.8 s with its wait.
  decoders_[0].load.set_stream_count(10);
  EXPECT_TRUE(starts_handoff(1724, 100ms));
  EXPECT_FALSE(starts_handoff(1724, 900ms));
  EXPECT_FALSE(starts_handoff(1524, 100ms));
  // The wait for the decode instance delays no stream, so it counts once.
  EXPECT_FALSE(starts_handoff(1524, 100ms, 100ms));
  EXPECT_TRUE(starts_handoff(1524, 100ms, 150ms));
}

TEST_F(Arrival, UsesTheHistoryOfABusyDecodeInstanceOnlyIfNoPrefillInstanceHasIt) {
  start_fleet(1, 2);
  for (ScriptedInstance* instance : {&pods_[0], &decoders_[0], &decoders_[1]}) {
    instance->hello.set_prefix_cache_tokens(100'000);
    reconnect_instance(*instance);
  }
  start_request({.token_count = 1024});
  get_prefill_call().send_report(kArrived);
  get_decode_call().send_report(kArrived);
  ScriptedInstance& holder = get_decode_call().instance;
  holder.load.set_stream_count(100);
  holder.send_message();
  EXPECT_TRUE(starts_handoff(1124, 0ms));
  EXPECT_NE(&get_decode_call().instance, &holder);
  // Its agent has no keys on the new connection.
  reconnect_instance(pods_[0]);
  EXPECT_FALSE(starts_handoff(1124, 0ms));
  EXPECT_EQ(&get_decode_call().instance, &holder);
}

TEST_F(Arrival, GetsAHandoffIfTheHolderOfItsHistoryRefusesLocalPrefill) {
  start_fleet(1, 2);
  for (ScriptedInstance& decoder : decoders_) {
    decoder.hello.set_prefix_cache_tokens(100'000);
    reconnect_instance(decoder);
  }
  start_request({.token_count = 2048});
  get_prefill_call().send_report(kArrived);
  get_decode_call().send_report(kArrived);
  const ScriptedInstance& holder = get_decode_call().instance;
  exchanges_.clear();
  start_request({.token_count = 2148});
  get_decode_call().send_report(
      "arrived {prompt_tokens: 2148 cached_tokens: 2048 service_us: 100000}");
  ASSERT_EQ(describe_assignment(), "local after short_prefill");
  const std::size_t call_count = prefill_calls_.size();
  get_decode_call().send_report("refused {}");
  ASSERT_NE(&get_decode_call().instance, &holder);
  get_decode_call().send_report("arrived {prompt_tokens: 2148 service_us: 2148000}");
  EXPECT_EQ(prefill_calls_.size(), call_count + 1);
}

TEST_F(Arrival, ReturnsToThePrefillInstanceThatHasItsPrefix) {
  start_fleet(8, 1);
  for (ScriptedInstance& pod : pods_) {
    pod.hello.set_prefix_cache_tokens(100'000);
    reconnect_instance(pod);
  }
  for (int index = 0; index < 5; ++index) {
    start_generation();
    EXPECT_EQ(&get_prefill_call().instance, &prefill_calls_[0].instance);
  }
}

TEST_F(Arrival, WaitsBeyondTheLimitByTheTimeThatItsHistorySaves) {
  start_fleet(2, 1);
  for (ScriptedInstance& pod : pods_) {
    pod.hello.set_prefix_cache_tokens(100'000);
    reconnect_instance(pod);
  }
  start_request({.token_count = 5000});
  get_prefill_call().send_report(kArrived);
  ScriptedInstance& holder = get_prefill_call().instance;
  const auto stays_after_wait = [&](Duration wait) {
    exchanges_.clear();
    publish_wait(holder, wait);
    start_request({.token_count = 5100});
    EXPECT_EQ(get_status(), 0);
    return &get_prefill_call().instance == &holder;
  };
  // The history saves 5 s, and a burst may wait 3 s.
  EXPECT_TRUE(stays_after_wait(7500ms));
  EXPECT_FALSE(stays_after_wait(8500ms));
  for (ScriptedInstance& pod : pods_) publish_wait(pod, 4s);
  EXPECT_TRUE(stays_after_wait(4s));
  start_request({.token_count = 5100, .extra_fields = R"("cache_salt":"cold",)"});
  EXPECT_EQ(get_status(), 429);
  for (ScriptedInstance& pod : pods_) publish_wait(pod, 8500ms);
  start_request({.token_count = 5100});
  EXPECT_EQ(get_status(), 429);
}

TEST_F(Arrival, StaysWithOneFingerprintDuringAnUpgrade) {
  start_fleet(2, 2);
  for (ScriptedInstance* instance : {&pods_[1], &decoders_[1]}) {
    instance->hello.set_fingerprint("new");
    reconnect_instance(*instance);
  }
  for (int index = 0; index < 20; ++index) {
    publish_wait(decoders_[0], 1s);
    start_handoff();
    ASSERT_EQ(get_prefill_call().instance.hello.fingerprint(),
              get_decode_call().instance.hello.fingerprint());
    fail_load(FallbackReason::kSilent);
    ASSERT_EQ(describe_assignment(), "local after silent");
    get_decode_call().send_report("refused {}");
    // A new attempt has the other fingerprint on both sides, or prefills locally.
    get_decode_call().send_report(kArrived);
    if (get_prefill_call().is_open()) {
      ASSERT_EQ(get_prefill_call().instance.hello.fingerprint(),
                get_decode_call().instance.hello.fingerprint());
    }
    get_decode_call().send_report("refused {}");
    ASSERT_EQ(get_status(), 429);
  }
}

TEST_F(Arrival, DefaultDeadlineAllowsForTheSlowerInstanceAndATimeoutIsExact) {
  start_fleet(1, 1);
  pods_[0].load.set_base_unit_seconds(0.1);
  pods_[0].send_message();
  start_handoff();
  EXPECT_GT(get_assignment().first_token_timeout_us(), 30'000'000);
  start_request(
      {.headers = {{"X-Request-Timeout-Ms", "5000"}}, .extra_fields = R"("max_tokens":9,)"});
  EXPECT_EQ(events_.find_events("request").back().event.deadline, world_.get_time() + 5s);
}

TEST_F(Arrival, AtANewGatewayUsesFewDevicesAndIsRefusedUnparsedBehindALongQueue) {
  start_fleet(20, 1);
  for (int index = 0; index < 100; ++index) start_request({.token_count = 1});
  EXPECT_EQ(prefill_calls_.size(), 16);
  send_request({"POST", "/v1/completions", {}, "not JSON"});
  EXPECT_EQ(get_status(), 429);
}

TEST_F(Arrival, IsNeverHeldByTheBaseline) {
  options_.failure_scope = FailureScope::kConnection;
  start_fleet(20, 1);
  for (int index = 0; index < 100; ++index) start_request({.token_count = 1});
  world_.run_for(100ms);
  start_request();
  EXPECT_EQ(prefill_calls_.size(), 101);
}

TEST_F(Arrival, IsOverdueByTheUndisturbedSpeedOfItsDevice) {
  start_fleet(1, 1);
  pods_[0].load.set_unit_seconds(0.04);
  pods_[0].send_message();
  for (int index = 0; index < 40; ++index) start_request({.token_count = 1});
  world_.run_for(100ms);
  start_request({.token_count = 1});
  EXPECT_EQ(decode_calls_.size(), 40);
  EXPECT_EQ(get_status(), 0);
}

TEST_F(Arrival, AfterARefusalWaitsBeyondTheLimitByTheTimeThatItsHistorySaves) {
  start_fleet(2, 1);
  for (ScriptedInstance& pod : pods_) {
    pod.hello.set_prefix_cache_tokens(100'000);
    reconnect_instance(pod);
  }
  start_request({.token_count = 5000});
  get_prefill_call().send_report(kArrived);
  ScriptedInstance& holder = get_prefill_call().instance;
  exchanges_.clear();
  publish_wait(holder, 20s);
  start_request({.token_count = 5100});
  ASSERT_NE(&get_prefill_call().instance, &holder);
  publish_wait(holder, 5s);
  get_prefill_call().send_report("refused {retry_us: 9000000}");
  EXPECT_EQ(get_status(), 0);
  EXPECT_EQ(&get_prefill_call().instance, &holder);
}

}  // namespace
}  // namespace kvhandoff::gateway
