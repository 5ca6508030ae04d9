// How much work a prefill is, whatever device runs it.
#pragma once

#include <chrono>
#include <cstddef>

#include "kvhandoff/types.h"

namespace kvhandoff::policy {

/// The time of one unit of work on some device.
using UnitTime = std::chrono::duration<double>;

/// About one GPU's speed. It applies until any figure is known.
inline constexpr UnitTime kAssumedUnitTime = std::chrono::microseconds(100);

/// One unit of work is the prefill of one token at the start of a prompt. The engine states this
/// shape from its model's dimensions, and only the time of a unit is measured.
struct WorkModel {
  /// The fixed cost of a step, such as reading the weights, in units.
  double step_work = 0;
  /// The position at which attention doubles the cost of a token. With 0, all tokens cost the same.
  double attention_tokens = 0;
  /// The most tokens that one step computes. 0 means no limit.
  std::size_t step_tokens = 0;

  /// The work of the tokens at positions [begin, end), without the `step_work` of their first step.
  [[nodiscard]] double count_work(std::size_t begin, std::size_t end) const {
    if (end <= begin) return 0;
    const double mean_position = static_cast<double>(begin + end) / 2;
    const std::size_t later_step_count = step_tokens > 0 ? (end - begin - 1) / step_tokens : 0;
    return step_work * static_cast<double>(later_step_count) +
           static_cast<double>(end - begin) *
               (1 + (attention_tokens > 0 ? mean_position / attention_tokens : 0));
  }
};

/// The time of `work` units. It is between 0 and a day, so sums of results cannot overflow.
[[nodiscard]] inline Duration estimate_time(double work, UnitTime unit_time) {
  constexpr std::chrono::days kMaxTime(1);
  const UnitTime time = work * unit_time;
  if (!(time.count() > 0)) return {};
  return time < kMaxTime ? std::chrono::ceil<Duration>(time) : kMaxTime;
}

}  // namespace kvhandoff::policy
