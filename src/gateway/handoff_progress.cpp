#include "gateway/handoff_progress.h"

#include <utility>

#include "agent/timeouts.h"
#include "library/net/units.h"

namespace kvhandoff::gateway {
namespace {

using net::from_microseconds;

/// A smaller excess is the noise of a scheduler.
constexpr Duration kMinExcessTime = std::chrono::milliseconds(5);
/// A link that has lost this much time while it delivered bytes is expected to stay as slow.
constexpr Duration kPersistentLinkDelay = std::chrono::milliseconds(125);
/// Silence is expected to go on for this multiple of its length. With 1, a silent link and the
/// device's progress would cancel out, and a restart would never seem sooner.
constexpr int kSilenceFactor = 2;
/// A step that is still running shows only a lower bound of its slowdown, so that of an impaired
/// pod is assumed. If the real one is higher, the handoff stays at first and is rescued too late.
/// The maximum bounds the progress that a wrong assumption discards.
constexpr int kImpairedSlowdown = 8;
constexpr Duration kMaxImpairmentDelay = std::chrono::milliseconds(1500);

}  // namespace

HandoffProgress::HandoffProgress(TimePoint now, const policy::Choice& choice,
                                 Duration projection_delay)
    : projection_delay_(projection_delay),
      start_time_(now),
      compute_end_(now + choice.get_total_time()),
      service_time_(choice.service_time),
      load_start_(now),
      backlog_start_(now),
      link_end_(now) {}

void HandoffProgress::record_absence(TimePoint time) {
  if (has_arrived_) return;
  arrival_delay_ =
      std::max(arrival_delay_, time - start_time_ - service_time_ / kTokenizationDivisor);
  // Here and below, a delay of unknown length is expected to last as long again.
  compute_end_ = std::max(compute_end_, time + arrival_delay_ + service_time_);
}

void HandoffProgress::record_own_time(TimePoint time) {
  if (has_arrived_ || time <= start_time_) return;
  start_time_ = time;
  arrival_delay_ = {};
}

void HandoffProgress::record_prefill_report(TimePoint now, const proto::Report& report) {
  const auto record_forecast = [&](const auto& forecast) {
    service_time_ = from_microseconds(forecast.service_us());
    compute_end_ = now + from_microseconds(forecast.wait_us()) + service_time_;
  };
  if (report.has_arrived()) {
    has_arrived_ = true;
    cached_token_count_ = report.arrived().cached_tokens();
    record_forecast(report.arrived());
  } else if (report.has_planned()) {
    record_forecast(report.planned());
  } else if (report.has_history_ended()) {
    record_forecast(report.history_ended());
  } else if (report.has_computing()) {
    compute_end_ = now + from_microseconds(report.computing().remaining_us());
    work_time_ = from_microseconds(report.computing().work_us());
    const Duration lost_time = from_microseconds(report.computing().lost_us());
    const Duration accrued_time =
        std::max(lost_time - from_microseconds(report.computing().projected_us()), Duration{});
    device_delay_ = accrued_time >= projection_delay_ ? lost_time : accrued_time;
  } else if (report.has_computed()) {
    is_computed_ = true;
    work_time_ = {};
    compute_end_ = now;
    device_delay_ = from_microseconds(report.computed().lost_us());
    step_work_ = report.computed().work();
    step_time_ = from_microseconds(report.computed().device_us());
  }
}

void HandoffProgress::record_no_load(TimePoint now) {
  load_start_ = backlog_start_ = link_end_ = now;
  link_silence_ = {};
}

void HandoffProgress::record_load(TimePoint now, const proto::Report::Loading& report,
                                  Duration delivery_time, Duration allowance) {
  const TimePoint time = now - from_microseconds(report.age_us());
  // A connection can be silent from before this load, which has not lost that time.
  link_silence_ = std::min(from_microseconds(report.silence_us()), time - start_time_);
  if (link_silence_ <= 2 * timeouts::kPingInterval) device_delay_before_silence_ = device_delay_;
  if (std::exchange(received_share_, report.received_share()) < report.received_share())
    progress_time_ = time;
  if (report.remaining_us() == 0 && !is_computed_) {
    // The load waits for the device, so the link has made up for any delay.
    backlog_start_ = link_end_ = time;
    backlog_start_share_ = report.received_share();
    link_delay_ = {};
    is_link_slow_ = false;
    return;
  }
  // Unless the link limits the load, the last step may have published all that is missing.
  const double backlog_share = report.remaining_us() > 0 ? 1 - report.received_share() : 0;
  const TimePoint next_byte_time =
      compute_end_ - policy::estimate_time(backlog_share, service_time_);
  const Duration delay = time - std::max(next_byte_time, load_start_) - delivery_time;
  max_link_delay_ = std::max(max_link_delay_, delay);
  link_delay_ = std::max(delay - allowance, Duration{});
  // A silent link has a rate of 0, which does not predict when the silence ends.
  if (link_silence_ > timeouts::kPingInterval) return;
  is_link_slow_ = backlog_share > 0 && link_delay_ - link_silence_ >= kPersistentLinkDelay &&
                  std::max(time - backlog_start_, Duration{}) >= projection_delay_;
  // The loader's figure covers a few packets. If it varies, a rescue comes late.
  const double gained_share = std::max(report.received_share() - backlog_start_share_, 0.001);
  const Duration remaining_time =
      is_link_slow_ ? policy::estimate_time(backlog_share / gained_share, time - backlog_start_)
                    : from_microseconds(report.remaining_us());
  link_end_ = time + std::max(remaining_time, std::min(link_delay_, time - progress_time_));
}

policy::HandoffForecast HandoffProgress::get_forecast(TimePoint now, Duration silence,
                                                      Duration step_delay) const {
  if (is_computed_) silence = step_delay = {};
  // A step can be overdue from before this handoff, which has not lost that time.
  step_delay = std::min(step_delay, now - start_time_);
  // A healthy data connection is silent between its pings. A pause of the prefill instance causes
  // both a silence and a delay of its device, and counts once.
  const Duration link_silence = link_silence_ - timeouts::kPingInterval -
                                std::max(device_delay_ - device_delay_before_silence_, Duration{});
  silence = std::max(silence, link_silence);
  const bool is_silent = has_arrived_ && silence > timeouts::kPollInterval;
  const Duration future_delay =
      is_link_slow_ ? link_end_ - std::max(now, compute_end_) : Duration{};
  // An engine takes in no request during a step, so its agent cannot report that request's loss.
  const Duration lost_time =
      get_lost_time() + std::max({future_delay, step_delay - device_delay_,
                                  is_silent ? silence - link_delay_ : Duration{}, Duration{}});
  return {lost_time, std::max({now, compute_end_, link_end_}) - now +
                         (is_silent ? kSilenceFactor * lost_time : step_delay)};
}

Duration HandoffProgress::estimate_impairment_delay(Duration remaining_time,
                                                    Duration step_age) const {
  return std::clamp(kImpairedSlowdown * work_time_ - step_age - remaining_time, {},
                    kMaxImpairmentDelay);
}

policy::OutlierDetector::Outcome HandoffProgress::assess_delivery(
    Duration max_lost_time, policy::UnitTime typical_unit_time) const {
  using enum policy::OutlierDetector::Outcome;
  const bool has_comparison = typical_unit_time > policy::UnitTime::zero() && step_work_ > 0;
  const Duration excess_time =
      has_comparison
          ? step_time_ - policy::estimate_time(step_work_, kMaxHealthySlowdown * typical_unit_time)
          : Duration{};
  // `device_delay_` compares a device only with its own past, so the peers take precedence.
  const Duration lost_time = get_lost_time() - (has_comparison ? device_delay_ : Duration{});
  // Only polls reveal an arrival delay, so it misses about one poll interval.
  if (lost_time + std::min(arrival_delay_, timeouts::kPollInterval) > max_lost_time) return kLate;
  if (excess_time > kMinExcessTime) return kSlowDevice;
  return lost_time > max_lost_time / 8 || excess_time > Duration::zero() ? kInconclusive : kSuccess;
}

}  // namespace kvhandoff::gateway
