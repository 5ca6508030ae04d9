// Tests of docs/known-issues.md for verdicts. Each fails once its issue is fixed.
#include <gtest/gtest-spi.h>

#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

class KnownIssueOfVerdicts : public Testbed {
 protected:
  KnownIssueOfVerdicts() : Testbed({.retransmission_delay = 200ms}) {}

  void start_fleet(std::size_t tracker_count) {
    start_trackers(tracker_count);
    start_rank();
    start_consumer();
    world_.run_for(2s);
  }
};

TEST_F(KnownIssueOfVerdicts, TrackersThatAreCutOffFromOnlyTheRanksDeclareThemDead) {
  start_fleet(3);
  for (const auto& tracker : trackers_) set_partitioned(true, tracker->process, &ranks_[0].process);
  world_.run_for(3s);
  const auto dead_count = events_.count_events("view", "dead");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(dead_count, 0), "dead_count");
}

TEST_F(KnownIssueOfVerdicts, PacketLossAtAnOnlyTrackerQuarantinesAReportedPod) {
  start_fleet(1);
  world_.get_network().set_link_conditions(trackers_[0]->process.get_node(),
                                           {.loss_probability = 0.15});
  for (int report_count = 0; report_count < 6000; ++report_count) {
    consumers_[0].watcher->report_pod("pod/0");
    world_.run_for(600ms);
  }
  const auto quarantine_count = events_.count_events("view", "quarantined");
  RecordProperty("quarantine_count", static_cast<int>(quarantine_count));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(quarantine_count, 0), "quarantine_count");
}

// No other rank sends heartbeats, so each pause of the consumer looks like a cut of the trackers.
TEST_F(KnownIssueOfVerdicts, PausesOfAllWatchersDelayTheVerdictOnAnOnlyPod) {
  start_fleet(3);
  ranks_[0].process.cut_power();
  for (int pause_count = 0; pause_count < 5; ++pause_count) {
    consumers_[0].process.pause();
    world_.run_for(300ms);
    consumers_[0].process.resume();
    world_.run_for(100ms);
  }
  const auto dead_count = events_.count_events("view", "dead");
  EXPECT_TRUE(wait_for_verdict(consumers_[0], "pod/0", Verdict::kDead, 2s));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(dead_count, 1), "dead_count");
}

TEST_F(KnownIssueOfVerdicts, DeadTicketHasALeaseAfterAClockStepAndARestartOfAllTrackers) {
  start_fleet(3);
  const Ticket ticket = ranks_[0].publish_offer().ticket;
  Consumer& consumer = consumers_[0];
  ranks_[0].process.kill();
  ASSERT_TRUE(wait_for_verdict(consumer, "pod/0", Verdict::kDead, 1s));
  for (std::size_t index = 0; index < trackers_.size(); ++index) restart_tracker(index);
  const Source successor(world_.start_process("pod/0/rank/0", -1h), ranks_[0].options);
  world_.run_for(3s);
  ASSERT_EQ(consumer.watcher->get_verdict("pod/0"), Verdict::kHealthy);

  const bool is_accepted = !consumer.loader->check_ticket(ticket);
  const TestLoad& load = consumer.start_load(ticket);
  wait_for_load(load);
  EXPECT_FALSE(load.has_succeeded());
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_accepted), "is_accepted");
}

}  // namespace
}  // namespace kvhandoff::simulation
