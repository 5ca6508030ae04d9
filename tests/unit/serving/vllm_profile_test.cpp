// Faults and drains of decode instances whose engines act like vLLM.
#include <set>

#include "unit/serving/traffic_fixture.h"

namespace kvhandoff::simulation {
namespace {

/// What a move may add to the prefill of the tokens that no instance has cached.
constexpr Duration kMaxMoveDelay = 1s;
constexpr Duration kDrainTimeout = 2s;
constexpr std::size_t kPromptTokens = 100;

class VllmFleet : public TrafficFixture {
 protected:
  void start_fleet(std::size_t worker_count, bool has_vllm_profile = true) {
    const Topology topology{.pod_count = 4,
                            .ranks_per_pod = 1,
                            .worker_count = worker_count,
                            .decode_drain_timeout = kDrainTimeout};
    start_cluster(has_vllm_profile ? add_vllm_profile(topology) : topology, FaultExtent::kAnyNode);
  }
  /// Gives the worker of one request a fault, `delay` after the admission. Returns at its end.
  const Client& run_request(const RequestOptions& options, Duration delay, FaultKind kind,
                            Duration duration) {
    start_fleet(2);
    const Client& client = start_request(options);
    const std::string worker = wait_for_admission().node;
    simulation_->run_for(delay);
    EXPECT_FALSE(client.has_ended());
    start_fault({.kind = kind, .target = worker, .duration = duration});
    wait_for_end(client);
    return client;
  }
  /// Drains and replaces each of four workers in turn, under streams that outlast a drain.
  Clients replace_workers(bool has_vllm_profile, bool is_sampled) {
    constexpr std::size_t kWorkerCount = 4;
    start_fleet(kWorkerCount, has_vllm_profile);
    const TrafficOptions traffic{
        .duration = 2 * kDrainTimeout,
        .interval = 200ms,
        .request = {.token_count = kPromptTokens, .max_tokens = 120, .is_sampled = is_sampled}};
    Clients clients = send_traffic(traffic);
    for (std::size_t index = 0; index < kWorkerCount; ++index) {
      start_fault({.kind = FaultKind::kDrain,
                   .target = "decode/" + std::to_string(index),
                   .duration = kDrainTimeout,
                   .restart_mode = RestartMode::kReplace});
      std::ranges::copy(send_traffic(traffic), std::back_inserter(clients));
    }
    EXPECT_EQ(wait_for_requests(clients).refused_count, 0);
    return clients;
  }
  static bool is_completed(const Client* client) {
    return client->get_state() == Client::State::kCompleted;
  }
  static std::size_t count_failures(const Clients& clients) {
    return clients.size() - std::ranges::count_if(clients, is_completed);
  }
  /// Counts the streams whose longest gap exceeds `kMaxMoveDelay` plus a prefill of all tokens.
  std::size_t count_long_gaps(const Clients& clients) {
    return std::ranges::count_if(clients, [this](const Client* client) {
      const std::size_t token_count =
          client->get_prompt_token_count() + client->get_request().max_tokens;
      return client->get_max_token_gap() >
             kMaxMoveDelay + get_fleet().get_topology().model.get_token_time() * token_count;
    });
  }
};

TEST_F(VllmFleet, SampledStreamSurvivesItsKilledInstance) {
  const Client& client =
      run_request({.max_tokens = 200, .is_sampled = true}, 5s, FaultKind::kKill, 10s);
  ASSERT_TRUE(client.has_output());
  EXPECT_TRUE(is_completed(&client));
  EXPECT_EQ(count_long_gaps({&client}), 0);
}

TEST_F(VllmFleet, SampledStreamSurvivesItsDrainedInstance) {
  const Client& client =
      run_request({.max_tokens = 200, .is_sampled = true}, 5s, FaultKind::kDrain, kDrainTimeout);
  ASSERT_TRUE(client.has_output());
  EXPECT_TRUE(is_completed(&client));
  EXPECT_EQ(count_long_gaps({&client}), 0);
}

TEST_F(VllmFleet, GreedyStreamContinuesWithoutGeneratingItsTextAgain) {
  const Client& client = run_request({.max_tokens = 200}, 5s, FaultKind::kKill, 10s);
  ASSERT_TRUE(is_completed(&client));
  EXPECT_EQ(count_long_gaps({&client}), 0);
}

TEST_F(VllmFleet, RollingReplacementIsInvisibleToSampledStreams) {
  const Clients clients = replace_workers(/*has_vllm_profile=*/true, /*is_sampled=*/true);
  EXPECT_EQ(count_failures(clients), 0);
  EXPECT_EQ(count_long_gaps(clients), 0);
}

TEST_F(VllmFleet, RollingReplacementIsInvisibleToGreedyStreams) {
  const Clients clients = replace_workers(/*has_vllm_profile=*/true, /*is_sampled=*/false);
  EXPECT_EQ(count_failures(clients), 0);
  EXPECT_EQ(count_long_gaps(clients), 0);
}

TEST_F(VllmFleet, RollingReplacementIsInvisibleIfEnginesResumeFromTokens) {
  const Clients clients = replace_workers(/*has_vllm_profile=*/false, /*is_sampled=*/false);
  EXPECT_EQ(count_failures(clients), 0);
  EXPECT_EQ(count_long_gaps(clients), 0);
}

/// It takes 5 s.
const RequestOptions kResponse{.max_tokens = 100, .timeout = 7500ms, .is_streaming = false};

TEST_F(VllmFleet, ResponseOutlastsAShortPauseWhenARestartIsTooLate) {
  const Client& client = run_request(kResponse, 4s, FaultKind::kPause, 600ms);
  EXPECT_TRUE(is_completed(&client));
}

TEST_F(VllmFleet, ResponseLeavesADrainingInstanceInTime) {
  const Client& client = run_request(kResponse, 1s, FaultKind::kDrain, kDrainTimeout);
  EXPECT_TRUE(is_completed(&client));
}

// Each engine crashes when it computes the prompt. One budget for both roles allows three.
TEST_F(VllmFleet, RequestThatCrashesEnginesHasOneBudgetForBothRoles) {
  start_fleet(4);
  const Client& client = start_request({.token_count = 1000, .timeout = 30s});
  std::set<std::string> computing_engines;
  simulation_->set_event_listener([&](const Member& member, const Event& event) {
    if (event.name == "prefill_start" || event.name == "fallback") {
      computing_engines.insert(member.name);
    }
    if (event.name == "second_attempt") computing_engines.erase(member.name);
  });
  std::size_t crash_count = 0;
  while (simulation_->run_until([&] { return !computing_engines.empty(); }, 30s)) {
    for (const std::string& engine : std::exchange(computing_engines, {})) {
      start_fault({.kind = FaultKind::kKill, .target = engine, .duration = 30s});
      ++crash_count;
    }
  }
  simulation_->set_event_listener(nullptr);
  ASSERT_EQ(client.get_error_kind(), ErrorKind::kFailed);
  EXPECT_LE(crash_count, 3);
}

}  // namespace
}  // namespace kvhandoff::simulation
