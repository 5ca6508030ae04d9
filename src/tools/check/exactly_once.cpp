// Every accepted request finishes exactly once, with the reference model's output.
#include <algorithm>

#include "tools/check/rules.h"

namespace kvhandoff::check {
namespace {

/// How long a node may take to end a request after its client has gone.
constexpr double kCleanupMs = 5000;

void check_output(const RequestRecord& request, Findings& findings) {
  if (request.sequence_error_count > 0) {
    findings.add_violation(
        "token_sequence", request,
        fmt::format("{} events skipped or repeated a token index", request.sequence_error_count));
  }
  const bool is_completed = request.outcome == "completed";
  if (request.wrong_output ||
      (is_completed && (!request.correct || request.token_count != request.output_length))) {
    findings.add_violation("wrong_output", request,
                           fmt::format("its {} of {} tokens differ from the reference (path {})",
                                       request.token_count, request.output_length, request.path));
  }
}

void check_response(const Evidence& evidence, const RequestRecord& request, Findings& findings) {
  const EventList& events = evidence.index.get_history(request.request_id).events;
  const bool is_unanswered = request.outcome == "disconnected" || request.outcome == "timed_out";
  if (is_unanswered && events.find_event("admit") != nullptr) {
    findings.add_violation_unless(
        evidence.find_connection_exemption(request), "lost_response", request,
        fmt::format("it was accepted, and ended as {} after {} tokens: {}", request.outcome,
                    request.token_count, request.error));
  }
  const std::vector<const EventRecord*> finishes = events.select_events("finish");
  if (request.outcome == "completed" && finishes.size() == 1 &&
      finishes.front()->reason != "completed") {
    findings.add_violation("outcome_mismatch", *finishes.front(),
                           fmt::format("the client got the whole response, but the reason is {}",
                                       finishes.front()->reason));
  }
}

/// Each event called `begin_name` has exactly one called `end_name` on its node.
void check_single_end(const Evidence& evidence, std::string_view begin_name,
                      std::string_view end_name, bool is_per_attempt, Findings& findings) {
  for (const EventRecord* begin : evidence.index.select_unambiguous_events(begin_name)) {
    const RequestHistory& history = evidence.index.get_history(begin->request_id);
    const EventList& events = is_per_attempt ? evidence.index.get_attempt(*begin) : history.events;
    const std::size_t begin_count = events.select_events(begin_name, begin->node).size();
    const std::size_t end_count = events.select_events(end_name, begin->node).size();
    if (end_count > begin_count) {
      findings.add_violation("finished_twice", *begin,
                             fmt::format("{} has {} {} events", begin_name, end_count, end_name));
    } else if (end_count < begin_count && history.client != nullptr) {
      const double open_ms = std::max(0.0, history.client->end_ms - begin->time_ms);
      const bool is_due =
          evidence.was_drained_after(*begin) || evidence.has_outlived(*begin, open_ms + kCleanupMs);
      findings.add_violation_unless(is_due ? "" : kNodeEnded, "never_finished", *begin,
                                    fmt::format("{} has no {} event", begin_name, end_name));
    }
  }
}

/// A request has at most two live attempts, and the worker of the one that loses ends it.
void check_second_attempts(const Evidence& evidence, Findings& findings) {
  for (const EventRecord* hedge : evidence.index.select_unambiguous_events("hedge")) {
    const std::vector<const EventRecord*>& events =
        evidence.index.get_history(hedge->request_id).events.get_events();
    const auto next =
        std::find_if(std::ranges::find(events, hedge) + 1, events.end(), [&](const auto* event) {
          return event->node == hedge->node &&
                 (event->event == "hedge" || event->event == "hedge_end");
        });
    if (next != events.end() && (*next)->event == "hedge") {
      findings.add_violation("too_many_attempts", **next, "a third attempt started");
    }
  }
  for (const EventRecord* end : evidence.index.select_unambiguous_events("hedge_end")) {
    const EventList& events = evidence.index.get_history(end->request_id).events;
    const Interval cleanup = get_possible_interval(*end).widen(kPromiseBoundMs, kCleanupMs);
    const bool has_fault = evidence.faults.has_node_fault(end->detail, cleanup) ||
                           evidence.faults.has_node_fault(end->node, cleanup);
    for (const EventRecord* admit : events.select_events("admit", end->detail)) {
      const EventRecord* decode_end =
          evidence.index.get_attempt(*admit).find_event("decode_end", end->detail);
      if (decode_end != nullptr && get_possible_interval(*admit).end_ms < end->time_ms &&
          get_possible_interval(*decode_end).begin_ms > cleanup.end_ms) {
        findings.add_violation_unless(has_fault ? "requests whose cancellation met a fault" : "",
                                      "loser_not_cancelled", *decode_end,
                                      "it ran on after its gateway had chosen the other attempt");
      }
    }
  }
}

}  // namespace

Coverage check_exactly_once(const Evidence& evidence, Findings& findings) {
  std::size_t transfer_count = 0;
  std::size_t local_count = 0;
  for (const RequestRecord& request : evidence.record.requests) {
    check_output(request, findings);
    check_response(evidence, request, findings);
    if (request.correct) ++(request.path == "transfer" ? transfer_count : local_count);
  }
  check_single_end(evidence, "request", "finish", /*is_per_attempt=*/false, findings);
  check_single_end(evidence, "admit", "decode_end", /*is_per_attempt=*/true, findings);
  check_second_attempts(evidence, findings);
  return {.is_exercised = transfer_count + local_count > 0,
          .summary = fmt::format("{} correct by transfer, {} by local prefill, {} lost workers",
                                 transfer_count, local_count,
                                 evidence.index.get_events("worker_lost").size())};
}

}  // namespace kvhandoff::check
