// The seeded traffic generator. docs/bench.md describes its options.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "tools/bench/trace.h"

namespace kvhandoff::bench {

/// Poisson arrivals at a constant rate.
struct TrafficPhase {
  double duration_ms = 0;
  double requests_per_second = 0;
};

/// Multiplies the rate by `factor` for the last `duration_ms` of every `interval_ms`.
struct TrafficBursts {
  double interval_ms = 5000;
  double duration_ms = 250;
  double factor = 3;
};

/// A log-normal distribution, clamped to [1, maximum], whose mean after clamping is `mean`.
struct LengthDistribution {
  double mean = 0;
  std::uint32_t maximum = 0;
  /// The standard deviation of the logarithm. With 0, every length is `mean`.
  double sigma = 0;
};

struct TrafficOptions {
  std::uint64_t seed = 1;
  std::vector<TrafficPhase> phases;
  std::optional<TrafficBursts> bursts;
  LengthDistribution input_length{.mean = 2400, .maximum = 16'384, .sigma = 1};
  LengthDistribution output_length{.mean = 40, .maximum = 160, .sigma = 0.6};
  /// Requests pick a conversation by Zipf's law, and share its prompt prefix.
  std::size_t conversation_count = 1000;
  /// For the whole response. If empty, `first_token_timeout_ms` plus the generation time.
  std::optional<double> timeout_ms;
  double first_token_timeout_ms = kDefaultFirstTokenTimeoutMs;
  /// The share of requests whose client disconnects: half of them around the handoff, and half
  /// during the generation.
  double cancel_fraction = 0;
};

/// Returns the same trace for the same arguments. Throws std::invalid_argument if it would be empty
/// or too large to hold.
[[nodiscard]] Trace generate_trace(const TrafficOptions& options, const model::ModelOptions& model);

}  // namespace kvhandoff::bench
