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

double to_seconds(Duration duration) {
  return Seconds(duration).count();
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
  const Duration hold_time = predict_hold_time(lanes_[is_short_request]);
  const Duration wait = hold_time + forecast.queue_wait;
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
  start_scheduled_requests(now);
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
  start_scheduled_requests(now);
  Lane& lane = lanes_[request.is_short];
  if (*lane.held_ids.begin() != request_id || static_cast<double>(lane.running_count) >= limit_) {
    return Decision::kHold;
  }
  // A request that would be alone always starts, so the measurements never stay out of date.
  if (lane.started_count > 0) {
    const double half_timeout = to_seconds(request.first_token_deadline - now) / 2;
    const double lateness = averages_.measured_time / get_base_target(averages_.service_time);
    if (lateness > 1 &&
        lateness * get_base_target(to_seconds(forecast.service_time)) > half_timeout) {
      return Decision::kRefuse;
    }
    // A predicted wait assumes that all devices can run at once. Until the measured throughput
    // confirms that, the request waits in the router, where it can still be refused.
    if (forecast.queue_wait > Duration::zero() &&
        to_seconds(forecast.queue_wait + forecast.service_time) <= half_timeout &&
        to_seconds(lane.started_time + forecast.service_time) > get_throughput() * half_timeout) {
      return Decision::kHold;
    }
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
    if (has_first_token) add_sample(request, now - request.start_time);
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

void AdmissionController::start_scheduled_requests(TimePoint now) {
  while (!scheduled_requests_.empty() && scheduled_requests_.begin()->first <= now) {
    Request& request = requests_.at(scheduled_requests_.begin()->second);
    scheduled_requests_.erase(scheduled_requests_.begin());
    request.state = State::kRunning;
    request.concurrency = ++lanes_[request.is_short].running_count;
  }
}

void AdmissionController::add_sample(const Request& request, Duration measured_time) {
  Averages& mean = averages_;
  const double service_time = to_seconds(request.service_time);
  mean.sample_count =
      std::min(mean.sample_count + 1, std::max(mean.concurrency, 2 * kMinConcurrency));
  const auto update_mean = [&](double& value, double sample) {
    value += (sample - value) / mean.sample_count;
  };
  update_mean(mean.concurrency, static_cast<double>(request.concurrency));
  update_mean(mean.service_time, service_time);
  // The upper bound keeps a few requests that waited for a failed pod from deciding the limit.
  update_mean(mean.measured_time,
              std::clamp(to_seconds(measured_time), service_time, 4 * get_target(service_time)));

  // Lateness at the lowest concurrency is not due to load, so the target makes room for it.
  const double scale = std::max(2 * mean.measured_time / get_base_target(mean.service_time), 1.0);
  if (mean.concurrency <= kMinConcurrency || scale < target_scale_) target_scale_ = scale;

  // Each router adds 1, so the limits of routers that share a fleet converge to equal values.
  const double target = get_target(mean.service_time);
  const double limit = mean.concurrency * target / std::max(mean.measured_time, 1e-6) + 1;
  if (mean.measured_time > target) {
    limit_ = std::max(std::min(limit_, limit), kMinConcurrency);
  } else {
    const std::size_t idle_limit = get_held_count() == 0 ? options_.initial_concurrency : 0;
    limit_ = std::max({limit_, limit, static_cast<double>(idle_limit)});
  }
}

double AdmissionController::get_base_target(double service_time) const {
  return 2 * service_time + to_seconds(options_.lateness_tolerance);
}

double AdmissionController::get_target(double service_time) const {
  const double base_target = get_base_target(service_time);
  return std::min(target_scale_ * base_target,
                  base_target + 2 * to_seconds(options_.max_queue_wait));
}

/// The service time that the fleet delivers to this router in each second.
double AdmissionController::get_throughput() const {
  if (averages_.service_time <= 0) return 1;
  return averages_.concurrency * averages_.service_time / averages_.measured_time;
}

Duration AdmissionController::predict_hold_time(const Lane& lane) const {
  // While first tokens are well ahead of their target, the limit and the throughput still grow.
  const bool is_growing = averages_.measured_time < 0.75 * get_target(averages_.service_time);
  const double throughput =
      std::max(get_throughput(), is_growing ? static_cast<double>(device_count_) : 0.0);
  return std::chrono::duration_cast<Duration>(lane.held_time / throughput);
}

}  // namespace kvhandoff::policy
