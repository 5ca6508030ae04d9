#include "tools/bench/episodes.h"

#include <algorithm>
#include <map>
#include <set>
#include <span>
#include <unordered_set>

#include "tools/check/clock_alignment.h"

namespace kvhandoff::bench {
namespace {

using check::EventRecord;
using check::FaultRecord;
using EventList = std::vector<const EventRecord*>;
using EventSpan = std::span<const EventRecord* const>;

/// A verdict that comes later than this after a fault's end does not belong to that fault.
constexpr double kVerdictMarginMs = 2000;
/// Equal faults with less time than this between them are one intermittent fault.
constexpr double kMaxRepetitionGapMs = 200;

std::string describe_kind(const FaultRecord& fault) {
  const std::string kind = fault.action + " " + get_target_type(fault.target);
  return fault.peer.empty() ? kind : kind + " from " + get_target_type(fault.peer);
}

bool is_restart(std::string_view action) {
  return check::is_forced_restart(action) || action == "graceful_restart";
}

std::string_view get_first_action(const Episode& episode) {
  return std::string_view(episode.kind).substr(0, episode.kind.find(' '));
}

void add_fault(const FaultRecord& fault, std::string_view pod, double run_end_ms,
               std::vector<Episode>& pod_episodes) {
  const double end_ms = std::min(fault.end_ms.value_or(run_end_ms), run_end_ms);
  const std::string kind = describe_kind(fault);
  const std::string repeated_kind = "repeated " + kind;
  if (!pod_episodes.empty()) {
    Episode& last = pod_episodes.back();
    if ((last.kind == kind || last.kind == repeated_kind) && last.end_ms < fault.start_ms &&
        fault.start_ms - last.end_ms < kMaxRepetitionGapMs) {
      last.kind = repeated_kind;
      last.end_ms = fault.start_ms;
    }
  }
  if (pod_episodes.empty() || pod_episodes.back().end_ms < fault.start_ms) {
    pod_episodes.push_back({std::string(pod), kind, fault.start_ms, end_ms});
  }
  Episode& episode = pod_episodes.back();
  episode.loses_cache |=
      is_restart(fault.action) || fault.action == "kill" || fault.action == "drain";
  episode.end_ms = std::max(episode.end_ms, end_ms);
  // A restart that ends another fault is the recovery, not a further fault.
  if (!check::is_forced_restart(fault.action) && episode.kind.find(kind) == std::string::npos) {
    episode.kind += " + " + kind;
  }
}

using HostsByPod = std::map<std::string_view, std::string_view>;

/// Empty unless a host is the failure domain.
HostsByPod map_pods_to_failure_hosts(const check::Record& record) {
  HostsByPod hosts;
  if (record.run.settings.failure_domain != "host") return hosts;
  for (const EventRecord& event : record.events) {
    if (!event.host.empty() && !event.pod.empty()) hosts[event.pod] = event.host;
  }
  return hosts;
}

/// The fault's pods, and those that share a host in `hosts` with one of them.
std::set<std::string_view> list_failed_pods(const FaultRecord& fault, const HostsByPod& hosts) {
  std::set<std::string_view> pods(fault.pods.begin(), fault.pods.end());
  for (const std::string& target : fault.pods) {
    const auto target_host = hosts.find(target);
    if (target_host == hosts.end()) continue;
    for (const auto& [pod, host] : hosts) {
      if (host == target_host->second) pods.insert(pod);
    }
  }
  return pods;
}

EventSpan select_events(EventSpan events, double begin_ms, double end_ms) {
  const auto find_position = [&](double time_ms) {
    return std::partition_point(events.begin(), events.end(),
                                [&](const EventRecord* event) { return event->time_ms < time_ms; });
  };
  return {find_position(begin_ms), find_position(std::max(begin_ms, end_ms))};
}

std::optional<double> find_first_time(EventSpan events, std::string_view name) {
  for (const EventRecord* event : events) {
    if (event->event == name) return event->time_ms;
  }
  return std::nullopt;
}

/// The pod's events whose times are known, with those of the trackers' majority apart.
struct PodEvents {
  EventList all;
  EventList verdicts;
  EventList readmissions;
};

/// On several machines a tracker's clock may have no bound, so the consumers' views also count.
std::map<std::string_view, PodEvents> group_events_by_pod(const check::Record& record) {
  const bool has_several_clocks = std::ranges::any_of(
      record.events, [](const EventRecord& event) { return event.uncertainty_ms > 0; });
  std::map<std::string_view, PodEvents> events_by_pod;
  for (const EventRecord& event : record.events) {
    if (event.uncertainty_ms >= check::kUnboundedUncertaintyMs) continue;
    PodEvents& events = events_by_pod[event.pod];
    events.all.push_back(&event);
    const std::string_view view = has_several_clocks && event.event == "view" ? event.verdict : "";
    if (event.event == "verdict" || view == "dead" || view == "quarantined") {
      events.verdicts.push_back(&event);
    } else if (event.event == "readmit" || view == "healthy") {
      events.readmissions.push_back(&event);
    }
  }
  return events_by_pod;
}

/// The time of the event that had certainly happened soonest.
std::optional<double> find_earliest_time(EventSpan events) {
  if (events.empty()) return std::nullopt;
  return std::ranges::min(
             events, {},
             [](const EventRecord* event) { return event->time_ms + event->uncertainty_ms; })
      ->time_ms;
}

/// `events` are the pod's, from the episode's start until its readmission. No incarnation of
/// the pod may serve a transfer in that time.
void time_exclusion(EventSpan events, double verdict_ms, Episode& episode) {
  episode.detection_ms = verdict_ms - episode.start_ms;
  episode.last_transfer_start_ms = 0;
  std::unordered_set<std::string_view> informed_nodes;
  // A decode worker can see the readmission, and use it, before any tracker has logged it.
  std::unordered_set<std::string_view> readmitting_nodes;
  for (const EventRecord* event : events) {
    const double delay_ms = std::max(0.0, event->time_ms - verdict_ms);
    if (event->event == "transfer_start" && !readmitting_nodes.contains(event->node)) {
      episode.last_transfer_start_ms = delay_ms;
    }
    if (event->event != "view") continue;
    if (event->verdict == "healthy" && informed_nodes.contains(event->node)) {
      readmitting_nodes.insert(event->node);
    } else if (event->verdict == "dead" || event->verdict == "quarantined") {
      readmitting_nodes.erase(event->node);
      if (informed_nodes.insert(event->node).second) episode.last_view_ms = delay_ms;
    }
  }
}

/// The highest incarnation that one of `verdicts` declares dead.
std::optional<std::uint64_t> find_dead_incarnation(EventSpan verdicts) {
  std::optional<std::uint64_t> incarnation;
  for (const EventRecord* event : verdicts) {
    if (event->verdict == "dead") {
      incarnation = std::max(event->incarnation.value_or(0), incarnation.value_or(0));
    }
  }
  return incarnation;
}

/// A dead verdict is final, so its incarnation's transfers count whatever any node saw since.
/// `events` are all of the pod's.
void add_dead_transfers(EventSpan events, std::uint64_t dead_incarnation, double verdict_ms,
                        Episode& episode) {
  for (const EventRecord* event : events) {
    if (event->event == "transfer_start" && event->incarnation.value_or(0) <= dead_incarnation) {
      episode.last_transfer_start_ms =
          std::max(episode.last_transfer_start_ms.value_or(0), event->time_ms - verdict_ms);
    }
  }
}

/// `limit_ms` is the start of the pod's next episode or the end of the run.
void time_reaction(const PodEvents& pod_events, double limit_ms, Episode& episode) {
  const EventSpan events = pod_events.all;
  const double verdict_limit_ms = std::min(limit_ms, episode.end_ms + kVerdictMarginMs);
  const double recovery_start_ms = episode.end_ms;
  double readmit_search_ms = episode.start_ms;
  if (const auto verdict_ms = find_earliest_time(
          select_events(pod_events.verdicts, episode.start_ms, verdict_limit_ms))) {
    const double readmit_ms =
        find_earliest_time(select_events(pod_events.readmissions, *verdict_ms, limit_ms))
            .value_or(limit_ms);
    time_exclusion(select_events(events, episode.start_ms, readmit_ms), *verdict_ms, episode);
    if (const auto dead_incarnation = find_dead_incarnation(
            select_events(pod_events.verdicts, episode.start_ms, readmit_ms))) {
      add_dead_transfers(events, *dead_incarnation, *verdict_ms, episode);
    }
    readmit_search_ms = *verdict_ms;
  }
  // A restart is recorded as an instant, but requests can meet it until the pod is back.
  if (is_restart(get_first_action(episode)) || get_first_action(episode) == "reset_connections") {
    episode.end_ms = std::max(
        episode.end_ms,
        find_earliest_time(select_events(pod_events.readmissions, readmit_search_ms, limit_ms))
            .value_or(episode.end_ms));
  }
  if (const auto transfer_ms =
          find_first_time(select_events(events, episode.end_ms, limit_ms), "transfer_start")) {
    episode.recovery_ms = *transfer_ms - recovery_start_ms;
  }
}

}  // namespace

std::string get_target_type(const std::string& target) {
  if (target.find("/rank/") != std::string::npos) return "rank";
  if (target.ends_with("/supervisor")) return "supervisor";
  return target.substr(0, target.find('/'));
}

std::vector<Episode> list_episodes(const check::Record& record) {
  std::map<std::string_view, std::vector<Episode>> episodes_by_pod;
  const HostsByPod hosts = map_pods_to_failure_hosts(record);
  for (const FaultRecord& fault : record.faults) {
    if (!fault.error.empty() || fault.action == "heal") continue;
    for (const std::string_view pod : list_failed_pods(fault, hosts)) {
      add_fault(fault, pod, record.run.end_ms, episodes_by_pod[pod]);
    }
  }
  std::map<std::string_view, PodEvents> events_by_pod = group_events_by_pod(record);

  std::vector<Episode> episodes;
  for (auto& [pod, pod_episodes] : episodes_by_pod) {
    for (std::size_t index = 0; index < pod_episodes.size(); ++index) {
      const bool is_last = index + 1 == pod_episodes.size();
      time_reaction(events_by_pod[pod],
                    is_last ? record.run.end_ms : pod_episodes[index + 1].start_ms,
                    pod_episodes[index]);
      episodes.push_back(pod_episodes[index]);
    }
  }
  std::ranges::stable_sort(episodes, {}, &Episode::start_ms);
  return episodes;
}

std::vector<Episode> list_decode_episodes(const check::Record& record) {
  std::map<std::string_view, std::vector<Episode>> episodes_by_worker;
  for (const FaultRecord& fault : record.faults) {
    if (fault.error.empty() && fault.action != "heal" &&
        get_target_type(fault.target) == "decode") {
      add_fault(fault, fault.target, record.run.end_ms, episodes_by_worker[fault.target]);
    }
  }
  std::map<std::string_view, EventList> starts_by_node;
  for (const EventRecord& event : record.events) {
    if (event.event == "node_start") starts_by_node[event.node].push_back(&event);
  }
  std::vector<Episode> episodes;
  for (auto& [worker, worker_episodes] : episodes_by_worker) {
    for (Episode& episode : worker_episodes) {
      // A restart is recorded as an instant, but it lasts until the new process starts.
      if (is_restart(get_first_action(episode))) {
        const auto start_ms = find_earliest_time(
            select_events(starts_by_node[worker], episode.start_ms, record.run.end_ms));
        episode.end_ms = std::max(episode.end_ms, start_ms.value_or(0));
      }
      episodes.push_back(episode);
    }
  }
  std::ranges::stable_sort(episodes, {}, &Episode::start_ms);
  return episodes;
}

}  // namespace kvhandoff::bench
