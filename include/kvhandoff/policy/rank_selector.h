// Placement: the choice of the prefill ranks for each request.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "kvhandoff/event.h"
#include "kvhandoff/fleet_watcher.h"

namespace kvhandoff::policy {

/// The ranks of one pod that prefill a request.
struct Placement {
  struct Rank {
    std::uint32_t rank = 0;
    Address data_address;
    std::string service_address;
  };

  FailureDomain domain;
  Incarnation incarnation = 0;
  /// One for each stripe, in the order of increasing rank, as `Ticket::merge` requires.
  std::vector<Rank> ranks;
  /// The expected time until all of `ranks` can start.
  Duration queue_wait{};
};

enum class HandoffOutcome {
  /// The state arrived.
  kDelivered,
  /// The consumer gave up on the pod, because it failed, stalled or was too slow.
  kAbandoned,
  /// The request was refused or cancelled, or its consumer was lost. It is no evidence of the pod.
  kCancelled,
};

/// The ranks of draining and incompatible pods are neither usable nor lost.
struct RankCounts {
  std::size_t usable = 0;
  /// Dead, quarantined, degraded, stalled, overdue or disconnected.
  std::size_t lost = 0;
};

using HandoffId = std::uint64_t;

/// Selects the ranks that can start soonest, among the pods that the trackers call healthy.
/// It skips a rank that is stalled or whose heartbeat is overdue.
///
/// It also times each handoff against its prediction. A pod whose handoffs are persistently later
/// than those of its peers is *degraded*: it gets only trial handoffs, and returns to its full
/// share as they arrive on time. Pods up to twice as slow as their peers are not degraded, and
/// neither are pods that are all slow together. At most half of the healthy pods become degraded.
///
/// It does no I/O and reads no clock, and `now` never decreases. One thread at a time uses it.
class RankSelector {
 public:
  /// `on_event` receives `pod_degraded` and `pod_restored`, and must not call the selector.
  explicit RankSelector(std::uint64_t seed, EventSink on_event = ignore_event);
  ~RankSelector();

  /// Takes each `FleetCallbacks::on_pod`. A restarted pod starts without evidence against it. A pod
  /// whose processes fail again soon after a readmission returns degraded.
  void update_pod(TimePoint now, const PodStatus& status);
  /// Takes each `FleetCallbacks::on_backlogs`. Without reports, a rank's backlog is the work that
  /// this selector has given it.
  void update_backlogs(TimePoint now, const std::string& pod, std::span<const Duration> backlogs);

  /// Returns as many ranks of one pod as it has, up to `max_rank_count`, or nothing if no pod is
  /// usable. `prefill_time` is the request's time on one typical rank. `excluded_host` names a host
  /// that must not be chosen, such as one that has just failed this request. It reserves nothing.
  [[nodiscard]] std::optional<Placement> select_ranks(TimePoint now, Duration prefill_time,
                                                      std::size_t max_rank_count,
                                                      std::string_view excluded_host = {});
  /// Adds `prefill_time`, divided among its ranks, to the queues of `placement`, and starts timing.
  [[nodiscard]] HandoffId start_handoff(TimePoint now, const Placement& placement,
                                        Duration prefill_time);
  /// Optional, for a router that learns the outcome long after the prefill. It takes the handoff
  /// off its ranks' queues and stops its timing. Throws as `finish_handoff` does.
  void finish_prefill(TimePoint now, HandoffId handoff_id);
  /// Call it once for each handoff. Throws std::invalid_argument if `handoff_id` is not open.
  void finish_handoff(TimePoint now, HandoffId handoff_id, HandoffOutcome outcome);

  /// It takes constant time.
  [[nodiscard]] RankCounts get_rank_counts() const;
  /// Sorted by pod name.
  [[nodiscard]] std::vector<FailureDomain> get_degraded_domains() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace kvhandoff::policy
