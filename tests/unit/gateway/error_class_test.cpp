// Errors that depend on the request, on the instance, or on both.
#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

class ErrorClass : public ScriptedFleet {
 protected:
  void reject_everywhere(unsigned status) {
    while (get_status() == 0) get_decode_call().send_response(status, R"({"error":"engine"})");
  }
};

class InternalError : public ErrorClass, public testing::WithParamInterface<int> {};

TEST_P(InternalError, OfEveryEngineReachesTheClientAndDegradesNoInstance) {
  start_fleet(0, GetParam());
  for (int index = 0; index < 20; ++index) {
    http::Exchange& exchange = start_request();
    reject_everywhere(500);
    ASSERT_EQ(get_status(), 500);
    EXPECT_EQ(exchange.get_response().body, R"({"error":"engine"})");
  }
  EXPECT_EQ(events_.count_events("worker_degraded"), 0);
}

INSTANTIATE_TEST_SUITE_P(InstanceCount, InternalError, testing::Values(1, 2, 4, 12));

TEST_F(ErrorClass, InternalErrorAfterEveryGenerationReachesTheClient) {
  start_fleet(0, 4);
  start_request();
  for (int index = 0; index < 3; ++index) {
    get_decode_call().send_report(kArrived);
    get_decode_call().send_report("first_token {}");
    get_decode_call().set_poll_answer("absent {}");
    get_decode_call().send_response(500);
    if (index < 2) world_.run_for(400ms);
  }
  EXPECT_EQ(get_status(), 500);
}

TEST_F(ErrorClass, InternalErrorOfAnExitingEngineIsRetryable) {
  start_fleet(0, 1);
  start_request();
  decoders_[0].answers_polls = false;
  get_decode_call().send_response(500);
  decoders_[0].stop_agent();
  EXPECT_EQ(get_status(), 503);
}

TEST_F(ErrorClass, InternalErrorOfADeadEngineIsRetryableWhileItsAgentAnswers) {
  start_fleet(0, 1);
  decoders_[0].health_status = 503;
  start_request();
  get_decode_call().send_response(500);
  EXPECT_EQ(get_status(), 503);
}

TEST_F(ErrorClass, RequestPassesTheApiServersThatShutDown) {
  start_fleet(0, 6);
  for (const char* path : {"/tokenize", "/v1/completions"}) {
    send_request({"POST", path, {}, R"({"prompt":"a"})"});
    for (int index = 0; index < 5; ++index) {
      get_decode_call().send_response(500);
      ASSERT_EQ(get_status(), 0) << path;
    }
    EXPECT_TRUE(get_decode_call().is_open());
  }
}

TEST_F(ErrorClass, InternalErrorOfTheLastInstanceIsRetryableIfItDrains) {
  start_fleet(0, 1);
  start_request();
  get_decode_call().instance.load.set_is_draining(true);
  get_decode_call().send_report("absent {}");
  get_decode_call().send_response(500);
  EXPECT_EQ(get_status(), 503);
}

TEST_F(ErrorClass, InternalErrorOfAQueryIsRetryableIfTheLastInstanceDrains) {
  start_fleet(0, 1);
  decoders_[0].load.set_is_draining(true);
  world_.run_for(2s);
  send_request({"POST", "/tokenize", {}, R"({"prompt":"a"})"});
  get_decode_call().send_response(500);
  EXPECT_EQ(get_status(), 503);
}

TEST_F(ErrorClass, InternalErrorOfOneInstanceIsRetryableIfAnotherHasRefused) {
  start_fleet(0, 2);
  start_request();
  get_decode_call().send_report("refused {}");
  get_decode_call().send_response(500);
  EXPECT_THAT(get_status(), testing::AnyOf(429, 503));
}

TEST_F(ErrorClass, InternalErrorOfEveryWorkingInstanceDoesNotWaitForAHungOne) {
  start_fleet(0, 3);
  decoders_[0].load.set_is_stalled(true);
  decoders_[0].send_message();
  start_request();
  for (int index = 0; index < 2; ++index) get_decode_call().send_response(500);
  EXPECT_EQ(get_status(), 500);
}

