#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <vector>

#include "kvhandoff/fleet_watcher.h"
#include "library/liveness/confirmation_state.h"
#include "library/liveness/fleet_view.h"
#include "library/liveness/quorum.h"
#include "library/liveness/tracker_groups.h"
#include "library/net/periodic_timer.h"

namespace kvhandoff::liveness {

/// Keeps a `FleetView` current through a connection to each tracker of one group, and notifies
/// subscribers.
class ViewClient {
 public:
  /// Receives each status whose verdict differs from the one before. It may be empty.
  using VerdictHandler = std::function<void(const PodStatus&)>;
  enum class Owner { kWatcher, kTracker };

  struct Group {
    std::size_t index;
    std::size_t count;

    [[nodiscard]] bool has_member(std::string_view name) const {
      return select_group(name, count) == index;
    }
  };

  /// `options.trackers` are those of `group`.
  ViewClient(Runtime& runtime, FleetWatcherOptions options, Owner owner, Group group,
             VerdictHandler on_verdict);
  ~ViewClient();

  /// These five implement the functions of `FleetWatcher` with the same names.
  [[nodiscard]] FleetWatcher::Subscription subscribe(
      std::shared_ptr<const FleetCallbacks> callbacks);
  void report_pod(const std::string& pod);
  void set_advertised(bool is_advertised);
  [[nodiscard]] bool is_registered() const {
    return confirmation_.is_confirmed() && get_registration_error().empty();
  }
  [[nodiscard]] const std::string& get_registration_error() const {
    return errors_.get_error().description();
  }

  /// The listed pods of this group, sorted by name.
  [[nodiscard]] std::vector<PodStatus> get_pods() const;
  [[nodiscard]] const FleetView& get_view() const { return view_; }
  /// Returns the result of `read` on the view. Unlike the rest of this class, it is thread-safe.
  template <typename Function>
  [[nodiscard]] auto read_view(const Function& read) const {
    const std::lock_guard lock(view_mutex_);
    return read(view_);
  }
  [[nodiscard]] const std::vector<Address>& get_trackers() const { return options_.trackers; }
  /// For a tracker: the highest number of live watchers that a majority of the trackers has.
  [[nodiscard]] std::size_t get_watcher_count() const;

 private:
  class Client;
  struct Subscriber {
    std::shared_ptr<const FleetCallbacks> callbacks;
    /// Changes only on the runtime's thread, so no callback runs once it is false.
    bool is_active = true;
  };

  template <typename Function, typename... Arguments>
  auto update_view(Function update, Arguments&&... arguments) {
    const std::lock_guard lock(view_mutex_);
    return (view_.*update)(std::forward<Arguments>(arguments)...);
  }

  [[nodiscard]] bool should_defer_reconnects();
  void poll_trackers();
  void publish_changes();
  void publish_verdict(const PodStatus& status);
  /// Whether a subscriber follows the status of every pod. None does in a rank or a decode worker.
  [[nodiscard]] bool needs_statuses() const;
  [[nodiscard]] bool needs_backlogs() const;
  void publish_backlogs(const proto::TrackerMessage::Lease& lease);
  /// Moves the consumers that every subscriber can use from `consumers` to `renew`.
  void confirm_consumers(std::set<ConsumerInfo>& consumers, proto::ClientMessage::Renew& renew);
  void update_confirmation(std::size_t tracker_index, const proto::TrackerMessage::Lease& lease);
  /// Counts one listing of `consumer` more or less.
  void update_listing(const ConsumerInfo& consumer, bool is_listed);
  template <typename Callback, typename... Arguments>
  void notify_subscribers(Callback FleetCallbacks::*callback, const Arguments&... arguments);

  Runtime& runtime_;
  FleetWatcherOptions options_;
  Group group_;
  proto::ClientMessage::Watch watch_;
  VerdictHandler on_verdict_;
  /// Only the runtime's thread changes `view_`, so it reads without this mutex.
  mutable std::mutex view_mutex_;
  FleetView view_;
  RegistrationErrors errors_;
  ConfirmationState confirmation_;
  bool is_advertised_ = true;
  std::map<std::string, Verdict> last_verdicts_;
  /// Over all connections and `unconfirmed_consumers_`.
  std::map<ConsumerInfo, std::size_t> listing_counts_;
  /// The listings of connections that have ended. The loss of a tracker says nothing about a
  /// consumer, so they stay until some tracker's list is complete.
  std::vector<ConsumerInfo> unconfirmed_consumers_;
  std::vector<std::shared_ptr<Subscriber>> subscribers_;
  std::vector<std::unique_ptr<Client>> clients_;
  std::size_t renewal_count_ = 0;
  std::optional<std::size_t> reconnect_phase_;
  net::PeriodicTimer renew_timer_;
};

/// Returns an event that describes `status`.
[[nodiscard]] Event create_status_event(std::string_view name, TimePoint now,
                                        const PodStatus& status);

}  // namespace kvhandoff::liveness
