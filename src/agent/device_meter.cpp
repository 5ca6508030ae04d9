#include "agent/device_meter.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "agent/timeouts.h"

namespace kvhandoff::agent {
namespace {

using policy::UnitTime;

/// A stated speed counts as this much measured work.
constexpr double kInitialWeight = 1000;
/// About this many samples make up the base speed.
constexpr double kBaseSampleCount = 256;
/// This many consecutive late steps show a slowdown. With fewer, the remaining work is expected to
/// lose at most `kDelayExtrapolationFactor` times their delay, beyond the mean speed.
constexpr int kMinLateStepCount = 3;
constexpr int kDelayExtrapolationFactor = 3;
/// A single sample that is this many times as slow as the fleet needs confirmation.
constexpr int kOutlierFactor = 4;

policy::CostEstimator create_slowdown_estimator(Duration horizon) {
  return policy::CostEstimator(
      {.prior_time_per_unit = UnitTime(1), .prior_unit_count = 0.001, .horizon = horizon});
}

}  // namespace

DeviceMeter::DeviceMeter(const policy::WorkModel& model, std::optional<UnitTime> initial_unit_time)
    : model_(model),
      stated_unit_time_(initial_unit_time.value_or(UnitTime{})),
      base_unit_time_(initial_unit_time.value_or(policy::kAssumedUnitTime)),
      weight_(initial_unit_time ? kInitialWeight : 0),
      sample_count_(initial_unit_time ? 2 : 0),
      recent_slowdown_(create_slowdown_estimator(timeouts::kRecentSpeedHorizon)),
      confirmed_slowdown_(create_slowdown_estimator(timeouts::kRecentSpeedHorizon)),
      sustained_slowdown_(create_slowdown_estimator(timeouts::kSustainedSpeedHorizon)) {}

void DeviceMeter::start_step(TimePoint now, std::span<const PrefillChunk> chunks) {
  // An idle device gives no evidence, so its excess time fades.
  if (steps_.empty()) {
    excess_time_ -= std::min(excess_time_, (now - std::exchange(step_start_, now)) / 4);
    is_first_step_ = true;
  }
  Step& step = steps_.emplace_back(Step{{chunks.begin(), chunks.end()}, model_.step_work});
  for (const PrefillChunk& chunk : chunks) {
    step.work += model_.count_work(chunk.begin_token, chunk.end_token);
    std::ranges::copy(chunk.extra_work, std::back_inserter(step.extra_parts));
  }
  // Without any figure of the device's speed, the whole step has to provide the first.
  if (!is_calibrated() && !has_suggested_unit_time_) step.extra_parts.clear();
  step.extra_work = estimate_extra_work(step.extra_parts);
  step.work += step.extra_work;
  step.max_own_work = extra_model_.is_known(step.extra_parts)
                          ? step.extra_work
                          : std::numeric_limits<double>::infinity();
}

double DeviceMeter::get_own_work(TimePoint now) const {
  if (!is_busy() || steps_.front().max_own_work == 0) return 0;
  const Step& step = steps_.front();
  return std::clamp(get_step_age(now) / base_unit_time_ - step.work, 0.0, step.max_own_work);
}

DeviceMeter::Step DeviceMeter::finish_step(TimePoint now) {
  if (steps_.empty()) return {};
  const double own_work = get_own_work(now);
  Step step = std::move(steps_.front());
  steps_.pop_front();
  step.time = now - std::exchange(step_start_, now);
  extra_model_.add_sample(step.extra_parts, step.work - step.extra_work, step.time,
                          base_unit_time_);
  // Extra work that was cheaper than its estimate does not make the device look faster.
  step.work += own_work - std::clamp(step.work - step.time / base_unit_time_, 0.0, step.extra_work);
  if (step.time > finished_step_time_ || now > intake_deadline_) {
    finished_step_time_ = step.time;
    intake_deadline_ = now + timeouts::kMaxIntakeTime;
  }
  const bool is_first_step = std::exchange(is_first_step_, false);
  const bool is_warm_up = finished_work_ == 0 && !is_calibrated();
  finished_work_ += step.work;
  finished_time_ += step.time;
  if (is_warm_up || step.work == 0 || std::isinf(step.max_own_work)) return step;

  const Duration base_time = policy::estimate_time(step.work, base_unit_time_);
  if (is_calibrated()) {
    // One pause, however long, says little of the next step. A second one does.
    const Duration max_time = recent_slowdown_.estimate_mean(now, 4 * UnitTime(base_time).count()) +
                              std::min(excess_time_, timeouts::kMaxCountedPause);
    recent_slowdown_.add_sample(now, UnitTime(base_time).count(), std::min(step.time, max_time));
    confirmed_slowdown_.add_sample(now, UnitTime(base_time).count(),
                                   get_confirmed_time(step.work, step.time));
    const Duration delay = step.time - policy::estimate_time(step.work, get_tolerated_unit_time());
    const double fade = std::exp(-UnitTime(base_time) / timeouts::kDelayConfirmationHorizon);
    const bool is_late = delay > base_time / 4;
    late_step_count_ = is_late ? std::min(late_step_count_ + 1, kMinLateStepCount) : 0;
    recent_delay_ = is_late ? recent_delay_ + delay : policy::estimate_time(fade, recent_delay_);
    late_unit_time_ =
        delay > timeouts::kMinSuspectedDelay ? UnitTime(step.time) / step.work : UnitTime{};
    const Duration lost_time = std::min(delay, timeouts::kMaxCountedPause * 3 / 4);
    excess_time_ = std::clamp(excess_time_ + lost_time, {}, 2 * timeouts::kMaxCountedPause);
  }
  batch_.work += step.work;
  // An idle device has only short probes, so one pause in a probe would dominate its samples.
  const Duration expected_time = policy::estimate_time(step.work, get_max_unit_time(now));
  const bool is_isolated = is_first_step && base_time < timeouts::kDelayConfirmationHorizon;
  const Duration max_delay =
      std::min((is_isolated ? Duration{} : 3 * expected_time) + last_step_delay_,
               timeouts::kMaxCountedPause);
  last_step_delay_ = std::max(step.time - expected_time, Duration{});
  batch_.time += is_calibrated() ? std::min(step.time, expected_time + max_delay) : step.time;
  if (!is_calibrated() || batch_.time >= timeouts::kSpeedSampleTime) add_batch(now);
  return step;
}

void DeviceMeter::add_batch(TimePoint now) {
  const Step batch = std::exchange(batch_, {});
  const double speed = batch.work / UnitTime(std::max(batch.time, Duration(1))).count();
  weight_ *= 1 - 1 / kBaseSampleCount;
  base_unit_time_ =
      UnitTime((weight_ + batch.work) / (weight_ / base_unit_time_.count() + batch.work * speed));
  weight_ += batch.work;
  ++sample_count_;
  sustained_slowdown_.add_sample(now, batch.work * base_unit_time_.count(), batch.time);
}

bool DeviceMeter::is_persistently_slow() const {
  return excess_time_ > timeouts::kMaxCountedPause;
}

void DeviceMeter::suggest_unit_time(UnitTime unit_time) {
  if (!is_calibrated() && unit_time > UnitTime::zero() && unit_time < UnitTime(1)) {
    base_unit_time_ = unit_time;
    has_suggested_unit_time_ = true;
  }
}

void DeviceMeter::discard_outlier_sample(TimePoint now, UnitTime typical_unit_time) {
  if (sample_count_ == 1 && !is_busy() && now - step_start_ >= timeouts::kSustainedSpeedHorizon &&
      typical_unit_time > UnitTime::zero() &&
      base_unit_time_ > kOutlierFactor * typical_unit_time) {
    weight_ = 0;
  }
}

Duration DeviceMeter::get_step_age(TimePoint now) const {
  return is_busy() ? now - step_start_ : Duration{};
}

Duration DeviceMeter::get_step_delay(TimePoint now) const {
  if (!is_busy() || !is_calibrated()) return {};
  const Duration tolerated_time =
      policy::estimate_time(get_step_work(now), get_tolerated_unit_time());
  return std::max(get_step_age(now) - tolerated_time, Duration{});
}

Duration DeviceMeter::get_intake_delay(TimePoint now) const {
  return std::max(get_step_age(now), now <= intake_deadline_ ? finished_step_time_ : Duration{});
}

double DeviceMeter::count_open_work() const {
  double work = 0;
  for (const Step& step : steps_) work += step.work;
  return work;
}

double DeviceMeter::estimate_partial_work(TimePoint now) const {
  if (!is_busy()) return 0;
  return std::min(steps_.front().work, get_step_age(now) / get_recent_unit_time(now));
}

UnitTime DeviceMeter::estimate_unit_time(TimePoint now, policy::CostEstimator slowdown,
                                         Duration open_step_time) const {
  // The last steps stay recent for as long as the next one runs.
  const TimePoint time = is_busy() ? step_start_ : now;
  const double base_seconds = is_busy() ? get_step_work(now) * base_unit_time_.count() : 0;
  if (open_step_time > slowdown.estimate_mean(time, base_seconds)) {
    slowdown.add_sample(time, base_seconds, open_step_time);
  }
  return base_unit_time_ * std::max(UnitTime(slowdown.estimate_mean(time, 1)).count(), 0.5);
}

UnitTime DeviceMeter::get_recent_unit_time(TimePoint now) const {
  return estimate_unit_time(now, recent_slowdown_, get_step_age(now));
}

Duration DeviceMeter::get_confirmed_time(double work, Duration time) const {
  return std::min(time, policy::estimate_time(work, get_tolerated_unit_time()) + 2 * recent_delay_);
}

UnitTime DeviceMeter::get_confirmed_unit_time(TimePoint now) const {
  return estimate_unit_time(
      now, confirmed_slowdown_,
      is_busy() ? get_confirmed_time(get_step_work(now), get_step_age(now)) : Duration{});
}

Duration DeviceMeter::estimate_recent_time(TimePoint now, double work) const {
  return policy::estimate_time(work - estimate_partial_work(now), get_recent_unit_time(now));
}

Duration DeviceMeter::estimate_confirmed_time(TimePoint now, double work) const {
  if (get_step_delay(now) > timeouts::kMaxStallTime) return estimate_recent_time(now, work);
  const double remaining_work = work - estimate_partial_work(now);
  const Duration confirmed_time =
      policy::estimate_time(remaining_work, get_confirmed_unit_time(now));
  const bool is_step_late = get_step_delay(now) > Duration::zero();
  if (late_step_count_ + (is_step_late ? 1 : 0) >= kMinLateStepCount) return confirmed_time;
  const UnitTime usual_unit_time = std::max(get_tolerated_unit_time(), get_mean_unit_time(now));
  return std::min(confirmed_time, policy::estimate_time(remaining_work, usual_unit_time) +
                                      kDelayExtrapolationFactor * recent_delay_);
}

UnitTime DeviceMeter::get_mean_unit_time(TimePoint now) const {
  return base_unit_time_ * UnitTime(sustained_slowdown_.estimate_mean(now, 1)).count();
}

UnitTime DeviceMeter::get_max_unit_time(TimePoint now) const {
  // The speed of a disturbed device varies, so the margin is the time that it loses now.
  return std::max(get_sustained_unit_time(now),
                  is_busy() ? 2 * get_confirmed_unit_time(now) - base_unit_time_ : UnitTime{});
}

std::optional<UnitTime> DeviceMeter::get_suspected_unit_time(TimePoint now) const {
  if (!is_busy()) return std::nullopt;
  UnitTime unit_time = late_unit_time_;
  if (get_step_delay(now) > timeouts::kMinSuspectedDelay && steps_.front().work > 0) {
    unit_time = std::max<UnitTime>(unit_time, get_step_age(now) / get_step_work(now));
  }
  if (unit_time == UnitTime::zero()) return std::nullopt;
  return std::max(get_max_unit_time(now), 2 * unit_time - base_unit_time_);
}

// It scales at least the stated time, because a device without streams is faster than with them.
UnitTime DeviceMeter::get_sustained_unit_time(TimePoint now) const {
  const double slowdown = UnitTime(sustained_slowdown_.estimate_bound(now, 1)).count();
  return std::max(base_unit_time_, stated_unit_time_) * std::max(slowdown, 1.0);
}

}  // namespace kvhandoff::agent
