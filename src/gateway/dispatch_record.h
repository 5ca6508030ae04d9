// What a gateway has seen of a request's dispatches, and how that divides its time to first token.
#pragma once

#include <list>
#include <optional>
#include <string>
#include <vector>

#include "kvhandoff/agent.pb.h"
#include "serving/causes.h"
#include "serving/phases.h"

namespace kvhandoff::gateway {

/// The times are those at which the gateway got the agent's reports.
struct DispatchRecord {
  enum class Kind { kPrefill, kDecode, kHistoryOffer };

  /// `load` is the instance's load that came with `report`.
  void record_report(TimePoint now, const proto::Report& report,
                     const proto::AgentMessage::Load& load);

  Kind kind = Kind::kDecode;
  std::uint32_t attempt = 0;
  /// The instance's pod, or the name of a decode instance.
  std::string instance_name;
  TimePoint start_time;
  std::optional<TimePoint> arrival_time{};
  std::optional<TimePoint> history_end_time{};
  /// The end of its prefill, or on a decode instance its first token.
  std::optional<TimePoint> compute_end_time{};
  std::optional<TimePoint> end_time{};
  /// The time of the prefill steps that computed a part of the prompt.
  Duration device_time{};
  std::size_t prompt_token_count = 0;
  bool was_queued = false;
  /// The attempt whose handoff gave the first token.
  std::optional<std::uint32_t> delivering_attempt{};
  const serving::Cause* refusal = nullptr;
  /// That of the `rescue` event which has ended it, if any.
  std::string_view rescue_reason{};
  /// 0 unless the request is traced.
  std::uint64_t span_id = 0;
};

/// In the order of their start.
using DispatchRecords = std::list<DispatchRecord>;

/// The prefill that delivered the state for the first token of `decode`, or null.
[[nodiscard]] const DispatchRecord* find_delivering_prefill(const DispatchRecords& records,
                                                            const DispatchRecord& decode);

/// Divides [`arrival_time`, `end_time`] into at least one interval, along the path that gave
/// `decode` its first token. `decode` is one of `records`.
[[nodiscard]] std::vector<serving::PhaseInterval> divide_first_token_time(
    const DispatchRecords& records, const DispatchRecord& decode, TimePoint arrival_time,
    TimePoint end_time);

/// The resource that a decode instance with `load` lacks. `reason` is that of its `refuse` event.
[[nodiscard]] const serving::Cause& find_decode_shortage(std::string_view reason,
                                                         const proto::AgentMessage::Load& load);

}  // namespace kvhandoff::gateway
