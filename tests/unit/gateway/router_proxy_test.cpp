#include <boost/json/parse.hpp>

#include "agent/timeouts.h"
#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

constexpr const char* kHandoff = R"({"kv_transfer_params":{"do_remote_prefill":true}})";
constexpr const char* kNoHandoff = R"({"choices":[]})";

class RouterProxy : public ScriptedFleet {
 protected:
  void start_proxy(int prefill_count) {
    start_fleet(prefill_count, 2);
    proxy_server_ = http::start_server(gateway_process_, {.address = {.port = 8001}});
    gateway_->add_proxy_routes(*proxy_server_);
    client_ = http::create_client(world_.start_process("router"), proxy_server_->get_address());
  }
  void send_prefill(const std::string& host, const std::string& extra_fields = "") {
    start_request(
        {.headers = {{"Host", host}},
         .extra_fields =
             extra_fields +
             R"("kv_transfer_params":{"do_remote_decode":true,"prompt_token_ids":[7]},)"});
  }
  void send_prefill() { send_prefill(pods_[0].hello.api_address()); }
  unsigned check_health(const std::string& host) {
    return send_request({"GET", "/health", {{"Host", host}}, ""}).get_response().status;
  }
  /// Returns when the trackers and the gateway have removed `instance`.
  void remove_instance(ScriptedInstance& instance) {
    instance.process.kill();
    world_.run_for(2 * timeouts::kUnlistedInstanceRetention);
  }
  std::string get_body() { return exchanges_.back()->get_response().body; }
  /// Completes the latest prefill request, which must be an urgent second attempt.
  void expect_second_attempt(const char* reason) {
    ASSERT_EQ(prefill_calls_.size(), 2);
    EXPECT_FALSE(prefill_calls_[0].is_open());
    EXPECT_EQ(&get_prefill_call().instance, &pods_[1]);
    EXPECT_TRUE(get_prefill_call().dispatch.is_urgent());
    EXPECT_EQ(events_.count_events("fallback", reason), 1);
    get_prefill_call().send_response(200, kHandoff);
    EXPECT_EQ(get_body(), kHandoff);
  }

  std::unique_ptr<http::Server> proxy_server_;
};

TEST_F(RouterProxy, KeepsTheRoutersChoiceAndParametersAndLeavesTheOffersOpen) {
  start_proxy(3);
  publish_wait(pods_[0], 20s);
  send_prefill();
  EngineCall& call = get_prefill_call();
  EXPECT_EQ(&call.instance, &pods_[0]);
  const boost::json::value parameters = boost::json::parse(call.body).at("kv_transfer_params");
  EXPECT_EQ(parameters.at_pointer("/prompt_token_ids/0"), 7);
  EXPECT_EQ(parameters.at("is_proxied"), true);
  call.send_report("arrived {wait_us: 20000000}");
  call.send_report("computed {}");
  call.send_response(200, kHandoff);
  world_.run_for(5s);
  EXPECT_EQ(get_body(), kHandoff);
  EXPECT_FALSE(call.is_cancelled);
  EXPECT_EQ(prefill_calls_.size() + decode_calls_.size(), 1);
}

TEST_F(RouterProxy, ReplacesASilentInstance) {
  start_proxy(2);
  send_prefill();
  pods_[0].answers_polls = false;
  world_.run_for(400ms);
  EXPECT_EQ(prefill_calls_.size(), 2);
  send_prefill();
  EXPECT_EQ(&get_prefill_call().instance, &pods_[1]);
}

TEST_F(RouterProxy, ReplacesASlowInstance) {
  start_proxy(2);
  send_prefill();
  get_prefill_call().send_report(kArrived);
  get_prefill_call().send_report("computing {remaining_us: 5000000 lost_us: 1000000}");
  expect_second_attempt("slow");
}

