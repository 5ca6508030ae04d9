// One tracker's soft state about one pod.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "kvhandoff/liveness.pb.h"
#include "kvhandoff/types.h"
#include "library/tracker/readmission_back_off.h"

namespace kvhandoff::tracker {

/// Names one connection from a rank. Later connections have higher ids. Zero is none.
using SessionId = std::uint64_t;
/// Zero is none.
using ProbeId = std::uint64_t;

/// Names one process of a rank, so that a late result never applies to its successor.
struct RankProcess {
  std::string pod;
  std::size_t rank;
  std::uint64_t process_id;
  Address data_address;
};

/// Describes one process. A new process for the same rank starts with a new record.
struct RankRecord {
  /// Empty until some process registers as this rank.
  std::optional<std::uint64_t> process_id;
  /// Zero while the process has no connection.
  SessionId session_id = 0;
  TimePoint connect_time;
  Address data_address;
  std::string service_address;
  /// The process is overdue this long before `heartbeat_deadline`.
  Duration overdue_margin{};

  Incarnation incarnation = 0;
  TimePoint last_heartbeat_time;
  /// When the rank turns silent. Empty once it is lost or has left, so that each loss causes at
  /// most one vote.
  std::optional<TimePoint> heartbeat_deadline;
  /// When its last heartbeat arrived, or it last passed a probe.
  TimePoint last_answer_time;
  /// The tracker's short pauses since then, which observed time omits.
  Duration unobserved_silence{};
  TimePoint next_liveness_probe_time;
  TimePoint backlog_end;
  bool is_overdue = false;
  /// It has missed `heartbeat_deadline`, and has sent no heartbeat since.
  bool is_silent = false;
  /// These three repeat the latest heartbeat.
  bool is_draining = false;
  bool is_stalled = false;
  bool is_duplicate = false;
  /// It exited in order after a drain.
  bool has_left = false;

  /// The probe whose result is awaited.
  ProbeId probe_id = 0;
  TimePoint last_probe_time;
  TimePoint next_probe_time;
  /// Another node answered the tracker while the latest probe was open, so its silence is evidence.
  bool could_send_probe = false;
  /// No failure report causes a probe before this time.
  TimePoint min_report_probe_time;
  /// A report or a failed probe points at this rank, so one failed probe is enough to quarantine.
  bool is_under_suspicion = false;
  /// The connection of the last probe was reset or refused.
  bool has_broken_probe = false;
  /// The last probe failed, although an earlier one had reached the process.
  bool has_failed_probe = false;
  /// It passed a probe since the last `PodRecord::restart_probes`.
  bool has_passed_probe = false;
  /// The process has ever passed a probe, so its advertised address works.
  bool is_reachable = false;
  /// When the first probe of the process failed, if none has passed.
  std::optional<TimePoint> first_failure_time;
  /// Why its probes fail, once a retry has failed too. A single probe can fail because of lost
  /// packets, or on a connection to an earlier process.
  std::string probe_failure;

  [[nodiscard]] bool is_alive() const { return heartbeat_deadline.has_value(); }
  [[nodiscard]] bool is_responsive() const { return is_alive() && !is_silent; }
  /// The last message of an exiting process can be lost when it closes the connection.
  [[nodiscard]] bool has_exited_in_drain() const { return is_draining && session_id == 0; }
};

/// The state changes as follows:
///
///   from                         to           when
///   JOINING, DEAD, QUARANTINED   HEALTHY      the pod is complete and every rank passes a probe
///   HEALTHY                      DRAINING     a rank starts to drain
///   DRAINING                     JOINING      the last draining rank leaves
///   HEALTHY, DRAINING            QUARANTINED  a rank is silent, or fails a probe under suspicion
///   any but JOINING              DEAD         a rank is lost
///   DEAD                         QUARANTINED  the pod is complete, but fails a probe or has
///   flapped
///
/// Invariants: `voted_through < min_leased_incarnation <= incarnation + 1`, and none of the three
/// decreases. While the pod has a lease, `min_leased_incarnation <= incarnation`.
struct PodRecord {
  FailureDomain domain;
  std::string fingerprint;
  bool is_decode_pod = false;
  proto::PodReport::State state = proto::PodReport::JOINING;
  std::string evidence = "waiting for every rank to register and pass a data probe";
  /// The highest that any rank has reported.
  Incarnation incarnation = 0;
  Incarnation voted_through = 0;
  Incarnation min_leased_incarnation = 1;
  std::vector<RankRecord> ranks;

  /// When the newest process registered.
  TimePoint start_time;
  TimePoint last_heartbeat_time;
  /// When a rank last stopped being responsive.
  TimePoint loss_time;
  ReadmissionBackOff back_off;
  /// No router or consumer has its fingerprint. It serves nobody, and may be restarted in a loop,
  /// so it shares no verdict with its host.
  bool is_refused = false;

  [[nodiscard]] bool shares_host_verdict() const { return !is_refused && !is_decode_pod; }
  [[nodiscard]] bool is_leased() const {
    return state == proto::PodReport::HEALTHY || state == proto::PodReport::DRAINING;
  }
  [[nodiscard]] bool has_failed() const {
    return state == proto::PodReport::DEAD || state == proto::PodReport::QUARANTINED;
  }
  /// Whether every rank serves an incarnation on which this tracker could grant a lease.
  [[nodiscard]] bool is_complete() const;
  [[nodiscard]] bool has_passed_probes() const;
  /// Whether some process has registered for each rank.
  [[nodiscard]] bool has_seen_all_ranks() const;
  [[nodiscard]] RankProcess get_process(std::size_t rank_index) const {
    const RankRecord& rank = ranks[rank_index];
    return {domain.pod, rank_index, rank.process_id.value_or(0), rank.data_address};
  }
  /// Whether the tracker has no further use for the record.
  [[nodiscard]] bool is_obsolete(TimePoint now) const;
  /// Discards the probe results so far, and those that are still to come.
  void restart_probes(TimePoint first_probe_time);
  void assert_invariants() const;

  /// `includes_signals` adds what only routers need.
  [[nodiscard]] proto::PodReport create_report(bool includes_signals) const;
  [[nodiscard]] proto::TrackerMessage::Instruction create_instruction(const RankRecord& rank) const;
};

}  // namespace kvhandoff::tracker
