#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "serving/phases.h"

namespace prometheus {
struct MetricFamily;
}

namespace kvhandoff::telemetry {

/// The upper bounds of the histogram of token gaps.
inline constexpr auto kTokenGapBoundsMs =
    std::to_array({5, 10, 15, 20, 30, 40, 50, 75, 100, 150, 250, 500, 1000, 2500, 10'000});

/// Some gaps of one stream.
struct TokenGaps {
  /// The last count is that of the gaps above all bounds.
  std::array<std::uint8_t, kTokenGapBoundsMs.size() + 1> counts{};
  Duration total_time{};
};

/// A gateway's metrics that follow from no event. Thread-safe.
class RequestMetrics {
 public:
  RequestMetrics();
  ~RequestMetrics();

  /// `intervals` are adjacent, and not empty.
  void record_first_token(bool used_transfer, std::span<const serving::PhaseInterval> intervals);
  void record_prompt(std::size_t token_count, std::size_t cached_token_count);
  void record_output(std::size_t token_count);
  /// Takes no lock.
  void add_token_gaps(const TokenGaps& gaps);

  [[nodiscard]] std::vector<prometheus::MetricFamily> collect_families() const;

 private:
  struct Series;
  std::unique_ptr<Series> series_;
  std::array<std::atomic<std::uint64_t>, kTokenGapBoundsMs.size() + 1> gap_counts_{};
  std::atomic<double> gap_seconds_ = 0;
};

/// Measures the gaps between the writes of one stream. It touches shared memory only once for each
/// batch of gaps, and one thread at a time may use it.
class TokenGapMeter {
 public:
  /// `metrics` may be null.
  explicit TokenGapMeter(RequestMetrics* metrics) : metrics_(metrics) {}
  TokenGapMeter(const TokenGapMeter&) = delete;
  TokenGapMeter& operator=(const TokenGapMeter&) = delete;
  ~TokenGapMeter() { flush_gaps(); }

  [[nodiscard]] bool has_output() const { return last_time_ != TimePoint::min(); }
  void record_output(TimePoint now) {
    const TimePoint last_time = std::exchange(last_time_, now);
    if (last_time == TimePoint::min()) return;
    std::size_t index = 0;
    for (const int bound : kTokenGapBoundsMs) {
      index += static_cast<std::size_t>(now - last_time > std::chrono::milliseconds(bound));
    }
    ++gaps_.counts[index];
    gaps_.total_time += now - last_time;
    if (++gap_count_ == kMaxBatchCount || gaps_.total_time >= kMaxBatchTime) flush_gaps();
  }

 private:
  static constexpr std::uint8_t kMaxBatchCount = 64;
  static constexpr Duration kMaxBatchTime = std::chrono::seconds(2);

  void flush_gaps() {
    if (std::exchange(gap_count_, 0) > 0 && metrics_ != nullptr) metrics_->add_token_gaps(gaps_);
    gaps_ = {};
  }

  RequestMetrics* metrics_;
  TimePoint last_time_ = TimePoint::min();
  TokenGaps gaps_;
  std::uint8_t gap_count_ = 0;
};

}  // namespace kvhandoff::telemetry
