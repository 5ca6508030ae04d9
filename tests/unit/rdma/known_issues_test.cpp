// Tests of docs/known-issues.md for RDMA. Each expects its bug to fail one assertion.
#include <gtest/gtest-spi.h>

#include "kvhandoff/default_timeouts.h"
#include "unit/rdma/rdma_fixture.h"

namespace kvhandoff::rdma {
namespace {

using namespace std::chrono_literals;
using KnownIssueOfTheFabric = MockFixture;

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
