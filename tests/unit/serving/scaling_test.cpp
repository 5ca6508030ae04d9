#include "unit/serving/traffic_fixture.h"

namespace kvhandoff::simulation {
namespace {

/// Every request has 100 ms of prefill.
class ScalingTest : public TrafficFixture {
 protected:
  void start_fleet(std::size_t pod_count, std::size_t worker_count, std::size_t max_stream_count) {
    start_cluster({.pod_count = pod_count,
                   .ranks_per_pod = 1,
                   .worker_count = worker_count,
                   .gateway_count = 2,
                   .worker_pool_blocks = 1024,
                   .max_stream_count = max_stream_count});
  }
  /// Only the first gateway gets requests.
  void send_load(Duration interval, std::uint32_t max_tokens) {
    for (const TimePoint end = get_time() + 35s; get_time() < end; simulation_->run_for(interval)) {
      start_request(100, max_tokens);
    }
  }
  /// Reads the second gateway.
  double get_gauge(std::string_view name, const std::string& role) {
    for (const serving::Gauge& gauge :
         get_fleet().find_members("gateway/1").front()->get_gateway().get_gauges()) {
      if (gauge.name == name && gauge.labels.back().second == role) return gauge.value;
    }
    throw std::runtime_error("the gateway has no such gauge");
  }
  std::set<std::string> collect_refusal_causes() {
    std::set<std::string> causes;
    for (const LoggedEvent& logged : events_->find_events("finish", "refused")) {
      causes.insert(logged.event.detail);
    }
    return causes;
  }
};

TEST_F(ScalingTest, PrefillOverloadThatFillsTheDecodeInstancesAsksOnlyForPrefill) {
  start_fleet(1, 2, 6);
  send_load(50ms, 2);
  EXPECT_EQ(collect_refusal_causes(), std::set<std::string>{"prefill_queue"});
  EXPECT_NEAR(get_gauge("demanded_instances", "prefill"), 2, 0.2);
  EXPECT_EQ(get_gauge("required_instances", "prefill"), 4);
  // Both instances are full, and take half of the requests.
  EXPECT_LT(get_gauge("demanded_instances", "decode"), 1.4);
}

TEST_F(ScalingTest, DecodeOverloadCountsTheRefusalsOfAnotherGateway) {
  start_fleet(2, 1, 10);
  // Each request holds a stream for 2.1 s.
  send_load(100ms, 41);
  EXPECT_EQ(collect_refusal_causes(), std::set<std::string>{"decode_streams"});
  EXPECT_NEAR(get_gauge("demanded_instances", "decode"), 2.1, 0.2);
  EXPECT_EQ(get_gauge("required_instances", "decode"), 4);
  EXPECT_NEAR(get_gauge("demanded_instances", "prefill"), 1, 0.1);
  EXPECT_EQ(get_gauge("required_instances", "prefill"), 3);
}

TEST_F(ScalingTest, LocalPrefillWithoutPodsAsksForPrefillInstances) {
  start_fleet(0, 2, 100);
  send_load(100ms, 2);
  EXPECT_NEAR(get_gauge("demanded_instances", "prefill"), 1, 0.2);
  EXPECT_EQ(get_gauge("required_instances", "decode"), 2);
}

// Otherwise each drain of a scale-down would raise the signal again.
TEST_F(ScalingTest, CopiesOfHistoriesAreNoDemand) {
  start_cluster(
      {.pod_count = 4,
       .ranks_per_pod = 1,
       .worker_count = 2,
       .gateway_count = 2,
       .model = {.kv_bytes_per_token = 32, .block_bytes = 512, .prefill_us_per_token = 20'000},
       .prefix_cache_tokens = 1'000'000},
      FaultExtent::kAnyNode);
  for (int index = 0; index < 20; ++index) expect_completion(start_request(160));
  simulation_->run_for(35s);
  start_fault({.kind = FaultKind::kDrain, .target = "pod/0", .duration = 20s});
  simulation_->run_for(15s);
  ASSERT_GE(events_->count_events("history_load_end", "loaded"), 3);
  EXPECT_LT(get_gauge("demanded_instances", "prefill"), 0.001);
}

}  // namespace
}  // namespace kvhandoff::simulation
