// Decides when to abandon a read or its connection. No I/O and no clock.
#pragma once

#include <array>
#include <optional>

#include "kvhandoff/types.h"

namespace kvhandoff::transfer {

/// The hard bound of one read. It runs on real time from the start of the read, and never pauses.
class StallClock {
 public:
  StallClock() = default;
  explicit StallClock(TimePoint start_time) : last_progress_(start_time) {}

  /// Ignores a `time` before the last progress.
  void record_progress(TimePoint time);

  [[nodiscard]] TimePoint get_last_progress() const { return last_progress_; }
  /// Includes the interval that is still open at `now`.
  [[nodiscard]] Duration get_longest_stall(TimePoint now) const;

 private:
  TimePoint last_progress_;
  Duration longest_stall_{};
};

/// The fast path of one connection. It runs on observed time, so a pause of the consumer itself
/// does not count as silence.
class LinkMonitor {
 public:
  /// Describes the interval since the previous assessment.
  struct Assessment {
    Duration elapsed_time{};
    /// For how long nothing has arrived, or announced payload has not.
    Duration silence{};
    /// `silence` has just reached half the timeout, so the trackers can start to probe.
    bool has_become_late = false;
    bool needs_ping = false;
    /// The silence that is new since the previous assessment, once it is too long for a round trip.
    Duration unresponsive_time{};
    std::size_t payload_bytes = 0;
    /// Over the last few assessments.
    double recent_bytes_per_second = 0;
    /// The natural logarithm of the factor by which that rate has lately grown in a second, or 0.
    double growth_exponent = 0;
    /// Payload waited in the socket. Page faults or a busy thread on this side would slow local
    /// prefill just as much as they slow the transfer.
    bool is_consumer_bottleneck = false;
  };

  explicit LinkMonitor(Duration silence_timeout) : silence_timeout_(silence_timeout) {}

  /// The connection has a read again after it had none.
  void start_waiting(TimePoint now);
  /// The reader had deliberately waited for `awaited_bytes`, so those are no sign that it is slow.
  void record_payload(std::size_t byte_count, std::size_t awaited_bytes);
  /// `input_silence` is the time since any input. `has_backlog` says whether the source has
  /// published bytes that have not arrived, and `awaits_engine` whether some read has none.
  [[nodiscard]] Assessment assess(TimePoint now, Duration input_silence, bool has_backlog,
                                  bool awaits_engine);

 private:
  struct Interval {
    Duration elapsed_time{};
    std::size_t payload_bytes = 0;
  };

  void measure_rate(Assessment& link);

  Duration silence_timeout_;
  TimePoint last_assessment_time_;
  TimePoint last_ping_time_;
  /// The last time at which payload arrived or none was due.
  TimePoint last_delivery_time_;
  Duration last_silence_{};
  std::size_t payload_bytes_ = 0;
  std::size_t backlogged_bytes_ = 0;
  /// The newest first.
  std::array<Interval, 8> recent_intervals_{};
};

/// Decides whether one read is slower than recomputing its state.
///
/// It sums the time that the read loses to the link, compared with the rate at which transfer and
/// recomputation would tie. A slow period lasts while that sum is positive. So one retransmission
/// timeout or TCP's slow start is made up for, while a slow link or repeated pauses accumulate.
/// Time spent waiting for a responsive engine is not lost. See journal/slow-transfers.md.
class SlowReadDetector {
 public:
  struct Sample {
    /// The connection is being opened, or published bytes of this read have not arrived.
    bool awaits_link = false;
    /// What recomputing the bytes that arrived for this read in the interval would take.
    Duration gained_time{};
    /// What the link has to carry before this read ends, its share of other reads included.
    std::size_t remaining_bytes = 0;
  };

  void add_sample(const LinkMonitor::Assessment& link, const Sample& sample);
  /// Nothing outside a slow period, and at its very start.
  [[nodiscard]] std::optional<Duration> get_remaining_time() const { return remaining_time_; }
  /// Whether the evidence has lasted about `silence_timeout`, and recomputing would clearly finish
  /// first. One long `silence` alone is left to the silence timeout, which also suspects the pod.
  [[nodiscard]] bool is_slower(Duration recompute_time, Duration silence,
                               Duration silence_timeout) const;

 private:
  Duration lost_time_{};
  /// The part of the slow period in which the link was the bottleneck.
  Duration blocked_time_{};
  /// The connection's payload in the slow period. Old parts of both decay.
  Duration window_time_{};
  std::size_t window_bytes_ = 0;
  std::optional<Duration> remaining_time_;
};

}  // namespace kvhandoff::transfer
