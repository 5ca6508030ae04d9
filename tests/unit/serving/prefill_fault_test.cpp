// Which prefill instances get work while some of them are slow, hang or fail quickly.
#include "unit/serving/traffic_fixture.h"

namespace kvhandoff::simulation {
namespace {

/// The state of a token is much larger than its id, so the data dominates a link.
constexpr model::ModelOptions kModel{
    .kv_bytes_per_token = 256, .block_bytes = 4096, .prefill_us_per_token = 1000};
/// What a rank sends while it computes.
constexpr std::uint64_t kRankBytesPerSecond = 256'000;

class PrefillFault : public TrafficFixture {
 protected:
  /// Each pod has one rank, and has served some requests.
  void start_pods(std::size_t pod_count) {
    start_cluster({.pod_count = pod_count,
                   .ranks_per_pod = 1,
                   .worker_count = 2,
                   .model = kModel,
                   .rank_pool_blocks = 512,
                   .worker_pool_blocks = 1024,
                   .has_api_servers = true,
                   .accepts_any_model = true},
                  FaultExtent::kAnyNode, {.retransmission_delay = 200ms});
    wait_for_requests(send_load(4s));
  }
  /// Sends 40% of what the pods can prefill.
  Clients send_load(Duration duration, std::uint32_t max_tokens = 5) {
    return send_requests(duration, 500ms / get_fleet().get_topology().pod_count, 200, max_tokens);
  }
  /// Makes pod/0 30 times too slow for `duration`, and sends load until it is degraded.
  void degrade_first_pod(Duration duration) {
    start_fault({.kind = FaultKind::kThrottleCompute,
                 .target = "pod/0",
                 .duration = duration,
                 .compute_slowdown = 30});
    EXPECT_LT(wait_for_requests(send_load(18s)).max_ttft, 2s);
    EXPECT_EQ(get_gateway().get_degraded_domains().size(), 1);
  }
};

class PrefillFaultKind : public PrefillFault, public ::testing::WithParamInterface<FaultKind> {
 protected:
  /// Expects that `client` gets a second attempt within `max_delay` from now.
  void expect_second_attempt(const Client& client, Duration max_delay) {
    const TimePoint start_time = get_time();
    expect_completion(client);
    EXPECT_TRUE(client.has_used_transfer());
    const std::vector<LoggedEvent> attempts = events_->find_events("second_attempt");
    ASSERT_EQ(attempts.size(), 1);
    EXPECT_LE(attempts.front().time - start_time, max_delay);
  }
};

TEST_P(PrefillFaultKind, BeforeTheRequestArrivesMovesItOnceWithin400Milliseconds) {
  start_pods(2);
  const std::size_t dispatch_count = events_->count_events("dispatch");
  const Client& client = start_request(1000);
  simulation_->run_for(0s);
  const std::string pod = events_->find_events("dispatch").at(dispatch_count).event.domain.pod;
  start_fault({.kind = GetParam(), .target = pod, .duration = 8s});
  if (GetParam() != FaultKind::kPause && GetParam() != FaultKind::kPauseEngine) {
    return expect_second_attempt(client, GetParam() == FaultKind::kKill ? 5ms : 400ms);
  }
  // With a silent agent, the request is placed again before its admission.
  const TimePoint start_time = get_time();
  expect_completion(client);
  EXPECT_TRUE(client.has_used_transfer());
  EXPECT_EQ(events_->count_events("second_attempt"), 0);
  const std::vector<LoggedEvent> dispatches = events_->find_events("dispatch");
  ASSERT_EQ(dispatches.size(), dispatch_count + 2);
  EXPECT_NE(dispatches.back().event.domain.pod, pod);
  EXPECT_LE(dispatches.back().time - start_time, 200ms);
}

TEST_P(PrefillFaultKind, LateInALongPromptLeavesThePaceOfOtherStreams) {
  start_pods(2);
  const Clients streams = send_requests(100ms, 10ms, 5, 200);
  const Client& client = start_request(2000);
  const std::string pod = wait_for_admission().event.domain.pod;
  simulation_->run_for(1400ms);
  start_fault({.kind = GetParam(), .target = pod, .duration = 8s, .compute_slowdown = 30});
  if (needs_api_server(GetParam()) && GetParam() != FaultKind::kPauseEngine) {
    EXPECT_LT(expect_completion(client), 650ms) << "a running handoff needs no API server";
  } else {
    // Only the time that a hung step has taken predicts the rest, and that must exceed 2 s here.
    expect_second_attempt(client, GetParam() == FaultKind::kHangCompute ? 500ms : 400ms);
  }
  for (const Client* stream : streams) EXPECT_LT(stream->get_max_token_gap(), 100ms);
}

INSTANTIATE_TEST_SUITE_P(, PrefillFaultKind,
                         ::testing::Values(FaultKind::kKill, FaultKind::kPause,
                                           FaultKind::kPauseEngine, FaultKind::kPauseApi,
                                           FaultKind::kHangCompute, FaultKind::kThrottleCompute,
                                           FaultKind::kFailRequests),
                         [](const auto& test) { return std::string(to_string(test.param)); });

TEST_F(PrefillFault, PodWithASlowLinkIsAvoidedAlthoughResponsesAreLong) {
  start_pods(2);
  start_fault({.kind = FaultKind::kSlowLink,
               .target = "pod/0",
               .duration = 30s,
               .bytes_per_second = kRankBytesPerSecond / 10});
  send_load(5s, 400);
  const Clients clients = send_load(25s, 400);
  EXPECT_LE(get_dispatch_share(clients, "pod/0"), 0.075);
  EXPECT_EQ(wait_for_requests(clients).error_count, 0);
  EXPECT_EQ(events_->count_events("verdict", "dead"), 0);
}

TEST_F(PrefillFault, HostThatLosesPacketsIsAvoidedAndNotDead) {
  start_pods(4);
  start_fault({.kind = FaultKind::kPacketLoss, .target = "host/0", .duration = 30s});
  send_load(5s);
  const Clients clients = send_load(25s);
  EXPECT_LE(get_dispatch_share(clients, "pod/0"), 0.075);
  EXPECT_EQ(wait_for_requests(clients).error_count, 0);
  EXPECT_EQ(events_->count_events("verdict", "dead"), 0);
}

TEST_F(PrefillFault, SlowPodCostsEachRequestLittleAndThenGetsFewRequests) {
  start_pods(2);
  degrade_first_pod(30s);
  EXPECT_GT(events_->count_events("fallback", "slow"), 0);
  EXPECT_LE(get_dispatch_share(send_load(10s), "pod/0"), 0.075);
}

TEST_F(PrefillFault, PodThatNoDecodeWorkerReachesGetsFewRequests) {
  start_pods(2);
  start_fault({FaultKind::kPartition, "pod/0", 20s, "decode"});
  send_load(10s);
  EXPECT_LE(get_dispatch_share(send_load(10s), "pod/0"), 0.125);
}

TEST_F(PrefillFault, PodThatFailsQuicklyAttractsNoRequests) {
  start_pods(4);
  start_fault({.kind = FaultKind::kFailRequests, .target = "pod/0", .duration = 20s});
  const Clients clients = send_load(20s);
  EXPECT_LE(get_dispatch_share(clients, "pod/0"), 0.075);
  EXPECT_EQ(wait_for_requests(clients).error_count, 0);
}

TEST_F(PrefillFault, PodWithANewFingerprintCausesNoFallback) {
  start_pods(3);
  start_fault(
      {.kind = FaultKind::kScaleUp, .target = "pod", .duration = 1s, .has_other_model = true});
  const TrafficResult result = wait_for_requests(send_load(10s));
  EXPECT_EQ(get_gateway().get_prefill_instance_count(), 4);
  EXPECT_EQ(result.error_count + result.fallback_count, 0);
  start_fault({.kind = FaultKind::kScaleDown, .target = "pod/3", .duration = 1s});
}

TEST_F(PrefillFault, DeadVerdictDoesNotRestoreASlowPod) {
  start_pods(2);
  degrade_first_pod(30s);
  start_fault({.kind = FaultKind::kPause, .target = "pod/0", .duration = 1800ms});
  EXPECT_LE(get_dispatch_share(send_load(10s), "pod/0"), 0.075);
  EXPECT_GT(events_->count_events("view", "dead"), 0);
  EXPECT_EQ(get_gateway().get_degraded_domains().size(), 1);
}

TEST_F(PrefillFault, DegradedPodServesWhenItIsTheLastOne) {
  start_pods(2);
  degrade_first_pod(18s);
  start_fault({.kind = FaultKind::kKill, .target = "pod/1", .duration = 10s});
  EXPECT_GE(get_dispatch_share(send_requests(10s, 500ms, 200), "pod/0"), 0.9);
}

TEST_F(PrefillFault, SecondAttemptsAvoidADegradedPod) {
  start_pods(4);
  degrade_first_pod(80s);
  for (int round = 0; round < 6; ++round) {
    const std::size_t old_count = events_->count_events("second_attempt");
    const Client& client = start_request(1000);
    const std::string pod = wait_for_admission().event.domain.pod;
    start_fault({.kind = FaultKind::kKill, .target = pod, .duration = 1s});
    expect_completion(client);
    EXPECT_NE(events_->find_events("second_attempt").at(old_count).event.domain.pod, "pod/0");
    wait_for_requests(send_load(8s));
  }
}

TEST_F(PrefillFault, SlowTokenizerOfTheDecodeInstanceCostsNoTransfer) {
  start_pods(2);
  start_fault({.kind = FaultKind::kDelayTokenizer,
               .target = "decode",
               .duration = 5s,
               .tokenizer_delay = 2500ms});
  const TrafficResult result = wait_for_requests(send_load(5s));
  EXPECT_EQ(result.error_count, 0);
  EXPECT_EQ(result.fallback_count, 0);
  EXPECT_TRUE(get_gateway().get_degraded_domains().empty());
}

}  // namespace
}  // namespace kvhandoff::simulation
