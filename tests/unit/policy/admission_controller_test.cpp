#include "kvhandoff/policy/admission_controller.h"

#include <gtest/gtest.h>

namespace kvhandoff::policy {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStart{1h};

TEST(AdmissionController, RejectsDurationsOutOfRange) {
  EXPECT_THROW(AdmissionController({.max_queue_wait = -1ms}), std::invalid_argument);
  EXPECT_THROW(AdmissionController({.lateness_tolerance = 25h}), std::invalid_argument);
}

TEST(AdmissionController, OverdueLimitAndHoldTimeFollowTheThroughput) {
  AdmissionController controller({.lateness_tolerance = 300ms});
  EXPECT_EQ(controller.get_overdue_limit(), AdmissionController::kMinOverdueLimit);
  TimePoint now = kStart;
  while (now < kStart + 10s) controller.record_first_token(now += 1ms);
  EXPECT_EQ(controller.get_overdue_limit(), AdmissionController::kMinOverdueLimit + 300);
  EXPECT_NEAR(controller.estimate_hold_time(now, 500) / 1.0ms, 500, 1);
  controller.record_first_token(now += 2s);
  EXPECT_GT(controller.get_overdue_limit(), 250) << "a pause must not lower the limit much";
  controller.record_first_token(now += 1min);
  EXPECT_EQ(controller.get_overdue_limit(), AdmissionController::kMinOverdueLimit);
  EXPECT_EQ(controller.estimate_hold_time(now, 16), 1s);
  EXPECT_EQ(controller.estimate_hold_time(now, 0), 0s);
}

/// Returns how many requests start in `duration` at a throughput of 200 a second, if more wait.
int count_starts(AdmissionController& controller, TimePoint& now, Duration duration,
                 bool is_starved) {
  int start_count = 0;
  for (const TimePoint end = now + duration; now < end; now += 25ms) {
    for (int index = 0; index < 5; ++index) controller.record_first_token(now);
    controller.update_starvation(now, is_starved);
    for (int index = 0; index < 25 && controller.try_start_request(now); ++index) ++start_count;
  }
  return start_count;
}

TEST(AdmissionController, PacesStartsOnlyDuringAndSoonAfterLastingStarvation) {
  AdmissionController controller;
  TimePoint now = kStart;
  EXPECT_EQ(count_starts(controller, now, 10s, false), 10'000);
  EXPECT_EQ(count_starts(controller, now, 500ms, true), 500);
  count_starts(controller, now, 2s, true);
  EXPECT_NEAR(count_starts(controller, now, 1s, true), 100, 5);
  EXPECT_NEAR(count_starts(controller, now, 1s, false), 300, 10);
  count_starts(controller, now, 2s, false);
  EXPECT_EQ(count_starts(controller, now, 1s, false), 1000);
}

TEST(AdmissionController, StarvationGivesAnOverloadNoSecondBurst) {
  AdmissionController controller({.max_queue_wait = 1s});
  for (Duration time{}; time < 8s; time += 25ms) {
    controller.record_first_token(kStart + time);
    controller.update_starvation(kStart + time, true);
    std::ignore = controller.update_wait_limit(kStart + time, 0s);
    std::ignore = controller.update_wait_limit(kStart + time, time < 4s ? 1100ms : 400ms);
  }
  EXPECT_LE(controller.update_wait_limit(kStart + 8s, 1100ms), 1s);
}

TEST(AdmissionController, LongPromptMayWaitLessOnlyWhileRequestsAreRefused) {
  AdmissionController controller({.max_queue_wait = 1s});
  controller.record_refusal(kStart);
  EXPECT_EQ(controller.reduce_wait_limit(kStart, 3s, 8s), 3s);
  for (int index = 0; index < 9; ++index) controller.record_refusal(kStart);
  EXPECT_EQ(controller.reduce_wait_limit(kStart, 3s, 2s), 3s);
  EXPECT_EQ(controller.reduce_wait_limit(kStart, 3s, 4s), 750ms);
  EXPECT_EQ(controller.reduce_wait_limit(kStart + 10s, 3s, 4s), 3s);
}

TEST(AdmissionController, BurstMayWaitLongerThanSustainedLoad) {
  AdmissionController controller({.max_queue_wait = 1s});
  for (Duration time{}; time < 20s; time += 100ms) {
    for (int index = 0; index <= time / 100ms % 2; ++index)
      controller.record_first_token(kStart + time);
    ASSERT_EQ(controller.update_wait_limit(kStart + time, 1100ms), time < 3s ? 3s : 1s);
    ASSERT_EQ(controller.update_wait_limit(kStart + time + 50ms, 900ms), time < 3s ? 3s : 1s);
  }
}

TEST(AdmissionController, AllowsTheNextBurstSoonAfterAnyOverload) {
  AdmissionController controller({.max_queue_wait = 1s});
  for (Duration time{}; time < 14s; time += 100ms) {
    std::ignore = controller.update_wait_limit(kStart + time, time < 10s ? 1000s : 200ms);
  }
  EXPECT_EQ(controller.update_wait_limit(kStart + 14s, 2s), 3s);
}

TEST(AdmissionController, BurstEndsSoonerUnderOverloadAndNotWhileTheQueueShrinks) {
  AdmissionController overloaded({.max_queue_wait = 1s});
  AdmissionController recovering({.max_queue_wait = 1s});
  for (Duration time{}; time < 10s; time += 100ms) {
    for (int index = 0; index < 2; ++index) recovering.record_first_token(kStart + time);
    ASSERT_EQ(recovering.update_wait_limit(kStart + time, 2s), 3s);
    ASSERT_EQ(overloaded.update_wait_limit(kStart + time, 2s), time < 500ms ? 3000ms : 500ms);
  }
  EXPECT_EQ(overloaded.get_wait_limit(kStart + 11s), 500ms);
  EXPECT_EQ(overloaded.get_wait_limit(kStart + 12s), 3s);
}

TEST(AdmissionController, ShortDipOfTheQueueAllowsNoSecondBurst) {
  AdmissionController controller({.max_queue_wait = 1s});
  for (Duration time{}; time < 10s; time += 100ms) {
    std::ignore = controller.update_wait_limit(kStart + time, time < 5s ? 1100ms : 550ms);
  }
  EXPECT_EQ(controller.update_wait_limit(kStart + 10700ms, 1100ms), 500ms);
}

/// The overdue limit at 1,000 first tokens a second, whose lateness repeats `latenesses`.
std::size_t compute_overdue_limit(const std::vector<Duration>& latenesses) {
  AdmissionController controller({.lateness_tolerance = 50ms});
  for (int index = 0; index < 30'000; ++index) {
    controller.record_first_token(kStart + index * 1ms, latenesses[index % latenesses.size()]);
  }
  return controller.get_overdue_limit();
}

TEST(AdmissionController, OnlyLatenessThatAllRequestsHaveRaisesTheOverdueLimit) {
  EXPECT_GT(compute_overdue_limit({400ms}), 450);
  EXPECT_LT(compute_overdue_limit({0s, 1s, 1s, 1s}), 100);
  EXPECT_LT(compute_overdue_limit({1min}), 1000);
}

TEST(AdmissionController, DeviceLimitGrowsOnlyWithTokensThatAreOnTime) {
  AdmissionController controller;
  const std::size_t initial_limit = controller.get_device_limit();
  for (const Duration lateness : {1s, 0s, 1s}) controller.record_first_token(kStart, lateness);
  EXPECT_EQ(controller.get_device_limit(), initial_limit + 1);
}

}  // namespace
}  // namespace kvhandoff::policy
