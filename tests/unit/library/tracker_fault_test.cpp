// Faults of the trackers alone cause no verdict, and leave the routers' lists as they are.
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

class TrackerFault : public Testbed {
 protected:
  TrackerFault() {
    start_trackers(3);
    start_pod({"host/0", "pod/0"}, 2);
    start_pod({"host/1", "pod/1"}, 2);
    consumer_ = &start_consumer();
    world_.run_for(2s);
  }

  void reset_connections(std::size_t tracker_index) {
    for (const Traffic traffic : {Traffic::kControl, Traffic::kData}) {
      world_.get_network().reset_connections(trackers_[tracker_index]->process.get_node(), traffic);
    }
  }
  /// Cuts trackers 0 and 1 off from every other node, but not from each other.
  void set_majority_partitioned(bool is_partitioned) {
    for (std::size_t index = 0; index < 2; ++index) {
      const Process& tracker = trackers_[index]->process;
      set_partitioned(is_partitioned, tracker, &trackers_[2]->process);
      set_partitioned(is_partitioned, tracker, &consumer_->process);
      for (const Rank& rank : ranks_) set_partitioned(is_partitioned, tracker, &rank.process);
    }
  }

  Consumer* consumer_;
};

TEST_F(TrackerFault, ResetConnectionsCauseNoVoteAndEndNoLease) {
  const auto has_lapsed = [&] {
    return !consumer_->watcher->has_lease("pod/0") ||
           consumer_->watcher->get_verdict("pod/0") != Verdict::kHealthy;
  };
  for (const Duration interval : {1000ms, 100ms, 30ms}) {
    for (int round = 0; round < 30; ++round) {
      // The report puts probes in flight, which the reset then breaks.
      consumer_->watcher->report_pod("pod/0");
      world_.run_for(150us);
      for (std::size_t index = 0; index < 3; ++index) reset_connections(index);
      ASSERT_FALSE(world_.run_until(has_lapsed, interval));
    }
  }
  EXPECT_EQ(events_.count_events("vote"), 0);
}

TEST_F(TrackerFault, RankThatDiesJustAfterAResetIsStillDeclaredDead) {
  world_.run_for(10ms);
  for (std::size_t index = 0; index < 3; ++index) reset_connections(index);
  ranks_[0].process.cut_power();
  EXPECT_TRUE(wait_for_silent_death(*consumer_, "pod/0", 600ms));
}

TEST_F(TrackerFault, MajorityThatIsCutOffTogetherCastsNoVote) {
  for (const Duration duration : {400ms, 600ms, 1000ms, 5000ms}) {
    set_majority_partitioned(true);
    world_.run_for(duration);
    set_majority_partitioned(false);
    world_.run_for(4s);
  }
  EXPECT_EQ(events_.count_events("vote"), 0);
  EXPECT_EQ(transfer_request(ranks_[0], *consumer_), std::nullopt);
}

TEST_F(TrackerFault, TrackerBehindTwoNamesCountsOnce) {
  Network& network = world_.get_network();
  network.set_dns_record("first", "127.0.0.1");
  network.set_dns_record("second", "127.0.0.1");
  const std::uint16_t port = tracker_options_.trackers[0].port;
  const FleetWatcher watcher(world_.start_process("watcher"),
                             {.trackers = {{"first", port}, {"second", port}, {"third", port}}});
  EXPECT_FALSE(
      world_.run_until([&] { return watcher.has_quorum() || watcher.has_lease("pod/0"); }, 5s));
}