TEST_F(RouterProxy, ReplacesAnApiServerThatHangsAfterThePrefill) {
  start_proxy(2);
  send_prefill();
  get_prefill_call().send_report(kArrived);
  get_prefill_call().send_report("computed {}");
  get_prefill_call().set_poll_answer("absent {}");
  world_.run_for(1900ms);
  expect_second_attempt("stalled");
}

TEST_F(RouterProxy, ReplacesAnApiServerThatCloses) {
  start_proxy(2);
  send_prefill();
  get_prefill_call().send_report("computed {}");
  pods_[0].stop_api();
  expect_second_attempt("connection_failed");
}

TEST_F(RouterProxy, AnswersWithoutAHandoffIfNoInstanceCanGiveOne) {
  start_proxy(1);
  send_prefill("", R"("n":2,)");
  EXPECT_TRUE(prefill_calls_.empty());
  for (const unsigned status : {400, 429, 500}) {
    send_prefill();
    get_prefill_call().send_response(status);
  }
  send_prefill();
  get_prefill_call().send_report("refused {}");
  send_prefill();
  pods_[0].stop_agent();
  send_prefill();
  for (const auto& exchange : exchanges_) {
    EXPECT_EQ(exchange->get_response().status, 200);
    EXPECT_EQ(exchange->get_response().body, kNoHandoff);
  }
}

TEST_F(RouterProxy, ReportsALostPrefillInstanceAsHealthyBecauseItServesItsRequests) {
  start_proxy(1);
  const std::string host = pods_[0].hello.api_address();
  pods_[0].stop_api();
  EXPECT_EQ(check_health(host), 200);
  remove_instance(pods_[0]);
  EXPECT_EQ(check_health(host), 200);
  send_prefill(host);
  EXPECT_EQ(get_body(), kNoHandoff);
}

TEST_F(RouterProxy, LearnsTheAddressOfAnUnregisteredPrefillInstanceFromARequest) {
  start_proxy(1);
  EXPECT_EQ(check_health("prefill:8000"), 502);
  send_prefill("prefill:8000");
  EXPECT_EQ(check_health("prefill:8000"), 200);
}

TEST_F(RouterProxy, WithoutPrefillInstancesAnUnknownAddressIsHealthyUntilItGetsADecodeRequest) {
  start_proxy(0);
  EXPECT_EQ(check_health("prefill:8000"), 200);
  send_request({"POST", "/v1/completions", {{"Host", "decode:8000"}}, kHandoff});
  EXPECT_EQ(get_status(), 502);
  EXPECT_EQ(check_health("decode:8000"), 502);
  EXPECT_EQ(check_health("prefill:8000"), 200);
}

TEST_F(RouterProxy, NeverReportsALostDecodeInstanceAsHealthy) {
  start_proxy(1);
  // One API server has both roles.
  const std::string host = decoders_[0].hello.api_address();
  pods_[0].hello.set_api_address(host);
  reconnect_instance(pods_[0]);
  decoders_[0].stop_api();
  EXPECT_EQ(check_health(host), 503);
  pods_[0].process.kill();
  remove_instance(decoders_[0]);
  send_prefill(host);
  EXPECT_GE(check_health(host), 502);
}

TEST_F(RouterProxy, DisconnectOfTheRouterCancelsThePrefill) {
  start_proxy(1);
  send_prefill();
  exchanges_.clear();
  world_.run_for({});
  EXPECT_TRUE(get_prefill_call().is_cancelled);
  EXPECT_FALSE(get_prefill_call().is_open());
}

TEST_F(RouterProxy, RelaysTheDecodeRequestUnchanged) {
  start_proxy(1);
  for (ScriptedInstance& decoder : decoders_) {
    send_request({"POST", "/v1/completions", {{"Host", decoder.hello.api_address()}}, kHandoff});
    EXPECT_EQ(&get_decode_call().instance, &decoder);
    EXPECT_EQ(get_decode_call().body, kHandoff);
    get_decode_call().send_event("1");
    EXPECT_EQ(get_body(), "data: 1\n\n");
  }
}

