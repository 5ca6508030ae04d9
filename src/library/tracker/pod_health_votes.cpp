// The part of `PodHealthTable` that turns the silence or loss of a rank into votes.
#include <fmt/format.h>

#include <algorithm>

#include "library/assertion.h"
#include "library/net/units.h"
#include "library/tracker/pod_health_table.h"

namespace kvhandoff::tracker {

using proto::PodReport;

void PodHealthTable::mark_rank_silent(TimePoint now, PodRecord& pod, std::size_t rank_index) {
  RankRecord& rank = pod.ranks[rank_index];
  if (rank.has_exited_in_drain()) return mark_rank_left(now, pod, rank);
  rank.is_silent = true;
  record_own_failure(now, pod);
  pod.loss_time = now;
  actions_.changed_pods.insert(pod.domain.pod);
  if (!pod.is_leased()) pod.restart_probes(now);
  if (pod.state == PodReport::DEAD || pod.state == PodReport::JOINING) return;
  const std::string evidence =
      fmt::format("{} rank {} sent no heartbeat for {} ms", pod.domain.pod, rank_index,
                  net::to_milliseconds(options_.heartbeat_timeout));
  for (PodRecord* member : get_affected_pods(now, pod, rank)) {
    if (member->is_leased()) vote_against(now, *member, PodReport::QUARANTINED, evidence);
  }
}

void PodHealthTable::mark_rank_failed(TimePoint now, PodRecord& pod, std::size_t rank_index,
                                      std::string_view cause) {
  RankRecord& rank = pod.ranks[rank_index];
  if (!rank.is_alive()) return;
  if (rank.has_exited_in_drain()) return mark_rank_left(now, pod, rank);
  rank.heartbeat_deadline.reset();
  if (!rank.is_silent) pod.loss_time = now;
  if (!pod.is_leased()) pod.restart_probes(now);
  if (options_.failure_scope == FailureScope::kConnection) {
    actions_.changed_pods.insert(pod.domain.pod);
    return;
  }
  record_own_failure(now, pod);
  const std::string evidence = fmt::format("{} rank {} {}", pod.domain.pod, rank_index, cause);
  if (pod.state == PodReport::DEAD) {
    // A process that never served a later incarnation is no evidence against that incarnation.
    if (rank.incarnation > pod.voted_through) vote_against(now, pod, PodReport::DEAD, evidence);
  } else if (pod.state != PodReport::JOINING) {
    for (PodRecord* member : get_affected_pods(now, pod, rank)) {
      vote_against(now, *member, PodReport::DEAD, evidence);
    }
  }
}

void PodHealthTable::record_own_failure(TimePoint now, PodRecord& pod) const {
  if (options_.failure_scope != FailureScope::kConnection && pod.state != PodReport::JOINING) {
    pod.back_off.record_failure(now);
  }
}

void PodHealthTable::vote_against(TimePoint now, PodRecord& pod, PodReport::State state,
                                  const std::string& evidence) {
  if (options_.failure_scope == FailureScope::kConnection) return;
  KVHANDOFF_ASSERT(state == PodReport::DEAD ? pod.state != PodReport::JOINING : pod.is_leased());
  if (pod.is_leased()) pod.back_off.record_vote(now);
  const bool is_new_vote = pod.state != state;
  if (state == PodReport::DEAD) {
    KVHANDOFF_ASSERT(pod.incarnation >= pod.voted_through);
    pod.voted_through = pod.incarnation;
    pod.min_leased_incarnation = pod.incarnation + 1;
    for (const RankRecord& rank : pod.ranks) instruct_rank(pod, rank);
  }
  pod.restart_probes(now);
  set_state(pod, state, evidence);
  actions_.changed_pods.insert(pod.domain.pod);
  if (is_new_vote) actions_.votes.push_back(pod.create_report(/*includes_signals=*/false));
}

std::vector<PodRecord*> PodHealthTable::get_verdict_unit(PodRecord& pod) {
  if (options_.failure_scope != FailureScope::kHost || !pod.shares_host_verdict()) return {&pod};
  std::vector<PodRecord*> unit = pods_by_host_.find_pods(pod.domain.host);
  std::erase_if(unit, [](const PodRecord* member) { return !member->shares_host_verdict(); });
  return unit;
}

std::vector<PodRecord*> PodHealthTable::get_affected_pods(TimePoint now, PodRecord& pod,
                                                          const RankRecord& rank) {
  // A fault from seconds ago is no evidence against the present state of the host.
  if (now < stale_input_end_) return {&pod};
  std::vector<PodRecord*> pods = get_verdict_unit(pod);
  // A pod that started after the rank's last heartbeat did not share the rank's fault.
  std::erase_if(pods, [&](const PodRecord* member) {
    return member->state == PodReport::JOINING ||
           (member != &pod && member->start_time > rank.last_heartbeat_time);
  });
  return pods;
}

}  // namespace kvhandoff::tracker
