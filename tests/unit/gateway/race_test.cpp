// Reports and HTTP responses use different connections, so they arrive in any order.
#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

using Race = ScriptedFleet;

TEST_F(Race, ResponseWaitsForTheReportOfItsFirstToken) {
  start_fleet(1, 1);
  http::Exchange& exchange = start_handoff();
  get_decode_call().send_response(200);
  world_.run_for(200ms);
  EXPECT_EQ(get_status(), 0);
  get_decode_call().send_report("first_token {used_transfer: true attempt: 1}");
  EXPECT_THAT(exchange.get_response().headers,
              testing::Contains(testing::FieldsAre("X-KV-Path", "transfer")));
  EXPECT_FALSE(get_prefill_call().is_cancelled);
}

TEST_F(Race, ResponseWithoutAnyTokenIsRelayedOnceTheAgentLacksTheRequest) {
  start_fleet(0, 1);
  start_request();
  get_decode_call().send_response(200);
  world_.run_for(200ms);
  EXPECT_EQ(get_status(), 200);
}

TEST_F(Race, PrefillResponseMayOvertakeItsReports) {
  start_fleet(2, 1);
  for (const unsigned status : {200, 429}) {
    start_request();
    EngineCall& call = get_prefill_call();
    call.send_response(status);
    EXPECT_FALSE(call.is_cancelled);
  }
}

TEST_F(Race, RefusalThatArrivesOnBothConnectionsCountsOnce) {
  start_fleet(1, 3);
  start_request();
  decode_calls_.at(0).send_response(429);
  EXPECT_EQ(decode_calls_.size(), 2);
  decode_calls_.at(0).send_report("refused {}");
  EXPECT_EQ(decode_calls_.size(), 2);
  EXPECT_EQ(prefill_calls_.size(), 1);
}

// An agent that loses its connection aborts its pending requests, and the engine answers 429.
TEST_F(Race, AdmittedRequestIsNotRefusedIfItsAbortOvertakesTheEndOfTheConnection) {
  start_fleet(1, 1);
  start_handoff();
  get_decode_call().send_response(429);
  get_decode_call().set_poll_answer("absent {}");
  reconnect_instance(decoders_[0]);
  EXPECT_EQ(get_status(), 0);
  EXPECT_EQ(decode_calls_.size(), 2);
}

TEST_F(Race, RefusalOfAnAssignmentMayFollowItsResponse) {
  start_fleet(1, 1);
  start_handoff();
  get_decode_call().send_response(429);
  get_decode_call().send_report("refused {}");
  EXPECT_EQ(get_status(), 429);
}

TEST_F(Race, AdmittedRequestThatOnlyItsEngineRefusesMoves) {
  start_fleet(1, 2);
  start_handoff();
  get_decode_call().set_poll_answer("absent {}");
  get_decode_call().send_response(429);
  world_.run_for(200ms);
  EXPECT_EQ(decode_calls_.size(), 2);
}

TEST_F(Race, ReportsOnAnEarlierHandoffDoNotEndTheSecondAttempt) {
  start_fleet(3, 1);
  start_handoff();
  get_prefill_call().instance.stop_api();
  get_prefill_call().send_report(kArrived);
  get_decode_call().send_report("handoff_ended {attempt: 1}");
  get_decode_call().set_poll_answer("loading {attempt: 1 remaining_us: 9000000}");
  get_prefill_call().send_report("computed {}");
  world_.run_for(1s);
  EXPECT_EQ(get_decode_call().assignments.size(), 2);
  get_decode_call().send_report("first_token {used_transfer: true attempt: 1}");
  EXPECT_TRUE(get_prefill_call().is_cancelled);
}

TEST_F(Race, ComputedStateIsLoadedWhateverBecomesOfThePrefillConnections) {
  start_fleet(2, 1);
  start_handoff();
  ScriptedInstance& pod = get_prefill_call().instance;
  get_prefill_call().send_report("computed {}");
  pod.stop_api();
  pod.stop_agent();
  world_.run_for(1s);
  EXPECT_EQ(describe_assignment(), "handoff");
}

TEST_F(Race, AnswerThatWaitsForAPausedGatewayIsNoEvidenceOfAStall) {
  start_fleet(2, 1);
  start_request();
  get_decode_call().send_report(kArrived);
  EngineCall& call = get_prefill_call();
  ASSERT_TRUE(world_.run_until([&] { return call.poll_count > 0; }, 1s));
  gateway_process_.pause();
  call.send_report(kArrived);
  world_.run_for(2s);
  gateway_process_.resume();
  world_.run_for(100ms);
  EXPECT_EQ(describe_assignment(), "handoff");
}

TEST_F(Race, SequenceThatArrivesAfterTheFirstTokenIsPrefilledLocally) {
  start_fleet(1, 1);
  start_generation();
  world_.run_for(1s);
  EXPECT_EQ(describe_assignment(), "handoff");
  get_decode_call().send_report(kArrived);
  EXPECT_EQ(describe_assignment(), "local after not_transferable");
}

TEST_F(Race, ClientErrorIsRelayedOnlyIfTheAgentStillAnswers) {
  start_fleet(0, 2);
  start_request();
  get_decode_call().instance.answers_polls = false;
  get_decode_call().send_response(400);
  get_decode_call().instance.stop_agent();
  EXPECT_EQ(get_status(), 0);
  EXPECT_EQ(decode_calls_.size(), 2);
}

}  // namespace
}  // namespace kvhandoff::gateway
