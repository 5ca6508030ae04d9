// What the engines and the client receive while no instance fails.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/json/parse.hpp>

#include "unit/serving/traffic_fixture.h"

namespace kvhandoff::simulation {
namespace {

namespace json = boost::json;
using ::testing::HasSubstr;
using ::testing::Not;

class EngineRequests : public TrafficFixture {
 protected:
  void SetUp() override {
    start_cluster({.pod_count = 1,
                   .ranks_per_pod = 1,
                   .has_api_servers = true,
                   .max_total_body_bytes = 10'000,
                   .accepts_any_model = true},
                  FaultExtent::kAnyNode);
    for (const Member* member : get_fleet().find_members("pod,decode")) {
      auto& requests = member->kind == RoleKind::kRank ? prefill_requests_ : decode_requests_;
      member->api_server->on_request = [&requests](http::Request& request) {
        if (request.method == "POST") requests.push_back(request);
        return std::nullopt;
      };
    }
  }

  http::Response fetch_response(http::Request request) {
    const Address address = get_fleet().find_members("gateway").front()->address;
    const auto exchange = http::create_client(get_fleet().get_client_runtime(), address)
                              ->start_exchange(std::move(request), [] {});
    EXPECT_TRUE(simulation_->run_until([&] { return exchange->is_complete(); }, 10s));
    return exchange->get_response();
  }
  http::Response post_completion(std::string body, std::vector<http::Header> headers = {}) {
    return fetch_response({"POST", "/v1/completions", std::move(headers), std::move(body)});
  }

