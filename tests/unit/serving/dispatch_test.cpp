// Requests on a whole simulated cluster without faults.
#include <set>

#include "unit/serving/cluster_fixture.h"

namespace kvhandoff::simulation {
namespace {

using Dispatch = ClusterFixture;

TEST_F(Dispatch, FirstTokenFollowsPrefillAndTheRestKeepTheStepInterval) {
  start_cluster({});
  const TimePoint start_time = get_time();
  const Client& client = start_request(200, 11);
  wait_for_end(client);
  EXPECT_TRUE(client.has_used_transfer());
  EXPECT_LT(client.get_first_token_time() - start_time, 205ms);
  EXPECT_LE(get_time() - client.get_first_token_time(), 10 * model::kDecodeStepInterval);
}

TEST_F(Dispatch, StripingDividesThePrefillTime) {
  start_cluster({.ranks_per_pod = 4, .is_striped = true});
  EXPECT_LT(wait_for_end(start_request(1024)), 265ms);
  EXPECT_EQ(events_->count_events("offer"), 4);
  wait_for_end(start_request(1));
  EXPECT_EQ(events_->count_events("offer"), 5) << "one block needs one rank";
}

TEST_F(Dispatch, RankKeepsItsWorkerOnEveryGatewayUntilThatWorkerIsBusy) {
  start_cluster({.pod_count = 1, .ranks_per_pod = 1, .worker_count = 12, .gateway_count = 2});
  const auto count_used_workers = [&] {
    std::set<std::string> workers;
    for (const LoggedEvent& event : events_->find_events("admit")) workers.insert(event.node);
    return workers.size();
  };
  for (std::size_t index = 0; index < 10; ++index) {
    wait_for_end(start_request(10, 1, std::nullopt, index % 2));
  }
  EXPECT_EQ(count_used_workers(), 1);
  for (int index = 0; index < 12; ++index) start_request(50);
  simulation_->run_for(1s);
  EXPECT_EQ(count_used_workers(), 12);
}

TEST_F(Dispatch, RequestThatCouldNeverFitIsRejectedAtOnce) {
  start_cluster({.worker_pool_blocks = 1});
  const Client& too_large = start_request(65);
  const Client& too_short = start_request(64, 100, 1s);
  const Client& largest = start_request(64);
  simulation_->run_for(1ms);
  EXPECT_EQ(too_large.get_error_kind(), ErrorKind::kPromptTooLarge);
  EXPECT_EQ(too_short.get_error_kind(), ErrorKind::kTimeoutTooShort);
  expect_completion(largest);
}

TEST_F(Dispatch, PromptTooLargeForTheRanksPrefillsLocally) {
  start_cluster({.rank_pool_blocks = 1});
  wait_for_end(start_request(65));
  EXPECT_EQ(events_->count_events("fallback", "prefill_refused"), 1);
}

TEST_F(Dispatch, TightDeadlineSkipsTheHandoff) {
  start_cluster({});
  EXPECT_LT(wait_for_end(start_request(200, 1, 400ms)), 400ms);
  EXPECT_EQ(events_->count_events("first_token", "local_prefill"), 1);
}

TEST_F(Dispatch, DefaultDeadlineFitsAPrefillOfAnyLength) {
  start_cluster({.worker_pool_blocks = 1024});
  const Client& client = start_request(50'000);
  wait_for_end(client);
  EXPECT_EQ(client.get_state(), Client::State::kCompleted);
}

TEST_F(Dispatch, CancellationStopsTheRank) {
  start_cluster({.pod_count = 1, .ranks_per_pod = 1});
  Client& cancelled = start_request(3000);
  simulation_->run_for(100ms);
  cancelled.disconnect();
  EXPECT_LT(wait_for_end(start_request(100)), 130ms);
  EXPECT_EQ(events_->count_events("decode_end", "cancelled"), 1);
}

TEST_F(Dispatch, OverloadIsRefusedAtOnceAndTheRestMeetTheirDeadlines) {
  start_cluster({.worker_count = 2, .worker_pool_blocks = 1024});
  for (int index = 0; index < 200; ++index) start_request(200, 5, 3s);
  simulation_->run_for(20ms);
  const std::size_t refused_count = events_->count_events("finish", "refused");
  EXPECT_GT(refused_count, 100);
  EXPECT_LT(refused_count, 190);
  simulation_->run_for(3s);
  EXPECT_EQ(events_->count_events("finish", "completed"), 200 - refused_count);
}

TEST_F(Dispatch, GatewaysThatBookTheSameRanksAtOnceFailNoAcceptedRequest) {
  start_cluster({.pod_count = 8,
                 .ranks_per_pod = 1,
                 .worker_count = 8,
                 .gateway_count = 16,
                 .worker_pool_blocks = 4096});
  for (std::size_t index = 0; index < 400; ++index) start_request(200, 1, 3s, index % 16);
  simulation_->run_for(3s);
  EXPECT_EQ(events_->count_events("finish", "failed"), 0);
  EXPECT_GT(events_->count_events("finish", "completed"), 40);
}

}  // namespace
}  // namespace kvhandoff::simulation
