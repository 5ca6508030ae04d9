// The network drops the packets of established API connections. All other connections work.
#include <gtest/gtest-spi.h>

#include "simulation/world/connection.h"
#include "unit/serving/cluster_fixture.h"

namespace kvhandoff::simulation {
namespace {

using agent::ApiProtocol;

class LostFlow : public ClusterFixture {
 protected:
  void lose_api_flows() {
    constexpr std::uint16_t kApiPort = 8100;
    for (const Member* worker : get_fleet().find_members("decode")) {
      for (const auto& [id, connection] : worker->process->get_node().connections) {
        connection->lose_flow(kApiPort);
      }
    }
  }

  void expect_continued_responses(const Topology& topology) {
    start_cluster(topology, FaultExtent::kAnyNode);
    std::vector<const Client*> clients;
    while (clients.size() < 6) {
      clients.push_back(&start_request({.max_tokens = 100, .is_streaming = !clients.empty()}));
    }
    ASSERT_TRUE(simulation_->run_until([&] { return clients.back()->has_output(); }, 2s));
    lose_api_flows();
    for (const Client* client : clients) {
      expect_completion(*client);
      EXPECT_LT(client->get_max_token_gap(), 1500ms * topology.worker_count + 1s);
    }
  }

  void expect_prompt_cancellation(ApiProtocol protocol) {
    start_cluster({.api_protocol = protocol}, FaultExtent::kAnyNode);
    Client& client = start_request(100, 10'000);
    ASSERT_TRUE(simulation_->run_until([&] { return client.has_output(); }, 2s));
    lose_api_flows();
    client.disconnect();
    simulation_->run_for(1s);
    const auto gauges = get_fleet().find_members("decode").front()->role->get_gauges();
    const auto open_requests = std::ranges::find(gauges, "open_requests", &serving::Gauge::name);
    ASSERT_NE(open_requests, gauges.end());
    EXPECT_EQ(open_requests->value, 0);
  }
};

TEST_F(LostFlow, ResponsesContinueOnTheOnlyWorker) {
  expect_continued_responses({.api_protocol = ApiProtocol::kMultiplexed});
}

TEST_F(LostFlow, ResponsesContinueIfEveryWorkerIsAffected) {
  expect_continued_responses(
      {.worker_count = 4, .api_protocol = ApiProtocol::kMultiplexed, .has_relay_threads = true});
}

TEST_F(LostFlow, ShortOutageDoesNotRestartAResponse) {
  start_cluster({.api_protocol = ApiProtocol::kMultiplexed}, FaultExtent::kAnyNode);
  const auto measure_response_time = [&](Duration outage_time) {
    const TimePoint start_time = get_time();
    const Client& client = start_request({.max_tokens = 400, .is_streaming = false});
    simulation_->run_for(2s);
    lose_api_flows();
    simulation_->run_for(outage_time);
    EXPECT_FALSE(client.has_ended());
    const Member& worker = *get_fleet().find_members("decode").front();
    for (const auto& [id, connection] : worker.process->get_node().connections) {
      connection->restore_flow();
    }
    expect_completion(client);
    return get_time() - start_time;
  };
  const Duration normal_time = measure_response_time({});
  EXPECT_LT(measure_response_time(3s), normal_time + 1s);
}

TEST_F(LostFlow, CancellationReachesAMultiplexedEngineThroughItsAgent) {
  expect_prompt_cancellation(ApiProtocol::kMultiplexed);
}

TEST_F(LostFlow, CancellationReachesAnHttpEngineThroughItsAgent) {
  expect_prompt_cancellation(ApiProtocol::kHttp);
}

using KnownIssueOfLostFlows = LostFlow;

// HTTP/1.1 has no ping, and a second attempt needs another instance.
TEST_F(KnownIssueOfLostFlows, HttpStreamDoesNotContinueOnTheOnlyWorker) {
  start_cluster({.api_protocol = ApiProtocol::kHttp}, FaultExtent::kAnyNode);
  Client& client = start_request(100, 100);
  ASSERT_TRUE(simulation_->run_until([&] { return client.has_output(); }, 2s));
  lose_api_flows();
  simulation_->run_for(20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(client.has_ended()), "has_ended");
  client.disconnect();
}

}  // namespace
}  // namespace kvhandoff::simulation
