#include "tools/check/fault_timeline.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <map>
#include <set>

namespace kvhandoff::check {
namespace {

constexpr std::string_view kPodPrefix = "pod/";
/// SIGCONT is sent before `end_ms`, but the process runs only once it is scheduled.
constexpr double kResumeDelayMs = 100;
/// `end_ms` may be taken this long after a fault was undone.
constexpr double kUndoMs = 100;
/// The largest error in the time of an imported restart that `is_listed_late` considers.
constexpr double kListingErrorMs = 2000;

bool is_ended_by_restart(const FaultRecord& fault) {
  return fault.action == "kill" || fault.action == "drain" || fault.action == "pause";
}

/// Whether the imported restart `fault` is listed just after the start of a process that outlived
/// it. `next_start` then follows another fault.
bool is_listed_late(const TimedFault& fault, const EventRecord& next_start,
                    const std::vector<const EventRecord*>& node_events) {
  if (!is_imported(fault) || !is_forced_restart(fault.action)) return false;
  bool has_started = false;
  bool has_survived = false;
  for (const EventRecord* event : node_events) {
    if (event->time_ms >= next_start.time_ms) continue;
    has_started |=
        event->event == "node_start" && event->time_ms > fault.start_ms - kListingErrorMs;
    has_survived |= get_possible_interval(*event).begin_ms > fault.start_ms + kListingErrorMs;
  }
  return has_started && has_survived;
}

}  // namespace

Interval get_possible_interval(const EventRecord& event) {
  return {event.time_ms - event.uncertainty_ms, event.time_ms + event.uncertainty_ms};
}

bool has_action(const TimedFault& fault, std::initializer_list<std::string_view> actions) {
  return std::ranges::find(actions, fault.action) != actions.end();
}

bool is_imported(const TimedFault& fault) {
  return fault.applied_ms == fault.start_ms;
}

bool kills_target(const TimedFault& fault) {
  return fault.action == "kill" || is_forced_restart(fault.action);
}

std::string_view get_pod_name(std::string_view node) {
  return node.starts_with(kPodPrefix) ? node.substr(0, node.find('/', kPodPrefix.size())) : "";
}

FaultTimeline::FaultTimeline(const Record& record) : settings_(record.run.settings) {
  std::vector<const EventRecord*> node_starts;
  EventsByNode events_by_node;
  for (const EventRecord& event : record.events) {
    events_by_node[event.node].push_back(&event);
    if (event.event == "node_start") node_starts.push_back(&event);
  }
  for (const FaultRecord& fault : record.faults) {
    if (fault.action == "heal") continue;
    for (const FaultRecord& part : split_fault(fault, node_starts)) {
      faults_.push_back(compute_intervals(part, node_starts, events_by_node));
    }
  }
}

std::vector<FaultRecord> FaultTimeline::split_fault(
    const FaultRecord& record, const std::vector<const EventRecord*>& node_starts) const {
  if (!is_ended_by_restart(record) ||
      (record.target != "all" && !record.target.starts_with("host/"))) {
    return {record};
  }
  std::set<std::string_view> targets;
  if (record.target != "all") targets.insert(record.pods.begin(), record.pods.end());
  for (const EventRecord* start : node_starts) {
    const std::string_view pod = get_pod_name(start->node);
    if (is_inside(start->node, record.target)) targets.insert(pod.empty() ? start->node : pod);
  }
  std::vector<FaultRecord> parts;
  for (const std::string_view target : targets) {
    FaultRecord& part = parts.emplace_back(record);
    part.target = target;
    std::erase_if(part.pods, [&](const std::string& pod) { return pod != target; });
  }
  return parts;
}

double FaultTimeline::find_restart_ms(const TimedFault& fault,
                                      const std::vector<const EventRecord*>& node_starts) const {
  std::map<std::string_view, double> restart_times_ms;
  for (const EventRecord* start : node_starts) {
    if (!affects_node(fault, start->node)) continue;
    double& restart_ms = restart_times_ms.try_emplace(start->node, kForever).first->second;
    const Interval time = get_possible_interval(*start);
    if (time.begin_ms > fault.applied_ms) restart_ms = std::min(restart_ms, time.end_ms);
  }
  if (restart_times_ms.empty()) return kForever;
  return std::ranges::max_element(restart_times_ms, {},
                                  [](const auto& entry) { return entry.second; })
      ->second;
}

// The recorded end is when the launcher acted. New processes start later than that after a drain,
// and earlier if the end of another fault restarts them.
TimedFault FaultTimeline::compute_intervals(const FaultRecord& record,
                                            const std::vector<const EventRecord*>& node_starts,
                                            const EventsByNode& events_by_node) const {
  TimedFault fault{record, {record.start_ms, record.end_ms.value_or(kForever)}};
  Interval certain{fault.applied_ms, fault.possible.end_ms - kUndoMs};
  // The launcher's timer starts during the injection, but `end_ms` counts from its return.
  certain.end_ms = std::min(certain.end_ms, fault.start_ms + fault.duration_ms.value_or(kForever));
  const bool ends_process = kills_target(fault) || has_action(fault, {"drain", "graceful_restart"});
  std::set<std::string_view> restarted_nodes;
  for (const EventRecord* start : node_starts) {
    if (start->time_ms < fault.start_ms || !affects_node(fault, start->node) ||
        !restarted_nodes.insert(start->node).second ||
        is_listed_late(fault, *start, events_by_node.at(start->node))) {
      continue;
    }
    if (ends_process) fault.possible.end_ms = std::max(fault.possible.end_ms, start->time_ms);
    if (ends_process || fault.action == "pause") {
      certain.end_ms = std::min(certain.end_ms, get_possible_interval(*start).begin_ms);
    }
  }
  // A process that starts just after `drain` may be the one that got the signal.
  if (is_ended_by_restart(fault) &&
      (fault.action != "drain" || !fault.end_ms || is_imported(fault))) {
    fault.possible.end_ms = std::min(fault.possible.end_ms, find_restart_ms(fault, node_starts));
  }
  if (fault.error.empty() && certain.get_length_ms() > 0) fault.certain = certain;
  return fault;
}

std::string FaultTimeline::get_host_name(std::string_view node) const {
  const std::string_view pod = get_pod_name(node);
  if (pod.empty()) return {};
  std::uint32_t pod_index = 0;
  std::from_chars(pod.data() + kPodPrefix.size(), pod.data() + pod.size(), pod_index);
  return fmt::format("host/{}", pod_index / settings_.pods_per_host);
}

bool FaultTimeline::is_inside(std::string_view node, std::string_view target) const {
  if (target.empty()) return false;
  if (target.starts_with("host/")) return get_host_name(node) == target;
  return target == "all" || target == node || target == get_pod_name(node);
}

bool FaultTimeline::affects_node(const TimedFault& fault, std::string_view node) const {
  const auto shares_fate = [&](std::string_view target) {
    const std::string_view pod = get_pod_name(target);
    return is_inside(node, pod.empty() ? target : pod);
  };
  return shares_fate(fault.target) || shares_fate(fault.peer);
}

bool FaultTimeline::blocks_messages(const TimedFault& fault, std::string_view sender,
                                    std::string_view receiver) const {
  const auto separates = [&](std::string_view inside, std::string_view outside) {
    return is_inside(inside, fault.target) &&
           (fault.peer.empty() ? !is_inside(outside, fault.target)
                               : is_inside(outside, fault.peer));
  };
  if (fault.action == "partition")
    return separates(sender, receiver) || separates(receiver, sender);
  return has_action(fault, {"kill", "pause"}) && is_inside(sender, fault.target);
}

bool FaultTimeline::has_fault(Interval interval, const Predicate& predicate) const {
  return std::ranges::any_of(faults_, [&](const TimedFault& fault) {
    return fault.possible.overlaps(interval) && predicate(fault);
  });
}

bool FaultTimeline::has_node_fault(std::string_view node, Interval interval) const {
  return has_fault(interval, [&](const TimedFault& fault) { return affects_node(fault, node); });
}

bool FaultTimeline::was_terminated(std::string_view node, Interval interval) const {
  return has_fault(interval, [&](const TimedFault& fault) {
    if (kills_target(fault)) return affects_node(fault, node);
    if (fault.action != "pause" || !is_inside(node, fault.target)) return false;
    // A paused process that is killed never runs again either.
    return !fault.end_ms || has_fault(fault.possible, [&](const TimedFault& other) {
      return kills_target(other) && affects_node(other, node);
    });
  });
}

double FaultTimeline::get_paused_ms(std::string_view node, Interval interval) const {
  std::vector<Interval> pauses;
  for (const TimedFault& fault : faults_) {
    if (fault.action == "pause" && is_inside(node, fault.target)) {
      pauses.push_back(fault.possible.widen(0, kResumeDelayMs));
    }
  }
  std::ranges::sort(pauses, {}, &Interval::begin_ms);
  double paused_ms = 0;
  for (const Interval& pause : pauses) {
    const double begin_ms = std::max(pause.begin_ms, interval.begin_ms);
    const double end_ms = std::min(pause.end_ms, interval.end_ms);
    if (begin_ms >= end_ms) continue;
    paused_ms += end_ms - begin_ms;
    interval.begin_ms = end_ms;
  }
  return paused_ms;
}

bool FaultTimeline::has_tracker_majority(Interval interval) const {
  const std::uint32_t tracker_count = settings_.trackers;
  std::uint32_t unaffected_count = 0;
  for (std::uint32_t index = 0; index < tracker_count; ++index) {
    if (!has_node_fault(fmt::format("tracker/{}", index), interval)) ++unaffected_count;
  }
  return unaffected_count > tracker_count / 2;
}

}  // namespace kvhandoff::check
