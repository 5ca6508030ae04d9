// A local prefill that cannot restart in time outlives the control connection of its worker.
#include "unit/serving/cluster_fixture.h"

namespace kvhandoff::simulation {
namespace {

class LostControlConnection : public ClusterFixture,
                              public testing::WithParamInterface<std::tuple<FaultKind, int>> {};

TEST_P(LostControlConnection, KeepsALocalPrefillThatCannotRestartInTime) {
  const auto [kind, duration_ms] = GetParam();
  start_cluster({.pod_count = 0, .worker_count = 2, .worker_pool_blocks = 512},
                FaultExtent::kAnyNode);
  Client& client = start_request({.token_count = 5000, .max_tokens = 5, .timeout = 9s});
  const std::string worker = wait_for_admission().node;
  simulation_->run_for(4500ms);
  start_fault({.kind = kind, .target = worker, .duration = duration_ms * 1ms, .peer = "gateway"});
  expect_completion(client);
  EXPECT_EQ(events_->find_events("first_token").at(0).node, worker);
  EXPECT_EQ(events_->count_events("first_token"), 1);
}

INSTANTIATE_TEST_SUITE_P(Faults, LostControlConnection,
                         testing::Combine(testing::Values(FaultKind::kPause, FaultKind::kPartition),
                                          testing::Values(1500, 2500, 3400)));

}  // namespace
}  // namespace kvhandoff::simulation
