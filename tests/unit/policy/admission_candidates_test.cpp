// Compares the admission controller with two simpler designs, on the queueing model.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "unit/policy/queueing_model.h"

namespace kvhandoff::policy {
namespace {

using namespace std::chrono_literals;

/// The calls of a design that never holds a request.
class ImmediateController {
 public:
  using RequestId = std::uint64_t;
  using Decision = AdmissionController::Decision;

  void set_device_count(std::size_t /*device_count*/) {}
  std::optional<Duration> check_overload(TimePoint /*now*/, Duration /*time*/) { return {}; }
  RequestId add_request(Duration /*service_time*/, TimePoint /*deadline*/) {
    next_id_ = ++last_id_;
    return last_id_;
  }
  std::optional<RequestId> find_next_request(TimePoint /*now*/, RequestId /*skipped_id*/) {
    return std::exchange(next_id_, std::nullopt);
  }
  Decision try_start(TimePoint now, RequestId id, const Forecast& forecast) {
    requests_[id] = {now, forecast};
    return Decision::kStart;
  }

 protected:
  std::map<RequestId, std::pair<TimePoint, Forecast>> requests_;

 private:
  RequestId last_id_ = 0;
  std::optional<RequestId> next_id_;
};

/// Refuses while the predicted wait plus the measured lateness is above 1 s, after a burst window.
class DelayThreshold : public ImmediateController {
 public:
  std::optional<Duration> check_arrival(TimePoint now, const Forecast& forecast, TimePoint) {
    if (requests_.empty()) lateness_ = {};
    const Duration wait = forecast.queue_wait + lateness_;
    if (wait <= 1s) {
      if (now >= overload_end_) burst_end_.reset();
      return std::nullopt;
    }
    if (!burst_end_) burst_end_ = now + 500ms;
    if (now < *burst_end_ && wait <= 3s) return std::nullopt;
    burst_end_ = now;
    overload_end_ = now + 1s;
    return wait;
  }
  void finish_request(TimePoint now, RequestId id, bool /*has_first_token*/) {
    const auto [start_time, forecast] = requests_.extract(id).mapped();
    lateness_ += (now - start_time - forecast.queue_wait - forecast.service_time - lateness_) / 8;
  }

 private:
  Duration lateness_{};
  std::optional<TimePoint> burst_end_;
  TimePoint overload_end_;
};

/// Refuses at once above a limit on the open requests, which rises and falls with their lateness.
class AdaptiveLimit : public ImmediateController {
 public:
  std::optional<Duration> check_arrival(TimePoint /*now*/, const Forecast& forecast, TimePoint) {
    if (forecast.queue_wait <= 1s && static_cast<double>(requests_.size()) < limit_) return {};
    return 1s;
  }
  void finish_request(TimePoint now, RequestId id, bool /*has_first_token*/) {
    const auto [start_time, forecast] = requests_.extract(id).mapped();
    if (now - start_time > forecast.queue_wait + 2 * forecast.service_time + 10ms) {
      limit_ = std::max(limit_ - 0.5, 4.0);
    } else if (static_cast<double>(4 * requests_.size()) >= limit_) {
      limit_ += 0.5 + 1 / limit_;
    }
  }

 private:
  double limit_ = 16;
};

template <typename Controller>
std::string describe_runs(const FleetShape& shape, const std::vector<LoadPhase>& phases) {
  constexpr int kSeedCount = 3;
  ModelResult sum;
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    const ModelResult result = QueueingModel<Controller>(shape, seed).run_phases(phases);
    sum.goodput += result.goodput / kSeedCount;
    sum.delay_p99 = std::max(sum.delay_p99, result.delay_p99);
    sum.request_count += result.request_count;
    sum.refused_count += result.refused_count;
    sum.late_refusal_count += result.late_refusal_count;
    sum.failed_count += result.failed_count;
  }
  return fmt::format("good {:4.2f} ref {:5.1f}% late {:4} fail {:5} p99 {:5.2f} | ", sum.goodput,
                     100.0 * static_cast<double>(sum.refused_count) /
                         static_cast<double>(std::max<std::size_t>(sum.request_count, 1)),
                     sum.late_refusal_count, sum.failed_count, sum.delay_p99);
}

TEST(AdmissionCandidates, DISABLED_PrintComparison) {
  const FleetShape ranks;
  const FleetShape cpus{
      .rank_count = 512, .cpu_count = 8, .router_count = 4, .mean_service_time = 0.004};
  const FleetShape few_cpus{.rank_count = 32, .cpu_count = 2, .timeout = 4};
  const FleetShape slow{.slowdown = 5};
  const FleetShape distant{.rank_count = 64,
                           .cpu_count = 64,
                           .router_count = 2,
                           .mean_service_time = 0.02,
                           .network_delay = 0.15};
  const FleetShape many_routers{.rank_count = 64, .cpu_count = 64, .router_count = 16};
  const auto step = [](double load, double duration = 20) {
    return std::vector<LoadPhase>{{5, 0.5, false}, {duration, load}, {3, 0.5, false}};
  };
  const std::vector<std::tuple<std::string, FleetShape, std::vector<LoadPhase>>> cases{
      {"ranks 0.8", ranks, step(0.8, 60)},
      {"ranks 3", ranks, step(3)},
      {"ranks 10", ranks, step(10)},
      {"ranks burst", ranks, {{5, 0.1, false}, {0.25, 10}}},
      {"cpus 0.8", cpus, step(0.8)},
      {"cpus 3", cpus, step(3)},
      {"cpus 10", cpus, step(10)},
      {"cpus burst", cpus, step(3, 0.5)},
      {"faulty hosts",
       {.rank_count = 512,
        .cpu_count = 8,
        .router_count = 4,
        .mean_service_time = 0.004,
        .faulty_host_count = 2,
        .fault_delay = 0.3},
       {{5, 0.8, false}, {20, 0.8}}},
      {"latency step",
       {.rank_count = 512,
        .cpu_count = 8,
        .router_count = 4,
        .mean_service_time = 0.004,
        .faulty_host_count = 8,
        .fault_delay = 0.15},
       {{5, 0.7, false}, {20, 0.7}}},
      {"cpus ramp", cpus, {{3, 0.5, false}, {3, 0.7, false}, {3, 0.9, false}, {20, 1.2}}},
      {"cpus cold", cpus, {{20, 1.5}}},
      {"few cpus cold", few_cpus, {{0.05, 1000}}},
      {"few cpus 3", few_cpus, step(3)},
      {"slow 0.8", slow, step(0.8, 60)},
      {"slow 3", slow, step(3, 60)},
      {"distant 0.8", distant, step(0.8)},
      {"distant 3", distant, step(3)},
      {"routers 0.8", many_routers, step(0.8)},
      {"routers 3", many_routers, step(3)}};
  for (const auto& [name, shape, phases] : cases) {
    fmt::print("{:14}{}{}{}\n", name, describe_runs<DelayThreshold>(shape, phases),
               describe_runs<AdaptiveLimit>(shape, phases),
               describe_runs<AdmissionController>(shape, phases));
  }
}

}  // namespace
}  // namespace kvhandoff::policy
