// Each exemption ends when its fault does, covers only what that fault explains, and is counted.
#include "tools/check/fault_timeline.h"
#include "unit/check/record_fixture.h"

namespace kvhandoff::check {
namespace {

class ExemptionTest : public RecordFixture {
 protected:
  void add_start(double time_ms, std::string_view node) {
    add_event({.time_ms = time_ms, .node = node, .event = "node_start"});
  }
  void restart_pod(double time_ms, const std::string& pod) {
    for (const char* rank : {"/rank/0", "/rank/1"}) {
      add_start(time_ms, record_.intern_string(pod + rank));
    }
  }
  /// Its deadline is 10 s after `sent_ms`.
  void add_failed_request(double sent_ms, double end_ms) {
    add_transfer(sent_ms, "request", "pod/3");
    get_request().outcome = "failed";
    get_request().end_ms = end_ms;
    get_event("finish").reason = "failed";
  }
  std::string format_report() { return format_result(run_check()); }
};

TEST_F(ExemptionTest, ImportedFaultEndsWhenItsNodeStartsAgain) {
  add_transfer(8000);
  get_request().outcome = "disconnected";
  FaultRecord& fault = add_fault("kill", "gateway/0", 1000);
  fault.applied_ms = fault.start_ms;
  EXPECT_THAT(list_violations(), IsEmpty());
  EXPECT_THAT(format_report(), HasSubstr("skipped 1 requests whose gateway was down or cut off"));

  add_start(1100, "gateway/0");
  for (const char* action : {"kill", "drain", "pause"}) {
    for (const std::optional<double> end_ms : {std::optional<double>(), {50'000}}) {
      for (const char* target : {"gateway/0", "all"}) {
        fault.action = action;
        fault.end_ms = end_ms;
        fault.target = target;
        EXPECT_THAT(list_violations(), Contains("exactly_once: lost_response"))
            << action << ' ' << target;
      }
    }
  }
}

TEST_F(ExemptionTest, RestartThatIsListedAfterItsStartDoesNotLastUntilTheNextOne) {
  add_start(950, "gateway/0");
  FaultRecord& fault = add_fault("restart", "gateway/0", 1000);
  fault.end_ms = fault.applied_ms = fault.start_ms;
  add_start(9000, "gateway/0");
  const auto get_end_ms = [&] {
    return FaultTimeline(record_).get_faults().front().possible.end_ms;
  };
  // The new process may have been the one that the restart killed.
  add_event({.time_ms = 1400, .node = "gateway/0", .event = "accept"});
  EXPECT_EQ(get_end_ms(), 9000);

  add_event({.time_ms = 8000, .node = "gateway/0", .event = "accept"});
  EXPECT_EQ(get_end_ms(), 1000);
}

TEST_F(ExemptionTest, StartThatMayPrecedeTheFaultDoesNotEndIt) {
  add_transfer(8000);
  get_request().outcome = "disconnected";
  add_fault("kill", "gateway/0", 1000);
  add_start(1100, "gateway/0");
  get_event("node_start").uncertainty_ms = 200;
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(ExemptionTest, FaultOfAHostEndsForEachPodThatRestarts) {
  add_fault("kill", "host/0", 500);
  for (const char* pod : {"pod/0", "pod/1"}) add_verdict(600, pod);
  restart_pod(1500, "pod/0");
  add_final_state().pods.front().verdict = "dead";
  EXPECT_THAT(list_violations(), ElementsAre("recovery: pod_not_readmitted"));
}

TEST_F(ExemptionTest, RestartedHostDoesNotCountAmongSeveralFailedHosts) {
  add_failed_request(20'000, 20'500);
  add_fault("kill", "host/0", 500);
  for (const char* pod : {"pod/0", "pod/1"}) add_verdict(600, pod);
  add_fault("freeze_data", "pod/2", 19'000);
  restart_pod(1500, "pod/0");
  EXPECT_THAT(format_report(), HasSubstr("skipped 1 requests during faults of several hosts"));
  restart_pod(1600, "pod/1");
  EXPECT_THAT(list_violations(), ElementsAre("overload_refusal: accepted_request_failed"));
}

TEST_F(ExemptionTest, PauseOfAGatewayExcusesNoBrokenConnection) {
  add_transfer(1000);
  get_request().outcome = "disconnected";
  add_fault("pause", "gateway/0", 1100, 1300);
  EXPECT_THAT(list_violations(), ElementsAre("exactly_once: lost_response"));
}

TEST_F(ExemptionTest, PauseOfAGatewayExcusesOnlyItsOwnDuration) {
  add_transfer(1000);
  get_request().first_token_ms = get_request().end_ms = 13'000;
  FaultRecord& pause = add_fault("pause", "gateway/0", 1100, 2100);
  EXPECT_THAT(list_violations(), ElementsAre("overload_refusal: queued_past_deadline"));
  pause.end_ms = 3100;
  EXPECT_THAT(list_violations(), IsEmpty());
  EXPECT_THAT(format_report(), HasSubstr("skipped 1 requests whose gateway was paused"));
}

TEST_F(ExemptionTest, PauseOfAGatewayExcusesAFailureOnlyNearTheDeadline) {
  add_failed_request(1000, 11'000);
  FaultRecord& pause = add_fault("pause", "gateway/0", 1100, 3100);
  EXPECT_THAT(list_violations(), ElementsAre("overload_refusal: accepted_request_failed"));
  pause.end_ms = 9000;
  EXPECT_THAT(list_violations(), IsEmpty());
  get_request().end_ms = 9500;
  EXPECT_THAT(list_violations(), ElementsAre("overload_refusal: accepted_request_failed"));
}

TEST_F(ExemptionTest, FaultThatSparesTheClientsIsNoOutageOfTheGateway) {
  add_transfer(1000);
  get_request().outcome = "disconnected";
  add_fault("partition", "gateway/0", 1100, 1300).peer = "tracker/0";
  add_fault("throttle_data", "all", 1100, 1300);
  EXPECT_THAT(list_violations(), ElementsAre("exactly_once: lost_response"));
}

TEST_F(ExemptionTest, RefusalsThatWereAllSkippedExerciseNothing) {
  add_refusal(1000);
  EXPECT_TRUE(is_exercised(Promise::kOverloadRefusal));
  add_fault("partition", "gateway/0", 900, 1300);
  EXPECT_FALSE(is_exercised(Promise::kOverloadRefusal));
}

TEST_F(ExemptionTest, EventsFromBeforeTheRunExerciseNothing) {
  add_transfer(8000);
  add_verdict(-5000, "pod/1");
  add_event({.time_ms = -5000, .node = "decode/0", .event = "late_bytes", .bytes = 100});
  EXPECT_FALSE(is_exercised(Promise::kDeadPodExclusion));
  EXPECT_FALSE(is_exercised(Promise::kBufferSafety));
}

}  // namespace
}  // namespace kvhandoff::check
