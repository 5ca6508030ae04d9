// Votes, verdicts and leases with three trackers.
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

class Liveness : public Testbed {
 protected:
  explicit Liveness(FailureScope scope = FailureScope::kPod) {
    start_trackers(3, scope);
    pod_ = start_pod({"host/0", "pod/0"}, 3);
    same_host_rank_ = &start_rank({.domain = {"host/0", "pod/1"}});
    other_host_rank_ = &start_rank({.domain = {"host/1", "pod/2"}});
    consumer_ = &start_consumer({.failure_scope = scope});
    world_.run_for(2s);
  }

  [[nodiscard]] bool wait_for_pod(Verdict verdict, Duration timeout) {
    return wait_for_verdict(*consumer_, "pod/0", verdict, timeout);
  }
  [[nodiscard]] Verdict get_verdict(const std::string& pod = "pod/0") const {
    return consumer_->watcher->get_verdict(pod);
  }
  [[nodiscard]] Process& get_tracker(std::size_t index) const {
    return trackers_.at(index)->process;
  }
  /// Runs for `duration`, and fails if the consumer's lease on pod/0 lapses meanwhile.
  void expect_lease_for(Duration duration) {
    EXPECT_FALSE(
        world_.run_until([&] { return !consumer_->watcher->has_lease("pod/0"); }, duration));
  }

  std::vector<Rank*> pod_;
  Rank* same_host_rank_;
  Rank* other_host_rank_;
  Consumer* consumer_;
};

TEST_F(Liveness, HealthyFleetGetsNoVote) {
  expect_lease_for(1min);
  EXPECT_EQ(events_.count_events("vote"), 0);
  EXPECT_TRUE(pod_[0]->source->is_registered());
  EXPECT_EQ(consumer_->watcher->get_pods().size(), 3);
  EXPECT_EQ(trackers_[0]->tracker->get_pods(), consumer_->watcher->get_pods());
  EXPECT_EQ(transfer_request(*pod_[2], *consumer_), std::nullopt);
}

TEST_F(Liveness, FindPodReturnsOnlyAListedPod) {
  EXPECT_EQ(consumer_->watcher->find_pod("pod/1"), consumer_->watcher->get_pods().at(1));
  EXPECT_EQ(consumer_->watcher->find_pod("pod/9"), std::nullopt);
  EXPECT_EQ(get_verdict("pod/9"), Verdict::kUnknown);
}

TEST_F(Liveness, PodIsUsableOnlyWhenAllRanksHaveJoined) {
  Rank& first = start_rank({.domain = {"host/2", "pod/3"}, .rank = 0, .rank_count = 2});
  world_.run_for(5s);
  EXPECT_EQ(transfer_request(first, *consumer_), FallbackReason::kNoLease);
  start_rank({.domain = {"host/2", "pod/3"}, .rank = 1, .rank_count = 2});
  EXPECT_TRUE(wait_for_verdict(*consumer_, "pod/3", Verdict::kHealthy, 500ms));
  EXPECT_EQ(events_.count_events("verdict"), 0);
}

TEST_F(Liveness, KilledRankEndsLoadsOnItsPausedSiblingsAtOnce) {
  const TestLoad& load = consumer_->start_load(pod_[1]->create_offer().ticket);
  world_.run_for(10ms);
  pod_[1]->process.pause();
  pod_[2]->process.pause();
  pod_[0]->process.kill();
  EXPECT_LT(wait_for_load(load), 5ms);
  EXPECT_EQ(load.fallback_reason, FallbackReason::kPodDead);
  EXPECT_EQ(transfer_request(*pod_[2], *consumer_), FallbackReason::kPodDead);
  EXPECT_EQ(transfer_request(*same_host_rank_, *consumer_), std::nullopt);
}

TEST_F(Liveness, PauseShorterThanTheHeartbeatTimeoutIsTolerated) {
  pod_[1]->process.pause();
  expect_lease_for(300ms);
  pod_[1]->process.resume();
  expect_lease_for(2s);
  EXPECT_EQ(events_.count_events("vote"), 0);
}

