// A stall of a device is no slowdown, and a slowdown is found before it fails a request.
#include "unit/serving/traffic_fixture.h"

namespace kvhandoff::simulation {
namespace {

/// A token costs 0.1 ms, so a step takes 5 ms and a probe 12.8 ms.
constexpr model::ModelOptions kModel{
    .kv_bytes_per_token = 8, .block_bytes = 512, .prefill_us_per_token = 100};

class DeviceStall : public TrafficFixture {
 protected:
  void start_minimal_cluster() {
    start_cluster({.pod_count = 1,
                   .ranks_per_pod = 1,
                   .model = kModel,
                   .rank_pool_blocks = 1024,
                   .worker_pool_blocks = 1024},
                  FaultExtent::kAnyNode);
  }
  /// Returns at the end of the stall.
  void stall_rank(Duration duration) {
    start_fault({.kind = FaultKind::kHangCompute, .target = "pod/0", .duration = duration});
    simulation_->run_for(duration);
  }
};

TEST_F(DeviceStall, OneStallOfARankIsNotExtrapolatedOverTheRemainingPrompt) {
  start_minimal_cluster();
  const Client& client = start_request(40'000);
  simulation_->run_for(2s);
  stall_rank(320ms);
  EXPECT_LT(expect_completion(client), 2100ms);
  EXPECT_EQ(events_->count_events("fallback"), 0);
}

TEST_F(DeviceStall, SeparateStallsOfARankAreNoSlowdown) {
  start_minimal_cluster();
  const Client& client = start_request(40'000);
  simulation_->run_for(1500ms);
  for (int stall_index = 0; stall_index < 5; ++stall_index) {
    stall_rank(200ms);
    simulation_->run_for(200ms);
  }
  expect_completion(client);
  EXPECT_EQ(events_->count_events("fallback"), 0);
}

TEST_F(DeviceStall, TwoAdjacentStallsOfARankAreNotExtrapolatedOverTheRemainingPrompt) {
  start_minimal_cluster();
  const Client& client = start_request(40'000);
  simulation_->run_for(2s);
  for (int stall_index = 0; stall_index < 2; ++stall_index) {
    stall_rank(200ms);
    simulation_->run_for(15ms);
  }
  expect_completion(client);
  EXPECT_EQ(events_->count_events("fallback"), 0);
}

TEST_F(DeviceStall, RankThatStaysSlowIsLeftLateInAPrompt) {
  start_minimal_cluster();
  const Client& client = start_request(40'000);
  simulation_->run_for(2s);
  start_fault({.kind = FaultKind::kThrottleCompute,
               .target = "pod/0",
               .duration = 10s,
               .compute_slowdown = 10});
  simulation_->run_for(750ms);
  EXPECT_EQ(events_->count_events("fallback", "slow"), 1);
  expect_completion(client);
}

class ProbeStall : public DeviceStall, public ::testing::WithParamInterface<int> {};

TEST_P(ProbeStall, GetsNoLaterRequestRefusedOrPrefilledLocally) {
  start_minimal_cluster();
  simulation_->run_for(GetParam() * 1s);
  start_fault(
      {.kind = FaultKind::kCompile, .target = "decode/0", .duration = 1s, .compile_time = 300ms});
  simulation_->run_for(1400ms);
  // 1 s of prefill, and the time to repeat it locally, need 3.2 s with their margins.
  for (int request_index = 0; request_index < 6; ++request_index) {
    const Client& client = start_request(10'000, 1, 3800ms);
    expect_completion(client);
    EXPECT_TRUE(client.has_used_transfer());
  }
}

INSTANTIATE_TEST_SUITE_P(, ProbeStall, ::testing::Values(0, 6, 13));

class SuddenSlowdown : public DeviceStall, public ::testing::WithParamInterface<int> {};

TEST_P(SuddenSlowdown, FailsNoRequestThatArrivesAfterIt) {
  start_cluster({.worker_count = 2,
                 .model = {.kv_bytes_per_token = 8, .block_bytes = 512, .prefill_us_per_token = 50},
                 .rank_pool_blocks = 1024,
                 .worker_pool_blocks = 1024},
                FaultExtent::kAnyNode);
  expect_completion(start_request(1000));
  simulation_->run_for(GetParam() * 250ms);
  for (const auto& [target, slowdown] : {std::pair{"pod", 200}, {"decode", 30}}) {
    start_fault({.kind = FaultKind::kThrottleCompute,
                 .target = target,
                 .duration = 14s,
                 .compute_slowdown = slowdown});
  }
  const TrafficResult result = wait_for_requests(
      send_traffic({8s, 50ms, {.token_count = 1000, .max_tokens = 5, .timeout = 5s}}));
  EXPECT_EQ(result.error_count, result.refused_count);
  EXPECT_GE(result.completed_count, 6);
  EXPECT_LE(result.max_response_time, 5s);
}

INSTANTIATE_TEST_SUITE_P(, SuddenSlowdown, ::testing::Range(0, 4));

}  // namespace
}  // namespace kvhandoff::simulation
