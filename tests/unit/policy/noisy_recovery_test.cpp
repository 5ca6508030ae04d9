// A degraded pod's trials are judged against the noise that its peers have too.
#include <gtest/gtest.h>

#include <array>

#include "kvhandoff/policy/outlier_detector.h"

namespace kvhandoff::policy {
namespace {

using namespace std::chrono_literals;
using Outcome = OutlierDetector::Outcome;
using enum OutlierDetector::Outcome;

/// The first of three pods is degraded.
class NoisyRecovery : public testing::Test {
 protected:
  NoisyRecovery() {
    for (const FailureDomain& pod : pods_) detector_.set_live(pod, true);
    detector_.record_notice(now_, pods_[0], OutlierDetector::Notice::kDegradation);
  }

  void record_outcome(std::size_t pod_index, Outcome outcome) {
    const TimePoint start_time = now_ += 10ms;
    detector_.record_result(now_ += 10ms, pods_[pod_index], start_time, outcome);
  }
  /// In each round, each peer has `peer_outcomes` and the degraded pod has `trials`.
  bool is_restored_after(const std::vector<Outcome>& peer_outcomes,
                         const std::vector<Outcome>& trials) {
    for (int round_index = 0; round_index < 10; ++round_index) {
      for (const Outcome outcome : peer_outcomes) {
        for (const std::size_t pod_index : {1, 2}) record_outcome(pod_index, outcome);
      }
      for (const Outcome outcome : trials) {
        record_outcome(0, outcome);
        if (!detector_.is_limited(pods_[0])) return true;
      }
    }
    return false;
  }

  const std::array<FailureDomain, 3> pods_{
      {{"host/0", "pod/0"}, {"host/1", "pod/1"}, {"host/2", "pod/2"}}};
  const std::vector<Outcome> noisy_outcomes_{kSuccess, kSuccess, kSuccess, kLate};
  OutlierDetector detector_;
  TimePoint now_{1h};
};

TEST_F(NoisyRecovery, PodThatIsLateAsOftenAsItsPeersIsRestored) {
  EXPECT_TRUE(is_restored_after(noisy_outcomes_, noisy_outcomes_));
}

TEST_F(NoisyRecovery, PodThatAloneIsSometimesLateStaysDegraded) {
  EXPECT_FALSE(is_restored_after({kSuccess}, noisy_outcomes_));
}

TEST_F(NoisyRecovery, PodThatIsLateInHalfOfItsTrialsStaysDegraded) {
  EXPECT_FALSE(is_restored_after(noisy_outcomes_, {kSuccess, kLate}));
}

TEST_F(NoisyRecovery, PodWithErrorsStaysDegraded) {
  EXPECT_FALSE(is_restored_after(noisy_outcomes_, {kSuccess, kSuccess, kSuccess, kError}));
}

}  // namespace
}  // namespace kvhandoff::policy
