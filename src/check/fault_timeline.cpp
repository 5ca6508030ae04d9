#include "check/fault_timeline.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace kvhandoff::check {
namespace {

constexpr std::string_view kPodPrefix = "pod/";
/// SIGCONT is sent before `end_ms`, but the process runs only once it is scheduled.
constexpr double kResumeDelayMs = 100;

}  // namespace

Interval get_possible_interval(const EventRecord& event) {
  return {event.time_ms - event.uncertainty_ms, event.time_ms + event.uncertainty_ms};
}

Interval get_possible_interval(const FaultRecord& fault) {
  return {fault.start_ms, fault.end_ms.value_or(kForever)};
}

std::optional<Interval> get_certain_interval(const FaultRecord& fault) {
  if (!fault.error.empty()) return std::nullopt;
  // `end_ms` is taken after the undoing, which for a kill includes the start of new processes.
  const double undo_ms = fault.action == "kill" ? 2000 : 100;
  const Interval interval{fault.applied_ms, fault.end_ms.value_or(kForever) - undo_ms};
  return interval.get_length_ms() > 0 ? std::optional(interval) : std::nullopt;
}

bool has_action(const FaultRecord& fault, std::initializer_list<std::string_view> actions) {
  return std::ranges::find(actions, fault.action) != actions.end();
}

std::string_view get_pod_name(std::string_view node) {
  return node.starts_with(kPodPrefix) ? node.substr(0, node.find('/', kPodPrefix.size())) : "";
}

FaultTimeline::FaultTimeline(const Record& record) : record_(record) {}

std::string FaultTimeline::get_host_name(std::string_view node) const {
  const std::string_view pod = get_pod_name(node);
  if (pod.empty()) return {};
  std::uint32_t pod_index = 0;
  std::from_chars(pod.data() + kPodPrefix.size(), pod.data() + pod.size(), pod_index);
  return fmt::format("host/{}", pod_index / record_.run.settings.pods_per_host);
}

bool FaultTimeline::is_inside(std::string_view node, std::string_view target) const {
  if (target.empty()) return false;
  if (target.starts_with("host/")) return get_host_name(node) == target;
  return target == "all" || target == node || target == get_pod_name(node);
}

bool FaultTimeline::affects_node(const FaultRecord& fault, std::string_view node) const {
  const auto shares_fate = [&](std::string_view target) {
    const std::string_view pod = get_pod_name(target);
    return is_inside(node, pod.empty() ? target : pod);
  };
  return shares_fate(fault.target) || shares_fate(fault.peer);
}

bool FaultTimeline::has_fault(Interval interval, const Predicate& predicate) const {
  return std::ranges::any_of(record_.faults, [&](const FaultRecord& fault) {
    return get_possible_interval(fault).overlaps(interval) && fault.action != "heal" &&
           predicate(fault);
  });
}

bool FaultTimeline::has_node_fault(std::string_view node, Interval interval) const {
  return has_fault(interval, [&](const FaultRecord& fault) { return affects_node(fault, node); });
}

bool FaultTimeline::was_terminated(std::string_view node, Interval interval) const {
  return has_fault(interval, [&](const FaultRecord& fault) {
    if (has_action(fault, {"kill", "restart"})) return affects_node(fault, node);
    if (fault.action != "pause" || !is_inside(node, fault.target)) return false;
    // A paused process that is killed never runs again either.
    return !fault.end_ms || has_fault(get_possible_interval(fault), [&](const FaultRecord& other) {
      return has_action(other, {"kill", "restart"}) && affects_node(other, node);
    });
  });
}

double FaultTimeline::get_paused_ms(std::string_view node, Interval interval) const {
  std::vector<Interval> pauses;
  for (const FaultRecord& fault : record_.faults) {
    if (fault.action == "pause" && is_inside(node, fault.target)) {
      pauses.push_back(get_possible_interval(fault).widen(0, kResumeDelayMs));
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
  const std::uint32_t tracker_count = record_.run.settings.trackers;
  std::uint32_t unaffected_count = 0;
  for (std::uint32_t index = 0; index < tracker_count; ++index) {
    if (!has_node_fault(fmt::format("tracker/{}", index), interval)) ++unaffected_count;
  }
  return unaffected_count > tracker_count / 2;
}

}  // namespace kvhandoff::check
