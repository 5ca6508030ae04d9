// After the drain nothing is leaked, and a pod whose faults ended serves transfers again.
#include <algorithm>
#include <cmath>
#include <map>

#include "tools/check/rules.h"

namespace kvhandoff::check {
namespace {

/// How long reconnecting and probing may take.
constexpr double kReadmissionMs = 4000;
/// A pod that flaps waits longer: this much, doubled for each vote against it, up to the maximum.
constexpr double kBackoffMs = 100;
constexpr double kMaxBackoffMs = 26000;
/// With this many expected transfers, even random placement skips a pod once in 500 million runs.
constexpr std::size_t kExpectedTransferCount = 20;

void check_final_nodes(const Evidence& evidence, const FinalState& state, Findings& findings) {
  std::map<std::string_view, const NodeSample*> samples;
  for (const NodeSample& sample : state.nodes) samples[sample.node] = &sample;
  const Interval end{state.time_ms - kPromiseBoundMs, kForever};
  for (const std::string& node : evidence.list_nodes()) {
    const auto entry = samples.find(node);
    if (entry == samples.end()) {
      if (evidence.faults.has_node_fault(node, end)) {
        findings.add_exemption("nodes that had a fault at the end", node);
        continue;
      }
      findings.add_violation("node_lost", state.time_ms,
                             fmt::format("{} did not answer after the drain", node));
      continue;
    }
    const std::uint64_t used_bytes = entry->second->pool_used_bytes.value_or(0);
    const std::uint64_t open_count = entry->second->open_request_count.value_or(0);
    if (used_bytes == 0 && open_count == 0) continue;
    findings.add_violation("pool_not_full", state.time_ms,
                           fmt::format("{} holds {} pool bytes and {} requests after the drain",
                                       node, used_bytes, open_count));
  }
}

void check_offers_released(const Evidence& evidence, Findings& findings) {
  for (const EventRecord* offer : evidence.index.select_unambiguous_events("offer")) {
    if (evidence.index.get_attempt(*offer).find_event("release", offer->node) == nullptr) {
      findings.add_violation_unless(evidence.was_drained_after(*offer) ? "" : kNodeEnded,
                                    "offer_never_released", *offer, "offer has no release event");
    }
  }
}

/// The time from which `pod` must be in service again, or nothing if it had no fault.
std::optional<double> get_recovery_ms(const Evidence& evidence, std::string_view pod) {
  const bool is_host_scope = evidence.record.run.settings.failure_domain == "host";
  std::optional<double> fault_end_ms;
  for (const TimedFault& fault : evidence.faults.get_faults()) {
    const bool is_on_host =
        evidence.faults.get_host_name(fault.target) == evidence.faults.get_host_name(pod);
    if (!evidence.faults.affects_node(fault, pod) && !(is_host_scope && is_on_host)) continue;
    // The listed duration of an imported fault may include the time to load a model.
    const double listed_end_ms = is_imported(fault) ? fault.end_ms.value_or(-kForever) : -kForever;
    fault_end_ms =
        std::max({fault_end_ms.value_or(-kForever), fault.possible.end_ms, listed_end_ms});
  }
  if (!fault_end_ms) return std::nullopt;
  std::map<std::string_view, int> vote_counts;
  int max_vote_count = 0;
  for (const EventRecord* vote : evidence.index.get_events("vote")) {
    if (vote->pod == pod) max_vote_count = std::max(max_vote_count, ++vote_counts[vote->node]);
  }
  return *fault_end_ms + kReadmissionMs +
         std::min(kBackoffMs * std::exp2(max_vote_count), kMaxBackoffMs);
}

/// Whether the request of `admit` could have been a transfer from any pod.
bool could_use_any_pod(const Evidence& evidence, const EventRecord& admit) {
  const EventList& events = evidence.index.get_attempt(admit);
  const EventRecord* fallback = events.find_event("fallback");
  if (fallback != nullptr &&
      (fallback->reason == "short_prefill" ||
       evidence.faults.has_node_fault(admit.node, get_possible_interval(*fallback)))) {
    return false;
  }
  const RunSettings& settings = evidence.record.run.settings;
  if (settings.prefix_cache_tokens == 0 || admit.pod.empty()) return true;
  // A prompt goes to the pod that has its prefix. A prefill of the full duration had no such hit.
  const RequestRecord* request = evidence.index.get_history(admit.request_id).client;
  const EventRecord* start = events.find_event("prefill_start");
  if (request == nullptr || start == nullptr) return false;
  const EventRecord* end = events.find_event("prefill_end", start->node);
  const double rank_count = settings.sharding == "striped" ? settings.ranks_per_pod : 1;
  const double full_ms = request->input_length * settings.prefill_us_per_token / 1000 / rank_count;
  return end != nullptr && end->time_ms - start->time_ms >= full_ms;
}

/// Returns whether the pod served a transfer after its faults, or enough traffic expected it to.
bool check_pod_serves(const Evidence& evidence, const std::string& pod, double recovery_ms,
                      Findings& findings) {
  const Interval after{recovery_ms, evidence.record.run.end_ms};
  if (after.get_length_ms() <= 0 ||
      !evidence.faults.has_tracker_majority(after.widen(kReadmissionMs, 0))) {
    return false;
  }
  if (const std::optional<FinalState>& state = evidence.record.final_state) {
    const auto entry = std::ranges::find(state->pods, pod, &PodState::pod);
    const std::string verdict = entry == state->pods.end() ? "absent" : entry->verdict;
    if (verdict != "healthy" && state->time_ms > recovery_ms && !state->pods.empty()) {
      findings.add_violation("pod_not_readmitted", state->time_ms,
                             fmt::format("{} is {} long after its last fault ended", pod, verdict));
    }
  }
  const auto is_after = [&](const EventRecord* event) { return event->time_ms > recovery_ms; };
  const auto admit_count = static_cast<std::size_t>(
      std::ranges::count_if(evidence.index.get_events("admit"), [&](const EventRecord* admit) {
        return is_after(admit) && could_use_any_pod(evidence, *admit);
      }));
  if (std::ranges::any_of(evidence.index.get_events("transfer_end"), [&](const auto* end) {
        return end->pod == pod && is_after(end) && !is_history_event(*end);
      })) {
    return true;
  }
  if (admit_count < kExpectedTransferCount * evidence.record.run.settings.pods) return false;
  findings.add_violation("pod_not_used", recovery_ms,
                         fmt::format("{} served none of the {} requests that followed its recovery",
                                     pod, admit_count));
  return true;
}

}  // namespace

Coverage check_recovery(const Evidence& evidence, Findings& findings) {
  const std::optional<FinalState>& state = evidence.record.final_state;
  if (state) {
    check_final_nodes(evidence, *state, findings);
    check_offers_released(evidence, findings);
  }
  std::size_t recovered_count = 0;
  for (std::uint32_t index = 0; index < evidence.record.run.settings.pods; ++index) {
    const std::string pod = fmt::format("pod/{}", index);
    const std::optional<double> recovery_ms = get_recovery_ms(evidence, pod);
    if (!recovery_ms) continue;
    if (check_pod_serves(evidence, pod, *recovery_ms, findings)) {
      ++recovered_count;
    } else {
      findings.add_exemption("pods with too little traffic after their last fault", pod);
    }
  }
  return {.is_exercised = state || recovered_count > 0,
          .summary = fmt::format("{} nodes drained, {} recovered pods observed under traffic",
                                 state ? state->nodes.size() : 0, recovered_count)};
}

}  // namespace kvhandoff::check
