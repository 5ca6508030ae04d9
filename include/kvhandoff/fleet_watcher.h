// A consumer's or router's view of the trackers' verdicts.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "kvhandoff/event.h"
#include "kvhandoff/runtime.h"

namespace kvhandoff {

enum class Verdict {
  kUnknown,       ///< No majority agrees: the pod starts, or trackers are lost.
  kHealthy,       ///< A majority grants a lease on the pod.
  kDraining,      ///< Healthy, but it takes no new work.
  kQuarantined,   ///< It is silent, or its data path failed. Loads that progress may finish.
  kDead,          ///< A majority voted against its latest incarnation.
  kIncompatible,  ///< Its fingerprint differs from this watcher's, so it has no lease.
};

/// The name in lower case without the prefix, such as "dead".
[[nodiscard]] std::string_view to_string(Verdict verdict);

struct RankStatus {
  Address data_address;
  std::string service_address;
  /// False once its heartbeat connection has closed and it has exited or failed to reconnect.
  bool connected = false;
  /// Routers only. The rank reports that its engine has work and makes no progress.
  bool is_stalled = false;
  /// Routers only. A majority of the trackers has had no heartbeat for half of their
  /// `heartbeat_timeout`. It is an early signal and no verdict: a short pause also causes it.
  bool is_overdue = false;
  /// Random for each process. Unlike the incarnation, it changes only with a restart.
  std::uint64_t process_id = 0;

  bool operator==(const RankStatus&) const = default;
};

struct PodStatus {
  FailureDomain domain;
  Verdict verdict = Verdict::kUnknown;
  Incarnation incarnation = 0;
  /// A majority voted against every incarnation up to this one.
  Incarnation dead_through = 0;
  /// Why the pod is not healthy, as each tracker sees it.
  std::string evidence;
  std::vector<RankStatus> ranks;
  /// The `SourceOptions::fingerprint` of its ranks.
  std::string fingerprint{};
  /// The `SourceOptions::is_decode_pod` of its ranks.
  bool is_decode_pod = false;

  bool operator==(const PodStatus&) const = default;
};

/// A decode worker, as it advertises itself to routers.
struct ConsumerInfo {
  std::string name;
  std::string service_address;
  /// Its `FleetWatcherOptions::fingerprint`, which replaces this value in an advertisement.
  std::string fingerprint{};

  auto operator<=>(const ConsumerInfo&) const = default;
};

struct FleetWatcherOptions {
  /// Every tracker of the fleet, each once. Majorities are counted over this list, or within
  /// each `Address::tracker_group`.
  std::vector<Address> trackers;
  /// As `TrackerOptions::secret`.
  std::string secret;
  /// Identifies whatever defines the state or the output, such as the model and its KV layout.
  /// Pods with another value are `kIncompatible`, and consumers with another value are not listed.
  /// A watcher with an empty fingerprint sees every pod and consumer.
  std::string fingerprint{};
  /// If set, routers learn of this process.
  std::optional<ConsumerInfo> advertisement;
  /// Also receive the consumers and the ranks' backlogs.
  bool is_router = false;
  /// Also list decode pods, for a prefill instance that loads from them. Unless it has an
  /// `advertisement` or `is_router`, such a watcher is no consumer: trackers compare no node's
  /// fingerprint with its own, and it gets no `service_address` or `process_id`. No watcher with
  /// this option logs `view` events.
  bool watches_decode_pods = false;
  EventSink on_event = ignore_event;
};

/// Any member may be empty. They run on the runtime's thread.
struct FleetCallbacks {
  /// A pod's status changed. A pod that is no longer listed is reported once more, without ranks.
  /// A pod leaves the list at once after a drain, and 10 minutes after its death.
  std::function<void(const PodStatus&)> on_pod;
  /// Routers only. The wait that each rank of `pod` reported within about the last 250 ms.
  std::function<void(const std::string& pod, std::span<const Duration> backlogs)> on_backlogs;
  /// Routers only. A consumer appeared, or no tracker lists it any more because it has exited,
  /// has withdrawn its advertisement or has been silent for 1 s. Nothing changes while no tracker
  /// answers.
  std::function<void(const ConsumerInfo&, bool is_listed)> on_consumer;
  /// Routers only. Whether this router can send requests to a listed consumer. It is asked every
  /// 100 ms until it returns true, and the consumer's `is_registered` waits for that.
  std::function<bool(const ConsumerInfo&)> is_consumer_usable;
  /// The status of any pod may have changed. For a subscriber that follows a few pods with
  /// `find_pod`: when the trackers' leases end or resume, `on_pod` runs for the whole fleet.
  std::function<void()> on_change{};
};

/// Keeps a leased view of the fleet. Thread-safe. Do not destroy it inside one of its callbacks.
class FleetWatcher {
 public:
  /// Destroying it, on any thread, waits for a callback that is running and prevents further ones.
  /// It may outlive the watcher, but not the runtime.
  using Subscription = std::shared_ptr<void>;

  /// Throws std::invalid_argument if `options.trackers` is empty or repeats an address, or if
  /// `options.secret` is invalid.
  FleetWatcher(Runtime& runtime, FleetWatcherOptions options);
  ~FleetWatcher();

  /// Reports every listed pod and consumer before it returns, and each change from then on.
  [[nodiscard]] Subscription subscribe(FleetCallbacks callbacks);
  /// Every listed pod, sorted by name.
  [[nodiscard]] std::vector<PodStatus> get_pods() const;
  /// One entry of `get_pods`, without copying the others. Empty if `pod` is not listed.
  [[nodiscard]] std::optional<PodStatus> find_pod(const std::string& pod) const;
  /// `kUnknown` if unlisted. A verdict is for display and routing; a transfer needs a lease.
  [[nodiscard]] Verdict get_verdict(const std::string& pod) const;
  /// Whether a majority granted a lease on `incarnation` of `pod` in replies to requests that were
  /// sent within the last 1.5 s. Without `incarnation`, it checks the latest one.
  [[nodiscard]] bool has_lease(const std::string& pod,
                               std::optional<Incarnation> incarnation = std::nullopt) const;
  /// Whether a majority of the trackers, or of one of their groups, answered recently.
  [[nodiscard]] bool has_quorum() const;
  /// Whether a majority of every group did. Otherwise pods and consumers may be missing.
  [[nodiscard]] bool has_all_quorums() const;
  /// Whether a majority of the trackers has accepted this process and reports no registration
  /// error, and every router with `is_consumer_usable` has confirmed its advertisement, if any. A
  /// later loss of trackers or routers does not change it.
  [[nodiscard]] bool is_registered() const;
  /// Why this process can get no work: no peer has its fingerprint, or routers cannot reach its
  /// advertised address. Empty unless a majority of the trackers reports such a cause.
  [[nodiscard]] std::string get_registration_error() const;
  /// Withdraws `FleetWatcherOptions::advertisement`, for example while the engine is stalled, or
  /// restores it.
  void set_advertised(bool is_advertised);
  /// Asks the trackers to probe `pod` and the other pods on its host.
  void report_pod(const std::string& pod);

 private:
  class Impl;
  Runtime& runtime_;
  std::unique_ptr<Impl> impl_;
};

}  // namespace kvhandoff
