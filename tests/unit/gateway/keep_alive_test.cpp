// A proxy cuts an idle connection, so a stream gets comments while it has no output.
#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

constexpr const char* kComment = ": keep-alive\n\n";
constexpr const char* kRepeatableArrival =
    R"(arrived {prompt_tokens: 100 generation_report: '{"prompt_token_count":100,"max_tokens":100,)"
    R"("model_digest":"a","is_repeatable":true,"is_resumable":false,"resumed_token_count":0}'})";

class KeepAlive : public ScriptedFleet {
 protected:
  KeepAlive() { options_.default_timeout = 60s; }

  http::Exchange& start_local_prefill(bool is_admitted, bool is_streaming = true) {
    http::Exchange& exchange = start_request({.is_streaming = is_streaming});
    get_decode_call().send_report(kRepeatableArrival);
    if (is_admitted) get_decode_call().set_poll_answer("running {} is_admitted: true");
    return exchange;
  }

  /// Returns what the client receives during `duration`.
  std::string read_body(Duration duration) {
    std::string& body = exchanges_.back()->get_response().body;
    body.clear();
    world_.run_for(duration);
    return body;
  }
};

TEST_F(KeepAlive, LongPrefillGetsItsStatusAndCommentsAndThenCompletes) {
  start_fleet(0, 1);
  http::Exchange& exchange = start_local_prefill(/*is_admitted=*/true);
  world_.run_for(14s);
  EXPECT_EQ(get_status(), 0);
  EXPECT_EQ(read_body(1500ms), kComment);
  EXPECT_EQ(get_status(), 200);
  EXPECT_EQ(read_body(1s), kComment);
  get_decode_call().send_report("first_token {}");
  get_decode_call().send_event();
  get_decode_call().send_event("[DONE]");
  EXPECT_TRUE(exchange.is_complete());
  EXPECT_THAT(exchange.get_response().body, HasSubstr(": X-KV-Path: local_prefill\n\ndata: {"));
  EXPECT_THAT(exchange.get_response().body, testing::EndsWith("}\n\ndata: [DONE]\n\n"));
}

TEST_F(KeepAlive, CommentOfTheEngineShortensTheDelayOfTheStatus) {
  start_fleet(0, 1);
  start_local_prefill(/*is_admitted=*/true);
  world_.run_for(2s);
  get_decode_call().send_chunk(kComment);
  EXPECT_EQ(read_body(100ms), kComment);
}

TEST_F(KeepAlive, RequestThatIsNotAdmittedCanStillBeRefused) {
  start_fleet(0, 1);
  start_local_prefill(/*is_admitted=*/false);
  get_decode_call().send_chunk(kComment);
  world_.run_for(20s);
  get_decode_call().send_report("refused {}");
  EXPECT_EQ(get_status(), 429);
}

TEST_F(KeepAlive, ResponseThatIsNoStreamGetsNoComment) {
  start_fleet(0, 1);
  start_local_prefill(/*is_admitted=*/true, /*is_streaming=*/false);
  world_.run_for(20s);
  EXPECT_EQ(get_status(), 0);
}

TEST_F(KeepAlive, ErrorAfterTheStatusIsAJsonEvent) {
  start_fleet(0, 1);
  http::Exchange& exchange = start_local_prefill(/*is_admitted=*/true);
  world_.run_for(16s);
  exchange.get_response().body.clear();
  get_decode_call().set_poll_answer("absent {}");
  get_decode_call().send_response(400, "plain\ntext");
  EXPECT_TRUE(exchange.is_complete());
  EXPECT_THAT(exchange.get_response().body, StartsWith(R"(data: {"error":)"));
  EXPECT_THAT(exchange.get_response().body, HasSubstr(R"(plain\ntext)"));
}

TEST_F(KeepAlive, MovedStreamGetsCommentsDuringItsPrefillAndItsRepetition) {
  constexpr const char* kChunk = R"({"choices":[{"index":0,"text":"a"}]})";
  start_fleet(0, 2);
  start_local_prefill(/*is_admitted=*/true);
  get_decode_call().send_report("first_token {}");
  for (int index = 0; index < 100; ++index) {
    get_decode_call().send_event(kChunk);
    ASSERT_EQ(read_body(50ms), "");
  }
  get_decode_call().instance.stop_api();
  get_decode_call().send_report(kRepeatableArrival);
  EXPECT_EQ(read_body(1s), kComment);
  get_decode_call().send_report("first_token {}");
  std::string body;
  for (int index = 0; index < 60; ++index) {
    get_decode_call().send_event(kChunk);
    body += read_body(50ms);
  }
  EXPECT_EQ(body, fmt::format("{0}{0}{0}", kComment));
}

}  // namespace
}  // namespace kvhandoff::gateway
