// Bodies whose meaning to vLLM the gateway has to preserve.
#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

class RequestBody : public ScriptedFleet {
 protected:
  RequestBody() { start_fleet(0, 1); }

  std::string get_id_header() {
    const http::Request request{"", "", get_decode_call().headers, ""};
    return std::string(request.find_header("X-Request-Id").value_or("none"));
  }
};

TEST_F(RequestBody, RequestIdAppliesUnlessTheClientSendsTheHeader) {
  start_request({.extra_fields = R"("request_id":"own",)"});
  EXPECT_EQ(get_id_header(), "own");
  start_request(
      {.headers = {{"X-Request-Id", "header"}}, .extra_fields = R"("request_id":"own",)"});
  EXPECT_EQ(get_id_header(), "header");
  start_request({.extra_fields = R"("request_id":"a\r\nb",)"});
  EXPECT_EQ(get_id_header(), "none");
}

TEST_F(RequestBody, ExtensionsOfPythonReachTheEngineUnchanged) {
  const std::string members =
      R"("a":[NaN,-Infinity,Infinity],"b\udc00":"\"NaN\\ud83d \ud83d\ude00 \ud83d","c":1)";
  for (const char* path : {"/v1/completions", "/tokenize"}) {
    const std::size_t call_count = decode_calls_.size();
    send_request({"POST", path, {}, "\xEF\xBB\xBF{" + members + "}"});
    ASSERT_EQ(decode_calls_.size(), call_count + 1);
    EXPECT_THAT(get_decode_call().body, testing::HasSubstr("{" + members));
  }
}

TEST_F(RequestBody, ExtensionsHideNeitherSyntaxErrorsNorTransferParameters) {
  for (const char* body : {R"({"a":1NaN})", R"({"a":-NaN})", R"({"a":Infinity1})", R"({NaN:1})",
                           R"({"a":"\ud83)", R"({"a":NaN,"kv_transfer_params":{}})"}) {
    send_request({"POST", "/tokenize", {}, body});
    EXPECT_EQ(get_status(), 400) << body;
  }
}

TEST_F(RequestBody, LongMembersReachTheEngineUnchanged) {
  const std::string members =
      fmt::format(R"("a":"{}","b":1,"c":"{}","d":"{}",)", std::string(3'000'000, 'a'),
                  std::string(20'000, 'c'), std::string(70'000, 'd'));
  start_request({.extra_fields = members});
  ASSERT_EQ(decode_calls_.size(), 1);
  EXPECT_TRUE(get_decode_call().body.starts_with('{' + members + R"("stream":false,)"));
  EXPECT_THAT(get_decode_call().body, testing::EndsWith("}}"));
}

TEST_F(RequestBody, EachPassOfTheLoopParsesOneBodyOfABurst) {
  constexpr std::size_t kRequestCount = 8;
  const std::string body =
      fmt::format(R"({{"user":"{}","prompt":"a"}})", std::string(3'800'000, 'a'));
  for (std::size_t index = 0; index < kRequestCount; ++index) {
    exchanges_.push_back(client_->start_exchange({"POST", "/v1/completions", {}, body}, [] {}));
  }
  // A token waits as long as this task does.
  std::size_t parsed_count = 0;
  for (int pass_index = 0; pass_index < 10'000 && parsed_count < kRequestCount; ++pass_index) {
    bool has_run = false;
    gateway_process_.post([&] { has_run = true; });
    ASSERT_TRUE(world_.run_until([&] { return has_run; }, 1s));
    const std::size_t earlier_count = std::exchange(parsed_count, events_.count_events("request"));
    EXPECT_LE(parsed_count, earlier_count + 1);
  }
  EXPECT_EQ(parsed_count, kRequestCount);
}

TEST_F(RequestBody, StringFalseRequestsNoStream) {
  send_request({"POST", "/v1/completions", {}, R"({"prompt":"a","stream":"False"})"});
  get_decode_call().send_report(kArrived);
  get_decode_call().send_report("first_token {}");
  get_decode_call().send_response(200);
  EXPECT_EQ(get_status(), 200);
}

}  // namespace
}  // namespace kvhandoff::gateway
