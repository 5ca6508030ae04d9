// Finds the verdicts against pods that had no fault.
#include <algorithm>
#include <map>
#include <tuple>

#include "tools/check/clock_alignment.h"
#include "tools/check/rules.h"

namespace kvhandoff::check {
namespace {

bool is_justified(const Evidence& evidence, const EventRecord& verdict) {
  // A cluster that `bench` did not start has a history whose faults are not in the record.
  if (!evidence.record.final_state && get_possible_interval(verdict).begin_ms < 0) return true;
  const RunSettings& settings = evidence.record.run.settings;
  const std::string host = evidence.faults.get_host_name(verdict.pod);
  const auto affects_domain = [&](const TimedFault& fault) {
    if (evidence.faults.affects_node(fault, verdict.pod)) return true;
    return settings.failure_domain == "host" &&
           (evidence.faults.get_host_name(fault.target) == host ||
            evidence.faults.get_host_name(fault.peer) == host);
  };
  return evidence.faults.has_fault(
      get_possible_interval(verdict).widen(kPromiseBoundMs, 0), [&](const TimedFault& fault) {
        return !(has_action(fault, {"throttle_data", "throttle_compute"}) &&
                 verdict.verdict == "dead") &&
               affects_domain(fault);
      });
}

}  // namespace

std::vector<const EventRecord*> list_verdict_events(const Evidence& evidence) {
  std::vector<const EventRecord*> events;
  for (const std::string_view name : {"verdict", "decode_verdict", "view"}) {
    for (const EventRecord* event : evidence.index.get_events(name)) {
      if (event->verdict == "dead" || event->verdict == "quarantined") events.push_back(event);
    }
  }
  std::ranges::stable_sort(events, {}, &EventRecord::time_ms);
  return events;
}

std::vector<FalseVerdict> find_false_verdicts(const Evidence& evidence) {
  struct VerdictState {
    double first_ms = 0;
    bool is_counted = false;
  };
  std::map<std::tuple<std::string_view, std::uint64_t, std::string_view>, VerdictState> states;
  std::vector<FalseVerdict> false_verdicts;
  for (const EventRecord* event : list_verdict_events(evidence)) {
    // Every node reports a verdict, so those whose times mean little can be left out.
    if (event->uncertainty_ms >= kUnboundedUncertaintyMs || evidence.may_be_outdated(*event))
      continue;
    const std::uint64_t incarnation = event->incarnation.value_or(0);
    const auto [entry, is_first] =
        states.try_emplace({event->pod, incarnation, event->verdict}, VerdictState{event->time_ms});
    VerdictState& state = entry->second;
    // Some report it late. Only a quarantine can really recur within
    // one incarnation, and then the same tracker has readmitted the pod in between.
    const auto is_readmission = [&](const EventRecord* readmit) {
      return readmit->pod == event->pod && readmit->node == event->node &&
             readmit->time_ms > state.first_ms && readmit->time_ms < event->time_ms;
    };
    const bool is_recurrence =
        event->verdict == "quarantined" && event->event != "view" &&
        std::ranges::any_of(
            evidence.index.get_events(event->event == "verdict" ? "readmit" : "decode_readmit"),
            is_readmission);
    if (state.is_counted || !(is_first || is_recurrence) || is_justified(evidence, *event))
      continue;
    state.is_counted = true;
    false_verdicts.push_back({event->time_ms, std::string(event->pod), incarnation,
                              std::string(event->verdict), std::string(event->detail)});
  }
  for (const EventRecord* event : evidence.index.get_events("pod_degraded")) {
    if (event->uncertainty_ms >= kUnboundedUncertaintyMs || is_justified(evidence, *event))
      continue;
    false_verdicts.push_back({event->time_ms, std::string(event->pod),
                              event->incarnation.value_or(0), "degraded",
                              fmt::format("{} saw {} handoffs", event->node, event->reason)});
  }
  return false_verdicts;
}

}  // namespace kvhandoff::check
