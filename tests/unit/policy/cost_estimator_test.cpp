#include "kvhandoff/policy/cost_estimator.h"

#include <gtest/gtest.h>

namespace kvhandoff::policy {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStart{1h};

TEST(CostEstimatorTest, StartsAtThePriorWithAQuarterAsMargin) {
  const CostEstimator estimator({.prior_time_per_unit = 1ms});
  EXPECT_EQ(estimator.estimate_mean(kStart, 100), 100ms);
  EXPECT_EQ(estimator.estimate_bound(kStart, 100), 125ms);
}

TEST(CostEstimatorTest, WeighsSamplesByTheirSize) {
  CostEstimator estimator({.prior_time_per_unit = 1s});
  estimator.add_sample(kStart, 90, 90ms);
  estimator.add_sample(kStart, 10, 110ms);
  EXPECT_EQ(estimator.estimate_mean(kStart, 1), 2ms);
}

TEST(CostEstimatorTest, MarginGrowsWithTheDeviation) {
  CostEstimator steady({});
  CostEstimator noisy({});
  for (int index = 0; index < 100; ++index) {
    steady.add_sample(kStart, 1, 10ms);
    noisy.add_sample(kStart, 1, index % 2 == 0 ? 2ms : 18ms);
  }
  EXPECT_EQ(noisy.estimate_mean(kStart, 1), steady.estimate_mean(kStart, 1));
  EXPECT_EQ(steady.estimate_bound(kStart, 1), 12500us);
  EXPECT_GT(noisy.estimate_bound(kStart, 1), 24ms);
  EXPECT_LT(noisy.estimate_bound(kStart, 1), 28ms);
}

TEST(CostEstimatorTest, FollowsAChangeWithinAFewHorizons) {
  CostEstimator estimator({.horizon = 1s});
  TimePoint now = kStart;
  for (; now < kStart + 10s; now += 10ms) estimator.add_sample(now, 1, 2ms);
  for (; now < kStart + 13s; now += 10ms) estimator.add_sample(now, 1, 10ms);
  EXPECT_GT(estimator.estimate_mean(now, 1), 9500us);
}

TEST(CostEstimatorTest, ReturnsToThePriorOnlyIfThatHasAWeight) {
  CostEstimator with_weight({.prior_time_per_unit = 1ms, .prior_unit_count = 1});
  CostEstimator without_weight({.prior_time_per_unit = 1ms});
  for (CostEstimator* estimator : {&with_weight, &without_weight}) {
    estimator->add_sample(kStart, 1000, 50s);
  }
  EXPECT_GT(with_weight.estimate_mean(kStart, 1), 49ms);
  EXPECT_EQ(with_weight.estimate_mean(kStart + 24h, 1), 1ms);
  EXPECT_EQ(without_weight.estimate_mean(kStart + 24h, 1), 50ms);
}

TEST(CostEstimatorTest, RejectsBadOptionsAndIgnoresSamplesWithoutWork) {
  EXPECT_THROW(CostEstimator({.horizon = 0s}), std::invalid_argument);
  EXPECT_THROW(CostEstimator({.prior_unit_count = -1}), std::invalid_argument);
  CostEstimator estimator({.prior_time_per_unit = 1ms});
  estimator.add_sample(kStart, 0, 1s);
  EXPECT_EQ(estimator.estimate_mean(kStart, 1), 1ms);
}

TEST(CostEstimatorInput, InvalidNumbersLeaveTheEstimatesValid) {
  EXPECT_THROW(CostEstimator({.prior_time_per_unit = -1ms}), std::invalid_argument);
  CostEstimator estimator({.prior_time_per_unit = 1ms});
  for (const double unit_count : {-1.0, std::numeric_limits<double>::infinity()}) {
    estimator.add_sample({}, unit_count, 1s);
  }
  EXPECT_EQ(estimator.estimate_mean({}, 1), 1ms);
  EXPECT_EQ(estimator.estimate_mean({}, -1), 0ms);
}

}  // namespace
}  // namespace kvhandoff::policy
