#include "kvhandoff/policy/outlier_detector.h"

#include <gmock/gmock.h>

#include <functional>
#include <random>

namespace kvhandoff::policy {
namespace {

using namespace std::chrono_literals;
using Change = OutlierDetector::Change;
using enum OutlierDetector::Outcome;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

class Outliers : public testing::Test {
 protected:
  void create_pods(std::size_t pod_count, std::size_t pods_per_host = 1) {
    detector_ = {};
    pods_.clear();
    failure_shares_.assign(pod_count, 0);
    for (std::size_t index = 0; index < pod_count; ++index) {
      pods_.push_back({std::to_string(index / pods_per_host), "pod/" + std::to_string(index)});
      detector_.set_live(pods_.back(), true);
    }
  }

  Change run_request(std::size_t pod_index, bool is_failure) {
    const TimePoint start_time = now_ += 1ms;
    detector_.record_start(start_time, pods_[pod_index]);
    return detector_.record_result(now_ += 1ms, pods_[pod_index], start_time,
                                   is_failure ? kError : kSuccess);
  }

  /// Offers a request to each pod in turn. Returns how many the first pod got.
  int run_rounds(int round_count) {
    int request_count = 0;
    for (int round = 0; round < round_count; ++round) {
      for (std::size_t index = 0; index < pods_.size(); ++index) {
        const FailureDomain& pod = pods_[index];
        if (detector_.is_limited(pod) && !detector_.is_trial_due(now_, pod)) continue;
        if (index == 0) ++request_count;
        const bool is_failure = std::bernoulli_distribution(failure_shares_[index])(random_);
        if (run_request(index, is_failure) == Change::kDegraded) ++degradation_count_;
      }
    }
    return request_count;
  }

  void degrade_first_pod() {
    failure_shares_[0] = 1;
    for (int round = 0; round < 10 && !detector_.is_limited(pods_[0]); ++round) run_rounds(1);
    ASSERT_TRUE(detector_.is_limited(pods_[0]));
  }

