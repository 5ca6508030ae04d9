#include "kvhandoff/policy/admission_controller.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "library/assertion.h"

namespace kvhandoff::policy {
namespace {

// journal/admission-controller.md has the measurements behind the numbers in this file.

using Seconds = std::chrono::duration<double>;

/// The lowest limit, so that a router always measures more than one request at a time.
constexpr double kMinConcurrency = 4;
/// Each moving average covers at least this many requests.
constexpr double kMinSampleCount = 16;
/// A burst may wait this multiple of `max_queue_wait`.
constexpr int kBurstWaitFactor = 3;
/// A short request is at least this many times shorter than the mean of the other open requests.
constexpr int kShortRatio = 8;

double to_seconds(Duration duration) {
  return Seconds(duration).count();
}

}  // namespace

void AdmissionController::Averages::add_sample(const Averages& sample, double max_sample_count) {
  sample_count = std::min(sample_count + 1, max_sample_count);
  concurrency += (sample.concurrency - concurrency) / sample_count;
  service_time += (sample.service_time - service_time) / sample_count;
  measured_time += (sample.measured_time - measured_time) / sample_count;
}

double AdmissionController::Averages::get_rate() const {
  // The first samples are the fastest ones, and say nothing of the requests that are still open.
  return measured_time > 0 ? std::min(concurrency, sample_count) / measured_time : 0;
}

double AdmissionController::Averages::get_throughput() const {
  return service_time > 0 ? get_rate() * service_time : 1;
}

AdmissionController::AdmissionController(const AdmissionOptions& options)
    : options_(options), tight_limit_(static_cast<double>(options.initial_concurrency)) {
  if (options.max_queue_wait < Duration::zero() || options.lateness_tolerance <= Duration::zero() ||
      options.initial_concurrency == 0) {
    throw std::invalid_argument(
        "max_queue_wait must not be negative, and lateness_tolerance and initial_concurrency must "
        "be positive");
  }
}

std::optional<Duration> AdmissionController::check_arrival(TimePoint now, const Forecast& forecast,
                                                           TimePoint first_token_deadline) {
  record_arrival(now);
  return check_wait(now, forecast, first_token_deadline);
}

std::optional<Duration> AdmissionController::check_overload(TimePoint now,
                                                            Duration min_service_time) {
  if (now >= overload_end_ || is_short(min_service_time)) return std::nullopt;
  const std::optional<Duration> wait = check_wait(
      now, {std::max(device_free_time_ - now, Duration{}), min_service_time}, TimePoint::max());
  if (wait) record_arrival(now);
  return wait;
}

void AdmissionController::record_arrival(TimePoint now) {
  if (!last_arrival_time_) period_start_ = now;
  double gap = to_seconds(now - last_arrival_time_.value_or(now));
  // After one long gap, the mean must still notice the next burst in time.
  if (sustained_rate_) gap = std::min(gap, 4 / *sustained_rate_);
  arrival_count_ = std::min(arrival_count_ + 1, 4 * kMinSampleCount);
  mean_arrival_gap_ += (gap - mean_arrival_gap_) / arrival_count_;
  // Releasing the held requests at the end of a burst would be another burst.
  is_load_rising_ = are_arrivals_high() || (is_load_rising_ && get_held_count() > 0);
  last_arrival_time_ = now;
}

std::optional<Duration> AdmissionController::check_wait(TimePoint now, const Forecast& forecast,
                                                        TimePoint first_token_deadline) {
  const bool is_short_request = is_short(forecast.service_time);
  // A burst may count on all devices while the limit still grows. Otherwise the hold time follows
  // from a noisy throughput, and weighs more than the wait for a device.
  const double target = is_target_tight() ? target_scale_ * get_base_target(averages_.service_time)
                                          : get_loose_target(averages_.service_time);
  const bool is_limit_growing = !is_near_target(target) && now >= overload_end_;
  const double throughput = std::max(averages_.get_throughput(),
                                     is_limit_growing ? static_cast<double>(device_count_) : 0);
  const Lane& lane = lanes_[is_short_request];
  const auto hold_time = std::chrono::duration_cast<Duration>(lane.held_time / throughput);
  // Only other short requests are a reason to refuse a short one.
  const Duration device_wait =
      is_short_request
          ? std::min(forecast.queue_wait,
                     std::chrono::duration_cast<Duration>(lane.started_time / throughput))
          : forecast.queue_wait;
  const Duration wait = (is_limit_growing ? 1 : 2) * hold_time + device_wait;
  // The wait for a device is left out, because the decode worker may prefill the request itself.
  if (hold_time > Duration::zero() &&
      hold_time + forecast.service_time > first_token_deadline - now) {
    return wait;
  }
  // The bound makes `check_overload` pass a request soon, whose forecast is a fresh one.
  if (!is_short_request) {
    device_free_time_ = now + std::min(forecast.queue_wait, options_.max_queue_wait);
  }
  // Without more arrivals than usual, a long queue is the passing effect of a fault. With them, it
  // is overload, under which a shorter queue keeps the devices just as busy.
  const bool is_usual_load = sustained_rate_ && !is_target_tight();
  if (wait <= options_.max_queue_wait / (now < overload_end_ && !is_usual_load ? 2 : 1)) {
    if (!is_short_request && now >= overload_end_) burst_start_.reset();
    return std::nullopt;
  }
  if (!burst_start_) burst_start_ = now;
  const Duration burst_time =
      is_usual_load ? kBurstWaitFactor * options_.max_queue_wait : options_.max_queue_wait / 2;
  if (now >= overload_end_ && now - *burst_start_ < burst_time &&
      wait <= kBurstWaitFactor * options_.max_queue_wait) {
    return std::nullopt;
  }
  overload_end_ = now + options_.max_queue_wait;
  return wait;
}

AdmissionController::RequestId AdmissionController::add_request(Duration service_time,
                                                                TimePoint first_token_deadline) {
  const Request request{.is_short = is_short(service_time),
                        .service_time = service_time,
                        .first_token_deadline = first_token_deadline};
  requests_.emplace(++last_request_id_, request);
  Lane& lane = lanes_[request.is_short];
  lane.held_ids.insert(lane.held_ids.end(), last_request_id_);
  lane.held_time += service_time;
  return last_request_id_;
}

std::optional<AdmissionController::RequestId> AdmissionController::find_next_request(
    TimePoint now, RequestId skipped_id) {
  start_scheduled_requests(now);
  for (const bool is_short_lane : {true, false}) {
    const Lane& lane = lanes_[is_short_lane];
    if (!lane.held_ids.empty() && *lane.held_ids.begin() != skipped_id) {
      return *lane.held_ids.begin();
    }
  }
  return std::nullopt;
}

AdmissionController::Decision AdmissionController::try_start(TimePoint now, RequestId request_id,
                                                             const Forecast& forecast) {
  Request& request = get_request(request_id);
  if (request.state != State::kHeld) {
    throw std::invalid_argument(fmt::format("request_id {} has started already", request_id));
  }
  start_scheduled_requests(now);
  Lane& lane = lanes_[request.is_short];
  if (*lane.held_ids.begin() != request_id) return Decision::kHold;
  // A request that would be alone always starts, so the measurements never stay out of date.
  if (lane.started_count > 0) {
    const double half_timeout = to_seconds(request.first_token_deadline - now) / 2;
    if (!has_room(lane, forecast, half_timeout)) return Decision::kHold;
    const double base_target = get_base_target(averages_.service_time);
    const double expected_time =
        get_base_target(to_seconds(forecast.service_time)) * averages_.measured_time / base_target;
    if (is_near_target(base_target) && expected_time > half_timeout) return Decision::kRefuse;
  }
  lane.held_ids.erase(lane.held_ids.begin());
  lane.held_time -= request.service_time;
  request.state = State::kScheduled;
  request.service_time = forecast.service_time;
  request.start_time = now + forecast.queue_wait;
  ++lane.started_count;
  lane.started_time += request.service_time;
  scheduled_requests_.emplace(request.start_time, request_id);
  return Decision::kStart;
}

void AdmissionController::finish_request(TimePoint now, RequestId request_id,
                                         bool has_first_token) {
  Request& request = get_request(request_id);
  start_scheduled_requests(now);
  Lane& lane = lanes_[request.is_short];
  if (request.state == State::kHeld) {
    lane.held_ids.erase(request_id);
    lane.held_time -= request.service_time;
  } else {
    if (request.state == State::kScheduled) {
      scheduled_requests_.erase({request.start_time, request_id});
      request.concurrency = lane.running_count + 1;
    } else {
      --lane.running_count;
    }
    --lane.started_count;
    lane.started_time -= request.service_time;
    if (has_first_token) add_sample(now, request);
  }
  requests_.erase(request_id);
  KVHANDOFF_ASSERT(lane.running_count <= lane.started_count);
  KVHANDOFF_ASSERT(lane.started_count > 0 || lane.started_time == Duration::zero());
  KVHANDOFF_ASSERT(!lane.held_ids.empty() || lane.held_time == Duration::zero());
}

bool AdmissionController::is_short(Duration service_time) const {
  const Lane& lane = lanes_[false];
  const auto open_count = static_cast<Duration::rep>(lane.held_ids.size() + lane.started_count);
  // Below the tolerance, a request's fixed costs exceed its service time.
  return open_count > 0 && kShortRatio * std::max(service_time, options_.lateness_tolerance) <=
                               (lane.held_time + lane.started_time) / open_count;
}

double AdmissionController::get_concurrency_limit() const {
  if (is_target_tight()) return tight_limit_;
  return std::max(tight_limit_, averages_.get_rate() * get_loose_target(averages_.service_time));
}

std::size_t AdmissionController::get_held_count() const {
  return lanes_[false].held_ids.size() + lanes_[true].held_ids.size();
}

AdmissionController::Request& AdmissionController::get_request(RequestId request_id) {
  const auto entry = requests_.find(request_id);
  if (entry == requests_.end()) {
    throw std::invalid_argument(fmt::format("request_id {} is not open", request_id));
  }
  return entry->second;
}

void AdmissionController::start_scheduled_requests(TimePoint now) {
  while (!scheduled_requests_.empty() && scheduled_requests_.begin()->first <= now) {
    Request& request = requests_.at(scheduled_requests_.begin()->second);
    scheduled_requests_.erase(scheduled_requests_.begin());
    request.state = State::kRunning;
    request.concurrency = ++lanes_[request.is_short].running_count;
  }
}

void AdmissionController::add_sample(TimePoint now, const Request& request) {
  const double service_time = to_seconds(request.service_time);
  const std::size_t running_count = lanes_[request.is_short].running_count + 1;
  // The upper bound keeps a few requests that waited for a failed pod from deciding the mean.
  const Averages sample{
      .concurrency = static_cast<double>(request.concurrency + running_count) / 2,
      .service_time = service_time,
      .measured_time = std::clamp(to_seconds(now - request.start_time), service_time,
                                  2 * get_loose_target(service_time))};
  averages_.add_sample(sample, std::max(averages_.concurrency, kMinSampleCount));
  period_averages_.add_sample(sample, period_averages_.sample_count + 1);

  if (averages_.sample_count >= kMinConcurrency) {
    min_target_scale_ = std::min(min_target_scale_, get_target_scale(averages_));
  }
  if (!is_congested_ && is_near_target(get_loose_target(averages_.service_time))) {
    // Load may have risen too slowly to be noticed, so only the lowest time is a baseline.
    is_congested_ = true;
    target_scale_ = std::min(min_target_scale_, get_target_scale(averages_));
    if (!sustained_rate_) sustained_rate_ = averages_.get_rate();
  }

  const double mean_target = target_scale_ * get_base_target(averages_.service_time);
  if (is_near_target(mean_target)) {
    // In each round the limit corrects half of its error and gains 1. The equal gain makes the
    // limits of routers that share a fleet converge to equal values.
    const double target = target_scale_ * get_base_target(service_time);
    const double error = std::max(target - sample.measured_time, -3 * target) / mean_target;
    tight_limit_ = std::clamp(tight_limit_ + error / 2 + 1 / tight_limit_, kMinConcurrency,
                              2 * (averages_.concurrency + kMinConcurrency));
  } else {
    // It at most doubles in each round, up to the measured throughput times the target.
    if (tight_limit_ < averages_.get_rate() * mean_target) ++tight_limit_;
    if (get_held_count() == 0) {
      tight_limit_ = std::max(tight_limit_, static_cast<double>(options_.initial_concurrency));
    }
  }
  if (now - period_start_ >= std::chrono::seconds(1) &&
      period_averages_.sample_count >= kMinConcurrency) {
    end_period(now);
  }
}

void AdmissionController::end_period(TimePoint now) {
  const Averages period = std::exchange(period_averages_, {});
  const double rate = period.sample_count / to_seconds(now - std::exchange(period_start_, now));
  if (static_cast<double>(get_held_count()) < kMinConcurrency && now >= overload_end_) {
    // A fault that delays first tokens for a period does not make the usual arrivals high.
    sustained_rate_ = std::max(rate, 0.8 * sustained_rate_.value_or(0));
    target_scale_ = get_target_scale(period);
    is_congested_ = false;
  }
  // The lowest limit that cures an overload does not halve the throughput, so the fleet itself has
  // changed. While arrivals are high, another router may have taken that throughput for a while.
  const bool is_slow = sustained_rate_ && rate < *sustained_rate_ / 2 &&
                       period.concurrency <= 2 * kMinConcurrency &&
                       !is_near_target(get_loose_target(averages_.service_time));
  slow_period_count_ = is_slow ? slow_period_count_ + 1 : 0;
  if (slow_period_count_ >= (are_arrivals_high() ? 5 : 1)) {
    sustained_rate_ = rate;
    target_scale_ = min_target_scale_ = get_target_scale(period);
  }
}

bool AdmissionController::are_arrivals_high() const {
  return sustained_rate_ && 1.5 * *sustained_rate_ * mean_arrival_gap_ < 1;
}

bool AdmissionController::has_room(const Lane& lane, const Forecast& forecast,
                                   double half_timeout) const {
  // A request that waits for a device adds no concurrency, but its predicted wait assumes that all
  // devices can run at once. Until the measured throughput confirms that, it waits in the router,
  // where it can still be refused.
  if (forecast.queue_wait > Duration::zero() &&
      to_seconds(forecast.queue_wait + forecast.service_time) <= half_timeout) {
    const double started_time = to_seconds(lane.started_time + forecast.service_time);
    if (started_time > averages_.get_throughput() * half_timeout) return false;
    // Only a burst may queue beyond the limit, because a fleet may need fewer busy devices.
    if (is_load_rising_ && !is_congested_) return true;
  }
  // The loose target must not use up the request's timeout.
  const double max_limit = std::max(tight_limit_, averages_.get_rate() * half_timeout / 2);
  return static_cast<double>(lane.running_count) < std::min(get_concurrency_limit(), max_limit);
}

bool AdmissionController::is_target_tight() const {
  return is_congested_ || is_load_rising_;
}

bool AdmissionController::is_near_target(double target) const {
  return averages_.measured_time > 0.75 * target;
}

double AdmissionController::get_base_target(double service_time) const {
  return 2 * service_time + to_seconds(options_.lateness_tolerance);
}

/// Makes the tight target twice the measured time, between the base target and the loose one.
double AdmissionController::get_target_scale(const Averages& averages) const {
  const double base_target = get_base_target(averages.service_time);
  return std::clamp(2 * averages.measured_time, base_target,
                    get_loose_target(averages.service_time)) /
         base_target;
}

double AdmissionController::get_loose_target(double service_time) const {
  return 4 * get_base_target(service_time) + to_seconds(options_.max_queue_wait) / 2;
}

}  // namespace kvhandoff::policy