TEST_F(Liveness, PausedPodDiesAndReturnsAsANewIncarnation) {
  const Ticket old_ticket = pod_[0]->publish_offer().ticket;
  pod_[1]->process.pause();
  EXPECT_TRUE(wait_for_silent_death(*consumer_, "pod/0", 600ms));
  world_.run_for(3s);
  EXPECT_EQ(get_verdict(), Verdict::kDead);
  pod_[1]->process.resume();
  EXPECT_TRUE(wait_for_pod(Verdict::kHealthy, 2s));
  const TestLoad& load = consumer_->start_load(old_ticket);
  wait_for_load(load);
  EXPECT_EQ(load.fallback_reason, FallbackReason::kPodDead);
  EXPECT_EQ(transfer_request(*pod_[0], *consumer_), std::nullopt);
}

TEST_F(Liveness, RestartedPodIsReadmitted) {
  for (Rank* rank : pod_) rank->process.cut_power();
  EXPECT_TRUE(wait_for_silent_death(*consumer_, "pod/0", 600ms));
  for (Rank*& rank : pod_) rank = &start_rank(rank->options);
  EXPECT_TRUE(wait_for_pod(Verdict::kHealthy, 2s));
  EXPECT_EQ(transfer_request(*pod_[0], *consumer_), std::nullopt);
}

TEST_F(Liveness, IsolatedConsumerLosesItsLeaseWithinTheBound) {
  for (std::size_t index = 0; index < 3; ++index) {
    set_partitioned(true, consumer_->process, &get_tracker(index));
  }
  expect_lease_for(1s);
  world_.run_for(500ms);
  EXPECT_EQ(transfer_request(*pod_[0], *consumer_), FallbackReason::kNoLease);
  EXPECT_FALSE(consumer_->watcher->has_quorum());
}

TEST_F(Liveness, RepliesBufferedDuringAPauseGrantNoLease) {
  // Some pause begins between a renewal and its reply. The later votes never reach the consumer.
  for (Duration offset = 0us; offset < 600ms; offset += 25ms) {
    Consumer& consumer = start_consumer();
    world_.run_for(offset);
    world_.get_network().block_link(nullptr, &consumer.process.get_node());
    world_.run_for(300ms);
    consumer.process.pause();
    world_.get_network().unblock_link(nullptr, &consumer.process.get_node());
    world_.run_for(10ms);
    set_partitioned(true, consumer.process);
    world_.run_for(1500ms);
    consumer.process.resume();
    EXPECT_FALSE(world_.run_until([&] { return consumer.watcher->has_lease("pod/0"); }, 100ms));
  }
}

TEST_F(Liveness, LosingOneTrackerChangesNothing) {
  get_tracker(0).cut_power();
  expect_lease_for(10s);
  pod_[0]->process.pause();
  EXPECT_TRUE(wait_for_silent_death(*consumer_, "pod/0", 600ms));
}

TEST_F(Liveness, LosingTwoTrackersStopsTransfersUntilOneReturns) {
  get_tracker(0).kill();
  get_tracker(1).kill();
  world_.run_for(2s);
  EXPECT_EQ(transfer_request(*pod_[0], *consumer_), FallbackReason::kNoLease);
  restart_tracker(1);
  EXPECT_TRUE(wait_for_pod(Verdict::kHealthy, 3s));
  EXPECT_EQ(transfer_request(*pod_[0], *consumer_), std::nullopt);
  EXPECT_EQ(events_.count_events("verdict"), 0);
}

TEST_F(Liveness, RollingRestartOfTheTrackersKeepsTheLease) {
  for (std::size_t index = 0; index < 3; ++index) {
    restart_tracker(index);
    expect_lease_for(3s);
  }
  EXPECT_EQ(events_.count_events("verdict"), 0);
}

TEST_F(Liveness, RestartedTrackersDoNotReadmitADeadIncarnation) {
  const Incarnation incarnation = pod_[0]->publish_offer().ticket.stripes[0].incarnation;
  for (Rank* rank : pod_) rank->process.pause();
  ASSERT_TRUE(wait_for_silent_death(*consumer_, "pod/0", 600ms));
  for (std::size_t index = 0; index < 3; ++index) restart_tracker(index);
  for (Rank* rank : pod_) rank->process.resume();
  world_.run_for(2s);
  Consumer& new_consumer = start_consumer();
  EXPECT_FALSE(
      world_.run_until([&] { return new_consumer.watcher->has_lease("pod/0", incarnation); }, 5s));
  EXPECT_EQ(transfer_request(*pod_[0], new_consumer), std::nullopt);
}

