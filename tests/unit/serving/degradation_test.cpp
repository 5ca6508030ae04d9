// Many gateways, each with few requests for one pod, degrade a slow pod together and no healthy
// one.
#include <fmt/format.h>

#include "unit/serving/traffic_fixture.h"

namespace kvhandoff::simulation {
namespace {

constexpr std::size_t kPodCount = 12;
constexpr std::size_t kMeanTokenCount = 240;
constexpr std::size_t kBytesPerToken = 256;
constexpr int kRequestsPerPodAndSecond = 12;

/// The parameter is the prefill time of the mean prompt, in ms.
class Degradation : public TrafficFixture, public ::testing::WithParamInterface<int> {
 protected:
  void start_fleet(const NetworkOptions& network = {.retransmission_delay = 50ms}) {
    start_cluster({.pod_count = kPodCount,
                   .ranks_per_pod = 5,
                   .worker_count = 20,
                   .gateway_count = 16,
                   .model = {.kv_bytes_per_token = kBytesPerToken,
                             .block_bytes = 4096,
                             .prefill_us_per_token = 1000.0 * GetParam() / kMeanTokenCount},
                   .rank_pool_blocks = 1024,
                   .worker_pool_blocks = 4096,
                   .api_protocol = agent::ApiProtocol::kMultiplexed},
                  FaultExtent::kAnyNode, network);
    send_load(4s);
  }

  Clients send_load(Duration duration) {
    return send_traffic({.duration = duration,
                         .interval = Duration(1s) / kRequestsPerPodAndSecond / kPodCount,
                         .request = {kMeanTokenCount, 2},
                         .is_random = true});
  }

  /// Requires a tenth of the fair share from 2 s after the onset, and all of it 10 s after the end.
  void check_exclusion_and_return(Fault fault) {
    start_fleet();
    fault.target = "pod/0";
    fault.duration = 17s;
    start_fault(fault);
    send_load(2s);
    const double share = get_dispatch_share(send_load(15s), fault.target) * kPodCount;
    RecordProperty("share", fmt::format("{:.3f}", share));
    EXPECT_LE(share, 0.1);
    send_load(10s);
    EXPECT_EQ(events_->count_events("pod_restored"), events_->count_events("pod_degraded"));
    EXPECT_GT(get_dispatch_share(send_load(5s), fault.target) * kPodCount, 0.6);
    for (const LoggedEvent& logged : events_->find_events("pod_degraded")) {
      ASSERT_EQ(logged.event.domain.pod, fault.target);
    }
  }

  void check_no_degradation(Duration duration) {
    send_load(duration);
    EXPECT_EQ(events_->count_events("pod_degraded"), 0);
  }
};

TEST_P(Degradation, ExcludesASlowLink) {
  check_exclusion_and_return(
      {.kind = FaultKind::kThrottleData,
       .bytes_per_second = kRequestsPerPodAndSecond * kMeanTokenCount * kBytesPerToken / 10});
}

TEST_P(Degradation, ExcludesALossyHost) {
  check_exclusion_and_return({.kind = FaultKind::kPacketLoss});
}

TEST_P(Degradation, ExcludesSlowCompute) {
  check_exclusion_and_return({.kind = FaultKind::kThrottleCompute});
}

TEST_P(Degradation, ExcludesAPodThatPausesRepeatedly) {
  check_exclusion_and_return({.kind = FaultKind::kRepeatedPause});
}

TEST_P(Degradation, KeepsAllPodsOnALossyNetwork) {
  start_fleet({.min_delay = 10ms,
               .max_delay = 10ms,
               .loss_probability = 0.01,
               .retransmission_delay = 200ms});
  check_no_degradation(30s);
}

TEST_P(Degradation, KeepsAllPodsIfAllAreSlow) {
  start_fleet();
  start_fault({.kind = FaultKind::kThrottleCompute, .target = "pod", .duration = 10s});
  check_no_degradation(20s);
}

TEST_P(Degradation, KeepsAllPodsIfAllAreLossy) {
  start_fleet();
  start_fault({.kind = FaultKind::kPacketLoss, .target = "pod", .duration = 10s});
  check_no_degradation(15s);
}

TEST_P(Degradation, KeepsAPodThatIsTwiceAsSlow) {
  start_fleet();
  start_fault({.kind = FaultKind::kThrottleCompute,
               .target = "pod/0",
               .duration = 30s,
               .compute_slowdown = 2});
  check_no_degradation(30s);
}

TEST_P(Degradation, KeepsPodsOfMachinesThatPauseNowAndThen) {
  start_fleet();
  Random random(1);
  // Each machine loses about a twelfth of its time.
  for (int index = 0; index < 300; ++index) {
    for (const char* role : {"pod", "decode", "gateway"}) {
      start_fault({.kind = FaultKind::kPause,
                   .target = fmt::format("{}/{}", role, random.draw_index(kPodCount)),
                   .duration = random.draw_duration(1ms, 200ms)});
    }
    send_load(100ms);
  }
  check_no_degradation(1s);
}

INSTANTIATE_TEST_SUITE_P(, Degradation, ::testing::Values(2, 264),
                         ::testing::PrintToStringParamName());

}  // namespace
}  // namespace kvhandoff::simulation
