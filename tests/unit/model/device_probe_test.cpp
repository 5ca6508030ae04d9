#include "backends/fake/device_probe.h"

#include <gtest/gtest.h>

#include "simulation/world/world.h"

namespace kvhandoff::model {
namespace {

using namespace std::chrono_literals;

TEST(DeviceProbe, MeasuresTheSameSpeedAtAnyPhaseOfTheDecodeSteps) {
  const ModelOptions model{.prefill_us_per_token = 110, .decode_step_us = kFullSizeDecodeStepUs};
  const policy::UnitTime unit_time = model.get_token_time() / model.get_prefill_share();
  for (Duration phase{}; phase < kDecodeStepInterval; phase += 5ms) {
    simulation::World world;
    simulation::Process& process = world.start_process("engine");
    const std::unique_ptr<ComputeDevice> device = create_timed_device(process);
    agent::DecodeAgent agent(process, {{.listen_address = {}, .initial_unit_time = unit_time}});
    DecodeStepper stepper(process, *device, model.get_decode_step_time(), [] { return true; });
    const DeviceProbe probe(process, *device, model, stepper, agent, /*samples_speed=*/true);
    world.run_for(phase);
    stepper.start_steps();
    world.run_for(20s);
    // Admission adds a margin of a quarter.
    EXPECT_NEAR(agent.get_admission_unit_time() / unit_time, 1.25, 0.35) << phase / 1ms << " ms";
  }
}

}  // namespace
}  // namespace kvhandoff::model