TEST_F(Liveness, VoteOfOneCutOffTrackerHarmsNoLoad) {
  pod_[0]->report_progress_for(12s);
  TestOffer& offer = pod_[0]->create_offer();
  const TestLoad& load = consumer_->start_load(offer.ticket);
  for (int round = 0; round < 3; ++round) {
    set_partitioned(true, get_tracker(0), &pod_[1]->process);
    expect_lease_for(2s);
    set_partitioned(false, get_tracker(0), &pod_[1]->process);
    expect_lease_for(2s);
  }
  offer.offer->publish(kLayout.total_bytes);
  wait_for_load(load);
  EXPECT_EQ(load.fallback_reason, std::nullopt);
  EXPECT_GT(events_.count_events("vote", "dead"), 0);
  EXPECT_EQ(events_.count_events("verdict"), 0);
}

TEST_F(Liveness, PausedTrackersCastNoVote) {
  for (std::size_t index = 0; index < 3; ++index) get_tracker(index).pause();
  world_.run_for(5s);
  for (std::size_t index = 0; index < 3; ++index) get_tracker(index).resume();
  world_.run_for(3s);
  EXPECT_EQ(events_.count_events("vote"), 0);
  EXPECT_EQ(transfer_request(*pod_[0], *consumer_), std::nullopt);
}

TEST_F(Liveness, TrackersIsolatedInTurnDeclareNoPodDead) {
  for (std::size_t index = 0; index < 3; ++index) {
    set_partitioned(true, get_tracker(index));
    expect_lease_for(3s);
    set_partitioned(false, get_tracker(index));
    expect_lease_for(3s);
  }
  EXPECT_EQ(events_.count_events("verdict"), 0);
}

TEST_F(Liveness, BriefIsolationOfATrackerDelaysAVerdictOnlyBriefly) {
  get_tracker(0).cut_power();
  for (Rank& rank : ranks_) rank.process.pause();
  set_partitioned(true, get_tracker(1), &get_tracker(2));
  world_.run_for(300ms);
  set_partitioned(false, get_tracker(1), &get_tracker(2));
  EXPECT_TRUE(wait_for_silent_death(*consumer_, "pod/0", 1s));
}

TEST_F(Liveness, LeaseOnADeadIncarnationDoesNotReadmitThePod) {
  // Tracker 0 misses the pod's death and restart, and the consumer misses tracker 2's readmission.
  for (Rank& rank : ranks_) set_partitioned(true, get_tracker(0), &rank.process);
  set_partitioned(true, get_tracker(0), &get_tracker(1));
  set_partitioned(true, get_tracker(0), &get_tracker(2));
  world_.run_for(1s);
  for (Rank* rank : pod_) rank->process.kill();
  ASSERT_TRUE(wait_for_pod(Verdict::kDead, 10ms));
  set_partitioned(true, get_tracker(2), &consumer_->process);
  for (Rank*& rank : pod_) rank = &start_rank(rank->options);
  EXPECT_FALSE(wait_for_pod(Verdict::kHealthy, 500ms));
  set_partitioned(false, get_tracker(2), &consumer_->process);
  EXPECT_TRUE(wait_for_pod(Verdict::kHealthy, 10ms));
}

TEST_F(Liveness, TrackerThatNeverVotedStillGrantsALeaseAfterBothOthersDid) {
  set_partitioned(true, get_tracker(1), &pod_[1]->process);
  world_.run_for(2s);
  set_partitioned(false, get_tracker(1), &pod_[1]->process);
  world_.run_for(2s);
  set_partitioned(true, get_tracker(2), &pod_[1]->process);
  world_.run_for(2s);
  ASSERT_GT(consumer_->watcher->find_pod("pod/0").value().dead_through, 0);
  EXPECT_EQ(get_verdict(), Verdict::kHealthy);
  EXPECT_EQ(events_.count_events("verdict"), 0);
}

TEST_F(Liveness, ReportQuarantinesAFrozenPodAndHeartbeatsDoNotClearIt) {
  Consumer& idle_consumer = start_consumer();
  set_data_conditions(*pod_[1], {.is_frozen = true});
  EXPECT_EQ(transfer_request(*pod_[1], *consumer_), FallbackReason::kSilent);
  EXPECT_TRUE(wait_for_verdict(idle_consumer, "pod/0", Verdict::kQuarantined, 500ms));
  EXPECT_EQ(transfer_request(*pod_[0], idle_consumer), FallbackReason::kPodQuarantined);
  EXPECT_FALSE(wait_for_pod(Verdict::kHealthy, 10s));
  set_data_conditions(*pod_[1], {});
  EXPECT_TRUE(wait_for_pod(Verdict::kHealthy, 2s));
  EXPECT_EQ(events_.count_events("verdict", "dead"), 0);
}

