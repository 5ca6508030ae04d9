#pragma once

#include <algorithm>
#include <cmath>
#include <mutex>

#include "kvhandoff/types.h"

namespace kvhandoff::net {

/// Derives a silence timeout from the gaps that ended without a failure. Thread-safe.
/// See journal/timeouts.md.
class TimeoutEstimator {
 public:
  enum class Method {
    /// Phi accrual with a normal distribution and a threshold of 8: mean + 5.6 deviations.
    kPhi,
    /// 1.5 times the longest recent gap.
    kPeak,
  };

  /// Keeps a fallback and a verdict within 2 s. A longer gap is a failure, and is not a sample.
  static constexpr Duration kMaxTimeout = std::chrono::milliseconds(1200);

  TimeoutEstimator(Method method, Duration min_timeout)
      : method_(method), min_timeout_(min_timeout) {}

  void record_gap(TimePoint now, Duration gap) {
    if (gap > kMaxTimeout) return;
    const std::lock_guard lock(mutex_);
    const double decay = std::exp(-std::max(now - last_sample_time_, Duration{}) / kHorizon);
    const double seconds = Seconds(gap).count();
    last_sample_time_ = now;
    weight_ = weight_ * decay + 1;
    sum_ = sum_ * decay + seconds;
    square_sum_ = square_sum_ * decay + seconds * seconds;
    peak_ = std::max(peak_ * decay, seconds);
  }

  /// Returns `initial_timeout` until there are enough samples.
  [[nodiscard]] Duration get_timeout(Duration initial_timeout) const {
    const std::lock_guard lock(mutex_);
    if (weight_ < kMinSampleWeight) return initial_timeout;
    const double mean = sum_ / weight_;
    const double deviation = std::sqrt(std::max(square_sum_ / weight_ - mean * mean, 0.0));
    const Seconds timeout(method_ == Method::kPhi ? mean + 5.6 * deviation : 1.5 * peak_);
    return std::clamp(std::chrono::duration_cast<Duration>(timeout), min_timeout_, kMaxTimeout);
  }

 private:
  using Seconds = std::chrono::duration<double>;

  static constexpr Seconds kHorizon{60.0};
  static constexpr double kMinSampleWeight = 10;

  Method method_;
  Duration min_timeout_;
  mutable std::mutex mutex_;
  TimePoint last_sample_time_;
  /// Exponentially decayed, in seconds.
  double weight_ = 0;
  double sum_ = 0;
  double square_sum_ = 0;
  double peak_ = 0;
};

}  // namespace kvhandoff::net