TEST_F(TrackerFault, ConsumersStayListedWhileNoTrackerAnswers) {
  const auto& trackers = tracker_options_.trackers;
  FleetWatcher router(world_.start_process("router"), {.trackers = trackers, .is_router = true});
  std::map<std::string, std::vector<bool>> changes;
  const auto subscription =
      router.subscribe({.on_consumer = [&](const ConsumerInfo& consumer, bool is_listed) {
        changes[consumer.name].push_back(is_listed);
      }});
  const FleetWatcher survivor(world_.start_process("survivor"),
                              {.trackers = trackers, .advertisement = {{"survivor", "a:1"}}});
  Process& process = world_.start_process("casualty");
  const FleetWatcher casualty(process,
                              {.trackers = trackers, .advertisement = {{"casualty", "b:1"}}});
  world_.run_for(1s);
  for (auto& tracker : trackers_) tracker->process.kill();
  process.kill();
  world_.run_for(10s);
  EXPECT_EQ(changes["casualty"], std::vector{true});
  restart_tracker(0);
  world_.run_for(2s);
  EXPECT_EQ(changes["survivor"], std::vector{true});
  EXPECT_EQ(changes["casualty"], (std::vector{true, false}));
}

/// With one tracker, one vote is a verdict.
class LoneTracker : public Testbed {
 protected:
  LoneTracker() : Testbed({.max_delay = 10ms, .retransmission_delay = 200ms}) {
    start_trackers(1);
    start_pod({"host/0", "pod/0"}, 3);
    world_.run_for(2s);
  }

  void partition_tracker(Duration duration) {
    set_partitioned(true, trackers_[0]->process);
    world_.run_for(duration);
    set_partitioned(false, trackers_[0]->process);
  }
};

TEST_F(LoneTracker, BriefPartitionCausesNoVoteInAnyPhaseOfTheHeartbeats) {
  // With many senders, the tracker has input until just before the partition and just after it.
  for (int index = 1; index <= 12; ++index) {
    start_rank({.domain = {"host/1", "pod/" + std::to_string(index)}});
    start_consumer();
    world_.run_for(12ms);
  }
  for (Duration duration = 140ms; duration <= 300ms; duration += 5ms) {
    for (Duration offset = 0ms; offset < 150ms; offset += 7ms) {
      world_.run_for(1500ms + offset);
      partition_tracker(duration);
    }
  }
  world_.run_for(2s);
  EXPECT_EQ(events_.count_events("vote"), 0);
}

TEST_F(LoneTracker, PartitionBeforeTheFirstWatcherCausesNoVote) {
  partition_tracker(3s);
  world_.run_for(4s);
  EXPECT_EQ(events_.count_events("vote"), 0);
}

TEST_F(LoneTracker, OnlyPodIsDeclaredDeadWhenItPauses) {
  const Consumer& consumer = start_consumer();
  world_.run_for(1s);
  for (Rank& rank : ranks_) rank.process.pause();
  EXPECT_TRUE(wait_for_silent_death(consumer, "pod/0", 600ms));
}

/// Tracker 0 is paused while pod/0 dies and its host, which also has pod/1, returns to service.
class PausedTracker : public Testbed {
 protected:
  PausedTracker() {
    start_trackers(3, FailureScope::kHost);
    start_rank();
    start_rank({.domain = {"host/0", "pod/1"}});
    start_consumer();
    world_.run_for(2s);
    trackers_[0]->process.pause();
    world_.run_for(200ms);
  }

  /// Returns the pods against which the tracker then votes.
  std::set<std::string> resume_tracker() {
    world_.run_for(4s);
    EXPECT_EQ(consumers_[0].watcher->get_verdict("pod/1"), Verdict::kHealthy);
    trackers_[0]->process.resume();
    world_.run_for(4s);
    std::set<std::string> pods;
    for (const LoggedEvent& vote : events_.find_events("vote")) {
      if (vote.node == "tracker/0") pods.insert(vote.event.domain.pod);
    }
    return pods;
  }
};

TEST_F(PausedTracker, OldRestartCausesNoVoteAgainstTheHost) {
  ranks_[0].process.kill();
  start_rank(ranks_[0].options);
  EXPECT_THAT(resume_tracker(), ::testing::ElementsAre("pod/0"));
}

TEST_F(PausedTracker, OldPowerLossCausesNoVoteAgainstTheHost) {
  ranks_[0].process.cut_power();
  world_.run_for(2s);
  start_rank({.domain = {"host/0", "pod/0-replacement"}});
  EXPECT_THAT(resume_tracker(), ::testing::ElementsAre("pod/0"));
}

}  // namespace
}  // namespace kvhandoff::simulation
