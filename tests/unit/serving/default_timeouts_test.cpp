// What the system tests cannot require of a busy machine: that the default timeouts cause no
// rescue, and bounds that one pause of a thread would break.
#include <array>

#include "unit/serving/cluster_fixture.h"

namespace kvhandoff::simulation {
namespace {

constexpr std::array kTrackers{"tracker/0", "tracker/1", "tracker/2"};

class DefaultTimeouts : public ClusterFixture {
 protected:
  /// Starts a request of 15 ms of prefill every 40 ms.
  void run_traffic(Duration duration) {
    for (const TimePoint end_time = get_time() + duration; get_time() < end_time;) {
      clients_.push_back(&start_request(15, 3));
      simulation_->run_for(40ms);
    }
  }
  void expect_only_transfers() {
    for (const Client* client : clients_) expect_completion(*client);
    EXPECT_EQ(events_->count_events("first_token", "transfer"), clients_.size());
    EXPECT_EQ(events_->count_events("admit"), clients_.size());
    for (const char* name : {"fallback", "abandon", "verdict"}) {
      EXPECT_EQ(events_->count_events(name), 0) << name;
    }
  }

  std::vector<const Client*> clients_;
};

class LostTracker : public DefaultTimeouts, public ::testing::WithParamInterface<FaultKind> {};

TEST_P(LostTracker, CausesNoFallback) {
  start_cluster({.worker_count = 2}, FaultExtent::kAnyNode);
  run_traffic(200ms);
  start_fault({.kind = GetParam(), .target = kTrackers[0], .duration = 3s});
  run_traffic(2500ms);
  expect_only_transfers();
}

TEST_P(LostTracker, CausesNoFallbackIfEachIsLostInTurn) {
  start_cluster({.worker_count = 2}, FaultExtent::kAnyNode);
  for (const char* tracker : kTrackers) {
    start_fault({.kind = GetParam(), .target = tracker, .duration = 1s});
    run_traffic(2500ms);
  }
  expect_only_transfers();
}

INSTANTIATE_TEST_SUITE_P(, LostTracker,
                         ::testing::Values(FaultKind::kKill, FaultKind::kPause,
                                           FaultKind::kPartition),
                         [](const auto& test) { return std::string(to_string(test.param)); });

TEST_F(DefaultTimeouts, ResetsAtEveryTrackerCauseNoFallback) {
  start_cluster({.pod_count = 3, .ranks_per_pod = 1}, FaultExtent::kAnyNode);
  for (int round_index = 0; round_index < 8; ++round_index) {
    for (const char* tracker : kTrackers) {
      start_fault({.kind = FaultKind::kResetControl, .target = tracker, .duration = 1ms});
    }
    run_traffic(120ms);
  }
  expect_only_transfers();
  EXPECT_EQ(events_->count_events("vote"), 0);
}

TEST_F(DefaultTimeouts, LongPrefillAndADeepQueueCauseNoFallback) {
  start_cluster({.pod_count = 1,
                 .ranks_per_pod = 1,
                 .worker_count = 2,
                 .rank_pool_blocks = 256,
                 .worker_pool_blocks = 256});
  for (int index = 0; index < 20; ++index) clients_.push_back(&start_request(50, 3, 60s));
  const Client& five_second_prefill = start_request(5000, 3, 60s);
  simulation_->run_for(1100ms);
  for (int index = 0; index < 10; ++index) clients_.push_back(&start_request(50, 3, 60s));

  expect_completion(five_second_prefill);
  EXPECT_TRUE(five_second_prefill.has_used_transfer());
  for (const Client* client : clients_) wait_for_end(*client);
  EXPECT_EQ(events_->count_events("abandon"), 0);
}

TEST_F(DefaultTimeouts, BurstOnHealthyPodsCausesRefusalsAndNoFallback) {
  start_cluster({.ranks_per_pod = 1, .rank_pool_blocks = 1024, .worker_pool_blocks = 1024});
  // 30 s of prefill, offered at once with a 3 s deadline.
  for (int index = 0; index < 150; ++index) start_request(200, 3, 3s);
  simulation_->run_for(3s);

  const std::size_t completed_count = events_->count_events("finish", "completed");
  EXPECT_GT(completed_count, 0);
  EXPECT_LT(completed_count, 150);
  EXPECT_EQ(events_->count_events("finish", "refused"), 150 - completed_count);
  EXPECT_EQ(events_->count_events("fallback"), 0);
}

TEST_F(DefaultTimeouts, LinkThatBarelyKeepsUpWithPrefillCausesNoFallback) {
  start_cluster(
      {.pod_count = 1,
       .model = {.kv_bytes_per_token = 1024, .block_bytes = 65'536, .prefill_us_per_token = 3000}});
  start_fault({.kind = FaultKind::kThrottleData,
               .target = "pod/0",
               .duration = 5s,
               .bytes_per_second = 320'000});
  clients_.push_back(&start_request(1000, 3, 30s));
  EXPECT_GT(wait_for_end(*clients_.back()), 2s);
  expect_only_transfers();
}

TEST_F(DefaultTimeouts, LongLocalPrefillKeepsAStreamWithin100Milliseconds) {
  start_cluster({.pod_count = 1,
                 .ranks_per_pod = 1,
                 .model = {.kv_bytes_per_token = 8,
                           .block_bytes = 4096,
                           .prefill_us_per_token = 100,
                           .decode_step_us = 20'000}});
  start_fault({.kind = FaultKind::kKill, .target = "pod/0", .duration = 6s});
  simulation_->run_for(1s);
  const Client& stream = start_request(150, 70);
  ASSERT_TRUE(simulation_->run_until([&] { return stream.get_next_token_index() >= 2; }, 1s));

  // 1.5 s of prefill, on a device of which decode steps take 40%.
  EXPECT_GT(expect_completion(start_request(15'000)), 2300ms);
  expect_completion(stream);
  EXPECT_GE(stream.get_max_token_gap(), 50ms);
  EXPECT_LE(stream.get_max_token_gap(), 100ms);
}

TEST_F(DefaultTimeouts, StreamOfTheOnlyWorkerFailsByItsDeadline) {
  start_cluster({}, FaultExtent::kAnyNode);
  const Client& stream = start_request(15, 40, 4s);
  ASSERT_TRUE(simulation_->run_until([&] { return stream.get_next_token_index() >= 2; }, 1s));
  start_fault({.kind = FaultKind::kKill, .target = "decode/0", .duration = 6s});

  wait_for_end(stream);
  EXPECT_EQ(stream.get_state(), Client::State::kError);
  EXPECT_LE(stream.get_end_time() - stream.get_start_time(), 4s);
}

}  // namespace
}  // namespace kvhandoff::simulation
