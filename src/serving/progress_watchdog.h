#pragma once

#include <memory>
#include <utility>

#include "kvhandoff/runtime.h"

namespace kvhandoff::serving {

/// Detects work that is pending but makes no progress, as behind a hung device. Heartbeats and data
/// probes still pass then, so only the rank itself can tell. See journal/hung-compute.md.
class ProgressWatchdog {
 public:
  /// `on_stall` runs after each `timeout` without progress.
  ProgressWatchdog(Runtime& runtime, Duration timeout, Task on_stall)
      : timer_(runtime.create_timer()), timeout_(timeout), on_stall_(std::move(on_stall)) {}

  /// Call it whenever work may have been added or removed.
  void set_has_work(bool has_work) {
    if (std::exchange(has_work_, has_work) != has_work) record_progress();
  }

  void record_progress() {
    is_stalled_ = false;
    has_work_ ? start_timer() : timer_->cancel();
  }

  [[nodiscard]] bool is_stalled() const { return is_stalled_; }

 private:
  void start_timer() {
    timer_->start(timeout_, [this] {
      is_stalled_ = true;
      start_timer();
      on_stall_();
    });
  }

  std::unique_ptr<Timer> timer_;
  Duration timeout_;
  Task on_stall_;
  bool has_work_ = false;
  bool is_stalled_ = false;
};

}  // namespace kvhandoff::serving
