// What the engines and the client receive while no instance fails.
#include <boost/json/parse.hpp>

#include "unit/vllm/gateway_fixture.h"

namespace kvhandoff::vllm {
namespace {

namespace json = boost::json;
using testing::HasSubstr;
using testing::Not;

using VllmRequest = GatewayFixture;

TEST_F(VllmRequest, GoesThroughAPrefillInstanceInEveryForm) {
  start_fleet(1, 1);
  for (const bool is_chat : {false, true}) {
    for (const bool is_streaming : {false, true}) {
      expect_success(
          start_call({.is_streaming = is_streaming,
                      .is_chat = is_chat,
                      .extra_fields = R"("min_tokens":3,"stream_options":null,)",
                      .headers = {{"X-Request-Id", "a"}, {"Authorization", "Bearer k"}}}));
      const auto& [prefill_time, prefill_request, prefill_body] =
          prefill_engines_[0].requests.back();
      EXPECT_EQ(prefill_body.at("max_tokens"), 1);
      EXPECT_FALSE(prefill_body.contains("stream") || prefill_body.contains("min_tokens"));
      EXPECT_EQ(prefill_body.at("kv_transfer_params"),
                json::parse(R"({"do_remote_decode":true,"request_id":"a","attempt":1})"));
      EXPECT_EQ(prefill_request.find_header("Authorization"), "Bearer k");
      EXPECT_EQ(decode_engines_[0].requests.back().body.at("kv_transfer_params").at("pod"),
                "pod/0");
    }
  }
  EXPECT_EQ(events_.count_events("fallback"), 0);
}

TEST_F(VllmRequest, LosesTheTransferParametersOfTheClientAndKeepsEveryOtherByte) {
  start_fleet(1, 1);
  const std::string kept_field = R"("tools" : [{"maximum": 0.1, "id": 123456789012345678901234}] )";
  const std::string fields = R"("kv_transfer_params":{"remote_host":"marker"}, )" + kept_field +
                             R"(,"kv_transfer_\u0070arams":{"a":"marker"},)"
                             R"("ec_transfer_params":{"a":"marker"},)";
  expect_success(start_call({.extra_fields = fields}));
  prefill_engines_[0].kill_processes();
  expect_success(start_call({.extra_fields = fields}));

  const auto& decode_requests = decode_engines_[0].requests;
  for (const auto& received : {prefill_engines_[0].requests.back(), decode_requests.back(),
                               decode_requests[decode_requests.size() - 2]}) {
    EXPECT_THAT(received.request.body, Not(HasSubstr("marker")));
    EXPECT_THAT(received.request.body, HasSubstr(kept_field));
  }
}

TEST_F(VllmRequest, IsPrefilledLocallyIfItsStateCannotBeTransferred) {
  start_fleet(1, 1);
  const std::size_t prefill_count = prefill_engines_[0].requests.size();
  for (const char* fields : {R"("n":2,)", R"("prompt_logprobs":0,)", R"("use_beam_search":true,)",
                             R"("echo":true,"logprobs":0,)"}) {
    expect_success(start_call({.extra_fields = fields}));
  }
  EXPECT_EQ(prefill_engines_[0].requests.size(), prefill_count);
  EXPECT_EQ(events_.count_events("fallback", "not_transferable"), 4);
}

TEST_F(VllmRequest, GetsTheObjectionOfTheEngineOrOfTheGateway) {
  start_fleet(1, 2);
  prefill_engines_[0].status = decode_engines_[0].status = decode_engines_[1].status = 404;
  const Call& call = start_call();
  wait_for_end(call);
  EXPECT_EQ(call.get_response().status, 404);
  EXPECT_THAT(call.get_response().body, HasSubstr("from decode/"));
  EXPECT_EQ(events_.count_events("worker_lost"), 0);

  for (const Call* invalid : {&send_request({"POST", "/v1/completions", {}, "[1]"}),
                              &send_request({"POST", "/v1/completions", {}, R"({"a":1,})"}),
                              &start_call({.headers = {{"Last-Event-ID", "1"}}})}) {
    wait_for_end(*invalid);
    EXPECT_EQ(invalid->get_response().status, 400);
  }
}

TEST_F(VllmRequest, IsAbortedOnTheEngineWhenItsClientDisconnects) {
  start_fleet(1, 1);
  for (std::deque<MockEngine>* engines : {&prefill_engines_, &decode_engines_}) {
    Call& call = start_call({.max_tokens = 1000});
    const MockEngine& engine = wait_for_busy_engine(*engines);
    call.exchange.reset();
    world_.run_for(10ms);
    EXPECT_EQ(engine.get_open_count(), 0);
    world_.run_for(1s);
    EXPECT_EQ(decode_engines_[0].get_open_count(), 0);
  }
  EXPECT_EQ(events_.count_events("finish", "cancelled"), 2);
}

TEST_F(VllmRequest, IsRefusedUntilADecodeInstanceAnswers) {
  start_fleet(1, 0);
  MockEngine& engine = start_engine("decode/0");
  engine.api_process.pause();
  world_.run_for(2s);
  const Call& call = start_call();
  wait_for_end(call);
  EXPECT_EQ(call.get_response().status, 503);
  EXPECT_FALSE(gateway_->is_ready());

  engine.api_process.resume();
  world_.run_for(500ms);
  EXPECT_TRUE(gateway_->is_ready());
  const Call& models = send_request({.method = "GET", .path = "/v1/models"});
  wait_for_end(models);
  EXPECT_THAT(models.get_response().body, HasSubstr("mock"));
}

TEST_F(VllmRequest, PairsOnlyInstancesWithTheSameFingerprint) {
  start_fleet(1, 1);
  start_engine("pod/new", "new model");
  const MockEngine& new_engine = start_engine("decode/new", "new model");
  world_.run_for(5s);
  run_calls(30, 100ms);

  ASSERT_FALSE(new_engine.requests.empty());
  for (const auto& received : new_engine.requests) {
    EXPECT_EQ(received.body.at("kv_transfer_params").at("pod"), "pod/new");
  }
}

TEST_F(VllmRequest, IsRefusedAtOnceOrServedByItsDeadlineUnderOverload) {
  start_fleet(2, 1);
  const std::size_t first_index = calls_.size();
  // The prefill instances serve 10 requests a second.
  for (int index = 0; index < 1200; ++index) {
    start_call({.headers = {{"X-Request-Timeout-Ms", "4000"}}});
    world_.run_for(25ms);
  }
  std::size_t served_count = 0;
  for (std::size_t index = first_index; index < calls_.size(); ++index) {
    const Call& call = calls_[index];
    wait_for_end(call);
    EXPECT_LT(*call.response_time - call.start_time, 4010ms);
    if (call.get_response().status == 429) continue;
    expect_success(call);
    ++served_count;
  }
  EXPECT_GE(served_count, 285);
}

TEST_F(VllmRequest, IsNeverCalledSlowOnAFleetThatIsFarSlowerThanThePrior) {
  start_fleet(2, 0);
  start_engine("decode/0").prefill_time_per_token = 3ms;
  for (MockEngine& engine : prefill_engines_) engine.prefill_time_per_token = 3ms;
  world_.run_for(2s);
  run_calls(10, 0ms);
  run_calls(20, 1600ms);
  EXPECT_EQ(events_.count_events("fallback"), 0);
}

TEST_F(VllmRequest, IsNotCalledSlowForBeingLongerThanAnyMeasuredPrompt) {
  start_fleet(1, 1);
  prefill_engines_[0].prefill_time_per_token *= 5;
  expect_success(start_call({.token_count = 16'000}));
  expect_success(start_call({.token_count = 16'000}));
  EXPECT_EQ(events_.count_events("fallback"), 0);
}

}  // namespace
}  // namespace kvhandoff::vllm
