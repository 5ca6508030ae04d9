// A gateway reattaches a request on a new connection, and gets the reports that it may have lost.
#include "unit/agent/decode_fixture.h"

namespace kvhandoff::agent {
namespace {

/// The parameter says whether the agent has noticed the end of the first connection.
class Reattachment : public Decode, public testing::WithParamInterface<bool> {
 protected:
  void lose_connection() {
    if (GetParam()) disconnect_gateways();
  }

  /// Returns the reports that answer the first poll on a new connection.
  std::vector<proto::Report> reattach_request(RequestId request_id) {
    gateway_ = &connect_gateway();
    poll_dispatch(request_id);
    const auto& reports = gateway_->messages.back().reports();
    return {reports.begin(), reports.end()};
  }
};

TEST_P(Reattachment, LoadGoesOnAndReportsOnTheNewConnection) {
  const RequestId request_id = start_load();
  lose_connection();
  const std::vector<proto::Report> reports = reattach_request(request_id);
  EXPECT_TRUE(gateway_->messages.front().hello().retains_admitted_requests());
  ASSERT_EQ(reports.size(), 1);
  EXPECT_TRUE(reports[0].has_running() && reports[0].is_admitted());
  EXPECT_THAT(take_commands(), IsEmpty());
  ASSERT_TRUE(agent_->finish_load(request_id, std::nullopt));
  agent_->record_first_token(request_id);
  EXPECT_TRUE(get_last_report().first_token().used_transfer());
}

TEST_P(Reattachment, RepeatsAFallback) {
  const RequestId request_id = start_load();
  lose_connection();
  agent_->finish_load(request_id, FallbackReason::kSilent);
  world_.run_for(300ms);
  EXPECT_THAT(take_commands(), ElementsAre(kPrefill));
  const proto::Report::HandoffEnded ended = reattach_request(request_id).at(0).handoff_ended();
  EXPECT_TRUE(ended.is_local());
  EXPECT_EQ(ended.attempt(), 1);
  EXPECT_EQ(ended.cause(), encode_cause(FallbackReason::kSilent));
}

TEST_P(Reattachment, RepeatsTheFirstTokenOnceEvenOfARequestThatHasEnded) {
  for (const bool has_ended : {false, true}) {
    const RequestId request_id = start_load();
    lose_connection();
    agent_->finish_load(request_id, std::nullopt);
    agent_->record_first_token(request_id, /*stored_tokens=*/992);
    if (has_ended) agent_->remove_request(request_id, /*is_completed=*/true);
    const std::vector<proto::Report> reports = reattach_request(request_id);
    ASSERT_EQ(reports.size(), 2);
    EXPECT_TRUE(reports[0].first_token().used_transfer());
    EXPECT_EQ(reports[0].first_token().stored_tokens(), 992);
    EXPECT_EQ(reports[1].has_absent(), has_ended);
    poll_dispatch(request_id);
    EXPECT_EQ(gateway_->messages.back().reports_size(), 1);
  }
}

TEST_P(Reattachment, RequestThatIsNotAdmittedIsAborted) {
  const RequestId request_id = add_request();
  lose_connection();
  EXPECT_TRUE(reattach_request(request_id).at(0).has_absent());
  EXPECT_THAT(take_commands(), ElementsAre(kAbort));
}

TEST_P(Reattachment, NewConnectionCanCancelTheRequest) {
  const RequestId request_id = start_load();
  lose_connection();
  reattach_request(request_id);
  cancel_dispatch(request_id);
  EXPECT_THAT(take_commands(), ElementsAre(kCancelLoad));
}

TEST_P(Reattachment, RequestThatNoGatewayReattachesIsAborted) {
  const RequestId request_id = start_load();
  lose_connection();
  world_.run_for(70s);
  agent_->finish_load(request_id, FallbackReason::kCancelled);
  EXPECT_THAT(take_commands(), ElementsAre(kAbort));
}

INSTANTIATE_TEST_SUITE_P(IsOldConnectionClosed, Reattachment, testing::Bool());

/// An API server runs a tool between two turns, which have the same dispatch.
class LaterTurn : public Reattachment {
 protected:
  static constexpr std::uint64_t kDispatchId = 1;

  LaterTurn() {
    const RequestId request_id = assign_request(add_turn(), {.host = std::nullopt});
    agent_->record_first_token(request_id);
    agent_->remove_request(request_id, /*is_completed=*/true);
  }
  RequestId add_turn() {
    return agent_->add_request(
        {.dispatch = dispatch_, .prompt_tokens = 1000, .required_memory = {1, 0}});
  }

  const std::string dispatch_ = create_dispatch();
};

TEST_P(LaterTurn, RunsIfItArrivesBeforeTheNewConnection) {
  lose_connection();
  add_turn();
  reattach_request(kDispatchId);
  EXPECT_THAT(take_commands(), ElementsAre(kPrefill));
  EXPECT_TRUE(poll_dispatch(kDispatchId).has_running());
}

TEST_P(LaterTurn, RunsIfItArrivesAfterTheNewConnection) {
  lose_connection();
  reattach_request(kDispatchId);
  add_turn();
  EXPECT_THAT(take_commands(), ElementsAre(kPrefill));
  EXPECT_TRUE(poll_dispatch(kDispatchId).has_running());
}

TEST_P(LaterTurn, NeedsNoSecondAdmission) {
  add_request({.cache_tokens = 1000});
  lose_connection();
  std::ignore = take_commands();
  add_turn();
  EXPECT_THAT(take_commands(), ElementsAre(kPrefill));
  EXPECT_EQ(events_.count_events("admit"), 1);
}

TEST_P(LaterTurn, IsAbortedIfTheNewConnectionHasCancelledItsDispatch) {
  lose_connection();
  reattach_request(kDispatchId);
  cancel_dispatch(kDispatchId);
  add_turn();
  EXPECT_THAT(take_commands(), ElementsAre(kAbort));
}

TEST_P(LaterTurn, IsAbortedIfItsGatewayHasAbandonedItsDispatch) {
  lose_connection();
  gateway_ = &connect_gateway();
  proto::GatewayMessage message;
  message.add_abandoned_ids(kDispatchId);
  send_message(message);
  add_turn();
  EXPECT_THAT(take_commands(), ElementsAre(kAbort));
}

TEST_P(LaterTurn, IsAbortedIfNoGatewayReattachesIt) {
  lose_connection();
  add_turn();
  EXPECT_THAT(take_commands(), ElementsAre(kPrefill));
  world_.run_for(70s);
  EXPECT_THAT(take_commands(), ElementsAre(kAbort));
}

INSTANTIATE_TEST_SUITE_P(IsOldConnectionClosed, LaterTurn, testing::Bool());

TEST_F(Decode, TurnThatEndsBeforeItsAbortHasNoLaterTurn) {
  const DecodeArrival turn{.dispatch = create_dispatch(), .prompt_tokens = 10};
  const RequestId request_id = assign_request(agent_->add_request(turn), {.host = std::nullopt});
  agent_->record_first_token(request_id);
  gateway_ = &connect_gateway();
  proto::GatewayMessage message;
  message.add_abandoned_ids(request_id);
  send_message(message);
  agent_->remove_request(request_id, /*is_completed=*/true);
  std::ignore = agent_->add_request(turn);
  EXPECT_THAT(take_commands(), ElementsAre(kAbort));
}

}  // namespace
}  // namespace kvhandoff::agent
