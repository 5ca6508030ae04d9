// Races between the API and the control connections, and reused addresses.
#include "unit/serving/traffic_fixture.h"

namespace kvhandoff::simulation {
namespace {

using Race = TrafficFixture;

TEST_F(Race, RequestThatArrivesAfterItsCancellationGetsNoOffer) {
  start_cluster({.pod_count = 1, .ranks_per_pod = 1, .has_api_servers = true});
  Member& rank = *get_fleet().find_members("pod/0").front();
  http::Request delayed_request;
  rank.api_server->on_request = [&](const http::Request& request) {
    delayed_request = request;
    return http::Response{.status = 503};
  };
  expect_completion(start_request(10));
  rank.api_server->on_request = nullptr;
  const Address api_address = Address::parse(delayed_request.find_header("Host").value());
  const auto exchange =
      http::create_client(simulation_->get_world().start_process("proxy"), api_address)
          ->start_exchange(delayed_request, [] {});
  simulation_->run_for(100ms);
  EXPECT_EQ(rank.api_server->get_open_request_count(), 1);
  EXPECT_EQ(events_->count_events("offer"), 0);
}

TEST_F(Race, RequestsReturnToTheOnlyWorkerAfterItHasLostPower) {
  start_cluster({}, FaultExtent::kAnyNode);
  const Clients clients{&start_request({.max_tokens = 20}),
                        &start_request({.max_tokens = 20, .is_streaming = false})};
  simulation_->run_for(300ms);
  start_fault({.kind = FaultKind::kPowerLoss, .target = "decode/0", .duration = 100ms});
  const TrafficResult result = wait_for_requests(clients);
  EXPECT_EQ(result.error_count, 0);
  EXPECT_LT(result.max_response_time, 400ms + 2s + 1100ms);
}

TEST_F(Race, GatewayThatLosesPowerHoldsNoOfferForLong) {
  start_cluster({}, FaultExtent::kAnyNode);
  start_request(100);
  ASSERT_TRUE(simulation_->run_until([&] { return events_->count_events("offer") > 0; }, 1s));
  start_fault({.kind = FaultKind::kPowerLoss, .target = "gateway/0", .duration = 7s});
  simulation_->run_for(6s);
  EXPECT_EQ(events_->count_events("release", "unread"), 1);
}

TEST_F(Race, PodServesAtTheAddressesOfADeadPod) {
  start_cluster({.ranks_per_pod = 4}, FaultExtent::kAnyNode);
  start_fault({.kind = FaultKind::kPowerLoss,
               .target = "pod",
               .duration = 50ms,
               .restart_mode = RestartMode::kReplace});
  simulation_->run_for(4s);
  EXPECT_EQ(get_gateway().get_prefill_instance_count(), 8);
}

TEST_F(Race, LoadThatCompletesDuringItsRescueGivesOneCorrectResponse) {
  start_cluster({.ranks_per_pod = 1}, FaultExtent::kAnyNode, {.max_task_delay = 2ms});
  // The gateway gives up on the silent agent at about the time at which the load ends. The
  // race lasts a few ms and task delays are random, so one sweep of the prompt lengths can miss it.
  for (int round = 0; round < 6 * 150; ++round) {
    const Client& client = start_request(200 + round % 150);
    const std::string pod = wait_for_admission().event.domain.pod;
    start_fault({.kind = FaultKind::kBlockRpcPort, .target = pod, .duration = 400ms});
    expect_completion(client);
    simulation_->run_for(1s - (get_time() - client.get_start_time()));
  }
  const std::size_t used_count = events_->count_events("first_token", "transfer");
  EXPECT_GT(events_->count_events("transfer_end"), used_count) << "the race never occurred";
}

}  // namespace
}  // namespace kvhandoff::simulation
