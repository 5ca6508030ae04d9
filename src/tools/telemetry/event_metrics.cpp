#include "tools/telemetry/event_metrics.h"

#include <prometheus/metric_family.h>

#include "serving/causes.h"

namespace kvhandoff::telemetry {
namespace {

prometheus::Labels create_labels(const Event& event) {
  prometheus::Labels labels{{"event", std::string(event.name)}};
  if (!event.verdict.empty()) {
    labels.emplace("verdict", event.verdict);
  } else if (!event.reason.empty()) {
    labels.emplace("reason", event.reason);
  }
  return labels;
}

}  // namespace

prometheus::Histogram::BucketBoundaries get_bucket_seconds() {
  return {0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 0.75, 1, 1.5, 2, 3, 5, 10, 30, 60, 300};
}

prometheus::Family<prometheus::Histogram>& add_histogram(prometheus::Registry& registry,
                                                         const char* name, const char* help) {
  return prometheus::BuildHistogram().Name(name).Help(help).Register(registry);
}

prometheus::Family<prometheus::Counter>& add_counter(prometheus::Registry& registry,
                                                     const char* name, const char* help) {
  return prometheus::BuildCounter().Name(name).Help(help).Register(registry);
}

EventMetrics::EventMetrics()
    : event_counters_(add_counter(registry_, "kvhandoff_events_total",
                                  "Events, by name and by verdict or reason.")),
      byte_counters_(add_counter(registry_, "kvhandoff_event_bytes_total",
                                 "The sum of the bytes field of events, by name.")),
      token_counters_(add_counter(registry_, "kvhandoff_event_tokens_total",
                                  "The sum of the tokens field of events, by name and by reason.")),
      error_counters_(add_counter(registry_, "kvhandoff_request_errors_total",
                                  "Requests that a gateway ended with an error, by cause.")),
      intervals_{{"admit", "first_token", "decode_end", "path",
                  add_histogram(registry_, "kvhandoff_time_to_first_token_seconds",
                                "From admission on a decode worker to its first token.")},
                 {"transfer_start", "transfer_end", "abandon", "",
                  add_histogram(registry_, "kvhandoff_transfer_seconds",
                                "From the start of a load to its last verified block.")},
                 {"history_load", "history_load_end", "", "outcome",
                  add_histogram(registry_, "kvhandoff_history_load_seconds",
                                "From the plan of a history's load to its end on every rank.")},
                 {"request", "finish", "", "outcome",
                  add_histogram(registry_, "kvhandoff_request_seconds",
                                "From a request's arrival at a gateway to its end.")}} {
  // Prometheus does not see the first increment of a series that did not exist before, so the
  // series of deploy/alerts.yml start at 0.
  for (const char* verdict : {"dead", "quarantined"}) {
    get_series({.name = "verdict", .verdict = verdict});
  }
  for (const char* reason : {"completed", "refused", "failed"}) {
    get_series({.name = "finish", .reason = reason});
  }
  for (const char* reason : {"transfer", "local_prefill"}) {
    get_series({.name = "first_token", .reason = reason});
  }
  get_series({.name = "abandon", .reason = "checksum_mismatch"});
}

void EventMetrics::record_event(const Event& event) {
  const std::lock_guard lock(mutex_);
  Series& series = get_series(event);
  series.event_counter->Increment();
  if (event.byte_count) {
    if (series.byte_counter == nullptr)
      series.byte_counter = &byte_counters_.Add({{"event", series.name}});
    series.byte_counter->Increment(static_cast<double>(*event.byte_count));
  }
  if (event.token_count) {
    if (series.token_counter == nullptr)
      series.token_counter = &token_counters_.Add(create_labels(event));
    series.token_counter->Increment(static_cast<double>(*event.token_count));
  }
  if (event.name == "finish" && !event.detail.empty()) {
    get_error_counter(event.reason, event.detail).Increment();
  }
  for (Interval& interval : intervals_) interval.record_event(event, series);
}

void EventMetrics::add_error_series() {
  for (const auto& cause : serving::causes::kRefusals) get_error_counter("refused", cause.name);
  for (const auto& cause : serving::causes::kRejections) get_error_counter("rejected", cause.name);
  for (const auto& cause : serving::causes::kFailures) get_error_counter("failed", cause.name);
}

prometheus::Counter& EventMetrics::get_error_counter(std::string_view outcome,
                                                     std::string_view cause) {
  return error_counters_.Add({{"outcome", std::string(outcome)}, {"cause", std::string(cause)}});
}

std::vector<prometheus::MetricFamily> EventMetrics::collect_families() const {
  return registry_.Collect();
}

EventMetrics::Series& EventMetrics::get_series(const Event& event) {
  for (Series& series : series_) {
    if (series.name == event.name && series.verdict == event.verdict &&
        series.reason == event.reason)
      return series;
  }
  return series_.emplace_back(Series{std::string(event.name), std::string(event.verdict),
                                     std::string(event.reason),
                                     &event_counters_.Add(create_labels(event))});
}

void EventMetrics::Interval::record_event(const Event& event, Series& series) {
  if (event.name != start_event && event.name != end_event && event.name != cancel_event) return;
  // Only a load belongs to one attempt. A request ends with its last one.
  std::pair key(event.request_id, start_event == "transfer_start" ? event.attempt.value_or(0) : 0);
  if (event.name == start_event) {
    start_times.emplace(std::move(key), event.time);
    return;
  }
  const auto start = start_times.find(key);
  if (start == start_times.end()) return;
  if (event.name == end_event) {
    if (series.histogram == nullptr) {
      prometheus::Labels labels;
      if (!reason_label.empty()) labels.emplace(reason_label, event.reason);
      series.histogram = &histograms.Add(labels, get_bucket_seconds());
    }
    series.histogram->Observe(std::chrono::duration<double>(event.time - start->second).count());
  }
  start_times.erase(start);
}

}  // namespace kvhandoff::telemetry
