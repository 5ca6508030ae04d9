// Records of a cluster that `bench` did not start, and that has its own names and history.
#include <stdexcept>

#include "tools/check/clock_alignment.h"
#include "unit/check/record_fixture.h"

namespace kvhandoff::check {
namespace {

class RunningClusterTest : public RecordFixture {
 protected:
  RunningClusterTest() { add_transfer(1000); }

  void rename_node(std::string_view old_name, std::string_view new_name) {
    for (EventRecord& event : record_.events) {
      if (event.node == old_name) event.node = new_name;
    }
  }

  /// The pods have a clock of their own, without an offset. Returns "" on success.
  std::string get_alignment_error() {
    ClockAssignment clocks{.estimated_offsets_ms = {0, 0}};
    for (const EventRecord& event : record_.events) {
      clocks.clock_indices.push_back(event.node.starts_with("pod/") ? 1 : 0);
    }
    try {
      align_clocks(clocks, record_);
      return "";
    } catch (const std::runtime_error& error) {
      return error.what();
    }
  }
};

TEST_F(RunningClusterTest, NodeWithAnotherNameCountsForItsRole) {
  rename_node("tracker/2", "tracker/hostname/4321");
  rename_node("tracker/1", "trackers-1");
  rename_node("pod/3/rank/0", "prefill-7f9c/rank/0");
  EXPECT_THAT(list_violations(), IsEmpty());
  record_.run.settings.decode_workers = 3;
  EXPECT_THAT(list_violations(), ElementsAre("complete_record: missing_node"));
}

TEST_F(RunningClusterTest, NodeWithAnotherNameReplacesNoneOfAnotherRole) {
  rename_node("decode/1", "tracker/hostname/4321");
  rename_node("pod/3/rank/0", "gateway/hostname/4322");
  EXPECT_THAT(list_violations(),
              ElementsAre("complete_record: missing_node", "complete_record: missing_node"));
}

TEST_F(RunningClusterTest, TargetOfAFaultNeedsItsName) {
  rename_node("tracker/2", "tracker/hostname/4321");
  add_fault("reset_connections", "all", 5000, 5001);
  EXPECT_THAT(list_violations(), IsEmpty());
  add_fault("pause", "tracker/2", 5000, 5100);
  EXPECT_THAT(list_violations(), ElementsAre("complete_record: missing_node"));
}

TEST_F(RunningClusterTest, ClusterThatBenchStartedNeedsEveryName) {
  rename_node("tracker/2", "tracker/hostname/4321");
  add_final_state();
  EXPECT_THAT(list_violations(), ElementsAre("complete_record: missing_node"));
}

TEST_F(RunningClusterTest, OnlyAFaultOfTheGatewayThatReceivedARequestExcusesItsLoss) {
  record_.run.settings.gateways = 2;
  rename_node("gateway/0", "gateway/1");
  add_event({.time_ms = -1000, .node = "gateway/0", .event = "node_start"});
  get_request().outcome = "disconnected";
  FaultRecord& kill = add_fault("kill", "gateway/0", 1400);
  EXPECT_THAT(list_violations(), ElementsAre("exactly_once: lost_response"));
  kill.target = "gateway/1";
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(RunningClusterTest, RequestThatNoGatewayReceivedBelongsToThoseBehindItsUrl) {
  record_.run.settings.gateways = 2;
  rename_node("gateway/0", "gateway/1");
  add_event({.time_ms = -1000, .node = "gateway/0", .event = "node_start"});
  record_.requests.push_back({.request_id = "unsent",
                              .sent_ms = 9000,
                              .deadline_ms = 19'000,
                              .outcome = "disconnected",
                              .end_ms = 9001});
  ++record_.run.request_count;
  FaultRecord& kill = add_fault("kill", "gateway/1", 8000);
  EXPECT_THAT(list_violations(), IsEmpty());
  kill.target = "gateway/0";
  EXPECT_THAT(list_violations(), ElementsAre("overload_refusal: not_retryable"));
  get_request().gateway = 1;
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(RunningClusterTest, VerdictFromBeforeTheRunIsFalseOnlyIfBenchStartedTheCluster) {
  add_verdict(-5000, "pod/0", "dead", 6);
  add_event({.time_ms = -4000, .node = "gateway/0", .event = "pod_degraded", .pod = "pod/1"});
  EXPECT_THAT(list_violations(), IsEmpty());
  EXPECT_EQ(run_check().false_verdicts.size(), 0);
  add_final_state();
  EXPECT_EQ(run_check().false_verdicts.size(), 2);
}

TEST_F(RunningClusterTest, ClocksAlignAfterAPodWasReplacedUnderItsName) {
  get_event("offer").incarnation = 7;
  // The admission of a predecessor on another machine, whose event files were not collected.
  add_event({.time_ms = -60'000,
             .node = "tracker/0",
             .event = "readmit",
             .pod = "pod/0",
             .incarnation = 6});
  EXPECT_EQ(get_alignment_error(), "");
  get_event("readmit").incarnation = 7;
  EXPECT_THAT(get_alignment_error(), HasSubstr("cannot align"));
}

}  // namespace
}  // namespace kvhandoff::check
