// What an open request keeps in the gateway, and what its requests to engines copy.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/json/parse.hpp>

#include "gateway/openai/engine_request.h"

namespace kvhandoff::gateway {
namespace {

namespace json = boost::json;

/// Returns a request as a server passes it to a handler.
std::shared_ptr<http::Request> create_shared_request(const char* path, std::string body) {
  auto request = std::make_shared<http::Request>(http::Request{"POST", path, {}, std::move(body)});
  request->self = request;
  return request;
}

std::string join_body(const http::Request& request) {
  std::string body;
  for (const http::SharedText& part : request.body_prefix) body += part.text;
  return body + request.body;
}

TEST(RequestMemory, ResumedStreamSharesTheBodyOfItsClient) {
  for (const bool is_chat : {false, true}) {
    const auto client_request = create_shared_request(
        is_chat ? kChatPath : kCompletionsPath,
        fmt::format(R"({{"stream":true,"{}":"{}","user":0.10,"kv_transfer_params":{{"a":1}}}})",
                    is_chat ? "messages" : "prompt", std::string(700'000, 'a')));
    const EngineRequest request(*client_request, "id", /*hashes_prefixes=*/false);
    EXPECT_NEAR(request.count_bytes(), 700'000, 100);

    const http::Request prefill = request.create_prefill_request("a");
    const http::Request decode =
        request.create_decode_request("b", true, "", std::vector<Token>{7, 8});
    ASSERT_EQ(decode.body_prefix.size(), 2);
    EXPECT_EQ(decode.body_prefix.back().owner, client_request);
    EXPECT_EQ(prefill.body_prefix.at(1).owner, client_request);
    EXPECT_LT(decode.count_body_bytes(), 701'000);
    EXPECT_THAT(decode.body, testing::HasSubstr(R"("user":0.10)"));
    json::object expected_fields = json::parse(client_request->body).as_object();
    expected_fields["return_token_ids"] = true;
    expected_fields[kTransferParameters] = json::parse(
        R"({"kvhandoff":"b","generated_token_ids":[7,8],"omits_prompt_token_ids":true})");
    EXPECT_TRUE(json::parse(join_body(decode)) == expected_fields);
  }
}

TEST(RequestMemory, OnlyAClientThatAsksForThePromptIdsGetsThemFromTheEngine) {
  const EngineRequest request({"POST", kChatPath, {}, R"({"stream":true,"return_token_ids":true})"},
                              "id", /*hashes_prefixes=*/false);
  EXPECT_THAT(request.create_decode_request("b", true, "").body,
              testing::HasSubstr(R"("omits_prompt_token_ids":false)"));
  EXPECT_THAT(request.create_decode_request("b", true, "", std::vector<Token>{7}).body,
              testing::HasSubstr(R"("omits_prompt_token_ids":true)"));
}

TEST(RequestMemory, ManyMembersAreSharedAsOneAndStayEditable) {
  std::string members;
  for (int index = 0; index < 20'000; ++index) {
    members +=
        R"("":0,"stream":false,"kv_transfer_params":"client","ec_transfer_params":"client",)";
  }
  const auto client_request = create_shared_request(
      kCompletionsPath, '{' + members + R"("prompt":"a","stream":true,"max_tokens":7})");
  const EngineRequest request(*client_request, "id", /*hashes_prefixes=*/false);
  const http::Request prefill = request.create_prefill_request("a");
  const http::Request decode = request.create_decode_request("b", true, "");
  EXPECT_LT(prefill.body.size() + decode.body.size(), 1000);
  EXPECT_EQ(json::parse(join_body(prefill)), json::parse(R"({"":0,"prompt":"a","max_tokens":1,
      "kv_transfer_params":{"do_remote_decode":true,"kvhandoff":"a"}})"));
  EXPECT_EQ(json::parse(join_body(decode)), json::parse(R"({"":0,"prompt":"a","stream":true,
      "max_tokens":7,"return_token_ids":true,"kv_transfer_params":{"kvhandoff":"b",
      "generated_token_ids":[],"omits_prompt_token_ids":true}})"));
  EXPECT_EQ(join_body(decode).find("client"), std::string::npos);
}

}  // namespace
}  // namespace kvhandoff::gateway