  OutlierDetector detector_;
  std::vector<FailureDomain> pods_;
  std::vector<double> failure_shares_;
  int degradation_count_ = 0;
  TimePoint now_{1h};
  std::mt19937 random_{1};
};

TEST_F(Outliers, FourFailuresAmongHealthyPeersDegradeAPod) {
  create_pods(8);
  failure_shares_[0] = 1;
  run_rounds(3);
  EXPECT_THAT(detector_.get_limited_domains(), IsEmpty());
  run_rounds(1);
  EXPECT_THAT(detector_.get_limited_domains(), ElementsAre(pods_[0]));
}

TEST_F(Outliers, PodIsSuspectBeforeAndWhileItIsDegraded) {
  create_pods(8);
  failure_shares_[0] = 1;
  run_rounds(1);
  EXPECT_FALSE(detector_.is_suspect(pods_[0]));
  for (int repetition = 0; repetition < 2; ++repetition) {
    run_rounds(2);
    EXPECT_TRUE(detector_.is_suspect(pods_[0]));
  }
  EXPECT_FALSE(detector_.is_suspect(pods_[1]));
  EXPECT_FALSE(detector_.is_suspect({"unknown", "unknown"}));
}

TEST_F(Outliers, BurstOfResultsFromOneSlowMeasurementCountsOnce) {
  create_pods(8);
  const auto record_slow_device = [&](Duration interval) {
    for (int index = 0; index < 20; ++index) {
      now_ += interval;
      detector_.record_result(now_, pods_[0], now_, kSlowDevice);
      run_request(1, false);
    }
  };
  record_slow_device(0ms);
  EXPECT_FALSE(detector_.is_suspect(pods_[0]));
  record_slow_device(50ms);
  EXPECT_TRUE(detector_.is_limited(pods_[0]));
}

TEST_F(Outliers, FailingPodThatTheLimitKeepsInUseStaysSuspect) {
  create_pods(3);
  degrade_first_pod();
  failure_shares_[1] = 1;
  run_rounds(3);
  for (int round = 0; round < 20; ++round) {
    run_rounds(1);
    ASSERT_TRUE(detector_.is_suspect(pods_[1])) << round;
  }
  EXPECT_THAT(detector_.get_limited_domains(), ElementsAre(pods_[0]));
}

TEST_F(Outliers, HealthyHistoryDoesNotDelayDetection) {
  create_pods(8);
  run_request(0, true);
  run_rounds(1000);
  failure_shares_[0] = 1;
  run_rounds(4);
  EXPECT_TRUE(detector_.is_limited(pods_[0]));
}

TEST_F(Outliers, PastFailuresOfDeadAndDegradedPodsDoNotDelayDetection) {
  create_pods(5);
  failure_shares_.assign(5, 1);
  run_rounds(100);
  detector_.set_live(pods_.back(), false);
  pods_.pop_back();
  failure_shares_ = {0, 1, 0, 0};
  run_rounds(500);
  failure_shares_[0] = 1;
  run_rounds(5);
  EXPECT_THAT(detector_.get_limited_domains(), ElementsAre(pods_[1], pods_[0]));
}

TEST_F(Outliers, PodThatFailsHalfOfItsRequestsIsDegraded) {
  for (int run = 0; run < 200; ++run) {
    create_pods(8);
    failure_shares_[0] = 0.5;
    degradation_count_ = 0;
    run_rounds(40);
    ASSERT_GT(degradation_count_, 0) << run;
  }
}

TEST_F(Outliers, HalfOfTheHostsCanBeDegradedTogether) {
  for (const std::size_t pod_count : {2, 4, 8, 32}) {
    create_pods(pod_count);
    for (std::size_t index = 0; index < pod_count; index += 2) failure_shares_[index] = 1;
    run_rounds(100);
    EXPECT_EQ(detector_.get_limited_domains().size(), pod_count / 2);
  }
}

TEST_F(Outliers, FailuresOfTheSameHostDoNotDelayDetection) {
  create_pods(8, /*pods_per_host=*/4);
  std::fill_n(failure_shares_.begin(), 4, 1);
  run_rounds(4);
  EXPECT_EQ(detector_.get_limited_domains().size(), 4);
}

TEST_F(Outliers, PodsOfTheOnlyHostAreComparedWithEachOther) {
  create_pods(4, /*pods_per_host=*/4);
  degrade_first_pod();
}

TEST_F(Outliers, FailuresWithoutResultsOfPeersDecideNothing) {
  create_pods(4);
  for (int index = 0; index < 1000; ++index) ASSERT_EQ(run_request(0, true), Change::kNone);
}

TEST_F(Outliers, OnePauseThatFailsAllOpenRequestsDegradesNothing) {
  create_pods(4);
  const TimePoint start_time = now_;
  for (int index = 0; index < 100; ++index) {
    run_request(1, false);
    ASSERT_EQ(detector_.record_result(now_, pods_[0], start_time, kError), Change::kNone);
  }
}

TEST_F(Outliers, SuccessOfAnEarlierRequestIsNoFailure) {
  create_pods(8);
  const TimePoint start_time = now_;
  failure_shares_[0] = 1;
  run_rounds(3);
  EXPECT_EQ(detector_.record_result(now_, pods_[0], start_time, kSuccess), Change::kNone);
  EXPECT_EQ(detector_.record_result(now_, pods_[0], start_time, kError), Change::kDegraded);
}

TEST_F(Outliers, PeriodsInWhichAllPodsFailDegradeNone) {
  create_pods(8, /*pods_per_host=*/2);
  for (int period = 1; period <= 100; ++period) {
    failure_shares_.assign(8, period % 2);
    run_rounds(period);
  }
  EXPECT_EQ(degradation_count_, 0);
}

TEST_F(Outliers, EqualPodsHaveFewerThanTenFalsePositivesInAMillionRequests) {
  for (const int pod_count : {2, 8, 64}) {
    for (const double share : {0.001, 0.01, 0.05, 0.2, 0.5, 0.9}) {
      create_pods(pod_count);
      failure_shares_.assign(pod_count, share);
      degradation_count_ = 0;
      run_rounds(1'000'000 / pod_count);
      EXPECT_LT(degradation_count_, 10) << pod_count << " pods that fail a share of " << share;
    }
  }
}

TEST_F(Outliers, PodThatFailsTwiceAsOftenAsItsPeersKeepsItsShare) {
  for (const double share : {0.005, 0.02, 0.1}) {
    create_pods(8);
    failure_shares_.assign(8, share);
    failure_shares_[0] = 2 * share;
    EXPECT_GT(run_rounds(100'000), 99'000) << share;
  }
}

TEST_F(Outliers, DegradedPodGetsTrialsAndReturnsGradually) {
  create_pods(4);
  degrade_first_pod();
  const int trial_count = run_rounds(3000);
  EXPECT_GE(trial_count, 3000 / 40);
  EXPECT_LE(trial_count, 3000 / 20);
  for (const bool is_failure : {false, false, false, true, false, false, false}) {
    EXPECT_EQ(run_request(0, is_failure), Change::kNone);
  }
  EXPECT_EQ(run_request(0, false), Change::kRestored);
  EXPECT_THAT(detector_.get_limited_domains(), IsEmpty());
}

TEST_F(Outliers, TrialIntervalWithoutTrafficGrowsToSeconds) {
  create_pods(4);
  degrade_first_pod();
  EXPECT_TRUE(detector_.is_trial_due(now_ + 1s, pods_[0]));
  now_ += 1min;
  run_request(0, true);
  EXPECT_FALSE(detector_.is_trial_due(now_ + 1s, pods_[0]));
  EXPECT_TRUE(detector_.is_trial_due(now_ + 5s, pods_[0]));
}

TEST_F(Outliers, RequestsFromBeforeTheDegradationAreNoTrials) {
  create_pods(4);
  const TimePoint start_time = now_;
  degrade_first_pod();
  for (int index = 0; index < 20; ++index) {
    EXPECT_EQ(detector_.record_result(now_, pods_[0], start_time, kSuccess), Change::kNone);
  }
}

TEST_F(Outliers, PodIsStillDegradedAfterItWasDead) {
  create_pods(4);
  degrade_first_pod();
  detector_.set_live(pods_[0], false);
  EXPECT_THAT(detector_.get_limited_domains(), IsEmpty());
  detector_.set_live(pods_[0], true);
  EXPECT_TRUE(detector_.is_limited(pods_[0]));
}

TEST_F(Outliers, LastLivePodIsNotLimited) {
  create_pods(2);
  degrade_first_pod();
  detector_.set_live(pods_[1], true);
  detector_.set_live(pods_[1], false);
  EXPECT_FALSE(detector_.is_limited(pods_[0]));
}

TEST_F(Outliers, AtMostHalfOfThePodsAreDegraded) {
  create_pods(5);
  for (const std::size_t index : {0, 1, 2, 3}) {
    failure_shares_[index] = 1;
    run_rounds(200);
  }
  EXPECT_THAT(detector_.get_limited_domains(), UnorderedElementsAre(pods_[0], pods_[1]));
  EXPECT_EQ(degradation_count_, 2);
}

TEST_F(Outliers, RemovedPodIsForgotten) {
  create_pods(4);
  degrade_first_pod();
  detector_.remove_domain(pods_[0]);
  EXPECT_EQ(detector_.record_result(now_, pods_[0], now_, kError), Change::kNone);
  detector_.set_live(pods_[0], true);
  EXPECT_FALSE(detector_.is_limited(pods_[0]));
}

TEST_F(Outliers, NoticesDegradeAndRestoreADomain) {
  using enum OutlierDetector::Notice;
  create_pods(2);
  EXPECT_EQ(detector_.record_shared_result(now_, pods_[0], now_, kError), Change::kNone);
  EXPECT_EQ(detector_.record_notice(now_, pods_[0], kDegradation), Change::kDegraded);
  EXPECT_EQ(detector_.record_notice(now_, pods_[1], kDegradation), Change::kNone);
  EXPECT_TRUE(detector_.is_trial_due(now_ += 1s, pods_[0]));
  detector_.record_notice(now_, pods_[0], kTrialStart);
  EXPECT_FALSE(detector_.is_trial_due(now_, pods_[0]));
  for (int index = 0; index < 4; ++index)
    detector_.record_shared_result(now_, pods_[0], now_, kSuccess);
  EXPECT_FALSE(detector_.is_limited(pods_[0]));
}

TEST_F(Outliers, OnlyAFailureAndTheNextSuccessesAreSharedAtALimitedRate) {
  create_pods(4);
  const auto count_shared_results = [&](bool is_failure, int request_count) {
    int shared_count = 0;
    for (int index = 0; index < request_count; ++index) {
      if (detector_.try_share_result(now_, pods_[0], now_, is_failure ? kError : kSuccess)) {
        ++shared_count;
      }
      run_request(0, is_failure);
    }
    return shared_count;
  };
  EXPECT_EQ(count_shared_results(false, 100), 0);
  EXPECT_EQ(count_shared_results(true, 1), 1);
  EXPECT_EQ(count_shared_results(false, 100), 5);
  // These take 10 s.
  EXPECT_LE(count_shared_results(true, 5000), 64 + 10 * 20);
}

TEST_F(Outliers, SuccessesOfOtherRoutersDoNotOutweighOwnFailures) {
  create_pods(4);
  degrade_first_pod();
  for (int index = 0; index < 10; ++index) {
    detector_.record_shared_result(now_, pods_[0], now_, kSuccess);
  }
  EXPECT_TRUE(detector_.is_limited(pods_[0]));
}

}  // namespace
}  // namespace kvhandoff::policy
