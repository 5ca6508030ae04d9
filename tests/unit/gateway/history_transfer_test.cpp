// Which instance computes which tokens of a conversation's later turn.
#include <gtest/gtest-spi.h>

#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

/// The first turn has 4,096 tokens, and the later one 4,500. The decode instance also caches an
/// answer of 104 tokens. A page has 16 tokens.
class HistoryPlan : public ScriptedFleet {
 protected:
  static constexpr const char* kPlanned =
      "planned {handoff_begin_token: 4200 is_loading: true "
      "service_us: 308000}";

  void run_first_turn(int prefill_count = 2, int decode_count = 1) {
    start_fleet(prefill_count, decode_count);
    for (auto* instances : {&pods_, &decoders_}) {
      for (ScriptedInstance& instance : *instances) enable_histories(instance);
    }
    start_request({.token_count = 4096});
    report_arrival(get_prefill_call(), 0, 4096);
    report_arrival(get_decode_call(), 0, 4096);
    get_prefill_call().send_report("computed {}");
    get_decode_call().send_report("first_token {used_transfer: true attempt: 1}");
    get_decode_call().send_response(200, R"({"choices":[{"index":0,"text":"a"}]})");
    prefill_holder_ = &get_prefill_call().instance;
    decode_holder_ = &get_decode_call().instance;
  }
  void enable_histories(ScriptedInstance& instance) {
    instance.hello.set_prefix_cache_tokens(100'000);
    instance.hello.set_can_offer_history(true);
    instance.hello.set_can_load_history(instance.hello.is_prefill());
    instance.hello.set_page_tokens(16);
    if (!instance.hello.is_prefill()) {
      *instance.hello.mutable_sources() = pods_[0].hello.sources();
      instance.hello.mutable_sources()->set_pod(instance.domain.pod);
      instance.load.set_stream_count(10);
    }
    reconnect_instance(instance);
  }
  /// The times assume the expected history, as those of an agent do.
  static void report_arrival(EngineCall& call, std::size_t cached_tokens,
                             std::size_t prompt_tokens = 4500) {
    const std::size_t known_tokens =
        std::max(cached_tokens, call.dispatch.expected_history_tokens());
    call.send_report(fmt::format("arrived {{prompt_tokens: {} cached_tokens: {} service_us: {}}}",
                                 prompt_tokens, cached_tokens,
                                 1000 * (prompt_tokens - known_tokens)));
  }
  void start_later_turn() { start_request({.token_count = 4500}); }
  /// Returns when a prefill instance without the history has been told to load it.
  void start_load_on_cold_instance() {
    run_first_turn();
    prefill_holder_->stop_agent();
    start_later_turn();
    report_arrival(get_prefill_call(), 0);
    report_arrival(get_decode_call(), 4200);
  }
  /// The plan of `loader`, if the instance of `source` was asked for the same range with its key.
  static std::string describe_load(const EngineCall& loader, const EngineCall& source) {
    if (loader.plans.size() != 1) return "no plan";
    const proto::PrefillPlan& plan = loader.plans[0];
    if (!plan.has_history())
      return fmt::format("no load, hands off from {}", plan.handoff_begin_token());
    if (source.history_offers.empty() || plan.sources().pod() != source.instance.domain.pod ||
        source.history_offers.back().history().SerializeAsString() !=
            plan.history().SerializeAsString()) {
      return "no matching offer";
    }
    return fmt::format("loads {}-{}, hands off from {}", plan.history().begin_token(),
                       plan.history().end_token(), plan.handoff_begin_token());
  }
  void fail_history_load(const agent::FallbackCause& cause) {
    get_prefill_call().send_report(
        fmt::format("history_ended {{cause: {} service_us: 4500000}}", agent::encode_cause(cause)));
  }

  ScriptedInstance* prefill_holder_ = nullptr;
  ScriptedInstance* decode_holder_ = nullptr;
};

/// The parameters are a handoff's intake and delivery times, and whether a short turn stays in
/// place.
class RouteTime : public HistoryPlan,
                  public testing::WithParamInterface<std::tuple<Duration, Duration, bool>> {
 protected:
  RouteTime() { run_first_turn(); }

  /// Its suffix is too long for the decode instance.
  void run_remote_turn(Duration intake_time, Duration delivery_time) {
    const std::size_t cached_tokens = std::exchange(token_count_, token_count_ + 3000);
    start_request({.token_count = token_count_});
    world_.run_for(intake_time);
    report_arrival(get_prefill_call(), cached_tokens, token_count_);
    report_arrival(get_decode_call(), cached_tokens, token_count_);
    get_prefill_call().send_report(
        fmt::format("planned {{handoff_begin_token: {} service_us: 1000}}", cached_tokens));
    get_prefill_call().send_report("computed {}");
    world_.run_for(delivery_time);
    get_decode_call().send_report("first_token {used_transfer: true attempt: 1}");
    get_decode_call().send_response(200, R"({"choices":[{"index":0,"text":"a"}]})");
  }

  std::size_t token_count_ = 4096;
};

TEST_F(HistoryPlan, FirstTurnWaitsForNoPlan) {
  run_first_turn();
  EXPECT_EQ(get_prefill_call().dispatch.plan_timeout_us(), 0);
  EXPECT_EQ(get_assignment().handoff().begin_token(), 0);
  EXPECT_EQ(get_status(), 200);
}

TEST_F(HistoryPlan, HolderLoadsOnlyTheAnswer) {
  run_first_turn();
  start_later_turn();
  ASSERT_EQ(&get_prefill_call().instance, prefill_holder_);
  report_arrival(get_decode_call(), 4200);
  report_arrival(get_prefill_call(), 4096);
  EXPECT_EQ(describe_load(get_prefill_call(), get_decode_call()),
            "loads 4096-4192, hands off from 4200");
}

TEST_F(HistoryPlan, PrefillThatIsAbortedBeforeItsPlanIsReplaced) {
  run_first_turn();
  start_later_turn();
  EngineCall& aborted = get_prefill_call();
  report_arrival(aborted, 4096);
  aborted.set_poll_answer("absent {}");
  aborted.send_response(429);
  report_arrival(get_decode_call(), 4200);
  world_.run_for(100ms);
  EXPECT_EQ(events_.count_events("rescue", "prefill_refused"), 1);
  if (&get_prefill_call() != &aborted) {
    report_arrival(get_prefill_call(), 0);
    get_prefill_call().send_report(kPlanned);
  }
  ASSERT_EQ(get_decode_call().assignments.size(), 1);
  get_decode_call().send_report("first_token {}");
  get_decode_call().send_response(200, R"({"choices":[{"index":0,"text":"a"}]})");
  EXPECT_EQ(get_status(), 200);
}

using KnownIssueOfHistoryPlan = HistoryPlan;

TEST_F(KnownIssueOfHistoryPlan, HolderMayWaitLongerForAnAnswerThanItsPrefillTakes) {
  run_first_turn();
  start_later_turn();
  ASSERT_EQ(&get_prefill_call().instance, prefill_holder_);
  const std::uint64_t plan_timeout_us = get_prefill_call().dispatch.plan_timeout_us();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(plan_timeout_us, 104'000), "plan_timeout_us");
}

TEST_F(HistoryPlan, AfterAPodLossAnotherInstanceLoadsTheHistory) {
  start_load_on_cold_instance();
  EXPECT_EQ(describe_load(get_prefill_call(), get_decode_call()),
            "loads 0-4192, hands off from 4200");
  EXPECT_EQ(describe_assignment(), "none") << "the handoff has no offers yet";
  get_prefill_call().send_report(kPlanned);
  EXPECT_EQ(describe_assignment(), "handoff");
  EXPECT_EQ(get_assignment().handoff().begin_token(), 4200);
  get_prefill_call().send_report("history_ended {service_us: 308000 load_us: 5000}");
  get_prefill_call().send_report("computed {}");
  get_decode_call().send_report("first_token {used_transfer: true attempt: 1}");
  get_decode_call().send_response(
      200,
      R"({"choices":[],"usage":{"prompt_tokens":4500,"prompt_tokens_details":{"cached_tokens":4500}}})");
  EXPECT_THAT(exchanges_.back()->get_response().body,
              testing::HasSubstr(R"("cached_tokens":4192)"));
  EXPECT_TRUE(get_decode_call().history_cancellations.empty());
}

TEST_F(HistoryPlan, LoadThatWaitedForAnotherPromptDoesNotDeterLaterLoads) {
  run_first_turn(1);
  for (int turn = 0; turn < 3; ++turn) {
    start_later_turn();
    report_arrival(get_decode_call(), 4200);
    get_prefill_call().send_report(fmt::format(
        "arrived {{prompt_tokens: 4500 cached_tokens: 4096 wait_us: {} service_us: 308000}}",
        turn < 2 ? 250'000 : 0));
    ASSERT_EQ(describe_load(get_prefill_call(), get_decode_call()),
              "loads 4096-4192, hands off from 4200");
    get_prefill_call().send_report(kPlanned);
    get_prefill_call().send_report("history_ended {service_us: 308000 load_us: 250000}");
    get_prefill_call().send_report("computed {}");
    get_decode_call().send_report("first_token {used_transfer: true attempt: 1}");
    get_decode_call().send_response(200, R"({"choices":[{"index":0,"text":"a"}]})");
  }
}

TEST_P(RouteTime, DecidesWhetherAShortTurnRunsInPlace) {
  const auto [intake_time, delivery_time, is_local] = GetParam();
  for (int turn = 0; turn < 8; ++turn) run_remote_turn(intake_time, delivery_time);
  const std::size_t call_count = prefill_calls_.size();
  start_request({.token_count = token_count_ + 10});
  EXPECT_EQ(prefill_calls_.size() == call_count, is_local);
}

INSTANTIATE_TEST_SUITE_P(Delays, RouteTime,
                         testing::Values(std::tuple(0ms, 0ms, false), std::tuple(90ms, 0ms, true),
                                         std::tuple(0ms, 90ms, true)));

TEST_F(HistoryPlan, RescueWeighsTheDelayOfStreamsLess) {
  run_first_turn();
  start_later_turn();
  report_arrival(get_prefill_call(), 4096);
  report_arrival(get_decode_call(), 4200);
  get_prefill_call().send_report(kPlanned);
  ScriptedInstance& other = &pods_[0] == prefill_holder_ ? pods_[1] : pods_[0];
  other.load.set_urgent_wait_us(600'000);
  publish_wait(other, 600ms);
  prefill_holder_->stop_agent();
  EXPECT_EQ(describe_assignment(), "local after connection_failed");
}

TEST_F(HistoryPlan, TurnLeavesABusyHolder) {
  run_first_turn();
  publish_wait(*prefill_holder_, 500ms);
  start_later_turn();
  EXPECT_NE(&get_prefill_call().instance, prefill_holder_);
  EXPECT_GT(get_prefill_call().dispatch.expected_history_tokens(), 4000);
}

TEST_F(HistoryPlan, InstanceOfAnOlderVersionGetsNoPlan) {
  run_first_turn(1);
  pods_[0].hello.set_can_load_history(false);
  reconnect_instance(pods_[0]);
  publish_wait(decoders_[0], 10s);
  start_later_turn();
  report_arrival(get_prefill_call(), 0);
  get_decode_call().send_report(
      "arrived {prompt_tokens: 4500 cached_tokens: 4200 wait_us: 9000000}");
  EXPECT_EQ(get_prefill_call().dispatch.plan_timeout_us(), 0);
  EXPECT_EQ(describe_assignment(), "handoff");
  EXPECT_EQ(get_assignment().handoff().begin_token(), 0);
}

TEST_F(HistoryPlan, SecondAttemptLoadsTheHistoryAndIsAssignedAtOnce) {
  run_first_turn();
  start_later_turn();
  report_arrival(get_prefill_call(), 4096);
  report_arrival(get_decode_call(), 4200);
  get_prefill_call().send_report(kPlanned);
  const std::string first_key = get_prefill_call().plans.at(0).history().key();
  prefill_holder_->stop_agent();
  EXPECT_EQ(describe_assignment(), "handoff after connection_failed");
  EXPECT_EQ(get_assignment().handoff().begin_token(), 4200);
  EXPECT_EQ(get_prefill_call().dispatch.handoff_begin_token(), 4200);
  EXPECT_EQ(get_decode_call().history_cancellations.size(), 1);
  report_arrival(get_prefill_call(), 0);
  EXPECT_EQ(describe_load(get_prefill_call(), get_decode_call()),
            "loads 0-4192, hands off from 4200");
  EXPECT_NE(get_prefill_call().plans.at(0).history().key(), first_key);
}

TEST_F(HistoryPlan, SecondAttemptLeavesAQueueThatHasFormedDuringItsLoad) {
  run_first_turn(/*prefill_count=*/3);
  start_later_turn();
  report_arrival(get_prefill_call(), 4096);
  report_arrival(get_decode_call(), 4200);
  get_prefill_call().send_report(kPlanned);
  prefill_holder_->stop_agent();
  EngineCall& second_call = get_prefill_call();
  report_arrival(second_call, 0);
  second_call.send_report(kPlanned);
  ASSERT_TRUE(second_call.is_open());
  second_call.send_report("history_ended {wait_us: 450000 service_us: 308000}");
  EXPECT_FALSE(second_call.is_open());
  EXPECT_EQ(describe_assignment(), "handoff after prefill_refused");
}

TEST_F(HistoryPlan, FailedLoadEndsInTheSuffixOnTheDecodeInstance) {
  start_load_on_cold_instance();
  get_prefill_call().send_report(kPlanned);
  fail_history_load(FallbackReason::kSilent);
  EXPECT_EQ(describe_assignment(), "local after no_history");
  EXPECT_TRUE(get_prefill_call().is_cancelled);
  EXPECT_EQ(get_decode_call().history_cancellations.size(), 1);
}

TEST_F(HistoryPlan, FailedLoadIsComputedIfTheDecodeInstanceIsBusy) {
  start_load_on_cold_instance();
  get_prefill_call().send_report(kPlanned);
  publish_wait(*decode_holder_, 8s);
  fail_history_load(FallbackReason::kSilent);
  EXPECT_EQ(describe_assignment(), "handoff");
  EXPECT_FALSE(get_prefill_call().is_cancelled);
}

TEST_F(HistoryPlan, DeclinedLoadGoesToAnotherInstance) {
  run_first_turn(3);
  prefill_holder_->stop_agent();
  start_later_turn();
  report_arrival(get_prefill_call(), 0);
  report_arrival(get_decode_call(), 4200);
  get_prefill_call().send_report(kPlanned);
  const ScriptedInstance& first = get_prefill_call().instance;
  fail_history_load(agent::SkipReason::kNotTransferable);
  ASSERT_NE(&get_prefill_call().instance, &first);
  report_arrival(get_prefill_call(), 0);
  EXPECT_EQ(describe_load(get_prefill_call(), get_decode_call()),
            "loads 0-4192, hands off from 4200");
  EXPECT_EQ(describe_assignment(), "handoff after no_history");
}

TEST_F(HistoryPlan, SourceLearnsThatItHasNoLease) {
  start_load_on_cold_instance();
  get_prefill_call().send_report(kPlanned);
  fail_history_load(FallbackReason::kPodQuarantined);
  EXPECT_TRUE(decode_holder_->load.lacks_lease());
}

TEST_F(HistoryPlan, DecodeInstanceWithoutALeaseIsNoSource) {
  run_first_turn();
  prefill_holder_->stop_agent();
  decode_holder_->load.set_lacks_lease(true);
  decode_holder_->send_message();
  start_later_turn();
  report_arrival(get_decode_call(), 4200);
  EXPECT_EQ(describe_assignment(), "local after short_prefill");
  EXPECT_TRUE(get_decode_call().history_offers.empty());
}

TEST_F(HistoryPlan, LeaseThatEndsBeforeThePlanPreventsTheLoad) {
  run_first_turn();
  start_later_turn();
  report_arrival(get_prefill_call(), 4096);
  decode_holder_->load.set_lacks_lease(true);
  report_arrival(get_decode_call(), 4200);
  EXPECT_EQ(describe_load(get_prefill_call(), get_decode_call()), "no load, hands off from 4200");
}

TEST_F(HistoryPlan, DeclinedOfferCancelsTheLoad) {
  start_load_on_cold_instance();
  get_decode_call().send_report("offer_ended {attempt: 1}");
  EXPECT_EQ(get_prefill_call().history_cancellations.size(), 1);
}

TEST_F(HistoryPlan, SlowLoadIsCancelledAndLaterTurnsDoNotLoad) {
  start_load_on_cold_instance();
  get_prefill_call().send_report(kPlanned);
  get_prefill_call().set_poll_answer(
      "computing {remaining_us: 308000 history {received_share: 0.02}}");
  world_.run_for(200ms);
  EXPECT_TRUE(get_prefill_call().history_cancellations.empty());
  world_.run_for(200ms);
  ASSERT_EQ(get_prefill_call().history_cancellations.size(), 1);
  get_prefill_call().send_report(
      fmt::format("history_ended {{cause: {} service_us: 4500000 load_us: 400000}}",
                  get_prefill_call().history_cancellations[0].cause()));
  EXPECT_EQ(describe_assignment(), "local after no_history");
  exchanges_.clear();
  reconnect_instance(get_prefill_call().instance);
  start_later_turn();
  report_arrival(get_decode_call(), 4200);
  EXPECT_EQ(describe_assignment(), "local after short_prefill");
}

TEST_F(HistoryPlan, UnexpectedMissOfBothInstancesLoadsFromAThirdOne) {
  run_first_turn();
  publish_wait(*prefill_holder_, 2s);
  start_later_turn();
  EngineCall& loader = get_prefill_call();
  report_arrival(loader, 0);
  report_arrival(get_decode_call(), 0);
  EngineCall& source = get_prefill_call();
  ASSERT_EQ(&source.instance, prefill_holder_);
  EXPECT_TRUE(source.dispatch.is_offer_only());
  report_arrival(source, 4096);
  EXPECT_EQ(describe_load(loader, source), "loads 0-4096, hands off from 0");
}

TEST_F(HistoryPlan, DrainingDecodeInstanceOnlyOffersItsHistory) {
  run_first_turn(2, 2);
  prefill_holder_->stop_agent();
  decode_holder_->load.set_is_draining(true);
  decode_holder_->send_message();
  start_later_turn();
  ASSERT_EQ(decode_calls_.size(), 3);
  const int source_index = &decode_calls_[1].instance == decode_holder_ ? 1 : 2;
  EngineCall& source = decode_calls_[source_index];
  EXPECT_TRUE(source.dispatch.is_offer_only());
  report_arrival(get_prefill_call(), 0);
  report_arrival(decode_calls_[3 - source_index], 0);
  report_arrival(source, 4200);
  EXPECT_EQ(describe_load(get_prefill_call(), source), "loads 0-4192, hands off from 0");
  exchanges_.clear();
  world_.run_for({});
  EXPECT_TRUE(source.is_cancelled);
}

TEST_F(HistoryPlan, ThirdInstanceThatFailsDelaysNoPlan) {
  run_first_turn();
  for (const bool is_silent : {false, true}) {
    publish_wait(*prefill_holder_, 2s);
    start_later_turn();
    EngineCall& loader = get_prefill_call();
    report_arrival(loader, 0);
    report_arrival(get_decode_call(), 0);
    ASSERT_TRUE(get_prefill_call().dispatch.is_offer_only());
    prefill_holder_->answers_polls = !is_silent;
    is_silent ? world_.run_for(400ms) : get_prefill_call().send_report("refused {}");
    EXPECT_EQ(describe_load(loader, get_decode_call()), "no load, hands off from 0");
    exchanges_.clear();
  }
}

TEST_F(HistoryPlan, DecodeInstanceWithoutTheOmittedTokensGetsANewHandoff) {
  run_first_turn(1, 2);
  start_later_turn();
  report_arrival(get_prefill_call(), 4096);
  report_arrival(get_decode_call(), 4200);
  EngineCall& first = get_prefill_call();
  first.send_report(kPlanned);
  get_decode_call().send_report("refused {}");
  EngineCall& decode = get_decode_call();
  report_arrival(decode, 0);
  EXPECT_TRUE(first.is_cancelled);
  ASSERT_NE(&get_prefill_call(), &first);
  report_arrival(get_prefill_call(), 4096);
  ASSERT_EQ(decode.assignments.size(), 1);
  EXPECT_EQ(decode.assignments[0].handoff().begin_token(), 0);
  EXPECT_EQ(decode.assignments[0].handoff().key(), get_prefill_call().dispatch.key());
}

TEST_F(HistoryPlan, PrefillAfterARefusedSuffixHasANewAttemptNumber) {
  start_fleet(1, 2);
  start_later_turn();
  report_arrival(get_decode_call(), 4200);
  report_arrival(get_prefill_call(), 0);
  ASSERT_EQ(describe_assignment(), "local after short_prefill");
  get_decode_call().send_report("refused {}");
  report_arrival(get_decode_call(), 0);
  ASSERT_EQ(prefill_calls_.size(), 2);
  EXPECT_GT(prefill_calls_[1].dispatch.attempt(), prefill_calls_[0].dispatch.attempt());
}

TEST_F(HistoryPlan, TurnStaysWithItsHolderIfNoWholePageCanBeLoaded) {
  run_first_turn();
  for (ScriptedInstance* instance : {prefill_holder_, decode_holder_}) {
    instance->hello.set_page_tokens(8192);
    reconnect_instance(*instance);
  }
  publish_wait(&pods_[0] == prefill_holder_ ? pods_[1] : pods_[0], 1ms);
  start_request({.token_count = 4096});
  report_arrival(get_prefill_call(), 0, 4096);
  report_arrival(get_decode_call(), 0, 4096);
  get_prefill_call().send_report("computed {}");
  publish_wait(*prefill_holder_, 500ms);
  start_later_turn();
  EXPECT_EQ(&get_prefill_call().instance, prefill_holder_);
}

TEST_F(HistoryPlan, InstanceWithAnUnexpectedQueueIsLeftBeforeAnyLoad) {
  run_first_turn();
  start_later_turn();
  EngineCall& first = get_prefill_call();
  report_arrival(get_decode_call(), 4200);
  first.send_report(
      "arrived {prompt_tokens: 4500 cached_tokens: 4096 wait_us: 900000 service_us: 404000}");
  EXPECT_TRUE(first.is_cancelled);
  EXPECT_TRUE(get_decode_call().history_offers.empty());
  report_arrival(get_prefill_call(), 0);
  EXPECT_EQ(describe_load(get_prefill_call(), get_decode_call()),
            "loads 0-4192, hands off from 4200");
}

TEST_F(HistoryPlan, TurnUsesTheDecodeInstanceInPlaceIfALoadWouldEvictOtherHistories) {
  run_first_turn();
  prefill_holder_->stop_agent();
  ScriptedInstance& other = &pods_[0] == prefill_holder_ ? pods_[1] : pods_[0];
  other.load.set_cache_pressure(0.2F);
  other.send_message();
  start_later_turn();
  report_arrival(get_decode_call(), 4200);
  EXPECT_EQ(describe_assignment(), "local after short_prefill");
}

TEST_F(HistoryPlan, SlowDeviceOfAThirdInstanceDoesNotPreventItsLoad) {
  run_first_turn(2, 2);
  prefill_holder_->stop_agent();
  decode_holder_->load.set_is_draining(true);
  decode_holder_->load.set_base_unit_seconds(0.02);
  decode_holder_->send_message();
  start_later_turn();
  EXPECT_EQ(
      std::ranges::count_if(decode_calls_,
                            [](const EngineCall& call) { return call.dispatch.is_offer_only(); }),
      1);
}

}  // namespace
}  // namespace kvhandoff::gateway
