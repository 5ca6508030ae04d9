// Bursts on a fleet whose 40 devices share one CPU.
#include <gtest/gtest-spi.h>

#include "unit/serving/traffic_fixture.h"

namespace kvhandoff::simulation {
namespace {

class BurstOnSharedCpus : public TrafficFixture {
 protected:
  void start_fleet() {
    start_cluster(
        {.pod_count = 8,
         .ranks_per_pod = 4,
         .worker_count = 8,
         .model = {.kv_bytes_per_token = 8, .block_bytes = 512, .prefill_us_per_token = 100},
         .rank_pool_blocks = 1024,
         .worker_pool_blocks = 4096,
         .shared_cpu_count = 1},
        FaultExtent::kAnyNode);
  }
  /// Returns how many accepted requests failed.
  std::size_t send_burst(Duration timeout) {
    const TrafficResult result = wait_for_requests(
        send_traffic({2s, 5ms, {.token_count = 2000, .max_tokens = 4, .timeout = timeout}}));
    EXPECT_GT(result.completed_count, 0);
    EXPECT_EQ(result.error_count - result.refused_count, events_->count_events("finish", "failed"));
    return result.error_count - result.refused_count;
  }
};

using KnownIssueOfSharedCpus = BurstOnSharedCpus;

TEST_F(BurstOnSharedCpus, FailsNoAcceptedRequestFromAColdStart) {
  start_fleet();
  EXPECT_EQ(send_burst(4s), 0);
}

TEST_F(BurstOnSharedCpus, FailsNoAcceptedRequestWithAShortTimeoutFromAColdStart) {
  start_fleet();
  EXPECT_EQ(send_burst(2s), 0);
}

// Requests that were on time one by one raise the device limit, but do not show that devices run
// in parallel.
TEST_F(KnownIssueOfSharedCpus, BurstAfterLightLoadFailsAcceptedRequests) {
  start_fleet();
  for (int index = 0; index < 14; ++index) expect_completion(start_request(2000));
  const std::size_t failed_count = send_burst(4s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failed_count, 0), "failed_count");
}

}  // namespace
}  // namespace kvhandoff::simulation
