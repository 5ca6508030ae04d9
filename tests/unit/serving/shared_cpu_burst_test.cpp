// A cold burst on a fleet whose devices share far fewer CPUs.
#include <gtest/gtest-spi.h>

#include "unit/serving/traffic_fixture.h"

namespace kvhandoff::simulation {
namespace {

using KnownIssue = TrafficFixture;

// Each worker admits by its own speed, which later admissions of the other workers reduce.
TEST_F(KnownIssue, ColdBurstOnSharedCpusFailsNoAcceptedRequest) {
  start_cluster(
      {.pod_count = 8,
       .ranks_per_pod = 4,
       .worker_count = 8,
       .model = {.kv_bytes_per_token = 8, .block_bytes = 512, .prefill_us_per_token = 100},
       .rank_pool_blocks = 1024,
       .worker_pool_blocks = 4096,
       .shared_cpu_count = 1},
      FaultExtent::kAnyNode);
  const TrafficResult result = wait_for_requests(
      send_traffic({2s, 5ms, {.token_count = 2000, .max_tokens = 4, .timeout = 4s}}));
  EXPECT_GT(result.completed_count, 0);
  EXPECT_EQ(result.error_count - result.refused_count, events_->count_events("finish", "failed"));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result.error_count, result.refused_count), "refused_count");
}

}  // namespace
}  // namespace kvhandoff::simulation
