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
  kUnknown,      ///< No majority holds an opinion: the pod starts, has left, or trackers are lost.
  kHealthy,      ///< A majority vouches for the pod.
  kDraining,     ///< Healthy, but it takes no new work.
  kQuarantined,  ///< Its data path failed. Loads that progress may finish.
  kDead,         ///< A majority voted against its latest incarnation.
};

/// The name in lower case without the prefix, such as "dead".
[[nodiscard]] std::string_view to_string(Verdict verdict);

struct RankStatus {
  Address data_address;
  std::string service_address;
  /// False only while its heartbeat connection is closed.
  bool connected = false;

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

  bool operator==(const PodStatus&) const = default;
};

/// A decode worker, as it advertises itself to routers.
struct ConsumerInfo {
  std::string name;
  std::string service_address;

  auto operator<=>(const ConsumerInfo&) const = default;
};

struct FleetWatcherOptions {
  /// Every tracker of the fleet, each once. Majorities are counted over this list.
  std::vector<Address> trackers;
  std::string secret;
  /// If set, routers learn of this process.
  std::optional<ConsumerInfo> advertisement;
  /// Also receive the consumers and the ranks' backlogs.
  bool is_router = false;
  EventSink on_event = ignore_event;
};

/// Any member may be empty. They run on the runtime's thread.
struct FleetCallbacks {
  /// A pod's status changed. A pod that the trackers forgot is reported once more, without ranks.
  std::function<void(const PodStatus&)> on_pod;
  /// Routers only. The wait that each rank of `pod` reported within about the last 250 ms.
  std::function<void(const std::string& pod, std::span<const Duration> backlogs)> on_backlogs;
  /// Routers only. A consumer appeared, or no tracker lists it any more.
  std::function<void(const ConsumerInfo&, bool is_listed)> on_consumer;
};

/// Keeps a leased view of the fleet. Thread-safe. Do not destroy it inside one of its callbacks.
class FleetWatcher {
 public:
  /// Ends a subscription when it is destroyed.
  using Subscription = std::shared_ptr<void>;

  /// Throws std::invalid_argument if `options.trackers` is empty or repeats an address.
  FleetWatcher(Runtime& runtime, FleetWatcherOptions options);
  ~FleetWatcher();

  /// Reports changes from now on.
  [[nodiscard]] Subscription subscribe(FleetCallbacks callbacks);
  /// Every pod that a connected tracker lists, sorted by name.
  [[nodiscard]] std::vector<PodStatus> get_pods() const;
  /// One entry of `get_pods`, without copying the others. Empty if no tracker lists `pod`.
  [[nodiscard]] std::optional<PodStatus> find_pod(const std::string& pod) const;
  /// `kUnknown` if unlisted. A verdict is for display and routing; a transfer needs a lease.
  [[nodiscard]] Verdict get_verdict(const std::string& pod) const;
  /// Whether a majority vouched for `incarnation` of `pod` in replies to requests that were sent
  /// within the last 1.5 s. Without `incarnation`, it checks the latest one.
  [[nodiscard]] bool has_lease(const std::string& pod,
                               std::optional<Incarnation> incarnation = std::nullopt) const;
  /// Whether a majority of the trackers answered recently.
  [[nodiscard]] bool has_quorum() const;
  /// Asks the trackers to probe `pod` and the other pods on its host.
  void report_pod(const std::string& pod);

 private:
  class Impl;
  Runtime& runtime_;
  std::unique_ptr<Impl> impl_;
};

}  // namespace kvhandoff
