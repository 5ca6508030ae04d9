#include <gtest/gtest.h>

#include <vector>

#include "backends/fake/compute_device.h"
#include "simulation/world/virtual_device.h"
#include "simulation/world/world.h"

namespace kvhandoff::model {
namespace {

using namespace std::chrono_literals;
using Durations = std::vector<Duration>;

class TimedDeviceTest : public testing::Test {
 protected:
  Task create_end_recorder() {
    return [this] { end_times.push_back(world.get_time() - start_time); };
  }

  void submit_jobs(int job_count, Duration device_time) {
    for (int index = 0; index < job_count; ++index) {
      device->submit(
          device_time, [this] { ++kernel_count; }, create_end_recorder());
    }
  }

  void schedule_pause(Duration begin, Duration end) {
    world.schedule_task(begin, [this] { process.pause(); });
    world.schedule_task(end, [this] { process.resume(); });
  }

  simulation::World world;
  simulation::SharedCpus cpus;
  simulation::Process& process = world.start_process("engine");
  TimePoint start_time = world.get_time();
  std::unique_ptr<ComputeDevice> device = create_timed_device(process);
  Durations end_times;
  int kernel_count = 0;
};

TEST_F(TimedDeviceTest, RunsJobsInOrderAndSavesNoIdleTime) {
  submit_jobs(2, 100ms);
  world.schedule_task(500ms, [this] { submit_jobs(1, 100ms); });
  world.run_for(1s);
  EXPECT_EQ(end_times, (Durations{100ms, 200ms, 600ms}));
  EXPECT_EQ(kernel_count, 3);
}

TEST_F(TimedDeviceTest, TimerLatencyDoesNotAccumulate) {
  submit_jobs(3, 100ms);
  schedule_pause(99ms, 105ms);
  schedule_pause(199ms, 205ms);
  world.run_for(1s);
  EXPECT_EQ(end_times, (Durations{105ms, 205ms, 300ms}));
}

TEST_F(TimedDeviceTest, APausedProcessDoesNotCatchUp) {
  submit_jobs(3, 100ms);
  schedule_pause(50ms, 500ms);
  world.run_for(1s);
  EXPECT_EQ(end_times, (Durations{500ms, 590ms, 690ms}));
}

TEST_F(TimedDeviceTest, ADecodeStepDelaysRunningAndNewJobs) {
  submit_jobs(1, 100ms);
  for (const Duration delay : {30ms, 200ms}) {
    world.schedule_task(delay, [this] { device->submit_step(20ms, create_end_recorder()); });
  }
  world.schedule_task(210ms, [this] { submit_jobs(1, 100ms); });
  world.run_for(1s);
  EXPECT_EQ(end_times, (Durations{50ms, 120ms, 220ms, 320ms}));
}

TEST_F(TimedDeviceTest, AJobLastsAtLeastAsLongAsItsKernel) {
  process.get_node().host_conditions.min_kernel_time = 50ms;
  device = create_timed_device(
      process, std::make_unique<simulation::VirtualDevice>(world.get_network(), process, cpus));
  submit_jobs(1, 100ms);
  submit_jobs(1, 10ms);
  world.run_for(1s);
  EXPECT_EQ(end_times, (Durations{100ms, 150ms}));
  EXPECT_EQ(kernel_count, 2);
}

}  // namespace
}  // namespace kvhandoff::model
