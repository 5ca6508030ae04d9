#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "library/net/silence_timer.h"

namespace kvhandoff::transfer {

/// Counts the engine's progress reports. Any thread increments it.
using ProgressCounter = std::atomic<std::uint64_t>;

/// Detects an engine that has work and makes no progress, as behind a hung device. Heartbeats and
/// data probes still pass then, so only the source itself can tell. It runs no timer while the
/// engine is idle. See journal/engine-progress.md.
class ProgressMonitor {
 public:
  /// `on_change` runs when `is_stalled` changes.
  ProgressMonitor(Runtime& runtime, Duration timeout, std::function<void(bool)> on_change);

  /// Each `add_work` has one `remove_work`.
  void add_work();
  void remove_work();
  /// Also restarts the timeout.
  void set_timeout(Duration timeout);

  /// Whether the present work has waited for `timeout` without progress.
  [[nodiscard]] bool is_work_overdue() const;
  /// Stays true for `timeout` after overdue work was removed, unless there is progress. Consumers
  /// cancel the work of a stalled engine, which is no sign that it has recovered.
  [[nodiscard]] bool is_stalled() const { return is_stalled_ && !has_new_progress(); }
  /// Thread-safe.
  [[nodiscard]] const std::shared_ptr<ProgressCounter>& get_counter() const { return counter_; }

 private:
  [[nodiscard]] bool has_new_progress() const { return *counter_ != checked_count_; }
  void restart_timeout();
  void check_progress(Duration idle_time);
  void set_stalled(bool is_stalled);

  Duration timeout_;
  std::function<void(bool)> on_change_;
  const std::shared_ptr<ProgressCounter> counter_ = std::make_shared<ProgressCounter>(0);
  std::uint64_t checked_count_ = 0;
  std::size_t work_count_ = 0;
  bool is_stalled_ = false;
  net::SilenceTimer timer_;
};

}  // namespace kvhandoff::transfer
