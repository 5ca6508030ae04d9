#pragma once

#include <algorithm>
#include <optional>

#include "kvhandoff/types.h"

namespace kvhandoff::tracker {

/// Tells a tracker whether the silence of the ranks may be a fault of its own network. It has no
/// I/O and no clock, and every `now` is observed time.
///
/// The tracker is connected while any rank sends heartbeats. When all ranks are silent, it needs a
/// majority of the trackers and a watcher too, because a majority of the trackers can be cut off
/// together. A fleet that never had a watcher needs only the majority.
class IsolationMonitor {
 public:
  explicit IsolationMonitor(Duration heartbeat_timeout) : min_isolation_(heartbeat_timeout / 2) {}

  void record_heartbeat(TimePoint now) { last_heartbeat_time_ = now; }
  /// Input from a watcher that is not a tracker.
  void record_watcher_input(TimePoint now) { last_watcher_time_ = now; }
  /// A majority of the trackers answered requests that were sent within `get_min_isolation()`.
  void record_tracker_quorum(TimePoint now) { last_quorum_time_ = now - min_isolation_; }

  [[nodiscard]] Duration get_min_isolation() const { return min_isolation_; }
  /// How long the tracker has been isolated. Empty if it is connected.
  [[nodiscard]] std::optional<Duration> get_isolation(TimePoint now) const {
    const TimePoint peer_time = std::min(last_quorum_time_, last_watcher_time_.value_or(now));
    const Duration isolation = now - std::max(last_heartbeat_time_, peer_time);
    return isolation > min_isolation_ ? std::optional(isolation) : std::nullopt;
  }
  /// Whether the tracker will count as isolated soon unless a watcher sends something.
  [[nodiscard]] bool needs_watcher_input(TimePoint now) const {
    return !has_input_since(now - 2 * min_isolation_ / 3);
  }
  /// Whether a rank or watcher has reached the tracker after `time`, or there never was a watcher.
  [[nodiscard]] bool has_input_since(TimePoint time) const {
    return !last_watcher_time_ || std::max(*last_watcher_time_, last_heartbeat_time_) > time;
  }

 private:
  Duration min_isolation_;
  TimePoint last_heartbeat_time_;
  std::optional<TimePoint> last_watcher_time_;
  TimePoint last_quorum_time_;
};

}  // namespace kvhandoff::tracker