TEST_F(RouterProxy, LongDecodeRequestOutlastsAPredecessorAtTheSameAddress) {
  start_proxy(1);
  const std::string host = decoders_[1].hello.api_address();
  decoders_[0].hello.set_api_address(host);
  reconnect_instance(decoders_[0]);
  decoders_[0].stop_agent();
  send_request({"POST", "/v1/completions", {{"Host", host}}, kHandoff});
  world_.run_for(3 * options_.default_timeout);
  ASSERT_TRUE(get_decode_call().is_open());
  get_decode_call().send_response(200);
  EXPECT_EQ(get_status(), 200);
}

TEST_F(RouterProxy, LostRequestWithAHostedToolGetsAStatusThatNoClientRetries) {
  start_proxy(1);
  const auto send_with_tool = [&](const std::string& type) -> http::Exchange& {
    return send_request({"POST",
                         "/v1/responses",
                         {{"Host", decoders_[0].hello.api_address()}},
                         R"({"input":"Hello","tools":[{"type":")" + type + R"("}]})"});
  };
  http::Exchange& hosted = send_with_tool("code_interpreter");
  http::Exchange& function = send_with_tool("function");
  const auto has_no_retry_header = [](const EngineCall& call) {
    return http::Request{.headers = call.headers}.find_header("X-KV-No-Retry").has_value();
  };
  EXPECT_TRUE(has_no_retry_header(decode_calls_.at(0)));
  EXPECT_FALSE(has_no_retry_header(decode_calls_.at(1)));
  decoders_[0].stop_api();
  world_.run_for(100ms);
  EXPECT_EQ(hosted.get_response().status, 424);
  EXPECT_EQ(function.get_response().status, 503);
  // A refused connection proves that no tool has run.
  EXPECT_EQ(send_with_tool("code_interpreter").get_response().status, 503);
}

TEST_F(RouterProxy, KeepsTheRoutersDataParallelRankOrItsAbsence) {
  start_proxy(2);
  const std::string host = pods_[0].hello.api_address();
  for (int rank = 0; rank < 2; ++rank) {
    pods_[rank].hello.set_api_address(host);
    pods_[rank].hello.set_is_data_parallel(true);
    pods_[rank].hello.set_data_parallel_rank(rank);
    reconnect_instance(pods_[rank]);
  }
  const char* prefill_body = R"({"kv_transfer_params":{"do_remote_decode":true}})";
  for (const auto& [rank, body] :
       {std::pair("1", prefill_body), {"1", prefill_body}, {"1", "{}"}, {"", "{}"}}) {
    http::Request request{"POST", "/v1/completions", {{"Host", host}}, body};
    if (*rank != '\0') request.headers.push_back({"X-data-parallel-rank", rank});
    send_request(request);
    request.headers = get_prefill_call().headers;
    EXPECT_EQ(request.find_header("X-data-parallel-rank"), rank);
  }
}

TEST_F(RouterProxy, ReachesNoUnregisteredAddressAndNoAdministrativeRoute) {
  start_proxy(1);
  const auto server = http::start_server(world_.start_process("other"), {.address = {}});
  const std::string host = server->get_address().to_string();
  send_request({"GET", "/health", {{"Host", host}}, ""});
  EXPECT_EQ(get_status(), 502);
  send_request({"POST", "/v1/completions", {{"Host", host}}, "{}"});
  EXPECT_EQ(get_status(), 502);
  send_request({"POST", "/sleep", {{"Host", pods_[0].hello.api_address()}}, "{}"});
  EXPECT_EQ(get_status(), 404);
  send_prefill(host);
  EXPECT_EQ(prefill_calls_.size(), 1);
  EXPECT_TRUE(server->get_statistics().response_counts_by_status.empty());
}

}  // namespace
}  // namespace kvhandoff::gateway
