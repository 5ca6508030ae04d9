#include <gmock/gmock.h>

#include "unit/check/record_fixture.h"

namespace kvhandoff::check {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ImportedFaultTest : public RecordFixture {
 protected:
  void import_fault(const char* action, const char* target) {
    add_fault(action, target, 1000).applied_ms = 1000;
  }
  void add_rank_event(double time_ms, const char* node) {
    add_event(
        {.time_ms = time_ms, .node = node, .event = "view", .pod = "pod/1", .verdict = "healthy"});
  }
  void expect_missing_verdict() {
    EXPECT_THAT(list_violations(), ElementsAre("dead_pod_exclusion: missing_verdict"));
  }
};

TEST_F(ImportedFaultTest, VerdictBoundBeginsWhenTheFirstRankMayHaveStopped) {
  import_fault("pause", "pod/0");
  add_rank_event(1600, "pod/0/rank/0");
  add_rank_event(1900, "pod/0/rank/1");
  add_verdict(3600, "pod/0");
  EXPECT_THAT(list_violations(), IsEmpty());
  get_event("verdict").time_ms = 3602;
  expect_missing_verdict();
}

TEST_F(ImportedFaultTest, EventsOfAnotherRankDoNotExtendTheBound) {
  import_fault("kill", "pod/0/rank/0");
  add_rank_event(1600, "pod/0/rank/1");
  add_verdict(3100, "pod/0");
  expect_missing_verdict();
  add_rank_event(1600, "pod/0/rank/0");
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(ImportedFaultTest, EventsDuringAPartitionDoNotExtendTheBound) {
  import_fault("partition", "pod/0/rank/0");
  add_rank_event(1600, "pod/0/rank/0");
  add_verdict(3100, "pod/0");
  expect_missing_verdict();
}

TEST_F(ImportedFaultTest, EventAfterAnUnrecordedResumptionDoesNotExtendTheBound) {
  import_fault("pause", "pod/0/rank/0");
  add_rank_event(3050, "pod/0/rank/0");
  add_verdict(3100, "pod/0");
  expect_missing_verdict();
}

TEST_F(ImportedFaultTest, ClockUncertaintyDoesNotExtendTheBound) {
  import_fault("pause", "pod/0/rank/0");
  add_rank_event(1600, "pod/0/rank/0");
  get_event("view").uncertainty_ms = 550;
  add_verdict(3100, "pod/0");
  expect_missing_verdict();
}

}  // namespace
}  // namespace kvhandoff::check
