#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "kvhandoff/fleet_watcher.h"
#include "kvhandoff/liveness.pb.h"

namespace kvhandoff::liveness {

/// Combines the trackers' pod reports into verdicts and leases. It has no I/O and no clock.
class FleetView {
 public:
  /// Unless `fingerprint` is empty, pods with another one are incompatible.
  explicit FleetView(std::size_t tracker_count, std::string fingerprint = "")
      : trackers_(tracker_count), fingerprint_(std::move(fingerprint)) {}

  /// Throws std::invalid_argument, and changes nothing, if `report` has a malformed address, or
  /// refers to ranks that the present connection has not reported.
  void apply_report(std::size_t tracker_index, proto::PodReport report);
  /// The tracker answered a request that was sent at `request_time`.
  void renew_lease(std::size_t tracker_index, TimePoint request_time);
  /// The connection ended, which revokes no lease. The tracker's reports count until the lease
  /// expires, or until the snapshot of the next connection has replaced them.
  void record_disconnect(std::size_t tracker_index);
  /// After `record_disconnect`, makes the tracker's reports stop counting at once.
  void revoke_lease(std::size_t tracker_index) {
    trackers_[tracker_index].lease_request_time.reset();
  }

  /// Brings the leases up to `now`, and returns whether any status may have changed since the
  /// last call. Its cost does not grow with the fleet.
  bool update_leases(TimePoint now);
  /// As of the last `update_leases`. The result has no ranks if `pod` is not listed.
  [[nodiscard]] PodStatus compute_status(const std::string& pod) const;
  /// The same for every listed pod, sorted by name.
  [[nodiscard]] std::vector<PodStatus> compute_statuses() const;

  /// Returns the statuses that differ from those that it has returned before.
  [[nodiscard]] std::vector<PodStatus> take_changes();
  /// The latest status that `take_changes` has returned for each listed pod.
  [[nodiscard]] const std::map<std::string, PodStatus>& get_statuses() const { return statuses_; }
  /// Empties `get_statuses`. Until the next `take_changes`, the view records no changed pod.
  void discard_statuses();

  /// These two do not depend on `update_leases`, so they are right even just after a pause.
  [[nodiscard]] bool has_lease(TimePoint now, const std::string& pod,
                               std::optional<Incarnation> incarnation) const;
  /// Whether a majority answered requests that were sent within `max_age`.
  [[nodiscard]] bool has_quorum(TimePoint now, Duration max_age) const;

 private:
  struct TrackerState {
    std::map<std::string, proto::PodReport> reports;
    /// The pods whose reports came on a connection that has ended.
    std::set<std::string> unconfirmed_pods;
    std::optional<TimePoint> lease_request_time;
    /// Whether the lease was valid at the last `update_leases`.
    bool is_counted = false;

    [[nodiscard]] bool has_answered(TimePoint now, Duration max_age) const {
      return lease_request_time && now - *lease_request_time < max_age;
    }
    [[nodiscard]] const proto::PodReport* find_report(const std::string& pod) const;
  };

  void remove_unconfirmed_reports(TrackerState& tracker);
  void mark_stale(const std::string& pod);
  [[nodiscard]] std::set<std::string> list_reported_pods() const;
  [[nodiscard]] bool is_compatible(const proto::PodReport& report) const {
    return fingerprint_.empty() || report.fingerprint() == fingerprint_;
  }

  std::vector<TrackerState> trackers_;
  std::string fingerprint_;
  std::map<std::string, PodStatus> statuses_;
  /// The pods whose status the next `take_changes` computes again, unless it computes all.
  std::set<std::string> stale_pods_;
  bool are_all_pods_stale_ = true;
  bool has_changed_ = false;
};

}  // namespace kvhandoff::liveness
