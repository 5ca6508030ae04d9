#include "backends/vllm/cost_model.h"

#include <algorithm>
#include <bit>

namespace kvhandoff::vllm {
namespace {

/// The fixed cost of a request, in tokens.
constexpr double kOverheadTokenCount = 64;
/// Shorter prompts form the first size class.
constexpr std::size_t kMinClassTokenCount = 256;

double count_units(std::size_t token_count, double computed_fraction = 1) {
  return kOverheadTokenCount + computed_fraction * static_cast<double>(token_count);
}

double to_seconds(Duration time) {
  return std::chrono::duration<double>(time).count();
}

}  // namespace

bool CostModel::is_measured(std::size_t token_count) const {
  return std::any_of(estimators_.begin() + get_class_index(token_count), estimators_.end(),
                     [](const auto& estimator) { return estimator.has_value(); });
}

Duration CostModel::estimate_prefill_time(TimePoint now, std::size_t token_count) const {
  return find_estimator(token_count).estimate_mean(now, count_units(token_count));
}

Duration CostModel::estimate_local_time(TimePoint now, std::size_t token_count) const {
  return local_estimator_.estimate_mean(now, to_seconds(estimate_prefill_time(now, token_count)));
}

double CostModel::get_margin_factor(TimePoint now, std::size_t token_count) const {
  const Duration mean = std::max(estimate_prefill_time(now, token_count), Duration(1));
  const Duration bound = find_estimator(token_count).estimate_bound(now, count_units(token_count));
  return to_seconds(std::max(bound, mean)) / to_seconds(mean);
}

void CostModel::record_prefill(TimePoint now, std::size_t token_count, double computed_fraction,
                               Duration time) {
  std::optional<policy::CostEstimator>& estimator = estimators_.at(get_class_index(token_count));
  if (!estimator) estimator = prior_;
  estimator->add_sample(now, count_units(token_count, computed_fraction), time);
  last_sample_times_.at(get_class_index(token_count)) = now;
}

void CostModel::record_abandoned_prefill(TimePoint now, std::size_t token_count, Duration time) {
  if (last_sample_times_.at(get_class_index(token_count)) <= now - time) {
    record_prefill(now, token_count, 1, time);
  }
}

void CostModel::record_local_prefill(TimePoint now, std::size_t token_count, Duration time) {
  local_estimator_.add_sample(now, to_seconds(estimate_prefill_time(now, token_count)), time);
}

std::size_t CostModel::get_class_index(std::size_t token_count) {
  return std::min<std::size_t>(std::bit_width(token_count / kMinClassTokenCount), kClassCount - 1);
}

const policy::CostEstimator& CostModel::find_estimator(std::size_t token_count) const {
  const std::size_t own_index = get_class_index(token_count);
  for (std::size_t distance = 0; distance < kClassCount; ++distance) {
    // An index below 0 wraps around, and so is out of range too.
    for (const std::size_t index : {own_index + distance, own_index - distance}) {
      if (index < kClassCount && estimators_.at(index)) return *estimators_.at(index);
    }
  }
  return prior_;
}

}  // namespace kvhandoff::vllm
