#include "tools/bench/statistics.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace kvhandoff::bench {
namespace {

constexpr double kBucketLogWidth = 0.01;
constexpr double kSmallestBucketMs = 0.1;

/// The position, counted from 1, of a percentile among `count` sorted values.
std::uint64_t get_rank(std::uint64_t count, int percent) {
  return (count * percent + 99) / 100;
}

}  // namespace

Percentiles compute_percentiles(std::vector<double> values) {
  if (values.empty()) return {};
  const auto select_percentile = [&](int percent) {
    const auto position =
        values.begin() + static_cast<std::ptrdiff_t>(get_rank(values.size(), percent) - 1);
    std::nth_element(values.begin(), position, values.end());
    return *position;
  };
  return {values.size(), select_percentile(50), select_percentile(99), select_percentile(100)};
}

double compute_mean(std::span<const double> values) {
  if (values.empty()) return 0;
  return std::accumulate(values.begin(), values.end(), 0.0) / static_cast<double>(values.size());
}

void Histogram::add_value(double value_ms, std::uint64_t count) {
  const double bucket = std::log(std::max(value_ms, kSmallestBucketMs)) / kBucketLogWidth;
  counts_[static_cast<int>(std::lround(bucket))] += count;
}

HistogramBuckets Histogram::get_buckets() const {
  HistogramBuckets buckets;
  buckets.reserve(counts_.size());
  for (const auto& [bucket, count] : counts_) {
    buckets.emplace_back(std::exp(bucket * kBucketLogWidth), count);
  }
  return buckets;
}

Percentiles Histogram::compute_percentiles() const {
  Percentiles result;
  for (const auto& [bucket, count] : counts_) result.count += count;
  std::uint64_t lower_count = 0;
  for (const auto& [value_ms, count] : get_buckets()) {
    if (lower_count < get_rank(result.count, 50)) result.p50 = value_ms;
    if (lower_count < get_rank(result.count, 99)) result.p99 = value_ms;
    result.max = value_ms;
    lower_count += count;
  }
  return result;
}

std::size_t compute_peak_overlap(const std::vector<std::pair<double, double>>& intervals) {
  std::vector<std::pair<double, int>> changes;
  for (const auto& [begin, end] : intervals) {
    changes.emplace_back(begin, 1);
    changes.emplace_back(end, -1);
  }
  std::sort(changes.begin(), changes.end());
  std::ptrdiff_t open_count = 0;
  std::ptrdiff_t peak_count = 0;
  for (const auto& [time, change] : changes)
    peak_count = std::max(peak_count, open_count += change);
  return static_cast<std::size_t>(peak_count);
}

}  // namespace kvhandoff::bench
