#pragma once

#include <algorithm>

#include "kvhandoff/types.h"

namespace kvhandoff::net {

/// Tells from periodic samples of an event loop's delay whether its thread lacks CPU time. See
/// journal/throughput-limit.md.
class StarvationDetector {
 public:
  explicit StarvationDetector(Duration max_delay) : max_delay_(max_delay) {}

  void add_sample(Duration delay) {
    score_ = std::clamp(score_ + (delay > max_delay_ ? 1 : -1), 0, kMaxScore);
  }
  [[nodiscard]] bool is_starved() const { return 2 * score_ > kMaxScore; }

 private:
  static constexpr int kMaxScore = 5;

  Duration max_delay_;
  /// The late samples minus the others, within its bounds. So the median delay decides, which a few
  /// long tasks do not raise.
  int score_ = 0;
};

}  // namespace kvhandoff::net
