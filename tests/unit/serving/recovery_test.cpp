// Recovery work is bounded, withholds no output, and still reaches every request.
#include "unit/serving/traffic_fixture.h"

namespace kvhandoff::simulation {
namespace {

class Recovery : public TrafficFixture {
 protected:
  /// Starts 400 streams of 30 s on 8 decode workers.
  Clients start_streams() {
    start_cluster(
        {.pod_count = 4,
         .ranks_per_pod = 4,
         .worker_count = 8,
         .model = {.kv_bytes_per_token = 8, .block_bytes = 512, .prefill_us_per_token = 100}},
        FaultExtent::kAnyNode);
    Clients clients = send_requests(2s, 5ms, 50, 600);
    simulation_->run_for(1s);
    return clients;
  }
  Duration wait_for_max_gap(const Clients& clients) {
    EXPECT_EQ(wait_for_requests(clients).error_count, 0);
    Duration gap{};
    for (const Client* client : clients) gap = std::max(gap, client->get_max_token_gap());
    return gap;
  }
};

TEST_F(Recovery, TwoPausesOfAWorkerCostOnlyTheirOwnLength) {
  start_cluster({.worker_count = 2}, FaultExtent::kAnyNode);
  const Client& client = start_request(3000, 200);
  const std::string worker = wait_for_admission().node;
  for (const Duration delay : {4s, 2s}) {
    simulation_->run_for(delay);
    start_fault({.kind = FaultKind::kPause, .target = worker, .duration = 600ms});
  }
  EXPECT_LT(wait_for_max_gap({&client}), 700ms);
  EXPECT_EQ(events_->count_events("hedge"), 2);
}

// The stream ends on its worker 5 s into the drain.
TEST_F(Recovery, StreamThatEndsLateInADrainDoesNotPause) {
  start_cluster({.worker_count = 2, .decode_drain_timeout = 6s}, FaultExtent::kAnyNode);
  const Client& client = start_request({.token_count = 3000, .max_tokens = 110});
  const std::string worker = wait_for_admission().node;
  simulation_->run_for(3500ms);
  ASSERT_TRUE(client.has_output());
  start_fault({.kind = FaultKind::kDrain, .target = worker, .duration = 6s});
  EXPECT_LT(wait_for_max_gap({&client}), 800ms);
}

TEST_F(Recovery, MovedStreamLeavesAWorkerThatDrainsDuringItsPrefill) {
  start_cluster({.worker_count = 3,
                 .rank_pool_blocks = 256,
                 .worker_pool_blocks = 256,
                 .decode_drain_timeout = 4s},
                FaultExtent::kAnyNode);
  const Client& client = start_request(5000, 200);
  const std::string first_worker = wait_for_admission().node;
  simulation_->run_for(6s);
  start_fault({.kind = FaultKind::kKill, .target = first_worker, .duration = 20s});
  start_fault({.kind = FaultKind::kDrain, .target = wait_for_admission().node, .duration = 4s});
  EXPECT_LT(wait_for_max_gap({&client}), 6s);
}

// Each pause ends before a second attempt could have computed its prompt.
TEST_F(Recovery, RepeatedPausesOfHalfTheWorkersWasteFewAttempts) {
  const Clients clients = start_streams();
  start_fault({.kind = FaultKind::kThrottleCompute,
               .target = "pod,decode",
               .duration = 10s,
               .compute_slowdown = 30});
  for (int index = 0; index < 10; ++index) {
    start_fault({.kind = FaultKind::kPause,
                 .target = "decode/0,decode/1,decode/2,decode/3",
                 .duration = 550ms});
    simulation_->run_for(1s);
  }
  wait_for_max_gap(clients);
  const std::size_t moved_count = events_->count_events("first_token") - clients.size();
  EXPECT_GT(events_->count_events("hedge"), 50);
  // The capacity, 10 s of the constant rate, and a tenth of the moves.
  EXPECT_LE(events_->count_events("hedge") - moved_count, 75 + 20 + moved_count / 10);
}

TEST_F(Recovery, StreamsOfOneSilentWorkerMoveAtOnce) {
  const Clients clients = start_streams();
  start_fault({.kind = FaultKind::kPartition, .target = "decode/0", .duration = 10s});
  EXPECT_LT(wait_for_max_gap(clients), 750ms);
}

TEST_F(Recovery, HalfOfTheWorkersFailOverAlthoughTheyAreOnlySilent) {
  const Clients clients = start_streams();
  start_fault({.kind = FaultKind::kPartition,
               .target = "decode/0,decode/1,decode/2,decode/3",
               .duration = 10s});
  EXPECT_LT(wait_for_max_gap(clients), 1500ms);
}

// The remaining workers are full, so no second attempt returns its token.
TEST_F(Recovery, StreamThatWaitsForTheBudgetEndsByItsDeadline) {
  start_cluster({.pod_count = 4, .ranks_per_pod = 4, .worker_count = 10, .max_stream_count = 20},
                FaultExtent::kAnyNode);
  const Clients clients =
      send_traffic({2s, 10ms, {.token_count = 10, .max_tokens = 200, .timeout = 14s}});
  start_fault({.kind = FaultKind::kPause,
               .target = "decode/0,decode/1,decode/2,decode/3,decode/4,decode/5,decode/6,decode/7",
               .duration = 25s});
  EXPECT_GT(wait_for_requests(clients).error_count, 100);
  for (const Client* client : clients) {
    if (client->get_state() == Client::State::kCompleted) continue;
    EXPECT_LE(client->get_end_time() - client->get_start_time(), 14s) << client->get_request_id();
  }
}

TEST_F(Recovery, LocalPrefillDoesNotReturnToThePodThatHasJustFailed) {
  start_cluster({.pod_count = 1,
                 .ranks_per_pod = 4,
                 .worker_count = 2,
                 .rank_pool_blocks = 256,
                 .worker_pool_blocks = 256,
                 .is_striped = true});
  expect_completion(start_request(1000));
  const Client& client = start_request(8000);
  simulation_->run_for(200ms);
  start_fault({.kind = FaultKind::kFreezeData, .target = "pod/0/rank/1", .duration = 10s});
  expect_completion(client);
  EXPECT_EQ(events_->count_events("hedge"), 0);
}

// The pods drop their offers after 4 s. Local prefill of all prompts would take over 25 s.
TEST_F(Recovery, BacklogOfLocalPrefillsReturnsToThePodsAfterAPauseOfTheGateway) {
  start_cluster({.pod_count = 8,
                 .ranks_per_pod = 1,
                 .worker_count = 2,
                 .rank_pool_blocks = 256,
                 .worker_pool_blocks = 2048},
                FaultExtent::kAnyNode);
  for (int index = 0; index < 8; ++index) expect_completion(start_request(100));
  const Clients clients = send_traffic({400ms, 50ms, {.token_count = 8000, .timeout = 55s}});
  start_fault({.kind = FaultKind::kPause, .target = "gateway/0", .duration = 7s});
  const TrafficResult result = wait_for_requests(clients);
  EXPECT_EQ(result.error_count, 0);
  EXPECT_EQ(result.fallback_count, clients.size());
  EXPECT_LT(result.max_ttft, 18s);
}

// Two of the three prompts share a worker, whose reserve covers the loss of one host. Their second
// attempts leave no time for a further fallback, so the worker declines them.
TEST_F(Recovery, LongPromptsFinishInTimeAfterSeveralHostsFailAtOnce) {
  start_cluster({.pod_count = 6,
                 .ranks_per_pod = 1,
                 .worker_count = 2,
                 .rank_pool_blocks = 256,
                 .worker_pool_blocks = 2048},
                FaultExtent::kAnyNode);
  for (int index = 0; index < 12; ++index) expect_completion(start_request(100));
  const Clients clients = send_traffic({150ms, 50ms, {.token_count = 10'000, .timeout = 28s}});
  simulation_->run_for(9s);
  for (const LoggedEvent& start : events_->find_events("prefill_start")) {
    if (start.time < clients.front()->get_start_time()) continue;
    start_fault({.kind = FaultKind::kKill, .target = start.node, .duration = 20s});
  }
  EXPECT_EQ(wait_for_requests(clients).completed_count, 3);
  EXPECT_EQ(events_->count_events("hedge", "backlogged"), 1);
}

}  // namespace
}  // namespace kvhandoff::simulation
