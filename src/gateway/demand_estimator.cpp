#include "gateway/demand_estimator.h"

#include <algorithm>
#include <cmath>

namespace kvhandoff::gateway {
namespace {

/// These three count samples. The demand is a mean over the window. The count falls only as far as
/// all means within the hold time allow.
constexpr std::size_t kMinSampleCount = 10;
constexpr std::size_t kWindowSampleCount = 30;
constexpr std::size_t kHoldSampleCount = 60;
/// The count rises above the first utilization. It falls only to the second, so noise around either
/// changes it once.
constexpr double kTargetUtilization = 0.8;
constexpr double kScaleDownUtilization = 0.7;
/// Clients that retry at once can multiply their refusals without bound.
constexpr double kMaxDemandFactor = 3;

std::size_t count_instances(double demand, double utilization) {
  return std::max(static_cast<std::size_t>(std::ceil(demand / utilization)), 1UL);
}

}  // namespace

void DemandEstimator::add_sample(const Sample& sample) {
  entries_.push_front({sample});
  if (entries_.size() > kHoldSampleCount) entries_.pop_back();
  if (entries_.size() < kMinSampleCount) return;

  const std::size_t window_size = std::min(entries_.size(), kWindowSampleCount);
  Sample sum{.duration = {}};
  for (std::size_t index = 0; index < window_size; ++index) {
    sum.duration += entries_[index].sample.duration;
    sum.used_time += entries_[index].sample.used_time;
    sum.admitted_count += entries_[index].sample.admitted_count;
    sum.refused_count += entries_[index].sample.refused_count;
  }
  // A refused request would have cost as much as an admitted one, on both roles.
  const double factor =
      std::min(1 + sum.refused_count / std::max(sum.admitted_count, 1.0), kMaxDemandFactor);
  const double demand = factor * (sum.used_time / sum.duration);
  entries_.front().demand = demand;

  double max_demand = 0;
  std::size_t host_instance_count = 1;
  for (const Entry& entry : entries_) {
    max_demand = std::max(max_demand, entry.demand);
    host_instance_count = std::max(host_instance_count, entry.sample.host_instance_count);
  }
  serving_count_ = std::clamp(serving_count_, count_instances(demand, kTargetUtilization),
                              count_instances(max_demand, kScaleDownUtilization));
  // Without this bound, each instance that is added to the largest host would require another.
  estimate_ = {demand, serving_count_ + std::min(host_instance_count, serving_count_)};
}

}  // namespace kvhandoff::gateway
