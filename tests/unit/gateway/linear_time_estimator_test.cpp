#include "gateway/linear_time_estimator.h"

#include <gtest/gtest.h>

namespace kvhandoff::gateway {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kNow{1h};

TEST(LinearTimeEstimator, SeparatesLatencyFromTheTimeOfAToken) {
  LinearTimeEstimator estimator;
  for (int index = 0; index < 100; ++index) {
    const int token_count = index % 10 == 0 ? 50'000 : 100;
    estimator.add_sample(kNow, token_count, 40ms + token_count * 10us);
  }
  const policy::LoadCost cost = estimator.estimate_cost(kNow);
  EXPECT_NEAR(cost.estimate_load_time(100) / 1ms, 41, 2);
  EXPECT_NEAR(cost.estimate_load_time(100'000) / 1ms, 1040, 20);
}

TEST(LinearTimeEstimator, LatencyOfShortLoadsDoesNotPreventALongOne) {
  LinearTimeEstimator estimator;
  for (int index = 0; index < 1000; ++index) estimator.add_sample(kNow, 100, 200ms);
  EXPECT_FALSE(estimator.estimate_cost(kNow).is_worthwhile(100, 11ms));
  EXPECT_TRUE(estimator.estimate_cost(kNow).is_worthwhile(50'000, 5500ms));
}

TEST(LinearTimeEstimator, SlowLinkEndsLoadsUntilItsSamplesAreOld) {
  LinearTimeEstimator estimator;
  estimator.add_sample(kNow, 50'000, 10s);
  EXPECT_FALSE(estimator.estimate_cost(kNow).is_worthwhile(50'000, 5500ms));
  EXPECT_TRUE(estimator.estimate_cost(kNow + 2min).is_worthwhile(50'000, 5500ms));
}

}  // namespace
}  // namespace kvhandoff::gateway
