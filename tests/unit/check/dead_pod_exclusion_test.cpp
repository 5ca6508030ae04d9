#include <gtest/gtest-spi.h>

#include "unit/check/record_fixture.h"

namespace kvhandoff::check {
namespace {

class DeadPodExclusionTest : public RecordFixture {
 protected:
  void add_vote(double time_ms, std::string_view tracker) {
    add_verdict(time_ms, "pod/0");
    get_event("verdict").node = tracker;
    get_event("verdict").event = "vote";
  }
};

TEST_F(DeadPodExclusionTest, AllowsTransferStartUpToTwoSecondsAfterVerdict) {
  add_verdict(1000, "pod/0");
  add_transfer(2996);
  EXPECT_THAT(list_violations(), IsEmpty());
  get_event("transfer_start").time_ms += 1;
  EXPECT_THAT(list_violations(), ElementsAre("dead_pod_exclusion: late_transfer_start"));
}

TEST_F(DeadPodExclusionTest, AllowsOtherPodsLaterIncarnationsAndQuarantine) {
  add_verdict(1000, "pod/1");
  add_verdict(1000, "pod/0", "dead", 6);
  add_verdict(1000, "pod/0", "quarantined");
  add_transfer(9000);
  EXPECT_THAT(list_violations(), IsEmpty());
  EXPECT_TRUE(is_exercised(Promise::kDeadPodExclusion));
}

TEST_F(DeadPodExclusionTest, RejectsLaterIncarnationWhileRankIsStillPaused) {
  add_fault("pause", "pod/0/rank/1", 500);
  add_verdict(1000, "pod/0", "dead", 6);
  add_transfer(9000);
  EXPECT_THAT(list_violations(), ElementsAre("dead_pod_exclusion: late_transfer_start"));
}

TEST_F(DeadPodExclusionTest, LateReturnOfTheInjectionDoesNotExtendAPause) {
  FaultRecord& fault = add_fault("pause", "pod/0", 500, 3800);
  fault.applied_ms = 800;
  fault.duration_ms = 3000;
  add_verdict(1000, "pod/0", "dead", 6);
  add_transfer(3520);
  EXPECT_THAT(list_violations(), IsEmpty());
  get_event("transfer_start").time_ms = 3490;
  EXPECT_THAT(list_violations(), testing::Contains("dead_pod_exclusion: late_transfer_start"));
}

TEST_F(DeadPodExclusionTest, AllowsLaterIncarnationOncePausedPodWasRestarted) {
  add_fault("pause", "pod/0", 500);
  add_verdict(1000, "pod/0", "dead", 6);
  add_fault("kill", "host/0", 4000, 4500);
  add_event({.time_ms = 4510, .node = "pod/0/rank/0", .event = "node_start"});
  add_transfer(9000);
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(DeadPodExclusionTest, CountsFromMajorityOfVotes) {
  add_vote(900, "tracker/1");
  add_vote(950, "tracker/1");
  add_transfer(4000);
  EXPECT_THAT(list_violations(), IsEmpty());
  add_vote(1000, "tracker/2");
  EXPECT_THAT(list_violations(), ElementsAre("dead_pod_exclusion: late_transfer_start"));
}

TEST_F(DeadPodExclusionTest, AllowsForClockUncertainty) {
  add_verdict(1000, "pod/0");
  add_transfer(3026);
  get_event("verdict").uncertainty_ms = 20;
  EXPECT_THAT(list_violations(), ElementsAre("dead_pod_exclusion: late_transfer_start"));
  get_event("transfer_start").uncertainty_ms = 20;
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(DeadPodExclusionTest, UsesConsumerViewWhenTrackerClockIsUnbounded) {
  add_verdict(1000, "pod/0");
  get_event("verdict").uncertainty_ms = 1e9;
  add_transfer(9000);
  EXPECT_THAT(list_violations(), IsEmpty());
  add_verdict(1000, "pod/0");
  get_event("verdict").node = "decode/1";
  get_event("verdict").event = "view";
  EXPECT_THAT(list_violations(), ElementsAre("dead_pod_exclusion: late_transfer_start"));
}

TEST_F(DeadPodExclusionTest, RequiresVerdictWithinTwoSecondsOfEachOutage) {
  for (const char* action : {"kill", "pause", "partition"}) {
    record_.faults.clear();
    remove_events("verdict");
    add_fault(action, "pod/2/rank/1", 1000);
    add_verdict(3002, "pod/2");
    EXPECT_THAT(list_violations(), ElementsAre("dead_pod_exclusion: missing_verdict")) << action;
    get_event("verdict").time_ms = 3000;
    EXPECT_THAT(list_violations(), IsEmpty()) << action;
  }
}

using KnownIssueOfImportedFaults = RecordFixture;

TEST_F(KnownIssueOfImportedFaults, LateInjectionLooksLikeALateVerdict) {
  // The pause takes effect at 1,600 ms, and its verdict follows after 1,500 ms.
  add_fault("pause", "pod/0", 1000).applied_ms = 1600;
  add_verdict(3100, "pod/0");
  ASSERT_THAT(list_violations(), IsEmpty());
  record_.faults.back().applied_ms = 1000;
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(list_violations(), IsEmpty()), "missing_verdict");
}

TEST_F(DeadPodExclusionTest, RequiresVerdictForEveryPodOfHost) {
  add_fault("partition", "host/0", 1000);
  add_verdict(1500, "pod/0");
  EXPECT_THAT(format_result(run_check()), HasSubstr("pod/1 was not declared dead"));
}

TEST_F(DeadPodExclusionTest, RequiresNewVerdictOnlyAfterReadmission) {
  add_fault("pause", "pod/0", 1000, 5000);
  add_verdict(1500, "pod/0");
  add_fault("kill", "pod/0", 5100);
  EXPECT_THAT(list_violations(), IsEmpty());
  add_event({.time_ms = 5050, .node = "tracker/0", .event = "readmit", .pod = "pod/0"});
  EXPECT_THAT(list_violations(), ElementsAre("dead_pod_exclusion: missing_verdict"));
}

TEST_F(DeadPodExclusionTest, RequiresVerdictOnlyWithTrackerMajority) {
  add_fault("kill", "pod/0", 5000);
  add_fault("kill", "tracker/1", 1000);
  EXPECT_THAT(list_violations(), ElementsAre("dead_pod_exclusion: missing_verdict"));
  add_fault("pause", "tracker/2", 4000, 6000);
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(DeadPodExclusionTest, RequiresNoVerdictWhileHeartbeatsCanContinue) {
  add_fault("pause", "pod/0", 1000, 1400);
  add_fault("pause", "pod/1/supervisor", 1000);
  add_fault("freeze_data", "pod/2", 1000);
  add_fault("partition", "pod/3", 1000).peer = "decode/0";
  add_fault("kill", "pod/0", 9000).error = "no such process";
  EXPECT_THAT(list_violations(), IsEmpty());
  EXPECT_FALSE(is_exercised(Promise::kDeadPodExclusion));
}

}  // namespace
}  // namespace kvhandoff::check
