// What a decode agent accepts, and what it publishes of its engine.
#include "unit/agent/decode_fixture.h"

namespace kvhandoff::agent {
namespace {

TEST_F(Decode, ReportsTheCostsOfAnArrival) {
  std::ignore = agent_->add_request({.dispatch = create_dispatch(),
                                     .prompt_tokens = 1000,
                                     .cached_tokens = 750,
                                     .min_output_tokens = 11,
                                     .generation_report = "report"});
  const proto::Report::Arrived arrived = get_last_report().arrived();
  EXPECT_EQ(arrived.service_us(), 250'000);
  EXPECT_EQ(arrived.min_response_us(), 450'000);
  EXPECT_EQ(arrived.generation_report(), "report");
  EXPECT_THAT(take_commands(), IsEmpty());
}

TEST_F(Decode, ReservesMemoryForAllGatewaysUntilTheEngineAllocatesIt) {
  const RequestId id = add_request({600, 600});
  gateway_ = &connect_gateway();
  add_request({.cache_tokens = 401});
  add_request({.staging_bytes = 401});
  EXPECT_TRUE(get_last_report().has_refused());
  EXPECT_THAT(take_commands(), ElementsAre(kAbort, kAbort));
  agent_->set_free_memory({400, 400}, {&id, 1});
  add_request({400, 400});
  EXPECT_TRUE(get_last_report().has_arrived());
}

TEST_F(Decode, IdleInstanceLeavesAnOversizedRequestToItsEngine) {
  add_request({.cache_tokens = 5000});
  EXPECT_TRUE(get_last_report().has_arrived());
}

TEST_F(Decode, TellsAllGatewaysWhileItIsFull) {
  const Gateway& other = connect_gateway();
  for (int index = 0; index < 5; ++index) add_request();
  EXPECT_TRUE(get_last_report().has_refused());
  EXPECT_TRUE(other.messages.back().load().is_full());
  agent_->remove_request(1, false);
  deliver_messages();
  EXPECT_FALSE(other.messages.back().load().is_full());
  EXPECT_EQ(events_.count_events("decode_end"), 0);
}

TEST_F(Decode, AdmitsWhatItCanPrefillAfterTheLossOfOneHost) {
  start_stream();
  start_load({.host = "host/0", .timeout = 2500ms});
  start_load({.host = "host/1", .timeout = 2500ms});
  assign_request(add_request(), {.host = "host/1", .timeout = 2500ms});
  EXPECT_THAT(take_commands(), ElementsAre(kAbort));
  EXPECT_EQ(events_.count_events("refuse", "deadline"), 1);
}

TEST_F(Decode, AdmissionCountsAStepThatTheDeviceCannotInterrupt) {
  const PrefillChunk chunk{assign_request(add_request(), {.host = std::nullopt}), 0, 1000};
  EXPECT_THAT(take_commands(), ElementsAre(kPrefill));
  agent_->start_prefill_step({&chunk, 1});
  // The open step and each of these requests take 1 s.
  assign_request(add_request(), {.host = std::nullopt, .timeout = 1900ms});
  EXPECT_EQ(events_.count_events("refuse", "deadline"), 1);
  assign_request(add_request(), {.host = std::nullopt, .timeout = 2900ms});
  EXPECT_THAT(take_commands(), ElementsAre(kAbort, kPrefill));
}

TEST_F(Decode, ReplayedTokensCountAsWorkBeforeAndAfterTheirHandoff) {
  const RequestId id = agent_->add_request(
      {.dispatch = create_dispatch(), .prompt_tokens = 1000, .replayed_tokens = 5000});
  assign_request(id, {.timeout = 30s});
  ASSERT_THAT(take_commands(), ElementsAre(kLoad));
  agent_->finish_load(id, std::nullopt);
  EXPECT_GE(agent_->get_queue_time(), 5s);
  assign_request(add_request(), {.timeout = 5s});
  EXPECT_THAT(take_commands(), ElementsAre(kAbort));
  agent_->record_first_token(id);
  EXPECT_EQ(agent_->get_queue_time(), 0s);
}

TEST_F(Decode, LateAssignmentDoesNotExtendTheDeadline) {
  const RequestId id = add_request();
  world_.run_for(4500ms);
  assign_request(id, {.timeout = 5s});
  EXPECT_TRUE(get_last_report().has_refused());
}

TEST_F(Decode, PrefillsLocallyIfTheDeadlineLeavesNoTimeForAFallback) {
  assign_request(add_request(), {.timeout = 1500ms});
  EXPECT_THAT(take_commands(), ElementsAre(kPrefill));
  EXPECT_TRUE(get_last_report().handoff_ended().is_local());
}

TEST_F(Decode, RequestsWithoutAGatewayCountAsLoadAndAreNeverRefused) {
  for (int index = 0; index < 100; ++index) {
    std::ignore = agent_->add_request({.prompt_tokens = 1000, .required_memory = {1000, 1000}});
    ASSERT_THAT(take_commands(), ElementsAre(kPrefill));
  }
  EXPECT_NEAR(poll_load().wait_us(), 100'000'000, 1000);
}

TEST_F(Decode, FurtherSequencesOfADispatchArePrefilledWithoutEvents) {
  const DecodeArrival arrival{.dispatch = create_dispatch(), .prompt_tokens = 1000};
  assign_request(agent_->add_request(arrival), {.host = std::nullopt});
  std::ignore = agent_->add_request(arrival);
  EXPECT_THAT(take_commands(), ElementsAre(kPrefill, kPrefill));
  EXPECT_EQ(events_.count_events("admit"), 1);
}

TEST_F(Decode, FurtherSequencesOfARefusedDispatchAreNotComputed) {
  add_request({.cache_tokens = 1000});
  const DecodeArrival arrival{.dispatch = create_dispatch(), .required_memory = {1, 0}};
  std::ignore = agent_->add_request(arrival);
  std::ignore = agent_->add_request({arrival.dispatch});
  EXPECT_THAT(take_commands(), ElementsAre(kAbort, kAbort));
}

// The gateway ignores a refusal after a first token, and the engine may leave the sequence waiting.
TEST_F(Decode, DispatchIsAbsentIfItIsRefusedAfterAnotherSequenceHasStarted) {
  const DecodeArrival arrival{.dispatch = create_dispatch(), .prompt_tokens = 1000};
  const RequestId id = agent_->add_request(arrival);
  agent_->record_first_token(agent_->add_request(arrival));
  assign_request(id, {.host = std::nullopt, .timeout = 1ms});
  EXPECT_TRUE(poll_dispatch(id).has_absent());
}

TEST_F(Decode, PrefillOrderHasOnlyLocalRequestsWithTokensLeft) {
  start_load();
  for (const std::size_t token_count : {1000, 1000, 10}) {
    std::ignore = agent_->add_request({.prompt_tokens = token_count});
  }
  EXPECT_THAT(agent_->get_prefill_order(0), IsEmpty());
  EXPECT_THAT(agent_->get_prefill_order(2), ElementsAre(4, 2));
  run_step({2, 0, 1000}, 1s);
  EXPECT_THAT(agent_->get_prefill_order(9), ElementsAre(4, 3));
}

TEST_F(Decode, PreemptedStreamMayBePrefilledAgain) {
  run_step({start_stream(), 0, 1000}, 1s);
  run_step({/*request_id=*/99, 0, 1000}, 1s);
  EXPECT_EQ(agent_->get_queue_time(), 0s);
}

TEST_F(Decode, ReportsStarvationOnlyAfterSeveralLateChecks) {
  start_stream();
  const auto is_starved = [&] {
    process_.pause();
    world_.run_for(100ms);
    process_.resume();
    deliver_messages();
    return connect_gateway().messages.back().load().is_starved();
  };
  EXPECT_FALSE(is_starved());
  EXPECT_FALSE(is_starved());
  EXPECT_TRUE(is_starved());
  world_.run_for(300ms);
  EXPECT_FALSE(connect_gateway().messages.back().load().is_starved());
}

TEST_F(Decode, TellsAllGatewaysWhileItsStreamsAreStalled) {
  const Gateway& other = connect_gateway();
  start_stream();
  world_.run_for(900ms);
  EXPECT_FALSE(agent_->is_stalled());
  world_.run_for(400ms);
  EXPECT_TRUE(other.messages.back().load().is_stalled());
  agent_->record_decode_step();
  deliver_messages();
  EXPECT_FALSE(other.messages.back().load().is_stalled());
  EXPECT_EQ(events_.count_events("engine_stall"), 1);
}

TEST_F(Decode, LoadCountsAsWorkOnlyOnceItHasAllItsBytes) {
  const RequestId id = start_load();
  for (const std::size_t byte_count : {99, 100}) {
    for (int index = 0; index < 15; ++index) {
      agent_->report_load(id, {.received_bytes = byte_count, .total_bytes = 100});
      world_.run_for(100ms);
    }
    EXPECT_EQ(agent_->is_stalled(), byte_count == 100);
  }
  agent_->finish_load(id, std::nullopt);
  world_.run_for(1500ms);
  EXPECT_TRUE(agent_->is_stalled());
  agent_->remove_request(id, false);
  world_.run_for(100ms);
  EXPECT_FALSE(agent_->is_stalled());
}

TEST_F(Decode, EngineThatStopsReportingItsLoadIsStalled) {
  const RequestId id = start_load();
  agent_->report_load(id, {.total_bytes = 100});
  world_.run_for(1500ms);
  EXPECT_TRUE(agent_->is_stalled());
  agent_->report_load(id, {.total_bytes = 100});
  world_.run_for(100ms);
  EXPECT_FALSE(agent_->is_stalled());
}

TEST_F(Decode, EngineThatTakesNoCommandIsStalled) {
  assign_request(add_request(), {});
  world_.run_for(1500ms);
  EXPECT_TRUE(agent_->is_stalled());
}

TEST_F(Decode, LoadThatNeverStartsIsAStallOnceTheEngineStopsReportingItsMemory) {
  start_load();
  for (int index = 0; index < 30; ++index) {
    agent_->set_free_memory({0, 0});
    world_.run_for(100ms);
  }
  EXPECT_EQ(events_.count_events("engine_stall"), 0);
  world_.run_for(1200ms);
  EXPECT_TRUE(agent_->is_stalled());
  agent_->set_free_memory({0, 0});
  world_.run_for(100ms);
  EXPECT_FALSE(agent_->is_stalled());
}

TEST_F(Decode, LocalPrefillThatNeverStartsIsAStall) {
  assign_request(add_request(), {.host = std::nullopt});
  world_.run_for(1500ms);
  EXPECT_TRUE(agent_->is_stalled());
}

TEST_F(Decode, LongStepIsAStallOnlyWhenItIsLate) {
  const PrefillChunk chunk{.end_token = 4000};
  agent_->start_prefill_step({&chunk, 1});
  world_.run_for(5s);
  EXPECT_FALSE(agent_->is_stalled());
  world_.run_for(2s);
  EXPECT_TRUE(agent_->is_stalled());
}

TEST_F(Decode, LongStepOfAnotherInstanceOfTheGroupIsAStallOnlyWhenItIsLate) {
  DecodeAgentOptions options{create_options(), /*max_stream_count=*/4, 20ms};
  options.agent.group_step_tokens = 4000;
  start_agent(options);
  agent_->set_free_memory({1000, 1000});
  start_stream();
  world_.run_for(4500ms);
  EXPECT_FALSE(agent_->is_stalled());
  world_.run_for(2500ms);
  EXPECT_TRUE(agent_->is_stalled());
}

TEST_F(Decode, StepIntervalExcludesIdleTime) {
  for (int index = 0; index < 10; ++index) {
    const RequestId id = start_stream();
    for (int step = 0; step < 10; ++step) {
      world_.run_for(50ms);
      agent_->record_decode_step();
    }
    agent_->remove_request(id, true);
    agent_->record_decode_step();
    world_.run_for(300ms);
  }
  EXPECT_NEAR(poll_load().step_interval_us(), 50'000, 5000);
}

TEST_F(Decode, IdleEngineThatStatesNoStepIntervalKeepsItsMeasuredOne) {
  start_agent(DecodeAgentOptions{create_options()});
  const RequestId id = start_stream();
  for (int step = 0; step < 50; ++step) {
    world_.run_for(100ms);
    agent_->record_decode_step();
  }
  agent_->remove_request(id, /*is_completed=*/true);
  world_.run_for(5s);
  EXPECT_NEAR(poll_load().step_interval_us(), 100'000, 5000);
}

TEST_F(Decode, IdleAgentRunsNoChecks) {
  agent_->remove_request(start_stream(), true);
  world_.run_for(1s);
  const std::uint64_t step_count = world_.get_step_count();
  world_.run_for(5s);
  EXPECT_LT(world_.get_step_count() - step_count, 10);
}

TEST_F(Decode, StallOutlastsTheCancellationOfItsRequest) {
  const RequestId id = assign_request(add_request(), {.host = std::nullopt});
  world_.run_for(1500ms);
  cancel_dispatch(id);
  world_.run_for(500ms);
  EXPECT_TRUE(agent_->is_stalled());
  agent_->record_decode_step();
  world_.run_for(2s);
  EXPECT_FALSE(agent_->is_stalled()) << "an engine may leave an aborted request waiting";
}

TEST_F(Decode, StepIntervalIsMeasuredWhileStreamsEndAtEachStep) {
  start_stream();
  for (int step = 0; step < 100; ++step) {
    agent_->remove_request(start_stream(), true);
    world_.run_for(50ms);
    agent_->record_decode_step();
  }
  EXPECT_NEAR(poll_load().step_interval_us(), 50'000, 5000);
}

TEST_F(Decode, RefusesAFirstAttemptThatMainlyAQueueMakesTooLate) {
  assign_request(add_request(), {.wait = 7s, .service_time = 1s});
  assign_request(add_request(), {.wait = 3s, .service_time = 5s});
  assign_request(add_request(), {.attempt = 2, .wait = 7s, .service_time = 1s});
  EXPECT_THAT(take_commands(), ElementsAre(kAbort, kPrefill, kPrefill));
}

}  // namespace
}  // namespace kvhandoff::agent
