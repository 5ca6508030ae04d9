// A fleet as a queueing model, for tests of admission. Unlike the cluster simulator, it has CPUs
// that the ranks share, and that deliver less as more requests run at once.
#pragma once

#include <algorithm>
#include <cmath>
#include <deque>
#include <map>
#include <random>
#include <vector>

#include "kvhandoff/policy/admission_controller.h"

namespace kvhandoff::policy {

/// All times of the model are in seconds.
struct FleetShape {
  std::size_t rank_count = 24;
  std::size_t cpu_count = 24;
  std::size_t router_count = 1;
  double mean_service_time = 0.264;
  /// Of the logarithm of the service time.
  double service_sigma = 1;
  /// The real service time over the predicted one, on an idle fleet.
  double slowdown = 1;
  /// Added to each time to first token, whatever the load.
  double network_delay = 0;
  /// In the measured phases, `fault_delay` is added for so many of the eight hosts.
  std::size_t faulty_host_count = 0;
  double fault_delay = 0;
  double timeout = 10;

  /// In requests per second.
  [[nodiscard]] double get_capacity() const {
    return static_cast<double>(std::min(rank_count, cpu_count)) / (mean_service_time * slowdown);
  }
};

struct LoadPhase {
  double duration = 0;
  /// The arrival rate over the capacity.
  double load = 0;
  /// Only the requests that arrive in such phases enter the result, apart from `failed_count`.
  bool is_measured = true;
};

struct ModelResult {
  /// The work that got its first token within 2 s of its unloaded time, over the capacity.
  double goodput = 0;
  std::size_t request_count = 0;
  std::size_t refused_count = 0;
  /// Refused more than 20 ms after their arrival.
  std::size_t late_refusal_count = 0;
  /// Started, and without a first token at their deadline.
  std::size_t failed_count = 0;
  /// From the end of the last measured phase to the last refusal.
  double refusal_overhang = 0;
  /// The time to first token above the unloaded time.
  double delay_p99 = 0;
};

template <typename Controller>
class QueueingModel {
 public:
  QueueingModel(const FleetShape& shape, std::uint64_t seed)
      : shape_(shape), random_(seed), routers_(shape.router_count), ranks_(shape.rank_count) {
    for (Router& router : routers_) router.controller.set_device_count(shape.rank_count);
  }

  ModelResult run_phases(std::vector<LoadPhase> phases) {
    phases.push_back({.duration = shape_.timeout, .is_measured = false});
    double measured_time = 0;
    double measured_end = 0;
    for (const LoadPhase& phase : phases) {
      const double end_time = now_ + phase.duration;
      std::poisson_distribution<int> arrivals(
          std::max(phase.load * shape_.get_capacity() * kStep, 1e-12));
      for (; now_ < end_time; now_ += kStep) {
        for (int count = arrivals(random_); count > 0; --count) add_request(phase.is_measured);
        run_ranks();
        for (Router& router : routers_) start_held_requests(router);
      }
      if (!phase.is_measured) continue;
      measured_time += phase.duration;
      measured_end = end_time;
    }
    result_.goodput /= measured_time * shape_.get_capacity() * shape_.mean_service_time;
    result_.refusal_overhang = std::max(last_refusal_time_ - measured_end, 0.0);
    std::ranges::sort(delays_);
    if (!delays_.empty()) result_.delay_p99 = delays_[delays_.size() * 99 / 100];
    return result_;
  }

 private:
  static constexpr double kStep = 0.0005;
  static constexpr std::size_t kHostCount = 8;

  struct Router;

  struct Request {
    Router* router = nullptr;
    typename Controller::RequestId id = 0;
    bool is_measured = false;
    double arrival_time = 0;
    double service_time = 0;
    double remaining_time = 0;
  };

  struct Router {
    Controller controller;
    std::map<typename Controller::RequestId, Request> held_requests;
  };

  struct Rank {
    std::deque<Request> queue;
    /// The predicted service time that remains in `queue`.
    double backlog = 0;
  };

  static Duration to_duration(double seconds) {
    return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
  }
  static TimePoint to_time(double seconds) { return TimePoint(to_duration(seconds)); }

  [[nodiscard]] std::size_t get_host(const Rank& rank) const {
    return static_cast<std::size_t>(&rank - ranks_.data()) % kHostCount;
  }
  /// The search starts behind the last rank that got a request.
  Rank& select_rank() {
    Rank* best = &ranks_[next_rank_index_];
    for (std::size_t offset = 1; offset < ranks_.size() && best->backlog > 0; ++offset) {
      Rank& rank = ranks_[(next_rank_index_ + offset) % ranks_.size()];
      if (rank.backlog < best->backlog) best = &rank;
    }
    return *best;
  }
  Forecast get_forecast(const Request& request) {
    return {to_duration(select_rank().backlog * shape_.slowdown),
            to_duration(request.service_time)};
  }

