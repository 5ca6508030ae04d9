// vLLM can answer an aborted beam search with status 200, the finish reason `stop` and other text.
#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

class BeamSearch : public ScriptedFleet {
 protected:
  void start_vllm_fleet() {
    options_.refuses_beam_search = true;
    start_fleet(1, 1);
  }
  void send_search(const char* path, const char* value = "true") {
    send_request(
        {"POST", path, {}, fmt::format(R"({{"prompt":"a","use_beam_search":{}}})", value)});
  }
  void expect_rejection() {
    EXPECT_EQ(get_status(), 400);
    EXPECT_THAT(exchanges_.back()->get_response().body, testing::HasSubstr("use_beam_search"));
    EXPECT_TRUE(prefill_calls_.empty());
    EXPECT_TRUE(decode_calls_.empty());
  }
};

TEST_F(BeamSearch, IsRejectedOnEveryRouteThatHasTheField) {
  start_vllm_fleet();
  for (const char* path :
       {"/v1/completions", "/v1/chat/completions", "/invocations", "/v1/chat/completions/batch"}) {
    for (const char* value : {"true", "1", R"("yes")"}) {
      SCOPED_TRACE(fmt::format("{} {}", path, value));
      send_search(path, value);
      expect_rejection();
    }
  }
}

TEST_F(BeamSearch, IsRejectedBehindAnotherRouter) {
  start_vllm_fleet();
  const auto proxy = http::start_server(gateway_process_, {.address = {.port = 8001}});
  gateway_->add_proxy_routes(*proxy);
  client_ = http::create_client(world_.start_process("router"), proxy->get_address());
  for (const char* path : {"/v1/completions", "/invocations", "/v1/chat/completions/batch"}) {
    SCOPED_TRACE(path);
    send_search(path);
    expect_rejection();
  }
}

TEST_F(BeamSearch, FalseValueIsForwarded) {
  start_vllm_fleet();
  std::size_t expected_count = 0;
  for (const char* value : {"false", "null", "0", R"("false")"}) {
    send_search("/v1/completions", value);
    EXPECT_EQ(decode_calls_.size(), ++expected_count) << value;
  }
}

// The fake model ignores the field. The first instance never gets the request.
TEST_F(BeamSearch, FieldDoesNotKeepARequestOfAnotherEngineOnALostConnection) {
  start_fleet(0, 2);
  send_search("/v1/completions");
  ASSERT_EQ(decode_calls_.size(), 1);
  EXPECT_TRUE(world_.run_until([this] { return decode_calls_.size() == 2; }, 2s));
}

}  // namespace
}  // namespace kvhandoff::gateway
