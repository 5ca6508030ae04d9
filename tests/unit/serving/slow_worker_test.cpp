// A decode worker that is slow or has a long queue keeps no request that it cannot serve in time.
#include "unit/serving/traffic_fixture.h"

namespace kvhandoff::simulation {
namespace {

using SlowWorker = TrafficFixture;

TEST_F(SlowWorker, LosesARequestThatAnotherCanFinishInTime) {
  start_cluster({.pod_count = 1, .ranks_per_pod = 1, .worker_count = 2}, FaultExtent::kAnyNode);
  start_fault({.kind = FaultKind::kKill, .target = "pod/0", .duration = 5s});
  simulation_->run_for(100ms);
  const Client& client = start_request(1000, 1, 4s);
  start_fault(
      {.kind = FaultKind::kThrottleCompute, .target = wait_for_admission().node, .duration = 5s});
  EXPECT_LT(expect_completion(client), 2s);
}

TEST_F(SlowWorker, KeepsARequestThatItWillFinishInTime) {
  start_cluster({.pod_count = 1, .ranks_per_pod = 1, .worker_count = 2}, FaultExtent::kAnyNode);
  start_fault({.kind = FaultKind::kKill, .target = "pod/0", .duration = 8s});
  simulation_->run_for(100ms);
  const Client& client = start_request(1000, 1, 8s);
  start_fault(
      {.kind = FaultKind::kThrottleCompute, .target = wait_for_admission().node, .duration = 8s});
  expect_completion(client);
  EXPECT_EQ(events_->count_events("admit"), 1);
}

TEST_F(SlowWorker, KeepsARequestThatOnlyABriefSlowdownMakesSeemLate) {
  start_cluster({.pod_count = 1, .ranks_per_pod = 1, .worker_count = 2}, FaultExtent::kAnyNode);
  start_fault({.kind = FaultKind::kKill, .target = "pod/0", .duration = 8s});
  simulation_->run_for(100ms);
  const Client& client = start_request(3000, 1, 8s);
  const std::string worker = wait_for_admission().node;
  simulation_->run_for(200ms);
  start_fault({.kind = FaultKind::kThrottleCompute, .target = worker, .duration = 500ms});
  expect_completion(client);
  EXPECT_EQ(events_->count_events("admit"), 1);
}

TEST_F(SlowWorker, RemembersItsStepTimeWhileItIsIdleAndSlow) {
  Topology topology;
  topology.model.prefill_us_per_token = 5;
  topology.model.decode_step_us = 20'000;
  start_cluster(topology, FaultExtent::kAnyNode);
  start_fault({.kind = FaultKind::kThrottleCompute, .target = "decode/0", .duration = 15s});
  expect_completion(start_request(100, 20));
  // They take 2 s on a healthy worker, and over 4 s on this one.
  const RequestOptions request{.max_tokens = 40, .timeout = 3500ms, .is_streaming = false};
  const TrafficResult result = wait_for_requests(send_traffic({10s, 1s, request}));
  EXPECT_EQ(result.refused_count, 10);
  simulation_->run_for(4s);
  expect_completion(start_request(request));
}

TEST_F(SlowWorker, RefusesALocalBurstBeyondTheWaitLimit) {
  start_cluster({.pod_count = 1, .ranks_per_pod = 1, .worker_pool_blocks = 4096},
                FaultExtent::kOneHost);
  start_fault({.kind = FaultKind::kKill, .target = "pod/0", .duration = 5s});
  simulation_->run_for(100ms);
  Clients clients;
  for (int index = 0; index < 30; ++index) clients.push_back(&start_request(250, 1, 600s));
  const TrafficResult result = wait_for_requests(clients);
  EXPECT_EQ(result.error_count, result.refused_count);
  EXPECT_GE(result.completed_count, 10);
  EXPECT_LT(result.max_ttft, 3500ms);
}

}  // namespace
}  // namespace kvhandoff::simulation
