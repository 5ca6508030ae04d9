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
  EXPECT_THAT(list_violations(), IsEmpty());
  get_request().status = 500;
  get_request().outcome = "failed";
  EXPECT_THAT(list_violations(), ElementsAre("overload_refusal: not_retryable"));
}

}  // namespace
}  // namespace kvhandoff::check
