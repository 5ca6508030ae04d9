// Decides when to abandon a read or its connection. No I/O and no clock.
#pragma once

#include <optional>

#include "kvhandoff/types.h"

namespace kvhandoff::transfer {

/// The hard bound of one read. It runs on real time and never pauses.
class StallClock {
 public:
  /// Does nothing if the clock is running.
  void start(TimePoint now);
  void record_progress(TimePoint now);

  /// Nothing before the clock starts.
  [[nodiscard]] std::optional<TimePoint> get_last_progress() const { return last_progress_; }
  /// Includes the interval that is still open at `now`.
  [[nodiscard]] Duration get_longest_stall(TimePoint now) const;

 private:
  std::optional<TimePoint> last_progress_;
  Duration longest_stall_{};
};

/// The fast path of one connection. It runs on observed time, so a pause of the consumer itself
/// does not count as silence.
class LinkMonitor {
 public:
  struct Assessment {
    /// Nothing arrived for the silence timeout, or announced payload did not.
    bool is_silent = false;
    /// The silence has just reached half the timeout, so the trackers can start to probe.
    bool has_become_late = false;
    bool needs_ping = false;
    /// In bytes per second. Set when the link was the bottleneck for a whole measurement window.
    std::optional<double> saturated_rate;
  };

  explicit LinkMonitor(Duration silence_timeout) : silence_timeout_(silence_timeout) {}

  /// The connection has a read again after it had none.
  void start_waiting(TimePoint now);
  void record_input(TimePoint now);
  /// The reader had deliberately waited for `awaited_bytes`, so those are no sign that it is slow.
  void record_payload(std::size_t byte_count, std::size_t awaited_bytes);
  /// `has_backlog` says whether the source has published bytes that have not arrived.
  [[nodiscard]] Assessment assess(TimePoint now, bool has_backlog);

 private:
  Duration silence_timeout_;
  TimePoint last_input_time_;
  /// The last time at which payload arrived or none was due.
  TimePoint last_delivery_time_;
  TimePoint last_ping_time_;
  bool is_late_ = false;
  TimePoint window_start_;
  std::size_t window_bytes_ = 0;
  std::size_t window_backlogged_bytes_ = 0;
};

/// Whether recomputing would clearly finish before `remaining_bytes` arrive at `bytes_per_second`.
[[nodiscard]] bool is_transfer_slower(std::size_t remaining_bytes, double bytes_per_second,
                                      Duration recompute_time);

}  // namespace kvhandoff::transfer
