// A transfer with no byte progress for 2 s is abandoned and falls back.
#include <algorithm>
#include <array>
#include <functional>

#include "tools/check/rules.h"

namespace kvhandoff::check {
namespace {

/// How long after a fault, or after prefill started, the consumer may still see new payload: what
/// the socket buffers held, or the first block.
constexpr double kInFlightMs = 250;
/// How long a decode worker may take from an abandon to its fallback.
constexpr double kFallbackMs = 500;
constexpr std::string_view kFallbackFault = "requests whose fallback a further fault prevented";

struct Load {
  const EventList& events;
  const EventRecord& start;
  /// Null if the record has none.
  const EventRecord* end;
};

/// The longest stall by the consumer's own account, without the time that it was paused.
double get_reported_stall_ms(const Evidence& evidence, const Load& load) {
  const double paused_ms = load.end->time_ms - load.start.time_ms -
                           evidence.get_running_ms(load.start, load.end->time_ms);
  double stall_ms = load.end->longest_stall_ms.value_or(0) - paused_ms;
  for (const EventRecord* part_end : load.events.select_events("transfer_end")) {
    if (part_end->time_ms > load.end->time_ms) continue;
    stall_ms = std::max(stall_ms, part_end->longest_stall_ms.value_or(0) - paused_ms);
  }
  if (load.end->event == "abandon" && load.end->last_progress_ms) {
    EventRecord last_progress = load.start;
    last_progress.time_ms = *load.end->last_progress_ms;
    stall_ms = std::max(stall_ms, evidence.get_running_ms(last_progress, load.end->time_ms));
  }
  return stall_ms;
}

bool blocks_payload(const Evidence& evidence, const TimedFault& fault, std::string_view rank,
                    std::string_view consumer) {
  return evidence.faults.blocks_messages(fault, rank, consumer) ||
         (fault.action == "freeze_data" && evidence.faults.is_inside(rank, fault.target));
}

/// For how long the load stayed open while `fault` stopped payload that was due from `source`.
double get_blocked_ms(const Evidence& evidence, const Load& load, const TimedFault& fault,
                      std::string_view source, const EventRecord& due_event) {
  if (!blocks_payload(evidence, fault, source, load.start.node)) return 0;
  const Interval blocked{
      std::max({fault.certain->begin_ms, get_possible_interval(due_event).end_ms,
                get_possible_interval(load.start).end_ms}),
      std::min(fault.certain->end_ms, get_possible_interval(*load.end).begin_ms)};
  return blocked.get_length_ms() - evidence.faults.get_paused_ms(load.start.node, blocked);
}

/// Whether the stripe that `prefill` starts may have delivered all its payload by `time_ms`.
bool may_be_complete(const Load& load, const EventRecord& prefill, double time_ms) {
  if (load.events.select_events("offer").size() <=
      load.events.select_events("offer", prefill.node).size()) {
    return false;
  }
  // One stripe may have been complete, while the others progress or wait for prefill.
  const EventRecord* end = load.events.find_event("prefill_end", prefill.node);
  return end != nullptr && get_possible_interval(*end).begin_ms <= time_ms;
}

/// For how long `fault` stopped a stripe of the handoff `load` that owed it payload.
double get_blocked_stripe_ms(const Evidence& evidence, const Load& load, const TimedFault& fault) {
  double max_blocked_ms = 0;
  std::vector<double> unread_blocked_ms;
  for (const EventRecord* prefill : load.events.select_events("prefill_start")) {
    if (may_be_complete(load, *prefill, fault.certain->begin_ms)) continue;
    const double blocked_ms = get_blocked_ms(evidence, load, fault, prefill->node, *prefill);
    const EventRecord* release = load.events.find_event("release", prefill->node);
    if (release == nullptr || release->reason == "unread") {
      unread_blocked_ms.push_back(blocked_ms);
    } else {
      max_blocked_ms = std::max(max_blocked_ms, blocked_ms);
    }
  }
  // The record shows how many stripes the load skips, but not which of the unread ones.
  const std::size_t skipped_count = count_skipped_stripes(evidence, load.events);
  if (unread_blocked_ms.size() <= skipped_count) return max_blocked_ms;
  std::ranges::sort(unread_blocked_ms, std::greater{});
  return std::max(max_blocked_ms, unread_blocked_ms[skipped_count]);
}

/// The longest time for which any fault blocked `load`. This uses none of the consumer's figures,
/// so it also finds a stall clock that never started.
double get_max_blocked_ms(const Evidence& evidence, const Load& load) {
  double max_blocked_ms = 0;
  for (const TimedFault& fault : evidence.faults.get_faults()) {
    const std::optional<Interval> active = fault.certain;
    if (!active || !active->overlaps({load.start.time_ms, load.end->time_ms})) continue;
    // A history is computed already, so its payload is due from the start.
    const double blocked_ms =
        is_history_event(load.start)
            ? get_blocked_ms(evidence, load, fault, get_source_name(load.start), load.start)
            : get_blocked_stripe_ms(evidence, load, fault);
    max_blocked_ms = std::max(max_blocked_ms, blocked_ms);
  }
  return max_blocked_ms;
}

/// The events of the attempt under which the worker admitted the request of `load`. A second
/// attempt has a number of its own, but its `admit` and `decode_end` have the gateway's.
const EventList& get_admitted_attempt(const Evidence& evidence, const Load& load) {
  if (load.events.find_event("second_attempt") == nullptr) return load.events;
  const EventRecord* last_admit = nullptr;
  for (const EventRecord* admit : evidence.index.get_history(load.start.request_id)
                                      .events.select_events("admit", load.start.node)) {
    if (admit->time_ms <= load.start.time_ms) last_admit = admit;
  }
  return last_admit != nullptr ? evidence.index.get_attempt(*last_admit) : load.events;
}

// The node that writes an attempt's `admit` and `decode_end` need not be the rank that loads, so
// the next two rules take them from any node.
void check_open_load(const Evidence& evidence, const Load& load, Findings& findings) {
  const EventList& admitted_attempt = get_admitted_attempt(evidence, load);
  const EventRecord* decode_end = admitted_attempt.find_event("decode_end");
  const EventRecord* admit = admitted_attempt.find_event("admit");
  // A load may wait for prefill, but not beyond its request's end or deadline.
  double due_ms = admit != nullptr ? admit->deadline_ms.value_or(kForever) : kForever;
  if (decode_end != nullptr) due_ms = std::min(due_ms, decode_end->time_ms);
  const EventRecord* history_end =
      evidence.index.get_attempt(load.start).find_event("history_load_end");
  if (history_end != nullptr) due_ms = history_end->time_ms;
  const bool is_due =
      evidence.was_drained_after(load.start) ||
      evidence.has_outlived(load.start, due_ms - load.start.time_ms + kPromiseBoundMs);
  findings.add_violation_unless(is_due ? "" : kNodeEnded, "load_never_ended", load.start,
                                "transfer_start has no transfer_end or abandon event");
}

/// vLLM ends a cancelled request only between steps, which have no time limit. So the gateway's
/// `finish` counts as that request's end.
bool is_cancelled_within_step(const Evidence& evidence, const Load& load) {
  if (evidence.record.run.settings.is_fake_model()) return false;
  const RequestHistory& history = evidence.index.get_history(load.start.request_id);
  const EventRecord* finish = history.events.find_event("finish");
  return history.client != nullptr && history.client->outcome == "cancelled" && finish != nullptr &&
         finish->reason == "cancelled" && finish->time_ms <= load.end->time_ms;
}

void check_fallback(const Evidence& evidence, const Load& load, Findings& findings) {
  if (load.end->event != "abandon") return;
  if (is_cancelled_within_step(evidence, load)) return;
  const EventRecord* next = load.events.find_event("fallback", load.start.node);
  if (is_history_event(load.start)) {
    // The instance's first rank ends the load, once every rank has.
    const Interval due = get_possible_interval(*load.end).widen(0, kFallbackMs);
    if (evidence.faults.has_fault(due, [&](const TimedFault& fault) {
          return (kills_target(fault) || has_action(fault, {"pause", "partition"})) &&
                 evidence.faults.affects_node(fault, load.start.node);
        })) {
      return findings.add_exemption(kFallbackFault, load.start.request_id);
    }
    next = evidence.index.get_attempt(load.start).find_event("history_load_end");
  } else if (next == nullptr) {
    next = get_admitted_attempt(evidence, load).find_event("decode_end");
  }
  const bool is_late = next == nullptr
                           ? evidence.has_outlived(*load.end, kFallbackMs)
                           : evidence.get_running_ms(*load.end, next->time_ms) > kFallbackMs;
  if (is_late) {
    findings.add_violation("missing_fallback", *load.end,
                           fmt::format("no fallback within {} ms of the abandon (reason {})",
                                       kFallbackMs, load.end->reason));
  } else if (next == nullptr) {
    findings.add_exemption(kNodeEnded, load.start.request_id);
  }
}

/// From `dispatch` until its load starts, or the request goes on without that handoff.
std::optional<Interval> find_start_wait(const Evidence& evidence, const EventRecord& dispatch) {
  constexpr std::array<std::string_view, 4> kAttemptEvents = {"transfer_start", "fallback",
                                                              "refuse", "first_token"};
  const Interval dispatch_time = get_possible_interval(dispatch);
  std::optional<Interval> wait;
  for (const EventRecord* event :
       evidence.index.get_history(dispatch.request_id).events.get_events()) {
    const Interval time = get_possible_interval(*event);
    const bool ends_attempt = event->event == "hedge_end" && event->detail == dispatch.peer;
    const bool ends_wait = ends_attempt || event->event == "dispatch" || event->event == "finish"
                               ? event > &dispatch
                               : event->attempt >= dispatch.attempt &&
                                     time.end_ms >= dispatch_time.begin_ms &&
                                     std::ranges::count(kAttemptEvents, event->event) > 0;
    if (ends_wait && (!wait || time.begin_ms < wait->end_ms)) {
      wait = Interval{dispatch_time.end_ms, time.begin_ms};
    }
  }
  return wait;
}

/// For how long a fault blocked the rank of `dispatch` before the load started. The loader's stall
/// clock does not run yet in that time.
double get_blocked_start_ms(const Evidence& evidence, const EventRecord& dispatch,
                            Findings& findings) {
  const FaultTimeline& faults = evidence.faults;
  const std::optional<Interval> wait = find_start_wait(evidence, dispatch);
  if (!wait || wait->get_length_ms() <= kInFlightMs) return 0;
  // No fallback is possible while the gateway or the worker has a fault of its own.
  const auto prevents_fallback = [&](const TimedFault& fault) {
    const bool is_link_to_pod =
        !fault.peer.empty() && (!fault.pods.empty() || !get_pod_name(fault.peer).empty() ||
                                fault.peer.starts_with("host/"));
    return !is_link_to_pod &&
           (faults.affects_node(fault, dispatch.node) || faults.affects_node(fault, dispatch.peer));
  };
  const std::string rank = fmt::format("{}/rank/{}", dispatch.pod, dispatch.rank.value_or(0));
  double max_blocked_ms = 0;
  for (const TimedFault& fault : faults.get_faults()) {
    if (!fault.certain || !(faults.blocks_messages(fault, rank, dispatch.node) ||
                            faults.blocks_messages(fault, rank, dispatch.peer))) {
      continue;
    }
    max_blocked_ms =
        std::max(max_blocked_ms, std::min(fault.certain->end_ms, wait->end_ms) -
                                     std::max(fault.certain->begin_ms, wait->begin_ms));
  }
  if (!faults.has_fault(*wait, prevents_fallback)) return max_blocked_ms;
  if (max_blocked_ms > kInFlightMs) findings.add_exemption(kFallbackFault, dispatch.request_id);
  return 0;
}

/// Returns the number of handoffs that a fault blocked before their load started.
std::size_t check_load_starts(const Evidence& evidence, Findings& findings) {
  std::size_t blocked_count = 0;
  for (const EventRecord* dispatch : evidence.index.select_unambiguous_events("dispatch")) {
    if (dispatch->pod.empty()) continue;
    const double blocked_ms = get_blocked_start_ms(evidence, *dispatch, findings);
    if (blocked_ms > kInFlightMs) ++blocked_count;
    if (blocked_ms < kPromiseBoundMs + kInFlightMs) continue;
    findings.add_violation(
        "stall_before_load", *dispatch,
        fmt::format("neither a load nor a fallback started for {:.0f} ms while a fault blocked {}",
                    blocked_ms, dispatch->pod));
  }
  return blocked_count;
}

}  // namespace

Coverage check_stall_bound(const Evidence& evidence, Findings& findings) {
  const std::vector<const EventRecord*> starts =
      evidence.index.select_unambiguous_events("transfer_start");
  std::size_t stalled_count = check_load_starts(evidence, findings);
  double max_stall_ms = 0;
  for (const EventRecord* start : starts) {
    const EventList& attempt = evidence.index.get_attempt(*start);
    // Each rank loads its own parts of a history.
    const EventList events = is_history_event(*start) ? attempt.select_link(*start) : attempt;
    const Load load{events, *start, events.find_load_end()};
    if (load.end == nullptr) {
      check_open_load(evidence, load, findings);
      continue;
    }
    check_fallback(evidence, load, findings);

    const double reported_ms = get_reported_stall_ms(evidence, load);
    const double blocked_ms = get_max_blocked_ms(evidence, load);
    if (reported_ms >= kPromiseBoundMs) {
      findings.add_violation(
          "stall_too_long", *load.end,
          fmt::format("no payload arrived from {} for {:.0f} ms", start->pod, reported_ms));
    } else if (blocked_ms >= kPromiseBoundMs + kInFlightMs) {
      findings.add_violation(
          "stall_not_detected", *load.end,
          fmt::format("the load stayed open for {:.0f} ms while a fault blocked payload from {}",
                      blocked_ms, start->pod));
    }
    max_stall_ms = std::max(max_stall_ms, reported_ms);
    if (blocked_ms > kInFlightMs || load.end->reason == "stalled" || load.end->reason == "silent" ||
        load.end->reason == "consumer_stalled") {
      ++stalled_count;
    }
  }
  const auto history_count =
      std::ranges::count_if(starts, [](const auto* start) { return is_history_event(*start); });
  return {.is_exercised = stalled_count > 0,
          .summary = fmt::format(
              "{} loads{}, {} stalled, at most {:.0f} ms without payload", starts.size(),
              history_count > 0 ? fmt::format(" ({} of histories)", history_count) : "",
              stalled_count, max_stall_ms)};
}

}  // namespace kvhandoff::check
