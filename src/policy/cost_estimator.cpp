#include "kvhandoff/policy/cost_estimator.h"

#include <algorithm>
#include <cmath>
#include <stdexcept>

namespace kvhandoff::policy {
namespace {

using Seconds = std::chrono::duration<double>;

/// Saturates at one year, so that sums of estimates cannot overflow.
Duration to_duration(double seconds) {
  if (!(seconds > 0)) return {};
  return std::chrono::round<Duration>(std::min<Seconds>(Seconds(seconds), std::chrono::years(1)));
}

}  // namespace

CostEstimator::CostEstimator(const CostEstimatorOptions& options) : options_(options) {
  if (options.horizon <= Duration::zero() || !(options.prior_time_per_unit.count() >= 0) ||
      !(options.prior_unit_count >= 0)) {
    throw std::invalid_argument(
        "horizon must be positive, and prior_time_per_unit and prior_unit_count at least 0");
  }
}

void CostEstimator::add_sample(TimePoint now, double unit_count, Duration time) {
  if (!(unit_count > 0) || std::isinf(unit_count)) return;
  const double seconds = Seconds(std::max(time, Duration{})).count();
  sums_ = get_aged_sums(now);
  last_sample_time_ = now;
  sums_.unit_count += unit_count;
  sums_.seconds += seconds;
  sums_.deviation_seconds += std::abs(seconds - unit_count * get_unit_cost(now).seconds);
}

Duration CostEstimator::estimate_mean(TimePoint now, double unit_count) const {
  return to_duration(unit_count * get_unit_cost(now).seconds);
}

// The mean deviation stands for the standard deviation, as in TCP's retransmission timeout: one
// outlier, such as a pause of the process, would multiply the latter.
Duration CostEstimator::estimate_bound(TimePoint now, double unit_count) const {
  const Sums cost = get_unit_cost(now);
  return to_duration(unit_count *
                     (cost.seconds + std::max(2 * cost.deviation_seconds, cost.seconds / 4)));
}

CostEstimator::Sums CostEstimator::get_aged_sums(TimePoint now) const {
  // The limit keeps the weight from underflowing to 0, which would lose the ratios of the sums.
  const double age = std::clamp(Seconds(now - last_sample_time_) / options_.horizon, 0.0, 50.0);
  const double weight = std::exp(-age);
  return {sums_.unit_count * weight, sums_.seconds * weight, sums_.deviation_seconds * weight};
}

CostEstimator::Sums CostEstimator::get_unit_cost(TimePoint now) const {
  const Sums sums = get_aged_sums(now);
  const double prior_seconds = options_.prior_time_per_unit.count();
  const double unit_count = sums.unit_count + options_.prior_unit_count;
  if (unit_count == 0) return {1, prior_seconds, 0};
  return {1, (sums.seconds + options_.prior_unit_count * prior_seconds) / unit_count,
          sums.deviation_seconds / unit_count};
}

}  // namespace kvhandoff::policy