TEST_F(Liveness, IdleProbesFindACorruptingRank) {
  set_data_conditions(*pod_[2], {.is_corrupting = true});
  EXPECT_TRUE(wait_for_pod(Verdict::kQuarantined, TrackerOptions{}.idle_probe_interval + 1s));
}

TEST_F(Liveness, ProbesFindABlackHoleForJumboFrames) {
  for (const Rank* rank : pod_) {
    world_.get_network().set_link_conditions(rank->process.get_node(), {.max_write_bytes = 9000});
  }
  consumer_->watcher->report_pod("pod/0");
  EXPECT_TRUE(wait_for_pod(Verdict::kQuarantined, 500ms));
  EXPECT_FALSE(wait_for_pod(Verdict::kHealthy, 10s));
  EXPECT_EQ(events_.count_events("vote", "dead"), 0);
}

TEST_F(Liveness, ReportsAloneEvictNobody) {
  Consumer& cut_off = start_consumer();
  world_.run_for(1s);
  set_partitioned(true, cut_off.process, &pod_[0]->process);
  EXPECT_EQ(transfer_request(*pod_[0], cut_off), FallbackReason::kSilent);
  expect_lease_for(5s);
  EXPECT_EQ(transfer_request(*pod_[0], cut_off), FallbackReason::kPodSuspected);
  EXPECT_EQ(transfer_request(*pod_[0], *consumer_), std::nullopt);
}

TEST_F(Liveness, QuarantineLetsAProgressingLoadFinish) {
  TestOffer& offer = pod_[0]->create_offer();
  const TestLoad& load = consumer_->start_load(offer.ticket);
  set_data_conditions(*pod_[1], {.is_frozen = true});
  consumer_->watcher->report_pod("pod/0");
  for (std::size_t step = 1; step <= 20; ++step) {
    offer.offer->publish(kLayout.total_bytes * step / 20);
    world_.run_for(50ms);
  }
  EXPECT_EQ(get_verdict(), Verdict::kQuarantined);
  EXPECT_TRUE(load.has_succeeded());
}

TEST_F(Liveness, FlappingLengthensTheReadmissionBackOff) {
  std::vector<Duration> readmission_delays;
  for (int flap = 0; flap < 6; ++flap) {
    pod_[0]->process.pause();
    ASSERT_TRUE(wait_for_silent_death(*consumer_, "pod/0", 1s));
    pod_[0]->process.resume();
    const TimePoint resume_time = world_.get_time();
    ASSERT_TRUE(wait_for_pod(Verdict::kHealthy, 1min));
    readmission_delays.push_back(world_.get_time() - resume_time);
    world_.run_for(1s);
  }
  EXPECT_LT(readmission_delays.front(), 500ms);
  EXPECT_GT(readmission_delays.back(), 1s);
}

TEST_F(Liveness, DrainedPodFinishesItsLoadsAndLeavesWithoutAVerdict) {
  const TestOffer& offer = pod_[0]->publish_offer();
  for (Rank* rank : pod_) rank->source->start_drain();
  EXPECT_TRUE(wait_for_pod(Verdict::kDraining, 200ms));
  const TestLoad& load = consumer_->start_load(offer.ticket);
  wait_for_load(load);
  EXPECT_TRUE(load.has_succeeded());
  for (Rank* rank : pod_) {
    rank->source.reset();
    world_.run_for(1s);
  }
  EXPECT_EQ(get_verdict(), Verdict::kUnknown);
  EXPECT_EQ(events_.count_events("vote"), 0);
}

TEST_F(Liveness, RouterLearnsOfConsumersAndBacklogs) {
  const auto& trackers = tracker_options_.trackers;
  FleetWatcher router(world_.start_process("router"), {.trackers = trackers, .is_router = true});
  bool is_listed = false;
  Duration backlog{};
  const auto subscription = router.subscribe(
      {.on_backlogs =
           [&](const std::string& pod, auto backlogs) {
             if (pod == "pod/0") backlog = backlogs[1];
           },
       .on_consumer = [&](const ConsumerInfo&, bool listed) { is_listed = listed; }});
  Process& worker = world_.start_process("worker");
  const FleetWatcher advertiser(
      worker, {.trackers = trackers, .advertisement = ConsumerInfo{"decode/0", "127.0.0.1:9"}});
  pod_[1]->source->set_backlog(5s);
  world_.run_for(500ms);
  EXPECT_TRUE(is_listed);
  EXPECT_TRUE(backlog >= 4500ms && backlog < 4700ms) << "a backlog shrinks as time passes";
  worker.kill();
  world_.run_for(10ms);
  EXPECT_FALSE(is_listed);
}

