// The running streams of a gateway whose connections end without a reset.
#include "unit/serving/cluster_fixture.h"

namespace kvhandoff::simulation {
namespace {

class LostGateway : public ClusterFixture {
 protected:
  /// Its response takes 100 s.
  const Client& start_long_stream() {
    start_cluster({}, FaultExtent::kAnyNode);
    const Client& client = start_request(100, 2000);
    simulation_->run_for(1s);
    EXPECT_EQ(events_->count_events("first_token"), 1);
    return client;
  }
};

TEST_F(LostGateway, WorkerEndsItsStreams) {
  start_long_stream();
  start_fault({.kind = FaultKind::kPowerLoss, .target = "gateway/0", .duration = 71s});
  simulation_->run_for(70s);
  EXPECT_EQ(events_->count_events("decode_end", "cancelled"), 1);
}

TEST_F(LostGateway, StreamOutlastsANewConnectionToTheAgent) {
  const Client& client = start_long_stream();
  start_fault({.kind = FaultKind::kPartition, .target = "gateway/0", .duration = 3s});
  simulation_->run_for(80s);
  EXPECT_FALSE(client.has_ended());
  expect_completion(client);
  EXPECT_EQ(events_->count_events("admit"), 1);
}

TEST_F(LostGateway, StreamOutlastsACutOfItsOnlyWorker) {
  const Client& client = start_long_stream();
  start_fault({.kind = FaultKind::kPartition, .target = "decode/0", .duration = 55s});
  simulation_->run_for(80s);
  expect_completion(client);
  EXPECT_EQ(events_->count_events("decode_end", "cancelled"), 0);
}

}  // namespace
}  // namespace kvhandoff::simulation
