#include "tools/bench/traffic.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <random>
#include <stdexcept>

#include "tools/bench/conversation_traffic.h"

namespace kvhandoff::bench {
namespace {

constexpr double kMaxGeneratedRequestCount = 10e6;
/// How long after its unloaded prefill time a request may still be in its handoff.
constexpr double kHandoffMarginMs = 50;

/// Draws arrivals at the burst rate, and thins them outside the bursts.
std::vector<double> draw_arrival_times(const TrafficOptions& options, std::mt19937_64& random) {
  const TrafficBursts bursts = options.bursts.value_or(TrafficBursts{.factor = 1});
  std::bernoulli_distribution is_kept_outside_burst(1 / bursts.factor);
  std::vector<double> times_ms;
  double phase_end_ms = 0;
  for (const TrafficPhase& phase : options.phases) {
    double time_ms = phase_end_ms;
    phase_end_ms += phase.duration_ms;
    if (phase.requests_per_second == 0) continue;
    std::exponential_distribution<double> gap_ms(phase.requests_per_second * bursts.factor / 1000);
    while ((time_ms += gap_ms(random)) < phase_end_ms) {
      const bool is_in_burst =
          std::fmod(time_ms, bursts.interval_ms) >= bursts.interval_ms - bursts.duration_ms;
      if (is_in_burst || is_kept_outside_burst(random)) times_ms.push_back(time_ms);
      check_request_count(static_cast<double>(times_ms.size()));
    }
  }
  return times_ms;
}

double draw_cancel_delay_ms(const TraceRequest& request, const model::ModelOptions& model,
                            std::mt19937_64& random) {
  double limit_ms = get_prefill_time_ms(model, request.input_length) + kHandoffMarginMs;
  if (std::bernoulli_distribution(0.5)(random)) {
    limit_ms += get_generation_time_ms(request.output_length);
  }
  return std::uniform_real_distribution<double>(0, limit_ms)(random);
}

Trace generate_requests(const TrafficOptions& options, const model::ModelOptions& model,
                        std::mt19937_64& random) {
  LengthSampler input_lengths(options.input_length);
  LengthSampler output_lengths(options.output_length);
  auto conversations = create_zipf_distribution(options.conversation_count);
  std::bernoulli_distribution is_cancelled(options.cancel_fraction);

  Trace trace;
  for (const double time_ms : draw_arrival_times(options, random)) {
    TraceRequest request{.line = trace.size() + 1, .timestamp_ms = time_ms};
    request.input_length = input_lengths.draw_length(random);
    request.output_length = output_lengths.draw_length(random);
    // The last block is the new turn. It gets no hash id, so that no two prompts are equal.
    const std::uint64_t conversation = conversations(random);
    for (std::size_t index = 0; index < (request.input_length - 1) / kHashBlockTokens; ++index) {
      request.hash_ids.push_back(conversation * model::kMaxPromptTokens + index);
    }
    request.timeout_ms = options.get_timeout_ms(request.output_length);
    if (is_cancelled(random)) {
      request.cancel_after_ms = draw_cancel_delay_ms(request, model, random);
    }
    trace.push_back(std::move(request));
  }
  return trace;
}

}  // namespace

double TrafficOptions::get_end_ms() const {
  double end_ms = conversations ? conversations->preload_ms : 0;
  for (const TrafficPhase& phase : phases) end_ms += phase.duration_ms;
  return end_ms;
}

double TrafficOptions::get_timeout_ms(std::uint32_t token_count, double prefill_ms) const {
  return std::ceil(timeout_ms.value_or(first_token_timeout_ms + prefill_ms +
                                       get_generation_time_ms(token_count)));
}

void check_request_count(double request_count) {
  if (request_count <= kMaxGeneratedRequestCount) return;
  throw std::invalid_argument(
      fmt::format("traffic has more than {} requests; lower requests_per_second or duration_ms",
                  kMaxGeneratedRequestCount));
}

Trace generate_trace(const TrafficOptions& options, const model::ModelOptions& model) {
  std::mt19937_64 random(options.seed);
  Trace trace = options.conversations
                    ? generate_conversations(options, *options.conversations, model,
                                             draw_arrival_times(options, random), random)
                    : generate_requests(options, model, random);
  if (trace.empty()) {
    throw std::invalid_argument(
        "traffic has no requests; raise requests_per_second or duration_ms");
  }
  return trace;
}

}  // namespace kvhandoff::bench
