// How a request is rescued from a pod that fails or is slow.
#include <ctime>

#include "os/cpu_time.h"
#include "unit/serving/cluster_fixture.h"

namespace kvhandoff::simulation {
namespace {

/// A token still costs 1 ms, but decode steps take 40% of each worker's device.
constexpr model::ModelOptions kBusyModel{.kv_bytes_per_token = 64,
                                         .block_bytes = 1024,
                                         .prefill_us_per_token = 1000,
                                         .decode_step_us = 20'000};

class Rescue : public ClusterFixture {
 protected:
  /// Ends with the worker having seen every pod work, and with a stream that runs for 10 s.
  void start_busy_cluster(std::size_t pod_count, FaultExtent extent = FaultExtent::kOneHost) {
    start_cluster({.pod_count = pod_count,
                   .ranks_per_pod = 4,
                   .model = kBusyModel,
                   .rank_pool_blocks = 1024,
                   .worker_pool_blocks = 4096},
                  extent);
    for (std::size_t index = 0; index < 4 * pod_count; ++index) start_request(10);
    start_request(1, 200);
    simulation_->run_for(500ms);
  }
  /// Starts a request, and returns when its handoff has run for 100 ms.
  const Client& start_handoff(std::size_t token_count) {
    const Client& client = start_request(token_count);
    simulation_->run_for(100ms);
    pod_ = events_->find_events("admit").back().event.domain.pod;
    return client;
  }

  std::string pod_;
};

class RescueFromFault : public Rescue, public ::testing::WithParamInterface<FaultKind> {};

TEST_P(RescueFromFault, AddsLessThanHalfASecondToShortAndLongPrompts) {
  start_busy_cluster(3);
  for (const int token_count : {150, 2000}) {
    const Client& client = start_handoff(token_count);
    start_fault({.kind = GetParam(), .target = pod_, .duration = 2s, .bytes_per_second = 6400});
    EXPECT_LT(wait_for_end(client) - token_count * 1ms, 500ms) << token_count;
    EXPECT_EQ(client.get_state(), Client::State::kCompleted);
    simulation_->run_for(4s);
  }
  const LoggedEvent second_attempt = events_->find_events("second_attempt").back();
  EXPECT_NE(second_attempt.event.domain.pod, pod_);
  EXPECT_EQ(events_->find_events("first_token").back().event.attempt, second_attempt.event.attempt);
}

INSTANTIATE_TEST_SUITE_P(, RescueFromFault,
                         ::testing::Values(FaultKind::kKill, FaultKind::kPause,
                                           FaultKind::kPartition, FaultKind::kFreezeData,
                                           FaultKind::kThrottleData, FaultKind::kThrottleCompute,
                                           FaultKind::kHangCompute, FaultKind::kRepeatedPause),
                         [](const auto& test) { return std::string(to_string(test.param)); });

TEST_F(Rescue, OneRetransmissionTimeoutCausesNoFallback) {
  start_busy_cluster(2);
  const Client& client = start_handoff(2000);
  start_fault({.kind = FaultKind::kFreezeData, .target = pod_, .duration = 220ms});
  EXPECT_LT(wait_for_end(client), 1950ms);
  EXPECT_EQ(events_->count_events("fallback"), 0);
}

TEST_F(Rescue, SecondAttemptThatFailsEndsInLocalPrefill) {
  start_busy_cluster(2, FaultExtent::kAnyNode);
  const Client& client = start_handoff(2000);
  start_fault({.kind = FaultKind::kKill, .target = pod_, .duration = 5s});
  simulation_->run_for(200ms);
  start_fault({.kind = FaultKind::kKill,
               .target = events_->find_events("second_attempt").at(0).event.domain.pod,
               .duration = 5s});
  wait_for_end(client);
  EXPECT_EQ(client.get_state(), Client::State::kCompleted);
  EXPECT_FALSE(client.has_used_transfer());
}

TEST_F(Rescue, SecondAttemptSkipsHostsThatFailedAtTheSameTime) {
  start_busy_cluster(3, FaultExtent::kAnyNode);
  for (int round = 0; round < 4; ++round) {
    const Client& client = start_handoff(2000);
    for (const std::string& pod : {pod_, std::string(pod_ == "pod/0" ? "pod/1" : "pod/0")}) {
      start_fault({.kind = FaultKind::kPause, .target = pod, .duration = 1s});
    }
    EXPECT_LT(wait_for_end(client), 2000ms + 500ms);
    simulation_->run_for(12s);
  }
}

TEST_F(Rescue, PodsThatAreAllSlowKeepTheirHandoffs) {
  start_busy_cluster(3, FaultExtent::kAnyNode);
  for (const char* pod : {"pod/0", "pod/1", "pod/2"}) {
    start_fault({.kind = FaultKind::kThrottleCompute, .target = pod, .duration = 20s});
  }
  const auto send_requests = [this] {
    for (int index = 0; index < 30; ++index) {
      start_request(200);
      simulation_->run_for(150ms);
    }
  };
  send_requests();
  const std::size_t onset_count = events_->count_events("fallback", "slow");
  EXPECT_LE(onset_count, 4);
  send_requests();
  EXPECT_EQ(events_->count_events("fallback", "slow"), onset_count);
}

TEST_F(Rescue, IdleDeviceTakesOverWhenAllPodsAlmostStop) {
  start_busy_cluster(2, FaultExtent::kAnyNode);
  for (const char* pod : {"pod/0", "pod/1"}) {
    start_fault({.kind = FaultKind::kThrottleCompute,
                 .target = pod,
                 .duration = 10s,
                 .compute_slowdown = 60});
  }
  std::vector<const Client*> clients(4);
  for (const Client*& client : clients) client = &start_request(50);
  simulation_->run_for(1500ms);
  for (const Client* client : clients) EXPECT_EQ(client->get_state(), Client::State::kCompleted);
}

TEST_F(Rescue, StormKeepsRunningStreamsWithin100Milliseconds) {
  start_cluster(
      {.ranks_per_pod = 8, .worker_count = 8, .model = kBusyModel, .worker_pool_blocks = 512});
  std::vector<const Client*> streams(32);
  for (const Client*& stream : streams) stream = &start_request(20, 200);
  simulation_->run_for(500ms);
  for (int index = 0; index < 900; ++index) start_request(48);
  simulation_->run_for(10ms);
  start_fault({.kind = FaultKind::kPause, .target = "pod/0", .duration = 3s});
  std::map<const Client*, std::pair<std::uint32_t, TimePoint>> last_tokens;
  for (int poll_index = 0; poll_index < 8000; ++poll_index) {
    simulation_->run_for(1ms);
    for (const Client* stream : streams) {
      auto& [token_index, time] = last_tokens[stream];
      if (std::exchange(token_index, stream->get_next_token_index()) != token_index)
        time = get_time();
      ASSERT_LT(get_time() - time, 100ms);
    }
  }
  simulation_->run_for(3s);
  EXPECT_GE(events_->count_events("fallback", "silent"), 400);
  EXPECT_EQ(events_->count_events("finish", "completed"), 32 + 900);
}

TEST_F(Rescue, ThousandsOfStalledHandoffsDoNotBlockTheWorker) {
  start_cluster({.pod_count = 1, .ranks_per_pod = 8, .worker_pool_blocks = 4096});
  for (int index = 0; index < 8; ++index) start_request(20);
  simulation_->run_for(100ms);
  start_fault({.kind = FaultKind::kHangCompute, .target = "pod/0", .duration = 4s});
  for (int index = 0; index < 4096; ++index) start_request(1, 1, 60s);
  // A gateway gives up on a worker that is silent for 500 ms.
  Duration longest_step{};
  Duration cpu_time = os::get_cpu_time(CLOCK_THREAD_CPUTIME_ID);
  simulation_->run_until(
      [&] {
        const Duration previous =
            std::exchange(cpu_time, os::get_cpu_time(CLOCK_THREAD_CPUTIME_ID));
        longest_step = std::max(longest_step, cpu_time - previous);
        return false;
      },
      10s);
  RecordProperty("longest_step_ms", static_cast<int>(longest_step / 1ms));
  EXPECT_LT(longest_step, 500ms);
  EXPECT_GE(events_->count_events("abandon"), 4000);
  EXPECT_EQ(events_->count_events("finish", "completed"), 8 + 4096);
}

TEST_F(Rescue, RequestsLeaveAWorkerWhoseDeviceHangs) {
  start_cluster({.worker_count = 2, .model = kBusyModel}, FaultExtent::kAnyNode);
  const Client& client = start_request(100, 40);
  simulation_->run_for(500ms);
  start_fault({.kind = FaultKind::kHangCompute,
               .target = events_->find_events("admit").back().node,
               .duration = 5s});
  EXPECT_LT(wait_for_end(client), 3500ms);
  EXPECT_EQ(client.get_state(), Client::State::kCompleted);
  EXPECT_EQ(events_->count_events("engine_stall"), 1);
}

TEST_F(Rescue, SlowDeviceAdmitsOnlyWhatItCanFinish) {
  start_cluster({.model = kBusyModel, .worker_pool_blocks = 4096}, FaultExtent::kAnyNode);
  for (const char* target : {"pod/0", "pod/1", "decode/0"}) {
    start_fault({.kind = FaultKind::kThrottleCompute,
                 .target = target,
                 .duration = 30s,
                 .compute_slowdown = target[0] == 'p' ? 50 : 2});
  }
  simulation_->run_for(4s);
  for (int index = 0; index < 100; ++index) {
    start_request(100, 5, 4s);
    simulation_->run_for(100ms);
  }
  simulation_->run_for(4s);
  EXPECT_EQ(events_->count_events("finish", "failed"), 0);
  EXPECT_GE(events_->count_events("finish", "completed"), 5);
}

TEST_F(Rescue, ShortRequestOvertakesTwiceAsMuchWorkOnItsRank) {
  start_cluster(
      {.pod_count = 1, .ranks_per_pod = 1, .rank_pool_blocks = 512, .worker_pool_blocks = 512});
  const Client& long_client = start_request(900, 1, 60s);
  simulation_->run_for(200ms);
  const Client& short_client = start_request(300);
  EXPECT_LT(wait_for_end(short_client), 350ms);
  wait_for_end(long_client);
  EXPECT_EQ(events_->count_events("first_token", "transfer"), 2);
}

}  // namespace
}  // namespace kvhandoff::simulation
