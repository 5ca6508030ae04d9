// The README's known issues of moved requests. Each test expects the one assertion that its bug
// fails.
#include <gtest/gtest-spi.h>

#include "unit/serving/traffic_fixture.h"

namespace kvhandoff::simulation {
namespace {

using KnownIssueOfMoves = TrafficFixture;

TEST_F(KnownIssueOfMoves, WaitingRequestCausesRefusalsOfSmallLongRequests) {
  start_cluster({.worker_count = 4, .decode_cache_tokens = 1000}, FaultExtent::kAnyNode);
  const Client& moved = start_request({.token_count = 600, .max_tokens = 100, .timeout = 60s});
  const std::string worker = wait_for_admission().node;
  for (int index = 0; index < 3; ++index) {
    start_request({.token_count = 100, .max_tokens = 400});
    wait_for_admission();
  }
  simulation_->run_for(1s);
  start_fault({.kind = FaultKind::kKill, .target = worker, .duration = 40s});
  simulation_->run_for(5s);
  const Client& client = start_request({.token_count = 20, .max_tokens = 100});
  wait_for_end(client);
  expect_completion(moved);
  const bool is_overloaded = client.get_error_kind() == ErrorKind::kOverloaded;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_overloaded), "is_overloaded");
}

}  // namespace
}  // namespace kvhandoff::simulation
