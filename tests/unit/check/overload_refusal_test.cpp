#include "unit/check/record_fixture.h"

namespace kvhandoff::check {
namespace {

class OverloadRefusalTest : public RecordFixture {
 protected:
  void add_failure_after_admission() {
    add_transfer(1000);
    get_request().status = 503;
    get_request().outcome = "refused";
    get_request().retry_after_s = 1;
    get_request().first_token_ms.reset();
    get_event("finish").reason = "failed";
  }
};

TEST_F(OverloadRefusalTest, AcceptsRetryableRefusal) {
  EXPECT_FALSE(is_exercised(Promise::kOverloadRefusal));
  add_refusal(1000);
  EXPECT_THAT(list_violations(), IsEmpty());
  EXPECT_TRUE(is_exercised(Promise::kOverloadRefusal));
}

TEST_F(OverloadRefusalTest, RejectsRefusalWithoutRetryAfter) {
  add_refusal(1000);
  get_request().retry_after_s.reset();
  EXPECT_THAT(list_violations(), ElementsAre("overload_refusal: not_retryable"));
}

TEST_F(OverloadRefusalTest, RejectsOtherErrorsExceptForInvalidRequests) {
  add_refusal(1000);
  for (const char* outcome : {"failed", "disconnected", "timed_out"}) {
    get_request().outcome = outcome;
    EXPECT_THAT(list_violations(), ElementsAre("overload_refusal: not_retryable")) << outcome;
  }
  get_request().outcome = "rejected";
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(OverloadRefusalTest, RejectsRequestThatFailedForItsCredentialsOrAddress) {
  add_refusal(100);
  get_request().outcome = "rejected";
  for (const int status : {401, 403, 404}) {
    get_request().status = status;
    EXPECT_THAT(list_violations(), ElementsAre("overload_refusal: not_retryable")) << status;
  }
}

TEST_F(OverloadRefusalTest, AcceptsRefusedConnectionUntilDrainedGatewayHasRestarted) {
  add_refusal(9000);
  get_request().outcome = "disconnected";
  add_fault("graceful_restart", "gateway/0", 1000, 1001);
  add_event({.time_ms = 9500, .node = "gateway/0", .event = "node_start"});
  EXPECT_THAT(list_violations(), IsEmpty());
  get_event("node_start").time_ms = 2000;
  EXPECT_THAT(list_violations(), ElementsAre("overload_refusal: not_retryable"));
}

TEST_F(OverloadRefusalTest, RejectsRefusalAfterDeadline) {
  add_refusal(1000);
  get_request().end_ms = 11'251;
  EXPECT_THAT(list_violations(), ElementsAre("overload_refusal: queued_past_deadline"));
  get_request().send_lag_ms = 1;
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(OverloadRefusalTest, RejectsLateFirstTokenEvenAfterWorkerFault) {
  add_transfer(1000);
  add_fault("pause", "decode/0", 1100, 1200);
  get_request().first_token_ms = get_request().end_ms = 12'000;
  EXPECT_THAT(list_violations(), ElementsAre("overload_refusal: queued_past_deadline"));
  add_fault("pause", "gateway/0", 1100, 11'900);
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(OverloadRefusalTest, RejectsLateEndUnlessItsWorkerFailed) {
  add_transfer(1000);
  get_request().end_ms = 12'000;
  add_fault("pause", "decode/1", 1100, 9000);
  EXPECT_THAT(list_violations(), ElementsAre("overload_refusal: ended_past_deadline"));
  add_fault("pause", "decode/0", 1100, 9000);
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(OverloadRefusalTest, RejectsFailureAfterAdmissionUnlessSeveralHostsFailed) {
  add_failure_after_admission();
  add_fault("freeze_data", "pod/0", 1100);
  add_fault("freeze_data", "pod/1", 1100);
  add_fault("freeze_data", "pod/3", 9000);
  EXPECT_THAT(list_violations(), ElementsAre("overload_refusal: accepted_request_failed"));
  add_fault("freeze_data", "pod/2", 1100);
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(OverloadRefusalTest, RequiresExemptFailureToBeRetryable) {
  add_failure_after_admission();
  add_fault("kill", "decode/0", 1100);
  add_fault("kill", "decode/1", 1100);
  EXPECT_THAT(list_violations(), IsEmpty());
  get_request().status = 500;
  get_request().outcome = "failed";
  EXPECT_THAT(list_violations(), ElementsAre("overload_refusal: not_retryable"));
}

/// The request's worker is killed at 1,100 ms. It fails at 1,501 ms, and its deadline is 11,000 ms.
/// decode/1 has served a request at the start of the run.
class FailoverTest : public OverloadRefusalTest {
 protected:
  FailoverTest() {
    for (const auto& [node, name] :
         {std::pair{"gateway/0", "dispatch"}, {"decode/1", "admit"}, {"decode/1", "decode_end"}}) {
      add_event({.time_ms = 10, .node = node, .event = name, .request_id = "earlier"});
    }
    add_failure_after_admission();
    add_fault("kill", "decode/0", 1100);
  }

  void add_dispatch(double time_ms, std::string_view worker) {
    EventRecord dispatch = get_event("dispatch");
    dispatch.time_ms = time_ms;
    dispatch.peer = worker;
    dispatch.pod = "";
    ++dispatch.attempt;
    add_event(dispatch);
  }

  void add_admission(double time_ms) {
    for (const auto& [node, name] : {std::pair{"gateway/0", "dispatch"}, {"decode/1", "admit"}}) {
      add_event({.time_ms = time_ms, .node = node, .event = name, .request_id = "other"});
    }
  }
};

TEST_F(FailoverTest, RejectsEarlyFailureBesideAnIdleWorker) {
  EXPECT_THAT(list_violations(), ElementsAre("overload_refusal: missing_failover"));
  add_dispatch(1200, "decode/1");
  EXPECT_THAT(list_violations(), ElementsAre("overload_refusal: missing_failover"));
}

TEST_F(FailoverTest, CountsAnUnusedWorkerOnlyIfBenchStartedIt) {
  std::erase_if(record_.events,
                [](const EventRecord& event) { return event.request_id == "earlier"; });
  EXPECT_THAT(list_violations(), IsEmpty());
  add_final_state();
  EXPECT_THAT(list_violations(), ElementsAre("overload_refusal: missing_failover"));
}

TEST_F(FailoverTest, CountsNoWorkerThatWasLostAfterItsLastAdmission) {
  get_request().end_ms = 10'950;
  get_request().sent_ms = 3000;
  EXPECT_THAT(list_violations(), ElementsAre("overload_refusal: missing_failover"));
  add_event({.time_ms = 500, .node = "gateway/0", .event = "worker_lost", .peer = "decode/1"});
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(FailoverTest, CountsAWorkerWithADefaultName) {
  for (EventRecord& event : record_.events) {
    if (event.node == "decode/1") event.node = "decode/hostname/4321";
  }
  EXPECT_THAT(list_violations(), ElementsAre("overload_refusal: missing_failover"));
}

TEST_F(FailoverTest, AcceptsFailureIfTheOtherWorkerRefusedTheRequest) {
  add_dispatch(1200, "decode/1");
  add_event({.time_ms = 1201,
             .node = "decode/1",
             .event = "refuse",
             .request_id = "request",
             .attempt = 2});
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(FailoverTest, AcceptsFailureIfTheGatewayLostTheOtherWorker) {
  add_event({.time_ms = 1050, .node = "gateway/0", .event = "worker_lost", .peer = "decode/1"});
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(FailoverTest, AcceptsFailureAfterThreeFailedDispatches) {
  add_dispatch(1200, "decode/0");
  EXPECT_THAT(list_violations(), ElementsAre("overload_refusal: missing_failover"));
  add_dispatch(1300, "decode/0");
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(FailoverTest, AcceptsARepeatedCrashOnlyAfterTwoFailedDispatches) {
  get_event("finish").detail = "repeated_crash";
  EXPECT_THAT(list_violations(), ElementsAre("overload_refusal: missing_failover"));
  add_dispatch(1200, "decode/0");
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(FailoverTest, RejectsARequestThatReturnsToItsLostWorker) {
  get_request().end_ms = 10'950;
  add_dispatch(1200, "decode/1");
  add_event({.time_ms = 1300,
             .node = "gateway/0",
             .event = "hedge_end",
             .request_id = "request",
             .detail = "decode/1",
             .peer = "decode/0"});
  EXPECT_THAT(list_violations(), ElementsAre("overload_refusal: missing_failover"));
}

TEST_F(FailoverTest, CountsAFailedPodInTheBudgetOfTheRequest) {
  record_.run.settings.max_failed_attempts = 2;
  EventRecord fallback = get_event("admit");
  fallback.event = "fallback";
  fallback.pod = "pod/3";
  fallback.reason = "connection_failed";
  add_event(fallback);
  EXPECT_THAT(list_violations(), Contains("overload_refusal: missing_failover"));
  add_fault("freeze_data", "pod/3/rank/0", 1000, 1100);
  EXPECT_THAT(list_violations(), testing::Not(Contains("overload_refusal: missing_failover")));
  for (const char* reason : {"slow", "silent", "stalled", "pod_quarantined"}) {
    get_event("fallback").reason = reason;
    EXPECT_THAT(list_violations(), Contains("overload_refusal: missing_failover")) << reason;
  }
}

TEST_F(FailoverTest, AcceptsFailureAtTheDeadlineOnlyIfTheRequestMoved) {
  get_request().end_ms = 10'950;
  EXPECT_THAT(list_violations(), ElementsAre("overload_refusal: missing_failover"));
  add_dispatch(1200, "decode/1");
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(FailoverTest, AcceptsFailureAtTheDeadlineSoonAfterTheFault) {
  get_request().deadline_ms = get_request().end_ms = 3000;
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(FailoverTest, AcceptsFailureIfTheOtherWorkerMayBeFull) {
  get_request().end_ms = 10'950;
  add_admission(500);
  EXPECT_THAT(list_violations(), IsEmpty());
  add_admission(10'000);
  EXPECT_THAT(list_violations(), ElementsAre("overload_refusal: missing_failover"));
}

TEST_F(FailoverTest, AcceptsFailureOfAStreamOnlyWithVllm) {
  get_request().status = 200;
  get_request().outcome = "failed";
  EXPECT_THAT(list_violations(), ElementsAre("overload_refusal: missing_failover"));
  record_.run.settings.kv_bytes_per_token = 0;
  EXPECT_THAT(list_violations(), IsEmpty());
}

}  // namespace
}  // namespace kvhandoff::check
