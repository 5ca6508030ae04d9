// The commands that a decode agent gives its engine, from admission to the first token.
#include "unit/agent/decode_fixture.h"

namespace kvhandoff::agent {
namespace {

TEST_F(Decode, ReportsALoadAndItsFirstToken) {
  const RequestId id = start_load();
  EXPECT_EQ(events_.find_events("admit").at(0).event.deadline, world_.get_time() + 10s);
  EXPECT_TRUE(poll_dispatch(id).has_running());
  agent_->report_load(id, {.received_bytes = 25, .total_bytes = 100, .remaining_time = 1s});
  world_.run_for(10ms);
  const proto::Report::Loading loading = poll_dispatch(id).loading();
  EXPECT_EQ(loading.received_share(), 0.25);
  EXPECT_EQ(loading.age_us(), 10'000);
  agent_->report_load(id, {.received_bytes = 100, .total_bytes = 100});
  EXPECT_TRUE(poll_dispatch(id).has_running());
  EXPECT_TRUE(agent_->finish_load(id, std::nullopt));
  for (int repetition = 0; repetition < 2; ++repetition) agent_->record_first_token(id);
  EXPECT_TRUE(get_last_report().first_token().used_transfer());
  agent_->remove_request(id, true);
  EXPECT_TRUE(poll_dispatch(id).has_absent());
  EXPECT_EQ(events_.count_events("decode_end", "completed"), 1);
}

TEST_F(Decode, FailedLoadWaitsBrieflyForTheGateway) {
  const RequestId id = start_load();
  agent_->report_load(id, {.total_bytes = 100});
  agent_->finish_load(id, FallbackReason::kSilent);
  EXPECT_EQ(get_last_report().handoff_ended().cause(), encode_cause(FallbackReason::kSilent));
  EXPECT_FALSE(poll_dispatch(id).has_loading());
  world_.run_for(100ms);
  EXPECT_THAT(take_commands(), IsEmpty());
  world_.run_for(100ms);
  EXPECT_TRUE(get_last_report().handoff_ended().is_local());
  assign_request(id, {.attempt = 2});
  EXPECT_THAT(take_commands(), ElementsAre(kPrefill));
}

TEST_F(Decode, SecondAttemptWaitsForTheCancelledLoadAndDiscardsItsState) {
  const RequestId id = start_load();
  assign_request(id, {"host/1", 2});
  assign_request(id, {"host/2", 3});
  EXPECT_THAT(take_commands(), ElementsAre(kCancelLoad));
  EXPECT_EQ(last_command_.reason, FallbackReason::kSlow);
  agent_->report_load(id, {.total_bytes = 100});
  EXPECT_FALSE(poll_dispatch(id).has_loading());
  EXPECT_FALSE(agent_->finish_load(id, std::nullopt));
  EXPECT_THAT(take_commands(), ElementsAre(kLoad));
  EXPECT_EQ(last_command_.handoff.attempt, 3);
}

TEST_F(Decode, ReportBetweenStepsTakesPrecedenceUntilItExpires) {
  const RequestId id = start_load();
  agent_->report_load_between_steps(id, {.received_bytes = 50, .total_bytes = 100});
  world_.run_for(10ms);
  agent_->report_load(id, {.received_bytes = 25, .total_bytes = 100});
  const proto::Report::Loading loading = poll_dispatch(id).loading();
  EXPECT_EQ(loading.received_share(), 0.5);
  EXPECT_EQ(loading.age_us(), 10'000);
  world_.run_for(250ms);
  agent_->report_load(id, {.received_bytes = 75, .total_bytes = 100});
  EXPECT_EQ(poll_dispatch(id).loading().received_share(), 0.75);
}

TEST_F(Decode, ReportsBetweenStepsDoNotHideAHungEngine) {
  const RequestId id = start_load();
  for (int index = 0; index < 60; ++index) {
    agent_->report_load_between_steps(id, {.total_bytes = 100});
    world_.run_for(25ms);
  }
  EXPECT_TRUE(agent_->is_stalled());
}

TEST_F(Decode, EarlyFailureIsReportedAtOnceAndItsReplacementWaitsForTheLoad) {
  const RequestId id = start_load();
  agent_->report_load_failure(id, FallbackReason::kSilent);
  EXPECT_EQ(get_last_report().handoff_ended().cause(), encode_cause(FallbackReason::kSilent));
  assign_request(id, {"host/1", 2});
  EXPECT_FALSE(agent_->try_accept_load(id));
  EXPECT_THAT(take_commands(), ElementsAre(kCancelLoad));
  agent_->finish_load(id, FallbackReason::kSilent);
  EXPECT_THAT(take_commands(), ElementsAre(kLoad));
  EXPECT_TRUE(agent_->try_accept_load(id));
}

TEST_F(Decode, FallbackNamesTheFailureOfTheLoadThatCancelledThePrefill) {
  const RequestId id = start_load();
  agent_->finish_load(id, FallbackReason::kChecksumMismatch);
  assign_request(id, {.host = std::nullopt, .cause = SkipReason::kPrefillRefused});
  EXPECT_EQ(events_.count_events("fallback", "checksum_mismatch"), 1);
}

TEST_F(Decode, FirstAssignmentMayBeASecondAttempt) {
  start_load({"host/1", 2});
  EXPECT_EQ(events_.find_events("fallback").at(0).event.attempt, 1);
  EXPECT_EQ(events_.find_events("fallback").at(0).event.domain.host, "host/0");
  EXPECT_EQ(events_.find_events("second_attempt").at(0).event.domain.host, "host/1");
}

TEST_F(Decode, WithdrawsOnlyTheLoadThatTheEngineHasNotTaken) {
  assign_request(add_request());
  assign_request(assign_request(add_request()), {.host = std::nullopt});
  EXPECT_THAT(take_commands(), ElementsAre(kLoad, kPrefill));
}

TEST_F(Decode, IgnoresARescueThatCrossesTheEndOfTheLoad) {
  const RequestId id = start_load();
  agent_->finish_load(id, std::nullopt);
  assign_request(id, {"host/1", 2});
  EXPECT_THAT(take_commands(), IsEmpty());
}

TEST_F(Decode, FallsBackByItselfInTimeForTheDeadline) {
  const RequestId id = start_load({.timeout = 5s});
  world_.run_for(3s);
  EXPECT_THAT(take_commands(), IsEmpty());
  world_.run_for(800ms);
  EXPECT_THAT(take_commands(), ElementsAre(kCancelLoad));
  agent_->finish_load(id, last_command_.reason);
  EXPECT_THAT(take_commands(), ElementsAre(kPrefill));
}

TEST_F(Decode, LostConnectionAbortsOnlyTheRequestsThatAreNotAdmitted) {
  const RequestId stream_id = start_stream();
  start_load();
  add_request();
  const std::string stale_dispatch = create_dispatch();
  disconnect_gateways();
  std::ignore = agent_->add_request({.dispatch = stale_dispatch});
  EXPECT_THAT(take_commands(), ElementsAre(kAbort, kAbort));
  gateway_ = &connect_gateway();
  EXPECT_TRUE(poll_dispatch(stream_id).has_running());
  agent_->remove_request(stream_id, true);
  EXPECT_TRUE(poll_dispatch(stream_id).has_absent());
}

TEST_F(Decode, HandoffThroughAnotherRouterFallsBackAtOnce) {
  const Handoff handoff{"request", 1, "key", create_endpoints("host/0")};
  const RequestId id = agent_->add_request({handoff.to_dispatch(1ms), "", 1000});
  EXPECT_THAT(take_commands(), ElementsAre(kLoad));
  EXPECT_EQ(last_command_.recompute_time, 1s);
  EXPECT_EQ(last_command_.handoff.create_ticket(0, {1, 1}, ""),
            handoff.create_ticket(0, {1, 1}, ""));
  agent_->finish_load(id, FallbackReason::kSilent);
  EXPECT_THAT(take_commands(), ElementsAre(kPrefill));
}

TEST_F(Decode, HandoffFromAnUnnamedHostIsNoLocalPrefill) {
  start_load({.host = ""});
  start_load({.host = "", .attempt = 2});
  EXPECT_THAT(agent_->get_prefill_order(9), IsEmpty());
}

TEST_F(Decode, DeclinedHandoffBecomesLocalPrefillInEveryPhase) {
  const auto expect_local_prefill = [&](RequestId id) {
    agent_->decline_handoff(id);
    EXPECT_THAT(take_commands(), ElementsAre(kPrefill)) << id;
    agent_->remove_request(id, true);
  };
  agent_->decline_handoff(add_request());
  assign_request(1);
  EXPECT_THAT(take_commands(), ElementsAre(kPrefill));
  EXPECT_EQ(get_last_report().handoff_ended().cause(), encode_cause(SkipReason::kNotTransferable));
  expect_local_prefill(assign_request(add_request()));
  expect_local_prefill(start_load());
  expect_local_prefill(assign_request(start_load(), {"host/1", 2}));
  expect_local_prefill(assign_request(start_load(), {.host = std::nullopt}));
  agent_->finish_load(start_load(), FallbackReason::kSilent);
  expect_local_prefill(last_dispatch_id_);
}

TEST_F(Decode, DeclinedHandoffOfACancelledRequestIsAborted) {
  const RequestId id = start_load();
  cancel_dispatch(id);
  agent_->decline_handoff(id);
  EXPECT_THAT(take_commands(), ElementsAre(kAbort));
}

TEST_F(Decode, LoadThatEndsAfterTheFirstTokenLeaksNoStream) {
  const RequestId id = start_load();
  agent_->record_first_token(id);
  agent_->finish_load(id, FallbackReason::kCancelled);
  agent_->remove_request(id, true);
  EXPECT_EQ(poll_load().stream_count(), 0);
}

TEST_F(Decode, IgnoresARemovedRequest) {
  const RequestId id = assign_request(add_request());
  for (int repetition = 0; repetition < 2; ++repetition) agent_->remove_request(id, false);
  agent_->report_load(id, {});
  agent_->finish_load(id, std::nullopt);
  agent_->decline_handoff(id);
  agent_->record_first_token(id);
  assign_request(id);
  EXPECT_THAT(take_commands(), IsEmpty());
  add_request();
  EXPECT_TRUE(poll_dispatch(id).has_absent());
}

TEST_F(Decode, HandoffWithoutAKeyClosesItsConnection) {
  proto::GatewayMessage message;
  proto::Assignment& assignment = *message.add_assignments();
  assignment.set_dispatch_id(add_request());
  *assignment.mutable_handoff()->mutable_sources() = encode_sources(create_endpoints("host"), "");
  send_message(message);
  EXPECT_TRUE(gateway_->is_closed);
  EXPECT_THAT(take_commands(), ElementsAre(kAbort));
}

TEST(FallbackCause, UnknownValueIsACancellation) {
  for (const std::uint32_t value : {999U, 1999U, UINT32_MAX}) {
    EXPECT_EQ(to_string(decode_cause(value)), "cancelled");
  }
  EXPECT_EQ(to_string(decode_cause(encode_cause(SkipReason::kNoPod))), "no_pod");
}

}  // namespace
}  // namespace kvhandoff::agent
