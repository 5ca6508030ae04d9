#pragma once

#include <algorithm>
#include <optional>

#include "kvhandoff/types.h"
#include "library/timeouts.h"

namespace kvhandoff::tracker {

/// Tells a tracker whether the silence of the ranks may be a fault of its own network. It has no
/// I/O and no clock, and every `now` is observed time.
///
/// The tracker can receive while any rank sends heartbeats. When all ranks are silent, it needs a
/// majority of the trackers and a watcher too, because a majority of the trackers can be cut off
/// together. A tracker that no watcher reaches grants no lease, so nobody waits for its vote.
///
/// Input does not show that the tracker can send. So while it waits for a late rank, it also needs
/// a steady flow of round trips to other nodes.
class IsolationMonitor {
 public:
  explicit IsolationMonitor(Duration heartbeat_timeout)
      : max_quorum_age_(heartbeat_timeout / 2),
        min_isolation_(std::min(timeouts::kMinIsolation, max_quorum_age_)) {}

  void record_heartbeat(TimePoint now) { last_heartbeat_time_ = now; }
  /// Input from a watcher that is not a tracker.
  void record_watcher_input(TimePoint now) { last_watcher_time_ = now; }
  /// Whether a majority of the trackers answered requests that were sent within half of
  /// `heartbeat_timeout`.
  void record_tracker_quorum(TimePoint now, bool has_quorum) {
    has_quorum_ = has_quorum;
    if (has_quorum) last_quorum_time_ = now - max_quorum_age_;
  }

  /// Another node has answered a message that the tracker sent at `send_time` or later.
  void record_round_trip(TimePoint now, TimePoint send_time) {
    last_answered_time_ = std::max(last_answered_time_, send_time);
    last_round_trip_time_ = now;
  }
  /// Whether the heartbeat or the probe of some rank is late.
  void set_awaiting_rank(TimePoint now, bool is_awaiting_rank) {
    if (!is_awaiting_rank || !last_watcher_time_) return wait_start_time_.reset();
    if (!wait_start_time_) wait_start_time_ = now;
  }
  /// Whether the tracker will count as isolated soon unless a node answers it.
  [[nodiscard]] bool needs_round_trip(TimePoint now) const {
    return wait_start_time_ && last_round_trip_time_ < now;
  }
  /// Input alone does not show that the tracker can send. True if there never was a watcher.
  [[nodiscard]] bool has_round_trip_since(TimePoint time) const {
    return !last_watcher_time_ || last_answered_time_ >= time;
  }

  [[nodiscard]] Duration get_ping_interval() const { return min_isolation_ / 2; }
  /// How long the tracker has been isolated. Empty if it is connected.
  [[nodiscard]] std::optional<Duration> get_isolation(TimePoint now) const {
    const TimePoint peer_time =
        std::min(has_quorum_ ? now : last_quorum_time_, last_watcher_time_.value_or(TimePoint{}));
    const TimePoint input_time = std::max(last_heartbeat_time_, peer_time);
    const TimePoint output_time = std::max(wait_start_time_.value_or(now), last_round_trip_time_);
    const Duration isolation = now - std::min(input_time, output_time);
    return isolation > min_isolation_ ? std::optional(isolation) : std::nullopt;
  }
  /// Whether the tracker will count as isolated soon unless a watcher sends something. While all
  /// ranks are silent it always does, so that the gaps between answers exclude the round trip.
  [[nodiscard]] bool needs_watcher_input(TimePoint now) const {
    return now - get_last_input_time() > 2 * min_isolation_ / 3 ||
           now - last_heartbeat_time_ > min_isolation_;
  }
  [[nodiscard]] bool has_recent_input(TimePoint now) const {
    return now - get_last_input_time() <= min_isolation_;
  }
  /// Whether a rank or watcher has reached the tracker after `time`, or there never was a watcher.
  [[nodiscard]] bool has_input_since(TimePoint time) const {
    return !last_watcher_time_ || get_last_input_time() > time;
  }

 private:
  [[nodiscard]] TimePoint get_last_input_time() const {
    return std::max(last_heartbeat_time_, last_watcher_time_.value_or(TimePoint{}));
  }

  Duration max_quorum_age_;
  Duration min_isolation_;
  TimePoint last_heartbeat_time_;
  std::optional<TimePoint> last_watcher_time_;
  bool has_quorum_ = false;
  TimePoint last_quorum_time_;
  /// When the latest message that a node has answered was sent, and when the last answer arrived.
  TimePoint last_answered_time_;
  TimePoint last_round_trip_time_;
  /// Set while some rank is late.
  std::optional<TimePoint> wait_start_time_;
};

}  // namespace kvhandoff::tracker
