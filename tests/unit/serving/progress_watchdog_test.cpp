#include "serving/progress_watchdog.h"

#include <gtest/gtest.h>

#include "simulation/world/world.h"

namespace kvhandoff::serving {
namespace {

using namespace std::chrono_literals;

class ProgressWatchdogTest : public testing::Test {
 protected:
  void run_steps(int step_count, Duration step_time) {
    for (int index = 0; index < step_count; ++index) {
      world_.run_for(step_time);
      watchdog_.record_step();
    }
  }

  simulation::World world_;
  int stall_count_ = 0;
  ProgressWatchdog watchdog_{world_.start_process("rank"), 500ms, 5, [this] { ++stall_count_; }};
};

TEST_F(ProgressWatchdogTest, ReportsTooFewStepsUntilTheyAreFastEnoughAgain) {
  watchdog_.set_has_work(true);
  run_steps(50, 99ms);
  EXPECT_EQ(stall_count_, 0);
  run_steps(10, 140ms);
  EXPECT_EQ(stall_count_, 2);
  EXPECT_TRUE(watchdog_.is_stalled());
  run_steps(5, 5ms);
  EXPECT_FALSE(watchdog_.is_stalled());
}

TEST_F(ProgressWatchdogTest, DoesNotCountTimeWithoutWork) {
  for (int index = 0; index < 10; ++index) {
    watchdog_.set_has_work(true);
    run_steps(1, 400ms);
    watchdog_.set_has_work(false);
    world_.run_for(1s);
  }
  EXPECT_EQ(stall_count_, 0);
}

}  // namespace
}  // namespace kvhandoff::serving
