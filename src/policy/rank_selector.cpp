#include "kvhandoff/policy/rank_selector.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <unordered_map>
#include <utility>

#include "policy/handoff_baseline.h"
#include "policy/outlier_detector.h"

namespace kvhandoff::policy {
namespace {

/// An assignment this old is included in the rank's reports.
constexpr Duration kReportDelay = std::chrono::milliseconds(300);
/// The part of its fair share that a degraded pod gets, as trial handoffs.
constexpr double kTrialShare = 1.0 / 20;
/// Where requests are rare, a degraded pod gets a trial after this time, whatever its share.
constexpr Duration kMaxTrialInterval = std::chrono::seconds(8);

/// A pod that fails again this soon after a readmission passes probes, but not real work.
constexpr Duration kRelapseTime = std::chrono::seconds(3);

/// One rank's backlog, from its reports and from the assignments that they do not show yet.
struct RankQueue {
  TimePoint reported_end;
  TimePoint assigned_end;
  TimePoint last_assignment_time;

  [[nodiscard]] TimePoint get_end(TimePoint now) const {
    return std::max({now, reported_end, assigned_end});
  }
};

struct Pod {
  PodStatus status;
  std::vector<RankQueue> queues;
  OutlierDetector detector;
  /// The part of its fair share of requests that the pod may get. 1 means no limit.
  double share = 1;
  /// Set from a persistent result of `detector` until trials have raised `share` to 1 again.
  bool is_degraded = false;
  /// Handoffs that started earlier say nothing of the pod's present state.
  TimePoint evidence_start_time;
  /// When the same processes last returned from a verdict.
  std::optional<TimePoint> readmission_time;
  std::uint64_t last_selection_index = 0;
  TimePoint last_selection_time;

  [[nodiscard]] bool is_healthy() const { return status.verdict == Verdict::kHealthy; }
};

/// Consecutive ranks of one pod.
struct Candidate {
  const Pod* pod = nullptr;
  std::size_t first_rank = 0;
  std::size_t rank_count = 0;
  TimePoint start_time = TimePoint::max();
};

struct OpenHandoff {
  std::string pod;
  Incarnation incarnation = 0;
  std::vector<std::uint32_t> ranks;
  TimePoint start_time;
  Duration queue_wait;
  Duration prefill_time;
  /// Set by `finish_prefill`.
  std::optional<TimePoint> prefill_end_time{};

  [[nodiscard]] Duration get_stripe_time() const { return prefill_time / std::ssize(ranks); }
  [[nodiscard]] Duration get_predicted_time() const { return queue_wait + get_stripe_time(); }
};

bool is_failure(Verdict verdict) {
  return verdict == Verdict::kDead || verdict == Verdict::kQuarantined;
}

bool is_responsive(const RankStatus& rank) {
  return rank.connected && !rank.is_stalled && !rank.is_overdue;
}

Placement create_placement(TimePoint now, const Candidate& candidate) {
  const PodStatus& status = candidate.pod->status;
  Placement placement{status.domain, status.incarnation, {}, candidate.start_time - now};
  for (std::size_t offset = 0; offset < candidate.rank_count; ++offset) {
    const std::uint32_t rank = (candidate.first_rank + offset) % status.ranks.size();
    placement.ranks.push_back(
        {rank, status.ranks[rank].data_address, status.ranks[rank].service_address});
  }
  std::ranges::sort(placement.ranks, {}, &Placement::Rank::rank);
  return placement;
}

}  // namespace

class RankSelector::Impl {
 public:
  Impl(std::uint64_t seed, EventSink on_event) : random_(seed), on_event_(std::move(on_event)) {}

  void update_pod(TimePoint now, const PodStatus& status) {
    auto pod = find_position(status.domain.pod);
    if (pod == pods_.end() || pod->status.domain.pod != status.domain.pod) {
      pod = pods_.insert(pod, Pod{.status = status});
    }
    if (!std::ranges::equal(status.ranks, pod->status.ranks, {}, &RankStatus::process_id,
                            &RankStatus::process_id)) {
      if (pod->is_degraded) restore_pod(now, *pod, "restarted");
      *pod = Pod{.status = status, .evidence_start_time = now};
    } else if (status.verdict != pod->status.verdict) {
      handle_verdict(now, *pod, status.verdict);
    }
    if (status.verdict == Verdict::kDead) pod->queues.clear();
    pod->status = status;
    pod->queues.resize(status.ranks.size());
    if (status.ranks.empty()) pods_.erase(pod);
    search_order_.resize(pods_.size());
    std::iota(search_order_.begin(), search_order_.end(), 0);
    count_pods();
  }

