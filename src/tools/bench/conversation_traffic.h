#pragma once

#include <random>
#include <span>

#include "tools/bench/traffic.h"

namespace kvhandoff::bench {

/// Plans a conversation for each of `arrival_times_ms`, which count from the end of the preload.
/// The result has the turns that an ideal cluster would receive before the end of the traffic.
[[nodiscard]] Trace generate_conversations(const TrafficOptions& traffic,
                                           const ConversationOptions& options,
                                           const model::ModelOptions& model,
                                           std::span<const double> arrival_times_ms,
                                           std::mt19937_64& random);

}  // namespace kvhandoff::bench
