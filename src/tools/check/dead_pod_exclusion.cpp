// Within 2 s of a pod being declared dead, no new transfer starts to any endpoint in that pod.
#include <algorithm>
#include <map>
#include <set>
#include <unordered_map>

#include "tools/check/rules.h"

namespace kvhandoff::check {
namespace {

/// A majority had voted against the incarnations up to `incarnation` at `latest_ms`, or earlier.
struct Declaration {
  std::uint64_t incarnation = 0;
  double earliest_ms = 0;
  double latest_ms = 0;
};

using DeclarationsByPod = std::map<std::string_view, std::vector<Declaration>>;

/// Counts the votes itself, so that a system that announces its verdict late gains nothing.
DeclarationsByPod collect_declarations(const Evidence& evidence) {
  std::map<std::pair<std::string_view, std::uint64_t>, Interval> first_times;
  const auto add_declaration = [&](const EventRecord& event, Interval time) {
    Interval& first =
        first_times.try_emplace({event.pod, event.incarnation.value_or(0)}, time).first->second;
    if (time.end_ms < first.end_ms) first = time;
  };
  for (const EventRecord* event : list_verdict_events(evidence)) {
    if (event->verdict == "dead") add_declaration(*event, get_possible_interval(*event));
  }

  std::vector<const EventRecord*> votes = evidence.index.get_events("vote");
  std::ranges::copy(evidence.index.get_events("decode_vote"), std::back_inserter(votes));
  std::ranges::stable_sort(
      votes, {}, [](const EventRecord* vote) { return get_possible_interval(*vote).end_ms; });
  std::map<std::pair<std::string_view, std::uint64_t>, std::set<std::string_view>> voters;
  for (const EventRecord* vote : votes) {
    if (vote->verdict != "dead") continue;
    std::set<std::string_view>& trackers = voters[{vote->pod, vote->incarnation.value_or(0)}];
    trackers.insert(vote->node);
    if (trackers.size() > evidence.record.run.settings.trackers / 2) {
      add_declaration(*vote, get_possible_interval(*vote));
    }
  }

  DeclarationsByPod declarations;
  for (const auto& [key, time] : first_times) {
    declarations[key.first].push_back({key.second, time.begin_ms, time.end_ms});
  }
  return declarations;
}

/// When the fault certainly kept at least one rank of `pod` from sending heartbeats.
std::optional<Interval> get_outage(const Evidence& evidence, const TimedFault& fault,
                                   std::string_view pod) {
  const bool is_supervisor = fault.target.ends_with("/supervisor");
  const bool stops_heartbeats =
      fault.action == "kill" || (!is_supervisor && fault.peer.empty() && fault.target != "all" &&
                                 has_action(fault, {"pause", "partition"}));
  return stops_heartbeats && evidence.faults.affects_node(fault, pod) ? fault.certain
                                                                      : std::nullopt;
}

/// Returns the longest time from a verdict to a transfer that it should have prevented.
double check_transfer_starts(const Evidence& evidence, const DeclarationsByPod& declarations,
                             Findings& findings) {
  double max_delay_ms = 0;
  for (const EventRecord* start : evidence.index.get_events("transfer_start")) {
    const auto entry = declarations.find(start->pod);
    if (entry == declarations.end()) continue;
    const double start_ms = get_possible_interval(*start).begin_ms;
    double delay_ms = 0;
    for (const Declaration& declaration : entry->second) {
      // While the outage lasts, no incarnation number makes the pod alive.
      const Interval since_verdict{declaration.earliest_ms, get_possible_interval(*start).end_ms};
      const auto spans_interval = [&](const TimedFault& fault) {
        const std::optional<Interval> outage = get_outage(evidence, fault, start->pod);
        return outage && outage->contains(since_verdict);
      };
      if (start->incarnation.value_or(0) <= declaration.incarnation ||
          evidence.faults.has_fault(get_possible_interval(*start), spans_interval)) {
        delay_ms = std::max(delay_ms, start_ms - declaration.latest_ms);
      }
    }
    max_delay_ms = std::max(max_delay_ms, delay_ms);
    if (delay_ms <= kPromiseBoundMs) continue;
    findings.add_violation(
        "late_transfer_start", *start,
        fmt::format("a transfer from {} incarnation {} started {:.0f} ms after its dead verdict",
                    start->pod, start->incarnation.value_or(0), delay_ms));
  }
  return max_delay_ms;
}

/// Whether a verdict on `pod` is required: the trackers had admitted it, and most had no fault.
bool is_verdict_due(const Evidence& evidence, const TimedFault& fault, std::string_view pod,
                    Findings& findings) {
  const std::optional<Interval> outage = get_outage(evidence, fault, pod);
  const Interval detection{fault.applied_ms, fault.applied_ms + kPromiseBoundMs};
  if (!outage || !outage->contains(detection) || detection.end_ms > evidence.record.run.end_ms) {
    return false;
  }
  // A pod that left after a drain is no longer tracked.
  const auto drains_pod = [&](const TimedFault& other) {
    return has_action(other, {"drain", "graceful_restart"}) &&
           evidence.faults.affects_node(other, pod);
  };
  const Interval exposure = detection.widen(kPromiseBoundMs, 0);
  if (evidence.faults.has_tracker_majority(exposure) &&
      !evidence.faults.has_fault(exposure, drains_pod)) {
    return true;
  }
  findings.add_exemption("outages of a pod during its drain or faults of most trackers",
                         fmt::format("{} {}", pod, fault.start_ms));
  return false;
}

/// When a tracker admitted each pod, or another node saw that.
using AdmissionsByPod = std::unordered_map<std::string_view, std::vector<Interval>>;

AdmissionsByPod collect_admissions(const Evidence& evidence) {
  AdmissionsByPod admissions;
  for (const std::string_view name : {"readmit", "decode_readmit", "view"}) {
    for (const EventRecord* event : evidence.index.get_events(name)) {
      if ((name != "view" || event->verdict == "healthy") && !evidence.may_be_outdated(*event)) {
        admissions[event->pod].push_back(get_possible_interval(*event));
      }
    }
  }
  return admissions;
}

/// The time of the last admission of `pod` that certainly preceded `time_ms`.
double get_last_admission_ms(const AdmissionsByPod& admissions, std::string_view pod,
                             double time_ms) {
  double admission_ms = -kForever;
  const auto entry = admissions.find(pod);
  if (entry == admissions.end()) return admission_ms;
  for (const Interval& time : entry->second) {
    if (time.end_ms < time_ms) admission_ms = std::max(admission_ms, time.begin_ms);
  }
  return admission_ms;
}

/// From when the 2 s for a verdict on `pod` count. An imported fault has only the time before its
/// injection, but a rank that wrote an event after that time had not been stopped yet.
double find_outage_start_ms(const Evidence& evidence, const TimedFault& fault,
                            std::string_view pod) {
  if (!is_imported(fault) || !has_action(fault, {"kill", "pause"})) return fault.applied_ms;
  std::map<std::string, double, std::less<>> last_event_times_ms;
  for (const std::string& rank :
       list_node_names(fmt::format("{}/rank", pod), evidence.record.run.settings.ranks_per_pod)) {
    if (evidence.faults.is_inside(rank, fault.target)) last_event_times_ms[rank] = fault.applied_ms;
  }
  if (last_event_times_ms.empty()) return fault.applied_ms;
  const std::vector<EventRecord>& events = evidence.record.events;
  // A later event can follow the end of an outage that was long enough to require a verdict.
  const double limit_ms = fault.applied_ms + kPromiseBoundMs;
  for (auto event = std::ranges::lower_bound(events, fault.applied_ms, {}, &EventRecord::time_ms);
       event != events.end() && event->time_ms <= limit_ms; ++event) {
    const auto entry = last_event_times_ms.find(event->node);
    const Interval time = get_possible_interval(*event);
    if (entry == last_event_times_ms.end() || time.end_ms > limit_ms) continue;
    entry->second = std::max(entry->second, time.begin_ms);
  }
  double start_ms = limit_ms;
  for (const auto& [rank, time_ms] : last_event_times_ms) start_ms = std::min(start_ms, time_ms);
  return start_ms;
}

/// The prefill pods of `fault`, and its target if the trackers had admitted that as a source.
std::vector<std::string> list_sources(const AdmissionsByPod& admissions, const TimedFault& fault) {
  std::vector<std::string> sources = fault.pods;
  if (fault.target.starts_with("decode/") &&
      get_last_admission_ms(admissions, fault.target, fault.start_ms) > -kForever) {
    sources.push_back(fault.target);
  }
  return sources;
}

/// Without this rule, a system that never declares a pod dead would keep the promise.
void check_verdicts_arrive(const Evidence& evidence, const DeclarationsByPod& declarations,
                           Findings& findings) {
  const AdmissionsByPod admissions = collect_admissions(evidence);
  for (const TimedFault& fault : evidence.faults.get_faults()) {
    for (const std::string& pod : list_sources(admissions, fault)) {
      if (!is_verdict_due(evidence, fault, pod, findings)) continue;
      // A verdict from before the fault counts if the pod has not been admitted since.
      const Interval expected{get_last_admission_ms(admissions, pod, fault.start_ms),
                              find_outage_start_ms(evidence, fault, pod) + kPromiseBoundMs};
      const auto is_timely = [&](const Declaration& declaration) {
        return expected.overlaps({declaration.earliest_ms, declaration.latest_ms});
      };
      const auto entry = declarations.find(pod);
      if (entry != declarations.end() && std::ranges::any_of(entry->second, is_timely)) continue;
      findings.add_violation("missing_verdict", fault.applied_ms,
                             fmt::format("{} was not declared dead within {} ms of `{} {}`", pod,
                                         kPromiseBoundMs, fault.action, fault.target));
    }
  }
}

}  // namespace

Coverage check_dead_pod_exclusion(const Evidence& evidence, Findings& findings) {
  const DeclarationsByPod declarations = collect_declarations(evidence);
  const double max_delay_ms = check_transfer_starts(evidence, declarations, findings);
  check_verdicts_arrive(evidence, declarations, findings);

  // The promise is at stake only if requests still arrive when its bound has passed.
  const std::vector<const EventRecord*>& admits = evidence.index.get_events("admit");
  std::size_t verdict_count = 0;
  bool is_exercised = false;
  for (const auto& [pod, pod_declarations] : declarations) {
    for (const Declaration& declaration : pod_declarations) {
      // The event files of a running cluster also have its earlier verdicts.
      if (declaration.latest_ms < 0) continue;
      ++verdict_count;
      is_exercised |=
          !admits.empty() && admits.back()->time_ms > declaration.latest_ms + kPromiseBoundMs;
    }
  }
  if (verdict_count == 0) return {.summary = "no pod was declared dead"};
  const std::string latest_start =
      max_delay_ms > 0 ? fmt::format("the last transfer started {:.0f} ms after one", max_delay_ms)
                       : "no transfer started after one";
  return {.is_exercised = is_exercised,
          .summary = fmt::format("{} dead verdicts, {}{}", verdict_count, latest_start,
                                 is_exercised ? "" : ", and traffic ended within 2 s")};
}

}  // namespace kvhandoff::check
