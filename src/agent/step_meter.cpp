#include "agent/step_meter.h"

#include <algorithm>
#include <utility>

#include "agent/timeouts.h"
#include "kvhandoff/policy/work_model.h"

namespace kvhandoff::agent {
namespace {

/// An engine that schedules ahead can report two steps together, so one interval proves no speed.
constexpr int kSampleStepCount = 8;

}  // namespace

StepMeter::StepMeter(Duration stated_interval)
    : recent_interval_({.prior_time_per_unit = stated_interval, .prior_unit_count = 1}) {
  if (stated_interval > Duration::zero()) base_interval_ = stated_interval;
}

void StepMeter::record_step(TimePoint now, std::size_t stream_count) {
  const std::optional<TimePoint> start_time =
      std::exchange(last_step_time_, stream_count > 0 ? std::optional(now) : std::nullopt);
  if (!start_time) return;
  const Duration interval =
      std::min(now - *start_time, estimate_time(now, 1) + timeouts::kMaxCountedPause);
  recent_interval_.add_sample(now, 1, interval);
  sample_.time += interval;
  sample_.max_stream_count = std::max(sample_.max_stream_count, stream_count);
  if (++sample_.step_count < kSampleStepCount) return;
  const Sample sample = std::exchange(sample_, {});
  if (base_interval_ || sample.max_stream_count == 1) {
    base_interval_ =
        std::min(base_interval_.value_or(Duration::max()), sample.time / kSampleStepCount);
  }
}

Duration StepMeter::estimate_time(TimePoint now, double step_count) const {
  return std::max(recent_interval_.estimate_mean(now, step_count),
                  policy::estimate_time(step_count, base_interval_.value_or(Duration{})));
}

}  // namespace kvhandoff::agent
