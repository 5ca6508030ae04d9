// Tests of docs/known-issues.md for rescues. Each expects its bug to fail one assertion.
#include <gtest/gtest-spi.h>

#include "unit/serving/traffic_fixture.h"

namespace kvhandoff::simulation {
namespace {

using KnownIssueOfRescues = TrafficFixture;

// No node has a fault, and all links are equally lossy. The target is 1 fallback in 1,000 handoffs.
TEST_F(KnownIssueOfRescues, UniformPacketLossCausesFallbacks) {
  start_cluster({.pod_count = 4, .worker_count = 2}, FaultExtent::kAnyNode,
                {.retransmission_delay = 200ms});
  Network& network = simulation_->get_world().get_network();
  const auto set_loss_probability = [&](double probability) {
    for (const Member* member : get_fleet().find_members("pod")) {
      network.set_link_conditions(member->process->get_node(), {.loss_probability = probability});
    }
  };
  set_loss_probability(0.02);
  const Clients clients = send_traffic({50s, 100ms, {.token_count = 100}});
  EXPECT_EQ(wait_for_requests(clients).error_count, 0);
  set_loss_probability(0);
  const std::size_t fallback_count = events_->count_events("fallback", "slow");
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(fallback_count, clients.size() / 1000), "fallback_count");
}

// Other programs take most of the CPUs of all nodes for 600 ms of each prefill.
TEST_F(KnownIssueOfRescues, BusySharedCpusCauseFallbacks) {
  start_cluster({.pod_count = 4, .worker_count = 2, .shared_cpu_count = 12}, FaultExtent::kAnyNode);
  Clients clients;
  for (int index = 0; index < 10; ++index) {
    clients.push_back(&start_request({.token_count = 500}));
    simulation_->run_for(100ms);
    start_fault({.kind = FaultKind::kCpuContention,
                 .target = "pod/0",
                 .duration = 600ms,
                 .program_count = 100});
    simulation_->run_for(3s);
  }
  const TrafficResult result = wait_for_requests(clients);
  ASSERT_EQ(result.error_count, result.refused_count);
  const std::size_t fallback_count = events_->count_events("fallback", "slow");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(fallback_count, 0), "fallback_count");
}

}  // namespace
}  // namespace kvhandoff::simulation
