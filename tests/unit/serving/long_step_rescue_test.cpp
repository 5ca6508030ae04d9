// Rescues in a loaded fleet whose prefill steps are as long as a real engine's.
#include <map>

#include "unit/serving/traffic_fixture.h"

namespace kvhandoff::simulation {
namespace {

constexpr std::size_t kMeanTokenCount = 264;
constexpr Duration kFaultTime = 1500ms;

class LongStepRescue : public TrafficFixture {
 protected:
  /// A token takes 1 ms, and a step 225 ms.
  void start_fleet() {
    start_cluster({.pod_count = 8,
                   .ranks_per_pod = 8,
                   .worker_count = 25,
                   .gateway_count = 4,
                   .model = {.kv_bytes_per_token = 256,
                             .block_bytes = 1024,
                             .prefill_us_per_token = 1000,
                             .decode_step_us = model::kFullSizeDecodeStepUs,
                             .prefill_step_tokens = 225},
                   .rank_pool_blocks = 2048,
                   .worker_pool_blocks = 4096,
                   .api_protocol = agent::ApiProtocol::kMultiplexed},
                  FaultExtent::kAnyNode, {.data_buffer_bytes = 4096});
    send_load(2s);
  }
  /// Sends 70% of what the ranks can prefill.
  void send_load(Duration duration) {
    for (const Client* client : send_traffic({.duration = duration,
                                .interval = kMeanTokenCount * 1000us / 45,
                                .request = {kMeanTokenCount, 5},
                                .is_random = true})) {
      clients_[client->get_request_id()] = client;
    }
  }
  /// Injects `fault` into each of `targets` in turn, and returns the share of the rescued requests
  /// whose first token came within 500 ms of their prefill time.
  double measure_timely_share(Fault fault, const std::vector<std::string>& targets) {
    std::vector<TimePoint> fault_times;
    for (const std::string& target : targets) {
      fault.target = target;
      fault.duration = kFaultTime;
      fault_times.push_back(get_time());
      start_fault(fault);
      send_load(2 * kFaultTime);
    }
    std::map<std::string, bool> is_timely_by_request;
    for (const LoggedEvent& logged : events_->find_events("fallback")) {
      if (logged.event.reason == "short_prefill") continue;
      const Client& client = *clients_.at(logged.event.request_id);
      expect_completion(client);
      const TimePoint fault_time = *std::prev(std::ranges::upper_bound(fault_times, logged.time));
      is_timely_by_request.emplace(
          client.get_request_id(),
          client.get_first_token_time() <= std::max(fault_time, client.get_start_time()) +
                                               client.get_prompt_token_count() * 1ms + 500ms);
    }
    EXPECT_GE(is_timely_by_request.size(), 40);
    return static_cast<double>(std::ranges::count_if(
               is_timely_by_request, [](const auto& entry) { return entry.second; })) /
           static_cast<double>(is_timely_by_request.size());
  }

  const std::vector<std::string> pods_{"pod/0", "pod/1", "pod/2", "pod/3", "pod/4", "pod/5"};
  std::map<std::string, const Client*> clients_;
};

TEST_F(LongStepRescue, LeavesASlowLinkInTime) {
  start_fleet();
  EXPECT_GE(
      measure_timely_share({.kind = FaultKind::kThrottleData, .bytes_per_second = 20'000}, pods_),
      0.93);
}

TEST_F(LongStepRescue, LeavesSlowDevicesInTime) {
  start_fleet();
  EXPECT_GE(measure_timely_share({.kind = FaultKind::kThrottleCompute}, pods_), 0.93);
}

TEST_F(LongStepRescue, FindsDevicesInTimeAfterAQuarterOfTheHostsPause) {
  start_fleet();
  EXPECT_GE(measure_timely_share({.kind = FaultKind::kPause},
                                 {"host/0,host/1", "host/2,host/3", "host/4,host/5",
                                  "host/6,host/7", "host/0,host/1", "host/2,host/3"}),
            0.93);
}

TEST_F(LongStepRescue, NoRequestFallsBackWithoutAFault) {
  start_fleet();
  send_load(8s);
  EXPECT_EQ(events_->count_events("fallback"), events_->count_events("fallback", "short_prefill"));
}

}  // namespace
}  // namespace kvhandoff::simulation
