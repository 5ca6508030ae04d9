// Which decode workers a gateway uses while they pause, hang, move or lose packets.
#include <fmt/format.h>

#include "unit/serving/traffic_fixture.h"

namespace kvhandoff::simulation {
namespace {

class WorkerRotation : public TrafficFixture {
 protected:
  std::size_t get_worker_count() { return get_gateway().get_decode_instance_count(); }
};

TEST_F(WorkerRotation, UnansweredDispatchMovesAlthoughOtherStreamsGetTokens) {
  start_cluster({.worker_count = 2}, FaultExtent::kAnyNode);
  Clients requests = send_requests(100ms, 10ms, 50, 300);
  simulation_->run_for(500ms);
  start_fault({.kind = FaultKind::kPartitionOutbound,
               .target = "gateway/0",
               .duration = 11s,
               .peer = "decode/0"});
  const TrafficResult result = wait_for_requests(send_requests(3s, 20ms, 40));
  EXPECT_EQ(result.error_count, 0);
  EXPECT_LT(result.max_ttft, 2s);
  EXPECT_EQ(wait_for_requests(requests).error_count, 0);
}

TEST_F(WorkerRotation, PausedIdleWorkersLeaveWithoutCostingARequest) {
  start_cluster({.worker_count = 48}, FaultExtent::kAnyNode);
  for (int index = 0; index < 44; ++index) {
    start_fault(
        {.kind = FaultKind::kPause, .target = fmt::format("decode/{}", index), .duration = 8s});
  }
  const Clients early_requests = send_requests(1600ms, 100ms, 20);
  EXPECT_EQ(get_worker_count(), 4);
  const TrafficResult result = wait_for_requests(send_requests(2s, 50ms, 20));
  EXPECT_EQ(result.error_count, 0);
  EXPECT_LT(result.max_ttft, 50ms);
  EXPECT_EQ(wait_for_requests(early_requests).error_count, 0);
}

TEST_F(WorkerRotation, WorkersThatPauseWhileAllTrackersAreDownReturn) {
  start_cluster({.worker_count = 3}, FaultExtent::kAnyNode);
  for (const char* target : {"tracker/0", "tracker/1", "tracker/2"}) {
    start_fault({.kind = FaultKind::kKill, .target = target, .duration = 60s});
  }
  simulation_->run_for(15s);
  for (const char* target : {"decode/0", "decode/1", "decode/2"}) {
    start_fault({.kind = FaultKind::kPause, .target = target, .duration = 700ms});
    EXPECT_EQ(wait_for_requests(send_requests(2s, 50ms, 60, 5)).error_count, 0) << target;
  }
  EXPECT_EQ(get_worker_count(), 3);
}

TEST_F(WorkerRotation, ResetsOfTwoTrackersFailNoRequestOfABurst) {
  start_cluster({.pod_count = 3, .ranks_per_pod = 1, .worker_pool_blocks = 4096},
                FaultExtent::kAnyNode);
  const Clients requests = send_requests(400ms, 250us, 10);
  for (const char* target : {"tracker/0", "tracker/1"}) {
    start_fault({.kind = FaultKind::kResetControl, .target = target, .duration = 1ms});
  }
  EXPECT_GT(wait_for_requests(requests).completed_count, 500);
  EXPECT_EQ(events_->count_events("finish", "failed"), 0);
}

TEST_F(WorkerRotation, PathThatDropsLargePacketsGetsNoFurtherRequests) {
  start_cluster({.worker_count = 2}, FaultExtent::kAnyNode);
  const Clients streams = send_requests(100ms, 10ms, 50, 300);
  start_fault({.kind = FaultKind::kMtuBlackHole,
               .target = "decode/0",
               .duration = 11s,
               .max_write_bytes = 1400});
  EXPECT_EQ(wait_for_requests(send_requests(2s, 200ms, 400)).error_count, 0);
  const TrafficResult result = wait_for_requests(send_requests(5s, 200ms, 400));
  EXPECT_EQ(result.error_count, 0);
  EXPECT_LT(result.max_ttft, 450ms);
  EXPECT_EQ(events_->count_events("worker_degraded"), 1);
  EXPECT_EQ(events_->count_events("worker_restored"), 0);
  EXPECT_EQ(wait_for_requests(streams).error_count, 0);
}

TEST_F(WorkerRotation, RequestsOfAWorkerWithHungComputeMove) {
  Topology topology{.worker_count = 2};
  // Steps that take no time do not use the device.
  topology.model.decode_step_us = 1;
  start_cluster(topology, FaultExtent::kAnyNode);
  const Clients streams = send_requests(200ms, 20ms, 50, 40);
  start_fault({.kind = FaultKind::kHangCompute, .target = "decode/0", .duration = 20s});
  const TrafficResult result = wait_for_requests(send_requests(4s, 50ms, 50, 5));
  EXPECT_EQ(result.error_count, 0);
  EXPECT_LT(result.max_ttft, 2s);
  EXPECT_EQ(wait_for_requests(streams).error_count, 0);
  EXPECT_EQ(get_worker_count(), 1);
}

TEST_F(WorkerRotation, WorkersServeAtNewAddressesAndUnderNewNames) {
  start_cluster({.worker_count = 2}, FaultExtent::kAnyNode);
  for (const RestartMode mode : {RestartMode::kMove, RestartMode::kReplace}) {
    for (const char* target : {"decode/0", "decode/1"}) {
      start_fault({.kind = FaultKind::kPowerLoss,
                   .target = target,
                   .duration = 300ms,
                   .restart_mode = mode});
      EXPECT_EQ(wait_for_requests(send_requests(2s, 50ms, 60, 5)).error_count, 0) << target;
      EXPECT_EQ(get_worker_count(), 2) << target;
    }
  }
}

TEST_F(WorkerRotation, WorkerWithAnotherModelGetsNoRequest) {
  start_cluster({}, FaultExtent::kAnyNode);
  start_fault(
      {.kind = FaultKind::kScaleUp, .target = "decode", .duration = 1s, .has_other_model = true});
  EXPECT_EQ(wait_for_requests(send_requests(3s, 30ms, 100, 5)).error_count, 0);
  EXPECT_EQ(get_worker_count(), 1);
  for (const LoggedEvent& event : events_->find_events("admit")) EXPECT_EQ(event.node, "decode/0");
}

}  // namespace
}  // namespace kvhandoff::simulation
