#include "unit/check/record_fixture.h"

namespace kvhandoff::check {
namespace {

class CompleteRecordTest : public RecordFixture {
 protected:
  CompleteRecordTest() { add_transfer(1000); }
};

TEST_F(CompleteRecordTest, RejectsMissingRequest) {
  record_.requests.clear();
  EXPECT_THAT(list_violations(), ElementsAre("complete_record: missing_request"));
}

TEST_F(CompleteRecordTest, RejectsRepeatedRequestIdAndUnknownOutcome) {
  record_.requests.push_back(get_request());
  ++record_.run.request_count;
  get_request().outcome = "done";
  EXPECT_THAT(list_violations(),
              ElementsAre("complete_record: invalid_request", "complete_record: invalid_request"));
}

TEST_F(CompleteRecordTest, RejectsRecordThatLacksAnyOneEventOfTransfer) {
  add_final_state();
  const Record complete = record_;
  for (const char* name :
       {"request", "dispatch", "admit", "offer", "transfer_start", "prefill_start", "transfer_end",
        "release", "first_token", "decode_end", "finish"}) {
    record_ = complete;
    remove_events(name);
    EXPECT_THAT(list_violations(), testing::Not(IsEmpty())) << name;
  }
}

TEST_F(CompleteRecordTest, RequiresOfferOfSecondAttemptOnlyIfItsLoadCompletes) {
  EventRecord second_attempt = get_event("transfer_start");
  second_attempt.event = "second_attempt";
  add_event(second_attempt);
  remove_events("offer");
  remove_events("release");
  EXPECT_THAT(list_violations(), Contains("complete_record: missing_event"));
  get_event("transfer_end").event = "abandon";
  EXPECT_THAT(list_violations(), testing::Not(Contains("complete_record: missing_event")));
}

TEST_F(CompleteRecordTest, FindsTheDispatchOfASecondAttemptThatPrecededTheAdmission) {
  add_event({.time_ms = 1001,
             .node = "decode/1",
             .event = "refuse",
             .request_id = "request",
             .attempt = 10'001});
  EXPECT_THAT(list_violations(), IsEmpty());
  get_event("refuse").attempt = 10'002;
  EXPECT_THAT(list_violations(), ElementsAre("complete_record: missing_event"));
}

TEST_F(CompleteRecordTest, RequiresTheFirstTokenEventOfACancelledStream) {
  remove_events("first_token");
  get_request().outcome = "cancelled";
  get_request().token_count = 2;
  EXPECT_THAT(list_violations(), ElementsAre("complete_record: missing_event"));
  get_request().token_count = 1;
  EXPECT_THAT(list_violations(), ElementsAre("complete_record: missing_event"));
}

TEST_F(CompleteRecordTest, RequiresNoFirstTokenEventOfAStreamThatGotOnlyItsStatus) {
  remove_events("first_token");
  get_request().outcome = "cancelled";
  get_request().token_count = 0;
  EXPECT_THAT(list_violations(), IsEmpty());
  remove_events("admit");
  remove_events("decode_end");
  EXPECT_THAT(list_violations(), Contains("complete_record: missing_event"));
}

TEST_F(CompleteRecordTest, AcceptsEventThatKilledNodeCouldNotWrite) {
  remove_events("first_token");
  FaultRecord& kill = add_fault("kill", "decode/0", 9000);
  EXPECT_THAT(list_violations(), ElementsAre("complete_record: missing_event"));
  kill.start_ms = kill.applied_ms = 1060;
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(CompleteRecordTest, AcceptsEarlierEventOfKilledNodeOnlyIfItWroteNoLaterOne) {
  remove_events("dispatch");
  FaultRecord& kill = add_fault("kill", "gateway/0", 1600);
  EXPECT_THAT(list_violations(), ElementsAre("complete_record: missing_event"));
  remove_events("finish");
  EXPECT_THAT(list_violations(), IsEmpty());
  kill.start_ms = kill.applied_ms = 3003;
  EXPECT_THAT(list_violations(), ElementsAre("complete_record: missing_event"));
}

TEST_F(CompleteRecordTest, RejectsMissingDispatchAfterAnEarlierKillOfAGateway) {
  remove_events("dispatch");
  add_fault("kill", "gateway/0", 100, 200);
  EXPECT_THAT(list_violations(), ElementsAre("complete_record: missing_event"));
}

TEST_F(CompleteRecordTest, RejectsNodeWithoutEventFile) {
  record_.run.settings.decode_workers = 3;
  EXPECT_THAT(list_violations(), ElementsAre("complete_record: missing_node"));
}

TEST_F(CompleteRecordTest, RejectsEventsWithoutTheFieldsThatRulesNeed) {
  get_event("transfer_start").incarnation.reset();
  get_event("transfer_end").longest_stall_ms.reset();
  EXPECT_THAT(list_violations(),
              ElementsAre("complete_record: missing_field", "complete_record: missing_field"));
}

TEST_F(CompleteRecordTest, RejectsSampledRunWithoutFinalState) {
  record_.samples.push_back({.node = "decode/0"});
  EXPECT_THAT(list_violations(), ElementsAre("complete_record: missing_final_state"));
}

using AcceptedRequestTest = RecordFixture;

TEST_F(AcceptedRequestTest, RejectsRunWithoutAnAcceptedRequest) {
  add_refusal(1000);
  EXPECT_THAT(list_violations(), IsEmpty());
  // The request that succeeded now belongs to another client.
  record_.requests.erase(record_.requests.begin());
  --record_.run.request_count;
  EXPECT_THAT(list_violations(), ElementsAre("complete_record: no_accepted_request"));
  get_request().status = 400;
  get_request().outcome = "rejected";
  EXPECT_THAT(list_violations(), ElementsAre("complete_record: no_accepted_request"));
}

using FormatResultTest = RecordFixture;

TEST_F(FormatResultTest, NamesEachStatusAndLimitsExamples) {
  for (const char* request_id : {"first\x1b[2J", "second", "third"}) {
    add_transfer(1000, request_id);
    get_request().correct = false;
  }
  const std::string text = format_result(run_check(), 2);
  EXPECT_THAT(text, testing::ContainsRegex("exactly_once +VIOLATED"));
  EXPECT_THAT(text, testing::ContainsRegex("stall_bound +not exercised"));
  EXPECT_THAT(text, testing::ContainsRegex("complete_record +held"));
  EXPECT_THAT(text, HasSubstr("exactly_once: wrong_output (3)\n  at 1501 ms: request first?[2J:"));
  EXPECT_THAT(text, HasSubstr("and 1 more"));
}

}  // namespace
}  // namespace kvhandoff::check
