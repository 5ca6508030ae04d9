#pragma once

#include <memory>
#include <utility>

#include "kvhandoff/runtime.h"

namespace kvhandoff::serving {

/// Detects work that is pending but makes almost no progress, as behind a hung or starved device.
/// Heartbeats and data probes still pass then, so only the rank itself can tell. See
/// journal/hung-compute.md.
class ProgressWatchdog {
 public:
  /// `on_stall` runs after each `timeout` in which fewer than `min_step_count` steps ended.
  ProgressWatchdog(Runtime& runtime, Duration timeout, int min_step_count, Task on_stall)
      : timer_(runtime.create_timer()),
        timeout_(timeout),
        min_step_count_(min_step_count),
        on_stall_(std::move(on_stall)) {}

  /// Call it whenever work may have been added or removed.
  void set_has_work(bool has_work) {
    if (std::exchange(has_work_, has_work) != has_work) clear_stall();
  }

  void record_step() {
    if (++step_count_ >= min_step_count_) clear_stall();
  }

  [[nodiscard]] bool is_stalled() const { return is_stalled_; }

 private:
  void clear_stall() {
    is_stalled_ = false;
    has_work_ ? start_timer() : timer_->cancel();
  }

  void start_timer() {
    step_count_ = 0;
    timer_->start(timeout_, [this] {
      is_stalled_ = true;
      start_timer();
      on_stall_();
    });
  }

  std::unique_ptr<Timer> timer_;
  Duration timeout_;
  int min_step_count_;
  Task on_stall_;
  int step_count_ = 0;
  bool has_work_ = false;
  bool is_stalled_ = false;
};

}  // namespace kvhandoff::serving
