#include "library/tracker/vote_ledger.h"

#include <fmt/format.h>

#include <stdexcept>

#include "kvhandoff/ticket.h"
#include "library/net/units.h"

namespace kvhandoff::tracker {
namespace {

using proto::Opinion;
using std::chrono::milliseconds;
using std::chrono::seconds;

/// Bounds the probes that a storm of reports can cause.
constexpr Duration kMinProbeInterval = milliseconds(100);
constexpr Duration kProbeRetryDelay = milliseconds(200);
/// Long enough for a rank to replace its connection.
constexpr Duration kMaxGracePeriod = seconds(2);
/// A failure this soon after a readmission is a flap.
constexpr Duration kFlapWindow = seconds(5);
constexpr Duration kFirstReadmitDelay = milliseconds(250);
constexpr unsigned kMaxFlapCount = 7;
constexpr Duration kForgetTimeout = std::chrono::minutes(10);

}  // namespace

void VoteLedger::register_rank(TimePoint now, SessionId session_id,
                               const proto::Registration& registration) {
  if (registration.rank_count() > kMaxRankCount ||
      registration.rank() >= registration.rank_count() || sessions_.contains(session_id)) {
    throw std::invalid_argument(fmt::format("invalid or repeated registration of rank {} of {}",
                                            registration.rank(), registration.rank_count()));
  }
  const Address data_address = Address::parse(registration.data_address());
  PodRecord& pod = get_registered_pod(now, registration);
  RankRecord& rank = pod.ranks[registration.rank()];
  end_session(rank);
  if (!rank.process_id) {
    // This tracker may have voted against the pod before it restarted. Such a vote named no
    // incarnation above the present one, so vouching only for later ones keeps every vote final.
    pod.vouches_above = std::max(pod.vouches_above, registration.incarnation());
  } else if (rank.process_id != registration.process_id()) {
    lose_rank(now, pod, registration.rank(), "was replaced by a new process");
  }
  rank.process_id = registration.process_id();
  rank.session_id = session_id;
  rank.data_address = data_address;
  rank.service_address = registration.service_address();
  sessions_[session_id] = {&pod, registration.rank()};
  pod.incarnation = std::max(pod.incarnation, registration.incarnation());
  pod.last_heartbeat_time = now;
  if (pod.is_vouched_for()) actions_.changed_pods.insert(pod.domain.pod);
  instruct_ranks(pod);
}

PodRecord& VoteLedger::get_registered_pod(TimePoint now, const proto::Registration& registration) {
  const FailureDomain domain{registration.host(), registration.pod()};
  PodRecord& pod = pods_[domain.pod];
  if (pod.domain == domain && pod.ranks.size() == registration.rank_count()) return pod;
  for (std::size_t rank_index = 0; rank_index < pod.ranks.size(); ++rank_index) {
    end_session(pod.ranks[rank_index]);
    lose_rank(now, pod, rank_index, "was replaced by a pod with another host or rank count");
  }
  pod.domain = domain;
  pod.ranks.assign(registration.rank_count(), {});
  actions_.changed_pods.insert(domain.pod);
  return pod;
}

void VoteLedger::record_heartbeat(TimePoint now, SessionId session_id,
                                  const proto::ClientMessage::Heartbeat& heartbeat) {
  const auto session = sessions_.find(session_id);
  if (session == sessions_.end()) return;
  PodRecord& pod = *session->second.pod;
  RankRecord& rank = pod.ranks[session->second.rank];
  last_heartbeat_time_ = pod.last_heartbeat_time = now;
  rank.heartbeat_deadline = now + options_.heartbeat_timeout;
  rank.incarnation = heartbeat.incarnation();
  rank.backlog_end = now + net::from_microseconds(heartbeat.backlog_us());
  if (rank.incarnation > pod.incarnation) {
    pod.incarnation = rank.incarnation;
    // Watchers ignore a voucher whose incarnation they know to be dead.
    if (pod.is_vouched_for()) actions_.changed_pods.insert(pod.domain.pod);
  }
  if (heartbeat.requests_reply()) {
    actions_.instructions.emplace_back(session_id, pod.get_instruction());
  }
  rank.is_draining = heartbeat.is_draining();
  if (rank.is_draining || pod.state != Opinion::HEALTHY) {
    update_drain_state(now, pod);
    start_due_probes(now, pod);
  }
}

void VoteLedger::record_leave(TimePoint now, SessionId session_id) {
  const auto session = sessions_.find(session_id);
  if (session == sessions_.end()) return;
  PodRecord& pod = *session->second.pod;
  RankRecord& rank = pod.ranks[session->second.rank];
  if (!rank.is_draining) return;
  end_session(rank);
  rank.heartbeat_deadline.reset();
  update_drain_state(now, pod);
}

void VoteLedger::record_disconnect(TimePoint now, SessionId session_id) {
  const auto session = sessions_.find(session_id);
  if (session == sessions_.end()) return;
  const auto [pod, rank_index] = session->second;
  RankRecord& rank = pod->ranks[rank_index];
  end_session(rank);
  if (pod->is_vouched_for()) actions_.changed_pods.insert(pod->domain.pod);
  if (now >= grace_period_end_) {
    lose_rank(now, *pod, rank_index, "closed its heartbeat connection");
  } else if (rank.is_alive()) {
    rank.heartbeat_deadline = std::max(grace_period_end_, now + options_.heartbeat_timeout);
  }
}

void VoteLedger::end_session(RankRecord& rank) {
  sessions_.erase(std::exchange(rank.session_id, 0));
}

void VoteLedger::record_report(TimePoint now, const std::string& pod_name) {
  const auto reported = pods_.find(pod_name);
  if (reported == pods_.end()) return;
  for (auto& [name, pod] : pods_) {
    if (pod.domain.host != reported->second.domain.host || pod.state != Opinion::HEALTHY) continue;
    for (RankRecord& rank : pod.ranks) {
      rank.is_under_suspicion = true;
      rank.next_probe_time =
          std::min(rank.next_probe_time, rank.last_probe_time + kMinProbeInterval);
    }
    start_due_probes(now, pod);
  }
}

void VoteLedger::record_probe(TimePoint now, const LedgerActions::Probe& probe,
                              const ProbeResult& result) {
  const auto entry = pods_.find(probe.pod);
  if (entry == pods_.end() || probe.rank >= entry->second.ranks.size()) return;
  PodRecord& pod = entry->second;
  RankRecord& rank = pod.ranks[probe.rank];
  if (rank.probe_id != probe.probe_id) return;
  rank.probe_id = 0;
  rank.has_passed_probe = result.failure.empty();
  const bool was_under_suspicion = std::exchange(rank.is_under_suspicion, !rank.has_passed_probe);
  if (rank.has_passed_probe) return admit_if_ready(now, pod);

  const std::string evidence =
      fmt::format("data probe of {} rank {} failed: {}", probe.pod, probe.rank, result.failure);
  if (!pod.is_vouched_for()) {
    pod.restart_probes(now + kProbeRetryDelay);
    if (pod.state == Opinion::JOINING) set_state(pod, pod.state, evidence);
  } else if (pod.state == Opinion::HEALTHY && was_under_suspicion && !result.is_inconclusive &&
             now >= grace_period_end_) {
    vote_against(now, pod, Opinion::QUARANTINED, evidence);
  } else {
    rank.next_probe_time = rank.last_probe_time + kMinProbeInterval;
  }
}

void VoteLedger::record_own_pause(TimePoint now) {
  extend_grace_period(now + kMaxGracePeriod);
}

void VoteLedger::extend_grace_period(TimePoint end_time) {
  for (auto& [name, pod] : pods_) {
    for (RankRecord& rank : pod.ranks) {
      if (!rank.is_alive()) continue;
      grace_period_end_ = std::max(grace_period_end_, end_time);
      rank.heartbeat_deadline = grace_period_end_;
    }
  }
}

void VoteLedger::check_timeouts(TimePoint now, bool has_tracker_quorum) {
  // A tracker without input from any rank or peer is more likely partitioned than they all are.
  // Retransmissions back off, so the time that ranks need to reach it grows with the partition.
  const Duration min_isolation = options_.heartbeat_timeout / 2;
  if (has_tracker_quorum) last_peer_time_ = now - min_isolation;
  const Duration isolation = now - std::max(last_heartbeat_time_, last_peer_time_);
  if (isolation > min_isolation)
    extend_grace_period(now + std::min(2 * isolation, kMaxGracePeriod));
  for (auto entry = pods_.begin(); entry != pods_.end();) {
    PodRecord& pod = entry->second;
    for (std::size_t rank_index = 0; rank_index < pod.ranks.size(); ++rank_index) {
      if (now < pod.ranks[rank_index].heartbeat_deadline.value_or(TimePoint::max())) continue;
      lose_rank(now, pod, rank_index,
                fmt::format("sent no heartbeat for {} ms",
                            net::to_milliseconds(options_.heartbeat_timeout)));
    }
    start_due_probes(now, pod);
    if (now - pod.last_heartbeat_time < kForgetTimeout) {
      ++entry;
      continue;
    }
    for (RankRecord& rank : pod.ranks) end_session(rank);
    actions_.changed_pods.insert(entry->first);
    entry = pods_.erase(entry);
  }
}

void VoteLedger::lose_rank(TimePoint now, PodRecord& pod, std::size_t rank_index,
                           std::string_view cause) {
  RankRecord& rank = pod.ranks[rank_index];
  if (!rank.is_alive()) return;
  rank.heartbeat_deadline.reset();
  if (!pod.is_vouched_for()) pod.restart_probes(now);
  if (pod.state == Opinion::JOINING || pod.voted_through >= pod.incarnation) return;
  vote_against(now, pod, Opinion::DEAD,
               fmt::format("{} rank {} {}", pod.domain.pod, rank_index, cause));
}

void VoteLedger::vote_against(TimePoint now, PodRecord& pod, Opinion::State state,
                              const std::string& evidence) {
  if (options_.failure_scope == FailureScope::kConnection) return;
  for (PodRecord* member : get_verdict_unit(pod)) {
    if (member->state == Opinion::JOINING) continue;
    if (member->state == Opinion::DEAD && state == Opinion::QUARANTINED) continue;
    if (member->is_vouched_for()) {
      const bool is_flap = member->readmit_time && now - *member->readmit_time < kFlapWindow;
      member->flap_count = is_flap ? std::min(member->flap_count + 1, kMaxFlapCount) : 0;
      member->readmit_delay = add_jitter(kFirstReadmitDelay * ((1U << member->flap_count) / 2));
    }
    if (state == Opinion::DEAD) {
      member->voted_through = member->vouches_above = member->incarnation;
      instruct_ranks(*member);
    }
    const bool is_new_opinion = member->state != state;
    member->restart_probes(now);
    set_state(*member, state, evidence);
    actions_.changed_pods.insert(member->domain.pod);
    if (is_new_opinion) actions_.votes.push_back(member->get_opinion());
  }
}

void VoteLedger::update_drain_state(TimePoint now, PodRecord& pod) {
  const bool is_draining = std::ranges::any_of(
      pod.ranks, [](const RankRecord& rank) { return rank.is_alive() && rank.is_draining; });
  if (pod.state == Opinion::HEALTHY && is_draining) {
    set_state(pod, Opinion::DRAINING, "finishing its work before it exits");
  } else if (pod.state == Opinion::DRAINING && !is_draining) {
    pod.restart_probes(now);
    set_state(pod, Opinion::JOINING, "left after a drain");
  }
}

void VoteLedger::start_due_probes(TimePoint now, PodRecord& pod) {
  if (!pod.is_complete()) return;
  for (std::size_t rank_index = 0; rank_index < pod.ranks.size(); ++rank_index) {
    RankRecord& rank = pod.ranks[rank_index];
    if (rank.probe_id != 0 || now < rank.next_probe_time) continue;
    rank.probe_id = ++last_probe_id_;
    rank.last_probe_time = now;
    rank.next_probe_time = now + add_jitter(options_.idle_probe_interval);
    actions_.probes.push_back({rank.probe_id, pod.domain.pod, rank_index, rank.data_address,
                               pod.state == Opinion::HEALTHY});
  }
}

void VoteLedger::admit_if_ready(TimePoint now, PodRecord& pod) {
  if (pod.is_vouched_for() || !pod.has_passed_probes()) return;
  if (pod.readmit_delay > Duration::zero()) {
    pod.restart_probes(now + std::exchange(pod.readmit_delay, {}));
    return;
  }
  const std::vector<PodRecord*> unit = get_verdict_unit(pod);
  if (std::ranges::any_of(unit, [](const PodRecord* member) {
        return member->has_failed() && !member->has_passed_probes();
      })) {
    return;
  }
  for (PodRecord* member : unit) {
    if (member->is_vouched_for() || !member->has_passed_probes()) continue;
    if (member->has_failed()) member->readmit_time = now;
    set_state(*member, Opinion::HEALTHY, "");
  }
}

void VoteLedger::instruct_ranks(const PodRecord& pod) {
  for (const RankRecord& rank : pod.ranks) {
    if (rank.session_id != 0) {
      actions_.instructions.emplace_back(rank.session_id, pod.get_instruction());
    }
  }
}

void VoteLedger::set_state(PodRecord& pod, Opinion::State state, std::string evidence) {
  if (pod.state == state && pod.evidence == evidence) return;
  pod.state = state;
  pod.evidence = std::move(evidence);
  actions_.changed_pods.insert(pod.domain.pod);
}

std::vector<PodRecord*> VoteLedger::get_verdict_unit(PodRecord& pod) {
  if (options_.failure_scope != FailureScope::kHost) return {&pod};
  std::vector<PodRecord*> unit;
  for (auto& [name, other] : pods_) {
    if (other.domain.host == pod.domain.host) unit.push_back(&other);
  }
  return unit;
}

Duration VoteLedger::add_jitter(Duration duration) {
  return duration +
         Duration(std::uniform_int_distribution<Duration::rep>(0, duration.count() / 4)(random_));
}

}  // namespace kvhandoff::tracker
