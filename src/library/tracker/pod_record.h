// One tracker's soft state about one pod.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "kvhandoff/liveness.pb.h"
#include "kvhandoff/types.h"

namespace kvhandoff::tracker {

/// Names one connection from a rank. Zero is none.
using SessionId = std::uint64_t;
/// Zero is none.
using ProbeId = std::uint64_t;

struct RankRecord {
  /// Empty until the rank registers with this tracker for the first time.
  std::optional<std::uint64_t> process_id;
  SessionId session_id = 0;
  Address data_address;
  std::string service_address;
  Incarnation incarnation = 0;
  /// Empty once the rank is lost or has left, so that each loss causes one vote.
  std::optional<TimePoint> heartbeat_deadline;
  bool is_draining = false;
  TimePoint backlog_end;

  ProbeId probe_id = 0;
  TimePoint last_probe_time;
  TimePoint next_probe_time;
  /// A report or a failed probe points at this rank, so one failed probe is enough to quarantine.
  bool is_under_suspicion = false;
  bool has_passed_probe = false;

  [[nodiscard]] bool is_alive() const { return heartbeat_deadline.has_value(); }
};

struct PodRecord {
  FailureDomain domain;
  proto::Opinion::State state = proto::Opinion::JOINING;
  std::string evidence = "waiting for every rank to register and pass a data probe";
  /// The highest that any rank has reported.
  Incarnation incarnation = 0;
  Incarnation voted_through = 0;
  Incarnation vouches_above = 0;
  std::vector<RankRecord> ranks;

  TimePoint last_heartbeat_time;
  /// Set if the pod has come back from a failure.
  std::optional<TimePoint> readmit_time;
  unsigned flap_count = 0;
  /// How long the pod still has to wait once its probes pass.
  Duration readmit_delay{};

  [[nodiscard]] bool is_vouched_for() const {
    return state == proto::Opinion::HEALTHY || state == proto::Opinion::DRAINING;
  }

  [[nodiscard]] bool has_failed() const {
    return state == proto::Opinion::DEAD || state == proto::Opinion::QUARANTINED;
  }

  /// Whether every rank serves an incarnation for which this tracker could vouch.
  [[nodiscard]] bool is_complete() const {
    return std::ranges::all_of(ranks, [&](const RankRecord& rank) {
      return rank.is_alive() && !rank.is_draining && rank.incarnation > vouches_above;
    });
  }

  [[nodiscard]] bool has_passed_probes() const {
    return is_complete() && std::ranges::all_of(ranks, &RankRecord::has_passed_probe);
  }

  /// Discards the probe results so far, and those that are still to come.
  void restart_probes(TimePoint start_time) {
    for (RankRecord& rank : ranks) {
      rank.probe_id = 0;
      rank.has_passed_probe = false;
      rank.next_probe_time = start_time;
    }
  }

  [[nodiscard]] proto::Opinion get_opinion() const {
    proto::Opinion opinion;
    opinion.set_host(domain.host);
    opinion.set_pod(domain.pod);
    opinion.set_state(state);
    opinion.set_incarnation(incarnation);
    opinion.set_voted_through(voted_through);
    opinion.set_vouches_above(vouches_above);
    opinion.set_evidence(evidence);
    for (const RankRecord& rank : ranks) {
      proto::Opinion::Rank& entry = *opinion.add_ranks();
      entry.set_data_address(rank.data_address.to_string());
      entry.set_service_address(rank.service_address);
      entry.set_connected(rank.session_id != 0);
    }
    return opinion;
  }

  [[nodiscard]] proto::TrackerMessage get_instruction() const {
    proto::TrackerMessage message;
    message.mutable_instruction()->set_min_incarnation(std::max(incarnation, vouches_above + 1));
    message.mutable_instruction()->set_voted_through(voted_through);
    return message;
  }
};

}  // namespace kvhandoff::tracker