TEST_F(ErrorClass, RefusalsOfSlowInstancesAreNoOverload) {
  start_fleet(0, 12);
  start_request();
  for (int index = 0; index < 4; ++index) {
    get_decode_call().instance.load.set_unit_seconds(0.02);
    get_decode_call().send_report("refused {}");
  }
  EXPECT_EQ(get_status(), 0);
}

TEST_F(ErrorClass, PromptGoesToTheOnlyInstanceThatItFitsWithOnePrefill) {
  start_fleet(1, 6);
  start_request();
  get_prefill_call().send_report(kArrived);
  for (int index = 0; index < 5; ++index) get_decode_call().send_response(413);
  get_decode_call().send_report(kArrived);
  get_decode_call().send_report("first_token {used_transfer: true attempt: 1}");
  get_decode_call().send_response(200);
  EXPECT_EQ(get_status(), 200);
  EXPECT_EQ(prefill_calls_.size(), 1);
}

TEST_F(ErrorClass, PromptThatFitsNoInstanceGets413) {
  start_fleet(0, 4);
  start_request();
  reject_everywhere(413);
  EXPECT_EQ(get_status(), 413);
  EXPECT_EQ(decode_calls_.size(), 4);
}

TEST_F(ErrorClass, PromptThatMayFitABusyOrPausedInstanceGetsARetryableError) {
  start_fleet(0, 2);
  start_request();
  get_decode_call().send_report("refused {}");
  reject_everywhere(413);
  EXPECT_EQ(get_status(), 429);

  decoders_[0].process.pause();
  world_.run_for(2s);
  start_request();
  reject_everywhere(413);
  EXPECT_EQ(get_status(), 503);
}

TEST_F(ErrorClass, PromptThatMayFitALargerKilledInstanceGetsARetryableError) {
  start_fleet(0, 2);
  for (std::size_t index = 0; index < 2; ++index) {
    decoders_[index].hello.set_max_cache_tokens(50);
    decoders_[index].hello.set_max_staging_bytes(1000 + index);
    reconnect_instance(decoders_[index]);
  }
  decoders_[1].process.kill();
  world_.run_for(100ms);
  start_request();
  reject_everywhere(413);
  EXPECT_EQ(get_status(), 503);
}

class ErrorEvent : public ErrorClass {
 protected:
  static constexpr const char* kError = R"({"error":{"code":500,"message":"engine"}})";

  /// The event and the end of the stream arrive separately.
  void fail_stream() {
    EngineCall& call = get_decode_call();
    call.set_poll_answer("absent {}");
    call.send_event(kError);
    if (call.is_open()) call.responder->end_stream("data: [DONE]\n\n");
    world_.run_for(400ms);
  }
};

TEST_F(ErrorEvent, OfEveryEngineReachesTheClientAsStatus500) {
  start_fleet(0, 2);
  for (int index = 0; index < 10; ++index) {
    http::Exchange& exchange = start_request({.is_streaming = true});
    fail_stream();
    ASSERT_EQ(get_status(), 0);
    fail_stream();
    ASSERT_EQ(get_status(), 500);
    EXPECT_EQ(exchange.get_response().content_type, "application/json");
    EXPECT_EQ(exchange.get_response().body, kError);
  }
  EXPECT_EQ(events_.count_events("worker_degraded"), 0);
}

TEST_F(ErrorEvent, AfterEveryFirstTokenReachesTheClientAsStatus500) {
  start_fleet(0, 4);
  start_request({.is_streaming = true});
  for (int index = 0; index < 3; ++index) {
    get_decode_call().send_report(kArrived);
    get_decode_call().send_report("first_token {}");
    fail_stream();
  }
  EXPECT_EQ(get_status(), 500);
}

