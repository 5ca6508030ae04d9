#include "kvhandoff/policy/admission_controller.h"

#include <gtest/gtest.h>

#include <stdexcept>

#include "unit/policy/queueing_model.h"

namespace kvhandoff::policy {
namespace {

using namespace std::chrono_literals;
using Decision = AdmissionController::Decision;

constexpr TimePoint kStart{1h};
constexpr FleetShape kRankBound;
constexpr FleetShape kCpuBound{
    .rank_count = 512, .cpu_count = 8, .router_count = 4, .mean_service_time = 0.004};

ModelResult run_model(const FleetShape& shape, const std::vector<LoadPhase>& phases) {
  return QueueingModel<AdmissionController>(shape, 1).run_phases(phases);
}

TEST(AdmissionController, HoldsRequestsAboveTheLimitInArrivalOrder) {
  AdmissionController controller({.initial_concurrency = 2});
  const Forecast forecast{.service_time = 100ms};
  std::vector<AdmissionController::RequestId> ids;
  for (const Decision expected : {Decision::kStart, Decision::kStart, Decision::kHold}) {
    ASSERT_FALSE(controller.check_arrival(kStart, forecast, kStart + 10s));
    ids.push_back(controller.add_request(100ms, kStart + 10s));
    EXPECT_EQ(controller.try_start(kStart, ids.back(), forecast), expected);
  }
  const auto last_id = controller.add_request(100ms, kStart + 10s);
  EXPECT_EQ(controller.try_start(kStart, ids[2], forecast), Decision::kHold);
  controller.finish_request(kStart, ids[0], false);
  EXPECT_EQ(controller.try_start(kStart, last_id, forecast), Decision::kHold);
  EXPECT_EQ(controller.find_next_request(kStart), ids[2]);
  EXPECT_EQ(controller.get_held_count(), 2);
}

TEST(AdmissionController, ShortRequestPassesHeldLongOnes) {
  AdmissionController controller({.initial_concurrency = 1});
  for (int index = 0; index < 10; ++index) {
    std::ignore = controller.try_start(kStart, controller.add_request(5s, kStart + 1h), {0s, 5s});
  }
  EXPECT_GE(controller.check_arrival(kStart, {0s, 5s}, kStart + 1h), 40s) << "the retry delay";
  EXPECT_TRUE(controller.check_overload(kStart, 5s));
  EXPECT_FALSE(controller.check_overload(kStart, 20ms));
  EXPECT_FALSE(controller.check_arrival(kStart, {0s, 20ms}, kStart + 1s));
  EXPECT_EQ(controller.try_start(kStart, controller.add_request(20ms, kStart + 1s), {0s, 20ms}),
            Decision::kStart);
}

TEST(AdmissionController, AdmitsADeepQueueOnlyForABurst) {
  AdmissionController controller;
  const auto is_refused = [&](Duration time, Duration queue_wait) {
    return controller.check_arrival(kStart + time, {queue_wait, 100ms}, kStart + 1h).has_value();
  };
  EXPECT_FALSE(is_refused(0ms, 2900ms));
  EXPECT_FALSE(is_refused(499ms, 2900ms));
  EXPECT_TRUE(is_refused(500ms, 1100ms));
  EXPECT_TRUE(is_refused(600ms, 600ms));
  EXPECT_FALSE(is_refused(700ms, 400ms));
  EXPECT_FALSE(is_refused(1600ms, 900ms));
  EXPECT_FALSE(is_refused(1700ms, 2900ms));
  EXPECT_TRUE(is_refused(1700ms, 3100ms));
}

TEST(AdmissionController, OneHugeForecastDoesNotKeepRefusingUnparsedRequests) {
  AdmissionController controller;
  ASSERT_TRUE(controller.check_arrival(kStart, {1h, 100ms}, kStart + 10s));
  TimePoint now = kStart;
  while (controller.check_overload(now, 100ms)) now += 10ms;
  EXPECT_LE(now - kStart, 1s);
}

TEST(AdmissionController, RejectsInvalidOptionsAndIds) {
  EXPECT_THROW(AdmissionController({.initial_concurrency = 0}), std::invalid_argument);
  AdmissionController controller;
  const auto id = controller.add_request(1ms, kStart + 1s);
  ASSERT_EQ(controller.try_start(kStart, id, {}), Decision::kStart);
  EXPECT_THROW(std::ignore = controller.try_start(kStart, id, {}), std::invalid_argument);
  controller.finish_request(kStart, id, true);
  EXPECT_THROW(controller.finish_request(kStart, id, true), std::invalid_argument);
}

TEST(AdmissionController, KeepsGoodputUnderOverloadWhateverTheBottleneckIs) {
  for (const FleetShape& shape : {kRankBound, kCpuBound}) {
    for (const double load : {3.0, 10.0}) {
      SCOPED_TRACE(testing::Message() << shape.rank_count << " ranks, load " << load);
      const ModelResult result = run_model(shape, {{3, 0.5, false}, {20, load}, {3, 0.5, false}});
      EXPECT_GT(result.goodput, 0.9);
      EXPECT_EQ(result.failed_count, 0);
      EXPECT_LT(result.late_refusal_count, result.refused_count / 100);
      EXPECT_LT(result.refusal_overhang, 2);
    }
  }
}

TEST(AdmissionController, RefusesNothingAtPeakLoadEvenIfLatencyIsHighOrRises) {
  FleetShape two_faulty_hosts = kCpuBound;
  two_faulty_hosts.faulty_host_count = 2;
  two_faulty_hosts.fault_delay = 0.3;
  FleetShape slower_network = kCpuBound;
  slower_network.faulty_host_count = 8;
  slower_network.fault_delay = 0.15;
  const FleetShape distant{.rank_count = 64,
                           .cpu_count = 64,
                           .router_count = 2,
                           .mean_service_time = 0.02,
                           .network_delay = 0.15};
  for (const FleetShape& shape :
       {kRankBound, kCpuBound, two_faulty_hosts, slower_network, distant}) {
    const ModelResult result = run_model(shape, {{3, 0.8, false}, {10, 0.8}});
    EXPECT_EQ(result.refused_count, 0) << shape.fault_delay << " " << shape.network_delay;
    EXPECT_LT(result.delay_p99, 0.5) << shape.fault_delay << " " << shape.network_delay;
  }
}

TEST(AdmissionController, FirstBurstOnMoreRanksThanCpusFailsNoRequest) {
  const ModelResult result = run_model(
      {.rank_count = 32, .cpu_count = 2, .service_sigma = 0, .timeout = 4}, {{0.05, 1000}});
  EXPECT_GE(result.request_count - result.refused_count, 16);
  EXPECT_EQ(result.failed_count, 0);
}

}  // namespace
}  // namespace kvhandoff::policy
