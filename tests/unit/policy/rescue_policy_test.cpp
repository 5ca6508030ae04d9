#include "kvhandoff/policy/rescue_policy.h"

#include <gtest/gtest.h>

namespace kvhandoff::policy {
namespace {

using namespace std::chrono_literals;

/// Returns how many of 10,000 slow handoffs are rescued.
int exhaust_budget(RescuePolicy& policy) {
  int count = 0;
  while (count < 10'000 && policy.try_rescue({1s, 10s}, 1s)) ++count;
  return count;
}

TEST(RescuePolicy, RequiresLostTimeAndAnAlternativeThatIsBetterByAMargin) {
  RescuePolicy policy(250ms);
  EXPECT_FALSE(policy.try_rescue({.lost_time = 250ms, .remaining_time = 1min}, 1s));
  EXPECT_FALSE(policy.try_rescue({.lost_time = 1min, .remaining_time = 1010ms}, 1s));
  EXPECT_TRUE(policy.try_rescue({.lost_time = 251ms, .remaining_time = 1100ms}, 1s));
  EXPECT_EQ(exhaust_budget(policy), RescuePolicy::kMinBudget - 1);
}

TEST(RescuePolicy, SuspectDomainMayLoseHalfAsMuch) {
  const RescuePolicy policy(250ms);
  EXPECT_FALSE(policy.may_rescue({.lost_time = 120ms, .is_suspect = true}));
  EXPECT_TRUE(policy.may_rescue({.lost_time = 130ms, .is_suspect = true}));
}

TEST(RescuePolicy, TimeThatAllHandoffsLoseCausesNoRescue) {
  RescuePolicy policy(250ms);
  policy.record_delivery(1s);
  EXPECT_TRUE(policy.may_rescue({.lost_time = 2s}));
  for (int index = 0; index < 20; ++index) policy.record_delivery(1s);
  EXPECT_FALSE(policy.may_rescue({.lost_time = 2s}));
  EXPECT_TRUE(policy.may_rescue({.lost_time = 3s}));
}

TEST(RescuePolicy, LateHandoffsOfOtherHostsSinceItsStartPreventARescue) {
  RescuePolicy policy(250ms);
  for (int index = 0; index < 20; ++index) policy.record_delivery(0s);
  const std::size_t start_index = policy.get_outcome_count();
  for (int index = 0; index < 4; ++index)
    policy.record_late_handoff({.lost_time = 1s, .host = "a"});
  EXPECT_TRUE(policy.may_rescue({.lost_time = 1s, .host = "a", .start_index = start_index}));
  EXPECT_FALSE(policy.may_rescue({.lost_time = 1s, .host = "b", .start_index = start_index}));
  EXPECT_TRUE(policy.may_rescue({.lost_time = 1s, .host = "b", .start_index = 0}));
}

TEST(RescuePolicy, SustainedRescuesAreAShareOfTheDeliveries) {
  RescuePolicy policy(250ms);
  exhaust_budget(policy);
  int rescue_count = 0;
  for (int index = 0; index < 1000; ++index) {
    policy.record_delivery(0s);
    rescue_count += exhaust_budget(policy);
  }
  EXPECT_NEAR(rescue_count, 1000 * RescuePolicy::kRescuesPerDelivery, 1);
}

TEST(RescuePolicy, BurstDependsOnTheSizeOfAHostAndNotOnEarlierDeliveries) {
  RescuePolicy policy(250ms);
  policy.set_instances_per_host(64);
  for (int index = 0; index < 100'000; ++index) policy.record_delivery(0s);
  EXPECT_EQ(exhaust_budget(policy), 64 * RescuePolicy::kBudgetPerInstance);
}

}  // namespace
}  // namespace kvhandoff::policy