TEST_F(ErrorEvent, OfAnExitingEngineIsRetryable) {
  start_fleet(0, 1);
  start_request({.is_streaming = true});
  decoders_[0].answers_polls = false;
  get_decode_call().send_event(kError);
  get_decode_call().responder->end_stream("data: [DONE]\n\n");
  world_.run_for({});
  decoders_[0].stop_agent();
  EXPECT_EQ(get_status(), 503);
}

TEST_F(ErrorEvent, InAStreamThatStaysOpenMovesTheRequest) {
  start_fleet(0, 2);
  start_request({.is_streaming = true});
  get_decode_call().send_report(kArrived);
  get_decode_call().send_report("first_token {}");
  get_decode_call().set_poll_answer("absent {}");
  get_decode_call().send_event(kError);
  EXPECT_TRUE(world_.run_until([this] { return decode_calls_.size() == 2; }, 2s));
}

class ClosedStream : public ErrorClass {
 protected:
  http::Exchange& start_stream() {
    return send_request({"POST", "/v1/responses", {}, R"({"input":"a","stream":true})"});
  }
  void close_stream() {
    EngineCall& call = get_decode_call();
    call.set_poll_answer("absent {}");
    call.send_named_event(R"({"type":"response.created"})");
    const std::size_t call_count = decode_calls_.size();
    call.responder->break_stream("");
    EXPECT_TRUE(world_.run_until(
        [&] { return decode_calls_.size() > call_count || exchanges_.back()->is_complete(); }, 2s));
  }
};

TEST_F(ClosedStream, IsAResetAndNoErrorOfTheRequest) {
  start_fleet(0, 1);
  start_stream();
  for (int index = 0; index < 2; ++index) {
    get_decode_call().send_report(kArrived);
    close_stream();
  }
  EXPECT_EQ(get_status(), 0);
  EXPECT_EQ(decode_calls_.size(), 3);
}

TEST_F(ClosedStream, WithTheErrorEventOfEveryEngineReachesTheClientAsStatus500) {
  start_fleet(0, 3);
  for (int index = 0; index < 10; ++index) {
    http::Exchange& exchange = start_stream();
    for (int call_index = 0; call_index < 3; ++call_index) {
      ASSERT_EQ(get_status(), 0);
      EngineCall& call = get_decode_call();
      call.send_named_event(R"({"type":"response.created"})");
      call.send_named_event(R"({"type":"error","error":{"code":500,"message":"top_k"}})");
      call.responder->end_stream("");
      world_.run_for(200ms);
    }
    ASSERT_EQ(get_status(), 500);
    EXPECT_THAT(exchange.get_response().body, testing::HasSubstr("top_k"));
  }
  EXPECT_EQ(events_.count_events("worker_degraded"), 0);
}

TEST_F(ClosedStream, OfADeadEngineIsRetryable) {
  start_fleet(0, 1);
  decoders_[0].health_status = 503;
  start_stream();
  close_stream();
  EXPECT_EQ(get_status(), 503);
  EXPECT_EQ(decode_calls_.size(), 1);
}

TEST_F(ClosedStream, OfAKilledInstanceIsRetryable) {
  start_fleet(0, 1);
  start_stream();
  get_decode_call().send_named_event(R"({"type":"response.created"})");
  decoders_[0].process.kill();
  world_.run_for(400ms);
  EXPECT_EQ(get_status(), 503);
}

class MediaCacheMiss : public ErrorClass, public testing::WithParamInterface<int> {
 protected:
  void fail_on_every_instance() {
    start_fleet(0, GetParam());
    send_request({"POST",
                  "/v1/chat/completions",
                  {},
                  R"({"messages":[{"content":[{"image_url":{"url":"data:,a"}}]}]})"});
    for (int index = 0; index < GetParam(); ++index) get_decode_call().send_response(500);
    ASSERT_EQ(get_status(), 0);
  }
};

TEST_P(MediaCacheMiss, OfEveryInstanceIsRepairedByResendingTheRequest) {
  ASSERT_NO_FATAL_FAILURE(fail_on_every_instance());
  get_decode_call().send_report(kArrived);
  get_decode_call().send_report("first_token {}");
  get_decode_call().send_response(200);
  EXPECT_EQ(get_status(), 200);
}

