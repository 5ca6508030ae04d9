#pragma once

#include <array>
#include <deque>
#include <map>
#include <random>
#include <set>
#include <unordered_map>
#include <vector>

#include "kvhandoff/tracker.h"
#include "library/tracker/isolation_monitor.h"
#include "library/tracker/pod_index.h"
#include "library/tracker/pod_record.h"

namespace kvhandoff::tracker {

/// A probe that tests a suspicion against a healthy pod never waits. Only so many others are open
/// at once, because probes that wait behind each other would time out and be repeated without end.
/// Those that may well time out have a limit of their own, and so do not delay an admission.
enum class ProbeClass : std::uint8_t { kUrgent, kRoutine, kDoubtful };

/// What the owner of a `PodHealthTable` has to do.
struct TrackerActions {
  struct Probe {
    ProbeId probe_id;
    RankProcess target;
    /// The pod is healthy, so a failure could quarantine it.
    bool can_cause_vote;
    /// Only a large probe finds an MTU black hole, but on a slow link it delays the heartbeats.
    /// The ranks of a pod share their link, so only the first one gets large probes, and only for
    /// its admission or under suspicion.
    bool is_large;
    ProbeClass probe_class;
  };

  std::vector<std::pair<SessionId, proto::TrackerMessage::Instruction>> instructions;
  /// These get a ping. It shows a process that waits for its rank that the connection works, and
  /// the answer of a responsive rank shows the tracker that it can send.
  std::vector<SessionId> pinged_sessions;
  std::vector<Probe> probes;
  /// Probe each of these on a new connection, and call `record_answer` if the probe passes.
  std::vector<RankProcess> liveness_probes;
  /// Connect to each of these data ports, and call `record_closed_port` if it refuses.
  std::vector<RankProcess> port_checks;
  /// The pods whose report every watcher needs again.
  std::set<std::string> changed_pods;
  /// The pods that keep their lease under a higher incarnation.
  std::set<std::string> reincarnated_pods;
  /// The pods whose report only routers need again.
  std::set<std::string> signalled_pods;
  /// The reports that have just turned against a pod.
  std::vector<proto::PodReport> votes;
  /// Ask some watchers for input.
  bool pings_watchers = false;
};

struct ProbeResult {
  /// Why the probe failed. Empty if it passed.
  std::string failure;
  /// Its connection was silent, but the rank served the same read on another one meanwhile.
  bool is_inconclusive = false;
  /// Its connection was reset or refused.
  bool is_connection_broken = false;
  /// Nothing arrived in time.
  bool is_silent = false;
};

/// One tracker's decisions: evidence goes in, and votes, probes and instructions come out. It has
/// no I/O and no clock, and every `now` is observed time. `PodRecord` has the transitions.
///
/// A rank is silent when its heartbeats stop. A congested or lossy link causes that too, so silence
/// only quarantines the pod. A rank is lost when it also answers on no other connection, or when
/// its connection has closed and its data port refuses connections. A closed connection alone is no
/// evidence, because a fault of the tracker closes connections too.
class PodHealthTable {
 public:
  /// `options` outlives the table.
  PodHealthTable(const TrackerOptions& options, std::uint64_t jitter_seed)
      : options_(options), random_(jitter_seed), isolation_(options.heartbeat_timeout) {}

  /// Throws std::invalid_argument if `registration` is malformed or repeated.
  void register_rank(TimePoint now, SessionId session_id, const proto::Registration& registration);
  /// A session takes its rank with the first heartbeat at which no live process holds the rank.
  /// Throws std::invalid_argument if the incarnation is out of range.
  void record_heartbeat(TimePoint now, SessionId session_id,
                        const proto::ClientMessage::Heartbeat& heartbeat);
  /// Whether the session's fingerprint is refused at present.
  void set_refused(SessionId session_id, bool is_refused);
  void record_leave(TimePoint now, SessionId session_id);
  void record_disconnect(TimePoint now, SessionId session_id);
  void record_closed_port(TimePoint now, const RankProcess& process);
  /// Any message from a watcher that is not a tracker.
  void record_watcher_input(TimePoint now);
  /// Another node has answered a message that the tracker sent at `send_time` or later.
  void record_round_trip(TimePoint now, TimePoint send_time) {
    isolation_.record_round_trip(now, send_time);
  }
  void record_failure_report(TimePoint now, const std::string& pod_name);
  void record_probe(TimePoint now, const TrackerActions::Probe& probe, const ProbeResult& result);
  /// `process` passed a probe that started at `probe_time`.
  void record_answer(TimePoint now, const RankProcess& process, TimePoint probe_time);
  /// The tracker itself was paused. Ranks may have closed their connections meanwhile, so for a
  /// grace period their silence is no evidence against them.
  void record_own_pause(TimePoint now);
  /// A pause that needs no grace period has just ended, and observed time omits `pause_time` of it.
  /// Such pauses make up at most half of the silence after which a rank is lost.
  void record_short_pause(TimePoint now, Duration pause_time);
  /// The tracker has handled input without a break since its tick at `start_time`, and observed
  /// time omits `busy_time` of that. It was running, so all of it is silence of the connected ranks
  /// that have not answered since that tick.
  void record_busy_time(TimePoint start_time, Duration busy_time);
  /// Applies the timeouts and starts the probes that are due. `has_tracker_quorum` says whether a
  /// majority of the trackers answered within half of `heartbeat_timeout`.
  void check_timeouts(TimePoint now, bool has_tracker_quorum);

