#pragma once

#include <array>
#include <optional>

#include "kvhandoff/policy/cost_estimator.h"

namespace kvhandoff::vllm {

/// Learns the fleet's prefill times from the requests that the gateway has sent.
///
/// The time for each token grows with the prompt, at a rate that depends on the model and the
/// device. So each size class, from one power of two to the next, has an estimator of its own. A
/// class without samples uses the nearest one that has some.
class CostModel {
 public:
  /// Whether a prompt of this size class or a larger one has been measured. If not, the estimates
  /// for `token_count` may be far too low.
  [[nodiscard]] bool is_measured(std::size_t token_count) const;
  /// On an idle prefill instance, without a prefix hit.
  [[nodiscard]] Duration estimate_prefill_time(TimePoint now, std::size_t token_count) const;
  /// On a decode instance, next to its streams.
  [[nodiscard]] Duration estimate_local_time(TimePoint now, std::size_t token_count) const;
  /// Multiplies an estimate to allow for the variation between requests. It is at least 1.
  [[nodiscard]] double get_margin_factor(TimePoint now, std::size_t token_count) const;

  /// `computed_fraction` is the part of the prompt that was not a prefix hit.
  void record_prefill(TimePoint now, std::size_t token_count, double computed_fraction,
                      Duration time);
  /// A prefill that was abandoned as slow after `time`. It counts only if no prompt of its size
  /// class was measured meanwhile: a fleet that has become slower must be measured again, but one
  /// slow instance must not raise the estimate by which it is judged.
  void record_abandoned_prefill(TimePoint now, std::size_t token_count, Duration time);
  void record_local_prefill(TimePoint now, std::size_t token_count, Duration time);

 private:
  static constexpr std::size_t kClassCount = 14;
  static constexpr Duration kHorizon = std::chrono::seconds(30);

  [[nodiscard]] static std::size_t get_class_index(std::size_t token_count);
  [[nodiscard]] const policy::CostEstimator& find_estimator(std::size_t token_count) const;

  /// Serves until the first sample. It suits a small model on a GPU.
  policy::CostEstimator prior_{
      {.prior_time_per_unit = std::chrono::microseconds(50), .horizon = kHorizon}};
  std::array<std::optional<policy::CostEstimator>, kClassCount> estimators_;
  std::array<TimePoint, kClassCount> last_sample_times_{};
  /// Its unit is one second on a prefill instance.
  policy::CostEstimator local_estimator_{{.prior_time_per_unit = std::chrono::seconds(1),
                                          .prior_unit_count = 0.1,
                                          .horizon = kHorizon}};
};

}  // namespace kvhandoff::vllm
