#pragma once

#include <memory>
#include <utility>

#include "kvhandoff/runtime.h"

namespace kvhandoff::net {

/// The time from `now` until the next multiple of `interval` on the machine's clock.
[[nodiscard]] inline Duration get_time_until_tick(TimePoint now, Duration interval) {
  return interval - now.time_since_epoch() % interval;
}

/// Runs a task at an interval while started. The task may stop or destroy the timer.
///
/// It fires at multiples of the interval on the machine's clock. So the processes of one machine
/// wake together, and a tracker reads their messages in one batch instead of waking for each. See
/// journal/idle-cost.md.
class PeriodicTimer {
 public:
  PeriodicTimer(Runtime& runtime, Duration interval, Task task)
      : runtime_(runtime),
        timer_(runtime.create_timer()),
        interval_(interval),
        task_(std::move(task)) {}
  PeriodicTimer(const PeriodicTimer&) = delete;
  PeriodicTimer& operator=(const PeriodicTimer&) = delete;

  /// Does nothing if it is already started.
  void start() {
    if (!std::exchange(is_started_, true)) schedule_task();
  }

  void stop() {
    if (std::exchange(is_started_, false)) timer_->cancel();
  }

  /// How late the latest run of the task began.
  [[nodiscard]] Duration get_delay() const { return delay_; }

 private:
  void schedule_task() {
    const TimePoint now = runtime_.get_time();
    const Duration wait = get_time_until_tick(now, interval_);
    timer_->start(wait, [this, due_time = now + wait] {
      delay_ = runtime_.get_time() - due_time;
      schedule_task();
      const Task task = task_;
      task();
    });
  }

  Runtime& runtime_;
  std::unique_ptr<Timer> timer_;
  Duration interval_;
  Task task_;
  Duration delay_{};
  bool is_started_ = false;
};

}  // namespace kvhandoff::net
