#include "library/tracker/pod_record.h"

#include <fmt/format.h>

#include <algorithm>

#include "library/assertion.h"
#include "library/timeouts.h"

namespace kvhandoff::tracker {

bool PodRecord::is_complete() const {
  return std::ranges::all_of(ranks, [&](const RankRecord& rank) {
    return rank.is_responsive() && !rank.is_draining && rank.incarnation >= min_leased_incarnation;
  });
}

bool PodRecord::has_passed_probes() const {
  return is_complete() && std::ranges::all_of(ranks, &RankRecord::has_passed_probe);
}

bool PodRecord::has_seen_all_ranks() const {
  return std::ranges::all_of(ranks,
                             [](const RankRecord& rank) { return rank.process_id.has_value(); });
}

bool PodRecord::is_obsolete(TimePoint now) const {
  if (std::ranges::any_of(ranks, &RankRecord::is_alive)) return false;
  if (state == proto::PodReport::JOINING || std::ranges::all_of(ranks, &RankRecord::has_left)) {
    return true;
  }
  const bool was_draining = std::ranges::any_of(ranks, &RankRecord::is_draining);
  return now - last_heartbeat_time >=
         (was_draining ? timeouts::kDrainedPodRetention : timeouts::kDeadPodRetention);
}

void PodRecord::restart_probes(TimePoint first_probe_time) {
  for (RankRecord& rank : ranks) {
    rank.probe_id = 0;
    rank.has_passed_probe = false;
    rank.next_probe_time = first_probe_time;
  }
}

void PodRecord::assert_invariants() const {
  KVHANDOFF_ASSERT(!ranks.empty());
  KVHANDOFF_ASSERT(voted_through < min_leased_incarnation);
  KVHANDOFF_ASSERT(min_leased_incarnation <= incarnation + (is_leased() ? 0 : 1));
}

proto::PodReport PodRecord::create_report(bool includes_signals) const {
  assert_invariants();
  proto::PodReport report;
  report.set_host(domain.host);
  report.set_pod(domain.pod);
  report.set_fingerprint(fingerprint);
  report.set_is_decode_pod(is_decode_pod);
  report.set_state(state);
  report.set_incarnation(incarnation);
  report.set_voted_through(voted_through);
  report.set_min_leased_incarnation(min_leased_incarnation);
  report.set_evidence(evidence);
  for (const RankRecord& rank : ranks) {
    proto::PodReport::Rank& entry = *report.add_ranks();
    entry.set_data_address(rank.data_address.to_string());
    entry.set_service_address(rank.service_address);
    entry.set_connected(rank.session_id != 0 || rank.is_alive());
    entry.set_process_id(rank.process_id.value_or(0));
    entry.set_is_stalled(includes_signals && rank.is_stalled);
    entry.set_is_overdue(includes_signals && rank.is_overdue);
  }
  return report;
}

proto::TrackerMessage::Instruction PodRecord::create_instruction(const RankRecord& rank) const {
  proto::TrackerMessage::Instruction instruction;
  // Each further rank raises `min_leased_incarnation`, and no lease is possible before the last.
  if (has_seen_all_ranks())
    instruction.set_min_incarnation(std::max(incarnation, min_leased_incarnation));
  instruction.set_voted_through(voted_through);
  instruction.set_is_reachable(rank.is_reachable);
  if (!rank.is_reachable && !rank.probe_failure.empty()) {
    instruction.mutable_error()->set_cause(proto::RegistrationError::ADDRESS);
    instruction.mutable_error()->set_description(
        fmt::format("trackers cannot read from the advertised address {}: {}",
                    rank.data_address.to_string(), rank.probe_failure));
  }
  return instruction;
}

}  // namespace kvhandoff::tracker
