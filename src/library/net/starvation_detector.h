#pragma once

#include <algorithm>

#include "kvhandoff/types.h"

namespace kvhandoff::net {

/// Tells from periodic samples of an event loop's delay whether its thread lacks CPU time. See
/// journal/throughput-limit.md.
class StarvationDetector {
 public:
  static constexpr Duration kMaxDelay = std::chrono::milliseconds(10);

  void add_sample(Duration delay) {
    score_ = std::clamp(score_ + (delay > kMaxDelay ? kLateWeight : -1), 0, kMaxScore);
  }
  [[nodiscard]] bool is_starved() const { return 2 * score_ > kMaxScore; }

 private:
  /// The score rises while over a quarter of the samples are late, and three in a row suffice.
  static constexpr int kLateWeight = 3;
  static constexpr int kMaxScore = 4 * kLateWeight;

  int score_ = 0;
};

}  // namespace kvhandoff::net
