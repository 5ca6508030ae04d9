// The placement and the rescue of a handoff.
#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

class Handoff : public ScriptedFleet {
 protected:
  /// Runs 60 requests, of which `end_request` ends those on the first pod.
  bool degrades_first_pod(const Task& end_request) {
    for (int index = 0; index < 60; ++index) {
      world_.run_for(200ms);
      start_request();
      if (&get_prefill_call().instance == &pods_[0]) {
        end_request();
      } else {
        deliver_state("computed {}");
      }
      exchanges_.clear();
    }
    return events_.count_events("pod_degraded", "late") == 1;
  }
  void report_arrivals() {
    get_prefill_call().send_report(kArrived);
    get_decode_call().send_report(kArrived);
  }
  void deliver_state(const std::string& computed) {
    report_arrivals();
    get_prefill_call().send_report(computed);
    get_decode_call().send_report("first_token {used_transfer: true attempt: 1}");
  }
};

TEST_F(Handoff, MovesAtMostTwiceIfTheQueueIsLongerThanPublished) {
  start_fleet(5, 1);
  http::Exchange& exchange = start_request();
  for (int index = 0; index < 3; ++index)
    get_prefill_call().send_report("arrived {wait_us: 900000}");
  EXPECT_EQ(prefill_calls_.size(), 3);
  get_decode_call().send_response(400);
  EXPECT_THAT(
      exchange.get_response().headers,
      testing::Contains(testing::FieldsAre("X-KV-Pod", get_prefill_call().instance.domain.pod)));
}

TEST_F(Handoff, IsNotRescuedForSlownessWhileMostPodsFail) {
  start_fleet(6, 1);
  const auto is_rescued = [&] {
    start_request();
    report_arrivals();
    const std::size_t call_count = prefill_calls_.size();
    const std::size_t assignment_count = get_decode_call().assignments.size();
    get_prefill_call().send_report("computing {lost_us: 5000000 remaining_us: 5000000}");
    return prefill_calls_.size() > call_count ||
           get_decode_call().assignments.size() > assignment_count;
  };
  for (const bool is_late : {true, false}) {
    for (int index = 0; index < 30; ++index) {
      world_.run_for(200ms);
      start_request();
      deliver_state(is_late ? "computed {lost_us: 200000}" : "computed {}");
      exchanges_.clear();
    }
    EXPECT_EQ(is_rescued(), !is_late);
  }
}

TEST_F(Handoff, ThatLeavesASlowDeviceAtItsArrivalIsUrgent) {
  start_fleet(5, 1);
  for (const bool is_slow : {false, true}) {
    start_request();
    if (is_slow) get_prefill_call().instance.load.set_unit_seconds(0.1);
    get_prefill_call().send_report("arrived {wait_us: 900000}");
    EXPECT_EQ(get_prefill_call().dispatch.attempt(), 2);
    EXPECT_EQ(get_prefill_call().dispatch.is_urgent(), is_slow);
  }
}

TEST_F(Handoff, IsRefusedAfterThreeInstancesHaveRefusedIt) {
  start_fleet(5, 1);
  start_request();
  for (int index = 0; index < 3; ++index) get_prefill_call().send_report("refused {}");
  EXPECT_EQ(prefill_calls_.size(), 3);
  EXPECT_EQ(get_status(), 429);
}

TEST_F(Handoff, IsRefusedIfNoOtherInstanceHasAShortQueue) {
  start_fleet(2, 1);
  publish_wait(pods_[1], 5s);
  for (int repetition = 0; repetition < 2; ++repetition) {
    start_request();
    get_prefill_call().send_report("refused {}");
    EXPECT_EQ(get_status(), 429);
    pods_[1].stop_agent();
  }
}

TEST_F(Handoff, HasAtMostTwoSecondAttemptsWhichNoQueueRefuses) {
  start_fleet(5, 1);
  start_handoff();
  fail_load(FallbackReason::kSilent);
  EXPECT_EQ(describe_assignment(), "handoff after silent");
  EXPECT_EQ(get_assignment().fallback().pod(), prefill_calls_[0].instance.domain.pod);
  EXPECT_GT(get_prefill_call().dispatch.max_wait_us(), 24h / 1us);
  fail_load(FallbackReason::kSilent);
  fail_load(FallbackReason::kStalled);
  EXPECT_EQ(describe_assignment(), "local after stalled");
  EXPECT_EQ(get_assignment().fallback().attempt(), get_prefill_call().dispatch.attempt());
  EXPECT_EQ(events_.find_events("dispatch").at(0).event.rank, 0);
}

