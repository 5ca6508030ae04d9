// Agents of both roles as the source of a history.
#include "agent/timeouts.h"
#include "kvhandoff/agent/prefill_agent.h"
#include "unit/agent/decode_fixture.h"

namespace kvhandoff::agent {
namespace {

proto::GatewayMessage create_offer_message(std::uint64_t dispatch_id,
                                           const proto::History& history) {
  proto::GatewayMessage message;
  proto::HistoryOffer& offer = *message.add_history_offers();
  offer.set_dispatch_id(dispatch_id);
  *offer.mutable_history() = history;
  offer.set_loader_rank_count(4);
  return message;
}

proto::Dispatch create_offer_only_dispatch() {
  proto::Dispatch message;
  message.set_is_offer_only(true);
  return message;
}

/// Its offers may pin 2,000 tokens.
class HistoryOffer : public Decode {
 protected:
  HistoryOffer() {
    start_agent(DecodeAgentOptions{create_history_options(), /*max_stream_count=*/4, 20ms,
                                   create_endpoints("decode"), "decode layout"});
    agent_->set_free_memory({1000, 1000});
  }

  /// The instance caches its first 900 tokens.
  RequestId add_turn(const proto::Dispatch& message = {}) {
    return agent_->add_request(
        {.dispatch = create_dispatch(message), .prompt_tokens = 1000, .cached_tokens = 900});
  }
  void request_offer(const proto::History& history = create_history(100, 900)) {
    send_message(create_offer_message(last_dispatch_id_, history));
  }
  /// It is for the latest dispatch.
  OfferId start_offer(const proto::History& history = create_history(100, 900)) {
    request_offer(history);
    EXPECT_THAT(take_commands(), ElementsAre(kOfferHistory));
    return last_command_.offer_id;
  }
  bool has_undelivered_offer() {
    const proto::Report report = get_last_report();
    return report.has_offer_ended() && !report.offer_ended().is_delivered();
  }
};

TEST_F(HistoryOffer, DecodeInstanceOffersItsPrefixHitAndLoadsOnlyTheRest) {
  const proto::AgentMessage::Hello hello = gateway_->messages.front().hello();
  EXPECT_TRUE(hello.can_offer_history());
  EXPECT_FALSE(hello.can_load_history());
  const RequestId id = add_turn();
  const OfferId offer_id = start_offer();
  EXPECT_NE(offer_id, id);
  EXPECT_EQ(last_command_.request_id, id);
  EXPECT_EQ(last_command_.loader_rank_count, 4);
  const Handoff expected = decode_history("request", create_history(100, 900), hello.sources());
  EXPECT_EQ(last_command_.handoff.create_ticket(0, {64, 640}, "digest"),
            expected.create_ticket(0, {64, 640}, "digest"));
  EXPECT_EQ(expected.layout_description, "decode layout");

  assign_request(id, {.begin_token = 900});
  EXPECT_THAT(take_commands(), ElementsAre(kLoad));
  EXPECT_EQ(last_command_.handoff.begin_token, 900);
  agent_->finish_offer(offer_id, /*is_delivered=*/true);
  EXPECT_TRUE(get_last_report().offer_ended().is_delivered());
  EXPECT_EQ(events_.find_events("history_offer").at(0).event.token_count, 800);
  EXPECT_EQ(events_.count_events("history_offer_end", "delivered"), 1);
  EXPECT_THAT(take_commands(), IsEmpty());
}

TEST_F(HistoryOffer, HandoffThatOmitsUncachedTokensIsSkipped) {
  assign_request(add_turn(), {.begin_token = 910});
  EXPECT_THAT(take_commands(), ElementsAre(kPrefill));
  EXPECT_EQ(get_last_report().handoff_ended().cause(), encode_cause(SkipReason::kNotTransferable));
}

TEST_F(Decode, EngineWithoutHistoriesGetsNoOfferAndNoPartialHandoff) {
  EXPECT_FALSE(gateway_->messages.front().hello().has_sources());
  const RequestId id = agent_->add_request(
      {.dispatch = create_dispatch(), .prompt_tokens = 1000, .cached_tokens = 900});
  send_message(create_offer_message(id, create_history(100, 900)));
  EXPECT_TRUE(get_last_report().has_offer_ended());
  assign_request(id, {.begin_token = 900});
  EXPECT_THAT(take_commands(), ElementsAre(kPrefill));
}

TEST_F(HistoryOffer, SecondAttemptGetsItsOwnOfferAndAReplacedLoadWithdrawsNone) {
  const RequestId id = add_turn();
  const OfferId first_offer = start_offer();
  request_offer();
  assign_request(id);
  cancel_history(id);
  request_offer(create_history(0, 900, /*attempt=*/2));
  assign_request(id, {"host/1", 2});
  const std::vector<Command> commands = agent_->take_commands();
  ASSERT_EQ(commands.size(), 3);
  EXPECT_EQ(std::pair(commands[0].kind, commands[0].offer_id),
            std::pair(kCancelOffer, first_offer));
  EXPECT_EQ(commands[1].handoff.attempt, kHistoryAttemptOffset + 2);
  EXPECT_EQ(commands[2].kind, kLoad);
}

TEST_F(HistoryOffer, EvictedOrUncachedRangeIsDeclinedAndTheRequestGoesOn) {
  const RequestId id = add_turn();
  request_offer(create_history(100, 910));
  EXPECT_TRUE(has_undelivered_offer());
  agent_->finish_offer(start_offer(create_history(100, 900, /*attempt=*/2)), false);
  EXPECT_EQ(get_last_report().offer_ended().attempt(), 2);
  EXPECT_EQ(events_.count_events("history_offer_end", "declined"), 2);
  assign_request(id);
  EXPECT_THAT(take_commands(), ElementsAre(kLoad));
}

TEST_F(HistoryOffer, MissingLeaseIsPublishedUntilItExpires) {
  EXPECT_FALSE(poll_load().lacks_lease());
  proto::GatewayMessage message;
  message.set_reports_missing_lease(true);
  send_message(message);
  EXPECT_TRUE(poll_load().lacks_lease());
  world_.run_for(timeouts::kMissingLeaseTime);
  EXPECT_FALSE(poll_load().lacks_lease());
}

TEST_F(HistoryOffer, CancelledOffersCountTowardsThePinLimitUntilTheyAreReleased) {
  const RequestId id = add_turn();
  const OfferId cancelled_offer = start_offer();
  agent_->remove_request(id, /*is_completed=*/false);
  EXPECT_THAT(take_commands(), ElementsAre(kCancelOffer));
  add_turn();
  start_offer();
  add_turn();
  request_offer();
  EXPECT_TRUE(has_undelivered_offer());
  EXPECT_EQ(events_.count_events("history_offer_end", "pin_limit"), 1);
  agent_->finish_offer(cancelled_offer, /*is_delivered=*/false);
  EXPECT_EQ(events_.count_events("history_offer_end", "cancelled"), 1);
  start_offer(create_history(100, 900, /*attempt=*/2));
}

TEST_F(HistoryOffer, SingleHistoryMayExceedThePinLimit) {
  std::ignore = agent_->add_request(
      {.dispatch = create_dispatch(), .prompt_tokens = 4000, .cached_tokens = 3000});
  start_offer(create_history(0, 3000));
}

TEST_F(HistoryOffer, CancelledDispatchWithdrawsAnUntakenOfferAndGetsNoOther) {
  const RequestId id = add_turn();
  request_offer();
  cancel_dispatch(id);
  request_offer(create_history(100, 900, /*attempt=*/2));
  EXPECT_THAT(take_commands(), ElementsAre(kAbort));
  EXPECT_EQ(events_.count_events("history_offer_end", "cancelled"), 1);
}

TEST_F(HistoryOffer, LostGatewayCancelsTheOfferOfARequestThatOutlastsIt) {
  assign_request(add_turn());
  EXPECT_THAT(take_commands(), ElementsAre(kLoad));
  const OfferId offer_id = start_offer();
  disconnect_gateways();
  EXPECT_THAT(take_commands(), ElementsAre(kCancelOffer));
  agent_->finish_offer(offer_id, /*is_delivered=*/false);
  EXPECT_THAT(take_commands(), IsEmpty());
}

TEST_F(HistoryOffer, OfferThatNobodyEndsTimesOut) {
  add_turn();
  const OfferId offer_id = start_offer();
  for (int second = 0; second < 64; ++second) {
    if (second == 58) {
      EXPECT_THAT(take_commands(), IsEmpty());
    }
    poll_load();
    world_.run_for(1s);
  }
  EXPECT_THAT(take_commands(), ElementsAre(kCancelOffer));
  agent_->finish_offer(offer_id, /*is_delivered=*/false);
  EXPECT_EQ(events_.count_events("history_offer_end", "timeout"), 1);
}

TEST_F(HistoryOffer, MalformedOfferClosesTheConnection) {
  add_turn();
  request_offer(create_history(900, 900));
  EXPECT_THAT(take_commands(), ElementsAre(kAbort));
}

TEST_F(HistoryOffer, FullAndDrainingInstanceServesAnOfferOnlyDispatchWithoutAStream) {
  for (int index = 0; index < 4; ++index) start_stream();
  agent_->start_drain();
  const RequestId id = add_turn(create_offer_only_dispatch());
  EXPECT_EQ(get_last_report().arrived().cached_tokens(), 900);
  EXPECT_TRUE(poll_dispatch(id).has_running());
  EXPECT_EQ(poll_load().stream_count(), 4);
  EXPECT_EQ(agent_->get_request_count(), 5);
  agent_->finish_offer(start_offer(), /*is_delivered=*/true);
  EXPECT_THAT(take_commands(), ElementsAre(kAbort));
  agent_->remove_request(id, /*is_completed=*/false);
  EXPECT_EQ(agent_->get_request_count(), 4);
  EXPECT_EQ(events_.find_events("admit").size(), 4);
  EXPECT_THAT(events_.find_events("decode_end"), IsEmpty());
}

/// The parameter says whether the source is a prefill instance.
class OfferOnly : public AgentFixture<Agent>, public testing::WithParamInterface<bool> {
 protected:
  OfferOnly() {
    if (GetParam()) {
      agent_ = std::make_unique<PrefillAgent>(
          process_, PrefillAgentOptions{create_history_options(), create_endpoints("host")});
    } else {
      agent_ = std::make_unique<DecodeAgent>(
          process_, DecodeAgentOptions{.agent = create_history_options(),
                                       .endpoints = create_endpoints("host")});
    }
    gateway_ = &connect_gateway();
  }

