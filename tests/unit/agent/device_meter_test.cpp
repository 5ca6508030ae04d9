#include "agent/device_meter.h"

#include <gtest/gtest.h>

namespace kvhandoff::agent {
namespace {

using namespace std::chrono_literals;

constexpr std::array kChunks{PrefillChunk{.end_token = 100}};

class Meter : public testing::Test {
 protected:
  void run_steps(int step_count, Duration step_time) {
    for (int index = 0; index < step_count; ++index) {
      meter_.start_step(now_, kChunks);
      meter_.finish_step(now_ += step_time);
    }
  }

  DeviceMeter meter_{{}, std::nullopt};
  TimePoint now_{1h};
};

TEST_F(Meter, UsesASuggestedSpeedUntilTheStepAfterTheWarmUp) {
  for (const Duration unit_time : {2ms, 0ms, 5000ms}) meter_.suggest_unit_time(unit_time);
  EXPECT_EQ(meter_.finish_step(now_).work, 0);
  run_steps(1, 30s);
  EXPECT_EQ(meter_.get_base_unit_time(), 2ms);
  run_steps(1, 10ms);
  meter_.suggest_unit_time(2ms);
  EXPECT_NEAR(meter_.get_base_unit_time() / 100us, 1, 0.001);
}

TEST_F(Meter, OnePauseHardlyChangesTheSpeedOnWhichDeadlinesRely) {
  run_steps(100, 100ms);
  run_steps(1, 2s);
  EXPECT_FALSE(meter_.is_persistently_slow());
  run_steps(10, 100ms);
  EXPECT_LT(meter_.get_base_unit_time(), 1.05ms);
  EXPECT_LT(meter_.get_recent_unit_time(now_), 1.05ms);
  EXPECT_LT(meter_.get_max_unit_time(now_), 2ms);
}

TEST_F(Meter, OnePausedProbeOfAnIdleDeviceIsNoSlowdownButTwoAre) {
  meter_ = DeviceMeter({}, 100us);
  run_steps(1, 150ms);
  EXPECT_LT(meter_.get_max_unit_time(now_), 200us);
  now_ += 1s;
  run_steps(1, 150ms);
  EXPECT_GT(meter_.get_max_unit_time(now_), 400us);
}

TEST_F(Meter, FollowsASlowDeviceAndForgetsItWhileIdle) {
  run_steps(300, 100ms);
  run_steps(10, 500ms);
  EXPECT_TRUE(meter_.is_persistently_slow());
  EXPECT_NEAR(meter_.get_recent_unit_time(now_) / 1ms, 5, 0.5);
  EXPECT_GT(meter_.get_max_unit_time(now_), 5ms);
  now_ += 1min;
  EXPECT_LT(meter_.get_max_unit_time(now_), 1.5ms);
  run_steps(1, 100ms);
  EXPECT_FALSE(meter_.is_persistently_slow());
}

TEST_F(Meter, DeadlinesFollowASuddenSlowdownWithinFourSteps) {
  run_steps(1000, 5ms);
  run_steps(4, 60ms);
  meter_.start_step(now_, kChunks);
  EXPECT_GT(meter_.get_max_unit_time(now_ + 60ms), 600us);
}

TEST_F(Meter, OverdueStepCountsBeforeItEnds) {
  run_steps(10, 100ms);
  meter_.start_step(now_, kChunks);
  EXPECT_NEAR(meter_.estimate_partial_work(now_ + 50ms), 50, 1);
  EXPECT_GT(meter_.get_recent_unit_time(now_ + 2s), 5ms);
  EXPECT_LT(meter_.get_recent_unit_time(now_ + 2s), 10ms);
}

TEST_F(Meter, QueuedStepsThatEndTogetherGiveTheirMeanSpeed) {
  run_steps(2, 100ms);
  for (int index = 0; index < 300; ++index) {
    for (int step = 0; step < 2; ++step) meter_.start_step(now_, kChunks);
    now_ += 200ms;
    for (int step = 0; step < 2; ++step) meter_.finish_step(now_);
  }
  EXPECT_NEAR(meter_.get_base_unit_time() / 1ms, 1, 0.05);
}

TEST_F(Meter, StatedSpeedNeedsNoWarmUpAndEmptyStepsMeasureNothing) {
  run_steps(1, 100ms);
  meter_.start_step(now_, {});
  meter_.finish_step(now_ += 1s);
  EXPECT_EQ(meter_.get_base_unit_time(), policy::kAssumedUnitTime);
  meter_ = DeviceMeter({}, 1ms);
  run_steps(1, 300ms);
  EXPECT_GT(meter_.get_recent_unit_time(now_), 2ms);
}

}  // namespace
}  // namespace kvhandoff::agent
