#pragma once

#include <deque>

#include "kvhandoff/types.h"

namespace kvhandoff::policy {

/// What a handoff from a typical pod takes at present. It is fitted with medians to the latest
/// handoffs, so it follows the fleet's load, while a minority of slow pods does not move it.
class HandoffBaseline {
 public:
  /// `predicted_time` is the queue wait plus the prefill, and `elapsed_time` the whole handoff.
  void add_sample(Duration prefill_time, Duration predicted_time, Duration elapsed_time);
  /// `elapsed_time` over the typical time of a handoff with `predicted_time`. It is 1 at first.
  [[nodiscard]] double get_slowdown(Duration predicted_time, Duration elapsed_time) const;
  /// Whether `prefill_time` is close to the median.
  [[nodiscard]] bool is_typical_size(Duration prefill_time) const;

 private:
  struct Sample {
    Duration prefill_time;
    Duration predicted_time;
    Duration elapsed_time;
  };

  void fit_samples();
  [[nodiscard]] double get_unscaled_slowdown(Duration predicted_time, Duration elapsed_time) const;

  std::deque<Sample> samples_;
  std::size_t added_count_ = 0;
  /// A typical handoff takes `scale_ * (predicted_time + overhead_)`. 0 before the first fit.
  double scale_ = 0;
  Duration overhead_{};
  Duration median_prefill_time_{};
};

}  // namespace kvhandoff::policy
