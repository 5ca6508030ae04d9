#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>

#include "kvhandoff/liveness.pb.h"
#include "library/net/server.h"
#include "library/tracker/pod_record.h"

namespace kvhandoff::tracker {

/// The pod reports for all watchers that need them in one format. Each change is encoded once into
/// a log, in which every subscriber has an offset. A sweep then writes the log to a few subscribers
/// in each turn of the event loop, so the tracker keeps reading heartbeats. See
/// journal/tracker-scaling.md.
class ReportFeed {
 public:
  using Pods = std::map<std::string, PodRecord>;

  struct Format {
    /// For prefill ranks, which are many and have no first token at stake: the reports omit what a
    /// `Loader` does not read, the log omits changes that cannot affect a lease, and sweeps take a
    /// bounded share of the tracker's time.
    bool is_background = false;
    /// False for routers, which also get the listings of consumers.
    bool omits_signals = false;
    bool has_decode_pods = false;
    bool may_compress = false;

    /// Sorts the formats whose watchers act on a verdict first to the front.
    auto operator<=>(const Format&) const = default;
  };

  /// `pods` outlives the feed.
  ReportFeed(Runtime& runtime, const Pods& pods, Format format);

  /// Queues a snapshot on `channel`, which stays valid until `remove_subscriber`.
  void add_subscriber(net::ConnectionId connection_id, net::Channel& channel);
  void remove_subscriber(net::ConnectionId connection_id) { subscribers_.erase(connection_id); }
  /// Queues the part of the log that the subscriber has not got yet. Returns whether there was any.
  bool queue_changes(net::ConnectionId connection_id);

  /// Adds the reports of `pod_names` that have changed to the log.
  void update_reports(std::span<const std::string> pod_names);
  /// Adds `message` to the log, but not to later snapshots. It starts no sweep.
  void add_message(const proto::TrackerMessage& message);
  /// Does nothing if the log is empty.
  void schedule_sweep();

  [[nodiscard]] std::size_t get_subscriber_count() const { return subscribers_.size(); }
  /// Whether the last report of `pod_name` in the log grants a lease.
  [[nodiscard]] bool has_granted_lease(const std::string& pod_name) const;

 private:
  struct Subscriber {
    net::Channel* channel;
    /// Counted from the first byte that the log ever had.
    std::size_t log_offset;
  };
  struct Report {
    /// A serialized `TrackerMessage`.
    std::string message;
    /// A serialized `PodReport` with only the ranks. Empty while some subscribers lack the report.
    std::string ranks;
    bool grants_lease = false;
    Incarnation incarnation = 0;
  };

  [[nodiscard]] static bool is_irrelevant_to_leases(proto::TrackerMessage message,
                                                    const Report& previous);
  /// Returns the message for the log. It is empty if the subscribers need none.
  [[nodiscard]] std::string update_report(const PodRecord& pod, Report& report);
  [[nodiscard]] std::size_t get_log_end() const { return log_begin_ + log_.size(); }
  bool queue_changes(Subscriber& subscriber);
  /// Every subscriber below `first_id` has the log up to `sweep_offset`.
  void continue_sweep(net::ConnectionId first_id, std::size_t sweep_offset);

  Runtime& runtime_;
  const Pods& pods_;
  Format format_;
  /// The state at the end of the log, with the changes that the log omits.
  std::map<std::string, Report> reports_;
  /// The frames of `reports_`, until they change.
  std::optional<std::string> snapshot_;
  /// The frames from the offset `log_begin_` on. No subscriber has a lower offset.
  std::string log_;
  std::size_t log_begin_ = 0;
  std::map<net::ConnectionId, Subscriber> subscribers_;
  bool is_sweep_scheduled_ = false;
  TimePoint next_sweep_time_;
  std::unique_ptr<Timer> sweep_timer_ = runtime_.create_timer();
};

}  // namespace kvhandoff::tracker