  void update_backlogs(TimePoint now, const std::string& pod_name,
                       std::span<const Duration> backlogs) {
    Pod* const pod = find_pod(pod_name);
    if (pod == nullptr || pod->queues.size() != backlogs.size()) return;
    for (std::size_t rank = 0; rank < backlogs.size(); ++rank) {
      RankQueue& queue = pod->queues[rank];
      queue.reported_end = now + backlogs[rank];
      if (now - queue.last_assignment_time >= kReportDelay) queue.assigned_end = {};
    }
  }

  std::optional<Placement> select_ranks(TimePoint now, Duration prefill_time,
                                        std::size_t max_rank_count,
                                        std::string_view excluded_host) {
    ++selection_count_;
    Candidate best;
    Candidate trial;
    // The first idle pod wins, so the search shuffles as it goes. From a random start in a fixed
    // order, the pod after several unusable ones would get all of their requests.
    for (std::size_t offset = 0; offset < pods_.size(); ++offset) {
      std::swap(search_order_[offset], search_order_[offset + random_() % (pods_.size() - offset)]);
      const Pod& pod = pods_[search_order_[offset]];
      if (!pod.is_healthy() || pod.status.domain.host == excluded_host) continue;
      if (pod.share < 1) {
        if (is_trial_due(now, pod, prefill_time))
          improve_candidate(now, pod, max_rank_count, trial);
      } else if (best.start_time > now) {
        improve_candidate(now, pod, max_rank_count, best);
      } else if (limited_pod_count_ == 0) {
        break;
      }
    }
    if (trial.pod != nullptr && trial.start_time - prefill_time <= best.start_time) best = trial;
    if (best.pod == nullptr) return std::nullopt;
    return create_placement(now, best);
  }

  HandoffId start_handoff(TimePoint now, const Placement& placement, Duration prefill_time) {
    if (placement.ranks.empty()) throw std::invalid_argument("placement.ranks is empty");
    OpenHandoff handoff{placement.domain.pod, placement.incarnation, {}, now,
                        placement.queue_wait, prefill_time};
    for (const Placement::Rank& rank : placement.ranks) handoff.ranks.push_back(rank.rank);
    if (Pod* const pod = find_pod(handoff.pod)) {
      pod->last_selection_index = selection_count_;
      pod->last_selection_time = now;
      for (const std::uint32_t rank : handoff.ranks) {
        if (rank >= pod->queues.size()) continue;
        RankQueue& queue = pod->queues[rank];
        queue.assigned_end = queue.get_end(now) + handoff.get_stripe_time();
        queue.last_assignment_time = now;
      }
    }
    handoffs_.emplace(++last_handoff_id_, std::move(handoff));
    return last_handoff_id_;
  }

  void finish_prefill(TimePoint now, HandoffId handoff_id) {
    OpenHandoff& handoff = find_handoff(handoff_id)->second;
    Pod* const pod = find_pod(handoff.pod);
    if (pod != nullptr && pod->status.incarnation == handoff.incarnation) {
      remove_remaining_work(now, *pod, handoff);
    }
    handoff.prefill_end_time = handoff.prefill_end_time.value_or(now);
  }

  void finish_handoff(TimePoint now, HandoffId handoff_id, HandoffOutcome outcome) {
    const auto entry = handoffs_.extract(find_handoff(handoff_id));
    const OpenHandoff& handoff = entry.mapped();
    Pod* const pod = find_pod(handoff.pod);
    if (pod == nullptr || pod->status.incarnation != handoff.incarnation) return;
    // Abandoned work stays in the estimate, so that a pod that fails quickly does not seem idle.
    if (outcome != HandoffOutcome::kAbandoned) remove_remaining_work(now, *pod, handoff);
    if (outcome != HandoffOutcome::kCancelled && pod->is_healthy() &&
        handoff.start_time >= pod->evidence_start_time) {
      judge_handoff(now, *pod, handoff, outcome);
    }
  }

  [[nodiscard]] RankCounts get_rank_counts() const { return rank_counts_; }

  [[nodiscard]] std::vector<FailureDomain> get_degraded_domains() const {
    std::vector<FailureDomain> domains;
    for (const Pod& pod : pods_) {
      if (pod.is_degraded) domains.push_back(pod.status.domain);
    }
    return domains;
  }

