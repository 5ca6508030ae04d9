#include "backends/fake/decode_stepper.h"

#include <algorithm>
#include <utility>

#include "backends/fake/fake_model.h"

namespace kvhandoff::model {
namespace {

/// Later steps make up for a delay of at most this long.
constexpr Duration kMaxRecoveredDelay = std::chrono::milliseconds(500);
constexpr int kAveragedStepCount = 20;
constexpr Duration kIdleStepInterval = std::chrono::milliseconds(500);

}  // namespace

DecodeStepper::DecodeStepper(Runtime& runtime, ComputeDevice& device, Duration step_time,
                             std::function<bool()> on_step)
    : runtime_(runtime),
      device_(device),
      step_time_(step_time),
      mean_step_time_(step_time),
      on_step_(std::move(on_step)),
      timer_(runtime.create_timer()) {}

void DecodeStepper::start_steps() {
  if (std::exchange(is_running_, true)) return;
  schedule_step(runtime_.get_time() + kDecodeStepInterval - step_time_);
}

Duration DecodeStepper::get_min_gap() const {
  return (kDecodeStepInterval - step_time_) / 4;
}

Duration DecodeStepper::get_min_step_interval() const {
  return std::ranges::min(last_step_times_) + get_min_gap();
}

// Steps keep a fixed phase, so that a late one does not delay all that follow. Those that run late
// still leave a gap between them, so that reads and local prefill never starve.
void DecodeStepper::schedule_step(TimePoint start_time) {
  const TimePoint now = runtime_.get_time();
  const TimePoint due_time = std::max(start_time, now + get_min_gap());
  timer_->start(due_time - now, [this, start_time, due_time] {
    if (step_time_ == Duration::zero()) return finish_step(start_time, due_time);
    device_.submit_step(step_time_, [=, this] { finish_step(start_time, due_time); });
  });
}

void DecodeStepper::finish_step(TimePoint start_time, TimePoint due_time) {
  const TimePoint now = runtime_.get_time();
  mean_step_time_ += (now - due_time - mean_step_time_) / kAveragedStepCount;
  std::shift_right(last_step_times_.begin(), last_step_times_.end(), 1);
  last_step_times_.front() = now - due_time;
  is_running_ = on_step_();
  if (is_running_) {
    schedule_step(std::max(start_time + kDecodeStepInterval, now - kMaxRecoveredDelay));
  } else if (get_min_step_interval() > kDecodeStepInterval) {
    timer_->start(kIdleStepInterval, [this] { start_steps(); });
  }
}

}  // namespace kvhandoff::model
