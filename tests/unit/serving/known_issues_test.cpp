// Tests of docs/known-issues.md for admission. Each expects its bug to fail one assertion.
#include <gtest/gtest-spi.h>

#include "unit/serving/traffic_fixture.h"

namespace kvhandoff::simulation {
namespace {

using KnownIssueOfAdmission = TrafficFixture;

TEST_F(KnownIssueOfAdmission, SlowdownAfterAdmissionFailsARequest) {
  start_cluster({.pod_count = 1, .ranks_per_pod = 1}, FaultExtent::kAnyNode);
  const Client& client = start_request(1000, 1, 4s);
  wait_for_admission();
  for (const char* target : {"pod", "decode"}) {
    start_fault({.kind = FaultKind::kThrottleCompute, .target = target, .duration = 5s});
  }
  EXPECT_LE(wait_for_end(client), 4s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(events_->count_events("finish", "failed"), 0), "failed");
}

// Steps of 40 ms leave prefill 20% of the device, and the idle worker's probes assume 60%.
TEST_F(KnownIssueOfAdmission, SlowIdleWorkerUnderestimatesItsDecodeSteps) {
  Topology topology{.pod_count = 0, .worker_count = 1};
  topology.model.decode_step_us = 20'000;
  start_cluster(topology, FaultExtent::kAnyNode);
  start_fault({.kind = FaultKind::kThrottleCompute,
               .target = "decode",
               .duration = 30s,
               .compute_slowdown = 2});
  simulation_->run_for(10s);
  const Client& stream = start_request(1, 200, 60s);
  const Client& client = start_request(1000, 1, 7s);
  wait_for_end(client);
  wait_for_end(stream);
  ASSERT_EQ(events_->count_events("admit"), 2);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(events_->count_events("finish", "failed"), 0), "failed");
}

TEST_F(KnownIssueOfAdmission, RetransmissionFailsARequestWithoutSlack) {
  start_cluster({}, FaultExtent::kAnyNode, {.retransmission_delay = 200ms});
  const Client& client = start_request(100, 1, 300ms);
  const Member& worker = *get_fleet().find_members(wait_for_admission().node).front();
  // The first token and its retransmissions are lost.
  simulation_->get_world().get_network().set_link_conditions(worker.process->get_node(),
                                                             {.loss_probability = 1});
  wait_for_end(client);
  simulation_->get_world().get_network().set_link_conditions(worker.process->get_node(), {});
  simulation_->run_for(5s);
  ASSERT_EQ(events_->count_events("first_token"), 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(events_->count_events("finish", "failed"), 0), "failed");
}

TEST_F(KnownIssueOfAdmission, IdleClusterAnswers429WithinTheAdmissionMargin) {
  start_cluster({}, FaultExtent::kNone);
  ASSERT_LT(expect_completion(start_request(1000)), 1050ms);
  const Client& client = start_request(1000, 1, 1250ms);
  wait_for_end(client);
  const bool is_overloaded = client.get_error_kind() == ErrorKind::kOverloaded;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_overloaded), "is_overloaded");
}

TEST_F(KnownIssueOfAdmission, TimeoutThatOnlyAStripedHandoffMeetsIsRejected) {
  start_cluster({.ranks_per_pod = 4, .is_striped = true}, FaultExtent::kNone);
  ASSERT_LT(expect_completion(start_request(2000)), 600ms);
  wait_for_end(start_request(2000, 1, 1500ms));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(events_->count_events("finish", "rejected"), 0), "rejected");
}

// Other programs take most of the CPUs for 3 s, and the queues could be served within the timeout.
TEST_F(KnownIssueOfAdmission, ShortLossOfSharedCpusCausesRefusals) {
  start_cluster({.pod_count = 4, .worker_count = 2, .shared_cpu_count = 12}, FaultExtent::kAnyNode);
  const TrafficOptions traffic{3s, 8ms, {.token_count = 50, .timeout = 60s}};
  ASSERT_EQ(wait_for_requests(send_traffic(traffic)).error_count, 0);
  start_fault(
      {.kind = FaultKind::kCpuContention, .target = "pod/0", .duration = 3s, .program_count = 11});
  const TrafficResult result = wait_for_requests(send_traffic(traffic));
  ASSERT_EQ(result.error_count, result.refused_count);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result.refused_count, 0), "refused_count");
}

}  // namespace
}  // namespace kvhandoff::simulation
