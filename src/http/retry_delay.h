#pragma once

#include <algorithm>
#include <cmath>
#include <random>

#include "kvhandoff/types.h"

namespace kvhandoff::http {

/// Chooses how long each refused client should wait, so that a refused burst does not return at
/// once. The delay is random, in a range that grows by one second each time that the recent
/// refusals amount to the recently accepted requests.
class RetryDelay {
 public:
  static constexpr std::chrono::milliseconds kMinDelay{500};
  /// The OpenAI clients ignore a delay of more than 60 s.
  static constexpr std::chrono::milliseconds kMaxDelay{30'000};

  explicit RetryDelay(std::uint64_t seed) : random_(seed) {}

  /// Call it for each request, including one that is refused later.
  void record_request(TimePoint now) {
    decay_counts(now);
    ++request_count_;
  }

  [[nodiscard]] std::chrono::milliseconds record_refusal(TimePoint now) {
    decay_counts(now);
    const double accepted_count = std::max(request_count_ - refusal_count_, kMinAcceptedCount);
    const double max_delay_ms = std::min<double>(
        1000 * (1 + std::floor(refusal_count_ / accepted_count)), kMaxDelay.count());
    ++refusal_count_;
    return std::chrono::milliseconds(std::uniform_int_distribution<std::int64_t>(
        kMinDelay.count(), static_cast<std::int64_t>(max_delay_ms))(random_));
  }

 private:
  /// The time in which both counts fall to 1/e.
  static constexpr std::chrono::duration<double> kDecayTime{2};
  /// Stands in for the accepted requests while the server accepts none.
  static constexpr double kMinAcceptedCount = 20;

  void decay_counts(TimePoint now) {
    const double factor = std::exp(-((now - update_time_) / kDecayTime));
    update_time_ = now;
    request_count_ *= factor;
    refusal_count_ *= factor;
  }

  std::mt19937_64 random_;
  TimePoint update_time_;
  double request_count_ = 0;
  double refusal_count_ = 0;
};

}  // namespace kvhandoff::http
