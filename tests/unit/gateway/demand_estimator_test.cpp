#include "gateway/demand_estimator.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace kvhandoff::gateway {
namespace {

class DemandEstimatorTest : public testing::Test {
 protected:
  /// Each sample has 100 admitted requests. Returns the last required count.
  std::size_t add_samples(int sample_count, double used_seconds, double refused_count = 0,
                          std::size_t host_instance_count = 1) {
    for (int index = 0; index < sample_count; ++index) {
      estimator_.add_sample({.used_time = std::chrono::duration<double>(used_seconds),
                             .admitted_count = 100,
                             .refused_count = refused_count,
                             .host_instance_count = host_instance_count});
    }
    return estimator_.get_estimate().value_or(DemandEstimator::Estimate{}).required_count;
  }

  DemandEstimator estimator_;
};

TEST_F(DemandEstimatorTest, HasNoEstimateAtFirstAndThenAtLeastTwoInstances) {
  EXPECT_EQ(add_samples(9, 0), 0);
  EXPECT_EQ(add_samples(1, 0), 2);
}

TEST_F(DemandEstimatorTest, AddsHeadroomAndOneHost) {
  EXPECT_EQ(add_samples(30, 7.9, 0, 4), 10 + 4);
}

TEST_F(DemandEstimatorTest, InstancesOnOneHostDoNotRaiseTheCountWithoutBound) {
  EXPECT_EQ(add_samples(30, 1.5, 0, 100), 2 + 2);
}

TEST_F(DemandEstimatorTest, RefusedRequestsCountUpToABound) {
  EXPECT_EQ(add_samples(30, 3.9, 100), 10 + 1);
  EXPECT_EQ(add_samples(30, 3.9, 100'000), 15 + 1);
}

TEST_F(DemandEstimatorTest, FallsOnlyAfterTheHoldTime) {
  ASSERT_EQ(add_samples(30, 7.9), 11);
  EXPECT_EQ(add_samples(59, 2), 11);
  EXPECT_EQ(add_samples(31, 2), 4);
}

TEST_F(DemandEstimatorTest, SlowNoiseAroundAThresholdChangesTheCountOnce) {
  ASSERT_EQ(add_samples(200, 7.7), 11);
  for (const double used_seconds : {8.3, 7.7, 8.3, 7.7}) {
    EXPECT_EQ(add_samples(200, used_seconds), 12);
  }
}

using KnownIssueOfScaling = DemandEstimatorTest;

TEST_F(KnownIssueOfScaling, LowDemandRequiresFewerInstancesThanOneHostHas) {
  constexpr std::size_t kHostInstanceCount = 8;
  const std::size_t required_count = add_samples(30, 1.5, 0, kHostInstanceCount);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(required_count, kHostInstanceCount), "required_count");
}

}  // namespace
}  // namespace kvhandoff::gateway
