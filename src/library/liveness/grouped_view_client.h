#pragma once

#include <memory>
#include <vector>

#include "library/liveness/view_client.h"

namespace kvhandoff::liveness {

/// Has one `ViewClient` for each group of trackers.
class GroupedViewClient {
 public:
  GroupedViewClient(Runtime& runtime, const FleetWatcherOptions& options, ViewClient::Owner owner,
                    const ViewClient::VerdictHandler& on_verdict);

  /// These four implement the functions of `FleetWatcher` with the same names. The last two are
  /// thread-safe.
  [[nodiscard]] FleetWatcher::Subscription subscribe(FleetCallbacks callbacks);
  [[nodiscard]] std::vector<PodStatus> get_pods() const;
  [[nodiscard]] bool has_quorum(TimePoint now) const;
  [[nodiscard]] bool has_all_quorums(TimePoint now) const;

  [[nodiscard]] const std::vector<std::unique_ptr<ViewClient>>& get_groups() const {
    return groups_;
  }
  /// The client of the group that has the pod or consumer called `name`. Thread-safe.
  [[nodiscard]] ViewClient& get_group(std::string_view name) const;
  /// The client that has this watcher's advertisement and registration.
  [[nodiscard]] ViewClient& get_home_group() const { return get_group(name_); }
  /// Throws std::invalid_argument if no tracker has `tracker_group`.
  [[nodiscard]] const ViewClient& get_tracker_group(std::uint16_t tracker_group) const;

 private:
  /// That of the advertisement, if any.
  std::string name_;
  std::vector<std::unique_ptr<ViewClient>> groups_;
};

}  // namespace kvhandoff::liveness