  RequestId add_request(const std::string& dispatch, std::size_t cached_tokens = 900) {
    if (auto* decode = dynamic_cast<DecodeAgent*>(agent_.get())) {
      return decode->add_request({dispatch, "", 1000, cached_tokens});
    }
    const AcceptedPrefill accepted = dynamic_cast<PrefillAgent&>(*agent_)
                                         .add_request({dispatch, "", 1000, cached_tokens})
                                         .value();
    EXPECT_TRUE(accepted.awaits_commands);
    return accepted.request_id;
  }
  RequestId add_request() { return add_request(create_dispatch(create_offer_only_dispatch())); }
  OfferId start_offer() {
    send_message(create_offer_message(last_dispatch_id_, create_history(500, 900)));
    EXPECT_THAT(take_commands(), ElementsAre(Command::Kind::kOfferHistory));
    return last_command_.offer_id;
  }
  /// Takes all commands, and counts those that cancel an offer.
  std::vector<RequestId> take_aborted_ids() {
    auto* prefill = dynamic_cast<PrefillAgent*>(agent_.get());
    auto ids = prefill != nullptr ? prefill->take_cancellations() : std::vector<RequestId>{};
    for (const Command& command : agent_->take_commands()) {
      if (command.kind == Command::Kind::kAbort) ids.push_back(command.request_id);
      if (command.kind == Command::Kind::kCancelOffer) ++cancelled_offer_count_;
    }
    return ids;
  }

