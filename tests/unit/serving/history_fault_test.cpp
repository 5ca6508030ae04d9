// Conversations whose prefill instances or sources have a fault.
#include <gmock/gmock.h>

#include "unit/serving/cluster_fixture.h"

namespace kvhandoff::simulation {
namespace {

class HistoryFault : public ClusterFixture {
 protected:
  /// Afterwards only pod/0 caches the first 2,000 tokens of the conversations below `count`.
  void start_fleet(Topology topology, model::Token count) {
    topology.ranks_per_pod = 1;
    topology.rank_pool_blocks = topology.worker_pool_blocks = 1024;
    topology.prefix_cache_tokens = 1'000'000;
    start_cluster(topology, FaultExtent::kAnyNode);
    const Duration warm_up_time = 2500ms * count;
    const TimePoint end_time = get_time() + warm_up_time;
    start_fault({.kind = FaultKind::kKill, .target = "pod/1", .duration = warm_up_time});
    simulation_->run_for(100ms);
    for (model::Token conversation = 0; conversation < count; ++conversation) {
      expect_completion(start_turn(conversation, 2000));
    }
    start_fault({.kind = FaultKind::kKill, .target = "decode", .duration = 100ms});
    simulation_->run_for(end_time + 10s - get_time());
  }
  Client& start_turn(model::Token conversation, std::size_t token_count) {
    return simulation_->start_request({.request_id = "turn-" + std::to_string(++turn_count_),
                                       .prompt = std::vector(token_count, conversation + 1000),
                                       .timeout = 1min});
  }

  int turn_count_ = 0;
};

TEST_F(HistoryFault, HungPodThatOffersHistoriesReportsItsStallInTime) {
  start_fleet({}, /*count=*/2);
  const TimePoint hang_time = get_time();
  start_fault({.kind = FaultKind::kHangCompute, .target = "pod/0", .duration = 5s});
  // The first turn keeps the draining pod alive, and the second loads its history from it.
  start_turn(0, 2050);
  simulation_->run_for(100ms);
  start_fault({.kind = FaultKind::kDrain, .target = "pod/0", .duration = 5s});
  simulation_->run_for(900ms);
  start_turn(1, 2050);
  simulation_->run_for(2s);
  ASSERT_GE(events_->count_events("history_offer_end", "delivered"), 1);
  ASSERT_THAT(events_->find_events("engine_stall"), testing::SizeIs(1));
  EXPECT_LT(events_->find_events("engine_stall").front().event.time - hang_time, 2s);
}

/// The parameter is the time from the cached turn's arrival to the loss of the other pod.
class CachedTurn : public HistoryFault, public testing::WithParamInterface<int> {};

TEST_P(CachedTurn, DoesNotStallBehindASecondAttempt) {
  Topology topology{.allows_history_transfer = false};
  topology.model.prefill_step_tokens = 300;
  topology.max_queue_wait = 10s;
  start_fleet(topology, /*count=*/2);
  const Client& long_turn = start_turn(0, 5000);
  simulation_->run_for(50ms);
  const Client& cold_prompt = start_turn(9, 3000);
  simulation_->run_for(50ms);
  const Client& turn = start_turn(1, 2100);
  simulation_->run_for(std::chrono::milliseconds(GetParam()));
  start_fault({.kind = FaultKind::kKill, .target = "pod/1", .duration = 10s});
  for (const Client* client : {&turn, &cold_prompt, &long_turn}) expect_completion(*client);
  EXPECT_EQ(events_->find_events("second_attempt").size(), 1);
  EXPECT_EQ(events_->count_events("fallback", "stalled"), 0);
}

INSTANTIATE_TEST_SUITE_P(Delays, CachedTurn, testing::Values(100, 300, 450));

}  // namespace
}  // namespace kvhandoff::simulation