TEST_P(MediaCacheMiss, DoesNotHideAPersistentError) {
  ASSERT_NO_FATAL_FAILURE(fail_on_every_instance());
  get_decode_call().send_response(500);
  EXPECT_EQ(get_status(), 500);
}

INSTANTIATE_TEST_SUITE_P(InstanceCount, MediaCacheMiss, testing::Values(1, 3));

class ShortTimeout : public ErrorClass {
 protected:
  /// Its prefill alone exceeds the timeout.
  static constexpr const char* kUncachedArrival =
      "arrived {prompt_tokens: 100 service_us: 1100000 min_response_us: 1200000}";

  void start_caching_fleet(int decode_count = 3) {
    start_fleet(1, decode_count);
    for (ScriptedInstance& instance : decoders_) {
      instance.hello.set_prefix_cache_tokens(1000);
      reconnect_instance(instance);
    }
  }
  void start_turn() {
    start_request({.headers = {{"X-Request-Timeout-Ms", "800"}}});
    get_prefill_call().send_report(kArrived);
  }
  void expect_rejection(std::size_t call_count) {
    EXPECT_EQ(get_status(), 400);
    EXPECT_THAT(exchanges_.back()->get_response().body, testing::HasSubstr("timeout_too_short"));
    EXPECT_EQ(decode_calls_.size(), call_count);
  }
};

TEST_F(ShortTimeout, IsMetByTheOnlyInstanceWithThePrefix) {
  start_caching_fleet();
  start_turn();
  for (int index = 0; index < 2; ++index) {
    get_decode_call().send_report(kUncachedArrival);
    ASSERT_EQ(get_status(), 0);
  }
  get_decode_call().send_report(
      "arrived {prompt_tokens: 100 cached_tokens: 96 service_us: 40000 min_response_us: 140000}");
  get_decode_call().send_report("first_token {}");
  get_decode_call().send_response(200);
  EXPECT_EQ(get_status(), 200);
  EXPECT_EQ(prefill_calls_.size(), 1);
}

TEST_F(ShortTimeout, IsRejectedIfNoInstanceHasThePrefix) {
  start_caching_fleet();
  start_turn();
  for (int index = 0; index < 3; ++index) get_decode_call().send_report(kUncachedArrival);
  expect_rejection(3);
}

TEST_F(ShortTimeout, IsRetryableIfABusyInstanceMayHaveThePrefix) {
  start_caching_fleet();
  start_turn();
  get_decode_call().send_report("refused {}");
  while (get_status() == 0) get_decode_call().send_report(kUncachedArrival);
  EXPECT_EQ(get_status(), 429);
}

TEST_F(ShortTimeout, IsRejectedAlthoughAnInstanceDrains) {
  start_caching_fleet();
  decoders_[0].load.set_is_draining(true);
  decoders_[0].send_message();
  start_turn();
  while (get_status() == 0) get_decode_call().send_report(kUncachedArrival);
  expect_rejection(2);
}

TEST_F(ShortTimeout, IsRejectedAfterFourDispatchesInALargeFleet) {
  start_caching_fleet(12);
  start_turn();
  while (get_status() == 0) get_decode_call().send_report(kUncachedArrival);
  expect_rejection(4);
}

TEST_F(ShortTimeout, IsRejectedAtOnceIfTheOutputAloneTakesTooLong) {
  start_caching_fleet();
  start_turn();
  get_decode_call().send_report(
      "arrived {prompt_tokens: 100 service_us: 100000 min_response_us: 1200000}");
  expect_rejection(1);
}

TEST_F(ShortTimeout, IsRejectedAtOnceWithoutPrefixCaches) {
  start_fleet(1, 3);
  start_turn();
  get_decode_call().send_report(kUncachedArrival);
  expect_rejection(1);
}

}  // namespace
}  // namespace kvhandoff::gateway
