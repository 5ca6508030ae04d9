// The usage fields of a response whose prompt was transferred.
#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

class TransferredUsage : public ScriptedFleet {
 protected:
  TransferredUsage() { start_fleet(1, 1); }

  /// Expects `client_usage` in a response and in a stream. The prompt has 100 tokens, of which the
  /// prefill instance had cached 32.
  void expect_usage(int stored_count, const std::string& engine_usage,
                    const std::string& client_usage) {
    for (const bool is_streaming : {false, true}) {
      http::Exchange& exchange = start_request({.is_streaming = is_streaming});
      get_prefill_call().send_report("arrived {prompt_tokens: 100 cached_tokens: 32}");
      get_decode_call().send_report(kArrived);
      get_decode_call().send_report(fmt::format(
          "first_token {{used_transfer: true attempt: 1 stored_tokens: {}}}", stored_count));
      const std::string output = R"({"usage":)" + engine_usage + "}";
      is_streaming ? get_decode_call().send_event(output)
                   : get_decode_call().send_response(200, output);
      EXPECT_THAT(exchange.get_response().body, testing::HasSubstr(client_usage));
    }
  }
};

TEST_F(TransferredUsage, CountsTheStoredTokensAfterTheHitAsCreated) {
  expect_usage(96, R"({"prompt_tokens_details":{"cached_tokens":99,"created_cache_tokens":0}})",
               R"({"cached_tokens":32,"created_cache_tokens":64})");
  expect_usage(96, R"({"input_tokens_details":{"cached_tokens":99,"cache_write_tokens":0}})",
               R"({"cached_tokens":32,"cache_write_tokens":64})");
}

TEST_F(TransferredUsage, InputTokensOfAMessageExcludeReadAndCreatedTokens) {
  expect_usage(
      96, R"({"input_tokens":1,"cache_read_input_tokens":99,"cache_creation_input_tokens":0})",
      R"({"input_tokens":4,"cache_read_input_tokens":32,"cache_creation_input_tokens":64})");
  expect_usage(
      100, R"({"input_tokens":0,"cache_read_input_tokens":99,"cache_creation_input_tokens":1})",
      R"({"input_tokens":0,"cache_read_input_tokens":32,"cache_creation_input_tokens":68})");
}

TEST_F(TransferredUsage, DecodeInstanceWithoutAPrefixCacheCreatesNothing) {
  expect_usage(
      0, R"({"input_tokens":1,"cache_read_input_tokens":99,"cache_creation_input_tokens":0})",
      R"({"input_tokens":68,"cache_read_input_tokens":32,"cache_creation_input_tokens":0})");
}

}  // namespace
}  // namespace kvhandoff::gateway
