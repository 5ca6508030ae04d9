// The fleet refuses promptly what it cannot serve, and nothing else.
#include <fmt/format.h>

#include "unit/serving/traffic_fixture.h"

namespace kvhandoff::simulation {
namespace {

using Admission = TrafficFixture;

enum class Bottleneck { kPrefill, kDecodeCache, kStreamCount };

/// The parameters are the bottleneck, the multiple of its capacity, and whether requests stream.
class Excess : public TrafficFixture,
               public ::testing::WithParamInterface<std::tuple<Bottleneck, int, bool>> {};

TEST_P(Excess, IsRefusedWithin50MillisecondsAndTheRestIsServed) {
  const auto [bottleneck, multiple, is_streaming] = GetParam();
  // A response takes 100 ms of prefill and 1.9 s of decode. Each bottleneck allows 20 a second.
  Topology topology{.ranks_per_pod = bottleneck == Bottleneck::kPrefill ? 1UL : 4UL,
                    .worker_count = 2,
                    .gateway_count = 2,
                    .worker_pool_blocks = 1024};
  if (bottleneck == Bottleneck::kDecodeCache) topology.decode_cache_tokens = 20UL * (100 + 39);
  if (bottleneck == Bottleneck::kStreamCount) topology.max_stream_count = 20;
  start_cluster(topology, FaultExtent::kNone);
  const TrafficOptions traffic{
      8s, Duration(50ms) / multiple, {.max_tokens = 39, .is_streaming = is_streaming}};
  // The start counts as a burst, which may wait longer.
  const Clients first_clients = send_traffic(traffic);
  const TrafficResult sustained = wait_for_requests(send_traffic(traffic));
  for (const TrafficResult& result : {wait_for_requests(first_clients), sustained}) {
    EXPECT_EQ(result.error_count, result.refused_count);
    EXPECT_GE(result.completed_count, 0.9 * 8 * 20);
    EXPECT_LE(result.refusal_time_p99, 50ms);
  }
  EXPECT_LE(sustained.extra_wait_p99, 2s + (is_streaming ? 0ms : 1900ms));
  EXPECT_EQ(events_->count_events("prefill_end"), events_->count_events("transfer_end"));
}

std::string format_excess_name(const ::testing::TestParamInfo<Excess::ParamType>& test) {
  const auto [bottleneck, multiple, is_streaming] = test.param;
  constexpr std::array kNames{"prefill", "decode_cache", "stream_count"};
  return fmt::format("{}_{}_{}", kNames.at(static_cast<std::size_t>(bottleneck)), multiple,
                     is_streaming ? "streaming" : "not_streaming");
}

INSTANTIATE_TEST_SUITE_P(, Excess,
                         ::testing::Combine(::testing::Values(Bottleneck::kPrefill,
                                                              Bottleneck::kDecodeCache,
                                                              Bottleneck::kStreamCount),
                                            ::testing::Values(3, 10), ::testing::Bool()),
                         format_excess_name);

TEST_F(Admission, SlowWorkersWithoutPodsFailNoAcceptedRequestWithOrWithoutAStream) {
  start_cluster({.worker_count = 2, .worker_pool_blocks = 4096}, FaultExtent::kAnyNode);
  wait_for_requests(send_requests(4s, 500ms, 250, 5));
  start_fault({.kind = FaultKind::kKill, .target = "pod", .duration = 90s});
  start_fault({.kind = FaultKind::kThrottleCompute,
               .target = "decode",
               .duration = 90s,
               .compute_slowdown = 2});
  for (const bool is_streaming : {false, true}) {
    // The workers prefill 4 requests a second, and get 8.
    const TrafficResult result = wait_for_requests(send_traffic(
        {30s,
         125ms,
         {.token_count = 250, .max_tokens = 5, .timeout = 10s, .is_streaming = is_streaming}}));
    EXPECT_EQ(result.error_count, result.refused_count);
    EXPECT_GE(result.completed_count, 0.9 * 30 * 4);
    EXPECT_LE(result.max_response_time, 10s);
  }
}

TEST_F(Admission, CachedSystemPromptCostsNothing) {
  start_cluster(
      {.ranks_per_pod = 1,
       .worker_count = 2,
       .model = {.kv_bytes_per_token = 8, .block_bytes = 512, .prefill_us_per_token = 500},
       .rank_pool_blocks = 4096,
       .worker_pool_blocks = 4096,
       .prefix_cache_tokens = 100'000},
      FaultExtent::kNone);
  const RequestOptions request{.token_count = 6050, .shared_prefix_tokens = 6000};
  const auto send_burst = [&](std::size_t count) {
    Clients clients(count);
    for (const Client*& client : clients) client = &start_request(request);
    return wait_for_requests(clients);
  };
  ASSERT_EQ(send_burst(2).error_count, 0);
  const TrafficResult result = send_burst(20);
  EXPECT_EQ(result.error_count, 0);
  EXPECT_LT(result.max_ttft, 1s);
}

TEST_F(Admission, ShortTimeoutRefusesNothingThatWouldBeInTime) {
  start_cluster({.pod_count = 6,
                 .ranks_per_pod = 4,
                 .worker_count = 10,
                 .gateway_count = 2,
                 .worker_pool_blocks = 1024},
                FaultExtent::kNone);
  // The longest prompt takes 683 ms, and the ranks are less than half busy.
  const TrafficResult result = wait_for_requests(send_traffic(
      {.duration = 20s, .interval = 10ms, .request = {.timeout = 1200ms}, .is_random = true}));
  EXPECT_EQ(result.error_count, 0);
}

TEST_F(Admission, FleetThatIsFarSlowerThanAGpuCausesNoFallback) {
  Topology topology{.ranks_per_pod = 1, .worker_pool_blocks = 1024};
  topology.model.prefill_us_per_token = 3000;
  start_cluster(topology, FaultExtent::kNone);
  const TrafficResult result = wait_for_requests(send_requests(32s, 1600ms, 1000));
  EXPECT_EQ(result.error_count + result.fallback_count, 0);
}

TEST_F(Admission, PromptLongerThanAnyMeasuredOneCausesNoFallback) {
  start_cluster({.rank_pool_blocks = 512, .worker_pool_blocks = 512}, FaultExtent::kNone);
  wait_for_requests(send_requests(1s, 100ms, 20));
  for (int count = 0; count < 2; ++count) expect_completion(start_request(16'000));
  EXPECT_EQ(events_->count_events("fallback"), 0);
}

}  // namespace
}  // namespace kvhandoff::simulation
