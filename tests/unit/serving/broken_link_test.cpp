// A broken link between one decode worker and one pod is no fault of that pod.
#include "unit/serving/traffic_fixture.h"

namespace kvhandoff::simulation {
namespace {

using BrokenLink = TrafficFixture;

TEST_F(BrokenLink, DoesNotDegradeItsPodForTheOtherWorkers) {
  start_cluster({.pod_count = 3, .ranks_per_pod = 1, .worker_count = 4}, FaultExtent::kAnyNode);
  wait_for_requests(send_requests(3s, 50ms, 20));
  std::map<std::string, int> load_counts;
  for (const LoggedEvent& load : events_->find_events("transfer_end")) {
    if (load.event.domain.pod == "pod/0") ++load_counts[load.node];
  }
  const std::string worker = std::ranges::max_element(load_counts, {}, [](const auto& entry) {
                               return entry.second;
                             })->first;
  start_fault({.kind = FaultKind::kPartition, .target = worker, .duration = 30s, .peer = "pod/0"});
  const Clients clients = send_requests(30s, 50ms, 20);
  EXPECT_EQ(wait_for_requests(clients).error_count, 0);
  EXPECT_EQ(events_->count_events("pod_degraded"), 0);
  EXPECT_GT(get_dispatch_share(clients, "pod/0"), 0.25);
}

}  // namespace
}  // namespace kvhandoff::simulation