TEST_F(Handoff, SecondAttemptSurvivesALongQueueAndARefusalByTheDecodeInstance) {
  start_fleet(3, 2);
  start_request();
  get_prefill_call().instance.stop_agent();
  get_prefill_call().send_report("arrived {wait_us: 900000}");
  get_decode_call().send_report("refused {}");
  get_decode_call().send_report(kArrived);
  EXPECT_EQ(prefill_calls_.size(), 2);
  EXPECT_EQ(describe_assignment(), "handoff after connection_failed");
  EXPECT_EQ(events_.find_events("dispatch").at(1).event.domain.pod, "");
}

TEST_F(Handoff, IsLocalIfThatIsFasterOrNoPodIsTheCause) {
  start_fleet(2, 1);
  start_handoff();
  fail_load(FallbackReason::kNoLease);
  EXPECT_EQ(describe_assignment(), "local after no_lease");
  start_request();
  get_prefill_call().send_response(413);
  get_decode_call().send_report(kArrived);
  EXPECT_EQ(describe_assignment(), "local after prefill_refused");
  start_handoff();
  for (ScriptedInstance& pod : pods_) {
    pod.load.set_urgent_wait_us(1'000'000);
    publish_wait(pod, 1s);
  }
  fail_load(FallbackReason::kSilent);
  EXPECT_EQ(describe_assignment(), "local after silent");
}

TEST_F(Handoff, UsesTheSamePodAgainAfterAStallOfTheConsumer) {
  start_fleet(1, 1);
  start_handoff();
  fail_load(FallbackReason::kConsumerStalled);
  EXPECT_EQ(describe_assignment(), "handoff after consumer_stalled");
  fail_load(FallbackReason::kStalled);
  EXPECT_EQ(describe_assignment(), "local after stalled");
}

TEST_F(Handoff, IsCancelledWhenTheDecodeAgentFallsBackByItself) {
  start_fleet(2, 1);
  start_handoff();
  fail_load(FallbackReason::kDeadline, /*is_local=*/true);
  EXPECT_TRUE(get_prefill_call().is_cancelled);
}

TEST_F(Handoff, ThatHasLostTimeIsLeftOnlyForAFasterAlternative) {
  start_fleet(2, 1);
  start_handoff();
  publish_wait(decoders_[0], 5s);
  get_prefill_call().send_report("computing {lost_us: 0 remaining_us: 900000}");
  get_prefill_call().send_report("computing {lost_us: 900000 remaining_us: 50000}");
  EXPECT_EQ(describe_assignment(), "handoff");
  get_prefill_call().send_report("computing {lost_us: 900000 remaining_us: 900000}");
  EXPECT_EQ(describe_assignment(), "handoff after slow");
}

TEST_F(Handoff, ThatNeverReachesItsEngineIsLeftWithinTwoSeconds) {
  start_fleet(1, 1);
  start_request();
  get_decode_call().send_report("arrived {service_us: 9000000}");
  world_.run_for(2s);
  EXPECT_EQ(describe_assignment(), "local after stalled");
  EXPECT_LE(get_prefill_call().poll_count, 40);
  EXPECT_NEAR(get_decode_call().poll_count, 40, 2);
}

TEST_F(Handoff, LeavesAnEngineThatTheTrackersCallStalled) {
  start_fleet(1, 1);
  start_handoff();
  pods_[0].source->set_pending_work(true);
  world_.run_for(2s);
  EXPECT_EQ(describe_assignment(), "local after stalled");
  EXPECT_EQ(gateway_->get_prefill_instance_count(), 0);
}

TEST_F(Handoff, LosesNoTimeWhileItWaitsForTheDecodeEngine) {
  start_fleet(2, 1);
  start_handoff();
  get_prefill_call().send_report("computed {}");
  world_.run_for(1s);
  get_decode_call().set_poll_answer("loading {attempt: 1}");
  world_.run_for(150ms);
  EXPECT_EQ(describe_assignment(), "handoff");
  world_.run_for(250ms);
  EXPECT_EQ(describe_assignment(), "handoff after slow");
}

TEST_F(Handoff, StateOfOneLongStepIsNotLateWhenTheStepEnds) {
  start_fleet(1, 1);
  start_request();
  get_prefill_call().send_report("arrived {service_us: 2000000}");
  get_decode_call().send_report(kArrived);
  get_decode_call().set_poll_answer("loading {attempt: 1}");
  world_.run_for(2s);
  get_prefill_call().send_report("computed {}");
  world_.run_for(100ms);
  EXPECT_EQ(describe_assignment(), "handoff");
}

TEST_F(Handoff, LateDeliveriesDegradeAPod) {
  start_fleet(3, 1);
  EXPECT_TRUE(degrades_first_pod([&] { deliver_state("computed {lost_us: 200000}"); }));
  for (int index = 0; index < 100; ++index) {
    world_.run_for(1s);
    start_generation();
  }
  EXPECT_EQ(events_.count_events("pod_restored"), 1);
}

