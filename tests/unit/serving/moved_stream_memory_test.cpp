// A moved stream gets the memory and the stream slots that become free before new requests do.
#include "unit/serving/traffic_fixture.h"

namespace kvhandoff::simulation {
namespace {

class MovedStreamOnFullWorkers : public TrafficFixture {
 protected:
  /// Kills the worker of a long stream, while short requests of 2 s keep all workers full. The
  /// stream's gateway gets none of those.
  void check_move(Topology topology, Duration request_interval) {
    topology.gateway_count = 2;
    topology.model.prefill_us_per_token = 50;
    start_cluster(topology, FaultExtent::kAnyNode);
    const Client& client = start_request({.token_count = 1000, .max_tokens = 200});
    const std::string worker = wait_for_admission().node;
    const auto send_short_requests = [&](Duration duration) {
      for (Duration time{}; time < duration; time += request_interval) {
        start_request({.token_count = 20, .max_tokens = 40, .gateway_index = 1});
        simulation_->run_for(request_interval);
      }
    };
    send_short_requests(3s);
    start_fault({.kind = FaultKind::kKill, .target = worker, .duration = 10s});
    send_short_requests(2500ms);
    EXPECT_EQ(std::ranges::count(events_->find_events("admit"), client.get_request_id(),
                                 [](const LoggedEvent& logged) { return logged.event.request_id; }),
              2);
    expect_completion(client);
    simulation_->run_for(1s);
    expect_completion(start_request({.token_count = 1000, .max_tokens = 200}));
  }
};

TEST_F(MovedStreamOnFullWorkers, GetsMemoryBeforeNewRequests) {
  check_move({.worker_count = 2, .decode_cache_tokens = 1500}, 20ms);
}

TEST_F(MovedStreamOnFullWorkers, GetsMemoryInALargeFleet) {
  check_move({.worker_count = 16, .decode_cache_tokens = 1250}, 3ms);
}

TEST_F(MovedStreamOnFullWorkers, GetsAStreamSlotBeforeNewRequests) {
  check_move({.worker_count = 2, .max_stream_count = 1}, 2ms);
}

TEST_F(MovedStreamOnFullWorkers, LeavesSomeWorkersToNewRequests) {
  start_cluster({.worker_count = 5, .decode_cache_tokens = 1000}, FaultExtent::kAnyNode);
  Clients streams;
  for (int index = 0; index < 5; ++index) {
    streams.push_back(&start_request({.token_count = 450, .max_tokens = 150}));
    wait_for_admission();
  }
  simulation_->run_for(2s);
  start_fault({.kind = FaultKind::kKill, .target = "decode/0", .duration = 10s});
  simulation_->run_for(200ms);
  EXPECT_EQ(wait_for_requests(send_requests(2s, 100ms, 20)).error_count, 0);
  EXPECT_EQ(wait_for_requests(streams).error_count, 0);
}

TEST_F(MovedStreamOnFullWorkers, GetsAnotherWorkerIfTheFirstFreesNothing) {
  start_cluster({.worker_count = 3,
                 .model = {.kv_bytes_per_token = 8, .block_bytes = 512, .prefill_us_per_token = 50},
                 .worker_pool_blocks = 256,
                 .decode_cache_tokens = 2000},
                FaultExtent::kAnyNode);
  const Client& moved = start_request({.token_count = 1200, .max_tokens = 200});
  const std::string worker = wait_for_admission().node;
  const Client& lasting = start_request({.token_count = 100, .max_tokens = 900});
  wait_for_admission();
  send_requests(2s, 50ms, 100, 40);
  start_fault({.kind = FaultKind::kKill, .target = worker, .duration = 30s});
  send_requests(20s, 50ms, 100, 40);
  expect_completion(moved);
  EXPECT_LT(moved.get_max_token_gap(), 5s);
  expect_completion(lasting);
}

}  // namespace
}  // namespace kvhandoff::simulation
