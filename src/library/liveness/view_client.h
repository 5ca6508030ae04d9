#pragma once

#include <map>
#include <memory>
#include <vector>

#include "kvhandoff/fleet_watcher.h"
#include "library/liveness/fleet_view.h"
#include "library/net/periodic_timer.h"

namespace kvhandoff::liveness {

/// Keeps a `FleetView` current through a connection to each tracker, and notifies subscribers.
class ViewClient {
 public:
  /// Receives each status whose verdict differs from the one before.
  using VerdictHandler = std::function<void(const PodStatus&)>;

  ViewClient(Runtime& runtime, FleetWatcherOptions options, Duration renew_interval,
             VerdictHandler on_verdict);
  ~ViewClient();

  [[nodiscard]] FleetWatcher::Subscription subscribe(FleetCallbacks callbacks);
  void report_pod(const std::string& pod);
  void set_advertised(bool is_advertised) { is_advertised_ = is_advertised; }
  [[nodiscard]] const std::string& get_registration_error() const { return registration_error_; }
  [[nodiscard]] const FleetView& get_view() const { return view_; }
  [[nodiscard]] std::vector<PodStatus> get_pods() const;

 private:
  class TrackerClient;

  void poll_trackers();
  void publish_changes();
  void publish_backlogs(const proto::TrackerMessage::Lease& lease);
  /// Counts one tracker more or less among those that list `consumer`.
  void update_listing(const ConsumerInfo& consumer, bool is_listed);
  template <typename Callback, typename... Arguments>
  void notify_subscribers(Callback FleetCallbacks::*callback, const Arguments&... arguments);

  Runtime& runtime_;
  FleetWatcherOptions options_;
  VerdictHandler on_verdict_;
  FleetView view_;
  bool is_advertised_ = true;
  std::string registration_error_;
  std::map<std::string, Verdict> last_verdicts_;
  std::map<ConsumerInfo, std::size_t> listing_counts_;
  std::vector<std::weak_ptr<FleetCallbacks>> subscribers_;
  std::vector<std::unique_ptr<TrackerClient>> clients_;
  net::PeriodicTimer renew_timer_;
};

/// Returns an event that describes `status`.
[[nodiscard]] Event create_status_event(std::string_view name, TimePoint now,
                                        const PodStatus& status);

}  // namespace kvhandoff::liveness