  int cancelled_offer_count_ = 0;
};

TEST_P(OfferOnly, ComputesNothingAndEndsWithItsOffer) {
  const RequestId id = add_request();
  const OfferId offer_id = start_offer();
  world_.run_for(10s);
  EXPECT_THAT(agent_->get_prefill_order(9), IsEmpty());
  EXPECT_EQ(agent_->get_queue_time(), 0s);
  EXPECT_THAT(take_aborted_ids(), IsEmpty());
  agent_->finish_offer(offer_id, /*is_delivered=*/true);
  EXPECT_THAT(take_aborted_ids(), ElementsAre(id));
  EXPECT_TRUE(poll_dispatch(1).has_absent());
}

TEST_P(OfferOnly, EndsIfNoOfferIsRequested) {
  const RequestId id = add_request();
  world_.run_for(4s);
  EXPECT_THAT(take_aborted_ids(), IsEmpty());
  world_.run_for(3s);
  EXPECT_THAT(take_aborted_ids(), ElementsAre(id));
}

TEST_P(OfferOnly, EndsOnceWithItsGatewayOrItsDispatch) {
  const RequestId cancelled = add_request();
  const OfferId offer_id = start_offer();
  cancel_dispatch(1);
  const RequestId detached = add_request();
  disconnect_gateways();
  EXPECT_THAT(take_aborted_ids(), ElementsAre(cancelled, detached));
  EXPECT_EQ(cancelled_offer_count_, 1);
  agent_->finish_offer(offer_id, /*is_delivered=*/false);
  EXPECT_THAT(take_aborted_ids(), IsEmpty());
}

TEST_P(OfferOnly, WholePrefixHitCountsTowardsThePinLimit) {
  const RequestId first = add_request();
  const OfferId offer_id = start_offer();
  add_request();
  const RequestId refused = add_request();
  EXPECT_TRUE(get_last_report().has_refused());
  EXPECT_THAT(take_aborted_ids(), ElementsAre(refused));
  agent_->finish_offer(offer_id, /*is_delivered=*/true);
  agent_->remove_request(first, /*is_completed=*/false);
  add_request();
  EXPECT_TRUE(get_last_report().has_arrived());
}

TEST_P(OfferOnly, AbortsARequestWithoutAHitARepeatedOneAndOneThatCameTooLate) {
  const std::string dispatch = create_dispatch(create_offer_only_dispatch());
  add_request(dispatch);
  const RequestId repeated = add_request(dispatch);
  EXPECT_THAT(take_aborted_ids(), ElementsAre(repeated));
  EXPECT_TRUE(get_last_report().has_arrived());
  agent_->remove_request(repeated, /*is_completed=*/false);
  start_offer();

  const RequestId uncached = add_request(create_dispatch(create_offer_only_dispatch()), 0);
  EXPECT_TRUE(get_last_report().has_refused());
  cancel_dispatch(last_dispatch_id_ + 1);
  const RequestId late = add_request();
  EXPECT_THAT(take_aborted_ids(), ElementsAre(uncached, late));
}

INSTANTIATE_TEST_SUITE_P(Roles, OfferOnly, testing::Bool());

}  // namespace
}  // namespace kvhandoff::agent
