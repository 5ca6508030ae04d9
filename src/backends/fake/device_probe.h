#pragma once

#include "backends/fake/compute_device.h"
#include "backends/fake/decode_stepper.h"
#include "backends/fake/fake_model.h"
#include "kvhandoff/agent/agent.h"
#include "library/net/random.h"

namespace kvhandoff::model {

/// Runs dummy prefill steps on an idle decode worker. Fallbacks are rare, so nothing else shows its
/// agent that other programs have taken the device.
class DeviceProbe {
 public:
  DeviceProbe(Runtime& runtime, ComputeDevice& device, const ModelOptions& model,
              const DecodeStepper& stepper, agent::Agent& agent)
      : device_(device),
        stepper_(stepper),
        prefill_share_(model.get_prefill_share()),
        agent_(agent),
        chunk_{.end_token = std::min(kMaxTokenCount,
                                     static_cast<std::size_t>(kMaxTime / model.get_token_time()))},
        device_time_(model.get_prefill_time(chunk_.end_token * model.kv_bytes_per_token)),
        timer_(runtime.create_timer()) {
    if (device_time_ < kMinTime) return;
    // Workers that share CPUs must not all probe their devices at the same moment.
    schedule_step(Duration(net::generate_random<std::uint32_t>(runtime)) % kInterval);
  }

  /// Does nothing while the last step runs.
  void submit_step() {
    if (std::exchange(is_running_, true)) return;
    agent_.start_prefill_step({&chunk_, 1});
    const Task on_done = [this] {
      is_running_ = false;
      agent_.finish_prefill_step();
    };
    // Local prefill starts streams, so the step includes the time that their decode steps will
    // take.
    const double share = stepper_.is_running() ? 1 : prefill_share_;
    device_.submit(
        std::chrono::round<Duration>(device_time_ / share), [] {}, on_done);
  }

 private:
  static constexpr Duration kInterval = std::chrono::seconds(1);
  static constexpr std::size_t kMaxTokenCount = 128;
  /// A thread that has slept gets the CPU at once, so a shorter step would not reveal contention.
  static constexpr Duration kMinTime = std::chrono::milliseconds(5);
  static constexpr Duration kMaxTime = std::chrono::milliseconds(15);

  void schedule_step(Duration delay) {
    timer_->start(delay, [this] {
      if (agent_.get_queue_time() == Duration::zero()) submit_step();
      schedule_step(kInterval);
    });
  }

  ComputeDevice& device_;
  const DecodeStepper& stepper_;
  double prefill_share_;
  agent::Agent& agent_;
  /// It names no request.
  agent::PrefillChunk chunk_;
  Duration device_time_;
  std::unique_ptr<Timer> timer_;
  bool is_running_ = false;
};

}  // namespace kvhandoff::model
