// vLLM drops the dispatch of a beam search, so its agent cannot report on it.
#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

constexpr std::array kBeamSearchPaths = {"/v1/completions", "/v1/chat/completions", "/invocations",
                                         "/v1/chat/completions/batch"};

class BeamSearch : public ScriptedFleet {
 protected:
  void start_vllm_fleet() {
    options_.forwards_beam_search = true;
    start_fleet(1, 2);
  }
  void send_search(const char* path, const char* value = "true") {
    send_request(
        {"POST", path, {}, fmt::format(R"({{"prompt":"a","use_beam_search":{}}})", value)});
  }
};

TEST_F(BeamSearch, RunsOnceOnADecodeInstance) {
  start_vllm_fleet();
  std::size_t expected_count = 0;
  for (const char* path : kBeamSearchPaths) {
    for (const char* value : {"true", "1", R"("yes")"}) {
      SCOPED_TRACE(fmt::format("{} {}", path, value));
      send_search(path, value);
      world_.run_for(2 * options_.default_timeout);
      ASSERT_EQ(decode_calls_.size(), ++expected_count);
      EXPECT_THAT(get_decode_call().body, testing::Not(testing::HasSubstr("kv_transfer_params")));
      get_decode_call().send_response(200);
      EXPECT_EQ(get_status(), 200);
    }
  }
  EXPECT_TRUE(prefill_calls_.empty());
}

TEST_F(BeamSearch, IsRelayedBehindAnotherRouter) {
  start_vllm_fleet();
  const auto proxy = http::start_server(gateway_process_, {.address = {.port = 8001}});
  gateway_->add_proxy_routes(*proxy);
  client_ = http::create_client(world_.start_process("router"), proxy->get_address());
  std::size_t expected_count = 0;
  for (const char* path : kBeamSearchPaths) {
    send_request({"POST",
                  path,
                  {{"Host", decoders_[0].hello.api_address()}},
                  R"({"use_beam_search":true})"});
    EXPECT_EQ(decode_calls_.size(), ++expected_count) << path;
  }
}

TEST_F(BeamSearch, FalseValueIsDispatched) {
  start_vllm_fleet();
  for (const char* value : {"false", "null", "0", R"("false")"}) {
    send_search("/v1/completions", value);
    EXPECT_THAT(get_decode_call().body, testing::HasSubstr("kv_transfer_params")) << value;
  }
  EXPECT_EQ(decode_calls_.size(), 4);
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
