#include "kvhandoff/agent/prefill_agent.h"

#include "unit/agent/agent_fixture.h"

namespace kvhandoff::agent {
namespace {

struct JobOptions {
  std::size_t token_count = 1000;
  bool is_urgent = false;
  Duration max_wait = 1h;
  Duration max_delay = 1h;
  std::int64_t priority = 0;
  std::size_t cached_tokens = 0;
};

class Prefill : public AgentFixture<PrefillAgent> {
 protected:
  Prefill() { start_agent(options_); }

  /// Returns 0 if the agent refuses it.
  RequestId add_job(const JobOptions& job = {}) {
    proto::Dispatch message;
    message.set_key("key");
    message.set_is_urgent(job.is_urgent);
    message.set_max_wait_us(to_microseconds(job.max_wait));
    message.set_max_delay_us(to_microseconds(job.max_delay));
    const auto accepted = agent_->add_request(
        {create_dispatch(message), "", job.token_count, job.cached_tokens, job.priority});
    return accepted ? accepted->request_id : 0;
  }

  PrefillAgentOptions options_{create_options(), create_endpoints("host"), "", true};
};

TEST_F(Prefill, PresentAndLaterGatewaysLearnTheAdapters) {
  agent_->set_adapters({"a", "b"});
  deliver_messages();
  EXPECT_THAT(gateway_->messages.back().adapters().names(), ElementsAre("a", "b"));
  EXPECT_THAT(connect_gateway().messages.front().adapters().names(), ElementsAre("a", "b"));
}

TEST_F(Prefill, OnlyASecondAttemptCausesAMessageToGatewaysThatAcceptBatches) {
  Gateway& other = connect_gateway();
  proto::GatewayMessage message;
  message.set_accepts_batches(true);
  other.send(message);
  send_message(message);
  world_.run_for(1ms);
  add_job();
  deliver_messages();
  EXPECT_EQ(other.messages.size(), 1);
  EXPECT_GE(gateway_->messages.back().update_to_relay().load().wait_us(), 900'000);
  add_job({.is_urgent = true});
  deliver_messages();
  EXPECT_EQ(other.messages.size(), 2);
}

TEST_F(Prefill, PriorityPrecedesLengthButNotADeadline) {
  add_job({.max_delay = 100ms, .priority = 9});
  add_job({.token_count = 100});
  add_job({.priority = -1});
  add_job({.token_count = 10});
  EXPECT_THAT(agent_->get_prefill_order(4), ElementsAre(1, 3, 4, 2));
}

TEST_F(Prefill, PublishedCachedPrefixIsNotOvertakenUntilItsLoadStalls) {
  const RequestId cached_turn = add_job({.cached_tokens = 900});
  agent_->record_cached_chunk(cached_turn);
  const RequestId second_attempt = add_job({.token_count = 5000, .is_urgent = true});
  EXPECT_THAT(agent_->get_prefill_order(1), ElementsAre(second_attempt));
  run_step({second_attempt, 0, 450}, 450ms);
  EXPECT_THAT(agent_->get_prefill_order(1), ElementsAre(cached_turn));
}

TEST_F(Prefill, OvertakenPromptGoesFirstIfAnotherLongStepWouldStallItsLoad) {
  const RequestId overtaken = add_job();
  run_step({overtaken, 0, 100}, 100ms);
  const RequestId urgent = add_job({.token_count = 5000, .is_urgent = true});
  for (const auto& [chunk, first_id] :
       {std::pair(PrefillChunk{urgent, 0, 450}, urgent), {{urgent, 450, 600}, overtaken}}) {
    agent_->start_prefill_step({&chunk, 1});
    EXPECT_THAT(agent_->get_prefill_order(1), ElementsAre(first_id));
  }
}

TEST_F(Prefill, OnlyOneShortStepInterruptsAPromptWithVeryLongSteps) {
  const RequestId started = add_job({.token_count = 5000});
  const PrefillChunk first_chunk{started, 0, 900};
  agent_->start_prefill_step({&first_chunk, 1});
  const RequestId short_job = add_job({.token_count = 450});
  const RequestId other_short_job = add_job({.token_count = 550});
  const RequestId long_job = add_job({.token_count = 900, .is_urgent = true});
  EXPECT_THAT(agent_->get_prefill_order(4),
              ElementsAre(short_job, other_short_job, started, long_job));
  const PrefillChunk short_chunk{short_job, 0, 450};
  agent_->start_prefill_step({&short_chunk, 1});
  world_.run_for(900ms);
  agent_->finish_prefill_step();
  EXPECT_THAT(agent_->get_prefill_order(1), ElementsAre(started));
}

TEST_F(Prefill, CompilationInItsOnlySpeedSampleIsForgotten) {
  options_.agent = create_options();
  options_.agent.initial_unit_time.reset();
  start_agent(options_);
  // The warm-up is no sample.
  run_step({.end_token = 100}, 100ms);
  run_step({.end_token = 100}, 3s);
  world_.run_for(2s);
  proto::Dispatch message;
  message.set_unit_seconds(0.001);
  ASSERT_TRUE(agent_->add_request({create_dispatch(message), "", 1000}));
  EXPECT_LT(get_last_report().arrived().service_us(), to_microseconds(2s));
}

TEST_F(Prefill, RejectsInvalidOptionsAndDispatches) {
  proto::Dispatch long_name;
  long_name.set_request_id(std::string(kMaxRequestIdBytes + 1, 'x'));
  for (const std::string& dispatch : {{"not base64!"}, {"____"}, encode_dispatch(long_name)}) {
    EXPECT_THROW(std::ignore = agent_->add_request({dispatch}), std::invalid_argument);
  }
  agent_.reset();
  std::vector invalid_options(5, options_);
  invalid_options[0].agent.initial_unit_time = 0s;
  invalid_options[1].agent.work_model.step_work = -1;
  invalid_options[2].agent.work_model.attention_tokens = -1;
  invalid_options[3].endpoints.clear();
  invalid_options[4].endpoints.resize(kMaxRankCount + 1, options_.endpoints[0]);
  for (const PrefillAgentOptions& options : invalid_options) {
    EXPECT_THROW(PrefillAgent(process_, options), std::invalid_argument);
  }
}

TEST_F(Prefill, RefusesByItsQueueOverAllGateways) {
  add_job({.max_delay = {}});
  gateway_ = &connect_gateway();
  EXPECT_EQ(add_job({.max_wait = 900ms}), 0);
  EXPECT_EQ(get_last_report().refused().retry_us(), 1'000'000);
  EXPECT_NE(add_job({.token_count = 500, .max_wait = 1100ms}), 0);
  EXPECT_EQ(get_last_report().arrived().wait_us(), 1'000'000);
  EXPECT_EQ(get_last_report().arrived().service_us(), 500'000);
}

TEST_F(Prefill, RequestWithoutAGatewayIsAcceptedAndGetsItsOwnKey) {
  const PrefillArrival arrival{.engine_request_id = "name", .prompt_tokens = 1000};
  const Handoff handoff = agent_->add_request(arrival).value().handoff;
  EXPECT_EQ(handoff.request_id, "name");
  EXPECT_NE(handoff.key, agent_->add_request(arrival).value().handoff.key);
}

TEST_F(Prefill, ReportsProgressAndTheEndOfTheLastChunk) {
  const RequestId id = add_job();
  const RequestId next_id = add_job();
  run_step({id, 0, 600}, 600ms);
  EXPECT_NEAR(poll_dispatch(id).computing().remaining_us(), 400'000, 10);
  const PrefillChunk last_chunk{id, 600, 1000};
  agent_->start_prefill_step({&last_chunk, 1});
  EXPECT_THAT(agent_->get_prefill_order(9), ElementsAre(next_id));
  world_.run_for(400ms);
  agent_->finish_prefill_step();
  EXPECT_EQ(get_last_report().computed().device_us(), 1'000'000);
  EXPECT_EQ(get_last_report().computed().lost_us(), 0);
  for (int repetition = 0; repetition < 2; ++repetition) agent_->remove_request(id, true);
  EXPECT_TRUE(poll_dispatch(id).has_absent());
}

TEST_F(Prefill, HungDeviceLosesTimeAndWorkOnOtherJobsDoesNot) {
  const RequestId id = add_job();
  run_step({add_job({.is_urgent = true}), 0, 1000}, 1s);
  EXPECT_EQ(poll_dispatch(id).computing().lost_us(), 0);
  world_.run_for(1s);
  EXPECT_GE(poll_dispatch(id).computing().lost_us(), 700'000);
}

TEST_F(Prefill, SlowDeviceProjectsItsLossAndOnePauseDoesNot) {
  const RequestId id = add_job();
  run_step({id, 0, 10}, 240ms);
  EXPECT_LT(poll_dispatch(id).computing().lost_us(), 240'000);
  run_step({id, 10, 20}, 240ms);
  EXPECT_GT(poll_dispatch(id).computing().lost_us(), 5'000'000);
}

TEST_F(Prefill, DeviceOfUnknownSpeedLosesNoTimeAndPublishesNoSpeed) {
  options_.agent.initial_unit_time.reset();
  start_agent(options_);
  const RequestId id = add_job();
  run_step({id, 0, 100}, 5s);
  EXPECT_EQ(poll_dispatch(id).computing().lost_us(), 0);
  EXPECT_EQ(poll_load().unit_seconds(), 0);
}

TEST_F(Prefill, UrgentJobsOvertakeInOrderUntilAJobCannotWaitLonger) {
  add_job({.max_delay = 1500ms});
  add_job();
  add_job({.is_urgent = true});
  add_job({.token_count = 100, .is_urgent = true});
  add_job({.is_urgent = true});
  EXPECT_THAT(agent_->get_prefill_order(9), ElementsAre(3, 4, 1, 5, 2));
  EXPECT_THAT(agent_->get_prefill_order(2), ElementsAre(3, 4));
}

TEST_F(Prefill, ShortJobsOvertakeLongOnesAndLeaveSomeDelayToUrgentOnes) {
  add_job({.max_delay = 1s});
  add_job({.token_count = 600});
  EXPECT_THAT(poll_load().overtakable_us(), ElementsAre(600'000, 1'000'000));
  for (int index = 0; index < 3; ++index) add_job({.token_count = 300});
  add_job({.token_count = 300, .is_urgent = true});
  EXPECT_THAT(agent_->get_prefill_order(9), ElementsAre(6, 3, 4, 1, 5, 2));
}

TEST_F(Prefill, ShortJobsAddAtMostHalfOfTheWaitLimitToALongOne) {
  add_job({.max_wait = 1s});
  for (int index = 0; index < 3; ++index) add_job({.token_count = 200});
  EXPECT_THAT(agent_->get_prefill_order(9), ElementsAre(2, 3, 1, 4));
}

TEST_F(Prefill, CachedTurnsOvertakeALongJobUntilItsDeadlineIsNear) {
  options_.agent.listen_address.port = ++last_port_;
  options_.agent.prefix_cache_tokens = 100'000;
  start_agent(options_);
  add_job({.token_count = 20'000, .max_wait = 1s, .max_delay = 4s});
  for (int index = 0; index < 3; ++index) {
    EXPECT_EQ(poll_load().overtakable_us_size(), index + 1);
    add_job({.token_count = 10'900, .cached_tokens = 10'000});
  }
  add_job({.token_count = 10'900, .cached_tokens = 10'000});
  EXPECT_THAT(agent_->get_prefill_order(9), ElementsAre(2, 3, 4, 1, 5));
}

TEST_F(Prefill, PrefixHitExtendsTheWaitLimitByTheTimeThatItSaves) {
  add_job({.token_count = 3000, .max_delay = 0s});
  EXPECT_EQ(add_job({.token_count = 2000, .max_wait = 1s, .cached_tokens = 1900}), 0);
  EXPECT_NE(add_job({.token_count = 2200, .max_wait = 1s, .cached_tokens = 2100}), 0);
}

TEST_F(Prefill, OvertakenJobGetsAChunkBeforeItsLoadWouldStall) {
  run_step({add_job(), 0, 100}, 100ms);
  const RequestId urgent_id = add_job({.is_urgent = true});
  EXPECT_THAT(agent_->get_prefill_order(9), ElementsAre(urgent_id, 1));
  run_step({urgent_id, 0, 500}, 500ms);
  EXPECT_THAT(agent_->get_prefill_order(9), ElementsAre(1, urgent_id));
}

// Each cached turn has under half the new tokens of the previous one. The engine keeps two steps
// open. A job's first step publishes its cached prefix, which takes no time.
TEST_F(Prefill, NestedOvertakingLeavesNoStartedJobWithoutPayloadForLong) {
  constexpr std::size_t kCachedTokens = 1'000'000;
  constexpr std::size_t kStepTokens = 450;
  std::map<RequestId, std::size_t> end_tokens;
  std::map<RequestId, TimePoint> payload_times;
  std::deque<PrefillChunk> open_chunks;
  std::size_t new_tokens = 1'000'000;
  const auto add_turn = [&] {
    new_tokens = new_tokens * 9 / 20;
    add_job({.token_count = kCachedTokens + new_tokens, .cached_tokens = kCachedTokens});
  };
  add_turn();
  for (int step = 0; step < 40; ++step) {
    while (open_chunks.size() < 2) {
      const RequestId id = agent_->get_prefill_order(1).at(0);
      const std::size_t begin = end_tokens[id];
      end_tokens[id] = begin == 0 ? kCachedTokens : begin + kStepTokens;
      const PrefillChunk& chunk = open_chunks.emplace_back(PrefillChunk{id, begin, end_tokens[id]});
      if (begin > 0) agent_->start_prefill_step({&chunk, 1});
    }
    const PrefillChunk chunk = open_chunks.front();
    open_chunks.pop_front();
    if (chunk.begin_token == 0) {
      agent_->record_cached_chunk(chunk.request_id);
    } else {
      if (new_tokens > 20'000) add_turn();
      world_.run_for(kStepTokens * 1ms);
      agent_->finish_prefill_step();
    }
    for (const auto& [id, time] : payload_times) {
      ASSERT_LE(world_.get_time() - time, 1500ms) << "job " << id;
    }
    payload_times[chunk.request_id] = world_.get_time();
    poll_dispatch(chunk.request_id);
  }
  EXPECT_GT(payload_times.size(), 1);
}

TEST_F(Prefill, CachedTurnsDelayAChunkLongerAndAreReported) {
  const RequestId cold_id = add_job({.token_count = 20'000});
  run_step({cold_id, 0, 200}, 200ms);
  const RequestId turn_id = add_job({.token_count = 11'000, .cached_tokens = 10'000});
  EXPECT_NEAR(poll_dispatch(cold_id).computing().overtaken_us(), 1e6, 1e5);
  run_step({turn_id, 10'000, 10'600}, 600ms);
  EXPECT_THAT(agent_->get_prefill_order(1), ElementsAre(turn_id));
  run_step({turn_id, 10'600, 10'850}, 250ms);
  EXPECT_THAT(agent_->get_prefill_order(1), ElementsAre(cold_id));
}

TEST_F(Prefill, StartedJobStaysFirstIfTheEngineCannotInterleave) {
  options_.can_interleave = false;
  start_agent(options_);
  run_step({add_job(), 0, 100}, 100ms);
  add_job();
  add_job({.is_urgent = true});
  EXPECT_THAT(agent_->get_prefill_order(9), ElementsAre(1, 3, 2));
}

TEST_F(Prefill, CancelledJobLeavesTheQueueAlthoughItsChunkStillRuns) {
  const RequestId id = add_job();
  deliver_messages();
  cancel_dispatch(id);
  run_step({id, 0, 100}, 100ms);
  EXPECT_EQ(update_count_, 1);
  EXPECT_THAT(agent_->take_cancellations(), ElementsAre(id));
  EXPECT_EQ(agent_->get_queue_time(), 0s);
}

TEST_F(Prefill, RefusesARequestThatArrivesAfterItsCancellation) {
  cancel_dispatch(1);
  EXPECT_EQ(add_job(), 0);
  proto::GatewayMessage message;
  message.set_first_open_id(3);
  send_message(message);
  EXPECT_EQ(add_job(), 0);
  EXPECT_NE(add_job(), 0);
  const std::string stale_dispatch = create_dispatch();
  disconnect_gateways();
  connect_gateway();
  EXPECT_FALSE(agent_->add_request({stale_dispatch, "", 1}));
}

TEST_F(Prefill, CancelsTheJobsOfASilentGateway) {
  const RequestId id = add_job();
  gateway_ = &connect_gateway();
  add_job();
  for (int index = 0; index < 6; ++index) {
    world_.run_for(4s);
    poll_load();
  }
  EXPECT_THAT(agent_->take_cancellations(), ElementsAre(id));
  EXPECT_TRUE(gateways_.front().is_closed);
}

TEST_F(Prefill, SilenceOfAGatewayWithoutJobsDoesNotCancelItsNextJob) {
  world_.run_for(5s);
  add_job();
  world_.run_for(3s);
  EXPECT_FALSE(gateway_->is_closed);
}

TEST_F(Prefill, UpdateHandlerMayDestroyTheAgentOrBeEmpty) {
  for (const Task& on_update : {Task(), Task([this] { agent_.reset(); })}) {
    options_.agent.on_update = on_update;
    start_agent(options_);
    add_job();
    cancel_dispatch(last_dispatch_id_);
    EXPECT_EQ(gateway_->is_closed, on_update != nullptr);
  }
}

TEST_F(Prefill, TellsOtherGatewaysOfLongJobsCachedPrefixesAndDraining) {
  const Gateway& other = connect_gateway();
  add_job({.token_count = 10});
  deliver_messages();
  EXPECT_EQ(other.messages.size(), 1);
  add_job();
  deliver_messages();
  EXPECT_NEAR(other.messages.back().load().wait_us(), 1'010'000, 1);

  const std::size_t message_count = gateway_->messages.size();
  proto::GatewayMessage message;
  message.add_cached_prefixes()->add_keys(42);
  send_message(message);
  EXPECT_EQ(other.messages.back().cached_prefixes_size(), 1);
  EXPECT_EQ(gateway_->messages.size(), message_count);

  agent_->start_drain();
  deliver_messages();
  EXPECT_TRUE(other.messages.back().load().is_draining());
  EXPECT_NE(add_job(), 0);
}

TEST_F(Prefill, FinishedStepExplainsAbsentRequestsUntilTheEngineCouldTakeThemIn) {
  const RequestId id = add_job();
  run_step({id, 0, 500}, 500ms);
  EXPECT_EQ(poll_load().step_age_us(), 500'000);
  run_step({id, 500, 510}, 10ms);
  EXPECT_EQ(poll_load().step_age_us(), 500'000);
  world_.run_for(100ms);
  EXPECT_EQ(poll_load().step_age_us(), 0);
}

TEST_F(Prefill, QueueTimeFollowsASlowDeviceButNotOneLateStep) {
  const RequestId id = add_job();
  run_step({id, 0, 10}, 240ms);
  EXPECT_LT(agent_->get_queue_time(), 1500ms);
  run_step({id, 10, 20}, 240ms);
  EXPECT_GT(agent_->get_queue_time(), 5s);
}

}  // namespace
}  // namespace kvhandoff::agent
