#pragma once

#include <map>
#include <optional>
#include <set>

#include "kvhandoff/liveness.pb.h"
#include "library/net/server.h"
#include "library/tracker/pod_record.h"

namespace kvhandoff::tracker {

/// A tracker's watchers. It sends them pod reports, and tells routers which consumers exist. Every
/// `now` is observed time.
class WatcherTable {
 public:
  using Pods = std::map<std::string, PodRecord>;

  /// `pods` outlives the table.
  WatcherTable(Runtime& runtime, const Pods& pods) : runtime_(runtime), pods_(pods) {}

  /// Queues a snapshot on `channel`, which stays valid until `remove_watcher`.
  void add_watcher(net::ConnectionId connection_id, net::Channel& channel,
                   const proto::ClientMessage::Watch& watch);
  /// Ignores a connection that is not a watcher's.
  void remove_watcher(net::ConnectionId connection_id);
  /// Routers list the watcher's advertisement, if any, unless `renew` withdraws it or `is_refused`.
  void record_renewal(TimePoint now, net::ConnectionId connection_id,
                      const proto::ClientMessage::Renew& renew, bool is_refused);
  /// Sets the counts in `lease` that the watcher needs for its readiness.
  void add_counts(TimePoint now, net::ConnectionId connection_id,
                  proto::TrackerMessage::Lease& lease) const;
  /// The watchers, other than trackers, that have renewed in time.
  [[nodiscard]] std::size_t count_live_watchers(TimePoint now) const;
  /// Stops listing the consumers that have not renewed in time.
  void remove_silent_listings(TimePoint now);

  /// Sends the present report of `pod` to every watcher, or only to routers.
  void publish_report(const std::string& pod, bool is_for_routers_only);
  /// Asks the watchers that renewed last, other than trackers, to renew again.
  void ping_watchers(TimePoint now);

 private:
  struct Watcher {
    net::Channel* channel;
    bool is_router;
    bool is_tracker;
    bool watches_decode_pods;
    std::string fingerprint;
    std::optional<proto::Consumer> advertisement{};
    bool is_listed = false;
    TimePoint last_renewal_time{};
    /// The routers that have confirmed `advertisement`.
    std::set<net::ConnectionId> confirmed_router_ids{};

    [[nodiscard]] bool is_live(TimePoint now) const;
  };

  [[nodiscard]] proto::TrackerMessage create_report(const std::string& pod,
                                                    bool is_for_router) const;
  void set_listed(Watcher& consumer, bool is_listed);
  void record_confirmation(net::ConnectionId router_id, const proto::Consumer& consumer);
  void schedule_flush();

  Runtime& runtime_;
  const Pods& pods_;
  std::map<net::ConnectionId, Watcher> watchers_;
  /// The routers in `watchers_` that confirm consumers.
  std::set<net::ConnectionId> confirming_router_ids_;
  bool is_flush_pending_ = false;
  net::Lifetime lifetime_;
};

}  // namespace kvhandoff::tracker
