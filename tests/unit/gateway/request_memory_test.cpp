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

TEST(RequestMemory, ResumedStreamReplacesItsPromptWithOneSharedText) {
  const std::vector<Token> token_ids(100'000, 12'345);
  for (const bool is_chat : {false, true}) {
    auto client_request = create_shared_request(
        is_chat ? kChatPath : kCompletionsPath,
        fmt::format(R"({{"stream":true,"{}":"{}","user":0.10,"kv_transfer_params":{{"a":1}}}})",
                    is_chat ? "messages" : "prompt", std::string(700'000, 'a')));
    EngineRequest request(*client_request, "id", /*hashes_prefixes=*/false);
    const std::weak_ptr<http::Request> client_body = std::exchange(client_request, nullptr);
    request.set_resume_point({std::span(token_ids).subspan(1), {.resumed_token_count = 1}});
    request.set_resume_point({token_ids, {.max_tokens = 5, .resumed_token_count = 2}});
    EXPECT_TRUE(client_body.expired());
    EXPECT_NEAR(request.count_bytes(), 600'000, 100);

    const http::Request prefill = request.create_prefill_request("a");
    const http::Request decode = request.create_decode_request("b", true, "");
    ASSERT_EQ(decode.body_prefix.size(), 2);
    EXPECT_EQ(decode.body_prefix.back().owner, prefill.body_prefix.at(1).owner);
    EXPECT_LT(decode.count_body_bytes(), 601'000);
    EXPECT_THAT(decode.body, testing::HasSubstr(R"("user":0.10)"));
    json::object fields = json::parse(join_body(decode)).as_object();
    json::object& parameters = fields.at(kTransferParameters).as_object();
    EXPECT_TRUE((is_chat ? parameters.at("prompt_token_ids") : fields.at("prompt")) ==
                json::array(token_ids.begin(), token_ids.end()));
    parameters.erase("prompt_token_ids");
    EXPECT_EQ(parameters, json::parse(R"({"kvhandoff":"b","generated_token_count":2})"));
    EXPECT_EQ(fields.at("max_tokens"), 5);

    request.release_resumed_prompt();
    EXPECT_LT(request.count_bytes(), 100);
    request.set_resume_point({token_ids, {.max_tokens = 5, .resumed_token_count = 2}});
    EXPECT_TRUE(join_body(request.create_decode_request("b", true, "")) == join_body(decode));
  }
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
      "max_tokens":7,"return_token_ids":true,"kv_transfer_params":{"kvhandoff":"b"}})"));
  EXPECT_EQ(join_body(decode).find("client"), std::string::npos);
}

}  // namespace
}  // namespace kvhandoff::gateway
