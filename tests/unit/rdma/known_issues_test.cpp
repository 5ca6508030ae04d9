// Tests of docs/known-issues.md for RDMA. Each expects its bug to fail one assertion.
#include <gtest/gtest-spi.h>

#include "kvhandoff/default_timeouts.h"
#include "unit/rdma/rdma_fixture.h"

namespace kvhandoff::rdma {
namespace {

using namespace std::chrono_literals;
using KnownIssueOfTheFabric = MockFixture;

// Whether a failover is in time depends on the phase of a timer, so this repeats it.
TEST_F(KnownIssueOfTheFabric, ShortestSilenceTimeoutEndsALoadBeforeItsFailover) {
  loader_options_.silence_timeout = kMinSilenceTimeout;
  start_nodes();
  const auto run_handoff = [this] {
    Handoff handoff = start_handoff(kBlockBytes, 1);
    return handoff.result.get().fallback_reason;
  };
  const bool has_fallen_back = wait_until([&] {
    // A new loader has no back-off and no suspicion.
    drop_packets(false);
    stop_nodes();
    start_nodes();
    if (run_handoff()) return false;
    std::this_thread::sleep_for(50ms);
    if (get_peer().transport != Transport::kRdma) return false;
    drop_packets(true);
    const auto failover_count = events_.count_events("rdma_failover no_progress");
    return run_handoff() == FallbackReason::kSilent &&
           events_.count_events("rdma_failover no_progress") > failover_count;
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_fallen_back), "has_fallen_back");
}

TEST_F(KnownIssueOfTheFabric, NewNodeReusesTheContextOfARemovedDevice) {
  // The devices have returned once `open_device` runs again.
  static std::atomic<bool> is_removed;
  is_removed = false;
  verbs_.open_device = [](ibv_device* device) {
    is_removed = false;
    return MockFabric::get_verbs().open_device(device);
  };
  verbs_.query_port = [](ibv_context* context, std::uint8_t port, _compat_ibv_port_attr* result) {
    return is_removed ? ENODEV : MockFabric::get_verbs().query_port(context, port, result);
  };
  start_connected_nodes();
  stop_nodes();
  is_removed = true;
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(start_nodes()), "found no port");
}

TEST_F(KnownIssueOfTheFabric, SmallLoadWaitsBehindAWholeWindowOnASlowLink) {
  start_connected_nodes();
  mock_->bytes_per_second = 3.0 * kMebibyte;
  Handoff large = start_handoff(20 * kMebibyte, 1);
  wait_for_credits(large);
  const TimePoint start_time = std::chrono::steady_clock::now();
  Handoff small = start_handoff(kBlockBytes, 2);
  expect_delivery(small, 2);
  const Duration wait_time = std::chrono::steady_clock::now() - start_time;
  mock_->bytes_per_second = INFINITY;
  expect_delivery(large, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(wait_time, defaults::kStallTimeout), "wait_time");
}

}  // namespace
}  // namespace kvhandoff::rdma
