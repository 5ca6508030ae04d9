#include "agent/step_meter.h"

#include <gtest/gtest.h>

namespace kvhandoff::agent {
namespace {

using namespace std::chrono_literals;

/// An engine that states no step interval, as vLLM.
class StepMeterTest : public testing::Test {
 protected:
  void run_steps(Duration interval, std::size_t stream_count) {
    for (int index = 0; index < 50; ++index) meter_.record_step(now_ += interval, stream_count);
  }
  Duration estimate_idle_interval() {
    meter_.record_idle();
    return meter_.estimate_time(now_ += 1min, 1);
  }

  StepMeter meter_{Duration{}};
  TimePoint now_;
};

TEST_F(StepMeterTest, IdleEstimateIsTheShortestSustainedInterval) {
  run_steps(100ms, 1);
  EXPECT_EQ(estimate_idle_interval(), 100ms);
  run_steps(40ms, 3);
  EXPECT_EQ(estimate_idle_interval(), 40ms);
}

TEST_F(StepMeterTest, SlowdownCountsOnlyWhileItLasts) {
  run_steps(20ms, 1);
  run_steps(200ms, 1);
  EXPECT_GT(meter_.estimate_time(now_, 1), 150ms);
  EXPECT_EQ(estimate_idle_interval(), 20ms);
}

TEST_F(StepMeterTest, LargeBatchSaysNothingOfTheIdleEngine) {
  run_steps(200ms, 100);
  EXPECT_EQ(estimate_idle_interval(), 0ms);
}

}  // namespace
}  // namespace kvhandoff::agent
