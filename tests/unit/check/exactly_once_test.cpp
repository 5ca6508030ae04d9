#include "unit/check/record_fixture.h"

namespace kvhandoff::check {
namespace {

class ExactlyOnceTest : public RecordFixture {
 protected:
  ExactlyOnceTest() { add_transfer(1000); }
};

TEST_F(ExactlyOnceTest, AcceptsCorrectTransfer) {
  add_final_state();
  EXPECT_THAT(list_violations(), IsEmpty());
  EXPECT_TRUE(is_exercised(Promise::kExactlyOnce));
}

TEST_F(ExactlyOnceTest, RejectsCompletedResponseThatIsNotCorrect) {
  get_request().correct = false;
  EXPECT_THAT(list_violations(), ElementsAre("exactly_once: wrong_output"));
}

TEST_F(ExactlyOnceTest, RejectsCompletedResponseWithTooFewTokens) {
  get_request().token_count = 9;
  EXPECT_THAT(list_violations(), ElementsAre("exactly_once: wrong_output"));
}

TEST_F(ExactlyOnceTest, RejectsWrongTextInCancelledResponse) {
  get_request().outcome = "cancelled";
  get_request().correct = false;
  EXPECT_THAT(list_violations(), IsEmpty());
  get_request().wrong_output = true;
  EXPECT_THAT(list_violations(), ElementsAre("exactly_once: wrong_output"));
}

TEST_F(ExactlyOnceTest, RejectsRepeatedTokenIndex) {
  get_request().sequence_error_count = 1;
  EXPECT_THAT(list_violations(), ElementsAre("exactly_once: token_sequence"));
}

TEST_F(ExactlyOnceTest, RejectsBrokenStreamUnlessItsGatewayFailed) {
  get_request().outcome = "disconnected";
  add_fault("kill", "decode/0", 1200);
  EXPECT_THAT(list_violations(), ElementsAre("exactly_once: lost_response"));
  add_fault("kill", "gateway/0", 1200);
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(ExactlyOnceTest, RejectsAThirdLiveAttempt) {
  for (const double time_ms : {1100, 1300}) {
    add_event({.time_ms = time_ms, .node = "gateway/0", .event = "hedge", .request_id = "request"});
  }
  EXPECT_THAT(list_violations(), ElementsAre("exactly_once: too_many_attempts"));
  add_event({.time_ms = 1200,
             .node = "gateway/0",
             .event = "hedge_end",
             .request_id = "request",
             .detail = "decode/1"});
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(ExactlyOnceTest, RejectsALoserThatRunsOnUnlessItsWorkerHadAFault) {
  add_event({.time_ms = 1200,
             .node = "gateway/0",
             .event = "hedge_end",
             .request_id = "request",
             .detail = "decode/0"});
  EXPECT_THAT(list_violations(), IsEmpty());
  get_event("decode_end").time_ms = 9000;
  EXPECT_THAT(list_violations(), ElementsAre("exactly_once: loser_not_cancelled"));
  add_fault("pause", "decode/0", 1100, 8900);
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(ExactlyOnceTest, RejectsSecondFinishAndSecondDecodeEnd) {
  add_event(get_event("finish"));
  add_event(get_event("decode_end"));
  EXPECT_THAT(list_violations(),
              ElementsAre("exactly_once: finished_twice", "exactly_once: finished_twice"));
}

TEST_F(ExactlyOnceTest, RejectsGatewayOutcomeThatContradictsClient) {
  get_event("finish").reason = "failed";
  EXPECT_THAT(list_violations(), ElementsAre("exactly_once: outcome_mismatch"));
}

TEST_F(ExactlyOnceTest, RejectsAdmissionWithoutEndUnlessWorkerWasKilledInTime) {
  remove_events("decode_end");
  FaultRecord& kill = add_fault("kill", "decode/0", 30'000);
  EXPECT_THAT(list_violations(), ElementsAre("exactly_once: never_finished"));
  kill.start_ms = 1400;
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(ExactlyOnceTest, AcceptsAdmissionWithoutEndOnWorkerThatWasPausedUntilKilled) {
  remove_events("decode_end");
  add_fault("pause", "decode/0", 1400, 31'000);
  add_fault("restart", "decode/0", 30'000, 31'000);
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(ExactlyOnceTest, RejectsRequestThatIsOpenAfterTheDrain) {
  remove_events("finish");
  record_.run.end_ms = 2000;
  EXPECT_THAT(list_violations(), IsEmpty());
  add_final_state();
  EXPECT_THAT(list_violations(), ElementsAre("exactly_once: never_finished"));
}

}  // namespace
}  // namespace kvhandoff::check