  [[nodiscard]] TrackerActions take_actions() { return std::exchange(actions_, {}); }
  [[nodiscard]] const std::map<std::string, PodRecord>& get_pods() const { return pods_; }
  /// Whether `process` has no connection and is not lost yet.
  [[nodiscard]] bool is_awaiting_reconnect(const RankProcess& process);
  /// Whether silence may be due to a pause or an isolation of this tracker.
  [[nodiscard]] bool is_in_grace_period(TimePoint now) const { return now < grace_period_end_; }

 private:
  struct Session {
    proto::Registration registration;
    /// Null unless the session holds its rank. Then the rank's `session_id` is this session's.
    PodRecord* pod = nullptr;
    /// When the session registered or last held its rank.
    TimePoint claim_time;
    TimePoint last_heartbeat_time{};
  };
  struct ProbeQueue {
    /// A large probe counts several times.
    std::size_t open_count = 0;
    /// The pods with a due probe, in their order of arrival, and the same as a set.
    std::deque<std::string> pod_order;
    std::set<std::string> waiting_pods;
  };
  struct ClosedPort {
    RankProcess process;
    TimePoint refusal_time;
  };

  /// Returns whether the session now holds its rank. Otherwise it may send the session an error.
  bool claim_rank(TimePoint now, SessionId session_id, Session& session,
                  const proto::ClientMessage::Heartbeat& heartbeat);
  /// Whether some process has held the rank of `registration`, or its pod with another layout.
  [[nodiscard]] bool has_seen_rank(const proto::Registration& registration) const;
  void bind_session(TimePoint now, SessionId session_id, Session& session, Incarnation incarnation);
  void unbind_session(TimePoint now, RankRecord& rank);
  /// Null unless `process` is the present process of its rank.
  [[nodiscard]] RankRecord* find_rank(const RankProcess& process);
  void remove_from_indices(const PodRecord& pod);
  void remove_if_obsolete(TimePoint now, PodRecord& pod);
  void extend_grace_period(TimePoint now, Duration duration);
  void check_heartbeats(TimePoint now, PodRecord& pod);
  void probe_overdue_rank(TimePoint now, PodRecord& pod, std::size_t rank_index);
  void check_closed_ports(TimePoint now);
  void mark_rank_left(TimePoint now, PodRecord& pod, RankRecord& rank);
  void mark_rank_silent(TimePoint now, PodRecord& pod, std::size_t rank_index);
  void mark_rank_failed(TimePoint now, PodRecord& pod, std::size_t rank_index,
                        std::string_view cause);
  /// For the back-off of `pod`, whose own rank has failed.
  void record_own_failure(TimePoint now, PodRecord& pod) const;
  /// Turns this tracker's report of `pod` to `state`, which is DEAD or QUARANTINED.
  void vote_against(TimePoint now, PodRecord& pod, proto::PodReport::State state,
                    const std::string& evidence);
  void update_drain_state(TimePoint now, PodRecord& pod);
  /// Whether so many hosts have recent failure reports that the network itself is overloaded.
  [[nodiscard]] bool is_network_congested(TimePoint now);
  /// Sets `RankRecord::could_send_probe`, or asks for the answer that it needs.
  void check_open_probes(TimePoint now, PodRecord& pod);
  /// Pings some watchers, and some ranks if the tracker needs a round trip.
  void request_ping(TimePoint now);
  void start_due_probes(TimePoint now, PodRecord& pod);
  /// Counts one more open probe of `probe_class`, or else returns false and queues `pod`.
  [[nodiscard]] bool reserve_probe(ProbeClass probe_class, bool is_large, const PodRecord& pod);
  void release_probe(TimePoint now, const TrackerActions::Probe& probe);
  void apply_probe_result(TimePoint now, const TrackerActions::Probe& probe,
                          const ProbeResult& result);
  /// For a dead pod that has returned with a new incarnation, and cannot be admitted yet.
  void quarantine_revived_pod(PodRecord& pod, std::string evidence);
  void admit_if_ready(TimePoint now, PodRecord& pod);
  void instruct_rank(const PodRecord& pod, const RankRecord& rank);
  void set_state(PodRecord& pod, proto::PodReport::State state, std::string evidence);
  /// `pod` and the pods that share its verdicts.
  [[nodiscard]] std::vector<PodRecord*> get_verdict_unit(PodRecord& pod);
  /// The admitted pods of the verdict unit that may share the fault of `rank`.
  [[nodiscard]] std::vector<PodRecord*> get_affected_pods(TimePoint now, PodRecord& pod,
                                                          const RankRecord& rank);
  /// Returns between 1 and 1.25 times `duration`.
  [[nodiscard]] Duration add_jitter(Duration duration);

  const TrackerOptions& options_;
  std::minstd_rand random_;
  std::map<std::string, PodRecord> pods_;
  PodIndex<std::string> pods_by_host_;
  /// A pod stays under the address of a lost rank until another process takes that rank.
  PodIndex<Address> pods_by_address_;
  std::unordered_map<SessionId, Session> sessions_;
  /// Refusals that count as soon as later input shows that this tracker's network works.
  std::vector<ClosedPort> closed_ports_;
  /// The latest failure report about each host.
  std::map<std::string, TimePoint> report_times_;
  /// By `ProbeClass`.
  std::array<ProbeQueue, 3> probe_queues_;
  TrackerActions actions_;
  IsolationMonitor isolation_;
  ProbeId last_probe_id_ = 0;
  /// No removed pod had a vote against a higher incarnation.
  Incarnation max_removed_incarnation_ = 0;
  TimePoint grace_period_end_;
  /// Until then, input may be as old as a long pause or isolation of this tracker.
  TimePoint stale_input_end_;
  TimePoint next_ping_time_;
};

}  // namespace kvhandoff::tracker
