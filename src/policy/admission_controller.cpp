#include "kvhandoff/policy/admission_controller.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "library/assertion.h"

namespace kvhandoff::policy {
namespace {

using Seconds = std::chrono::duration<double>;

/// The lowest limit. So few requests are taken not to slow each other down.
constexpr double kMinConcurrency = 4;
/// A burst may wait this multiple of `max_queue_wait`.
constexpr int kBurstWaitFactor = 3;
/// A short request is at least this many times shorter than the mean of the other open requests.
constexpr int kShortRatio = 8;
/// The target is reconsidered this often, if enough requests have been measured.
constexpr Duration kTargetPeriod = std::chrono::seconds(1);

double to_seconds(Duration duration) {
  return Seconds(duration).count();
}

Duration to_duration(double seconds) {
  return std::chrono::duration_cast<Duration>(Seconds(seconds));
}

}  // namespace

AdmissionController::AdmissionController(const AdmissionOptions& options)
    : options_(options), limit_(static_cast<double>(options.initial_concurrency)) {
  if (options.max_queue_wait < Duration::zero() || options.lateness_tolerance <= Duration::zero() ||
      options.initial_concurrency == 0) {
    throw std::invalid_argument(
        "max_queue_wait must not be negative, and lateness_tolerance and initial_concurrency must "
        "be positive");
  }
}

std::optional<Duration> AdmissionController::check_arrival(TimePoint now, const Forecast& forecast,
                                                           TimePoint first_token_deadline) {
  const bool is_short_request = is_short(forecast.service_time);
  // A burst may count on all devices while the limit still grows. Otherwise the hold time follows
  // from a noisy throughput, and weighs more than the wait for a device.
  const bool is_limit_growing = !is_saturated() && now >= overload_end_;
  const Duration hold_time = predict_hold_time(
      lanes_[is_short_request], is_limit_growing ? static_cast<double>(device_count_) : 0);
  const Duration wait = (is_limit_growing ? 1 : kBurstWaitFactor) * hold_time + forecast.queue_wait;
  // The wait for a device is left out, because the decode worker may prefill the request itself.
  if (hold_time > Duration::zero() &&
      now + hold_time + forecast.service_time > first_token_deadline) {
    return wait;
  }
  if (!is_short_request) device_free_time_ = now + forecast.queue_wait;
  if (wait <= options_.max_queue_wait) {
    if (!is_short_request && now >= overload_end_) burst_end_.reset();
    return std::nullopt;
  }
  if (!burst_end_) burst_end_ = now + options_.max_queue_wait / 2;
  if (now < *burst_end_ && wait <= kBurstWaitFactor * options_.max_queue_wait) return std::nullopt;
  burst_end_ = now;
  overload_end_ = now + options_.max_queue_wait;
  return wait;
}

std::optional<Duration> AdmissionController::check_overload(TimePoint now,
                                                            Duration min_service_time) {
  if (now >= overload_end_ || is_short(min_service_time)) return std::nullopt;
  return check_arrival(now, {std::max(device_free_time_ - now, Duration{}), min_service_time},
                       TimePoint::max());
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
  advance_requests(now);
  for (const bool is_short_lane : {true, false}) {
    const Lane& lane = lanes_[is_short_lane];
    if (!lane.held_ids.empty() && *lane.held_ids.begin() != skipped_id &&
        static_cast<double>(lane.running_count) < limit_) {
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
  advance_requests(now);
  Lane& lane = lanes_[request.is_short];
  if (*lane.held_ids.begin() != request_id || static_cast<double>(lane.running_count) >= limit_) {
    return Decision::kHold;
  }
  // A request that would be alone always starts, so the measurements never stay out of date.
  if (lane.started_count > 0) {
    const double half_timeout = to_seconds(request.first_token_deadline - now) / 2;
    const double lateness = averages_.measured_time / get_base_target(averages_.service_time);
    if ((lateness > 1 || is_saturated()) &&
        lateness * get_base_target(to_seconds(forecast.service_time)) > half_timeout) {
      return Decision::kRefuse;
    }
    // A predicted wait assumes that all devices can run at once. Until the measured throughput
    // confirms that, the request waits in the router, where it can still be refused.
    if (forecast.queue_wait > Duration::zero() &&
        to_seconds(forecast.queue_wait + forecast.service_time) <= half_timeout &&
        to_seconds(lane.started_time + forecast.service_time) > averages_.get_throughput() * half_timeout) {
      return Decision::kHold;
    }
  }
  lane.held_ids.erase(lane.held_ids.begin());
  lane.held_time -= request.service_time;
  request.state = State::kScheduled;
  request.service_time = forecast.service_time;
  request.host = forecast.host;
  request.start_time = request.transition_time = now + forecast.queue_wait;
  ++lane.started_count;
  lane.started_time += request.service_time;
  transitions_.emplace(request.start_time, request_id);
  return Decision::kStart;
}

void AdmissionController::finish_request(TimePoint now, RequestId request_id,
                                         bool has_first_token) {
  Request& request = get_request(request_id);
  advance_requests(now);
  Lane& lane = lanes_[request.is_short];
  if (request.state == State::kHeld) {
    lane.held_ids.erase(request_id);
    lane.held_time -= request.service_time;
  } else {
    transitions_.erase({request.transition_time, request_id});
    if (request.state == State::kScheduled) request.concurrency = lane.running_count + 1;
    if (request.state == State::kRunning || request.state == State::kOverdue) --lane.running_count;
    --lane.started_count;
    lane.started_time -= request.service_time;
    if (request.state == State::kOverdue || request.state == State::kOutlier) {
      LateHost& late = late_hosts_.at(request.host);
      late.overdue_ids.erase(request_id);
      if (--late.open_count == 0) late_hosts_.erase(request.host);
    } else if (has_first_token) {
      record_punctual_host(request.host);
    }
    if (has_first_token && request.state != State::kOutlier) {
      add_sample(now, request);
    }
  }
  requests_.erase(request_id);
  KVHANDOFF_ASSERT(lane.running_count <= lane.started_count);
  KVHANDOFF_ASSERT(lane.started_count > 0 || lane.started_time == Duration::zero());
  KVHANDOFF_ASSERT(!lane.held_ids.empty() || lane.held_time == Duration::zero());
}

bool AdmissionController::is_short(Duration service_time) const {
  const Lane& lane = lanes_[false];
  const auto open_count = static_cast<Duration::rep>(lane.held_ids.size() + lane.started_count);
  // Behind requests that take less than the tolerance, a queue of its own would gain nothing.
  return open_count > 0 && std::max(kShortRatio * service_time, options_.lateness_tolerance) <=
                               (lane.held_time + lane.started_time) / open_count;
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

void AdmissionController::advance_requests(TimePoint now) {
  while (!transitions_.empty() && transitions_.begin()->first <= now) {
    const RequestId request_id = transitions_.extract(transitions_.begin()).value().second;
    Request& request = requests_.at(request_id);
    if (request.state == State::kRunning) {
      request.state = State::kOverdue;
      LateHost& late = late_hosts_[request.host];
      late.overdue_ids.insert(request_id);
      ++late.open_count;
      // Local prefill is never excused, because it is where the work of faulty hosts ends up.
      if (!request.host.empty()) ++late.consecutive_count;
      continue;
    }
    KVHANDOFF_ASSERT(request.state == State::kScheduled);
    request.state = State::kRunning;
    request.concurrency = ++lanes_[request.is_short].running_count;
    request.transition_time += to_duration(get_target(to_seconds(request.service_time)));
    transitions_.emplace(request.transition_time, request_id);
  }
}

// Load delays the requests of all hosts alike. So a host that is late many times in a row, while
// another delivers on time, has a fault of its own, which a lower limit would not cure. Each first
// token on time excuses only one request, so lateness of the majority always reaches the limit.
void AdmissionController::record_punctual_host(const std::string& host) {
  if (const auto entry = late_hosts_.find(host); entry != late_hosts_.end()) {
    entry->second.consecutive_count = 0;
  }
  for (auto& [late_host, late] : late_hosts_) {
    if (late.consecutive_count < kMinConcurrency || late.overdue_ids.empty()) continue;
    Request& request = requests_.at(late.overdue_ids.extract(late.overdue_ids.begin()).value());
    request.state = State::kOutlier;
    --lanes_[request.is_short].running_count;
    return;
  }
}

void AdmissionController::Averages::add_sample(const Averages& sample, double max_sample_count) {
  sample_count = std::min(sample_count + 1, max_sample_count);
  concurrency += (sample.concurrency - concurrency) / sample_count;
  service_time += (sample.service_time - service_time) / sample_count;
  measured_time += (sample.measured_time - measured_time) / sample_count;
}

double AdmissionController::Averages::get_throughput() const {
  return service_time > 0 ? concurrency * service_time / measured_time : 1;
}

void AdmissionController::add_sample(TimePoint now, const Request& request) {
  const double service_time = to_seconds(request.service_time);
  const double target = get_target(service_time);
  const std::size_t running_count = lanes_[request.is_short].running_count + 1;
  // The upper bound keeps a few requests that waited for a failed pod from deciding the limit.
  const Averages sample{
      .concurrency = static_cast<double>(request.concurrency + running_count) / 2,
      .service_time = service_time,
      .measured_time = std::clamp(to_seconds(now - request.start_time), service_time, 4 * target)};
  averages_.add_sample(sample, std::max(averages_.concurrency, 4 * kMinConcurrency));
  period_averages_.add_sample(sample, period_averages_.sample_count + 1);

  const double mean_target = get_target(averages_.service_time);
  if (is_saturated()) {
    // In each round the limit corrects half of its error and gains 1. The equal gain makes the
    // limits of routers that share a fleet converge to equal values.
    limit_ += (target - sample.measured_time) / (2 * mean_target) + 1 / limit_;
    limit_ = std::clamp(limit_, kMinConcurrency, 2 * (averages_.concurrency + kMinConcurrency));
  } else {
    // It at most doubles in each round, up to the measured throughput times the target.
    if (limit_ * averages_.measured_time < averages_.concurrency * mean_target) ++limit_;
    if (get_held_count() == 0) {
      limit_ = std::max(limit_, static_cast<double>(options_.initial_concurrency));
    }
  }
  if (now >= period_end_ && period_averages_.sample_count >= 2 * kMinConcurrency) end_period(now);
}

// First tokens can be late without load, as on slow pods or a long link, and a low limit then only
// wastes the fleet. Two observations show that case: requests are late although few run and none is
// held, or the limit has cost half of the throughput. The target then becomes twice the measured time.
void AdmissionController::end_period(TimePoint now) {
  const Averages period = std::exchange(period_averages_, {});
  const double base_target = get_base_target(period.service_time);
  const double scale = std::max(2 * period.measured_time / base_target, 1.0);
  if (get_held_count() == 0 || !is_saturated()) {
    target_scale_ =
        period.concurrency <= kMinConcurrency ? scale : std::min(target_scale_, 1.5 * scale);
    // The first period ends too early to say that the target can be met.
    has_met_target_ = has_met_target_ || (peak_throughput_ > 0 && !is_saturated());
    peak_throughput_ = 0;
  } else if (period.get_throughput() < peak_throughput_ / 2) {
    // Another router may have taken that throughput, and two that kept outbidding each other would
    // overload the fleet. So once the target has been met, it rises only as far as devices slow down.
    const double max_scale = 1 + 8 * period.service_time / base_target;
    target_scale_ = has_met_target_ ? std::min(scale, std::max(max_scale, target_scale_)) : scale;
    peak_throughput_ = 0;
  } else {
    target_scale_ = std::max(0.75 * target_scale_, 1.0);
  }
  peak_throughput_ = std::max(peak_throughput_, period.get_throughput());
  period_end_ = now + kTargetPeriod;
}

double AdmissionController::get_base_target(double service_time) const {
  return 2 * service_time + to_seconds(options_.lateness_tolerance);
}

double AdmissionController::get_target(double service_time) const {
  const double base_target = get_base_target(service_time);
  return std::min(target_scale_ * base_target,
                  base_target + 2 * to_seconds(options_.max_queue_wait));
}

/// While first tokens are well ahead of their target, the limit and the throughput still grow.
bool AdmissionController::is_saturated() const {
  return averages_.measured_time > 0.75 * get_target(averages_.service_time);
}

Duration AdmissionController::predict_hold_time(const Lane& lane, double min_throughput) const {
  return to_duration(to_seconds(lane.held_time) /
                     std::max(averages_.get_throughput(), min_throughput));
}

}  // namespace kvhandoff::policy
