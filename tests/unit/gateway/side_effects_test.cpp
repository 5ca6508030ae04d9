// Requests for which an instance's API server runs tools.
#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

using testing::HasSubstr;

class SideEffects : public ScriptedFleet, public testing::WithParamInterface<bool> {
 protected:
  /// The parameter selects a stream.
  void send_tool_request() {
    send_request({"POST", "/v1/responses", {}, fmt::format(R"({{"stream":{}}})", GetParam())});
    get_decode_call().send_report(
        R"(arrived {prompt_tokens: 100 service_us: 100000 generation_report: )"
        R"('{"prompt_token_count":100,"max_tokens":9,"model_digest":"model","is_repeatable":true,)"
        R"("is_resumable":false,"resumed_token_count":0,"has_side_effects":true}'})");
  }
  void start_tool_generation() {
    start_fleet(0, 2);
    send_tool_request();
    get_decode_call().send_report("first_token {}");
  }
  void expect_final_error() {
    world_.run_until([this] { return get_status() != 0; }, 3 * options_.default_timeout);
    EXPECT_EQ(decode_calls_.size(), 1);
    EXPECT_EQ(get_status(), 424);
    EXPECT_THAT(exchanges_.back()->get_response().body, HasSubstr("tools_may_have_run"));
  }
  void expect_completion() {
    const std::string response = R"({"status":"completed","kv_transfer_params":{}})";
    GetParam() ? get_decode_call().send_named_event(R"({"type":"response.completed","response":)" +
                                                    response + "}")
               : get_decode_call().send_response(200, response);
    EXPECT_EQ(get_status(), 200);
  }
};

INSTANTIATE_TEST_SUITE_P(, SideEffects, testing::Bool());

TEST_P(SideEffects, RequestIsNotRepeatedAfterACrash) {
  start_tool_generation();
  get_decode_call().instance.process.kill();
  expect_final_error();
}

TEST_P(SideEffects, RequestIsNotRepeatedAfterAnError) {
  start_tool_generation();
  get_decode_call().set_poll_answer("absent {}");
  get_decode_call().send_response(503);
  expect_final_error();
}

TEST_P(SideEffects, InternalErrorOfTheOnlyInstanceIsNotRetryable) {
  start_fleet(0, 1);
  send_tool_request();
  get_decode_call().set_poll_answer("absent {}");
  get_decode_call().send_response(500);
  expect_final_error();
}

TEST_P(SideEffects, RequestIsNotRepeatedIfTheReportOfItsFirstTokenMayBeLost) {
  start_fleet(0, 2);
  send_tool_request();
  get_decode_call().instance.answers_polls = false;
  expect_final_error();
}

TEST_P(SideEffects, ExitOfTheGatewayIsNotRetryable) {
  start_tool_generation();
  server_.reset();
  expect_final_error();
}

TEST_P(SideEffects, RequestWaitsForAPausedInstance) {
  start_tool_generation();
  get_decode_call().instance.answers_polls = false;
  world_.run_for(10s);
  ASSERT_EQ(decode_calls_.size(), 1);
  expect_completion();
}

TEST_P(SideEffects, SlowToolIsNoHang) {
  start_tool_generation();
  get_decode_call().set_poll_answer("absent {}");
  world_.run_for(30s);
  ASSERT_EQ(decode_calls_.size(), 1);
  expect_completion();
}

TEST_P(SideEffects, RequestMovesBeforeItsAssignment) {
  start_fleet(1, 2);
  send_tool_request();
  ASSERT_EQ(describe_assignment(), "none");
  get_decode_call().instance.process.kill();
  world_.run_for({});
  EXPECT_EQ(decode_calls_.size(), 2);
}

TEST_P(SideEffects, RequestMovesAfterARefusal) {
  start_fleet(0, 2);
  send_tool_request();
  ASSERT_NE(describe_assignment(), "none");
  get_decode_call().send_report("refused {}");
  EXPECT_EQ(decode_calls_.size(), 2);
}

TEST_P(SideEffects, LossOfThePrefillInstanceCostsOnlyTime) {
  start_fleet(1, 2);
  send_tool_request();
  get_prefill_call().send_report(kArrived);
  pods_[0].process.kill();
  world_.run_for({});
  EXPECT_THAT(describe_assignment(), testing::StartsWith("local"));
  get_decode_call().send_report("first_token {}");
  expect_completion();
}

}  // namespace
}  // namespace kvhandoff::gateway
