#include "library/tracker/pod_health_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <stdexcept>

#include "kvhandoff/ticket.h"
#include "library/assertion.h"
#include "library/net/units.h"
#include "library/timeouts.h"
#include "library/tracker/identity.h"

namespace kvhandoff::tracker {
namespace {

using proto::PodReport;

/// Far above any wall time in microseconds, and far below an overflow.
constexpr Incarnation kMaxIncarnation = Incarnation{1} << 62;
/// One answer is enough, but a pinged rank can fail too.
constexpr std::size_t kMaxPingedRankCount = 4;

/// Whether `pod` may soon get a vote for a silence that a fault of the tracker's output can cause.
/// A rank closes a connection on which it gets no replies.
bool has_late_rank(TimePoint now, const PodRecord& pod) {
  return std::ranges::any_of(pod.ranks, [&](const RankRecord& rank) {
    const bool has_late_probe = pod.state == PodReport::HEALTHY && rank.probe_id != 0 &&
                                now - rank.last_probe_time >= timeouts::kProbeSetupTime;
    return rank.is_alive() && (rank.is_overdue || rank.session_id == 0 || has_late_probe);
  });
}

}  // namespace

void PodHealthTable::register_rank(TimePoint now, SessionId session_id,
                                   const proto::Registration& registration) {
  if (registration.rank_count() > kMaxRankCount ||
      registration.rank() >= registration.rank_count() || sessions_.contains(session_id)) {
    throw std::invalid_argument(fmt::format("invalid or repeated registration of rank {} of {}",
                                            registration.rank(), registration.rank_count()));
  }
  Address::parse(registration.data_address());
  sessions_[session_id] = {.registration = registration, .claim_time = now};
}

bool PodHealthTable::claim_rank(TimePoint now, SessionId session_id, Session& session,
                                const proto::ClientMessage::Heartbeat& heartbeat) {
  const proto::Registration& registration = session.registration;
  const RankRecord* own_rank =
      find_rank({registration.pod(), registration.rank(), registration.process_id(), {}});
  // The process has replaced this connection, on which old messages can still arrive.
  if (own_rank != nullptr && own_rank->session_id > session_id) return false;

  const auto check_address = [&](const std::string& address) {
    return check_advertised_address(options_.listen_address, registration.is_tracker_remote(),
                                    address);
  };
  auto error = check_address(registration.data_address());
  if (!error) error = check_address(registration.service_address());
  if (!error) {
    std::vector<PodRecord*> pods =
        pods_by_address_.find_pods(Address::parse(registration.data_address()));
    if (const auto entry = pods_.find(registration.pod()); entry != pods_.end()) {
      pods.insert(pods.begin(), &entry->second);
    }
    error = find_identity_conflict(pods, registration, heartbeat.is_duplicate());
    // The holder may be a predecessor that lost power, which only its heartbeat timeout shows.
    Duration min_wait = error ? options_.heartbeat_timeout : Duration::min();
    // Other trackers knew a holder, which may have yet to reach this one after its restart.
    if (!error && heartbeat.is_duplicate() && !has_seen_rank(registration)) {
      min_wait = options_.heartbeat_timeout + timeouts::kMaxGracePeriod;
    }
    if (now - session.claim_time <= min_wait) {
      // Without an answer the claimant would reconnect, which restarts its wait.
      if (heartbeat.requests_reply()) actions_.pinged_sessions.push_back(session_id);
      return false;
    }
    if (!error) {
      bind_session(now, session_id, session, heartbeat.incarnation());
      return true;
    }
  }
  *actions_.instructions.emplace_back(session_id, proto::TrackerMessage::Instruction{})
       .second.mutable_error() = std::move(*error);
  return false;
}

bool PodHealthTable::has_seen_rank(const proto::Registration& registration) const {
  const auto entry = pods_.find(registration.pod());
  if (entry == pods_.end()) return false;
  return !has_same_layout(entry->second, registration) ||
         entry->second.ranks[registration.rank()].process_id.has_value();
}

void PodHealthTable::bind_session(TimePoint now, SessionId session_id, Session& session,
                                  Incarnation incarnation) {
  const proto::Registration& registration = session.registration;
  PodRecord& pod = pods_[registration.pod()];
  if (!has_same_layout(pod, registration)) {
    for (std::size_t rank_index = 0; rank_index < pod.ranks.size(); ++rank_index) {
      unbind_session(now, pod.ranks[rank_index]);
      mark_rank_failed(now, pod, rank_index, "was replaced by a pod with another layout");
    }
    remove_from_indices(pod);
    pod.domain = {registration.host(), registration.pod()};
    pods_by_host_.add_pod(pod.domain.host, pod);
    pod.fingerprint = registration.fingerprint();
    if (pod.is_decode_pod && !registration.is_decode_pod()) {
      // The failure of the decode pod is no verdict on the prefill pod that takes its name.
      set_state(pod, PodReport::JOINING, PodRecord{}.evidence);
    }
    pod.is_decode_pod = registration.is_decode_pod();
    pod.ranks.assign(registration.rank_count(), {});
    if (pod.is_leased()) set_state(pod, PodReport::JOINING, PodRecord{}.evidence);
  }

  RankRecord& rank = pod.ranks[registration.rank()];
  unbind_session(now, rank);
  const bool is_new_process = rank.process_id != registration.process_id();
  if (is_new_process) {
    mark_rank_failed(now, pod, registration.rank(), "was replaced by a new process");
    if (!rank.process_id) {
      // This tracker may have voted against the pod before it restarted or removed the pod. Such a
      // vote named no incarnation above these, so leasing only later ones keeps every vote final.
      pod.incarnation = std::max({pod.incarnation, incarnation, max_removed_incarnation_});
      pod.min_leased_incarnation = pod.incarnation + 1;
    }
    // While other ranks still drain, the pod has a lease that must not cover the new process.
    if (pod.state == PodReport::DRAINING) set_state(pod, PodReport::JOINING, PodRecord{}.evidence);
    const Duration interval = net::from_microseconds(registration.heartbeat_interval_us());
    if (std::ranges::count(pod.ranks, rank.data_address, &RankRecord::data_address) == 1) {
      pods_by_address_.remove_pod(rank.data_address, pod);
    }
    rank = {.process_id = registration.process_id(),
            .data_address = Address::parse(registration.data_address()),
            .service_address = registration.service_address(),
            .overdue_margin =
                std::min(options_.heartbeat_timeout / 2,
                         options_.heartbeat_timeout - interval - timeouts::kMinOverdueDelay)};
    pods_by_address_.add_pod(rank.data_address, pod);
    // The flaps of the earlier process say nothing about this one.
    pod.start_time = now;
    pod.back_off = {};
  }
  if (!rank.is_alive()) actions_.changed_pods.insert(pod.domain.pod);
  rank.session_id = session_id;
  rank.connect_time = now;
  session.pod = &pod;
  pod.incarnation = std::max(pod.incarnation, incarnation);
  if (!is_new_process || !pod.has_seen_all_ranks()) return instruct_rank(pod, rank);
  for (const RankRecord& sibling : pod.ranks) instruct_rank(pod, sibling);
}

void PodHealthTable::unbind_session(TimePoint now, RankRecord& rank) {
  if (rank.session_id == 0) return;
  Session& session = sessions_.at(std::exchange(rank.session_id, 0));
  KVHANDOFF_ASSERT(session.pod != nullptr);
  session.pod = nullptr;
  session.claim_time = now;
}

RankRecord* PodHealthTable::find_rank(const RankProcess& process) {
  const auto entry = pods_.find(process.pod);
  if (entry == pods_.end() || process.rank >= entry->second.ranks.size()) return nullptr;
  RankRecord& rank = entry->second.ranks[process.rank];
  return rank.process_id == process.process_id ? &rank : nullptr;
}

void PodHealthTable::record_heartbeat(TimePoint now, SessionId session_id,
                                      const proto::ClientMessage::Heartbeat& heartbeat) {
  if (heartbeat.incarnation() > kMaxIncarnation) {
    throw std::invalid_argument(fmt::format("incarnation {} exceeds the limit of {}",
                                            heartbeat.incarnation(), kMaxIncarnation));
  }
  const auto entry = sessions_.find(session_id);
  if (entry == sessions_.end()) return;
  isolation_.record_heartbeat(now);
  check_closed_ports(now);
  Session& session = entry->second;
  session.last_heartbeat_time = now;
  if (session.pod == nullptr && !claim_rank(now, session_id, session, heartbeat)) return;

  PodRecord& pod = *session.pod;
  RankRecord& rank = pod.ranks[session.registration.rank()];
  KVHANDOFF_ASSERT(rank.session_id == session_id);
  if (rank.is_overdue || rank.is_stalled != heartbeat.is_stalled()) {
    actions_.signalled_pods.insert(pod.domain.pod);
  }
  rank.last_heartbeat_time = rank.last_answer_time = pod.last_heartbeat_time = now;
  rank.unobserved_silence = {};
  rank.heartbeat_deadline = now + options_.heartbeat_timeout;
  rank.incarnation = heartbeat.incarnation();
  rank.backlog_end = now + net::from_microseconds(heartbeat.backlog_us());
  rank.is_overdue = rank.is_silent = false;
  rank.is_draining = heartbeat.is_draining();
  rank.is_stalled = heartbeat.is_stalled();
  rank.is_duplicate = heartbeat.is_duplicate();
  if (rank.incarnation > pod.incarnation) {
    pod.incarnation = rank.incarnation;
    // Watchers ignore a lease grant whose incarnation they know to be dead.
    if (pod.is_leased()) actions_.reincarnated_pods.insert(pod.domain.pod);
  }
  if (heartbeat.requests_reply()) instruct_rank(pod, rank);
  if (rank.is_draining || pod.state != PodReport::HEALTHY) {
    update_drain_state(now, pod);
    admit_if_ready(now, pod);
    start_due_probes(now, pod);
  }
}

void PodHealthTable::set_refused(SessionId session_id, bool is_refused) {
  const auto entry = sessions_.find(session_id);
  if (entry == sessions_.end() || entry->second.pod == nullptr) return;
  entry->second.pod->is_refused = is_refused;
}

void PodHealthTable::record_leave(TimePoint now, SessionId session_id) {
  const auto entry = sessions_.find(session_id);
  if (entry == sessions_.end() || entry->second.pod == nullptr) return;
  PodRecord& pod = *entry->second.pod;
  RankRecord& rank = pod.ranks[entry->second.registration.rank()];
  if (!rank.is_draining) return;
  unbind_session(now, rank);
  sessions_.erase(entry);
  mark_rank_left(now, pod, rank);
  remove_if_obsolete(now, pod);
}

void PodHealthTable::mark_rank_left(TimePoint now, PodRecord& pod, RankRecord& rank) {
  rank.heartbeat_deadline.reset();
  rank.has_left = true;
  update_drain_state(now, pod);
}

void PodHealthTable::record_disconnect(TimePoint now, SessionId session_id) {
  const auto entry = sessions_.find(session_id);
  if (entry == sessions_.end()) return;
  if (PodRecord* pod = entry->second.pod) {
    const std::size_t rank_index = entry->second.registration.rank();
    RankRecord& rank = pod->ranks[rank_index];
    unbind_session(now, rank);
    if (rank.heartbeat_deadline) {
      rank.heartbeat_deadline = std::max(grace_period_end_, now + options_.heartbeat_timeout);
      actions_.port_checks.push_back(pod->get_process(rank_index));
    } else if (pod->is_leased()) {
      actions_.changed_pods.insert(pod->domain.pod);
    }
  }
  sessions_.erase(entry);
}

bool PodHealthTable::is_awaiting_reconnect(const RankProcess& process) {
  const RankRecord* rank = find_rank(process);
  return rank != nullptr && rank->session_id == 0 && rank->is_alive();
}

// A firewall in front of this tracker can also reset its connections and refuse new ones. Then no
// rank or watcher reaches the tracker either, so a refusal counts only after later input.
void PodHealthTable::record_closed_port(TimePoint now, const RankProcess& process) {
  closed_ports_.push_back({process, now});
  check_closed_ports(now);
  actions_.pings_watchers = !closed_ports_.empty();
}

void PodHealthTable::check_closed_ports(TimePoint now) {
  std::erase_if(closed_ports_, [&](const ClosedPort& port) {
    if (!is_awaiting_reconnect(port.process)) return true;
    if (now - port.refusal_time > timeouts::kMaxRefusalAge) return true;
    if (!isolation_.has_input_since(port.refusal_time)) return false;
    mark_rank_failed(now, pods_.at(port.process.pod), port.process.rank,
                     "closed its heartbeat connection and its data port");
    return true;
  });
}

void PodHealthTable::record_watcher_input(TimePoint now) {
  isolation_.record_watcher_input(now);
  check_closed_ports(now);
}

void PodHealthTable::record_own_pause(TimePoint now) {
  extend_grace_period(now, timeouts::kMaxGracePeriod);
}

void PodHealthTable::record_short_pause(TimePoint now, Duration pause_time) {
  for (auto& [name, pod] : pods_) {
    for (RankRecord& rank : pod.ranks) {
      if (rank.last_answer_time < now) rank.unobserved_silence += pause_time;
    }
  }
}

void PodHealthTable::record_busy_time(TimePoint start_time, Duration busy_time) {
  if (is_in_grace_period(start_time)) return;
  for (auto& [name, pod] : pods_) {
    for (RankRecord& rank : pod.ranks) {
      // A new connection can wait for many ticks before an overloaded tracker accepts it.
      if (!rank.heartbeat_deadline || rank.session_id == 0 || rank.last_answer_time >= start_time) {
        continue;
      }
      *rank.heartbeat_deadline -= busy_time;
      rank.last_answer_time -= busy_time;
    }
  }
}

void PodHealthTable::extend_grace_period(TimePoint now, Duration duration) {
  const TimePoint end_time = now + duration;
  for (auto& [name, pod] : pods_) {
    for (RankRecord& rank : pod.ranks) {
      if (!rank.heartbeat_deadline) continue;
      if (duration >= 2 * timeouts::kMinTrackerPause) stale_input_end_ = end_time;
      grace_period_end_ = std::max(grace_period_end_, end_time);
      rank.heartbeat_deadline = std::max(*rank.heartbeat_deadline, grace_period_end_);
    }
  }
}

void PodHealthTable::check_timeouts(TimePoint now, bool has_tracker_quorum) {
  isolation_.record_tracker_quorum(now, has_tracker_quorum);
  // Retransmissions back off, so the time that ranks need to reach the tracker after a partition
  // grows with the length of the partition.
  if (const std::optional<Duration> isolation = isolation_.get_isolation(now)) {
    extend_grace_period(now, std::min(2 * *isolation, timeouts::kMaxGracePeriod));
  }
  bool has_live_rank = false;
  bool is_awaiting_rank = false;
  for (auto entry = pods_.begin(); entry != pods_.end();) {
    PodRecord& pod = (entry++)->second;
    check_heartbeats(now, pod);
    start_due_probes(now, pod);
    has_live_rank = has_live_rank || std::ranges::any_of(pod.ranks, &RankRecord::is_alive);
    check_open_probes(now, pod);
    is_awaiting_rank = is_awaiting_rank || has_late_rank(now, pod);
    remove_if_obsolete(now, pod);
  }
  isolation_.set_awaiting_rank(now, is_awaiting_rank);
  if (isolation_.needs_round_trip(now) || (has_live_rank && isolation_.needs_watcher_input(now))) {
    request_ping(now);
  }
}

void PodHealthTable::request_ping(TimePoint now) {
  if (now < next_ping_time_) return;
  next_ping_time_ = now + isolation_.get_ping_interval();
  actions_.pings_watchers = true;
  if (!isolation_.needs_round_trip(now)) return;
  // The watchers may have failed together with the late rank. Its successor may be the only live
  // process, and holds no rank until this tracker has voted.
  std::vector<std::pair<TimePoint, SessionId>> senders;
  senders.reserve(sessions_.size());
  for (const auto& [session_id, session] : sessions_) {
    senders.emplace_back(session.last_heartbeat_time, session_id);
  }
  const auto end = std::next(senders.begin(),
                             std::min<std::ptrdiff_t>(std::ssize(senders), kMaxPingedRankCount));
  std::ranges::partial_sort(senders, end, std::greater<>());
  senders.erase(end, senders.end());
  for (const auto& [time, session_id] : senders) actions_.pinged_sessions.push_back(session_id);
}

void PodHealthTable::check_heartbeats(TimePoint now, PodRecord& pod) {
  for (std::size_t rank_index = 0; rank_index < pod.ranks.size(); ++rank_index) {
    RankRecord& rank = pod.ranks[rank_index];
    if (!rank.heartbeat_deadline) continue;
    if (!rank.is_overdue && now >= *rank.heartbeat_deadline - rank.overdue_margin) {
      rank.is_overdue = true;
      actions_.signalled_pods.insert(pod.domain.pod);
    }
    if (rank.is_overdue) probe_overdue_rank(now, pod, rank_index);
    if (now < *rank.heartbeat_deadline) continue;
    const Duration loss_timeout = std::max(timeouts::kRankLossTimeout, options_.heartbeat_timeout);
    if (now - rank.last_answer_time + std::min(rank.unobserved_silence, loss_timeout / 2) >=
        loss_timeout) {
      mark_rank_failed(now, pod, rank_index,
                       fmt::format("sent no heartbeat and passed no probe for {} ms",
                                   net::to_milliseconds(loss_timeout)));
    } else if (!rank.is_silent) {
      mark_rank_silent(now, pod, rank_index);
    }
  }
}

void PodHealthTable::remove_from_indices(const PodRecord& pod) {
  pods_by_host_.remove_pod(pod.domain.host, pod);
  for (const RankRecord& rank : pod.ranks) pods_by_address_.remove_pod(rank.data_address, pod);
}

void PodHealthTable::remove_if_obsolete(TimePoint now, PodRecord& pod) {
  if (!pod.is_obsolete(now)) return;
  for (RankRecord& rank : pod.ranks) unbind_session(now, rank);
  max_removed_incarnation_ = std::max(max_removed_incarnation_, pod.min_leased_incarnation - 1);
  remove_from_indices(pod);
  pods_.erase(*actions_.changed_pods.insert(pod.domain.pod).first);
}

void PodHealthTable::update_drain_state(TimePoint now, PodRecord& pod) {
  const bool is_draining = std::ranges::any_of(
      pod.ranks, [](const RankRecord& rank) { return rank.is_alive() && rank.is_draining; });
  if (pod.state == PodReport::HEALTHY && is_draining) {
    set_state(pod, PodReport::DRAINING, "finishing its work before it exits");
  } else if (pod.state == PodReport::DRAINING && !is_draining) {
    pod.restart_probes(now);
    set_state(pod, PodReport::JOINING, "some ranks left after a drain");
  }
}

void PodHealthTable::instruct_rank(const PodRecord& pod, const RankRecord& rank) {
  if (rank.session_id == 0) return;
  actions_.instructions.emplace_back(rank.session_id, pod.create_instruction(rank));
}

void PodHealthTable::set_state(PodRecord& pod, PodReport::State state, std::string evidence) {
  if (pod.state == state && pod.evidence == evidence) return;
  pod.state = state;
  pod.evidence = std::move(evidence);
  pod.assert_invariants();
  actions_.changed_pods.insert(pod.domain.pod);
}

Duration PodHealthTable::add_jitter(Duration duration) {
  return duration +
         Duration(std::uniform_int_distribution<Duration::rep>(0, duration.count() / 4)(random_));
}

}  // namespace kvhandoff::tracker
