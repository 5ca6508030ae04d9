// Short pauses of a tracker neither delay its vote against a silent pod nor cause an early one.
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

}  // namespace
}  // namespace kvhandoff::simulation
