// A gateway's choice of prefill ranks, and its limit on their queues. No I/O and no clock.
#pragma once

#include <optional>
#include <random>
#include <span>
#include <vector>

#include "kvhandoff/fleet_watcher.h"
#include "kvhandoff/serving.pb.h"
#include "serving/costs.h"

namespace kvhandoff::serving {

/// Estimates each rank's backlog from its reports and from this gateway's own assignments, which
/// the reports do not show yet.
class RankPlacement {
 public:
  explicit RankPlacement(std::uint64_t seed) : random_(seed) {}

  void update_pod(TimePoint now, const PodStatus& status);
  void update_backlogs(TimePoint now, const std::string& pod_name,
                       std::span<const Duration> backlogs);

  /// Returns the ranks of one healthy pod that could start soonest: as many as the pod has, up to
  /// `max_rank_count`. Returns nothing if no pod is healthy.
  [[nodiscard]] std::optional<proto::Dispatch::Assignment> select_ranks(TimePoint now,
                                                                        std::size_t max_rank_count);
  /// Spreads `prefill_time` over the ranks of `assignment`. A negative time undoes that.
  void add_work(TimePoint now, const proto::Dispatch::Assignment& assignment,
                Duration prefill_time);
  /// Whether a known pod or rank is out of service, or has returned so recently that the queues
  /// that built up without it may remain.
  [[nodiscard]] bool is_degraded(TimePoint now) const;

 private:
  struct RankLoad {
    TimePoint reported_end;
    TimePoint assigned_end;
    TimePoint last_assignment_time;

    [[nodiscard]] bool is_stalled(TimePoint now) const {
      return reported_end - now >= kStalledBacklog / 2;
    }
    [[nodiscard]] TimePoint get_end(TimePoint now) const {
      return std::max({now, reported_end, assigned_end});
    }
  };

  struct Pod {
    PodStatus status;
    std::vector<RankLoad> loads;
  };

  struct Candidate {
    const Pod* pod = nullptr;
    std::size_t first_rank = 0;
    std::size_t rank_count = 0;
    TimePoint start_time = TimePoint::max();
  };

  /// Replaces `best` if some run of consecutive ranks of `pod` could start sooner.
  void improve_candidate(TimePoint now, const Pod& pod, std::size_t max_rank_count,
                         Candidate& best);
  [[nodiscard]] std::vector<Pod>::iterator find_pod(const std::string& pod_name);

  std::minstd_rand random_;
  /// Sorted by name.
  std::vector<Pod> pods_;
  TimePoint recovery_end_;
};

/// Lets a burst queue up to its deadlines, but keeps a standing queue short, so that under
/// sustained overload the accepted requests are still answered promptly.
class QueueGate {
 public:
  explicit QueueGate(Duration max_queue_wait) : max_queue_wait_(max_queue_wait) {}

  /// `queue_wait` is the shortest wait that any rank offers to a request that arrives now.
  [[nodiscard]] bool try_enter(TimePoint now, Duration queue_wait);
  /// A request that could not enter was refused. Until refusals end, the gate admits no burst, and
  /// it halves its limit unless a rank has been idle since.
  void record_refusal(TimePoint now);

 private:
  Duration max_queue_wait_;
  std::optional<TimePoint> overload_start_;
  TimePoint shedding_end_;
  Duration shedding_limit_{};
};

}  // namespace kvhandoff::serving
