// Requests on a whole simulated cluster while its nodes fail.
#include "unit/serving/cluster_fixture.h"

namespace kvhandoff::simulation {
namespace {

using Failover = ClusterFixture;

struct PodFaultCase {
  FaultKind kind;
  std::string target;
  Duration max_fallback_delay;
};

void PrintTo(const PodFaultCase& fault_case, std::ostream* output) {
  *output << to_string(fault_case.kind);
}

class PodFault : public ClusterFixture, public ::testing::WithParamInterface<PodFaultCase> {};

TEST_P(PodFault, FourHundredTransfersFallBackAndComplete) {
  start_cluster({.pod_count = 1, .ranks_per_pod = 8, .worker_count = 8});
  // A gateway queues deeply on the ranks only after it has seen them work in parallel.
  for (int index = 0; index < 8; ++index) start_request(20);
  simulation_->run_for(100ms);
  // Each worker prefills two of them itself, because the ranks have long queues.
  std::vector<const Client*> clients(400 + 2UL * 8);
  for (const Client*& client : clients) client = &start_request(20);
  simulation_->run_for(10ms);
  ASSERT_EQ(events_->count_events("transfer_start") - events_->count_events("transfer_end"), 400);

  const TimePoint fault_time = get_time();
  start_fault({.kind = GetParam().kind, .target = GetParam().target, .duration = 3s});
  for (const Client* client : clients) {
    wait_for_end(*client);
    EXPECT_EQ(client->get_state(), Client::State::kCompleted);
  }
  const std::vector<LoggedEvent> fallbacks = events_->find_events("fallback");
  ASSERT_EQ(fallbacks.size(), clients.size());
  EXPECT_LT(fallbacks.back().time - fault_time, GetParam().max_fallback_delay);
}

INSTANTIATE_TEST_SUITE_P(, PodFault,
                         ::testing::Values(PodFaultCase{FaultKind::kKill, "pod/0", 5ms},
                                           PodFaultCase{FaultKind::kKillAndPauseSiblings,
                                                        "pod/0/rank/0", 5ms},
                                           PodFaultCase{FaultKind::kPowerLoss, "host/0", 600ms},
                                           PodFaultCase{FaultKind::kPause, "pod/0", 600ms},
                                           PodFaultCase{FaultKind::kPartition, "host/0", 600ms},
                                           PodFaultCase{FaultKind::kFreezeData, "pod/0", 600ms}));

TEST_F(Failover, HandoffOfOneSliceBehindATrickleFallsBackWithinTheStallBound) {
  start_cluster({.pod_count = 1, .ranks_per_pod = 1, .worker_count = 1});
  start_request(1000);
  simulation_->run_for(100ms);
  start_fault({.kind = FaultKind::kThrottleData,
               .target = "pod/0",
               .duration = 6s,
               .bytes_per_second = 200});
  simulation_->run_for(50ms);
  const Client& client = start_request(2);
  EXPECT_LT(wait_for_end(client), 3s);
  EXPECT_EQ(client.get_state(), Client::State::kCompleted);
}

TEST_F(Failover, StreamResumesOnAnotherWorkerAfterEveryKindOfLoss) {
  start_cluster({.worker_count = 2}, FaultExtent::kAnyNode);
  for (const FaultKind kind : {FaultKind::kKill, FaultKind::kPause, FaultKind::kPowerLoss,
                               FaultKind::kPartitionOutbound, FaultKind::kResetControl}) {
    const Client& client = start_request(100, 20);
    ASSERT_TRUE(simulation_->run_until([&] { return client.get_next_token_index() == 7; }, 2s));
    start_fault(
        {.kind = kind, .target = events_->find_events("admit").back().node, .duration = 800ms});
    EXPECT_LT(wait_for_end(client), 1500ms) << to_string(kind);
    EXPECT_EQ(client.get_state(), Client::State::kCompleted);
    simulation_->run_for(3s);
  }
  EXPECT_EQ(events_->count_events("first_token"), 10);
}

TEST_F(Failover, RequestFailsByItsDeadlineIfNoWorkerIsLeft) {
  start_cluster({}, FaultExtent::kAnyNode);
  const Client& client = start_request(100, 1, 2s);
  simulation_->run_for(50ms);
  start_fault({.kind = FaultKind::kKill, .target = "decode/0", .duration = 5s});
  EXPECT_LE(wait_for_end(client), 1950ms);
  EXPECT_EQ(client.get_error_kind(), ErrorKind::kFailed);
  const Client& refused = start_request(100);
  EXPECT_LT(wait_for_end(refused), 1ms);
  EXPECT_EQ(refused.get_error_kind(), ErrorKind::kNoDecodeWorker);
}

TEST_F(Failover, WithoutTrackersRequestsPrefillLocally) {
  start_cluster({}, FaultExtent::kAnyNode);
  for (const char* target : {"tracker/0", "tracker/1", "tracker/2"}) {
    start_fault({.kind = FaultKind::kKill, .target = target, .duration = 10s});
  }
  simulation_->run_for(5s);
  const Client& client = start_request(100);
  wait_for_end(client);
  EXPECT_EQ(client.get_state(), Client::State::kCompleted);
  EXPECT_FALSE(client.has_used_transfer());
}

TEST_F(Failover, RollingRestartCausesNoFallbackAndNoVerdict) {
  start_cluster({.pod_count = 3, .worker_count = 2});
  for (const char* target : {"pod/0", "pod/1", "pod/2", "decode/0", "decode/1"}) {
    start_fault({.kind = FaultKind::kDrain, .target = target, .duration = 1500ms});
    for (int index = 0; index < 50; ++index) {
      start_request(60, 5);
      simulation_->run_for(40ms);
    }
  }
  simulation_->run_for(1s);
  EXPECT_EQ(events_->count_events("finish", "completed"), 250);
  for (const char* name : {"fallback", "verdict", "worker_lost"}) {
    EXPECT_EQ(events_->count_events(name), 0) << name;
  }
}

TEST_F(Failover, GatewayFindsAWorkerThatLostPowerWhileDraining) {
  start_cluster({}, FaultExtent::kAnyNode);
  start_fault({.kind = FaultKind::kDrain, .target = "decode/0", .duration = 300ms});
  simulation_->run_for(100ms);
  start_fault({.kind = FaultKind::kPowerLoss, .target = "decode/0", .duration = 100ms});
  simulation_->run_for(200ms);
  simulation_->wait_until_healthy(2s);
}

}  // namespace
}  // namespace kvhandoff::simulation
