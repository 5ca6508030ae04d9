// Packet loss that has its cause at one gateway.
#include "unit/serving/traffic_fixture.h"

namespace kvhandoff::simulation {
namespace {

using LossyGateway = TrafficFixture;

TEST_F(LossyGateway, DegradesNoPodForTheOtherGateway) {
  start_cluster({.pod_count = 2, .ranks_per_pod = 1, .worker_count = 2, .gateway_count = 2},
                FaultExtent::kAnyNode, {.retransmission_delay = 200ms});
  start_fault({.kind = FaultKind::kPacketLoss, .target = "gateway/1", .duration = 60s});
  wait_for_requests(send_traffic({60s, 130ms, {.token_count = 200}, true}));
  EXPECT_EQ(
      std::ranges::count(events_->find_events("pod_degraded"), "gateway/0", &LoggedEvent::node), 0);
}

}  // namespace
}  // namespace kvhandoff::simulation
