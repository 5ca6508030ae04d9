// A prefill agent whose requests await a plan, and load their history from another instance.
#include "kvhandoff/agent/prefill_agent.h"
#include "unit/agent/agent_fixture.h"

namespace kvhandoff::agent {
namespace {

class HistoryLoad : public AgentFixture<PrefillAgent> {
 protected:
  using enum Command::Kind;

  HistoryLoad() { start_prefill_agent(create_history_options()); }

  void start_prefill_agent(AgentOptions options, bool can_interleave = true) {
    start_agent(
        PrefillAgentOptions{std::move(options), create_endpoints("host"), "", can_interleave});
  }
  static proto::Dispatch create_planned_dispatch() {
    proto::Dispatch message = create_plain_dispatch();
    message.set_plan_timeout_us(to_microseconds(500ms));
    message.set_expected_history_tokens(900);
    return message;
  }
  static proto::Dispatch create_plain_dispatch() {
    proto::Dispatch message;
    message.set_key("key");
    message.set_max_wait_us(to_microseconds(1h));
    message.set_max_delay_us(to_microseconds(1h));
    return message;
  }
  /// The instance caches its first 100 tokens.
  RequestId add_turn(const proto::Dispatch& message = create_planned_dispatch()) {
    accepted_ = agent_->add_request({create_dispatch(message), "", 1000, 100}).value();
    return accepted_.request_id;
  }
  RequestId add_cold_prompt(std::size_t token_count) {
    return agent_->add_request({create_dispatch(create_plain_dispatch()), "", token_count})
        .value()
        .request_id;
  }
  void send_plan(RequestId id, const std::optional<proto::History>& history) {
    proto::GatewayMessage message;
    proto::PrefillPlan& plan = *message.add_prefill_plans();
    plan.set_dispatch_id(id);
    if (history) *plan.mutable_history() = *history;
    *plan.mutable_sources() = encode_sources(create_endpoints("source"), "source layout");
    plan.set_load_us(to_microseconds(200ms));
    plan.set_handoff_begin_token(900);
    send_message(message);
  }
  RequestId start_load(RequestId id) {
    send_plan(id, create_history(100, 900));
    EXPECT_THAT(take_commands(), ElementsAre(kOfferHandoff, kLoad));
    return id;
  }

