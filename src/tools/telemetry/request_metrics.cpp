#include "tools/telemetry/request_metrics.h"

#include <prometheus/metric_family.h>

#include <limits>

#include "tools/telemetry/event_metrics.h"

namespace kvhandoff::telemetry {
namespace {

double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace

struct RequestMetrics::Series {
  Series() {
    auto& first_tokens = add_histogram(registry, "kvhandoff_first_token_seconds",
                                       "From a request's arrival at a gateway to its first token.");
    transfer_seconds = &first_tokens.Add({{"path", "transfer"}}, get_bucket_seconds());
    local_seconds = &first_tokens.Add({{"path", "local_prefill"}}, get_bucket_seconds());
    auto& phases = add_histogram(registry, "kvhandoff_first_token_phase_seconds",
                                 "The parts of kvhandoff_first_token_seconds.");
    for (const serving::PhaseInfo& phase : serving::kPhases) {
      phase_seconds.push_back(
          &phases.Add({{"phase", std::string(phase.name)}}, get_bucket_seconds()));
    }
    auto& tokens = add_counter(registry, "kvhandoff_tokens_total",
                               "The tokens of the requests that had a first token.");
    prompt_tokens = &tokens.Add({{"kind", "prompt"}});
    cached_tokens = &tokens.Add({{"kind", "cached"}});
    output_tokens = &tokens.Add({{"kind", "output"}});
  }

  prometheus::Registry registry;
  prometheus::Histogram* transfer_seconds;
  prometheus::Histogram* local_seconds;
  std::vector<prometheus::Histogram*> phase_seconds;
  prometheus::Counter* prompt_tokens;
  prometheus::Counter* cached_tokens;
  prometheus::Counter* output_tokens;
};

RequestMetrics::RequestMetrics() : series_(std::make_unique<Series>()) {}

RequestMetrics::~RequestMetrics() = default;

void RequestMetrics::record_first_token(bool used_transfer,
                                        std::span<const serving::PhaseInterval> intervals) {
  (used_transfer ? series_->transfer_seconds : series_->local_seconds)
      ->Observe(to_seconds(intervals.back().end_time - intervals.front().start_time));
  const auto durations = serving::sum_phases(intervals);
  for (std::size_t index = 0; index < durations.size(); ++index) {
    if (durations.at(index) == Duration::zero()) continue;
    series_->phase_seconds[index]->Observe(to_seconds(durations.at(index)));
  }
}

void RequestMetrics::record_prompt(std::size_t token_count, std::size_t cached_token_count) {
  series_->prompt_tokens->Increment(static_cast<double>(token_count));
  series_->cached_tokens->Increment(static_cast<double>(cached_token_count));
}

void RequestMetrics::record_output(std::size_t token_count) {
  series_->output_tokens->Increment(static_cast<double>(token_count));
}

void RequestMetrics::add_token_gaps(const TokenGaps& gaps) {
  for (std::size_t index = 0; index < gaps.counts.size(); ++index) {
    if (gaps.counts.at(index) == 0) continue;
    gap_counts_.at(index).fetch_add(gaps.counts.at(index), std::memory_order_relaxed);
  }
  gap_seconds_.fetch_add(to_seconds(gaps.total_time), std::memory_order_relaxed);
}

std::vector<prometheus::MetricFamily> RequestMetrics::collect_families() const {
  prometheus::ClientMetric::Histogram gaps{.sample_sum = gap_seconds_};
  for (std::size_t index = 0; index < gap_counts_.size(); ++index) {
    gaps.sample_count += gap_counts_.at(index);
    gaps.bucket.push_back({.cumulative_count = gaps.sample_count,
                           .upper_bound = index < kTokenGapBoundsMs.size()
                                              ? kTokenGapBoundsMs.at(index) / 1000.0
                                              : std::numeric_limits<double>::infinity()});
  }
  std::vector<prometheus::MetricFamily> families = series_->registry.Collect();
  families.push_back({.name = "kvhandoff_token_gap_seconds",
                      .help = "The time between two writes of output to a stream's client.",
                      .type = prometheus::MetricType::Histogram,
                      .metric = {{.histogram = std::move(gaps)}}});
  return families;
}

}  // namespace kvhandoff::telemetry
