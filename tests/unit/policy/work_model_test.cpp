#include "kvhandoff/policy/work_model.h"

#include <gtest/gtest.h>

#include <cmath>

namespace kvhandoff::policy {
namespace {

using namespace std::chrono_literals;

TEST(WorkModel, LaterTokensCostMoreAndChunksAddUp) {
  const WorkModel model{.attention_tokens = 1000};
  EXPECT_EQ(model.count_work(0, 1000), 1500);
  EXPECT_EQ(model.count_work(1000, 2000), 2500);
  EXPECT_EQ(model.count_work(0, 2000), 4000);
  EXPECT_EQ(model.count_work(2000, 1000), 0);
  EXPECT_EQ(WorkModel{}.count_work(1000, 2000), 1000);
}

TEST(WorkModel, EachFurtherStepHasItsFixedCost) {
  const WorkModel model{.step_work = 100, .step_tokens = 32};
  EXPECT_EQ(model.count_work(10, 42), 32);
  EXPECT_EQ(model.count_work(10, 75), 265);
}

TEST(WorkModel, TimeIsBetweenZeroAndADay) {
  EXPECT_EQ(estimate_time(-1, 1s), 0s);
  EXPECT_EQ(estimate_time(NAN, 1s), 0s);
  EXPECT_EQ(estimate_time(INFINITY, 1s), 24h);
}

}  // namespace
}  // namespace kvhandoff::policy
