// An accepted request finishes if some path can finish it, and only overload is refused.
#include "unit/serving/traffic_fixture.h"

namespace kvhandoff::simulation {
namespace {

using AcceptedRequest = TrafficFixture;

TEST_F(AcceptedRequest, IsNotStarvedByShortLocalPrefills) {
  start_cluster({.pod_count = 1, .ranks_per_pod = 1, .worker_pool_blocks = 4096},
                FaultExtent::kAnyNode);
  start_fault({.kind = FaultKind::kKill, .target = "pod/0", .duration = 25s});
  simulation_->run_for(100ms);
  const Client& client = start_request(5000, 1, 20s);
  // These need 150% of the device.
  const TrafficResult result = wait_for_requests(
      send_traffic({21s, 10ms, {.token_count = 15, .max_tokens = 1, .timeout = 1s}}));
  expect_completion(client);
  EXPECT_EQ(result.error_count, result.refused_count);
  EXPECT_GT(result.completed_count, 500);
}

TEST_F(AcceptedRequest, MovesByAHandoffIfLocalPrefillWouldBeTooLate) {
  Topology topology{
      .ranks_per_pod = 4, .worker_count = 2, .rank_pool_blocks = 512, .worker_pool_blocks = 512};
  topology.is_striped = true;
  start_cluster(topology, FaultExtent::kAnyNode);
  // The handoff takes 1 s, and local prefill 4 s.
  const Client& client = start_request(4000, 1, 13s);
  const std::string worker = wait_for_admission().node;
  simulation_->run_for(500ms);
  start_fault({.kind = FaultKind::kPause,
               .target = worker == "decode/0" ? "decode/1" : "decode/0",
               .duration = 9500ms});
  start_fault({.kind = FaultKind::kKill, .target = worker, .duration = 15s});
  expect_completion(client);
  EXPECT_TRUE(client.has_used_transfer());
}

class DrainingWorker : public TrafficFixture, public ::testing::WithParamInterface<std::size_t> {};

// The first stream moves to the other worker, and takes one of its slots.
TEST_P(DrainingWorker, GetsNoRequestWhileAnotherIsOnlyFull) {
  const std::size_t free_slot_count = GetParam();
  start_cluster({.worker_count = 2, .max_stream_count = free_slot_count + 1},
                FaultExtent::kAnyNode);
  const Client& first = start_request(10, 100);
  const std::string worker = wait_for_admission().node;
  start_fault({.kind = FaultKind::kDrain, .target = worker, .duration = 20s});
  simulation_->run_for(200ms);
  const TrafficResult result = wait_for_requests(send_requests(400ms, 100ms, 10, 100));
  expect_completion(first);
  EXPECT_EQ(result.completed_count, free_slot_count);
  EXPECT_EQ(result.refused_count, 4 - free_slot_count);
  EXPECT_EQ(std::ranges::count(events_->find_events("admit"), worker, &LoggedEvent::node), 1);
}

INSTANTIATE_TEST_SUITE_P(FreeSlots, DrainingWorker, ::testing::Values(1, 2));

class HotPrefix : public TrafficFixture {
 protected:
  /// Returns a request whose prefix one of three ranks has cached.
  RequestOptions start_cluster_with_prefix() {
    start_cluster(
        {.pod_count = 3,
         .ranks_per_pod = 1,
         .worker_count = 4,
         .model = {.kv_bytes_per_token = 8, .block_bytes = 512, .prefill_us_per_token = 500},
         .rank_pool_blocks = 4096,
         .worker_pool_blocks = 4096,
         .prefix_cache_tokens = 100'000},
        FaultExtent::kNone);
    // The prefix takes 2 s, and the rest 250 ms. That is half of what the three ranks can prefill.
    RequestOptions request{.token_count = 4500, .timeout = 60s, .shared_prefix_tokens = 4000};
    expect_completion(start_request(request));
    return request;
  }
};

TEST_F(HotPrefix, GetsNoRequestRefusedWhileItSpreads) {
  const RequestOptions request = start_cluster_with_prefix();
  EXPECT_EQ(wait_for_requests(send_traffic({10s, 167ms, request})).error_count, 0);
}

TEST_F(HotPrefix, SpreadsBeforeItsQueueGetsARequestRefused) {
  const RequestOptions request = start_cluster_with_prefix();
  // All ranks have a queue while two of them compute the prefix.
  const Clients first_clients = send_traffic({10s, 167ms, request});
  EXPECT_EQ(wait_for_requests(send_traffic({20s, 167ms, request})).error_count, 0);
  EXPECT_LT(wait_for_requests(first_clients).error_count, 10);
}

}  // namespace
}  // namespace kvhandoff::simulation
