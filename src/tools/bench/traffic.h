// The seeded traffic generator. docs/bench.md describes its options.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "tools/bench/length_sampler.h"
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

/// Makes each arrival the first turn of a conversation.
struct ConversationOptions {
  LengthDistribution turn_count{.mean = 10, .maximum = 160, .sigma = 1};
  /// Of each user message but the first.
  LengthDistribution message_length{.mean = 200, .maximum = 3200, .sigma = 1};
  LengthDistribution think_ms{.mean = 5000, .maximum = 80'000, .sigma = 0.7};
  /// The think times of one conversation share a log-normal factor with this sigma and a mean of 1.
  double activity_sigma = 0.7;
  /// Conversations pick one by Zipf's law. With 0 they have none.
  std::size_t system_prompt_count = 16;
  LengthDistribution system_prompt_length{.mean = 500, .maximum = 8000, .sigma = 0.5};
  /// A conversation ends before the turn whose prompt would be longer.
  std::uint32_t max_prompt_length = model::kDefaultContextTokens;
  /// If positive, the phases begin at this time, in the steady state of the first phase. Until
  /// then, each conversation that is open in that state sends its history as one cold prompt.
  double preload_ms = 0;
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
  std::optional<ConversationOptions> conversations;

  /// The planned end of the arrivals.
  [[nodiscard]] double get_end_ms() const;
  /// The timeout of a request whose first token may need `prefill_ms` of computation.
  [[nodiscard]] double get_timeout_ms(std::uint32_t token_count, double prefill_ms = 0) const;
};

/// Throws std::invalid_argument if `request_count` is more than a trace can hold.
void check_request_count(double request_count);

/// Returns the same trace for the same arguments. Throws std::invalid_argument if it would be empty
/// or too large to hold.
[[nodiscard]] Trace generate_trace(const TrafficOptions& options, const model::ModelOptions& model);

}  // namespace kvhandoff::bench
