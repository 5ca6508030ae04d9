// Moved streams that wait for room on the remaining decode workers.
#include "unit/serving/traffic_fixture.h"

namespace kvhandoff::simulation {
namespace {

class WaitingStream : public TrafficFixture {
 protected:
  std::size_t count_events(std::string_view name, const Client& client) {
    return std::ranges::count(events_->find_events(name), client.get_request_id(),
                              [](const LoggedEvent& logged) { return logged.event.request_id; });
  }
};

TEST_F(WaitingStream, OutlastsTheDefaultTimeoutWhileOthersResume) {
  start_cluster({.pod_count = 1, .ranks_per_pod = 1, .worker_count = 2, .worker_pool_blocks = 40},
                FaultExtent::kAnyNode);
  Clients streams;
  for (int index = 0; index < 40; ++index) {
    const Client& client = start_request({.token_count = 1000, .max_tokens = 1000});
    streams.push_back(&client);
    simulation_->run_for(1100ms);
  }
  start_fault({.kind = FaultKind::kKill, .target = "decode/0", .duration = 60s});
  simulation_->run_for(50s);
  EXPECT_EQ(wait_for_requests(streams).error_count, 0);
}

TEST_F(WaitingStream, OutlastsTheDefaultTimeoutWhileThoseOfOtherGatewaysResume) {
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
  EXPECT_EQ(wait_for_requests(streams).error_count, 0);
}

TEST_F(WaitingStream, IsNotSentAgainToAWorkerWithoutRoom) {
  start_cluster({.worker_count = 2, .max_stream_count = 1}, FaultExtent::kAnyNode);
  const Client& moved = start_request({.token_count = 100, .max_tokens = 200});
  const std::string worker = wait_for_admission().node;
  const Client& running = start_request({.token_count = 100, .max_tokens = 160});
  simulation_->run_for(1s);
  start_fault({.kind = FaultKind::kKill, .target = worker, .duration = 20s});
  expect_completion(running);
  expect_completion(moved);
  EXPECT_EQ(count_events("enqueue", moved), 1);
  EXPECT_EQ(count_events("refuse", moved), 0);
}

TEST_F(WaitingStream, IsSentOnlyForAsManySlotsAsBecomeFree) {
  start_cluster({.worker_count = 2, .max_stream_count = 8}, FaultExtent::kAnyNode);
  Clients streams;
  for (int index = 0; index < 16; ++index) {
    streams.push_back(&start_request({.token_count = 100, .max_tokens = 160}));
    simulation_->run_for(200ms);
  }
  start_fault({.kind = FaultKind::kKill, .target = "decode/0", .duration = 20s});
  EXPECT_EQ(wait_for_requests(streams).error_count, 0);
  for (const Client* client : streams) {
    EXPECT_LE(count_events("enqueue", *client), 1);
    EXPECT_EQ(count_events("refuse", *client), 0);
  }
}

// Only one of the remaining workers can free enough, and short requests keep that one full.
TEST_F(WaitingStream, FindsTheOneOfManyWorkersThatFreesRoom) {
  constexpr std::size_t kWorkerCount = 24;
  start_cluster({.worker_count = kWorkerCount,
                 .model = {.kv_bytes_per_token = 8, .block_bytes = 512, .prefill_us_per_token = 50},
                 .worker_pool_blocks = 256,
                 .decode_cache_tokens = 2000},
                FaultExtent::kAnyNode);
  const Client& moved = start_request({.token_count = 1400, .max_tokens = 200});
  const std::string worker = wait_for_admission().node;
  for (std::size_t index = 2; index < kWorkerCount; ++index) {
    start_request({.token_count = 1500, .max_tokens = 450});
    wait_for_admission();
  }
  send_requests(2s, 20ms, 100, 80);
  start_fault({.kind = FaultKind::kKill, .target = worker, .duration = 30s});
  send_requests(17s, 20ms, 100, 80);
  expect_completion(moved);
  EXPECT_LT(moved.get_max_token_gap(), 5s);
}

TEST_F(WaitingStream, LetsShortRequestsPassWhileOlderStreamsHoldItsRoom) {
  start_cluster({.worker_count = 4, .decode_cache_tokens = 1000}, FaultExtent::kAnyNode);
  const Client& moved = start_request({.token_count = 600, .max_tokens = 100, .timeout = 60s});
  const std::string worker = wait_for_admission().node;
  for (int index = 0; index < 3; ++index) {
    start_request({.token_count = 100, .max_tokens = 400});
    wait_for_admission();
  }
  simulation_->run_for(1s);
  start_fault({.kind = FaultKind::kKill, .target = worker, .duration = 40s});
  EXPECT_EQ(wait_for_requests(send_requests(15s, 200ms, 20, 2)).error_count, 0);
  expect_completion(moved);
}

TEST_F(WaitingStream, CausesNoRefusalOfASmallLongRequest) {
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
  expect_completion(client);
  expect_completion(moved);
}

// Only the worker of the 8 s stream becomes free in time. It is the fullest, so it is asked last.
TEST_F(WaitingStream, KeepsItsRoomFromLongNewStreams) {
  start_cluster({.worker_count = 4, .decode_cache_tokens = 2000}, FaultExtent::kAnyNode);
  const Client& moved = start_request({.token_count = 1500, .max_tokens = 200});
  const std::string worker = wait_for_admission().node;
  for (int index = 0; index < 2; ++index) {
    start_request({.token_count = 100, .max_tokens = 900});
    wait_for_admission();
  }
  start_request({.token_count = 1000, .max_tokens = 160});
  simulation_->run_for(2s);
  start_fault({.kind = FaultKind::kKill, .target = worker, .duration = 50s});
  simulation_->run_for(4500ms);
  send_requests(1s, 200ms, 20, 700);
  expect_completion(moved);
  EXPECT_LT(moved.get_max_token_gap(), 9s);
}

}  // namespace
}  // namespace kvhandoff::simulation