 private:
  std::unordered_map<HandoffId, OpenHandoff>::iterator find_handoff(HandoffId handoff_id) {
    const auto entry = handoffs_.find(handoff_id);
    if (entry == handoffs_.end()) {
      throw std::invalid_argument(fmt::format("handoff_id {} is not open", handoff_id));
    }
    return entry;
  }

  std::vector<Pod>::iterator find_position(const std::string& pod_name) {
    return std::ranges::partition_point(
        pods_, [&](const Pod& pod) { return pod.status.domain.pod < pod_name; });
  }

  Pod* find_pod(const std::string& pod_name) {
    const auto pod = find_position(pod_name);
    return pod != pods_.end() && pod->status.domain.pod == pod_name ? &*pod : nullptr;
  }

  void count_pods() {
    healthy_pod_count_ = std::ranges::count_if(pods_, &Pod::is_healthy);
    limited_pod_count_ = std::ranges::count_if(
        pods_, [](const Pod& pod) { return pod.is_healthy() && pod.share < 1; });
    rank_counts_ = {};
    for (const Pod& pod : pods_) {
      if (!pod.is_healthy() && !is_failure(pod.status.verdict)) continue;
      const std::size_t usable_count = pod.is_healthy() && pod.share == 1
                                           ? std::ranges::count_if(pod.status.ranks, is_responsive)
                                           : 0;
      rank_counts_.usable += usable_count;
      rank_counts_.lost += pod.status.ranks.size() - usable_count;
    }
  }

  /// A small trial would pass on a slow link, and a large one would cost its user most.
  [[nodiscard]] bool is_trial_due(TimePoint now, const Pod& pod, Duration prefill_time) const {
    return now - pod.last_selection_time >= kMaxTrialInterval ||
           (baseline_.is_typical_size(prefill_time) &&
            (selection_count_ - pod.last_selection_index) * pod.share >= healthy_pod_count_);
  }

  /// Replaces `best` if some consecutive ranks of `pod` could start sooner.
  void improve_candidate(TimePoint now, const Pod& pod, std::size_t max_rank_count,
                         Candidate& best) {
    const std::size_t pod_size = pod.queues.size();
    const std::size_t rank_count = std::clamp<std::size_t>(max_rank_count, 1, pod_size);
    const std::size_t choice_count = rank_count == pod_size ? 1 : pod_size;
    const std::size_t first_choice = random_();
    for (std::size_t choice = 0; choice < choice_count; ++choice) {
      Candidate candidate{&pod, (first_choice + choice) % choice_count, rank_count, now};
      for (std::size_t offset = 0; offset < rank_count; ++offset) {
        const std::size_t rank = (candidate.first_rank + offset) % pod_size;
        candidate.start_time = is_responsive(pod.status.ranks[rank])
                                   ? std::max(candidate.start_time, pod.queues[rank].get_end(now))
                                   : TimePoint::max();
      }
      if (candidate.start_time < best.start_time) best = candidate;
    }
  }

  static void remove_remaining_work(TimePoint now, Pod& pod, const OpenHandoff& handoff) {
    if (handoff.prefill_end_time) return;
    const Duration remaining_time =
        std::clamp(handoff.start_time + handoff.get_predicted_time() - now, Duration{},
                   handoff.get_stripe_time());
    for (const std::uint32_t rank : handoff.ranks) {
      if (rank < pod.queues.size()) pod.queues[rank].assigned_end -= remaining_time;
    }
  }

  void judge_handoff(TimePoint now, Pod& pod, const OpenHandoff& handoff, HandoffOutcome outcome) {
    const Duration elapsed_time = handoff.prefill_end_time.value_or(now) - handoff.start_time;
    const bool is_delivered = outcome == HandoffOutcome::kDelivered;
    const std::size_t level_count =
        is_delivered
            ? count_levels(baseline_.get_slowdown(handoff.get_predicted_time(), elapsed_time))
            : kLevelCount;
    if (pod.is_degraded) {
      // The share doubles with each trial on time, and a late trial takes back two such steps.
      set_share(pod, std::clamp(pod.share * (level_count > 1 ? 0.25 : 2), kTrialShare, 1.0));
      if (pod.share == 1) restore_pod(now, pod, "on_time");
      return;
    }
    const OutlierDetector::Result result = pod.detector.add_handoff(
        handoff.start_time, handoff.start_time + elapsed_time, level_count, fleet_counts_);
    fleet_counts_.add_handoff(level_count);
    if (is_delivered) {
      baseline_.add_sample(handoff.prefill_time, handoff.get_predicted_time(), elapsed_time);
    }
    if (result == OutlierDetector::Result::kInconclusive) return set_share(pod, 1);
    if (!can_limit_pod(pod)) return;
    if (result == OutlierDetector::Result::kSignificant) return set_share(pod, 0.25);
    degrade_pod(now, pod, is_delivered ? "late" : "abandoned");
  }

