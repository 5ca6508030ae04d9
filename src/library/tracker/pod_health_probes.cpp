// The part of `PodHealthTable` that schedules data probes, and quarantines or admits pods by them.
#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <set>

#include "library/timeouts.h"
#include "library/tracker/pod_health_table.h"

namespace kvhandoff::tracker {
namespace {

using proto::PodReport;

/// Reports about fewer hosts can be a coincidence.
constexpr std::size_t kMinCongestedHostCount = 4;

/// For each limited `ProbeClass`. So many probes take about 40 ms of the tracker's time.
constexpr std::size_t kMaxOpenProbeCount = 256;

/// The share of `kMaxOpenProbeCount` that a probe takes. The large probes of a class then have 1
/// MiB in flight, which a link of 100 Mbit/s delivers before they or the heartbeats behind them
/// time out.
std::size_t get_probe_weight(bool is_large) {
  return is_large ? 16 : 1;
}

ProbeClass classify_probe(const PodRecord& pod, const RankRecord& rank) {
  if (rank.is_under_suspicion && pod.state == PodReport::HEALTHY) return ProbeClass::kUrgent;
  return rank.is_under_suspicion || rank.is_overdue ? ProbeClass::kDoubtful : ProbeClass::kRoutine;
}

/// Whether the failure of `member` keeps the other pods of `unit` out of service.
bool excludes_unit(TimePoint now, const PodRecord& member, const std::vector<PodRecord*>& unit) {
  if (!member.has_failed() || member.has_passed_probes()) return false;
  if (std::ranges::all_of(member.ranks, [](const RankRecord& rank) {
        return rank.is_responsive() && rank.is_reachable && !rank.is_draining;
      })) {
    return true;
  }
  // The name of a pod that lost a process may never return. The host works if it has started a
  // process since then, or if its other pods have kept working.
  return now - member.loss_time < timeouts::kMaxHostExclusion &&
         std::ranges::none_of(
             unit, [&](const PodRecord* other) { return other->start_time > member.loss_time; });
}

}  // namespace

void PodHealthTable::record_failure_report(TimePoint now, const std::string& pod_name) {
  const auto reported = pods_.find(pod_name);
  if (reported == pods_.end()) return;
  const bool is_decode_pod = reported->second.is_decode_pod;
  if (!is_decode_pod) report_times_[reported->second.domain.host] = now;
  for (PodRecord* pod : pods_by_host_.find_pods(reported->second.domain.host)) {
    const bool is_suspect = pod == &reported->second || (!is_decode_pod && !pod->is_decode_pod);
    if (!is_suspect || pod->state != PodReport::HEALTHY) continue;
    for (RankRecord& rank : pod->ranks) {
      rank.is_under_suspicion = true;
      rank.next_probe_time = std::min(
          rank.next_probe_time,
          std::max(rank.last_probe_time + timeouts::kMinProbeInterval, rank.min_report_probe_time));
    }
    start_due_probes(now, *pod);
  }
}

bool PodHealthTable::is_network_congested(TimePoint now) {
  std::erase_if(report_times_, [&](const auto& entry) {
    return now - entry.second > timeouts::kCongestionReportAge;
  });
  if (report_times_.size() < kMinCongestedHostCount) return false;
  std::set<std::string_view> hosts;
  for (const auto& [name, pod] : pods_) {
    if (pod.is_complete() && !pod.is_decode_pod) hosts.insert(pod.domain.host);
  }
  return 3 * report_times_.size() > hosts.size();
}

void PodHealthTable::start_due_probes(TimePoint now, PodRecord& pod) {
  for (std::size_t rank_index = 0; rank_index < pod.ranks.size(); ++rank_index) {
    RankRecord& rank = pod.ranks[rank_index];
    if (rank.probe_id != 0 || now < rank.next_probe_time || !rank.is_alive()) continue;
    // A new process learns whether its address works even if the rest of its pod is late.
    if (!pod.is_complete() &&
        (rank.is_reachable || now - rank.connect_time < timeouts::kSiblingWaitTime)) {
      continue;
    }
    // A full queue drops large packets first, as an MTU black hole does. So a large probe waits for
    // the end of a congestion, and small ones still find a frozen data path.
    // Few large probes can be open, so a rank that is out of service passes a small one first.
    const bool is_large =
        rank_index == 0 && (pod.is_leased() ? rank.is_under_suspicion && !is_network_congested(now)
                                            : !rank.has_failed_probe);
    const ProbeClass probe_class = classify_probe(pod, rank);
    if (!reserve_probe(probe_class, is_large, pod)) continue;
    rank.probe_id = ++last_probe_id_;
    rank.last_probe_time = now;
    rank.could_send_probe = false;
    rank.next_probe_time = now + add_jitter(options_.idle_probe_interval);
    actions_.probes.push_back({rank.probe_id, pod.get_process(rank_index),
                               pod.state == PodReport::HEALTHY, is_large, probe_class});
  }
}

bool PodHealthTable::reserve_probe(ProbeClass probe_class, bool is_large, const PodRecord& pod) {
  ProbeQueue& queue = probe_queues_.at(static_cast<std::size_t>(probe_class));
  if (probe_class == ProbeClass::kUrgent || queue.open_count < kMaxOpenProbeCount) {
    queue.open_count += get_probe_weight(is_large);
    return true;
  }
  if (queue.waiting_pods.insert(pod.domain.pod).second) queue.pod_order.push_back(pod.domain.pod);
  return false;
}

void PodHealthTable::release_probe(TimePoint now, const TrackerActions::Probe& probe) {
  ProbeQueue& queue = probe_queues_.at(static_cast<std::size_t>(probe.probe_class));
  queue.open_count -= get_probe_weight(probe.is_large);
  while (queue.open_count < kMaxOpenProbeCount && !queue.pod_order.empty()) {
    const std::string name = std::move(queue.pod_order.front());
    queue.pod_order.pop_front();
    queue.waiting_pods.erase(name);
    if (const auto entry = pods_.find(name); entry != pods_.end()) {
      start_due_probes(now, entry->second);
    }
  }
}

void PodHealthTable::check_open_probes(TimePoint now, PodRecord& pod) {
  if (pod.state != PodReport::HEALTHY) return;
  // The last hedge starts at this age, and only it is sure to follow the end of a cut.
  const Duration max_age = 2 * options_.probe_timeout / 3;
  for (RankRecord& rank : pod.ranks) {
    const Duration age = now - rank.last_probe_time;
    if (rank.probe_id == 0 || rank.could_send_probe || age > max_age) continue;
    rank.could_send_probe =
        isolation_.has_round_trip_since(rank.last_probe_time + timeouts::kProbeSetupTime);
    if (!rank.could_send_probe && age >= timeouts::kProbeSetupTime) request_ping(now);
  }
}

void PodHealthTable::record_probe(TimePoint now, const TrackerActions::Probe& probe,
                                  const ProbeResult& result) {
  apply_probe_result(now, probe, result);
  release_probe(now, probe);
}

void PodHealthTable::apply_probe_result(TimePoint now, const TrackerActions::Probe& probe,
                                        const ProbeResult& result) {
  RankRecord* const rank = find_rank(probe.target);
  if (rank == nullptr) return;
  PodRecord& pod = pods_.at(probe.target.pod);
  const bool has_passed = result.failure.empty();
  if (!rank->is_reachable) {
    rank->is_reachable = has_passed;
    const TimePoint first_failure_time = rank->first_failure_time.value_or(now);
    if (!has_passed) rank->first_failure_time = first_failure_time;
    if (now - first_failure_time >= timeouts::kProbeRetryDelay)
      rank->probe_failure = result.failure;
    instruct_rank(pod, *rank);
  }
  if (rank->probe_id != probe.probe_id) return;
  rank->probe_id = 0;
  const bool was_under_suspicion = rank->is_under_suspicion;
  // A report can arrive during a small probe, which does not refute it for a pod's first rank.
  const bool needs_large_probe = was_under_suspicion && probe.target.rank == 0 && !probe.is_large;
  rank->is_under_suspicion = !has_passed || needs_large_probe;
  // A fault that resets this tracker's connections also resets the heartbeat connection. So a
  // broken connection counts only the second time, and only if the heartbeat connection lasted.
  const bool is_first_break = !std::exchange(rank->has_broken_probe, result.is_connection_broken);
  const bool may_be_own_fault = is_first_break || rank->session_id == 0 ||
                                now - rank->connect_time < options_.heartbeat_timeout;
  // A partition of this tracker can also fail a probe before the tracker counts as isolated, and
  // one that drops only its output never makes it isolated.
  const bool is_conclusive = !result.is_inconclusive && isolation_.has_recent_input(now) &&
                             (!result.is_silent || rank->could_send_probe) &&
                             !(result.is_connection_broken && may_be_own_fault);
  rank->has_failed_probe = !has_passed && rank->is_reachable;
  rank->has_passed_probe = has_passed && pod.is_complete() &&
                           (pod.is_leased() || probe.is_large || probe.target.rank != 0);
  if (has_passed) {
    if (was_under_suspicion && probe.is_large) {
      rank->min_report_probe_time = now + timeouts::kMinLargeProbeInterval;
      rank->next_probe_time = std::max(rank->next_probe_time, rank->min_report_probe_time);
    } else if (needs_large_probe) {
      rank->next_probe_time =
          std::min(rank->next_probe_time, now + timeouts::kMinLargeProbeInterval);
    }
    record_answer(now, probe.target, rank->last_probe_time);
    if (!rank->has_passed_probe) rank->next_probe_time = now;
    return admit_if_ready(now, pod);
  }

  const std::string evidence = fmt::format("data probe of {} rank {} failed: {}", probe.target.pod,
                                           probe.target.rank, result.failure);
  if (!pod.is_leased()) {
    pod.restart_probes(now + timeouts::kProbeRetryDelay);
    if (pod.state == PodReport::JOINING) set_state(pod, pod.state, evidence);
    // A broken connection may be one to the rank's previous process.
    if (!result.is_connection_broken) quarantine_revived_pod(pod, evidence);
  } else if (pod.state == PodReport::HEALTHY && was_under_suspicion && is_conclusive &&
             !is_in_grace_period(now)) {
    record_own_failure(now, pod);
    for (PodRecord* member : get_verdict_unit(pod)) {
      if (member->is_leased()) vote_against(now, *member, PodReport::QUARANTINED, evidence);
    }
  } else {
    rank->next_probe_time = rank->last_probe_time + timeouts::kMinProbeInterval;
  }
}

void PodHealthTable::probe_overdue_rank(TimePoint now, PodRecord& pod, std::size_t rank_index) {
  RankRecord& rank = pod.ranks[rank_index];
  rank.next_probe_time =
      std::min(rank.next_probe_time, rank.last_probe_time + timeouts::kProbeRetryDelay);
  if (now < rank.next_liveness_probe_time) return;
  rank.next_liveness_probe_time = now + timeouts::kLivenessProbeInterval;
  actions_.liveness_probes.push_back(pod.get_process(rank_index));
}

// On a congested or lossy link, one connection can be silent while others work. A rank that served
// a probe was running when the probe started, so the probe counts as a heartbeat at that time.
void PodHealthTable::record_answer(TimePoint now, const RankProcess& process,
                                   TimePoint probe_time) {
  RankRecord* const rank = find_rank(process);
  if (rank == nullptr || !rank->heartbeat_deadline || !rank->is_overdue) return;
  rank->last_answer_time = now;
  rank->unobserved_silence = {};
  rank->heartbeat_deadline =
      std::max(*rank->heartbeat_deadline,
               std::min(probe_time + options_.heartbeat_timeout,
                        rank->last_heartbeat_time + timeouts::kMaxHeartbeatSilence));
}

// If it stayed DEAD, the separate votes of single trackers would add up to a majority over time.
void PodHealthTable::quarantine_revived_pod(PodRecord& pod, std::string evidence) {
  if (pod.state != PodReport::DEAD || !pod.is_complete()) return;
  set_state(pod, PodReport::QUARANTINED, std::move(evidence));
}

void PodHealthTable::admit_if_ready(TimePoint now, PodRecord& pod) {
  if (pod.is_leased() || !pod.has_passed_probes()) return;
  pod.back_off.record_recovery(now, std::bind_front(&PodHealthTable::add_jitter, this));
  if (now < pod.back_off.get_end_time()) {
    pod.restart_probes(pod.back_off.get_end_time());
    return quarantine_revived_pod(pod, "waiting for its readmission after repeated failures");
  }
  const std::vector<PodRecord*> unit = get_verdict_unit(pod);
  if (std::ranges::any_of(
          unit, [&](const PodRecord* member) { return excludes_unit(now, *member, unit); })) {
    return;
  }
  for (PodRecord* member : unit) {
    if (member->is_leased() || !member->has_passed_probes()) continue;
    if (member->has_failed()) member->back_off.record_readmission(now);
    set_state(*member, PodReport::HEALTHY, "");
  }
}

}  // namespace kvhandoff::tracker
