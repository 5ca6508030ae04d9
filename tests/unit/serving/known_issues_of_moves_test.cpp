// Tests of docs/known-issues.md for moved requests. Each expects its bug to fail one assertion.
#include <gtest/gtest-spi.h>

#include "unit/serving/cluster_fixture.h"

namespace kvhandoff::simulation {
namespace {

using KnownIssueOfMoves = ClusterFixture;

// Both responses take 4 s, and lose their worker after 3 s.
TEST_F(KnownIssueOfMoves, ResponseThatIsNoStreamRestartsAndMissesItsDeadline) {
  start_cluster({.worker_count = 2}, FaultExtent::kAnyNode);
  const auto complete_after_kill = [this](bool is_streaming) {
    const Client& client =
        start_request({.max_tokens = 80, .timeout = 6s, .is_streaming = is_streaming});
    const std::string worker = wait_for_admission().node;
    simulation_->run_for(3s);
    start_fault({.kind = FaultKind::kKill, .target = worker, .duration = 1s});
    const Duration time = wait_for_end(client);
    simulation_->run_for(5s);
    return client.get_state() == Client::State::kCompleted && time < 3s;
  };
  ASSERT_TRUE(complete_after_kill(/*is_streaming=*/true));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(complete_after_kill(/*is_streaming=*/false)), "after_kill");
}

// The other worker has room 3 s after the kill, and the prefill takes 2 s.
TEST_F(KnownIssueOfMoves, QueuedRequestStartsItsPrefillOnlyOnceItHasRoom) {
  start_cluster({.worker_count = 2, .max_stream_count = 1}, FaultExtent::kAnyNode);
  const Client& moved = start_request({.token_count = 2000, .max_tokens = 100});
  const std::string worker = wait_for_admission().node;
  simulation_->run_for(2500ms);
  start_request({.token_count = 1, .max_tokens = 60});
  wait_for_admission();
  start_fault({.kind = FaultKind::kKill, .target = worker, .duration = 10s});
  expect_completion(moved);
  ASSERT_EQ(events_->count_events("enqueue"), 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(moved.get_max_token_gap(), 4s), "token_gap");
}

// A second attempt needs another decode worker. The pods drop their offers after 4 s.
TEST_F(KnownIssueOfMoves, LocalBacklogOfAnOnlyWorkerDoesNotReturnToThePods) {
  start_cluster(
      {.pod_count = 4, .ranks_per_pod = 1, .rank_pool_blocks = 256, .worker_pool_blocks = 2048},
      FaultExtent::kAnyNode);
  for (int index = 0; index < 4; ++index) expect_completion(start_request(100));
  std::vector<const Client*> clients(4);
  for (const Client*& client : clients)
    client = &start_request({.token_count = 8000, .timeout = 90s});
  simulation_->run_for(400ms);
  start_fault({.kind = FaultKind::kPause, .target = "gateway/0", .duration = 7s});
  Duration total_time{};
  for (const Client* client : clients) total_time += expect_completion(*client);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(total_time, 18s), "total_time");
}

}  // namespace
}  // namespace kvhandoff::simulation
