// vLLM answers 400 after generating if it cannot convert the output, such as a tool call.
#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

using InvalidOutput = ScriptedFleet;

constexpr const char* kError = R"({"error":{"code":400,"message":"input is no object"}})";

TEST_F(InvalidOutput, StatusReachesTheClientAfterOneGeneration) {
  start_fleet(1, 3);
  http::Exchange& exchange = start_generation();
  get_decode_call().set_poll_answer("absent {}");
  get_decode_call().send_response(400, kError);
  EXPECT_EQ(get_status(), 400);
  EXPECT_EQ(exchange.get_response().body, kError);
  EXPECT_EQ(decode_calls_.size(), 1);
}

TEST_F(InvalidOutput, StatusThatOvertakesTheReportOfTheFirstTokenReachesTheClient) {
  start_fleet(1, 3);
  start_handoff();
  get_decode_call().send_response(400, kError);
  get_decode_call().send_report("first_token {used_transfer: true attempt: 1}");
  get_decode_call().set_poll_answer("absent {}");
  world_.run_for(200ms);
  EXPECT_EQ(get_status(), 400);
  EXPECT_EQ(decode_calls_.size(), 1);
}

TEST_F(InvalidOutput, EventEndsAStreamThatHasBegun) {
  start_fleet(1, 3);
  http::Exchange& exchange = start_generation(/*is_streaming=*/true);
  get_decode_call().send_event();
  get_decode_call().send_event(kError);
  EXPECT_TRUE(exchange.is_complete());
  EXPECT_THAT(exchange.get_response().body, testing::EndsWith(fmt::format("data: {}\n\n", kError)));
  EXPECT_EQ(decode_calls_.size(), 1);
}

}  // namespace
}  // namespace kvhandoff::gateway
