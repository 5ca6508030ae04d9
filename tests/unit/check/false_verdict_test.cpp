#include "unit/check/record_fixture.h"

namespace kvhandoff::check {
namespace {

class FalseVerdictTest : public RecordFixture {
 protected:
  std::size_t count_false_verdicts() { return run_check().false_verdicts.size(); }
};

TEST_F(FalseVerdictTest, CountsEachPodIncarnationAndVerdictOnce) {
  add_verdict(1000, "pod/0");
  add_verdict(1001, "pod/0");
  add_verdict(1002, "pod/0", "quarantined");
  add_verdict(1003, "pod/0", "dead", 8);
  add_verdict(1004, "pod/1");
  EXPECT_EQ(count_false_verdicts(), 4);
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(FalseVerdictTest, AcceptsVerdictUpToTwoSecondsAfterFault) {
  add_fault("pause", "pod/0/rank/1", 1000, 1600);
  add_verdict(3600, "pod/0");
  EXPECT_EQ(count_false_verdicts(), 0);
  get_event("verdict").time_ms = 3601;
  EXPECT_EQ(count_false_verdicts(), 1);
}

TEST_F(FalseVerdictTest, CountsADegradedPodThatHadNoFault) {
  add_fault("throttle_compute", "pod/0", 1000, 4000);
  for (const char* pod : {"pod/0", "pod/1"}) {
    add_event({.time_ms = 2500, .node = "gateway/0", .event = "pod_degraded", .pod = pod});
  }
  EXPECT_EQ(count_false_verdicts(), 1);
}

TEST_F(FalseVerdictTest, IgnoresLateReportOfJustifiedVerdict) {
  add_fault("pause", "pod/0", 1000, 1600);
  add_verdict(1500, "pod/0");
  add_verdict(9000, "pod/0");
  EXPECT_EQ(count_false_verdicts(), 0);
}

TEST_F(FalseVerdictTest, CountsQuarantineThatRecursWithoutFault) {
  add_fault("freeze_data", "pod/0", 1000, 2000);
  add_verdict(1500, "pod/0", "quarantined");
  add_event({.time_ms = 2500, .node = "tracker/0", .event = "readmit", .pod = "pod/0"});
  add_verdict(9000, "pod/0", "quarantined");
  EXPECT_EQ(count_false_verdicts(), 1);
}

TEST_F(FalseVerdictTest, ThrottlingJustifiesOnlyQuarantine) {
  add_fault("throttle_data", "pod/0", 1000);
  add_verdict(1500, "pod/0", "quarantined");
  EXPECT_EQ(count_false_verdicts(), 0);
  add_verdict(1600, "pod/0");
  EXPECT_EQ(count_false_verdicts(), 1);
}

TEST_F(FalseVerdictTest, FaultOnSameHostJustifiesVerdictOnlyInHostScope) {
  add_fault("kill", "pod/0", 1000);
  add_verdict(1100, "pod/1");
  add_verdict(1100, "pod/2");
  EXPECT_EQ(count_false_verdicts(), 2);
  record_.run.settings.failure_domain = "host";
  EXPECT_EQ(count_false_verdicts(), 1);
}

TEST_F(FalseVerdictTest, FaultOnOtherRoleJustifiesNothing) {
  add_fault("pause", "decode/0", 1000);
  add_fault("partition", "tracker/1", 1000);
  add_verdict(1500, "pod/0");
  EXPECT_EQ(count_false_verdicts(), 1);
}

}  // namespace
}  // namespace kvhandoff::check