  AcceptedPrefill accepted_;
};

TEST_F(HistoryLoad, LoadsThePlannedRangeAndThenComputesTheSuffix) {
  const proto::AgentMessage::Hello hello = gateway_->messages.front().hello();
  EXPECT_TRUE(hello.can_load_history());
  EXPECT_EQ(hello.page_tokens(), 10);
  const RequestId id = add_turn();
  EXPECT_TRUE(accepted_.awaits_commands);
  EXPECT_EQ(get_last_report().arrived().cached_tokens(), 100);
  EXPECT_EQ(get_last_report().arrived().service_us(), to_microseconds(100ms));
  EXPECT_THAT(agent_->get_prefill_order(9), IsEmpty());

  send_plan(id, create_history(100, 900));
  EXPECT_TRUE(get_last_report().planned().is_loading());
  EXPECT_EQ(get_last_report().planned().handoff_begin_token(), 900);
  EXPECT_EQ(get_last_report().planned().wait_us(), to_microseconds(200ms));
  EXPECT_GT(update_count_, 0);
  const std::vector<Command> commands = agent_->take_commands();
  ASSERT_EQ(commands.size(), 2);
  EXPECT_EQ(commands[0].handoff.key, "key");
  EXPECT_EQ(commands[0].handoff.begin_token, 900);
  const Handoff& history = commands[1].handoff;
  EXPECT_EQ(std::tie(history.attempt, history.begin_token, history.end_token),
            std::tuple(kHistoryAttemptOffset + 1, 100, 900));
  EXPECT_EQ(history.endpoints, create_endpoints("source"));
  EXPECT_EQ(history.layout_description, "source layout");
  EXPECT_EQ(commands[1].recompute_time, 800ms);

  world_.run_for(30ms);
  EXPECT_TRUE(agent_->finish_load(id, std::nullopt));
  EXPECT_FALSE(get_last_report().history_ended().has_cause());
  EXPECT_EQ(get_last_report().history_ended().load_us(), to_microseconds(30ms));
  EXPECT_THAT(agent_->get_prefill_order(9), IsEmpty());
  EXPECT_THAT(take_commands(), ElementsAre(kPrefill));
  EXPECT_THAT(agent_->get_prefill_order(9), ElementsAre(id));
  EXPECT_EQ(agent_->get_queue_time(), 100ms);
  const Event event = events_.find_events("history_load_end").at(0).event;
  EXPECT_EQ(event.token_count, 800);
  EXPECT_EQ(event.domain.host, "source");
  EXPECT_EQ(events_.count_events("history_load_end", "loaded"), 1);
}

TEST_F(HistoryLoad, TicketsDependOnTheTokenRange) {
  start_load(add_turn());
  const auto create_ticket = [&](std::size_t begin_token, std::size_t end_token) {
    Handoff handoff = last_command_.handoff;
    handoff.begin_token = begin_token;
    handoff.end_token = end_token;
    return handoff.create_ticket(0, {64, 640}, "digest");
  };
  EXPECT_EQ(create_ticket(100, 900), create_ticket(100, 900));
  EXPECT_NE(create_ticket(100, 900), create_ticket(110, 900));
  EXPECT_NE(create_ticket(100, 900), create_ticket(100, 910));
  const Handoff& handoff = last_command_.handoff;
  EXPECT_EQ(create_ticket(0, 0), Ticket::create(handoff.endpoints[0], "request", handoff.attempt,
                                                {64, 640}, "digest", "history key/0"));
}

TEST_F(HistoryLoad, OtherPromptsComputeMeanwhileAndTheWaitIsNoLossOfTheDevice) {
  const RequestId id = start_load(add_turn());
  const RequestId other = add_cold_prompt(300);
  EXPECT_THAT(agent_->get_prefill_order(9), ElementsAre(other));
  EXPECT_EQ(poll_dispatch(id).computing().remaining_us(), to_microseconds(300ms));
  world_.run_for(2s);
  agent_->report_load(id, {.received_bytes = 1, .total_bytes = 4, .remaining_time = 1s});
  const proto::Report::Computing computing = poll_dispatch(id).computing();
  EXPECT_EQ(computing.remaining_us(), to_microseconds(1100ms));
  EXPECT_EQ(computing.history().received_share(), 0.25);
  EXPECT_EQ(computing.lost_us(), 0);
  agent_->finish_load(id, std::nullopt);
  EXPECT_FALSE(poll_dispatch(id).computing().has_history());
  run_step({id, 900, 1000}, 100ms);
  EXPECT_TRUE(get_last_report().has_computed());
  EXPECT_EQ(get_last_report().computed().lost_us(), 0);
}

TEST_F(HistoryLoad, LostSourceMakesTheTurnAColdPromptBehindThoseThatItOvertook) {
  const RequestId cold = add_cold_prompt(1000);
  const RequestId id = start_load(add_turn());
  EXPECT_EQ(agent_->get_queue_time(), 1100ms);
  EXPECT_FALSE(agent_->finish_load(id, FallbackReason::kPodDead));
  const proto::Report::HistoryEnded ended = get_last_report().history_ended();
  EXPECT_EQ(ended.cause(), encode_cause(FallbackReason::kPodDead));
  EXPECT_EQ(ended.wait_us(), to_microseconds(1s));
  EXPECT_EQ(ended.service_us(), to_microseconds(900ms));
  EXPECT_THAT(take_commands(), ElementsAre(kPrefill));
  EXPECT_THAT(agent_->get_prefill_order(9), ElementsAre(cold, id));
  EXPECT_EQ(std::chrono::round<std::chrono::milliseconds>(agent_->get_queue_time()), 1900ms);
}

TEST_F(HistoryLoad, SlightlyShorterHistoryKeepsThePosition) {
  const RequestId id = add_turn();
  const RequestId later = add_cold_prompt(100);
  send_plan(id, create_history(100, 880));
  EXPECT_EQ(get_last_report().planned().service_us(), to_microseconds(120ms));
  take_commands();
  agent_->finish_load(id, std::nullopt);
  take_commands();
  EXPECT_THAT(agent_->get_prefill_order(9), ElementsAre(id, later));
}

TEST_F(HistoryLoad, StartedPromptStaysFirstOnAnEngineThatCannotInterleave) {
  start_prefill_agent(create_history_options(), /*can_interleave=*/false);
  const RequestId id = start_load(add_turn());
  const RequestId started = add_cold_prompt(300);
  run_step({started, 0, 100}, 100ms);
  agent_->finish_load(id, std::nullopt);
  take_commands();
  EXPECT_THAT(agent_->get_prefill_order(9), ElementsAre(started, id));
}

TEST_F(HistoryLoad, MissingPlanTimesOutAndALateOneIsIgnored) {
  const RequestId id = add_turn();
  world_.run_for(499ms);
  EXPECT_THAT(take_commands(), IsEmpty());
  world_.run_for(2ms);
  ASSERT_TRUE(get_last_report().has_planned());
  send_plan(id, create_history(100, 900));
  EXPECT_EQ(get_last_report().planned().handoff_begin_token(), 0);
  EXPECT_EQ(get_last_report().planned().service_us(), to_microseconds(900ms));
  EXPECT_THAT(take_commands(), ElementsAre(kOfferHandoff, kPrefill));
}

TEST_F(HistoryLoad, BeginTokenOfTheDispatchIsFinalAndIsOfferedAtOnce) {
  proto::Dispatch message = create_planned_dispatch();
  message.set_handoff_begin_token(500);
  const RequestId id = add_turn(message);
  EXPECT_EQ(get_last_report().arrived().handoff_begin_token(), 500);
  EXPECT_THAT(take_commands(), ElementsAre(kOfferHandoff));
  EXPECT_EQ(last_command_.handoff.begin_token, 500);
  send_plan(id, std::nullopt);
  EXPECT_EQ(get_last_report().planned().handoff_begin_token(), 500);
  EXPECT_THAT(take_commands(), ElementsAre(kPrefill));

  message.clear_plan_timeout_us();
  add_turn(message);
  EXPECT_FALSE(accepted_.awaits_commands);
  EXPECT_EQ(accepted_.handoff.begin_token, 500);
}

TEST_F(HistoryLoad, SkipsARangeThatLeavesAGapOrNothingToLoadOrToCompute) {
  for (const proto::History& history :
       {create_history(110, 900), create_history(0, 100), create_history(100, 1000)}) {
    send_plan(add_turn(), history);
    EXPECT_FALSE(get_last_report().planned().is_loading());
    EXPECT_THAT(take_commands(), ElementsAre(kOfferHandoff, kPrefill));
  }
}

TEST_F(HistoryLoad, MalformedPlanClosesTheConnection) {
  const RequestId id = add_turn();
  send_plan(id, create_history(900, 100));
  EXPECT_THAT(agent_->take_cancellations(), ElementsAre(id));
  EXPECT_THAT(take_commands(), IsEmpty());
}

TEST_F(HistoryLoad, CancelledLoadIsNotUsedAndBlocksThePrefillUntilItHasEnded) {
  const RequestId id = start_load(add_turn());
  cancel_history(id, /*attempt=*/2);
  EXPECT_THAT(take_commands(), IsEmpty());
  cancel_history(id);
  EXPECT_THAT(take_commands(), ElementsAre(kCancelLoad));
  EXPECT_EQ(last_command_.reason, FallbackReason::kSlow);
  EXPECT_THAT(agent_->get_prefill_order(9), IsEmpty());
  EXPECT_FALSE(agent_->try_accept_load(id));
  EXPECT_FALSE(agent_->finish_load(id, std::nullopt));
  EXPECT_THAT(take_commands(), ElementsAre(kPrefill));
  EXPECT_EQ(events_.count_events("history_load_end", "slow"), 1);
  EXPECT_EQ(events_.find_events("history_load_end").size(), 1);
}

TEST_F(HistoryLoad, CancellationWithdrawsAnUntakenLoadAndIgnoresAFinishedOne) {
  const RequestId withdrawn = add_turn();
  send_plan(withdrawn, create_history(100, 900));
  cancel_history(withdrawn);
  EXPECT_THAT(take_commands(), ElementsAre(kOfferHandoff, kPrefill));
  const RequestId finished = start_load(add_turn());
  EXPECT_TRUE(agent_->finish_load(finished, std::nullopt));
  cancel_history(finished);
  EXPECT_THAT(take_commands(), ElementsAre(kPrefill));
  EXPECT_FALSE(get_last_report().history_ended().has_cause());
}

TEST_F(HistoryLoad, EarlyFailureIsReportedAtOnceAndThePrefillWaitsForTheLoad) {
  const RequestId id = start_load(add_turn());
  agent_->report_load_failure(id, FallbackReason::kSilent);
  EXPECT_EQ(get_last_report().history_ended().cause(), encode_cause(FallbackReason::kSilent));
  EXPECT_THAT(take_commands(), ElementsAre(kCancelLoad));
  agent_->finish_load(id, FallbackReason::kSilent);
  EXPECT_THAT(take_commands(), ElementsAre(kPrefill));
}

TEST_F(HistoryLoad, EngineWithoutMemoryDeclinesAndComputes) {
  agent_->decline_load(start_load(add_turn()));
  EXPECT_EQ(get_last_report().history_ended().cause(), encode_cause(SkipReason::kNotTransferable));
  EXPECT_THAT(take_commands(), ElementsAre(kPrefill));
}

TEST_F(HistoryLoad, LostGatewayCancelsRequestsThatWaitOrLoad) {
  const RequestId loading = start_load(add_turn());
  const RequestId waiting = add_turn();
  disconnect_gateways();
  EXPECT_THAT(agent_->take_cancellations(), ElementsAre(loading, waiting));
  EXPECT_FALSE(agent_->finish_load(loading, std::nullopt));
  world_.run_for(1s);
  EXPECT_THAT(take_commands(), IsEmpty());
  EXPECT_EQ(agent_->get_queue_time(), 0s);
  agent_->remove_request(loading, /*is_completed=*/false);
  EXPECT_EQ(events_.count_events("history_load_end", "cancelled"), 1);
}

TEST_F(HistoryLoad, DispatchOfAnOlderGatewayAwaitsNothing) {
  const RequestId id = add_turn(create_plain_dispatch());
  EXPECT_FALSE(accepted_.awaits_commands);
  EXPECT_EQ(accepted_.handoff.begin_token, 0);
  EXPECT_THAT(agent_->get_prefill_order(9), ElementsAre(id));
}

TEST_F(HistoryLoad, EngineWithoutAPrefixCacheAnnouncesNothingAndGetsNoCommand) {
  AgentOptions options = create_history_options();
  options.prefix_cache_tokens = 0;
  start_prefill_agent(options);
  EXPECT_FALSE(gateway_->messages.front().hello().can_load_history());
  EXPECT_FALSE(gateway_->messages.front().hello().can_offer_history());
  proto::Dispatch message = create_planned_dispatch();
  message.set_handoff_begin_token(500);
  send_plan(add_turn(message), create_history(100, 900));
  EXPECT_FALSE(accepted_.awaits_commands);
  EXPECT_EQ(accepted_.handoff.begin_token, 0);
  EXPECT_THAT(take_commands(), IsEmpty());
}

}  // namespace
}  // namespace kvhandoff::agent
