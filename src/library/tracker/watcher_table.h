#pragma once

#include <boost/container/flat_set.hpp>
#include <list>
#include <map>
#include <optional>
#include <set>
#include <unordered_map>

#include "kvhandoff/liveness.pb.h"
#include "library/net/server.h"
#include "library/tracker/report_feed.h"

namespace kvhandoff::tracker {

/// A tracker's watchers. It sends them pod reports, and tells routers which consumers exist. Every
/// `now` is observed time.
class WatcherTable {
 public:
  /// `pods` outlives the table.
  WatcherTable(Runtime& runtime, const ReportFeed::Pods& pods) : runtime_(runtime), pods_(pods) {}

  /// Queues a snapshot on `channel`, which stays valid until `remove_watcher`.
  void add_watcher(net::ConnectionId connection_id, net::Channel& channel,
                   const proto::ClientMessage::Watch& watch);
  /// Ignores a connection that is not a watcher's.
  void remove_watcher(net::ConnectionId connection_id);
  /// Queues every report that must precede the lease, and returns the lease with the counts that
  /// the watcher needs for its readiness. Routers list the watcher's advertisement, if any, unless
  /// `renew` withdraws it or `is_refused`.
  [[nodiscard]] proto::TrackerMessage::Lease renew_lease(TimePoint now,
                                                         net::ConnectionId connection_id,
                                                         const proto::ClientMessage::Renew& renew,
                                                         bool is_refused);
  /// The watchers, other than trackers, that have renewed in time.
  [[nodiscard]] std::size_t count_live_watchers(TimePoint now) const;
  /// Stops listing the consumers that have not renewed in time.
  void remove_silent_listings(TimePoint now);

  /// Sends the present reports of `pod_names`. One that ends a lease or has a vote precedes every
  /// later lease. The others only add or keep a grant, so they may wait for a shared batch.
  void publish_reports(const std::set<std::string>& pod_names);
  /// For a report that differs only in its incarnation. Another tracker's restart changes that of
  /// every pod, so these reports have a bounded rate.
  void publish_incarnation(const std::string& pod_name);
  /// Sends the present reports of `pod_names` to the routers.
  void publish_signals(const std::set<std::string>& pod_names);
  /// Asks the watchers that renewed last, other than trackers, to renew again.
  void ping_watchers(TimePoint now);

 private:
  struct Watcher {
    net::ConnectionId connection_id;
    net::Channel* channel;
    ReportFeed* feed;
    bool is_router;
    bool is_tracker;
    std::string fingerprint;
    std::optional<proto::Consumer> advertisement{};
    bool is_listed = false;
    TimePoint last_renewal_time{};
    /// The routers that have confirmed `advertisement`.
    boost::container::flat_set<net::ConnectionId> confirmed_router_ids{};

    [[nodiscard]] bool is_live(TimePoint now) const;
  };
  using Watchers = std::list<Watcher>;

  [[nodiscard]] Watchers& get_list(bool is_tracker) { return is_tracker ? trackers_ : watchers_; }
  [[nodiscard]] bool can_defer_report(const std::string& pod_name) const;
  void schedule_batch();
  void publish_batch();
  void publish_next_incarnations();
  void set_listed(Watcher& consumer, bool is_listed);
  void record_confirmation(TimePoint now, net::ConnectionId router_id,
                           const proto::Consumer& consumer);
  [[nodiscard]] proto::TrackerMessage::Lease count_routers(TimePoint now,
                                                           const Watcher& consumer) const;

  Runtime& runtime_;
  const ReportFeed::Pods& pods_;
  std::map<ReportFeed::Format, ReportFeed> feeds_;
  /// Both are sorted by `last_renewal_time`.
  Watchers watchers_;
  Watchers trackers_;
  std::unordered_map<net::ConnectionId, Watchers::iterator> watchers_by_id_;
  /// The watchers with an advertisement, by its name.
  std::multimap<std::string, Watcher*> consumers_;
  std::map<net::ConnectionId, const Watcher*> confirming_routers_;
  /// All feeds get these at the same time, so no router learns of a grant long before a consumer.
  /// They are in the order of their first changes, and the set has the same names.
  std::vector<std::string> deferred_pods_;
  std::set<std::string> deferred_names_;
  bool is_batch_scheduled_ = false;
  TimePoint next_batch_time_;
  std::unique_ptr<Timer> batch_timer_ = runtime_.create_timer();
  std::set<std::string> reincarnated_pods_;
  bool is_pacing_incarnations_ = false;
  std::unique_ptr<Timer> incarnation_timer_ = runtime_.create_timer();
};

}  // namespace kvhandoff::tracker
