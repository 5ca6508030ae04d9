#pragma once

#include <array>

#include "backends/fake/compute_device.h"

namespace kvhandoff::model {

/// Runs a decode step on the device every kDecodeStepInterval. Local prefill gets only the time in
/// between.
class DecodeStepper {
 public:
  /// `on_step` runs after each step, and returns whether a stream is still running.
  DecodeStepper(Runtime& runtime, ComputeDevice& device, Duration step_time,
                std::function<bool()> on_step);

  /// Does nothing if steps are running.
  void start_steps();
  [[nodiscard]] bool is_running() const { return is_running_; }
  /// The recent mean time from a step's due start to its end.
  [[nodiscard]] Duration get_mean_step_time() const { return mean_step_time_; }
  /// The interval that the fastest of the last steps allows. While it exceeds kDecodeStepInterval,
  /// steps without streams keep it up to date.
  [[nodiscard]] Duration get_min_step_interval() const;

 private:
  [[nodiscard]] Duration get_min_gap() const;
  void schedule_step(TimePoint start_time);
  void finish_step(TimePoint start_time, TimePoint due_time);

  Runtime& runtime_;
  ComputeDevice& device_;
  Duration step_time_;
  Duration mean_step_time_;
  /// From the due start to the end, the latest first.
  std::array<Duration, 4> last_step_times_{};
  std::function<bool()> on_step_;
  std::unique_ptr<Timer> timer_;
  bool is_running_ = false;
};

}  // namespace kvhandoff::model
