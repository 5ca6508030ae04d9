#pragma once

#include <algorithm>

#include "kvhandoff/types.h"

namespace kvhandoff::net {

/// Tells from periodic samples of an event loop's delay whether its thread lacks CPU time. A pause
/// or a single long task delays one sample, and so does not count. See journal/throughput-limit.md.
class StarvationDetector {
 public:
  static constexpr Duration kMaxDelay = std::chrono::milliseconds(10);

  void add_sample(Duration delay) {
    score_ = std::clamp(score_ + (delay > kMaxDelay ? 1 : -1), 0, kMaxScore);
  }
  [[nodiscard]] bool is_starved() const { return 2 * score_ > kMaxScore; }

 private:
  static constexpr int kMaxScore = 5;

  /// The late samples minus the others, within its bounds.
  int score_ = 0;
};

}  // namespace kvhandoff::net
