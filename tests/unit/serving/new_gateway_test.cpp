// Long prompts on a gateway that has no first token yet, and so uses few devices at once.
#include "unit/serving/traffic_fixture.h"

namespace kvhandoff::simulation {
namespace {

class NewGateway : public TrafficFixture {
 protected:
  Clients start_long_requests(std::optional<Duration> timeout) {
    start_cluster({.ranks_per_pod = 4,
                   .worker_count = 4,
                   .rank_pool_blocks = 1024,
                   .worker_pool_blocks = 1024});
    Clients clients;
    for (int index = 0; index < 3; ++index) clients.push_back(&start_request(4000, 1, timeout));
    simulation_->run_for(100ms);
    return clients;
  }
};

TEST_F(NewGateway, HoldsNoLongPromptWithoutAClientTimeout) {
  const Clients clients = start_long_requests(std::nullopt);
  const TrafficResult result = wait_for_requests(clients);
  EXPECT_EQ(result.completed_count, 3);
  EXPECT_LT(result.max_ttft, 5s);
}

TEST_F(NewGateway, HeldLongPromptDelaysNoShortOne) {
  const Clients clients = start_long_requests(20s);
  ASSERT_EQ(events_->count_events("admit"), 2);
  const TrafficResult result = wait_for_requests(send_requests(2s, 100ms, 50));
  EXPECT_EQ(result.error_count, 0);
  EXPECT_LT(result.max_ttft, 300ms);
  EXPECT_EQ(wait_for_requests(clients).completed_count, 3);
}

TEST_F(NewGateway, HoldsNoTurnForTheLengthOfItsCachedHistory) {
  start_cluster({.pod_count = 4,
                 .ranks_per_pod = 4,
                 .worker_count = 4,
                 .gateway_count = 2,
                 .rank_pool_blocks = 1024,
                 .worker_pool_blocks = 1024,
                 .prefix_cache_tokens = 100'000});
  expect_completion(start_request({.token_count = 8000, .shared_prefix_tokens = 8000}));
  Clients clients;
  for (int index = 0; index < 12; ++index) {
    clients.push_back(&start_request(
        {.token_count = 8100, .timeout = 30s, .gateway_index = 1, .shared_prefix_tokens = 8000}));
  }
  simulation_->run_for(50ms);
  EXPECT_GE(events_->count_events("dispatch"), 1 + clients.size());
  EXPECT_EQ(wait_for_requests(clients).completed_count, clients.size());
}

TEST_F(NewGateway, StartsLongPromptsOnAllDevicesBeforeTheirFirstTokens) {
  start_cluster({.pod_count = 4,
                 .ranks_per_pod = 4,
                 .worker_count = 16,
                 .rank_pool_blocks = 1024,
                 .worker_pool_blocks = 1024});
  Clients clients;
  for (int index = 0; index < 12; ++index) clients.push_back(&start_request(4000, 1, 14s));
  const TrafficResult result = wait_for_requests(clients);
  EXPECT_EQ(result.completed_count, 12);
  EXPECT_LT(result.extra_wait_p99, 1s);
}

}  // namespace
}  // namespace kvhandoff::simulation
