// Short pauses of a tracker neither delay its vote against a silent pod nor cause an early one.
#include <fmt/format.h>

#include "library/timeouts.h"
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

class StarvedTracker : public Testbed {
 protected:
  StarvedTracker() {
    start_trackers(3);
    start_pod({"host/0", "pod/0"}, 2);
    start_pod({"host/1", "pod/1"}, 2);
    consumer_ = &start_consumer();
    world_.run_for(2s);
  }

  /// Pauses every tracker for `pause_time`, and then lets it run for `run_time`.
  void starve_trackers(int pause_count, Duration pause_time, Duration run_time) {
    for (int index = 0; index < pause_count; ++index) {
      for (auto& tracker : trackers_) tracker->process.pause();
      world_.run_for(pause_time);
      for (auto& tracker : trackers_) tracker->process.resume();
      world_.run_for(run_time);
    }
  }
  [[nodiscard]] bool is_dead(const std::string& pod) const {
    return consumer_->watcher->get_verdict(pod) == Verdict::kDead;
  }

  Consumer* consumer_;
};

TEST_F(StarvedTracker, DeclaresASilentPodDeadWithin2Seconds) {
  ranks_[0].process.cut_power();
  starve_trackers(4, 250ms, 250ms);
  EXPECT_TRUE(is_dead("pod/0"));
  EXPECT_EQ(consumer_->watcher->get_verdict("pod/1"), Verdict::kHealthy);
}

TEST_F(StarvedTracker, PauseBeforeTheLastHeartbeatIsNoSilence) {
  for (auto& tracker : trackers_) tracker->process.pause();
  world_.run_for(600ms);
  ranks_[0].process.cut_power();
  for (auto& tracker : trackers_) tracker->process.resume();
  world_.run_for(1450ms);
  EXPECT_FALSE(is_dead("pod/0"));
  world_.run_for(150ms);
  EXPECT_TRUE(is_dead("pod/0"));
}

TEST_F(StarvedTracker, PausesAloneDeclareNoPodDead) {
  ranks_[0].process.pause();
  starve_trackers(6, 600ms, 50ms);
  ranks_[0].process.resume();
  EXPECT_FALSE(world_.run_until([&] { return is_dead("pod/0"); }, 2s));
}

class UnansweredConnection : public Testbed {};

TEST_F(UnansweredConnection, KeepsItsPositionInATrackersBacklogUntilTheHandshakeTimeout) {
  std::vector<std::unique_ptr<Stream>> streams;
  const auto listener = world_.start_process("tracker").listen(
      {}, Traffic::kControl, [&](auto stream) { streams.push_back(std::move(stream)); });
  tracker_options_.trackers = {listener->get_address()};
  start_rank();
  const FleetWatcher watcher(world_.start_process("watcher"),
                             {.trackers = tracker_options_.trackers});
  world_.run_for(timeouts::kHandshakeTimeout - 100ms);
  EXPECT_EQ(streams.size(), 2);
  world_.run_for(1s);
  EXPECT_EQ(streams.size(), 4);
}

/// The tracker is never idle.
class BusyTracker : public Testbed {
 protected:
  /// About the time between two of its ticks.
  static constexpr Duration kRoundTime = 160ms;

  BusyTracker() : Testbed({.cpu_costs = {.read_time = 2ms}}) {
    start_trackers(1);
    for (int index = 0; index < 120; ++index) {
      start_rank({.domain = {"host/0", fmt::format("pod/{}", index)}});
      world_.run_for(200ms);
    }
    start_consumer();
    world_.run_for(10s);
  }
};

TEST_F(BusyTracker, VotesAtMostFourRoundsLateAndOnlyAgainstSilentPods) {
  for (std::size_t index = 0; index < 8; ++index) {
    ranks_[index].process.pause();
    const TimePoint pause_time = world_.get_time();
    const auto wait_for_vote = [&](std::string_view verdict) {
      world_.run_until([&] { return events_.count_events("vote", verdict) > index; }, 10s);
      return world_.get_time() - pause_time;
    };
    EXPECT_LT(wait_for_vote("quarantined"), 550ms + 4 * kRoundTime);
    const Duration death_delay = wait_for_vote("dead");
    EXPECT_GT(death_delay, 1500ms - defaults::kHeartbeatInterval);
    EXPECT_LT(death_delay, 1500ms + 4 * kRoundTime);
    world_.run_for(1s);
    EXPECT_EQ(events_.count_events("vote"), 2 * (index + 1));
  }
}

}  // namespace
}  // namespace kvhandoff::simulation
