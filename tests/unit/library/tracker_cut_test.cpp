// Brief and one-way cuts of the trackers alone.
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

/// The parameter is the number of trackers.
class TrackerCut : public Testbed, public ::testing::WithParamInterface<std::size_t> {
 protected:
  TrackerCut() : Testbed({.max_delay = 10ms, .retransmission_delay = 200ms}) {
    start_trackers(GetParam());
    // The heartbeats and renewals are out of phase.
    for (int index = 0; index < 4; ++index) {
      start_rank({.domain = {"host/" + std::to_string(index), "pod/" + std::to_string(index)}});
      start_consumer();
      world_.run_for(37ms);
    }
    world_.run_for(2s);
  }

  [[nodiscard]] std::vector<std::string> get_vote_evidence() const {
    std::vector<std::string> evidence;
    for (const LoggedEvent& vote : events_.find_events("vote"))
      evidence.push_back(vote.event.detail);
    return evidence;
  }
  void set_output_blocked(bool is_blocked) {
    for (const auto& tracker : trackers_) {
      const Node* node = &tracker->process.get_node();
      Network& network = world_.get_network();
      is_blocked ? network.block_link(node, nullptr) : network.unblock_link(node, nullptr);
    }
  }
};

TEST_P(TrackerCut, BriefCutOfAllTrackersCausesNoVote) {
  for (Duration duration = 180ms; duration <= 300ms; duration += 10ms) {
    for (Duration offset = 0ms; offset < 150ms; offset += 15ms) {
      world_.run_for(1500ms + offset);
      for (const auto& tracker : trackers_) set_partitioned(true, tracker->process);
      world_.run_for(duration);
      for (const auto& tracker : trackers_) set_partitioned(false, tracker->process);
    }
  }
  world_.run_for(2s);
  EXPECT_THAT(get_vote_evidence(), ::testing::IsEmpty());
}

TEST_P(TrackerCut, TrackersThatCannotSendCastNoVote) {
  for (const Duration duration : {300ms, 500ms, 1000ms, 1800ms, 3000ms, 10000ms}) {
    set_output_blocked(true);
    world_.run_for(duration);
    set_output_blocked(false);
    world_.run_for(5s);
    ASSERT_THAT(get_vote_evidence(), ::testing::IsEmpty()) << duration / 1ms;
  }
}

TEST_P(TrackerCut, TrackersThatCannotSendDoNotQuarantineAReportedPod) {
  for (const Duration duration : {300ms, 500ms, 1000ms, 3000ms}) {
    for (Duration offset = 0ms; offset < duration; offset += 130ms) {
      set_output_blocked(true);
      world_.run_for(offset);
      consumers_[0].watcher->report_pod("pod/0");
      world_.run_for(duration - offset);
      set_output_blocked(false);
      world_.run_for(5s);
      ASSERT_THAT(get_vote_evidence(), ::testing::IsEmpty())
          << duration / 1ms << " " << offset / 1ms;
    }
  }
}

// Each rank replaces its connection 1.9 s after its last reply, so the others still send heartbeats
// when the first one stops.
TEST_P(TrackerCut, TrackersThatCannotSendCastNoVoteWhileRanksDisconnectInTurn) {
  for (int index = 4; index < 8; ++index) {
    start_rank({.domain = {"host/" + std::to_string(index), "pod/" + std::to_string(index)}});
    world_.run_for(225ms);
  }
  world_.run_for(2s);
  for (Duration duration = 1s; duration <= 3s; duration += 35ms) {
    set_output_blocked(true);
    world_.run_for(duration);
    set_output_blocked(false);
    world_.run_for(5s);
    ASSERT_THAT(get_vote_evidence(), ::testing::IsEmpty()) << duration / 1ms;
  }
}

TEST_P(TrackerCut, AnswersOfOtherRanksSufficeForAVote) {
  for (Consumer& consumer : consumers_) consumer.process.cut_power();
  world_.run_for(1s);
  ranks_[0].process.cut_power();
  world_.run_for(600ms);
  EXPECT_EQ(events_.count_events("vote", "quarantined"), GetParam());
  world_.run_for(1s);
  EXPECT_EQ(events_.count_events("vote", "dead"), GetParam());
}

TEST_P(TrackerCut, AnswersOfASuccessorThatWaitsForItsRankSufficeForAVote) {
  for (Consumer& consumer : consumers_) consumer.process.cut_power();
  for (Rank& rank : ranks_) rank.process.cut_power();
  const Source successor(
      world_.start_process("successor"),
      {.domain = ranks_[0].options.domain, .trackers = tracker_options_.trackers});
  EXPECT_TRUE(world_.run_until([&] { return successor.is_registered(); }, 2s));
}

INSTANTIATE_TEST_SUITE_P(Counts, TrackerCut, ::testing::Values(1, 3));

}  // namespace
}  // namespace kvhandoff::simulation
