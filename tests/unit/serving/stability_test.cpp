// A loaded fleet does not amplify a disturbance, and recovers when it ends.
#include "unit/serving/traffic_fixture.h"

namespace kvhandoff::simulation {
namespace {

/// 16 ranks on 4 hosts, and decode workers in the proportion of the target fleet.
const Topology kTopology{.pod_count = 4,
                         .ranks_per_pod = 4,
                         .worker_count = 6,
                         .gateway_count = 2,
                         .model = {.kv_bytes_per_token = 256,
                                   .block_bytes = 4096,
                                   .prefill_us_per_token = 1000,
                                   .decode_step_us = model::kFullSizeDecodeStepUs},
                         .rank_pool_blocks = 1024,
                         .worker_pool_blocks = 4096};
constexpr std::size_t kMeanTokenCount = 264;
constexpr double kRankBytesPerSecond = 256'000;

class Stability : public TrafficFixture {
 protected:
  /// Sends `utilization` times what the ranks of `kTopology` can prefill.
  Clients send_load(Duration duration, double utilization,
                    std::optional<Duration> timeout = std::nullopt) {
    return send_traffic(
        {.duration = duration,
         .interval = std::chrono::round<Duration>(kMeanTokenCount * 1ms / 16.0 / utilization),
         .request = {kMeanTokenCount, 10, timeout},
         .is_random = true});
  }
};

struct Trigger {
  Fault fault;
  Duration max_queue_wait;
};

std::vector<Trigger> list_triggers() {
  using enum FaultKind;
  const auto slow_rate = static_cast<std::uint64_t>(kRankBytesPerSecond / 3);
  std::vector<Trigger> triggers;
  for (const Duration max_queue_wait : {1s, 3s}) {
    for (const Fault& fault :
         std::vector<Fault>{{kKill, "pod/0"},
                            {kKill, "decode/0"},
                            {kPause, "pod"},
                            {kPause, "decode"},
                            {kPause, "tracker"},
                            {kPause, "gateway/0"},
                            {kFreezeData, "pod"},
                            {kRepeatedPause, "pod/0"},
                            {kThrottleCompute, "pod"},
                            {kThrottleCompute, "decode"},
                            {kHangCompute, "pod"},
                            {kHangCompute, "decode"},
                            {kPauseApi, "pod"},
                            {kFailRequests, "pod"},
                            {kFailRequests, "decode"},
                            {.kind = kSlowLink, .target = "pod", .bytes_per_second = slow_rate},
                            {.kind = kCpuContention, .target = "pod", .program_count = 16}}) {
      triggers.push_back({fault, max_queue_wait});
    }
  }
  return triggers;
}

void PrintTo(const Trigger& trigger, std::ostream* output) {
  std::string target = trigger.fault.target;
  std::ranges::replace(target, '/', '_');
  *output << to_string(trigger.fault.kind) << "_" << target << "_" << trigger.max_queue_wait / 1ms;
}

class Disturbance : public Stability, public ::testing::WithParamInterface<Trigger> {};

TEST_P(Disturbance, LeavesNoRescueStormAt90PercentLoad) {
  Fault fault = GetParam().fault;
  fault.duration = 2s;
  Topology topology = kTopology;
  topology.max_queue_wait = GetParam().max_queue_wait;
  topology.has_api_servers = needs_api_server(fault.kind);
  topology.shared_cpu_count = 22;
  start_cluster(topology, FaultExtent::kAnyNode);
  send_load(4s, 0.9);
  start_fault(fault);
  send_load(fault.duration + 3s, 0.9);
  const Clients clients = send_load(8s, 0.9);
  const TrafficResult result = wait_for_requests(clients);
  EXPECT_LT(result.fallback_count * 100, clients.size());
  EXPECT_LT(result.local_count * 50, clients.size());
  EXPECT_EQ(result.error_count, 0);
}

INSTANTIATE_TEST_SUITE_P(, Disturbance, ::testing::ValuesIn(list_triggers()),
                         ::testing::PrintToStringParamName());

TEST_F(Stability, ManyGatewaysAvoidASlowLinkAndReturnToItTogether) {
  Topology topology = kTopology;
  topology.gateway_count = 12;
  start_cluster(topology, FaultExtent::kAnyNode);
  send_load(5s, 0.6);
  start_fault({.kind = FaultKind::kSlowLink,
               .target = "pod/0",
               .duration = 20s,
               .bytes_per_second = static_cast<std::uint64_t>(kRankBytesPerSecond / 10)});
  send_load(2s, 0.6);
  const double fair_share = 1.0 / static_cast<double>(topology.pod_count);
  EXPECT_LE(get_dispatch_share(send_load(18s, 0.6), "pod/0"), fair_share / 10);
  send_load(10s, 0.6);
  EXPECT_EQ(events_->count_events("pod_degraded"), topology.gateway_count);
  EXPECT_EQ(events_->count_events("pod_restored"), topology.gateway_count);
}

TEST_F(Stability, RefusalsEndWithASlowdownOfEveryLinkAndNoVerdictFollows) {
  // As on a real link, a tracker's probe of 64 KiB is much smaller than a state.
  constexpr std::size_t kByteFactor = 16;
  Topology topology = kTopology;
  topology.model.kv_bytes_per_token *= kByteFactor;
  topology.model.block_bytes *= kByteFactor;
  start_cluster(topology, FaultExtent::kAnyNode);
  send_load(4s, 0.8);
  start_fault({.kind = FaultKind::kSlowLink,
               .target = "pod",
               .duration = 6s,
               .bytes_per_second =
                   static_cast<std::uint64_t>(0.42 * 0.8 * kByteFactor * kRankBytesPerSecond)});
  for (int second = 0; second < 7; ++second) {
    send_load(1s, 0.8);
    EXPECT_LE(get_gateway().get_degraded_domains().size(), kTopology.pod_count / 2);
  }
  EXPECT_EQ(wait_for_requests(send_load(5s, 0.8)).error_count, 0);
  EXPECT_EQ(events_->count_events("verdict"), 0);
  EXPECT_EQ(events_->count_events("finish", "failed"), 0);
}

TEST_F(Stability, PodHasItsShareSoonAfterTheTrackersReadmitIt) {
  Topology topology = kTopology;
  topology.gateway_count = 1;
  start_cluster(topology, FaultExtent::kAnyNode);
  send_load(4s, 0.8);
  start_fault({.kind = FaultKind::kFreezeData, .target = "pod/0", .duration = 1200ms});
  send_load(2500ms, 0.8);
  EXPECT_EQ(events_->count_events("pod_degraded"), 1);
  EXPECT_TRUE(get_gateway().get_degraded_domains().empty());
}

TEST_F(Stability, OnePauseDoesNotMakeAPodsDevicesSeemSlow) {
  Topology topology = kTopology;
  topology.gateway_count = 1;
  start_cluster(topology, FaultExtent::kAnyNode);
  send_load(4s, 0.8);
  for (const char* pod : {"pod/0", "pod/1", "pod/2", "pod/3"}) {
    start_fault({.kind = FaultKind::kPause, .target = pod, .duration = 1200ms});
    send_load(2200ms, 0.8);
    EXPECT_TRUE(get_gateway().get_degraded_domains().empty()) << pod;
  }
}

TEST_F(Stability, ShortFirstTokenTimeoutRefusesNothingThatWouldBeInTime) {
  Topology topology = kTopology;
  topology.pod_count = 12;
  topology.ranks_per_pod = 3;
  topology.worker_count = 14;
  topology.default_timeout = 1200ms;
  start_cluster(topology, FaultExtent::kNone);
  const Clients clients = send_traffic(
      {.duration = 30s, .interval = 10ms, .request = {kMeanTokenCount, 10}, .is_random = true});
  const TrafficResult result = wait_for_requests(clients);
  EXPECT_EQ(result.error_count, 0);
  EXPECT_LT(result.local_count * 100, clients.size());
}

class GatewayCount : public Stability, public ::testing::WithParamInterface<std::size_t> {};

TEST_P(GatewayCount, CausesNoLongWaitFallbackOrDegradationAt80PercentLoad) {
  Topology topology = kTopology;
  topology.pod_count = topology.ranks_per_pod = 8;
  topology.worker_count = 25;
  topology.gateway_count = GetParam();
  start_cluster(topology, FaultExtent::kNone);
  // This fleet has four times as many ranks.
  const TrafficResult result = wait_for_requests(send_load(15s, 4 * 0.8));
  EXPECT_LT(result.extra_wait_p99, 300ms);
  EXPECT_EQ(result.error_count, 0);
  EXPECT_EQ(result.fallback_count, 0);
  EXPECT_EQ(events_->count_events("pod_degraded"), 0);
}

INSTANTIATE_TEST_SUITE_P(, GatewayCount, ::testing::Values(1, 2, 8, 12),
                         ::testing::PrintToStringParamName());

/// Prefills of 20 ms on more devices than CPUs, as in a fleet on one machine.
class CpuSharing : public TrafficFixture {
 protected:
  void SetUp() override {
    start_cluster(
        {.pod_count = 8,
         .worker_count = 6,
         .gateway_count = 2,
         .model = {.kv_bytes_per_token = 64, .block_bytes = 512, .prefill_us_per_token = 400},
         .rank_pool_blocks = 1024,
         .worker_pool_blocks = 4096,
         .api_protocol = agent::ApiProtocol::kMultiplexed,
         .shared_cpu_count = 8},
        FaultExtent::kAnyNode);
  }
  /// Sends `utilization` times what the CPUs can prefill.
  Clients send_load(Duration duration, double utilization, std::optional<Duration> timeout = {}) {
    return send_traffic({.duration = duration,
                         .interval = std::chrono::round<Duration>(20ms / 8.0 / utilization),
                         .request = {50, 2, timeout},
                         .is_random = true});
  }
};

// The programs take 3 of 8 CPUs, and the rest just suffice.
TEST_F(CpuSharing, OtherProgramsCauseNoRefusal) {
  send_load(2s, 0.6);
  start_fault(
      {.kind = FaultKind::kCpuContention, .target = "pod", .duration = 10s, .program_count = 3});
  EXPECT_EQ(wait_for_requests(send_load(12s, 0.6)).error_count, 0);
}

TEST_F(CpuSharing, OtherProgramsDoNotDelayTheRescueFromASlowLink) {
  send_load(2s, 0.5);
  start_fault(
      {.kind = FaultKind::kCpuContention, .target = "pod", .duration = 8s, .program_count = 3});
  send_load(2s, 0.5);
  start_fault({.kind = FaultKind::kThrottleData,
               .target = "pod/0",
               .duration = 6s,
               .bytes_per_second = 4000});
  Clients clients = send_load(6s, 0.5);
  EXPECT_EQ(wait_for_requests(clients).error_count, 0);
  std::erase_if(clients, [](const Client* client) { return client->get_pod() != "pod/0"; });
  ASSERT_FALSE(clients.empty());
  EXPECT_LT(wait_for_requests(clients).extra_wait_p99, 1s);
}

TEST_F(CpuSharing, OverloadFromAColdStartFailsNoAcceptedRequest) {
  const TrafficResult result = wait_for_requests(send_load(3s, 5, 2s));
  EXPECT_EQ(result.error_count, result.refused_count);
  EXPECT_LE(result.max_response_time, 2s);
  EXPECT_GT(result.completed_count, 0.9 * 1200);
}

}  // namespace
}  // namespace kvhandoff::simulation
