// The readmission back-off of a pod that fails repeatedly.
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

class Readmission : public Testbed {
 protected:
  explicit Readmission(FailureScope scope = FailureScope::kPod) {
    start_trackers(3, scope);
    rank_ = &start_rank({.domain = {"host/0", "pod/0"}});
    start_rank({.domain = {"host/0", "pod/1"}});
    start_rank({.domain = {"host/1", "pod/2"}});
    consumer_ = &start_consumer({.failure_scope = scope});
    world_.run_for(2s);
  }

  void pause_rank(Duration duration) {
    rank_->process.pause();
    world_.run_for(duration);
    rank_->process.resume();
  }
  /// Returns how long pod/0 took to become healthy.
  Duration wait_for_readmission() {
    const TimePoint start_time = world_.get_time();
    EXPECT_TRUE(wait_for_verdict(*consumer_, "pod/0", Verdict::kHealthy, 1min));
    return world_.get_time() - start_time;
  }

  Rank* rank_;
  Consumer* consumer_;
};

TEST_F(Readmission, FailureDuringTheBackOffDoesNotCancelIt) {
  for (int failure_index = 0; failure_index < 5; ++failure_index) {
    pause_rank(700ms);
    wait_for_readmission();
    world_.run_for(1s);
  }
  // The fifth flap has a back-off of 4 to 5 s.
  pause_rank(700ms);
  world_.run_for(200ms);
  pause_rank(700ms);
  const Duration delay = 900ms + wait_for_readmission();
  EXPECT_GE(delay, 4s);
  EXPECT_LT(delay, 5500ms);
}

// The majority readmits the pod while the tracker with the largest jitter still waits.
TEST_F(Readmission, BackOffDoublesIfEachFailureFollowsTheReadmissionAtOnce) {
  pause_rank(2s);
  wait_for_readmission();
  for (Duration min_delay = 250ms; min_delay <= 16s; min_delay *= 2) {
    pause_rank(2s);
    EXPECT_GE(wait_for_readmission(), min_delay);
  }
}

class HostReadmission : public Readmission {
 protected:
  HostReadmission() : Readmission(FailureScope::kHost) {}
};

TEST_F(HostReadmission, SharedVerdictsAreNoFlapsOfTheOtherPods) {
  for (int restart_index = 0; restart_index < 8; ++restart_index) {
    rank_->process.kill();
    ASSERT_TRUE(wait_for_verdict(*consumer_, "pod/1", Verdict::kDead, 2s));
    rank_ = &start_rank({.domain = {"host/0", "pod/0"}});
    EXPECT_TRUE(wait_for_verdict(*consumer_, "pod/1", Verdict::kHealthy, 500ms)) << restart_index;
    wait_for_readmission();
    world_.run_for(1s);
  }
}

TEST_F(HostReadmission, LossOfAPodWithARefusedFingerprintIsNoEvidenceAgainstItsHost) {
  const FleetWatcher router(
      world_.start_process("router"),
      {.trackers = tracker_options_.trackers, .fingerprint = "model", .is_router = true});
  Rank& healthy = start_rank({.domain = {"host/2", "pod/3"}, .fingerprint = "model"});
  Rank& refused = start_rank({.domain = {"host/2", "pod/4"}, .fingerprint = "other model"});
  world_.run_for(2s);
  ASSERT_TRUE(healthy.source->is_registered());
  ASSERT_FALSE(refused.source->is_registered());
  refused.process.kill();
  world_.run_for(3s);
  EXPECT_EQ(router.get_verdict("pod/4"), Verdict::kDead);
  for (const LoggedEvent& vote : events_.find_events("vote")) {
    EXPECT_EQ(vote.event.domain.pod, "pod/4");
  }
}

}  // namespace
}  // namespace kvhandoff::simulation
