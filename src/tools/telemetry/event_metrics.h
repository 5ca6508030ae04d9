#pragma once

#include <prometheus/counter.h>
#include <prometheus/family.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "kvhandoff/event.h"

namespace kvhandoff::telemetry {

[[nodiscard]] prometheus::Histogram::BucketBoundaries get_bucket_seconds();
[[nodiscard]] prometheus::Family<prometheus::Histogram>& add_histogram(
    prometheus::Registry& registry, const char* name, const char* help);
[[nodiscard]] prometheus::Family<prometheus::Counter>& add_counter(prometheus::Registry& registry,
                                                                   const char* name,
                                                                   const char* help);

/// The counters and histograms that follow from a node's events. Thread-safe.
class EventMetrics {
 public:
  EventMetrics();

  void record_event(const Event& event);
  /// Starts the counter of each cause of an error at 0.
  void add_error_series();
  [[nodiscard]] std::vector<prometheus::MetricFamily> collect_families() const;

 private:
  /// The metrics that one kind of event updates. A lookup by labels would allocate for each event.
  struct Series {
    std::string name;
    std::string verdict;
    std::string reason;
    prometheus::Counter* event_counter;
    /// These three are null until their first use.
    prometheus::Counter* byte_counter = nullptr;
    prometheus::Counter* token_counter = nullptr;
    prometheus::Histogram* histogram = nullptr;
  };

  /// A histogram of the time between two events of the same request and attempt.
  struct Interval {
    std::string_view start_event;
    /// No other interval has the same one.
    std::string_view end_event;
    /// Ends an interval that never reached `end_event`. Empty if there is no such case.
    std::string_view cancel_event;
    /// The label that takes the reason of `end_event`, or empty.
    std::string reason_label;
    prometheus::Family<prometheus::Histogram>& histograms;
    /// A multimap, because clients choose request ids and may reuse them.
    std::multimap<std::pair<std::string, std::uint32_t>, TimePoint> start_times{};

    void record_event(const Event& event, Series& series);
  };

  Series& get_series(const Event& event);
  prometheus::Counter& get_error_counter(std::string_view outcome, std::string_view cause);

  prometheus::Registry registry_;
  prometheus::Family<prometheus::Counter>& event_counters_;
  prometheus::Family<prometheus::Counter>& byte_counters_;
  prometheus::Family<prometheus::Counter>& token_counters_;
  prometheus::Family<prometheus::Counter>& error_counters_;
  /// Guards the members below.
  std::mutex mutex_;
  /// A node has a few dozen at most.
  std::vector<Series> series_;
  std::vector<Interval> intervals_;
};

}  // namespace kvhandoff::telemetry