  void add_request(bool is_measured) {
    const double sigma = shape_.service_sigma;
    const double size = std::exp(sigma * std::normal_distribution<>()(random_) - sigma * sigma / 2);
    Router& router = routers_[random_() % routers_.size()];
    Request request{&router, 0, is_measured, now_, std::min(size, 8.0) * shape_.mean_service_time};
    request.remaining_time = request.service_time;
    result_.request_count += is_measured ? 1 : 0;
    const TimePoint deadline = to_time(now_ + shape_.timeout);
    if (router.controller.check_overload(to_time(now_), to_duration(request.service_time)) ||
        router.controller.check_arrival(to_time(now_), get_forecast(request), deadline)) {
      return record_refusal(request);
    }
    request.id = router.controller.add_request(to_duration(request.service_time), deadline);
    router.held_requests.emplace(request.id, request);
    start_held_requests(router);
  }

  void start_held_requests(Router& router) {
    typename Controller::RequestId skipped_id = 0;
    while (const auto id = router.controller.find_next_request(to_time(now_), skipped_id)) {
      const Request request = router.held_requests.at(*id);
      using Decision = typename Controller::Decision;
      const Decision decision =
          now_ + request.service_time > request.arrival_time + shape_.timeout
              ? Decision::kRefuse
              : router.controller.try_start(to_time(now_), *id, get_forecast(request));
      if (decision == Decision::kHold) {
        if (std::exchange(skipped_id, *id) != 0) return;
        continue;
      }
      router.held_requests.erase(*id);
      if (decision == Decision::kRefuse) {
        router.controller.finish_request(to_time(now_), *id, false);
        record_refusal(request);
      } else {
        Rank& rank = select_rank();
        next_rank_index_ = (&rank - ranks_.data() + 1) % ranks_.size();
        rank.queue.push_back(request);
        rank.backlog += request.service_time;
      }
    }
  }

  void run_ranks() {
    const auto cpu_count = static_cast<double>(shape_.cpu_count);
    const auto busy_count = static_cast<double>(
        std::ranges::count_if(ranks_, [](const Rank& rank) { return !rank.queue.empty(); }));
    // The CPUs lose half of their throughput when 25 requests run on each.
    const double excess = std::max(busy_count / cpu_count, 1.0);
    const double speed = 1 / (excess * shape_.slowdown * (1 + std::pow((excess - 1) / 24, 2)));
    for (Rank& rank : ranks_) {
      for (double work = kStep * speed; work > 0 && !rank.queue.empty();) {
        Request& request = rank.queue.front();
        const double done_work = std::min(work, request.remaining_time);
        work -= done_work;
        rank.backlog -= done_work;
        if ((request.remaining_time -= done_work) > 0) break;
        const bool is_faulty = request.is_measured && get_host(rank) < shape_.faulty_host_count;
        deliveries_.emplace(now_ + shape_.network_delay + (is_faulty ? shape_.fault_delay : 0),
                            request);
        rank.queue.pop_front();
      }
      if (rank.queue.empty()) rank.backlog = 0;
    }
    while (!deliveries_.empty() && deliveries_.begin()->first <= now_) {
      finish_request(deliveries_.extract(deliveries_.begin()).mapped());
    }
  }

  void finish_request(const Request& request) {
    request.router->controller.finish_request(to_time(now_), request.id, true);
    const double time = now_ - request.arrival_time;
    result_.failed_count += time > shape_.timeout ? 1 : 0;
    if (!request.is_measured) return;
    delays_.push_back(time - request.service_time * shape_.slowdown - shape_.network_delay);
    if (delays_.back() <= 2) result_.goodput += request.service_time;
  }

  void record_refusal(const Request& request) {
    last_refusal_time_ = std::max(last_refusal_time_, request.arrival_time);
    if (!request.is_measured) return;
    ++result_.refused_count;
    result_.late_refusal_count += now_ - request.arrival_time > 0.02 ? 1 : 0;
  }

  const FleetShape shape_;
  std::mt19937_64 random_;
  std::deque<Router> routers_;
  std::vector<Rank> ranks_;
  std::multimap<double, Request> deliveries_;
  std::size_t next_rank_index_ = 0;
  double now_ = 0;
  double last_refusal_time_ = 0;
  std::vector<double> delays_;
  ModelResult result_;
};

}  // namespace kvhandoff::policy
