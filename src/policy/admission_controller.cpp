#include "kvhandoff/policy/admission_controller.h"

#include <algorithm>
#include <cmath>
#include <stdexcept>
#include <utility>

#include "kvhandoff/policy/work_model.h"

namespace kvhandoff::policy {

using Seconds = std::chrono::duration<double>;

/// First tokens per second that a router assumes while it has measured fewer.
constexpr double kMinThroughput = 16;
/// The same while starts are paced, when the measured throughput is the capacity.
constexpr double kMinPacedThroughput = 4;
constexpr std::size_t kOverduePrefillsPerDevice = 2;
/// The peak throughput decays with this time constant.
constexpr Seconds kPeakHorizon{10};
/// A queue that all requests pass raises the base lateness as well, so it needs a bound.
constexpr Duration kMaxBaseLateness = std::chrono::milliseconds(750);
/// A busy link or stolen CPU time makes some first tokens up to this late, which holding cannot
/// shorten. See journal/throughput-limit.md.
constexpr Duration kMaxJitter = std::chrono::milliseconds(500);
/// About this many requests make up the mean prefill time. The limit keeps one very long prompt
/// among short ones from raising their wait limit.
constexpr int kPrefillSampleCount = 16;
constexpr Duration kMaxCountedPrefillTime = std::chrono::seconds(12);
/// After this many recent refusals, a prefill of more than this many times `max_queue_wait` has a
/// lower limit. See journal/conversation-overload.md.
constexpr double kMinRefusalCount = 2;
constexpr int kLongPrefillFactor = 2;
/// Starts are paced while the recent starvation exceeds this, so a pause or a burst paces none.
constexpr Seconds kMaxStarvationTime{0.5};
/// The paced start rate as a multiple of the throughput, during a starvation and in between.
constexpr double kStarvedRateFactor = 0.5;
constexpr double kRecoveryRateFactor = 1.5;
/// A paced start may be this late without lowering the rate.
constexpr Duration kMaxStartDelay = std::chrono::milliseconds(50);

AdmissionController::AdmissionController(const AdmissionOptions& options) : options_(options) {
  for (const Duration duration : {options.max_queue_wait, options.lateness_tolerance}) {
    if (duration < Duration::zero() || duration > std::chrono::days(1)) {
      throw std::invalid_argument(
          "max_queue_wait and lateness_tolerance must be between 0 and a day");
    }
  }
}

void AdmissionController::record_admission(Duration prefill_time) {
  mean_prefill_time_ +=
      (std::min(prefill_time, kMaxCountedPrefillTime) - mean_prefill_time_) / kPrefillSampleCount;
}

void AdmissionController::record_first_token(TimePoint now, Duration lateness) {
  peak_throughput_ *= std::exp(-std::max((now - throughput_.time) / kPeakHorizon, 0.0));
  throughput_.add_event(now);
  peak_throughput_ = std::max(peak_throughput_, throughput_.value);
  if (lateness <= base_lateness_ + options_.lateness_tolerance) ++on_time_count_;
  latenesses_[first_token_count_++ % latenesses_.size()] = std::max(lateness, Duration{});
  // The unused entries are 0, so they come last.
  auto sorted = latenesses_;
  std::ranges::sort(sorted, std::greater{});
  median_lateness_ = sorted[std::min(first_token_count_, sorted.size()) / 2];
  base_lateness_ = std::min(sorted[sorted.size() * 9 / 10], kMaxBaseLateness);
  Duration sum{};
  for (const Duration each : sorted) sum += each <= kMaxJitter ? each : Duration{};
  tolerated_lateness_ = std::max(base_lateness_, sum / std::ssize(sorted));
}

// The request still occupies its device, so it takes two to double the number of new requests.
void AdmissionController::record_progress(Duration lateness) {
  if (lateness <= options_.lateness_tolerance) on_time_count_ += 2;
}

void AdmissionController::update_starvation(TimePoint now, bool is_starved) {
  const bool goes_on = std::exchange(is_starved_, is_starved) && is_starved;
  const Seconds time = std::min<Seconds>(now - starvation_.time, kMaxStarvationTime);
  starvation_.add_event(now, goes_on ? time.count() : 0);
  // The overload goes on, so a queue that grows again is no new burst.
  if (goes_on && now <= burst_end_) burst_end_ = std::max(burst_end_, now + get_max_queue_wait());
}

bool AdmissionController::is_pacing(TimePoint now) const {
  return starvation_.get_value(now) > kMaxStarvationTime.count();
}

bool AdmissionController::try_start_request(TimePoint now) {
  if (!is_pacing(now)) return true;
  if (now < next_start_time_) return false;
  const double factor = is_starved_ ? kStarvedRateFactor : kRecoveryRateFactor;
  next_start_time_ = std::max(next_start_time_, now - kMaxStartDelay) +
                     estimate_time(1 / factor, estimate_hold_time(now, 1));
  return true;
}

std::size_t AdmissionController::get_overdue_limit() const {
  return kMinOverdueLimit +
         estimate_overdue_count(tolerated_lateness_ + options_.lateness_tolerance);
}

// The second term is for the requests that arrive while a failed host is detected.
std::size_t AdmissionController::get_overdue_prefill_limit(std::size_t decode_count) const {
  return kOverduePrefillsPerDevice * std::max<std::size_t>(decode_count, 1) +
         estimate_overdue_count(base_lateness_ + 4 * options_.lateness_tolerance);
}

std::size_t AdmissionController::get_device_limit(Duration prefill_time, Duration timeout) const {
  if (prefill_time <= Duration::zero()) return kInitialDeviceLimit + on_time_count_;
  const auto serial_count =
      static_cast<std::size_t>(std::max(timeout, Duration{}) / 2 / prefill_time);
  return std::clamp(serial_count, kMinDeviceLimit, kInitialDeviceLimit) + on_time_count_;
}

std::size_t AdmissionController::estimate_overdue_count(Duration lateness) const {
  return static_cast<std::size_t>(peak_throughput_ * Seconds(lateness).count());
}

Duration AdmissionController::estimate_hold_time(TimePoint now, std::size_t held_count) const {
  const double min_throughput = is_pacing(now) ? kMinPacedThroughput : kMinThroughput;
  return estimate_time(static_cast<double>(held_count),
                       Seconds(1) / std::max(throughput_.get_value(now), min_throughput));
}

// A queue of one request is no overload, however long its prefill takes.
Duration AdmissionController::get_max_queue_wait() const {
  const double share = std::min(Seconds(options_.max_queue_wait).count(), 1.0);
  return std::max(options_.max_queue_wait, estimate_time(share, mean_prefill_time_));
}

Duration AdmissionController::update_wait_limit(TimePoint now, Duration predicted_wait) {
  const Duration max_wait = get_max_queue_wait();
  arrival_rate_.add_event(now);
  if (now > burst_end_) burst_start_.reset();
  if (predicted_wait > std::min(max_wait, get_wait_limit(now))) {
    if (!burst_start_) burst_start_ = now;
    // The minimum covers the time in which a queue grows from the halved limit to the whole one.
    burst_end_ = now + std::clamp(predicted_wait, max_wait, kBurstFactor * max_wait);
  }
  return get_wait_limit(now);
}

Duration AdmissionController::get_wait_limit(TimePoint now) const {
  const Duration max_wait = get_max_queue_wait();
  const Duration burst_wait = kBurstFactor * max_wait;
  const double arrival_rate = arrival_rate_.get_value(now);
  // A queue that shrinks is the remainder of a disturbance.
  if (arrival_rate <= throughput_.get_value(now) + 1 || !burst_start_ || now > burst_end_)
    return burst_wait;
  const Duration burst_time = now - *burst_start_;
  // With this many arrivals, a shorter queue keeps the devices just as busy.
  if (arrival_rate > 2 * (peak_throughput_ + 1) && burst_time >= max_wait / 2) return max_wait / 2;
  return burst_time >= burst_wait ? max_wait : burst_wait;
}

Duration AdmissionController::reduce_wait_limit(TimePoint now, Duration wait_limit,
                                                Duration prefill_time) const {
  const Seconds max_full_time = kLongPrefillFactor * get_max_queue_wait();
  if (prefill_time <= max_full_time || refusals_.get_value(now) < kMinRefusalCount) {
    return wait_limit;
  }
  const double ratio = max_full_time / prefill_time;
  return estimate_time(ratio * ratio, wait_limit);
}

double AdmissionController::Rate::get_value(TimePoint now) const {
  return value * std::exp(-std::max((now - time) / horizon, 0.0));
}

}  // namespace kvhandoff::policy
