#include "policy/handoff_baseline.h"

#include <algorithm>
#include <vector>

namespace kvhandoff::policy {
namespace {

constexpr std::size_t kSampleCount = 64;

template <typename Samples, typename Projection>
auto compute_median(const Samples& samples, Projection project) {
  std::vector<decltype(project(samples.front()))> values(samples.size());
  std::ranges::transform(samples, values.begin(), project);
  const auto middle = values.begin() + values.size() / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace

void HandoffBaseline::add_sample(Duration prefill_time, Duration predicted_time,
                                 Duration elapsed_time) {
  if (samples_.size() == kSampleCount) samples_.pop_front();
  samples_.push_back({prefill_time, predicted_time, elapsed_time});
  // The medians hardly move until an eighth of the samples is new.
  if (++added_count_ % (kSampleCount / 8) == 0) fit_samples();
}

void HandoffBaseline::fit_samples() {
  median_prefill_time_ =
      compute_median(samples_, [](const Sample& sample) { return sample.prefill_time; });
  overhead_ = compute_median(samples_, [](const Sample& sample) {
    return std::max(sample.elapsed_time - sample.predicted_time, Duration(1));
  });
  scale_ = compute_median(samples_, [this](const Sample& sample) {
    return get_unscaled_slowdown(sample.predicted_time, sample.elapsed_time);
  });
}

double HandoffBaseline::get_unscaled_slowdown(Duration predicted_time,
                                              Duration elapsed_time) const {
  return std::chrono::duration<double>(elapsed_time) / (predicted_time + overhead_);
}

double HandoffBaseline::get_slowdown(Duration predicted_time, Duration elapsed_time) const {
  return scale_ > 0 ? get_unscaled_slowdown(predicted_time, elapsed_time) / scale_ : 1;
}

bool HandoffBaseline::is_typical_size(Duration prefill_time) const {
  return scale_ == 0 ||
         (2 * prefill_time >= median_prefill_time_ && prefill_time <= 2 * median_prefill_time_);
}

}  // namespace kvhandoff::policy
