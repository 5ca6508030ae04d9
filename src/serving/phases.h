// The parts into which a gateway divides a request's time to first token.
#pragma once

#include <array>
#include <span>
#include <string_view>

#include "kvhandoff/types.h"

namespace kvhandoff::serving {

enum class Phase {
  kGateway,
  kEarlierAttempts,
  kDecodeQueue,
  kIntake,
  kHistoryLoad,
  kPrefillQueue,
  kPrefill,
  kTransfer,
  kLocalPrefill,
  kOutput,
};

struct PhaseInfo {
  std::string_view name;
  std::string_view description;
};

/// In the order of `Phase`.
inline constexpr auto kPhases = std::to_array<PhaseInfo>({
    {"gateway", "the gateway parsed and held the request"},
    {"earlier_attempts", "other instances refused, delayed or failed it"},
    {"decode_queue", "it waited for room on a decode instance"},
    {"intake", "an instance received and tokenized it, and finished its running step"},
    {"history_load", "the prefill instance loaded its history"},
    {"prefill_queue", "the prefill instance computed other prompts"},
    {"prefill", "the prefill instance computed it"},
    {"transfer", "the rest of its state arrived, and the decode instance ran one step"},
    {"local_prefill", "the decode instance queued and computed it"},
    {"output", "the decode instance's API server passed the token on"},
});

[[nodiscard]] constexpr std::string_view to_string(Phase phase) {
  return kPhases.at(static_cast<std::size_t>(phase)).name;
}

struct PhaseInterval {
  Phase phase;
  TimePoint start_time;
  TimePoint end_time;
};

/// The total time of each phase, in the order of `Phase`.
[[nodiscard]] inline std::array<Duration, kPhases.size()> sum_phases(
    std::span<const PhaseInterval> intervals) {
  std::array<Duration, kPhases.size()> durations{};
  for (const auto& [phase, start_time, end_time] : intervals) {
    durations.at(static_cast<std::size_t>(phase)) += end_time - start_time;
  }
  return durations;
}

}  // namespace kvhandoff::serving
