#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <utility>
#include <vector>

namespace kvhandoff::bench {

/// Nearest-rank percentiles. All are 0 if `count` is.
struct Percentiles {
  std::uint64_t count = 0;
  double p50 = 0;
  double p99 = 0;
  double max = 0;
};

[[nodiscard]] Percentiles compute_percentiles(std::vector<double> values);

/// 0 if `values` is empty.
[[nodiscard]] double compute_mean(std::span<const double> values);

/// The center and the count of each bucket that is not empty, in ascending order.
using HistogramBuckets = std::vector<std::pair<double, std::uint64_t>>;

/// Counts durations in buckets that are 1% wide, for the millions of token gaps of a run.
class Histogram {
 public:
  void add_value(double value_ms, std::uint64_t count = 1);
  [[nodiscard]] HistogramBuckets get_buckets() const;
  [[nodiscard]] Percentiles compute_percentiles() const;

 private:
  std::map<int, std::uint64_t> counts_;
};

/// The largest number of the half-open intervals [first, second) that contain one instant.
[[nodiscard]] std::size_t compute_peak_overlap(
    const std::vector<std::pair<double, double>>& intervals);

}  // namespace kvhandoff::bench