  std::vector<http::Request> prefill_requests_;
  std::vector<http::Request> decode_requests_;
};

using Usage = TrafficFixture;

TEST_F(Usage, TransferredTokensAreCachedOnlyIfThePrefillInstanceHadThem) {
  start_cluster(
      {.pod_count = 1, .ranks_per_pod = 1, .prefix_cache_tokens = 10'000, .has_api_servers = true},
      FaultExtent::kAnyNode);
  const Address address = get_fleet().find_members("gateway").front()->address;
  const auto client = http::create_client(get_fleet().get_client_runtime(), address);
  for (const bool is_streaming : {false, true}) {
    std::size_t cached_count = 0;
    for (const std::size_t token_count : {256, 1024}) {
      // vLLM counts every loaded token as cached.
      get_fleet().find_members("decode").front()->api_server->on_output = [](std::string& body) {
        const std::size_t offset = body.find(R"("total_tokens")");
        if (offset == std::string::npos) return;
        body.insert(offset, R"("prompt_tokens_details":{"cached_tokens":1024},)");
      };
      const std::string body = fmt::format(
          R"({{"prompt":[{}],"max_tokens":2{}}})",
          fmt::join(std::vector(token_count, is_streaming ? 1 : 2), ","),
          is_streaming ? R"(,"stream":true,"stream_options":{"include_usage":true})" : "");
      const auto exchange = client->start_exchange({"POST", "/v1/completions", {}, body}, [] {});
      ASSERT_TRUE(simulation_->run_until([&] { return exchange->is_complete(); }, 10s));
      EXPECT_THAT(exchange->get_response().body,
                  testing::HasSubstr(fmt::format(R"({{"cached_tokens":{}}})", cached_count)));
      cached_count = token_count;
    }
  }
  EXPECT_EQ(events_->count_events("first_token", "transfer"), 4);
}

TEST_F(EngineRequests, EveryFormGoesThroughAPrefillInstance) {
  for (const bool is_chat : {false, true}) {
    for (const bool is_streaming : {false, true}) {
      expect_completion(
          start_request({.max_tokens = 5,
                         .is_streaming = is_streaming,
                         .is_chat = is_chat,
                         .extra_fields = R"("min_tokens":3,"stream_options":null,)"}));
      const json::object body = json::parse(prefill_requests_.back().body).as_object();
      EXPECT_EQ(body.at("max_tokens"), 1);
      EXPECT_FALSE(body.contains("stream") || body.contains("min_tokens"));
      EXPECT_EQ(body.at("kv_transfer_params").at("do_remote_decode"), true);
    }
  }
  EXPECT_EQ(events_->count_events("first_token", "transfer"), 4);
}

TEST_F(EngineRequests, EnginesGetTheCredentialsAndClientsNoInternalField) {
  for (const char* body : {R"({"prompt":"a b"})", R"({"prompt":"a b","stream":true})"}) {
    const http::Response response = post_completion(body, {{"Authorization", "Bearer k"}});
    EXPECT_EQ(response.status, 200);
    EXPECT_THAT(response.body, Not(::testing::ContainsRegex("kv_transfer_params|token_ids")));
    EXPECT_EQ(prefill_requests_.back().find_header("Authorization"), "Bearer k");
    EXPECT_EQ(decode_requests_.back().find_header("Authorization"), "Bearer k");
  }
}

TEST_F(EngineRequests, TransferParametersOfTheClientAreRemovedAndEveryOtherByteIsKept) {
  const std::string kept_field = R"("other" : [{"maximum": 0.1, "id": 123456789012345678901234}] )";
  const std::string fields = R"("kv_transfer_params":{"remote_host":"marker"}, )" + kept_field +
                             R"(,"kv_transfer_\u0070arams":{"a":"marker"},)"
                             R"("ec_transfer_params":{"a":"marker"},)";
  expect_completion(start_request({.extra_fields = fields}));
  start_fault({.kind = FaultKind::kKill, .target = "pod/0", .duration = 1s});
  expect_completion(start_request({.extra_fields = fields}));
  for (const http::Request& request :
       {prefill_requests_.at(0), decode_requests_.at(0), decode_requests_.at(1)}) {
    EXPECT_THAT(request.body, Not(HasSubstr("marker")));
    EXPECT_THAT(request.body, HasSubstr(kept_field));
  }
}

TEST_F(EngineRequests, StateThatCannotBeTransferredNeedsNoPrefillInstance) {
  for (const std::string fields : {R"("n":2)", R"("prompt_logprobs":0)",
                                   R"("use_beam_search":true)", R"("echo":true,"logprobs":0)"}) {
    post_completion(R"({"prompt":"a b",)" + fields + "}");
  }
  EXPECT_EQ(post_completion(R"({"prompt":["a b","c"]})").status, 200);
  EXPECT_EQ(prefill_requests_.size(), 0);
  EXPECT_EQ(decode_requests_.size(), 5);
}

TEST_F(EngineRequests, ClientGetsTheErrorOfTheEngineOrOfTheGateway) {
  for (const char* body : {"[1]", R"({"a":1,})", R"({"prompt":[128000]})"}) {
    EXPECT_EQ(post_completion(body).status, 400) << body;
  }
  start_fault({.kind = FaultKind::kFailRequests,
               .target = "pod,decode",
               .duration = 1s,
               .api_status = 404});
  const http::Response response = post_completion(R"({"prompt":"a"})");
  EXPECT_EQ(response.status, 404);
  EXPECT_THAT(response.body, HasSubstr("from decode/0"));
  EXPECT_EQ(events_->count_events("worker_lost"), 0);
}

TEST_F(EngineRequests, ResponseNamesItsRequestPathAndPod) {
  const auto format_headers = [](const http::Response& response) {
    std::vector<std::string> lines;
    lines.reserve(response.headers.size());
    for (const auto& header : response.headers) lines.push_back(header.name + ": " + header.value);
    return lines;
  };
  EXPECT_THAT(
      format_headers(post_completion(R"({"prompt":"a"})", {{"X-Request-Id", "a1"}})),
      ::testing::IsSupersetOf({"X-Request-Id: a1", "X-KV-Path: transfer", "X-KV-Pod: pod/0"}));
  EXPECT_THAT(format_headers(post_completion("[")),
              ::testing::Contains(::testing::MatchesRegex("X-Request-Id: [0-9a-f]{32}")));
}

TEST_F(EngineRequests, InvalidTimeoutReachesNoEngine) {
  for (const char* value : {"0", "-1", "1.5", "soon", "86400001"}) {
    const http::Response response =
        post_completion(R"({"prompt":"a"})", {{"X-Request-Timeout-Ms", value}});
    EXPECT_EQ(response.status, 400) << value;
    EXPECT_THAT(response.body, HasSubstr("X-Request-Timeout-Ms"));
  }
  EXPECT_EQ(prefill_requests_.size() + decode_requests_.size(), 0);
}

TEST_F(EngineRequests, BodiesOfOpenRequestsAreLimitedBeforeParsing) {
  const Client& client = start_request({.max_tokens = 20, .extra_fields = std::string(6000, ' ')});
  simulation_->run_for(500ms);
  const std::string malformed_body(6000, '[');
  EXPECT_EQ(post_completion(malformed_body).status, 503);
  expect_completion(client);
  EXPECT_EQ(post_completion(malformed_body).status, 400);
}

TEST_F(EngineRequests, TokenIdsOfAStreamCountAgainstTheLimitAndAMoveAddsNothing) {
  // Its body has 3,000 bytes. The ids of 300 output tokens take between 1,200 and 2,400.
  const Client& client = start_request(1500, 400);
  ASSERT_TRUE(simulation_->run_until([&] { return client.has_output(); }, 5s));
  EXPECT_EQ(post_completion(std::string(6500, '[')).status, 400);
  start_fault({.kind = FaultKind::kKill, .target = "decode/0", .duration = 1s});
  ASSERT_TRUE(simulation_->run_until([&] { return client.get_next_token_index() > 10; }, 10s));
  EXPECT_EQ(post_completion(std::string(6500, '[')).status, 400);
  ASSERT_TRUE(simulation_->run_until([&] { return client.get_next_token_index() > 300; }, 30s));
  EXPECT_EQ(post_completion(std::string(6500, '[')).status, 503);
  expect_completion(client);
}

TEST_F(EngineRequests, DisconnectOfTheClientAbortsBothRequests) {
  for (const Duration delay : {50ms, 500ms}) {
    Client& client = start_request(100, 1000);
    simulation_->run_for(delay);
    client.disconnect();
    simulation_->run_for(10ms);
    for (const Member* member : get_fleet().find_members("pod,decode")) {
      EXPECT_EQ(member->api_server->get_open_request_count(), 0) << member->name;
    }
  }
  EXPECT_EQ(events_->count_events("finish", "cancelled"), 2);
}

TEST_F(EngineRequests, GatewayIsReadyAndListsModelsOnlyWithADecodeInstance) {
  start_fault({.kind = FaultKind::kKill, .target = "decode/0", .duration = 1s});
  simulation_->run_for(100ms);
  EXPECT_FALSE(get_gateway().is_ready());
  EXPECT_EQ(post_completion(R"({"prompt":"a"})").status, 503);
  simulation_->run_for(1400ms);
  EXPECT_TRUE(get_gateway().is_ready());
  EXPECT_THAT(fetch_response({.method = "GET", .path = "/v1/models"}).body,
              HasSubstr("fake-model"));
}

}  // namespace
}  // namespace kvhandoff::simulation
