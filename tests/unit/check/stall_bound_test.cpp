#include "unit/check/record_fixture.h"

namespace kvhandoff::check {
namespace {

using StallBoundTest = RecordFixture;

TEST_F(StallBoundTest, AcceptsAbandonJustBeforeTwoSeconds) {
  add_fallback(1000, 3019);
  EXPECT_THAT(list_violations(), IsEmpty());
  EXPECT_TRUE(is_exercised(Promise::kStallBound));
}

TEST_F(StallBoundTest, RejectsAbandonAtTwoSecondsWhateverTheReportedStall) {
  add_fallback(1000, 3020);
  get_event("abandon").longest_stall_ms = 100;
  EXPECT_THAT(list_violations(), ElementsAre("stall_bound: stall_too_long"));
}

TEST_F(StallBoundTest, RejectsLongStallInLoadThatCompleted) {
  add_transfer(1000);
  EXPECT_FALSE(is_exercised(Promise::kStallBound));
  get_event("transfer_end").longest_stall_ms = 2000;
  EXPECT_THAT(list_violations(), ElementsAre("stall_bound: stall_too_long"));
}

TEST_F(StallBoundTest, RejectsLongStallInAnyPart) {
  add_transfer(1000);
  add_part(1052);
  get_event("transfer_end").longest_stall_ms = 2000;
  add_part(1054);
  get_event("transfer_end").longest_stall_ms = 5;
  EXPECT_THAT(list_violations(), testing::Contains("stall_bound: stall_too_long"));
}

TEST_F(StallBoundTest, RejectsLastPartThatOutlastsFreezeOfItsRank) {
  add_transfer(1000);
  add_part(5000);
  add_fault("freeze_data", "pod/0", 1100, 4900);
  EXPECT_THAT(list_violations(), testing::Contains("stall_bound: stall_not_detected"));
}

TEST_F(StallBoundTest, RejectsPartWithoutEnd) {
  add_transfer(1000);
  add_event(get_event("transfer_start"));
  EXPECT_THAT(list_violations(), testing::IsSupersetOf({"stall_bound: load_never_ended",
                                                        "buffer_safety: unverified_state_used"}));
}

TEST_F(StallBoundTest, SubtractsOnlyThePausesOfTheConsumer) {
  add_fallback(1000, 6000);
  add_fault("pause", "decode/1", 1100, 5900);
  add_fault("pause", "decode/0", 1100, 2600);
  add_fault("pause", "decode/0", 1200, 2700);
  EXPECT_THAT(list_violations(), ElementsAre("stall_bound: stall_too_long"));
  add_fault("pause", "decode/0", 3000, 5000);
  EXPECT_THAT(list_violations(), IsEmpty());
}

class UnreportedStallTest : public RecordFixture {
 protected:
  UnreportedStallTest() {
    add_fallback(1000, 6000);
    get_event("abandon").last_progress_ms.reset();
    get_event("abandon").longest_stall_ms.reset();
  }
};

TEST_F(UnreportedStallTest, RejectsLoadThatOutlastsFreezeOfItsRank) {
  FaultRecord& freeze = add_fault("freeze_data", "pod/0/rank/1", 500);
  EXPECT_THAT(list_violations(), IsEmpty());
  freeze.target = "pod/0/rank/0";
  EXPECT_THAT(list_violations(), ElementsAre("stall_bound: stall_not_detected"));
}

TEST_F(UnreportedStallTest, RejectsLoadThatOutlastsPartitionFromItsConsumer) {
  FaultRecord& partition = add_fault("partition", "decode/1", 500);
  partition.peer = "host/0";
  EXPECT_THAT(list_violations(), IsEmpty());
  partition.target = "decode/0";
  EXPECT_THAT(list_violations(), ElementsAre("stall_bound: stall_not_detected"));
}

TEST_F(UnreportedStallTest, AcceptsLoadThatWaitsForPrefill) {
  add_fault("freeze_data", "pod/0", 500);
  get_event("prefill_start").time_ms = 5000;
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(UnreportedStallTest, AcceptsFreezeOfStripeThatMayBeComplete) {
  add_fault("freeze_data", "pod/0/rank/0", 1100);
  EventRecord other_offer = get_event("offer");
  other_offer.node = "pod/0/rank/1";
  add_event(other_offer);
  EXPECT_THAT(list_violations(), IsEmpty());
  get_event("prefill_end").time_ms = 1200;
  EXPECT_THAT(list_violations(), ElementsAre("stall_bound: stall_not_detected"));
}

TEST_F(UnreportedStallTest, ExcusesOnlyAsManyFrozenStripesAsTheLoadSkips) {
  record_.run.settings.prefix_cache_tokens = 1000;
  record_.run.settings.block_bytes = 100;
  get_event("transfer_start").rank.reset();
  get_event("transfer_start").bytes = 100;
  get_event("release").reason = "unread";
  get_event("release").bytes = 0;
  for (const char* name : {"offer", "prefill_start", "prefill_end", "release"}) {
    EventRecord event = get_event(name);
    event.node = "pod/0/rank/1";
    add_event(event);
  }
  FaultRecord& freeze = add_fault("freeze_data", "pod/0/rank/0", 500);
  EXPECT_THAT(list_violations(), IsEmpty());
  freeze.target = "pod/0";
  EXPECT_THAT(list_violations(), ElementsAre("stall_bound: stall_not_detected"));
}

TEST_F(StallBoundTest, RejectsLoadWithoutEndUnlessConsumerWasKilled) {
  add_fallback(1000, 1500);
  remove_events("abandon");
  EXPECT_THAT(list_violations(), ElementsAre("stall_bound: load_never_ended"));
  add_fault("kill", "decode/0", 1400);
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(StallBoundTest, RejectsLateFallback) {
  add_fallback(1000, 1500);
  get_event("fallback").time_ms = 2001;
  EXPECT_THAT(list_violations(), ElementsAre("stall_bound: missing_fallback"));
}

TEST_F(StallBoundTest, AcceptsCancellationInsteadOfFallback) {
  add_fallback(1000, 1500);
  remove_events("fallback");
  get_request().status = 0;
  get_request().outcome = "cancelled";
  get_event("decode_end").time_ms = 1501;
  EXPECT_THAT(list_violations(), IsEmpty());
  remove_events("decode_end");
  EXPECT_THAT(list_violations(), Contains("stall_bound: missing_fallback"));
}

TEST_F(StallBoundTest, RequiresNoFallbackOfAVllmRequestThatWasCancelledBefore) {
  record_.run.settings.kv_bytes_per_token = 0;
  add_fallback(1000, 1500);
  remove_events("fallback");
  get_request().status = 0;
  get_request().outcome = "cancelled";
  get_event("finish").reason = "cancelled";
  get_event("decode_end").time_ms = get_event("finish").time_ms = 2001;
  EXPECT_THAT(list_violations(), ElementsAre("stall_bound: missing_fallback"));
  get_event("finish").time_ms = 1499;
  EXPECT_THAT(list_violations(), IsEmpty());
  get_event("finish").reason = "failed";
  EXPECT_THAT(list_violations(), Contains("stall_bound: missing_fallback"));
}

TEST_F(StallBoundTest, RejectsLateEndOfAFakeModelRequestThatWasCancelledBefore) {
  add_fallback(1000, 1500);
  remove_events("fallback");
  get_request().status = 0;
  get_request().outcome = "cancelled";
  get_event("finish").reason = "cancelled";
  get_event("finish").time_ms = 1499;
  get_event("decode_end").time_ms = 2001;
  EXPECT_THAT(list_violations(), ElementsAre("stall_bound: missing_fallback"));
  get_event("decode_end").time_ms = 2000;
  EXPECT_THAT(list_violations(), IsEmpty());
}

/// The request is dispatched at 1,001 ms, and admitted 5 s later.
class StallBeforeLoadTest : public RecordFixture {
 protected:
  StallBeforeLoadTest() {
    add_transfer(6000);
    get_request().sent_ms = 1000;
    get_event("request").time_ms = get_event("dispatch").time_ms = 1001;
  }

  FaultRecord& add_partition(std::string target, std::string peer) {
    FaultRecord& partition = add_fault("partition", std::move(target), 500, 6000);
    partition.peer = std::move(peer);
    return partition;
  }
};

TEST_F(StallBeforeLoadTest, RejectsWaitOnlyIfAFaultBlocksItsRank) {
  add_partition("pod/1", "gateway/0");
  add_partition("pod/0", "decode/1");
  add_partition("pod/0/rank/1", "gateway/0");
  EXPECT_THAT(list_violations(), IsEmpty());
  FaultRecord& partition = add_partition("pod/0", "gateway/0");
  EXPECT_THAT(list_violations(), ElementsAre("stall_bound: stall_before_load"));
  partition.peer = "decode/0";
  EXPECT_THAT(list_violations(), ElementsAre("stall_bound: stall_before_load"));
  partition.end_ms = 3300;
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(StallBeforeLoadTest, AcceptsWaitThatAnotherDispatchEnds) {
  add_partition("pod/0", "gateway/0");
  EventRecord dispatch = get_event("dispatch");
  dispatch.pod = "pod/2";
  dispatch.time_ms = 3251;
  add_event(dispatch);
  EXPECT_THAT(list_violations(), ElementsAre("stall_bound: stall_before_load"));
  get_event("dispatch").time_ms = 3250;
  EXPECT_THAT(list_violations(), IsEmpty());
  EXPECT_TRUE(is_exercised(Promise::kStallBound));
}

TEST_F(StallBeforeLoadTest, AcceptsWaitOfAnAttemptThatHasLostToAnother) {
  add_partition("pod/0", "gateway/0");
  EventRecord hedge_end = get_event("dispatch");
  hedge_end.event = "hedge_end";
  hedge_end.detail = "decode/1";
  hedge_end.time_ms = 3250;
  add_event(hedge_end);
  EXPECT_THAT(list_violations(), ElementsAre("stall_bound: stall_before_load"));
  get_event("hedge_end").detail = "decode/0";
  EXPECT_THAT(list_violations(), IsEmpty());
  get_event("hedge_end").time_ms = 3251;
  EXPECT_THAT(list_violations(), ElementsAre("stall_bound: stall_before_load"));
}

TEST_F(StallBeforeLoadTest, AcceptsWaitWhileItsWorkerCannotFallBack) {
  add_partition("pod/0", "gateway/0");
  FaultRecord& pause = add_fault("pause", "decode/1", 900, 5900);
  EXPECT_THAT(list_violations(), ElementsAre("stall_bound: stall_before_load"));
  pause.target = "decode/0";
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(StallBoundTest, TimesACancellationThatTheGatewayRecords) {
  add_fallback(1000, 1500);
  remove_events("fallback");
  get_request().status = 0;
  get_request().outcome = "cancelled";
  get_event("admit").node = get_event("decode_end").node = "gateway/0";
  get_event("decode_end").time_ms = 1490;
  EXPECT_THAT(list_violations(), IsEmpty());
  get_event("decode_end").time_ms = 2001;
  EXPECT_THAT(list_violations(), ElementsAre("stall_bound: missing_fallback"));
}

/// After a fallback, the worker loads from pod/2 under attempt 10001, and the client cancels.
class SecondAttemptTest : public RecordFixture {
 protected:
  SecondAttemptTest() {
    add_fallback(1000, 1500);
    remove_events("first_token");
    get_request().status = 0;
    get_request().outcome = "cancelled";
    get_event("decode_end").time_ms = 1601;
    const std::vector<EventRecord> events = {
        {.time_ms = 1510, .node = "pod/2/rank/0", .event = "offer"},
        {.time_ms = 1511, .node = "decode/0", .event = "second_attempt"},
        {.time_ms = 1512, .node = "decode/0", .event = "transfer_start", .incarnation = 7},
        {.time_ms = 1600, .node = "decode/0", .event = "abandon", .reason = "cancelled"}};
    for (EventRecord event : events) {
      event.request_id = "request";
      event.attempt = 10'001;
      event.pod = "pod/2";
      add_event(event);
    }
  }
};

TEST_F(SecondAttemptTest, AcceptsCancellationInsteadOfFallback) {
  EXPECT_THAT(list_violations(), IsEmpty());
  get_event("decode_end").time_ms = 2101;
  EXPECT_THAT(list_violations(), ElementsAre("stall_bound: missing_fallback"));
}

TEST_F(SecondAttemptTest, RejectsLoadThatOutlivesItsRequest) {
  get_event("abandon").event = "late_bytes";
  EXPECT_THAT(list_violations(), ElementsAre("stall_bound: load_never_ended"));
}

}  // namespace
}  // namespace kvhandoff::check