TEST_F(Handoff, LateTrialLeavesADegradedPodAlthoughItsStepSeemsToBeAlmostComplete) {
  start_fleet(3, 1);
  ASSERT_TRUE(degrades_first_pod([&] { deliver_state("computed {lost_us: 200000}"); }));
  for (int index = 0; index < 100; ++index) {
    world_.run_for(1s);
    start_request();
    if (&get_prefill_call().instance == &pods_[0]) break;
    deliver_state("computed {}");
    exchanges_.clear();
  }
  EngineCall& trial = get_prefill_call();
  ASSERT_EQ(&trial.instance, &pods_[0]);
  report_arrivals();
  trial.send_report("computing {lost_us: 100000 work_us: 200000}");
  EXPECT_TRUE(trial.is_open());
  trial.send_report("computing {lost_us: 150000 work_us: 200000}");
  EXPECT_FALSE(trial.is_open());
}

TEST_F(Handoff, DeviceMayBeTwiceButNotFourTimesAsSlowAsItsPeers) {
  start_fleet(3, 1);
  EXPECT_FALSE(
      degrades_first_pod([&] { deliver_state("computed {work: 100 device_us: 200000}"); }));
  EXPECT_TRUE(degrades_first_pod([&] { deliver_state("computed {work: 100 device_us: 400000}"); }));
}

TEST_F(Handoff, RequestWaitsForALongStepButNotForAnOverdueOne) {
  start_fleet(1, 1);
  start_request();
  get_decode_call().send_report(kArrived);
  pods_[0].load.set_step_age_us(2'000'000);
  world_.run_for(500ms);
  EXPECT_EQ(describe_assignment(), "none");
  pods_[0].load.set_step_delay_us(400'000);
  world_.run_for(100ms);
  EXPECT_EQ(describe_assignment(), "local after slow");
}

TEST_F(Handoff, NoDeviceIsSlowUntilATypicalSpeedIsKnown) {
  for (const char* host : {"a", "b", "c"}) {
    add_pod(host);
    pods_.back().load.clear_unit_seconds();
  }
  start_fleet(0, 1);
  EXPECT_FALSE(
      degrades_first_pod([&] { deliver_state("computed {work: 100 device_us: 400000}"); }));
}

TEST_F(Handoff, FallbackOfTheDecodeAgentCountsOnlyIfThePodIsItsCause) {
  start_fleet(3, 1);
  for (const FallbackReason reason :
       {FallbackReason::kNoLease, FallbackReason::kConsumerStalled, FallbackReason::kDeadline}) {
    const auto end_request = [&] {
      report_arrivals();
      fail_load(reason, /*is_local=*/true);
    };
    EXPECT_EQ(degrades_first_pod(end_request), reason == FallbackReason::kDeadline);
  }
}

TEST_F(Handoff, ErrorCountsOnlyIfTheDecodeInstanceFindsTheRequestValid) {
  start_fleet(3, 1);
  EXPECT_FALSE(degrades_first_pod([&] { get_prefill_call().send_response(400); }));
  EXPECT_TRUE(degrades_first_pod([&] {
    get_decode_call().send_report(kArrived);
    get_prefill_call().send_response(400);
  }));
}

TEST_F(Handoff, LeavesAClosedApiAtOnceAndTheBaselineMakesNoSecondAttempt) {
  options_.failure_scope = FailureScope::kConnection;
  start_fleet(2, 1);
  start_handoff();
  get_prefill_call().instance.stop_api();
  EXPECT_EQ(describe_assignment(), "local after connection_failed");
}

TEST_F(Handoff, IsCancelledIfTheFirstTokenDidNotUseIt) {
  start_fleet(1, 1);
  start_handoff();
  get_decode_call().send_report("first_token {attempt: 1}");
  EXPECT_TRUE(get_prefill_call().is_cancelled);
}

TEST_F(Handoff, FallbackFromAnotherAttemptDoesNotCountAgainstThePod) {
  start_fleet(3, 1);
  EXPECT_FALSE(degrades_first_pod([&] {
    report_arrivals();
    get_decode_call().send_report("handoff_ended {attempt: 7 is_local: true}");
  }));
}

TEST_F(Handoff, ThatEndsWithinATickCostsNoPolls) {
  start_fleet(1, 1);
  for (int index = 0; index < 10; ++index) {
    start_handoff();
    world_.run_for(20ms);
    EXPECT_EQ(get_prefill_call().poll_count + get_decode_call().poll_count, 0);
    get_prefill_call().send_report("computed {}");
  }
}

}  // namespace
}  // namespace kvhandoff::gateway
