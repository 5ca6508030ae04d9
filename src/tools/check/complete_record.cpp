// The record has every request and event, so that the other rules do not pass for lack of evidence.
#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <unordered_set>

#include "tools/check/clock_alignment.h"
#include "tools/check/rules.h"

namespace kvhandoff::check {
namespace {

/// A node may write an event this long after the action that it describes.
constexpr double kWriteDelayMs = 250;
/// Each second attempt adds this to the number of the attempt that was dispatched.
constexpr std::uint32_t kSecondAttemptOffset = 10'000;

constexpr std::array<std::string_view, 7> kOutcomes = {
    "completed", "refused", "rejected", "cancelled", "disconnected", "timed_out", "failed"};

/// Within one attempt, an event with the first name implies one with the second.
constexpr std::array<std::pair<std::string_view, std::string_view>, 10> kPredecessors = {{
    {"admit", "dispatch"},
    {"refuse", "dispatch"},
    {"fallback", "admit"},
    {"first_token", "admit"},
    {"decode_end", "admit"},
    {"transfer_start", "offer"},
    {"transfer_end", "transfer_start"},
    {"transfer_end", "prefill_start"},
    {"abandon", "transfer_start"},
    {"release", "offer"},
}};
/// The same within the load of a history, which starts without waiting for its offer.
constexpr std::array<std::pair<std::string_view, std::string_view>, 7> kHistoryPredecessors = {{
    {"offer", "history_offer"},
    {"release", "offer"},
    {"transfer_start", "history_load"},
    {"transfer_end", "offer"},
    {"transfer_end", "transfer_start"},
    {"abandon", "transfer_start"},
    {"history_load_end", "history_load"},
}};

/// Whether `fault` may have discarded the events that `node` had not yet written. A paused process
/// writes them when it resumes.
bool discards_events(const Evidence& evidence, const TimedFault& fault, std::string_view node) {
  if (!evidence.faults.affects_node(fault, node)) return false;
  const Interval until_written = fault.possible.widen(0, kPromiseBoundMs);
  return kills_target(fault) ||
         (fault.action == "pause" && (until_written.end_ms >= evidence.record.run.end_ms ||
                                      evidence.faults.was_terminated(node, until_written)));
}

/// What the record shows of the process that a fault stopped.
struct ProcessEnd {
  /// The earliest possible time of its last event.
  double last_event_ms = -kForever;
  double next_start_ms = kForever;
};

ProcessEnd find_process_end(const Evidence& evidence, std::string_view node,
                            const TimedFault& fault) {
  ProcessEnd end;
  for (const EventRecord* start : evidence.index.get_events("node_start")) {
    if (start->node != node || start->time_ms <= fault.start_ms) continue;
    end.next_start_ms = std::min(end.next_start_ms, start->time_ms);
  }
  const std::vector<EventRecord>& events = evidence.record.events;
  const auto last_event =
      std::ranges::find(std::make_reverse_iterator(std::ranges::lower_bound(
                            events, end.next_start_ms, {}, &EventRecord::time_ms)),
                        events.rend(), node, &EventRecord::node);
  if (last_event != events.rend()) end.last_event_ms = get_possible_interval(*last_event).begin_ms;
  return end;
}

/// Whether `fault` may have stopped `node` between an action within `interval` and writing its
/// event. A writer that is late by more than `kWriteDelayMs`, as on a paused CPU, has also written
/// no later event.
bool precedes_write(const Evidence& evidence, const TimedFault& fault, std::string_view node,
                    Interval interval) {
  Interval injection{fault.start_ms, fault.applied_ms};
  if (interval.widen(0, kWriteDelayMs).overlaps(injection)) return true;
  if (interval.end_ms + kPromiseBoundMs < injection.begin_ms) return false;
  // An imported fault has only the time before its injection, and the process ran on after it.
  if (!is_imported(fault) && interval.begin_ms > injection.end_ms) return false;
  const ProcessEnd end = find_process_end(evidence, node, fault);
  injection.end_ms =
      std::min(std::max(injection.end_ms, end.last_event_ms) + kPromiseBoundMs, end.next_start_ms);
  return end.last_event_ms <= interval.end_ms && interval.begin_ms <= injection.end_ms;
}

/// Whether one of `nodes` may have lost the event of an action within `interval`.
bool may_have_lost_event(const Evidence& evidence, const std::vector<std::string>& nodes,
                         Interval interval) {
  return std::ranges::any_of(evidence.faults.get_faults(), [&](const TimedFault& fault) {
    return std::ranges::any_of(nodes, [&](const std::string& node) {
      return discards_events(evidence, fault, node) &&
             precedes_write(evidence, fault, node, interval);
    });
  });
}

/// The decode workers that had the request, or all if its gateway may have lost a `dispatch`.
std::vector<std::string> list_workers(const Evidence& evidence, const RequestHistory& history,
                                      Interval interval) {
  if (history.events.find_event("finish") == nullptr &&
      may_have_lost_event(evidence, evidence.list_gateways(history), interval)) {
    return list_node_names("decode", evidence.record.run.settings.decode_workers);
  }
  std::vector<std::string> workers;
  for (const EventRecord* dispatch : history.events.select_events("dispatch")) {
    workers.emplace_back(dispatch->peer);
  }
  return workers;
}

/// Whether the gateway or the rank that writes the predecessor of `event` may have lost it.
bool may_have_lost_predecessor(const Evidence& evidence, const EventRecord& event,
                               bool is_from_gateway) {
  Interval interval{-kForever, get_possible_interval(event).end_ms};
  if (!is_from_gateway) {
    // The other ranks of a pod can be killed long after the fault of one.
    const std::string prefix = fmt::format("{}/rank", event.pod);
    return may_have_lost_event(
        evidence,
        event.rank ? std::vector{fmt::format("{}/{}", prefix, *event.rank)}
                   : list_node_names(prefix, evidence.record.run.settings.ranks_per_pod),
        interval);
  }
  const RequestHistory& history = evidence.index.get_history(event.request_id);
  if (history.client != nullptr) interval.begin_ms = history.client->sent_ms - kWriteDelayMs;
  return may_have_lost_event(evidence, evidence.list_gateways(history), interval);
}

void check_requests(const Evidence& evidence, Findings& findings) {
  const Record& record = evidence.record;
  if (record.requests.size() != record.run.request_count) {
    findings.add_violation("missing_request", record.run.end_ms,
                           fmt::format("request_count is {}, but the record has {} requests",
                                       record.run.request_count, record.requests.size()));
  }
  for (const RequestRecord& request : record.requests) {
    const RequestHistory& history = evidence.index.get_history(request.request_id);
    if (history.client != &request) {
      findings.add_violation("invalid_request", request, "its request_id occurs twice");
    }
    if (std::ranges::find(kOutcomes, request.outcome) == kOutcomes.end()) {
      findings.add_violation("invalid_request", request,
                             fmt::format("outcome `{}` is unknown", request.outcome));
    }
    if (request.status != 200) continue;
    const std::string_view state_event = request.path == "transfer" ? "transfer_start" : "fallback";
    const Interval interval{request.sent_ms, request.end_ms};
    // An admitted stream gets its status after a long wait even without a token.
    const bool has_state = request.token_count > 0 || request.outcome == "completed";
    using Names = std::vector<std::string_view>;
    for (const std::string_view name :
         has_state ? Names{"request", "first_token", state_event} : Names{"request", "admit"}) {
      if (history.events.find_event(name) != nullptr) continue;
      const bool may_be_lost =
          may_have_lost_event(evidence,
                              name == "request" ? evidence.list_gateways(history)
                                                : list_workers(evidence, history, interval),
                              interval);
      findings.add_violation_unless(
          may_be_lost ? kLostEvent : "", "missing_event", request,
          fmt::format("the client got status 200 without a {} event", name));
    }
  }
}

/// Every promise holds for a system that accepts no request.
void check_any_request_accepted(const Evidence& evidence, Findings& findings) {
  const std::vector<RequestRecord>& requests = evidence.record.requests;
  const auto is_accepted = [&](const RequestRecord& request) {
    return request.status == 200 ||
           evidence.index.get_history(request.request_id).events.find_event("admit") != nullptr;
  };
  if (requests.empty() || std::ranges::any_of(requests, is_accepted)) return;
  findings.add_violation(
      "no_accepted_request", evidence.record.run.end_ms,
      fmt::format("none of the {} requests was accepted; the first has outcome {}, status {}",
                  requests.size(), requests.front().outcome, requests.front().status));
}

/// A worker admits or refuses a request under the number of a second attempt that began before.
bool has_dispatch(const Evidence& evidence, const EventRecord& event) {
  return std::ranges::count(
             evidence.index.get_history(event.request_id).events.select_events("dispatch"),
             event.attempt % kSecondAttemptOffset, &EventRecord::attempt) > 0;
}

void check_predecessors(const Evidence& evidence, Findings& findings) {
  for (const auto& [name, predecessor] : kPredecessors) {
    for (const EventRecord* event : evidence.index.select_unambiguous_events(name)) {
      if (is_history_event(*event)) continue;
      const EventList& attempt = evidence.index.get_attempt(*event);
      // A second attempt has a number of its own, and continues the admission of the first. Its
      // load starts at once, and can be abandoned before the request has reached the source.
      const bool is_second_attempt = attempt.find_event("second_attempt") != nullptr;
      if (is_second_attempt && name == "transfer_start" &&
          attempt.find_event("transfer_end") == nullptr) {
        continue;
      }
      const EventList& events = is_second_attempt && predecessor == "admit"
                                    ? evidence.index.get_history(event->request_id).events
                                    : attempt;
      if (events.find_event(predecessor) != nullptr) continue;
      if (predecessor == "dispatch" && has_dispatch(evidence, *event)) continue;
      // A process that wrote the later event has also written the earlier one, if it was its own.
      const bool is_from_rank = predecessor == "prefill_start" || name == "transfer_start";
      const bool may_be_lost = (is_from_rank || predecessor == "dispatch") &&
                               may_have_lost_predecessor(evidence, *event, !is_from_rank);
      findings.add_violation_unless(may_be_lost ? kLostEvent : "", "missing_event", *event,
                                    fmt::format("{} has no {} event", name, predecessor));
    }
  }
}

void check_history_predecessors(const Evidence& evidence, Findings& findings) {
  for (const auto& [name, predecessor] : kHistoryPredecessors) {
    for (const EventRecord* event : evidence.index.select_unambiguous_events(name)) {
      if (!is_history_event(*event) ||
          evidence.index.get_attempt(*event).find_event(predecessor) != nullptr) {
        continue;
      }
      // The agent of a prefill instance runs in its first rank.
      const std::string_view pod = get_pod_name(event->node);
      const std::string writer = name == "transfer_end" && predecessor == "offer"
                                     ? get_source_name(*event)
                                     : fmt::format("{}/rank/0", pod);
      const bool may_be_lost =
          writer != event->node &&
          may_have_lost_event(evidence, {writer},
                              {-kForever, get_possible_interval(*event).end_ms});
      findings.add_violation_unless(may_be_lost ? kLostEvent : "", "missing_event", *event,
                                    fmt::format("{} has no {} event", name, predecessor));
    }
  }
}

void check_fields(const Evidence& evidence, Findings& findings) {
  const auto require_field = [&](std::string_view name, std::string_view field, auto has_field) {
    for (const EventRecord* event : evidence.index.get_events(name)) {
      if (has_field(*event)) continue;
      findings.add_violation("missing_field", event->time_ms,
                             fmt::format("a {} event of {} has no {}", name, event->node, field));
    }
  };
  for (const std::string_view name :
       {"transfer_start", "vote", "verdict", "decode_vote", "decode_verdict"}) {
    require_field(name, "pod", [](const EventRecord& event) { return !event.pod.empty(); });
    require_field(name, "incarnation",
                  [](const EventRecord& event) { return event.incarnation.has_value(); });
  }
  require_field("transfer_end", "longest_stall_ms",
                [](const EventRecord& event) { return event.longest_stall_ms.has_value(); });
}

/// "rank", "decode", "gateway" or "tracker", or empty if `node` does not show its role.
std::string_view get_role(std::string_view node) {
  if (node.find("/rank/") != std::string_view::npos) return "rank";
  const std::string_view prefix = node.substr(0, node.find('/'));
  return prefix == "decode" || prefix == "gateway" || prefix == "tracker" ? prefix : "";
}

/// Outside a cluster that `bench` started, a node may have any name, unless a fault refers to it.
void check_node_starts(const Evidence& evidence, Findings& findings) {
  std::unordered_set<std::string_view> unmatched_nodes;
  for (const EventRecord* start : evidence.index.get_events("node_start")) {
    unmatched_nodes.insert(start->node);
  }
  std::vector<std::string> missing_nodes = evidence.list_nodes();
  std::erase_if(missing_nodes,
                [&](const std::string& node) { return unmatched_nodes.erase(node) > 0; });
  std::multiset<std::string_view> unmatched_roles;
  if (!evidence.record.final_state) {
    for (const std::string_view node : unmatched_nodes) unmatched_roles.insert(get_role(node));
  }
  for (const std::string& node : missing_nodes) {
    const auto names_node = [&](const TimedFault& fault) {
      return fault.target != "all" && evidence.faults.affects_node(fault, node);
    };
    if (std::ranges::any_of(evidence.faults.get_faults(), names_node)) {
      findings.add_violation(
          "missing_node", 0,
          fmt::format("a fault affects {}, but no node_start event has that name", node));
    } else if (const std::string_view role = get_role(node);
               !unmatched_roles.extract(role) && (role == "rank" || !unmatched_roles.extract(""))) {
      findings.add_violation("missing_node", 0, fmt::format("{} has no node_start event", node));
    }
  }
}

void check_nodes(const Evidence& evidence, Findings& findings) {
  check_node_starts(evidence, findings);
  if (!evidence.record.samples.empty() && !evidence.record.final_state) {
    findings.add_violation("missing_final_state", evidence.record.run.end_ms,
                           "the run has samples, but no final state");
  }
  if (!evidence.record.final_state) return;
  for (const NodeSample& node : evidence.record.final_state->nodes) {
    if (node.lost_event_count == 0) continue;
    findings.add_violation(
        "lost_events", node.time_ms,
        fmt::format("{} could not write {} events, as on a full or slow disk, so other violations "
                    "may be false",
                    node.node, node.lost_event_count));
  }
}

std::string describe_clocks(const Record& record) {
  double max_uncertainty_ms = 0;
  std::unordered_set<std::string_view> unbounded_nodes;
  for (const EventRecord& event : record.events) {
    if (event.uncertainty_ms >= kUnboundedUncertaintyMs) {
      unbounded_nodes.insert(event.node);
    } else {
      max_uncertainty_ms = std::max(max_uncertainty_ms, event.uncertainty_ms);
    }
  }
  if (max_uncertainty_ms == 0 && unbounded_nodes.empty()) return "one clock";
  return fmt::format("clocks aligned within {:.1f} ms, except on {} nodes", max_uncertainty_ms,
                     unbounded_nodes.size());
}

}  // namespace

Coverage check_complete_record(const Evidence& evidence, Findings& findings) {
  check_requests(evidence, findings);
  check_any_request_accepted(evidence, findings);
  check_predecessors(evidence, findings);
  check_history_predecessors(evidence, findings);
  check_fields(evidence, findings);
  check_nodes(evidence, findings);
  const Record& record = evidence.record;
  std::string warnings;
  for (const std::string& warning : record.warnings) warnings += "; " + warning;
  if (const std::size_t id_count = evidence.index.count_ambiguous_ids()) {
    warnings +=
        fmt::format("; not judged: {} request ids that other clients used repeatedly", id_count);
  }
  return {.is_exercised = true,
          .summary = fmt::format("{} requests, {} events, {} faults, {}{}", record.requests.size(),
                                 record.events.size(), record.faults.size(),
                                 describe_clocks(record), warnings)};
}

}  // namespace kvhandoff::check
