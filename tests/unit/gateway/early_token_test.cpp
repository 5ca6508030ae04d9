// When the client gets the prefill instance's token. resume_test.cpp checks the stream's content.
#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

using testing::HasSubstr;

class EarlyToken : public ScriptedFleet {
 protected:
  static std::string format_stream(int token_id) {
    return fmt::format(R"(data: {{"choices":[{{"text":" {0}","prompt_token_ids":[1],)"
                       R"("finish_reason":"length","token_ids":[{0}]}}]}})"
                       "\n\ndata: [DONE]\n\n",
                       token_id);
  }

  /// Returns when the prefill instance has answered with token 7.
  http::Exchange& finish_prefill() {
    constexpr const char* kReport =
        R"(arrived {prompt_tokens: 1 generation_report: '{"prompt_token_count":1,"max_tokens":9,)"
        R"("is_resumable":true,"sampling_digest":"","resumed_token_count":0,)"
        R"("resumed_text_bytes":0,"allows_early_token":true}'})";
    start_fleet(1, 2);
    http::Exchange& exchange = start_request(
        {.token_count = 1, .is_streaming = true, .extra_fields = R"("temperature":0,)"});
    get_prefill_call().send_report(kReport);
    get_decode_call().send_report(kReport);
    get_prefill_call().send_report("computed {}");
    get_prefill_call().send_response(200, format_stream(7));
    return exchange;
  }
};

TEST_F(EarlyToken, WaitsOnlyForTheAdmission) {
  http::Exchange& exchange = finish_prefill();
  EXPECT_TRUE(get_assignment().reports_admission());
  EXPECT_EQ(get_status(), 0);
  get_decode_call().send_report("admitted {}");
  EXPECT_THAT(exchange.get_response().body, HasSubstr(R"("text":" 7")"));
  EXPECT_THAT(exchange.get_response().body, HasSubstr(R"("finish_reason":null)"));
}

TEST_F(EarlyToken, DoesNotPreventARefusal) {
  finish_prefill();
  for (int index = 0; index < 2; ++index) get_decode_call().send_report("refused {}");
  EXPECT_EQ(get_status(), 429);
}

TEST_F(EarlyToken, StreamResumesIfTheDecodeInstanceGeneratesAnotherToken) {
  http::Exchange& exchange = finish_prefill();
  get_decode_call().send_report("admitted {}");
  get_decode_call().send_report("first_token {used_transfer: true attempt: 1}");
  get_decode_call().send_response(200, format_stream(8));
  EXPECT_EQ(decode_calls_.size(), 2);
  EXPECT_FALSE(exchange.is_complete());
  EXPECT_THAT(exchange.get_response().body, testing::Not(HasSubstr(" 8")));
}

}  // namespace
}  // namespace kvhandoff::gateway
