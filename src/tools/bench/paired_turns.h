// Finds the turns that a fault affected, and pairs each turn with the run without faults.
#pragma once

#include <optional>
#include <vector>

#include "tools/bench/baseline.h"
#include "tools/bench/episodes.h"
#include "tools/bench/request_history.h"

namespace kvhandoff::bench {

struct RunAnalysis;

enum class Exposure {
  /// Its first token depended on the episode's node during the episode.
  kInFlight,
  /// It is the next turn of a conversation whose history the episode's node held.
  kLostHistory,
  /// It is not affected, but it waited during the episode or soon after it.
  kNearFault,
  kBackground,
};

struct PairedTurn {
  /// The baseline's request if the turn was not sent.
  const check::RequestRecord* request = nullptr;
  /// Null if the turn was not sent.
  const RequestHistory* history = nullptr;
  Exposure exposure = Exposure::kBackground;
  /// Null for `kBackground`.
  const Episode* episode = nullptr;
  /// Empty without a baseline, and `kNeverMs` without a token.
  std::optional<double> paired_wait_ms;

  [[nodiscard]] bool is_affected() const { return exposure <= Exposure::kLostHistory; }
  [[nodiscard]] bool is_correct() const { return history != nullptr && request->correct; }
};

/// The affected turns and all turns after the warm-up, except those that their client cancelled. It
/// includes the turns that only the baseline sent, and points into both arguments.
[[nodiscard]] std::vector<PairedTurn> list_paired_turns(const RunAnalysis& analysis,
                                                        const std::optional<Baseline>& baseline);

}  // namespace kvhandoff::bench
