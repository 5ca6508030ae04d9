#include "serving/rank_placement.h"

#include <algorithm>

#include "library/net/units.h"

namespace kvhandoff::serving {
namespace {

/// An assignment this old is included in the rank's reports.
constexpr Duration kReportDelay = std::chrono::milliseconds(300);
constexpr Duration kRecoveryTime = std::chrono::seconds(3);
constexpr Duration kBurstWindow = std::chrono::milliseconds(750);
/// An overload has ended when no request was refused for this long.
constexpr Duration kSheddingTimeout = std::chrono::seconds(1);

}  // namespace

std::vector<RankPlacement::Pod>::iterator RankPlacement::find_pod(const std::string& pod_name) {
  const auto pod = std::ranges::lower_bound(
      pods_, pod_name, {},
      [](const Pod& entry) -> const std::string& { return entry.status.domain.pod; });
  return pod != pods_.end() && pod->status.domain.pod == pod_name ? pod : pods_.end();
}

void RankPlacement::update_pod(TimePoint now, const PodStatus& status) {
  std::vector<RankLoad> loads;
  if (const auto pod = find_pod(status.domain.pod); pod != pods_.end()) {
    if (pod->status.verdict == Verdict::kDead || pod->status.verdict == Verdict::kQuarantined) {
      recovery_end_ = now + kRecoveryTime;
    }
    if (status.verdict != Verdict::kDead) loads = std::move(pod->loads);
    pods_.erase(pod);
  }
  if (status.ranks.empty()) return;
  loads.resize(status.ranks.size());
  const auto position = std::ranges::partition_point(
      pods_, [&](const Pod& entry) { return entry.status.domain.pod < status.domain.pod; });
  pods_.insert(position, {status, std::move(loads)});
}

void RankPlacement::update_backlogs(TimePoint now, const std::string& pod_name,
                                    std::span<const Duration> backlogs) {
  const auto pod = find_pod(pod_name);
  if (pod == pods_.end() || pod->loads.size() != backlogs.size()) return;
  for (std::size_t rank = 0; rank < backlogs.size(); ++rank) {
    RankLoad& load = pod->loads[rank];
    load.reported_end = now + backlogs[rank];
    if (now - load.last_assignment_time >= kReportDelay) load.assigned_end = {};
  }
}

std::optional<proto::Dispatch::Assignment> RankPlacement::select_ranks(TimePoint now,
                                                                       std::size_t max_rank_count) {
  // The search starts at random, so that gateways do not all choose the same idle rank.
  Candidate best;
  const std::size_t first_pod = random_();
  for (std::size_t offset = 0; offset < pods_.size() && best.start_time > now; ++offset) {
    const Pod& pod = pods_[(first_pod + offset) % pods_.size()];
    if (pod.status.verdict == Verdict::kHealthy) improve_candidate(now, pod, max_rank_count, best);
  }
  if (best.pod == nullptr) return std::nullopt;

  const PodStatus& status = best.pod->status;
  proto::Dispatch::Assignment assignment;
  assignment.set_host(status.domain.host);
  assignment.set_pod(status.domain.pod);
  assignment.set_queue_wait_us(net::to_microseconds(best.start_time - now));
  for (std::size_t offset = 0; offset < best.rank_count; ++offset) {
    proto::Dispatch::Rank& rank = *assignment.add_ranks();
    rank.set_rank((best.first_rank + offset) % status.ranks.size());
    rank.set_service_address(status.ranks[rank.rank()].service_address);
    rank.set_data_address(status.ranks[rank.rank()].data_address.to_string());
  }
  return assignment;
}

void RankPlacement::improve_candidate(TimePoint now, const Pod& pod, std::size_t max_rank_count,
                                      Candidate& best) {
  const std::size_t pod_size = pod.loads.size();
  const std::size_t rank_count = std::min(max_rank_count, pod_size);
  const std::size_t choice_count = rank_count == pod_size ? 1 : pod_size;
  const std::size_t first_choice = random_();
  for (std::size_t choice = 0; choice < choice_count; ++choice) {
    Candidate candidate{&pod, (first_choice + choice) % choice_count, rank_count, now};
    for (std::size_t offset = 0; offset < rank_count; ++offset) {
      const std::size_t rank = (candidate.first_rank + offset) % pod_size;
      candidate.start_time = pod.status.ranks[rank].connected && !pod.loads[rank].is_stalled(now)
                                 ? std::max(candidate.start_time, pod.loads[rank].get_end(now))
                                 : TimePoint::max();
    }
    if (candidate.start_time < best.start_time) best = candidate;
  }
}

void RankPlacement::add_work(TimePoint now, const proto::Dispatch::Assignment& assignment,
                             Duration prefill_time) {
  const auto pod = find_pod(assignment.pod());
  if (pod == pods_.end()) return;
  for (const proto::Dispatch::Rank& rank : assignment.ranks()) {
    if (rank.rank() >= pod->loads.size()) continue;
    RankLoad& load = pod->loads[rank.rank()];
    load.assigned_end = load.get_end(now) + prefill_time / assignment.ranks_size();
    if (prefill_time > Duration::zero()) load.last_assignment_time = now;
  }
}

bool RankPlacement::is_degraded(TimePoint now) const {
  return now < recovery_end_ || std::ranges::any_of(pods_, [now](const Pod& pod) {
           return pod.status.verdict != Verdict::kHealthy ||
                  std::ranges::any_of(pod.loads,
                                      [now](const RankLoad& load) { return load.is_stalled(now); });
         });
}

bool QueueGate::try_enter(TimePoint now, Duration queue_wait) {
  // Otherwise bursts that are below the capacity could keep the limit halved.
  if (queue_wait == Duration::zero()) shedding_limit_ = max_queue_wait_;
  if (now < shedding_end_) return queue_wait <= shedding_limit_;
  if (queue_wait < max_queue_wait_ / 2) overload_start_.reset();
  if (queue_wait <= max_queue_wait_) return true;
  if (!overload_start_) overload_start_ = now;
  return now - *overload_start_ < kBurstWindow;
}

void QueueGate::record_refusal(TimePoint now) {
  shedding_end_ = now + kSheddingTimeout;
  shedding_limit_ = max_queue_wait_ / 2;
}

}  // namespace kvhandoff::serving
