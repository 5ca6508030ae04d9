// When overloaded, the system refuses with a retryable error instead of queueing past the deadline.
#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "tools/check/rules.h"

namespace kvhandoff::check {
namespace {

/// The gateway's deadline starts when it reads the request, and the client takes its time when it
/// reads the response. This allows for both deliveries.
constexpr double kDeliveryMs = 250;
/// A gateway gives up a request that `max_failed_attempts` instances have failed, because it may be
/// the cause. This many suffice if it says that they crashed at the same point of the request.
constexpr std::size_t kMaxRepeatedCrashCount = 2;
/// The reasons of a `fallback` that the crash of a prefill instance can give. No other one counts
/// towards `max_failed_attempts`.
constexpr std::array<std::string_view, 4> kCrashReasons{"connection_failed", "pod_dead",
                                                        "offer_unavailable", "prefill_refused"};

constexpr std::string_view kWorkerFault = "requests whose decode worker had a fault";

/// When a fault can have cost `request` time or capacity. Fallbacks of earlier requests still
/// occupy a worker after their fault has ended.
Interval get_exposure(const RequestRecord& request) {
  return {request.sent_ms - kPromiseBoundMs, request.end_ms};
}

std::string describe_response(const RequestRecord& request) {
  return fmt::format("outcome {}, status {}, {} tokens{}{}", request.outcome, request.status,
                     request.token_count, request.error.empty() ? "" : ": ", request.error);
}

std::size_t count_faulted_dispatches(const Evidence& evidence, const RequestRecord& request,
                                     const EventList& events) {
  return static_cast<std::size_t>(
      std::ranges::count_if(events.select_events("dispatch"), [&](const EventRecord* dispatch) {
        return evidence.faults.has_node_fault(dispatch->peer, get_exposure(request));
      }));
}

/// Counts the pods with a fault whose handoff of `request` ended as it does after a crash.
std::size_t count_faulted_pods(const Evidence& evidence, const RequestRecord& request,
                               const EventList& events) {
  std::set<std::string_view> pods;
  for (const EventRecord* fallback : events.select_events("fallback")) {
    if (fallback->pod.empty() || std::ranges::count(kCrashReasons, fallback->reason) == 0) continue;
    if (evidence.faults.has_node_fault(fallback->pod, get_exposure(request))) {
      pods.insert(fallback->pod);
    }
  }
  return pods.size();
}

/// The latest event whose `peer` got the request, or kept it when its other attempt ended.
const EventRecord& find_last_placement(const EventList& events) {
  const std::vector<const EventRecord*>& all_events = events.get_events();
  return **std::ranges::find_if(all_events.rbegin(), all_events.rend(), [](const auto* event) {
    return event->event == "dispatch" || event->event == "hedge_end";
  });
}

/// The workers that joined the service, each with the time from which its loss may be permanent.
/// `bench` removes a worker only by a fault. In another cluster one may have left before the run or
/// be starting, and a drain has no event, so only an admission during the run proves it.
std::map<std::string, double> list_serving_workers(const Evidence& evidence,
                                                   const RequestRecord& request) {
  const double exposure_begin_ms = get_exposure(request).begin_ms;
  std::map<std::string, double> workers;
  if (evidence.record.final_state) {
    for (const std::string& worker :
         list_node_names("decode", evidence.record.run.settings.decode_workers)) {
      workers[worker] = exposure_begin_ms;
    }
    return workers;
  }
  for (const EventRecord* admit : evidence.index.get_events("admit")) {
    const Interval time = get_possible_interval(*admit);
    if (time.begin_ms < 0 || time.end_ms > request.end_ms) continue;
    workers[std::string(admit->node)] = std::min(time.begin_ms, exposure_begin_ms);
  }
  return workers;
}

/// Whether `worker` was not lost after `serving_ms`, and had room when `request` failed: it was
/// idle, or had just admitted a request.
bool is_spare_worker(const Evidence& evidence, const RequestRecord& request,
                     const EventList& events, std::string_view worker, double serving_ms) {
  const auto is_loss = [&](const EventRecord* loss) {
    return loss->peer == worker &&
           get_possible_interval(*loss).overlaps({serving_ms, request.end_ms});
  };
  if (evidence.faults.has_node_fault(worker, get_exposure(request)) ||
      events.find_event("refuse", worker) != nullptr ||
      std::ranges::any_of(evidence.index.get_events("worker_lost"), is_loss)) {
    return false;
  }
  const Interval recent{request.end_ms - kPromiseBoundMs, request.end_ms};
  std::ptrdiff_t open_count = 0;
  for (const EventRecord* admit : evidence.index.get_events("admit")) {
    if (admit->node != worker || admit->time_ms > recent.end_ms) continue;
    if (admit->time_ms >= recent.begin_ms) return true;
    ++open_count;
  }
  return open_count == std::ranges::count_if(
                           evidence.index.get_events("decode_end"), [&](const EventRecord* end) {
                             return end->node == worker && end->time_ms < recent.begin_ms;
                           });
}

/// Whether the request still was on a worker that had been lost for longer than detection takes.
bool stayed_on_lost_worker(const Evidence& evidence, const RequestRecord& request,
                           const EventRecord& last_dispatch) {
  const Interval detection{request.end_ms - kPromiseBoundMs - kDeliveryMs,
                           request.end_ms - kDeliveryMs};
  return get_possible_interval(last_dispatch).end_ms <= detection.begin_ms &&
         evidence.faults.has_fault(detection, [&](const TimedFault& fault) {
           return fault.certain && fault.certain->contains(detection) &&
                  evidence.faults.blocks_messages(fault, last_dispatch.peer, last_dispatch.node);
         });
}

/// A failed request whose worker had a fault must have moved, or have run out of time. Returns
/// whether it has added a violation.
bool check_failover(const Evidence& evidence, const RequestRecord& request, const EventList& events,
                    Findings& findings) {
  // The record does not show whether vLLM gave the proof that a stream needs to move.
  const bool may_be_unmovable =
      request.status == 200 && !evidence.record.run.settings.is_fake_model();
  if (may_be_unmovable) return false;
  const bool has_repeated_crash = std::ranges::count(events.select_events("finish"),
                                                     "repeated_crash", &EventRecord::detail) > 0;
  const std::size_t worker_count = count_faulted_dispatches(evidence, request, events);
  const bool gave_up_early = request.end_ms < request.deadline_ms - kDeliveryMs &&
                             !(has_repeated_crash && worker_count >= kMaxRepeatedCrashCount) &&
                             worker_count + count_faulted_pods(evidence, request, events) <
                                 evidence.record.run.settings.max_failed_attempts;
  if (!gave_up_early && !stayed_on_lost_worker(evidence, request, find_last_placement(events))) {
    return false;
  }
  for (const auto& [worker, serving_ms] : list_serving_workers(evidence, request)) {
    if (!is_spare_worker(evidence, request, events, worker, serving_ms)) continue;
    findings.add_violation("missing_failover", request,
                           fmt::format("{} had room and no fault, but the request has {}", worker,
                                       describe_response(request)));
    return true;
  }
  return false;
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

void check_retryable(const Evidence& evidence, const RequestRecord& request, bool is_accepted,
                     Findings& findings) {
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
  findings.add_violation_unless(
      evidence.find_connection_exemption(request), "not_retryable", request,
      fmt::format("expected 429 or 503 with Retry-After, got {}", describe_response(request)));
}

/// Whether `request` failed at its deadline, and its gateway was paused so late that it could not
/// make up for the pause.
bool has_expired_in_pause(const Evidence& evidence, const RequestRecord& request) {
  const double paused_ms =
      evidence.get_gateway_paused_ms(request, {request.sent_ms, request.end_ms});
  const Interval last_part{request.deadline_ms - paused_ms - kPromiseBoundMs, request.end_ms};
  return paused_ms > 0 && request.end_ms >= request.deadline_ms - kDeliveryMs &&
         evidence.get_gateway_paused_ms(request, last_part) > 0;
}

void check_failure(const Evidence& evidence, const RequestRecord& request, const EventList& events,
                   std::string_view exemption, Findings& findings) {
  if (exemption != kGatewayOutage && has_expired_in_pause(evidence, request)) {
    exemption = kGatewayPause;
  }
  if (exemption == kWorkerFault && check_failover(evidence, request, events, findings)) return;
  findings.add_violation_unless(
      exemption, "accepted_request_failed", request,
      fmt::format("its worker had no fault and at most one host failed, but it has {}",
                  describe_response(request)));
}

/// A stream is never cut, so with an `exemption` it may end late. It may not start late.
void check_deadline(const Evidence& evidence, const RequestRecord& request,
                    std::string_view exemption, Findings& findings) {
  const double deadline_ms = request.deadline_ms + request.send_lag_ms;
  const auto is_explained_by_pause = [&](double time_ms) {
    return time_ms - evidence.get_gateway_paused_ms(request, {request.sent_ms, time_ms}) <=
           deadline_ms + kDeliveryMs;
  };
  const double response_ms = request.first_token_ms.value_or(request.end_ms);
  if (response_ms > deadline_ms + kDeliveryMs) {
    const std::string_view pause = is_explained_by_pause(response_ms) ? kGatewayPause : "";
    const std::string_view connection = evidence.find_connection_exemption(request);
    findings.add_violation_unless(
        connection.empty() ? pause : connection, "queued_past_deadline", request,
        fmt::format("nothing arrived until {:.0f} ms after the deadline ({})",
                    response_ms - deadline_ms, describe_response(request)));
    if (pause.empty()) return;
  }
  if (request.end_ms <= deadline_ms + kDeliveryMs) return;
  if (exemption.empty()) exemption = evidence.find_connection_exemption(request);
  if (exemption.empty() && is_explained_by_pause(request.end_ms)) exemption = kGatewayPause;
  findings.add_violation_unless(
      exemption, "ended_past_deadline", request,
      fmt::format("it ended {:.0f} ms after the deadline ({})", request.end_ms - deadline_ms,
                  describe_response(request)));
}

/// The exemption under which an accepted request may fail or end late, or empty.
std::string_view find_exemption(const Evidence& evidence, const RequestRecord& request,
                                const EventList& events) {
  if (evidence.has_gateway_outage(request)) return kGatewayOutage;
  if (has_several_host_faults(evidence, request)) return "requests during faults of several hosts";
  return count_faulted_dispatches(evidence, request, events) > 0 ? kWorkerFault : "";
}

void check_request(const Evidence& evidence, const RequestRecord& request, Findings& findings) {
  const EventList& events = evidence.index.get_history(request.request_id).events;
  const bool is_accepted = events.find_event("admit") != nullptr;
  const std::string_view exemption = find_exemption(evidence, request, events);
  if (request.outcome != "cancelled") check_retryable(evidence, request, is_accepted, findings);
  const bool has_failed =
      request.outcome == "failed" || request.outcome == "refused" || request.outcome == "rejected";
  if (is_accepted && has_failed) check_failure(evidence, request, events, exemption, findings);
  check_deadline(evidence, request, exemption, findings);
}

}  // namespace

Coverage check_overload_refusal(const Evidence& evidence, Findings& findings) {
  std::size_t refused_count = 0;
  double max_wait_ms = 0;
  for (const RequestRecord& request : evidence.record.requests) {
    check_request(evidence, request, findings);
    if (request.outcome != "refused" || evidence.has_gateway_outage(request)) continue;
    ++refused_count;
    max_wait_ms = std::max(max_wait_ms, request.end_ms - request.sent_ms);
  }
  if (refused_count == 0) return {.summary = "no request was refused"};
  return {.is_exercised = true,
          .summary = fmt::format("{} refusals, each within {:.0f} ms", refused_count, max_wait_ms)};
}

}  // namespace kvhandoff::check
