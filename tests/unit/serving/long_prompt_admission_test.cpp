// Long prompts are not refused while the fleet has the capacity for them.
#include <gtest/gtest-spi.h>

#include "unit/serving/traffic_fixture.h"

namespace kvhandoff::simulation {
namespace {

using LongPrompts = TrafficFixture;

// With a limit of 3 s on the wait, 17% of these requests are refused.
TEST_F(LongPrompts, AreRarelyRefusedBelowTheCapacityOfTwoRanks) {
  start_cluster({.ranks_per_pod = 1,
                 .worker_count = 2,
                 .model = {.kv_bytes_per_token = 2,
                           .block_bytes = 512,
                           .prefill_us_per_token = 1000,
                           .prefill_step_tokens = 200},
                 .rank_pool_blocks = 4096,
                 .worker_pool_blocks = 4096});
  const Clients clients = send_traffic({750s, 5s, {.token_count = 6000}, /*is_random=*/true});
  simulation_->run_for(2min);
  const TrafficResult result = wait_for_requests(clients);
  EXPECT_LE(result.refused_count, clients.size() / 10);
  EXPECT_EQ(result.error_count, result.refused_count);
}

class SharedContext : public TrafficFixture {
 protected:
  /// Starts 12 requests whose common prefix takes 3 s of prefill.
  std::vector<Client*> start_parallel_requests() {
    start_cluster({.pod_count = 1,
                   .ranks_per_pod = 1,
                   .rank_pool_blocks = 1024,
                   .worker_pool_blocks = 1024,
                   .prefix_cache_tokens = 100'000});
    std::vector<Client*> clients(12);
    for (Client*& client : clients) {
      client = &start_request({.token_count = 3040, .shared_prefix_tokens = 3000});
    }
    return clients;
  }
};

TEST_F(SharedContext, ParallelRequestsWaitForItInsteadOfBeingRefused) {
  const std::vector<Client*> clients = start_parallel_requests();
  const TrafficResult result = wait_for_requests({clients.begin(), clients.end()});
  EXPECT_EQ(result.completed_count, clients.size());
  EXPECT_LT(result.max_ttft, 8s);
}

TEST_F(SharedContext, WaitEndsWithTheRequestsThatComputeIt) {
  const std::vector<Client*> clients = start_parallel_requests();
  simulation_->run_for(500ms);
  for (const LoggedEvent& admission : events_->find_events("admit")) {
    (*std::ranges::find(clients, admission.event.request_id, &Client::get_request_id))
        ->disconnect();
  }
  const TrafficResult result = wait_for_requests({clients.begin(), clients.end()});
  EXPECT_GE(result.completed_count, 1);
  EXPECT_LT(result.max_response_time, 8s);
}

TEST_F(SharedContext, ParallelRequestsAtSeveralGatewaysAreNotRefused) {
  start_cluster({.pod_count = 3,
                 .worker_count = 3,
                 .gateway_count = 4,
                 .rank_pool_blocks = 1024,
                 .worker_pool_blocks = 1024,
                 .prefix_cache_tokens = 100'000});
  for (std::size_t index = 0; index < 12; ++index) {
    expect_completion(start_request({.gateway_index = index % 4}));
  }
  Clients clients;
  for (model::Token context = 1000; context < 1008; ++context) {
    for (std::size_t index = 0; index < 8; ++index) {
      std::vector<model::Token> prompt(2940, index);
      std::fill_n(prompt.begin(), 2900, context);
      clients.push_back(&simulation_->start_request(
          {.request_id = "parallel-" + std::to_string(clients.size()), .prompt = prompt},
          index % 4));
      simulation_->run_for(200us);
    }
    simulation_->run_for(10s);
  }
  const TrafficResult result = wait_for_requests(clients);
  EXPECT_EQ(result.completed_count, clients.size());
  EXPECT_LT(result.max_ttft, 4s);
}

using KnownIssueOfSharedContexts = SharedContext;

// A gateway lets a request wait only for a prefix that one of its own requests computes.
TEST_F(KnownIssueOfSharedContexts, RequestIsRefusedWhileAnotherGatewayComputesItsContext) {
  start_cluster({.pod_count = 1,
                 .ranks_per_pod = 1,
                 .gateway_count = 2,
                 .rank_pool_blocks = 1024,
                 .worker_pool_blocks = 1024,
                 .prefix_cache_tokens = 100'000});
  for (std::size_t index = 0; index < 12; ++index) {
    expect_completion(start_request({.gateway_index = index % 2}));
  }
  const auto count_refusals = [this](model::Token context, std::size_t gateway_count) {
    Clients clients;
    for (std::size_t index = 0; index < 8; ++index) {
      std::vector<model::Token> prompt(5040, index);
      std::fill_n(prompt.begin(), 5000, context);
      clients.push_back(&simulation_->start_request(
          {.request_id = std::to_string(context + index), .prompt = prompt},
          index == 0 ? 0 : gateway_count - 1));
      simulation_->run_for(200us);
    }
    return wait_for_requests(clients).refused_count;
  };
  ASSERT_EQ(count_refusals(1000, /*gateway_count=*/1), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_refusals(2000, /*gateway_count=*/2), 0), "refusals");
}

class LargeRequest : public TrafficFixture {
 protected:
  /// Short requests hold about a third of each worker's cache at all times.
  Clients send_short_requests(Duration duration) {
    return send_requests(duration, 500ms / get_fleet().get_topology().worker_count, 100, 40);
  }
  void start_loaded_cluster(std::size_t worker_count) {
    start_cluster({.ranks_per_pod = 4,
                   .worker_count = worker_count,
                   .rank_pool_blocks = 256,
                   .worker_pool_blocks = 256,
                   .decode_cache_tokens = 1700},
                  FaultExtent::kAnyNode);
    send_short_requests(5s);
  }
};

TEST_F(LargeRequest, GetsRoomBesideASteadyLoadOfShortOnes) {
  start_loaded_cluster(1);
  const Client& large = start_request(1400);
  send_short_requests(8s);
  EXPECT_EQ(large.get_state(), Client::State::kCompleted);
  EXPECT_EQ(wait_for_requests(send_short_requests(3s)).error_count, 0);
}

TEST_F(LargeRequest, WaitsOnOneWorkerWhileTheOthersServeTheShortOnes) {
  start_loaded_cluster(4);
  const Client& large = start_request(1500);
  EXPECT_EQ(wait_for_requests(send_short_requests(8s)).error_count, 0);
  EXPECT_EQ(large.get_state(), Client::State::kCompleted);
  EXPECT_EQ(events_->count_events("enqueue"), 1);
}

TEST_F(LargeRequest, IsRefusedAtOnceIfTheRoomWouldComeTooLate) {
  start_loaded_cluster(1);
  const Client& large = start_request(1500, 1, 2500ms);
  EXPECT_LT(wait_for_end(large), 50ms);
  EXPECT_EQ(large.get_error_kind(), ErrorKind::kOverloaded);
}

}  // namespace
}  // namespace kvhandoff::simulation
