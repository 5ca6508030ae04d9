#include "gateway/dispatch_record.h"

#include <algorithm>

#include "library/net/units.h"

namespace kvhandoff::gateway {
namespace {

using Kind = DispatchRecord::Kind;
using serving::Phase;
namespace causes = serving::causes;

/// When the last attempt ended that did not contribute to the first token, or `TimePoint::min()`.
/// The contributing prefill, if any, began at `max_time`.
TimePoint find_last_retry_time(const DispatchRecords& records, const DispatchRecord& decode,
                               TimePoint max_time) {
  TimePoint retry_time = TimePoint::min();
  for (const DispatchRecord& record : records) {
    std::optional<TimePoint> time;
    if (record.kind == Kind::kPrefill) time = record.end_time;
    if (record.kind == Kind::kDecode && record.start_time < decode.start_time) {
      time = decode.start_time;
    }
    if (time && *time <= max_time) retry_time = std::max(retry_time, *time);
  }
  return retry_time;
}

}  // namespace

void DispatchRecord::record_report(TimePoint now, const proto::Report& report,
                                   const proto::AgentMessage::Load& load) {
  // A further sequence of the request repeats the reports of the first one.
  if (compute_end_time) return;
  if (report.has_arrived()) {
    arrival_time = now;
    prompt_token_count = report.arrived().prompt_tokens();
  }
  if (report.has_history_ended()) history_end_time = now;
  if (report.has_computed() || report.has_first_token()) compute_end_time = now;
  device_time += net::from_microseconds(report.computed().device_us());
  was_queued |= report.has_queued();
  if (report.first_token().used_transfer()) delivering_attempt = report.first_token().attempt();
  if (report.has_refused() && kind != Kind::kHistoryOffer) {
    refusal = kind == Kind::kPrefill ? &causes::kPrefillQueue
                                     : &find_decode_shortage(report.refused().reason(), load);
  }
}

const DispatchRecord* find_delivering_prefill(const DispatchRecords& records,
                                              const DispatchRecord& decode) {
  const auto entry = std::ranges::find_if(records, [&](const DispatchRecord& record) {
    return record.kind == Kind::kPrefill && record.attempt == decode.delivering_attempt;
  });
  return entry != records.end() ? &*entry : nullptr;
}

std::vector<serving::PhaseInterval> divide_first_token_time(const DispatchRecords& records,
                                                            const DispatchRecord& decode,
                                                            TimePoint arrival_time,
                                                            TimePoint end_time) {
  const TimePoint token_time = decode.compute_end_time.value_or(end_time);
  std::vector<serving::PhaseInterval> intervals;
  intervals.reserve(serving::kPhases.size());
  intervals.push_back({Phase::kGateway, arrival_time, records.front().start_time});
  // Work that overlaps an earlier phase did not delay the request.
  const auto add_phase = [&](Phase phase, std::optional<TimePoint> time) {
    const TimePoint start = intervals.back().end_time;
    const TimePoint end =
        phase == Phase::kOutput ? end_time : std::min(time.value_or(start), token_time);
    if (end > start) intervals.push_back({phase, start, end});
  };
  const DispatchRecord* prefill = find_delivering_prefill(records, decode);
  const TimePoint prefill_start = prefill != nullptr ? prefill->start_time : token_time;
  const Phase decode_phase = decode.was_queued ? Phase::kDecodeQueue : Phase::kIntake;
  add_phase(Phase::kEarlierAttempts, find_last_retry_time(records, decode, prefill_start));
  if (decode.arrival_time <= prefill_start) add_phase(decode_phase, decode.arrival_time);
  if (prefill != nullptr) {
    const TimePoint compute_end = prefill->compute_end_time.value_or(token_time);
    add_phase(Phase::kIntake, prefill->arrival_time);
    add_phase(Phase::kHistoryLoad, prefill->history_end_time);
    add_phase(Phase::kPrefillQueue, compute_end - prefill->device_time);
    add_phase(Phase::kPrefill, compute_end);
    add_phase(decode_phase, decode.arrival_time);
  }
  add_phase(decode.delivering_attempt ? Phase::kTransfer : Phase::kLocalPrefill, token_time);
  add_phase(Phase::kOutput, end_time);
  return intervals;
}

const serving::Cause& find_decode_shortage(std::string_view reason,
                                           const proto::AgentMessage::Load& load) {
  if (reason == "queue") return causes::kLocalPrefillQueue;
  if (reason == "accepted_requests") return causes::kDecodeCapacity;
  // A request holds a stream, memory and a reservation while it waits in a prefill queue. If such
  // requests hold a quarter of the resource, the others fit, and further decode instances would
  // only lengthen that queue.
  const std::uint64_t holder_count =
      reason == "deadline" ? load.pending_count() : load.stream_count();
  if (load.prefill_wait_count() > 0 && load.prefill_wait_count() >= (holder_count + 3) / 4) {
    return causes::kPrefillQueue;
  }
  if (reason == "memory") return causes::kDecodeMemory;
  if (reason == "adapters") return causes::kDecodeAdapters;
  if (reason == "streams") return causes::kDecodeStreams;
  return reason == "deadline" ? causes::kDecodeReserve : causes::kDecodeCapacity;
}

}  // namespace kvhandoff::gateway
