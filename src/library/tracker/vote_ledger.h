// One tracker's decisions: evidence goes in; votes, probes and instructions come out. No I/O and no
// clock. Every `now` is observed time.
#pragma once

#include <map>
#include <random>
#include <set>
#include <unordered_map>
#include <vector>

#include "kvhandoff/tracker.h"
#include "library/tracker/pod_record.h"

namespace kvhandoff::tracker {

/// What the ledger's owner has to do.
struct LedgerActions {
  struct Probe {
    ProbeId probe_id;
    std::string pod;
    std::size_t rank;
    Address address;
    /// The pod is healthy, so a failure could quarantine it.
    bool can_cause_vote;
  };

  std::vector<std::pair<SessionId, proto::TrackerMessage>> instructions;
  std::vector<Probe> probes;
  /// The pods whose opinion the watchers need again.
  std::set<std::string> changed_pods;
  /// The opinions that have just turned against a pod.
  std::vector<proto::Opinion> votes;
};

struct ProbeResult {
  /// Why the probe failed. Empty if it passed.
  std::string failure;
  /// Its connection was silent, but the rank served the same read on another one meanwhile.
  bool is_inconclusive = false;
};

class VoteLedger {
 public:
  VoteLedger(const TrackerOptions& options, std::uint64_t jitter_seed)
      : options_(options), random_(jitter_seed) {}

  /// Throws std::invalid_argument if `registration` is malformed.
  void register_rank(TimePoint now, SessionId session_id, const proto::Registration& registration);
  /// These three ignore a session that a later registration has replaced.
  void record_heartbeat(TimePoint now, SessionId session_id,
                        const proto::ClientMessage::Heartbeat& heartbeat);
  void record_leave(TimePoint now, SessionId session_id);
  void record_disconnect(TimePoint now, SessionId session_id);
  void record_report(TimePoint now, const std::string& pod_name);
  void record_probe(TimePoint now, const LedgerActions::Probe& probe, const ProbeResult& result);
  /// The tracker itself was paused. Ranks may have closed their connections meanwhile, so for a
  /// grace period neither silence nor a closed connection is evidence against them.
  void record_own_pause(TimePoint now);
  /// Applies the heartbeat timeout and starts the probes that are due.
  void check_timeouts(TimePoint now, bool has_tracker_quorum);

  [[nodiscard]] LedgerActions take_actions() { return std::exchange(actions_, {}); }
  [[nodiscard]] const std::map<std::string, PodRecord>& get_pods() const { return pods_; }

 private:
  struct Session {
    PodRecord* pod;
    std::size_t rank;
  };

  PodRecord& get_registered_pod(TimePoint now, const proto::Registration& registration);
  void extend_grace_period(TimePoint end_time);
  void end_session(RankRecord& rank);
  void lose_rank(TimePoint now, PodRecord& pod, std::size_t rank_index, std::string_view cause);
  /// Turns this tracker's opinion of `pod`, and of all that share its fate, to `state`.
  void vote_against(TimePoint now, PodRecord& pod, proto::Opinion::State state,
                    const std::string& evidence);
  void update_drain_state(TimePoint now, PodRecord& pod);
  void start_due_probes(TimePoint now, PodRecord& pod);
  void admit_if_ready(TimePoint now, PodRecord& pod);
  void instruct_ranks(const PodRecord& pod);
  void set_state(PodRecord& pod, proto::Opinion::State state, std::string evidence);
  [[nodiscard]] std::vector<PodRecord*> get_verdict_unit(PodRecord& pod);
  /// Returns between 1 and 1.25 times `duration`.
  [[nodiscard]] Duration add_jitter(Duration duration);

  const TrackerOptions& options_;
  std::minstd_rand random_;
  std::map<std::string, PodRecord> pods_;
  std::unordered_map<SessionId, Session> sessions_;
  LedgerActions actions_;
  ProbeId last_probe_id_ = 0;
  TimePoint last_heartbeat_time_;
  /// A majority of the trackers has answered since then.
  TimePoint last_peer_time_;
  TimePoint grace_period_end_;
};

}  // namespace kvhandoff::tracker
