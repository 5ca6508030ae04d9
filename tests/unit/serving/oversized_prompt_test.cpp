// A prompt that fits no decode worker, while one of them is lost.
#include "unit/serving/cluster_fixture.h"

namespace kvhandoff::simulation {
namespace {

class OversizedPrompt : public ClusterFixture, public testing::WithParamInterface<FaultKind> {};

TEST_P(OversizedPrompt, Gets413AfterTheLossOfAWorkerOfTheSameSize) {
  start_cluster({.worker_count = 3, .worker_pool_blocks = 1}, FaultExtent::kAnyNode);
  start_fault({.kind = GetParam(), .target = "decode/2", .duration = 5s});
  simulation_->run_for(2s);
  const Client& client = start_request(65);
  wait_for_end(client);
  EXPECT_EQ(client.get_error_kind(), ErrorKind::kPromptTooLarge);
  EXPECT_EQ(events_->count_events("dispatch"), 1);
}

INSTANTIATE_TEST_SUITE_P(Fault, OversizedPrompt,
                         testing::Values(FaultKind::kKill, FaultKind::kPowerLoss));

}  // namespace
}  // namespace kvhandoff::simulation
