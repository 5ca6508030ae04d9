// Combines the trackers' opinions into verdicts and leases. No I/O and no clock.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "kvhandoff/fleet_watcher.h"
#include "kvhandoff/liveness.pb.h"

namespace kvhandoff::liveness {

class FleetView {
 public:
  explicit FleetView(std::size_t tracker_count) : trackers_(tracker_count) {}

  /// Throws std::invalid_argument, and changes nothing, if `opinion` has a malformed address.
  void apply_opinion(std::size_t tracker_index, const proto::Opinion& opinion);
  /// The tracker answered a request that was sent at `request_time`.
  void renew_lease(std::size_t tracker_index, TimePoint request_time);
  /// The connection ended. The next one starts with a snapshot.
  void clear_tracker(std::size_t tracker_index);

  /// Brings the statuses up to `now`, and returns those that changed.
  [[nodiscard]] std::vector<PodStatus> update_statuses(TimePoint now);
  [[nodiscard]] const std::map<std::string, PodStatus>& get_statuses() const { return statuses_; }
  /// Null if no tracker lists `pod`. Valid until the next `update_statuses`.
  [[nodiscard]] const PodStatus* find_status(const std::string& pod) const;

  /// These two do not depend on `update_statuses`, so they are right even just after a pause.
  [[nodiscard]] bool has_lease(TimePoint now, const std::string& pod,
                               std::optional<Incarnation> incarnation) const;
  /// Whether a majority answered requests that were sent within `max_age`.
  [[nodiscard]] bool has_quorum(TimePoint now, Duration max_age) const;

 private:
  struct TrackerState {
    std::map<std::string, proto::Opinion> opinions;
    std::optional<TimePoint> lease_request_time;
    /// As of the last `update_statuses`.
    bool is_counted = false;

    [[nodiscard]] bool has_answered(TimePoint now, Duration max_age) const {
      return lease_request_time && now - *lease_request_time < max_age;
    }
  };

  [[nodiscard]] std::vector<const proto::Opinion*> get_leased_opinions(
      TimePoint now, const std::string& pod) const;
  [[nodiscard]] PodStatus compute_status(TimePoint now, const std::string& pod) const;
  void invalidate_pods(const TrackerState& tracker);

  std::vector<TrackerState> trackers_;
  std::map<std::string, PodStatus> statuses_;
  std::set<std::string> stale_pods_;
};

}  // namespace kvhandoff::liveness
