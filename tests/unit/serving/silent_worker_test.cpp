// A decode worker that is silent before the first token of a response that is no stream.
#include "unit/serving/cluster_fixture.h"

namespace kvhandoff::simulation {
namespace {

class SilentWorker : public ClusterFixture {
 protected:
  /// Cuts the request's worker off from the gateway, from 400 ms into a prefill of 1 s.
  Client& start_request_and_partition(Duration timeout, Duration partition_duration) {
    start_cluster({.worker_count = 2});
    Client& client =
        start_request({.token_count = 1000, .timeout = timeout, .is_streaming = false});
    const std::string worker = wait_for_admission().node;
    simulation_->run_for(400ms);
    start_fault({.kind = FaultKind::kPartition,
                 .target = worker,
                 .duration = partition_duration,
                 .peer = "gateway"});
    return client;
  }
};

TEST_F(SilentWorker, KeepsARequestThatNoOtherWorkerCanFinishInTime) {
  expect_completion(start_request_and_partition(1600ms, 500ms));
  EXPECT_EQ(events_->find_events("first_token").at(0).node, events_->find_events("admit")[0].node);
  EXPECT_EQ(events_->count_events("first_token"), 1);
}

TEST_F(SilentWorker, LosesARequestThatAnotherWorkerCanFinishInTime) {
  expect_completion(start_request_and_partition(2500ms, 5s));
  EXPECT_EQ(events_->count_events("admit"), 2);
}

}  // namespace
}  // namespace kvhandoff::simulation