/// With one tracker, one vote is a verdict.
class LossyProbes : public Testbed {
 protected:
  LossyProbes() : Testbed({.retransmission_delay = 200ms}) {
    start_trackers(1);
    rank_ = &start_rank();
    consumer_ = &start_consumer();
    world_.run_for(2s);
  }

  /// The probe's request and its reply are both retransmitted, which outlasts the probe timeout.
  void start_probe_with_two_losses() {
    world_.get_network().lose_next_writes(rank_->process.get_node(), Traffic::kData);
    consumer_->watcher->report_pod("pod/0");
  }
  [[nodiscard]] bool wait_for_quarantine(Duration timeout) {
    return wait_for_verdict(*consumer_, "pod/0", Verdict::kQuarantined, timeout);
  }

  Rank* rank_;
  Consumer* consumer_;
};

TEST_F(LossyProbes, TwoLostPacketsCauseNoVote) {
  // More rounds than hedges may be open at once, so a hedge that stayed counted would show.
  for (int round = 0; round < 200; ++round) {
    start_probe_with_two_losses();
    ASSERT_FALSE(wait_for_quarantine(1s)) << "round " << round;
  }
  EXPECT_EQ(events_.count_events("vote"), 0);
}

TEST_F(LossyProbes, HedgesDoNotDelayTheQuarantineOfAFrozenRank) {
  set_data_conditions(*rank_, {.is_frozen = true});
  consumer_->watcher->report_pod("pod/0");
  EXPECT_TRUE(wait_for_quarantine(TrackerOptions{}.probe_timeout + 1ms));
}

TEST_F(LossyProbes, RankThatFreezesAfterAHedgePassedIsQuarantinedByTheNextProbe) {
  start_probe_with_two_losses();
  world_.run_for(190ms);
  set_data_conditions(*rank_, {.is_frozen = true});
  EXPECT_TRUE(wait_for_quarantine(2 * TrackerOptions{}.probe_timeout));
}

/// A read costs so much that a tracker takes longer than the heartbeat timeout to visit each
/// socket.
class OverloadedTracker : public Testbed {
 protected:
  OverloadedTracker() : Testbed({.cpu_costs = {.read_time = 5ms}}) {}
};

TEST_F(OverloadedTracker, ReadsItsSocketsBeforeItJudgesSilence) {
  start_trackers(1);
  for (int pod = 0; pod < 120; ++pod) {
    start_rank({.domain = {"host/0", "pod/" + std::to_string(pod)}});
    world_.run_for(200ms);
  }
  world_.run_for(10s);
  // Its own lease lapses under this load, so it logs the admission of a pod more than once.
  std::set<std::string> admitted_pods;
  for (const LoggedEvent& logged : events_.find_events("readmit")) {
    admitted_pods.insert(logged.event.domain.pod);
  }
  EXPECT_EQ(admitted_pods.size(), 120);
  EXPECT_EQ(events_.count_events("vote"), 0);
}

class HostLiveness : public Liveness {
 protected:
  HostLiveness() : Liveness(FailureScope::kHost) {}
};

TEST_F(HostLiveness, DeadPodExcludesItsHost) {
  pod_[0]->process.kill();
  world_.run_for(10ms);
  EXPECT_NE(get_verdict("pod/1"), Verdict::kHealthy);
  EXPECT_NE(transfer_request(*same_host_rank_, *consumer_), std::nullopt);
  EXPECT_EQ(transfer_request(*other_host_rank_, *consumer_), std::nullopt);
}

class ConnectionLiveness : public Liveness {
 protected:
  ConnectionLiveness() : Liveness(FailureScope::kConnection) {}
};

TEST_F(ConnectionLiveness, SiblingsOfAKilledRankStayListed) {
  pod_[0]->process.kill();
  world_.run_for(5s);
  EXPECT_EQ(events_.count_events("vote"), 0);
  EXPECT_FALSE(consumer_->watcher->get_pods().front().ranks[0].connected);
  EXPECT_EQ(transfer_request(*pod_[1], *consumer_), std::nullopt);
}

}  // namespace
}  // namespace kvhandoff::simulation
