#include "unit/check/record_fixture.h"

namespace kvhandoff::check {
namespace {

class RecoveryTest : public RecordFixture {
 protected:
  void add_traffic_on_other_pod(int request_count) {
    for (int index = 0; index < request_count; ++index) {
      add_transfer(20'000 + index, std::to_string(index), "pod/1");
    }
  }
};

TEST_F(RecoveryTest, RejectsPoolThatIsNotFull) {
  EXPECT_FALSE(is_exercised(Promise::kRecovery));
  NodeSample& node = add_final_state().nodes.front();
  node.pool_used_bytes = 4096;
  EXPECT_THAT(list_violations(), ElementsAre("recovery: pool_not_full"));
  node.pool_used_bytes = 0;
  node.open_request_count = 1;
  EXPECT_THAT(list_violations(), ElementsAre("recovery: pool_not_full"));
}

TEST_F(RecoveryTest, RejectsHeldOfferOfAPausedConsumerOnEveryTransport) {
  add_transfer(1000);
  remove_events("release");
  add_final_state().nodes.back().pool_used_bytes = 4096;
  add_fault("pause", "decode/0", 1050);
  EXPECT_THAT(list_violations(),
              ElementsAre("recovery: offer_never_released", "recovery: pool_not_full"));
  record_.run.settings.transport = "ucx";
  EXPECT_THAT(list_violations(),
              ElementsAre("recovery: offer_never_released", "recovery: pool_not_full"));
}

TEST_F(RecoveryTest, RejectsNodeThatVanishedWithoutFault) {
  std::vector<NodeSample>& nodes = add_final_state().nodes;
  std::erase_if(nodes, [](const NodeSample& node) { return node.node == "decode/1"; });
  add_fault("kill", "decode/1", 1000, 2000);
  EXPECT_THAT(list_violations(), ElementsAre("recovery: node_lost"));
  add_fault("kill", "decode/1", 3000);
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(RecoveryTest, RejectsPodThatStaysExcludedLongAfterItsFault) {
  add_final_state().pods.front().verdict = "quarantined";
  FaultRecord& fault = add_fault("freeze_data", "pod/0", 1000, 58'000);
  EXPECT_THAT(list_violations(), IsEmpty());
  fault.end_ms = 50'000;
  EXPECT_THAT(list_violations(), ElementsAre("recovery: pod_not_readmitted"));
}

TEST_F(RecoveryTest, AllowsBackoffForPodThatFlaps) {
  add_final_state().pods.front().verdict = "quarantined";
  add_fault("throttle_data", "pod/0", 1000, 50'000);
  for (int vote_index = 0; vote_index < 7; ++vote_index) {
    add_verdict(2000 + 1000 * vote_index, "pod/0", "quarantined");
    get_event("verdict").event = "vote";
  }
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(RecoveryTest, ExpectsNoTransferFromRecoveredPodInLightTraffic) {
  add_fault("freeze_data", "pod/0", 1000, 2000);
  add_traffic_on_other_pod(79);
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(RecoveryTest, RejectsRecoveredPodThatServesNoTransfer) {
  add_fault("freeze_data", "pod/0", 1000, 2000);
  add_traffic_on_other_pod(80);
  EXPECT_THAT(list_violations(), ElementsAre("recovery: pod_not_used"));
  add_transfer(30'000);
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(RecoveryTest, PrefixCacheHitsAreNotExpectedOnARecoveredPod) {
  add_fault("freeze_data", "pod/0", 1000, 2000);
  add_traffic_on_other_pod(80);
  record_.run.settings.prefix_cache_tokens = 1'000'000;
  record_.run.settings.prefill_us_per_token = 10;
  // Each prefill takes 35 ms.
  for (RequestRecord& request : record_.requests) request.input_length = 3000;
  EXPECT_THAT(list_violations(), ElementsAre("recovery: pod_not_used"));
  get_request().input_length = 10'000;
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(RecoveryTest, FallbackCountsUnlessItWasPlannedOrItsWorkerHadAFault) {
  add_fault("freeze_data", "pod/0", 1000, 2000);
  add_traffic_on_other_pod(79);
  add_fallback(30'000, 30'400);
  EXPECT_THAT(list_violations(), ElementsAre("recovery: pod_not_used"));
  add_fault("freeze_data", "decode/0", 29'000);
  EXPECT_THAT(list_violations(), IsEmpty());
  record_.faults.pop_back();
  get_event("fallback").reason = "short_prefill";
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(RecoveryTest, ExpectsNoReadmissionWithoutTrackerMajority) {
  add_fault("freeze_data", "pod/0", 1000, 2000);
  add_traffic_on_other_pod(80);
  add_fault("kill", "tracker/0", 1000);
  add_fault("kill", "tracker/1", 1000);
  EXPECT_THAT(list_violations(), IsEmpty());
}

}  // namespace
}  // namespace kvhandoff::check
