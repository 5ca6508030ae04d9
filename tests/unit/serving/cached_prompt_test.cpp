// The fake model's prefix cache: which prompts enter it, and what a hit costs.
#include "unit/serving/traffic_fixture.h"

namespace kvhandoff::simulation {
namespace {

class CachedPrompt : public TrafficFixture {
 protected:
  void set_min_kernel_time(std::string_view target, Duration time) {
    for (Member* member : get_fleet().find_members(target)) {
      member->process->get_node().host_conditions.min_kernel_time = time;
    }
  }
};

TEST_F(CachedPrompt, IncludesOneThatIsDeliveredBeforeItsLastStepEnds) {
  start_cluster(
      {.pod_count = 1, .ranks_per_pod = 1, .worker_count = 2, .prefix_cache_tokens = 10'000},
      FaultExtent::kAnyNode);
  Client& first = start_request({.token_count = 1000, .shared_prefix_tokens = 1000});
  const std::string worker = wait_for_admission().node;
  simulation_->run_for(970ms);
  // The kernel that publishes the last bytes now ends well after they were sent.
  set_min_kernel_time("pod/0", 60ms);
  expect_completion(first);
  ASSERT_TRUE(first.has_used_transfer());
  ASSERT_EQ(events_->count_events("prefill_end"), 0);
  set_min_kernel_time("pod/0", {});
  // The other worker has not cached the prompt.
  start_fault({.kind = FaultKind::kKill, .target = worker, .duration = 5s});
  simulation_->run_for(500ms);
  EXPECT_LT(expect_completion(start_request({.token_count = 1100, .shared_prefix_tokens = 1000})),
            300ms);
}

TEST_F(CachedPrompt, TakesNoStepsForItsCachedBlocks) {
  start_cluster(
      {.pod_count = 1, .ranks_per_pod = 1, .worker_count = 2, .prefix_cache_tokens = 10'000},
      FaultExtent::kOneHost);
  start_fault({.kind = FaultKind::kKill, .target = "pod/0", .duration = 5s});
  simulation_->run_for(100ms);
  // Writing the prefix again would take 200 steps, or 600 ms.
  set_min_kernel_time("decode", 3ms);
  RequestOptions request{.token_count = 1020, .shared_prefix_tokens = 1000};
  for (int index = 0; index < 2; ++index) expect_completion(start_request(request));
  request.timeout = 400ms;
  EXPECT_LT(expect_completion(start_request(request)), 150ms);
}

TEST_F(CachedPrompt, DelayOfAShortPrefixIsNotExtrapolatedToALongOne) {
  start_cluster({.pod_count = 1, .ranks_per_pod = 1, .prefix_cache_tokens = 10'000},
                FaultExtent::kAnyNode);
  start_fault({.kind = FaultKind::kKill, .target = "pod/0", .duration = 10s});
  simulation_->run_for(100ms);
  RequestOptions long_request{.token_count = 3020, .shared_prefix_tokens = 3000};
  expect_completion(start_request(long_request));
  set_min_kernel_time("decode", 3ms);
  expect_completion(start_request({.token_count = 203, .shared_prefix_tokens = 200}));
  set_min_kernel_time("decode", {});
  long_request.timeout = 1s;
  expect_completion(start_request(long_request));
}

}  // namespace
}  // namespace kvhandoff::simulation
