// Admission on a whole simulated cluster.
#include "unit/serving/traffic_fixture.h"

namespace kvhandoff::simulation {
namespace {

using Overload = TrafficFixture;

TEST_F(Overload, PodThatWasDrainedDoesNotLiftTheLimitOnTheQueue) {
  start_cluster(
      {.pod_count = 9, .ranks_per_pod = 1, .worker_count = 4, .worker_pool_blocks = 4096});
  start_fault({.kind = FaultKind::kDrain, .target = "pod/8", .duration = 30s});
  simulation_->run_for(3s);
  // The 8 ranks prefill 80 requests in a second, and get 250.
  send_requests(5s, 4ms, 100);
  const TrafficResult result = wait_for_requests(send_requests(10s, 4ms, 100));
  EXPECT_GT(result.completed_count, 750);
  EXPECT_LT(result.ttft_p99, 700ms);
  EXPECT_EQ(result.local_count, 0);
}

TEST_F(Overload, RefusalsEndWithTheOverload) {
  start_cluster(
      {.pod_count = 4, .worker_count = 4, .gateway_count = 2, .worker_pool_blocks = 4096});
  const Clients requests = send_requests(5s, 1250us, 100);
  send_requests(1s, 20ms, 100);
  EXPECT_EQ(wait_for_requests(send_requests(5s, 16ms, 100)).error_count, 0);
  EXPECT_GT(wait_for_requests(requests).completed_count, 380);
  EXPECT_EQ(events_->count_events("finish", "failed"), 0);
}

TEST_F(Overload, CancelledRequestsLeaveNoWorkInTheEstimates) {
  start_cluster({.rank_pool_blocks = 256, .worker_pool_blocks = 4096});
  Clients requests;
  for (int index = 0; index < 150; ++index) {
    Client& cancelled = start_request(1300);
    simulation_->run_for(10ms);
    cancelled.disconnect();
    simulation_->run_for(5ms);
    requests.push_back(send_requests(50ms, 50ms, 20).front());
  }
  const TrafficResult result = wait_for_requests(requests);
  EXPECT_EQ(result.error_count, 0);
  EXPECT_LT(result.max_ttft, 50ms);
}

TEST_F(Overload, LongPromptsOnEveryRankDoNotLockOutShortOnes) {
  start_cluster({.worker_count = 4, .rank_pool_blocks = 256, .worker_pool_blocks = 4096});
  for (int index = 0; index < 4; ++index) start_request(5500, 1, 60s);
  simulation_->run_for(10ms);
  const TrafficResult result = wait_for_requests(send_requests(6s, 30ms, 5));
  EXPECT_EQ(result.error_count, 0);
  EXPECT_LT(result.max_ttft, 600ms);
}

TEST_F(Overload, LongLocalPrefillsGetNoShortRequestRefused) {
  start_cluster(
      {.pod_count = 1, .worker_count = 2, .rank_pool_blocks = 1, .worker_pool_blocks = 4096});
  start_fault({.kind = FaultKind::kKill, .target = "pod/0", .duration = 8s});
  simulation_->run_for(100ms);
  for (int index = 0; index < 2; ++index) start_request(5500, 1, 60s);
  simulation_->run_for(10ms);
  const TrafficResult result = wait_for_requests(send_requests(4s, 50ms, 5));
  EXPECT_EQ(result.error_count, 0);
}

TEST_F(Overload, BatchWithLongTimeoutsDoesNotLockOutOtherRequests) {
  start_cluster({.worker_count = 2, .worker_pool_blocks = 4096});
  for (int index = 0; index < 600; ++index) start_request(260, 1, 10min);
  const Clients short_requests = send_requests(3s, 30ms, 5);
  const Clients equal_requests = send_requests(5s, 200ms, 260);
  EXPECT_EQ(wait_for_requests(short_requests).error_count, 0);
  EXPECT_EQ(wait_for_requests(equal_requests).error_count, 0);
}

TEST_F(Overload, WorkersPrefillInPlaceOfAQuarterOfTheHosts) {
  Topology topology{.pod_count = 8,
                    .ranks_per_pod = 4,
                    .worker_count = 13,
                    .gateway_count = 2,
                    .worker_pool_blocks = 4096};
  start_cluster(topology, FaultExtent::kAnyNode);
  // 80% of what the 32 ranks can prefill, and 107% of what 24 can.
  const auto send_peak_load = [this](Duration duration) {
    return send_requests(duration, 10150us, 260, 10);
  };
  const Clients requests_before = send_peak_load(3s);
  for (const char* target : {"host/0", "host/1"}) {
    start_fault({.kind = FaultKind::kPowerLoss, .target = target, .duration = 20s});
  }
  const Clients affected_requests = send_peak_load(600ms);
  const TrafficResult result = wait_for_requests(send_peak_load(19s));
  EXPECT_EQ(result.error_count + wait_for_requests(affected_requests).error_count, 0);
  EXPECT_LT(result.ttft_p99, wait_for_requests(requests_before).ttft_p99 + 500ms);
}

TEST_F(Overload, ShortPromptsStopOvertakingAfterALargeLoss) {
  start_cluster({.ranks_per_pod = 1, .rank_pool_blocks = 512, .worker_pool_blocks = 512});
  start_fault({.kind = FaultKind::kKill, .target = "pod/1", .duration = 10s});
  simulation_->run_for(1s);
  const Client& long_client = start_request(900, 1, 60s);
  simulation_->run_for(100ms);
  const Client& short_client = start_request(300);
  EXPECT_LT(wait_for_end(long_client), 850ms);
  EXPECT_EQ(short_client.get_state(), Client::State::kCompleted);
}

}  // namespace
}  // namespace kvhandoff::simulation