  /// `pod.status` still has the previous verdict.
  void handle_verdict(TimePoint now, Pod& pod, Verdict verdict) {
    const bool has_relapsed = pod.is_healthy() && is_failure(verdict) && pod.readmission_time &&
                              now - *pod.readmission_time < kRelapseTime;
    if (has_relapsed && !pod.is_degraded && can_limit_pod(pod)) degrade_pod(now, pod, "relapsed");
    if (is_failure(pod.status.verdict)) pod.readmission_time = now;
    // The verdict explains the handoffs that the pod has lost.
    pod.detector = {};
    pod.evidence_start_time = now;
    pod.share = pod.is_degraded ? kTrialShare : 1;
  }

  [[nodiscard]] bool can_limit_pod(const Pod& pod) const {
    return pod.share < 1 || 2 * (limited_pod_count_ + 1) <= healthy_pod_count_;
  }

  void degrade_pod(TimePoint now, Pod& pod, std::string_view reason) {
    set_share(pod, kTrialShare);
    pod.is_degraded = true;
    pod.detector = {};
    pod.evidence_start_time = now;
    emit_event("pod_degraded", now, pod, reason);
  }

  void set_share(Pod& pod, double share) {
    if (std::exchange(pod.share, share) != share) count_pods();
  }

  void restore_pod(TimePoint now, Pod& pod, std::string_view reason) {
    pod.is_degraded = false;
    emit_event("pod_restored", now, pod, reason);
  }

  void emit_event(std::string_view name, TimePoint now, const Pod& pod, std::string_view reason) {
    on_event_({.name = name,
               .time = now,
               .domain = pod.status.domain,
               .incarnation = pod.status.incarnation,
               .reason = reason});
  }

  std::minstd_rand random_;
  EventSink on_event_;
  /// Sorted by name.
  std::vector<Pod> pods_;
  /// A permutation of the indexes of `pods_`.
  std::vector<std::size_t> search_order_;
  std::size_t healthy_pod_count_ = 0;
  /// The healthy pods whose `share` is below 1.
  std::size_t limited_pod_count_ = 0;
  RankCounts rank_counts_;
  std::uint64_t selection_count_ = 0;
  std::unordered_map<HandoffId, OpenHandoff> handoffs_;
  HandoffId last_handoff_id_ = 0;
  HandoffBaseline baseline_;
  FleetLevelCounts fleet_counts_;
};

RankSelector::RankSelector(std::uint64_t seed, EventSink on_event)
    : impl_(std::make_unique<Impl>(seed, std::move(on_event))) {}

RankSelector::~RankSelector() = default;

void RankSelector::update_pod(TimePoint now, const PodStatus& status) {
  impl_->update_pod(now, status);
}

void RankSelector::update_backlogs(TimePoint now, const std::string& pod,
                                   std::span<const Duration> backlogs) {
  impl_->update_backlogs(now, pod, backlogs);
}

std::optional<Placement> RankSelector::select_ranks(TimePoint now, Duration prefill_time,
                                                    std::size_t max_rank_count,
                                                    std::string_view excluded_host) {
  return impl_->select_ranks(now, prefill_time, max_rank_count, excluded_host);
}

HandoffId RankSelector::start_handoff(TimePoint now, const Placement& placement,
                                      Duration prefill_time) {
  return impl_->start_handoff(now, placement, prefill_time);
}

void RankSelector::finish_prefill(TimePoint now, HandoffId handoff_id) {
  impl_->finish_prefill(now, handoff_id);
}

void RankSelector::finish_handoff(TimePoint now, HandoffId handoff_id, HandoffOutcome outcome) {
  impl_->finish_handoff(now, handoff_id, outcome);
}

RankCounts RankSelector::get_rank_counts() const {
  return impl_->get_rank_counts();
}

std::vector<FailureDomain> RankSelector::get_degraded_domains() const {
  return impl_->get_degraded_domains();
}

}  // namespace kvhandoff::policy
