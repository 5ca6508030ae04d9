#pragma once

#include <utility>

#include "backends/fake/compute_device.h"
#include "backends/fake/decode_stepper.h"
#include "backends/fake/fake_model.h"
#include "kvhandoff/agent/decode_agent.h"
#include "library/net/random.h"

namespace kvhandoff::model {

/// Runs dummy prefill steps on an idle decode worker. Fallbacks are rare, so nothing else shows its
/// agent that other programs have taken the device.
class DeviceProbe {
 public:
  /// Without `samples_speed`, only `submit_step` runs a step.
  DeviceProbe(Runtime& runtime, ComputeDevice& device, const ModelOptions& model,
              const DecodeStepper& stepper, agent::DecodeAgent& agent, bool samples_speed)
      : runtime_(runtime),
        device_(device),
        stepper_(stepper),
        prefill_share_(model.get_prefill_share()),
        agent_(agent),
        chunk_{.end_token = std::min(kMaxTokenCount,
                                     static_cast<std::size_t>(kMaxTime / model.get_token_time()))},
        device_time_(model.get_prefill_time(chunk_.end_token * model.kv_bytes_per_token)),
        samples_speed_(samples_speed && device_time_ >= kMinTime),
        timer_(runtime.create_timer()) {
    if (!samples_speed_) return;
    // Workers that share CPUs must not all probe their devices at the same moment.
    schedule_step(Duration(net::generate_random<std::uint32_t>(runtime)) % kInterval);
  }

  /// Call it while loads are open. Their fallbacks need a recent sample of the device's speed.
  void refresh_sample() {
    if (samples_speed_ && runtime_.get_time() - end_time_ >= kMaxSampleAge && !is_running_ &&
        agent_.needs_speed_sample()) {
      probe_if_idle();
    }
  }

  /// Does nothing while the last step runs.
  void submit_step() {
    if (std::exchange(is_running_, true)) return;
    const Duration expected_time = policy::estimate_time(static_cast<double>(chunk_.end_token),
                                                         agent_.get_admission_unit_time());
    agent_.start_prefill_step({&chunk_, 1});
    const Task on_done = [this, expected_time, start_time = runtime_.get_time()] {
      is_running_ = false;
      end_time_ = runtime_.get_time();
      agent_.finish_prefill_step();
      repeat_if_unexpected(end_time_ - start_time, expected_time);
    };
    // Local prefill starts streams, so the step includes the time that their decode steps will
    // take.
    const double share = stepper_.is_running() ? 1 : prefill_share_;
    device_.submit(
        std::chrono::round<Duration>(device_time_ / share), [] {}, on_done);
  }

 private:
  static constexpr Duration kInterval = std::chrono::seconds(1);
  /// A probe takes twice as long if a decode step interrupts it. At multiples of the steps'
  /// interval, that would happen always or never. The golden section spreads the phases of any few
  /// probes.
  static constexpr Duration kPhaseShift = kDecodeStepInterval * 38 / 100;
  static constexpr Duration kMaxSampleAge = std::chrono::milliseconds(200);
  static constexpr int kMaxRepeatCount = 64;
  static constexpr std::size_t kMaxTokenCount = 128;
  /// A thread that has slept gets the CPU at once, so a shorter step would not reveal contention.
  static constexpr Duration kMinTime = std::chrono::milliseconds(5);
  static constexpr Duration kMaxTime = std::chrono::milliseconds(15);

  void probe_if_idle() {
    if (agent_.get_queue_time() == Duration::zero()) submit_step();
  }

  /// One sample hardly moves the agent's estimate, so a slowdown or its end needs several.
  void repeat_if_unexpected(Duration time, Duration expected_time) {
    const bool is_slower = time > 2 * expected_time;
    const bool has_recovered = time < 2 * device_time_ / prefill_share_ && 2 * time < expected_time;
    repeat_count_ = is_slower || has_recovered ? repeat_count_ + 1 : 0;
    if (repeat_count_ > kMaxRepeatCount) repeat_count_ = 0;
    if (repeat_count_ > 0 && samples_speed_) probe_if_idle();
  }

  void schedule_step(Duration delay) {
    timer_->start(delay, [this] {
      probe_if_idle();
      schedule_step(kInterval + kPhaseShift);
    });
  }

  Runtime& runtime_;
  ComputeDevice& device_;
  const DecodeStepper& stepper_;
  double prefill_share_;
  agent::DecodeAgent& agent_;
  /// It names no request.
  agent::PrefillChunk chunk_;
  Duration device_time_;
  bool samples_speed_;
  std::unique_ptr<Timer> timer_;
  bool is_running_ = false;
  /// That of the last step.
  TimePoint end_time_;
  int repeat_count_ = 0;
};

}  // namespace kvhandoff::model
