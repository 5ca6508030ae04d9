#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "kvhandoff/runtime.h"
#include "library/net/observed_clock.h"
#include "library/net/periodic_timer.h"

namespace kvhandoff::net {

/// Measures the time since the last input on an `ObservedClock`, so that a pause of this process
/// does not count as a peer's silence. The owner calls `measure_silence` at every `check_interval`.
class SilenceClock {
 public:
  explicit SilenceClock(Duration check_interval) : clock_(check_interval) {}

  void record_input(TimePoint now) { last_input_time_ = clock_.advance(now); }
  [[nodiscard]] Duration measure_silence(TimePoint now) {
    return clock_.advance(now) - last_input_time_;
  }
  /// These two do not count as a check.
  [[nodiscard]] Duration get_silence(TimePoint now) const {
    return get_observed_time(now) - last_input_time_;
  }
  [[nodiscard]] TimePoint get_observed_time(TimePoint now) const { return clock_.get_time(now); }

 private:
  ObservedClock clock_;
  TimePoint last_input_time_;
};

/// A `SilenceClock` with a timer of its own. While started, it passes the silence to `on_check` at
/// every `check_interval`. `on_check` may stop or destroy the timer. The checks are aligned as the
/// runs of a `PeriodicTimer` are, so all of them share a wake-up. See journal/engine-turn-cost.md.
class SilenceTimer {
 public:
  using CheckHandler = std::function<void(Duration silence)>;

  /// Up to `counted_pause` of each pause of this process does count as silence.
  SilenceTimer(Runtime& runtime, Duration check_interval, CheckHandler on_check,
               Duration counted_pause = {})
      : runtime_(runtime),
        check_interval_(check_interval),
        on_check_(std::move(on_check)),
        clock_(check_interval + counted_pause / 2),
        timer_(runtime.create_timer()) {}
  SilenceTimer(const SilenceTimer&) = delete;
  SilenceTimer& operator=(const SilenceTimer&) = delete;

  /// Starts with a silence of zero. Does nothing if it is already started.
  void start() {
    if (std::exchange(is_started_, true)) return;
    record_input();
    schedule_check(runtime_.get_time());
  }

  /// Adds a check at the moment when the silence reaches each of `timeouts`. If the last input
  /// followed a check, as a pong does, the owner would otherwise notice it a whole interval late.
  void set_timeouts(std::vector<Duration> timeouts) { timeouts_ = std::move(timeouts); }

  void stop() {
    if (std::exchange(is_started_, false)) timer_->cancel();
  }

  void record_input() { clock_.record_input(runtime_.get_time()); }

  [[nodiscard]] Duration get_silence() const { return clock_.get_silence(runtime_.get_time()); }
  [[nodiscard]] TimePoint get_observed_time() const {
    return clock_.get_observed_time(runtime_.get_time());
  }
  /// How late the latest check began.
  [[nodiscard]] Duration get_delay() const { return delay_; }

 private:
  void schedule_check(TimePoint now) {
    const Duration silence = clock_.get_silence(now);
    Duration delay = get_time_until_tick(now, check_interval_);
    for (const Duration timeout : timeouts_) {
      if (timeout > silence) delay = std::min(delay, timeout - silence);
    }
    timer_->start(delay, [this, due_time = now + delay] {
      const TimePoint check_time = runtime_.get_time();
      delay_ = check_time - due_time;
      const Duration measured_silence = clock_.measure_silence(check_time);
      schedule_check(check_time);
      const CheckHandler on_check = on_check_;
      on_check(measured_silence);
    });
  }

  Runtime& runtime_;
  Duration check_interval_;
  std::vector<Duration> timeouts_;
  CheckHandler on_check_;
  SilenceClock clock_;
  std::unique_ptr<Timer> timer_;
  Duration delay_{};
  bool is_started_ = false;
};

}  // namespace kvhandoff::net
