#pragma once

#include <boost/container/small_vector.hpp>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "kvhandoff/fleet_watcher.h"
#include "kvhandoff/liveness.pb.h"

namespace kvhandoff::liveness {

/// One tracker's latest `proto::PodReport` on a pod.
struct StoredReport {
  proto::PodReport::State state = proto::PodReport::JOINING;
  bool is_decode_pod = false;
  Incarnation incarnation = 0;
  Incarnation voted_through = 0;
  Incarnation min_leased_incarnation = 0;
  /// How many connections to the tracker had ended when it arrived.
  std::uint64_t disconnect_count = 0;
  std::string host;
  std::string fingerprint;
  std::string evidence;
  std::vector<RankStatus> ranks;
};

/// Combines the trackers' pod reports into verdicts and leases. It has no I/O and no clock.
///
/// A tracker's restart makes every watcher apply several reports for each pod, and a machine runs
/// many watchers. So a report costs one lookup, and updates its entry in place.
class FleetView {
 public:
  /// Unless `fingerprint` is empty, pods with another one are incompatible.
  explicit FleetView(std::size_t tracker_count, std::string fingerprint = "")
      : trackers_(tracker_count), fingerprint_(std::move(fingerprint)) {}

  /// Throws std::invalid_argument, and changes nothing, if `report` has a malformed address, or
  /// refers to ranks that the present connection has not reported.
  void apply_report(std::size_t tracker_index, const proto::PodReport& report);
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
  /// last call. After `discard_statuses`, its cost does not grow with the fleet.
  bool update_leases(TimePoint now);
  /// As of the last `update_leases`. The result has no ranks if `pod` is not listed.
  [[nodiscard]] PodStatus compute_status(const std::string& pod) const;
  /// The same for every listed pod, sorted by name.
  [[nodiscard]] std::vector<PodStatus> compute_statuses() const;

  /// The pods on which any tracker reports.
  [[nodiscard]] std::size_t get_pod_count() const { return pods_.size(); }

  /// Returns the statuses that differ from those that it has returned before. After a call with
  /// `follows_only_verdicts`, a status counts as unchanged while its verdict is.
  [[nodiscard]] std::vector<PodStatus> take_changes(bool follows_only_verdicts = false);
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
    std::uint64_t disconnect_count = 0;
    /// Some reports may have come on a connection that has ended.
    bool has_unconfirmed_reports = false;
    std::optional<TimePoint> lease_request_time;
    /// Whether the lease was valid at the last `update_leases`.
    bool is_counted = false;

    [[nodiscard]] bool has_answered(TimePoint now, Duration max_age) const {
      return lease_request_time && now - *lease_request_time < max_age;
    }
  };
  struct Pod {
    /// By tracker index. At least one is set.
    boost::container::small_vector<std::optional<StoredReport>, 3> reports;
    /// That of its entry in `statuses_`.
    std::optional<Verdict> taken_verdict{};
  };
  using Pods = std::unordered_map<std::string, Pod>;
  struct Tally;

  /// Empty if `pod` is not listed.
  [[nodiscard]] std::optional<Tally> count_reports(const Pod& pod) const;

  void remove_report(Pods::iterator pod, std::size_t tracker_index);
  void remove_unconfirmed_reports(std::size_t tracker_index);
  void mark_stale(const Pods::value_type& entry);
  [[nodiscard]] std::set<std::string> list_reported_pods() const;
  [[nodiscard]] bool is_compatible(const StoredReport& report) const {
    return fingerprint_.empty() || report.fingerprint == fingerprint_;
  }

  std::vector<TrackerState> trackers_;
  std::string fingerprint_;
  Pods pods_;
  std::map<std::string, PodStatus> statuses_;
  /// The pods whose status the next `take_changes` computes again, unless it computes all.
  std::set<std::string> stale_pods_;
  bool are_all_pods_stale_ = true;
  bool follows_only_verdicts_ = false;
  bool has_changed_ = false;
};

}  // namespace kvhandoff::liveness
