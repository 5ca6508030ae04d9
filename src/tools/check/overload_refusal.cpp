// When overloaded, the system refuses with a retryable error instead of queueing past the deadline.
#include <algorithm>
#include <set>

#include "tools/check/rules.h"

namespace kvhandoff::check {
namespace {

/// The gateway's deadline starts when it reads the request, and the client takes its time when it
/// reads the response. This allows for both deliveries.
constexpr double kDeliveryMs = 250;

/// When a fault can have cost `request` time or capacity. Fallbacks of earlier requests still
/// occupy a worker after their fault has ended.
Interval get_exposure(const RequestRecord& request) {
  return {request.sent_ms - kPromiseBoundMs, request.end_ms};
}

bool has_worker_fault(const Evidence& evidence, const RequestRecord& request,
                      const EventList& events) {
  return std::ranges::any_of(events.select_events("dispatch"), [&](const EventRecord* dispatch) {
    return evidence.faults.has_node_fault(dispatch->peer, get_exposure(request));
  });
}

/// Admission reserves for the loss of any one host, with all of its pods.
bool has_several_host_faults(const Evidence& evidence, const RequestRecord& request) {
  std::set<std::string> hosts;
  for (const TimedFault& fault : evidence.faults.get_faults()) {
    if (!fault.possible.overlaps(get_exposure(request))) continue;
    for (const std::string& pod : fault.pods) hosts.insert(evidence.faults.get_host_name(pod));
    if (!get_pod_name(fault.peer).empty()) hosts.insert(evidence.faults.get_host_name(fault.peer));
    if (fault.peer.starts_with("host/")) hosts.insert(fault.peer);
  }
  return hosts.size() > 1;
}

std::string describe_response(const RequestRecord& request) {
  return fmt::format("outcome {}, status {}, {} tokens{}{}", request.outcome, request.status,
                     request.token_count, request.error.empty() ? "" : ": ", request.error);
}

void check_retryable(const RequestRecord& request, bool is_accepted, Findings& findings) {
  // After the first token the status is 200, and the client resumes with Last-Event-ID.
  const bool has_started = request.status == 200;
  const bool is_retryable = request.outcome == "refused" && request.retry_after_s;
  // A 401, 403 or 404 faults the credentials or the address, so the request was never tested.
  const bool is_misdirected =
      request.status == 401 || request.status == 403 || request.status == 404;
  const bool is_invalid = request.outcome == "rejected" && !is_accepted && !is_misdirected;
  // `exactly_once` reports an accepted request that got no answer.
  const bool is_lost = is_accepted && request.status == 0;
  if (has_started || is_retryable || is_invalid || is_lost) return;
  findings.add_violation(
      "not_retryable", request,
      fmt::format("expected 429 or 503 with Retry-After, got {}", describe_response(request)));
}

void check_request(const Evidence& evidence, const RequestRecord& request, Findings& findings) {
  if (evidence.has_gateway_fault(request)) return;
  const EventList& events = evidence.index.get_history(request.request_id).events;
  const bool is_accepted = events.find_event("admit") != nullptr;
  const bool is_exempt =
      has_worker_fault(evidence, request, events) || has_several_host_faults(evidence, request);

  if (request.outcome != "cancelled") check_retryable(request, is_accepted, findings);
  const bool has_failed =
      request.outcome == "failed" || request.outcome == "refused" || request.outcome == "rejected";
  if (is_accepted && has_failed && !is_exempt) {
    findings.add_violation(
        "accepted_request_failed", request,
        fmt::format("its worker had no fault and at most one host failed, but it has {}",
                    describe_response(request)));
  }

  // A stream is never cut, so after an exempt failure it may end late. It may not start late.
  const double deadline_ms = request.deadline_ms + request.send_lag_ms;
  const double response_ms = request.first_token_ms.value_or(request.end_ms);
  if (response_ms > deadline_ms + kDeliveryMs) {
    findings.add_violation("queued_past_deadline", request,
                           fmt::format("nothing arrived until {:.0f} ms after the deadline ({})",
                                       response_ms - deadline_ms, describe_response(request)));
  } else if (request.end_ms > deadline_ms + kDeliveryMs && !is_exempt) {
    findings.add_violation("ended_past_deadline", request,
                           fmt::format("it ended {:.0f} ms after the deadline ({})",
                                       request.end_ms - deadline_ms, describe_response(request)));
  }
}

}  // namespace

Coverage check_overload_refusal(const Evidence& evidence, Findings& findings) {
  std::size_t refused_count = 0;
  double max_wait_ms = 0;
  for (const RequestRecord& request : evidence.record.requests) {
    check_request(evidence, request, findings);
    if (request.outcome != "refused") continue;
    ++refused_count;
    max_wait_ms = std::max(max_wait_ms, request.end_ms - request.sent_ms);
  }
  if (refused_count == 0) return {.summary = "no request was refused"};
  return {.is_exercised = true,
          .summary = fmt::format("{} refusals, each within {:.0f} ms", refused_count, max_wait_ms)};
}

}  // namespace kvhandoff::check
