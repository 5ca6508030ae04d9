#include "tools/explain/timeline.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>
#include <set>

namespace kvhandoff::explain {
namespace {

namespace fs = std::filesystem;
using check::EventRecord;

/// The names that `up` writes, and those that logrotate derives from them.
std::vector<fs::path> list_event_files(const fs::path& directory) {
  const std::regex name_pattern(R"(.+\.jsonl([-._].*)?)");
  std::vector<fs::path> paths;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(directory)) {
    if (entry.is_regular_file() && std::regex_match(entry.path().filename().string(), name_pattern))
      paths.push_back(entry.path());
  }
  if (paths.empty()) {
    throw std::runtime_error(fmt::format("{} has no event file (*.jsonl)", directory.string()));
  }
  std::ranges::sort(paths);
  return paths;
}

EventRecord to_event(const check::FaultRecord& fault, std::string_view name, double time_ms) {
  return {.time_ms = time_ms,
          .node = "bench",
          .event = name,
          .reason = fault.action,
          .peer = fault.target};
}

void add_fleet_events(const check::Record& record, Timeline& timeline) {
  std::set<std::string_view> nodes;
  std::set<std::string_view> subjects;
  for (const EventRecord& event : timeline.request_events) {
    nodes.insert(event.node);
    subjects.insert({event.node, event.peer, event.pod, event.host});
  }
  subjects.erase("");
  const auto add_event = [&](const EventRecord& event) {
    if (event.time_ms >= timeline.request_events.front().time_ms &&
        event.time_ms <= timeline.request_events.back().time_ms) {
      timeline.fleet_events.push_back(event);
    }
  };
  for (const EventRecord& event : record.events) {
    const std::string_view subject = !event.pod.empty()    ? event.pod
                                     : !event.peer.empty() ? event.peer
                                                           : event.node;
    // Every gateway and decode worker writes its own view of a failure. Only trackers decide for
    // the request without taking part in it.
    const bool has_effect =
        nodes.contains(event.node) || event.event == "verdict" || event.event == "readmit";
    if (event.request_id.empty() && has_effect && subjects.contains(subject)) add_event(event);
  }
  for (const check::FaultRecord& fault : record.faults) {
    const auto is_subject = [&](const std::string& name) { return subjects.contains(name); };
    if (!is_subject(fault.target) && std::ranges::none_of(fault.pods, is_subject)) continue;
    // A fault that began earlier is listed at the start of the request.
    const double first_ms = timeline.request_events.front().time_ms;
    const bool is_active = !check::is_forced_restart(fault.action) && fault.start_ms < first_ms &&
                           fault.end_ms.value_or(first_ms) >= first_ms;
    add_event(is_active ? to_event(fault, "fault_active", first_ms)
                        : to_event(fault, "fault", fault.start_ms));
    if (fault.end_ms) add_event(to_event(fault, "fault_end", *fault.end_ms));
  }
  std::ranges::stable_sort(timeline.fleet_events, {}, &EventRecord::time_ms);
}

}  // namespace

check::Record read_request_record(const fs::path& directory, std::string_view request_id) {
  const auto is_relevant = [&](const EventRecord& event) {
    return event.request_id.empty() || event.request_id == request_id;
  };
  const fs::path event_directory =
      fs::is_directory(directory / "events") ? directory / "events" : directory;
  check::Record record =
      fs::exists(directory / "run.json")
          ? check::read_record(directory)
          : check::read_event_files(list_event_files(event_directory), is_relevant);
  if (request_id.empty() || std::ranges::find(record.events, request_id,
                                              &EventRecord::request_id) == record.events.end()) {
    throw std::runtime_error(
        fmt::format("no event in {} has the request id {:?}", directory.string(), request_id));
  }
  return record;
}

std::vector<Timeline> create_timelines(const check::Record& record, std::string_view request_id) {
  std::vector<Timeline> timelines;
  // The open uses of each gateway. A gateway that was killed never finishes its own.
  std::multiset<std::string_view> gateways;
  bool has_arrival = false;
  for (const EventRecord& event : record.events) {
    if (event.event == "node_start") gateways.erase(event.node);
    if (event.request_id != request_id) continue;
    const bool is_arrival = event.event == "request";
    if (timelines.empty() || (is_arrival && has_arrival && gateways.empty())) {
      timelines.emplace_back();
    }
    has_arrival |= is_arrival;
    if (is_arrival) gateways.insert(event.node);
    if (event.event == "finish") gateways.extract(event.node);
    timelines.back().request_events.push_back(event);
  }
  for (Timeline& timeline : timelines) add_fleet_events(record, timeline);
  return timelines;
}

}  // namespace kvhandoff::explain
