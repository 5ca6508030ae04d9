// The README's known issues of moved requests. Each test expects the one assertion that its bug
// fails.
#include <gtest/gtest-spi.h>

#include "unit/serving/traffic_fixture.h"

namespace kvhandoff::simulation {
namespace {

using KnownIssueOfMoves = TrafficFixture;

// `WaitingStream.OutlastsTheDefaultTimeoutWhileOthersResume` has this workload with one gateway.
TEST_F(KnownIssueOfMoves, QueuedStreamsOfManyGatewaysAreCut) {
  constexpr std::size_t kGatewayCount = 15;
  start_cluster({.pod_count = 1,
                 .ranks_per_pod = 1,
                 .worker_count = 2,
                 .gateway_count = kGatewayCount,
                 .worker_pool_blocks = 40},
                FaultExtent::kAnyNode);
  Clients streams;
  for (std::size_t index = 0; index < 40; ++index) {
    streams.push_back(&start_request(
        {.token_count = 1000, .max_tokens = 1000, .gateway_index = index % kGatewayCount}));
    simulation_->run_for(1100ms);
  }
  ASSERT_EQ(events_->count_events("first_token"), streams.size());
  start_fault({.kind = FaultKind::kKill, .target = "decode/0", .duration = 60s});
  simulation_->run_for(50s);
  const std::size_t error_count = wait_for_requests(streams).error_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error_count, 0), "error_count");
}

TEST_F(KnownIssueOfMoves, WaitingRequestCausesRefusalsOfSmallLongRequests) {
  start_cluster({.worker_count = 4, .decode_cache_tokens = 1000}, FaultExtent::kAnyNode);
  const Client& moved = start_request({.token_count = 600, .max_tokens = 100, .timeout = 60s});
  const std::string worker = wait_for_admission().node;
  for (int index = 0; index < 3; ++index) {
    start_request({.token_count = 100, .max_tokens = 400});
    wait_for_admission();
  }
  simulation_->run_for(1s);
  start_fault({.kind = FaultKind::kKill, .target = worker, .duration = 40s});
  simulation_->run_for(5s);
  const Client& client = start_request({.token_count = 20, .max_tokens = 100});
  wait_for_end(client);
  expect_completion(moved);
  const bool is_overloaded = client.get_error_kind() == ErrorKind::kOverloaded;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_overloaded), "is_overloaded");
}

}  // namespace
}  // namespace kvhandoff::simulation
