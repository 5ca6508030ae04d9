#pragma once

#include <functional>
#include <memory>
#include <utility>

#include "kvhandoff/runtime.h"
#include "library/net/observed_clock.h"

namespace kvhandoff::net {

/// Measures the time since the last input on an `ObservedClock`, so that a pause of this process
/// does not count as a peer's silence. While started, it passes that time to `on_check` at every
/// `check_interval`. `on_check` may stop or destroy the timer.
class SilenceTimer {
 public:
  using CheckHandler = std::function<void(Duration silence)>;

  SilenceTimer(Runtime& runtime, Duration check_interval, CheckHandler on_check)
      : runtime_(runtime),
        check_interval_(check_interval),
        on_check_(std::move(on_check)),
        clock_(check_interval),
        timer_(runtime.create_timer()) {}
  SilenceTimer(const SilenceTimer&) = delete;
  SilenceTimer& operator=(const SilenceTimer&) = delete;

  /// Starts with a silence of zero. Does nothing if it is already started.
  void start() {
    if (std::exchange(is_started_, true)) return;
    record_input();
    schedule_check();
  }

  void stop() {
    if (std::exchange(is_started_, false)) timer_->cancel();
  }

  void record_input() { last_input_time_ = clock_.advance(runtime_.get_time()); }

  [[nodiscard]] Duration get_silence() const { return get_observed_time() - last_input_time_; }
  [[nodiscard]] TimePoint get_observed_time() const { return clock_.get_time(runtime_.get_time()); }

 private:
  void schedule_check() {
    timer_->start(check_interval_, [this] {
      schedule_check();
      const CheckHandler on_check = on_check_;
      on_check(clock_.advance(runtime_.get_time()) - last_input_time_);
    });
  }

  Runtime& runtime_;
  Duration check_interval_;
  CheckHandler on_check_;
  ObservedClock clock_;
  std::unique_ptr<Timer> timer_;
  TimePoint last_input_time_;
  bool is_started_ = false;
};

}  // namespace kvhandoff::net
