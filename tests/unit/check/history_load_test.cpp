// The promises for the load of a history by a prefill instance, and for a partial handoff.
#include "unit/check/record_fixture.h"

namespace kvhandoff::check {
namespace {

class HistoryLoad : public RecordFixture {
 protected:
  static constexpr std::uint32_t kAttempt = 1'000'001;
  static constexpr std::string_view kLoader = "pod/0/rank/0";

  /// pod/0/rank/0 loads the history of a request from decode/1, from 10,003 ms until `end_ms`.
  void add_load(double end_ms = 10'008) {
    add_transfer(10'000);
    add_event({.time_ms = -500, .node = "tracker/0", .event = "decode_readmit", .pod = "decode/1"});
    add_history_event({.time_ms = 10'002, .node = "decode/1", .event = "history_offer"});
    add_history_event({.time_ms = 10'002, .node = kLoader, .event = "history_load"});
    add_history_event({.time_ms = 10'003, .node = kLoader, .event = "transfer_start"});
    add_history_event({.time_ms = 10'004, .node = "decode/1", .event = "offer"});
    add_history_event({.time_ms = end_ms, .node = kLoader, .event = "transfer_end"});
    add_history_event(
        {.time_ms = end_ms + 1, .node = "decode/1", .event = "release", .reason = "acknowledged"});
    add_history_event(
        {.time_ms = end_ms + 1, .node = kLoader, .event = "history_load_end", .reason = "loaded"});
  }

  void add_abandoned_load(double end_ms, std::string_view reason = "silent") {
    add_load(end_ms);
    get_event("transfer_end").reason = get_event("history_load_end").reason = reason;
    get_event("transfer_end").event = "abandon";
  }

  void add_history_event(EventRecord event) {
    event.request_id = "request";
    event.attempt = kAttempt;
    event.pod = "decode/1";
    event.rank = 0;
    event.incarnation = 7;
    event.longest_stall_ms = 1;
    add_event(event);
  }

  void add_dead_votes(double time_ms) {
    for (const char* tracker : {"tracker/0", "tracker/1"}) {
      add_event({.time_ms = time_ms,
                 .node = tracker,
                 .event = "decode_vote",
                 .pod = "decode/1",
                 .incarnation = 7,
                 .verdict = "dead"});
    }
  }

  void remove_history_events(std::string_view name) {
    std::erase_if(record_.events, [&](const EventRecord& event) {
      return event.attempt == kAttempt && event.event == name;
    });
  }
};

TEST_F(HistoryLoad, MayStartBeforeItsOffer) {
  add_load();
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(HistoryLoad, MayBeAbandonedWithoutAnOffer) {
  add_abandoned_load(10'300);
  for (const char* name : {"history_offer", "offer", "release"}) remove_history_events(name);
  EXPECT_THAT(list_violations(), IsEmpty());
  EXPECT_TRUE(is_exercised(Promise::kStallBound));
}

TEST_F(HistoryLoad, MustNotStallForTwoSeconds) {
  add_load(12'100);
  get_event("transfer_end").longest_stall_ms = 2000;
  EXPECT_THAT(list_violations(), ElementsAre("stall_bound: stall_too_long"));
}

TEST_F(HistoryLoad, MustNotOutlastAFrozenSource) {
  add_abandoned_load(12'400);
  EXPECT_THAT(list_violations(), IsEmpty());
  add_fault("freeze_data", "decode/1", 9000, 20'000);
  EXPECT_THAT(list_violations(), ElementsAre("stall_bound: stall_not_detected"));
}

TEST_F(HistoryLoad, MustEndOnEachRank) {
  add_abandoned_load(10'300);
  add_history_event({.time_ms = 10'003, .node = "pod/0/rank/1", .event = "transfer_start"});
  EXPECT_THAT(list_violations(), ElementsAre("stall_bound: load_never_ended"));
}

TEST_F(HistoryLoad, MustFallBackAfterItsAbandon) {
  add_abandoned_load(10'300);
  get_event("history_load_end").time_ms = 10'900;
  EXPECT_THAT(list_violations(), ElementsAre("stall_bound: missing_fallback"));
}

TEST_F(HistoryLoad, MustNotBeUsedIfAnyRankAbandonedIt) {
  add_load();
  add_history_event({.time_ms = 10'003, .node = "pod/0/rank/1", .event = "transfer_start"});
  add_history_event({.time_ms = 10'005, .node = "pod/0/rank/1", .event = "abandon"});
  EXPECT_THAT(list_violations(), ElementsAre("buffer_safety: abandoned_state_used"));
}

TEST_F(HistoryLoad, MustNotBeUsedBeforeEveryRankHasVerifiedIt) {
  add_load();
  add_history_event({.time_ms = 10'003, .node = "pod/0/rank/1", .event = "transfer_start"});
  add_history_event({.time_ms = 10'020, .node = "pod/0/rank/1", .event = "transfer_end"});
  EXPECT_THAT(list_violations(), ElementsAre("buffer_safety: unverified_state_used"));
}

TEST_F(HistoryLoad, NeedsAProofForItsRelease) {
  add_load();
  get_event("release").reason = "unread";
  EXPECT_THAT(list_violations(), ElementsAre("buffer_safety: release_without_proof"));
}

TEST_F(HistoryLoad, FailsItsChecksumOnlyIfItsSourceCorrupts) {
  add_abandoned_load(10'010, "checksum_mismatch");
  EXPECT_THAT(list_violations(), ElementsAre("buffer_safety: unexplained_checksum_mismatch"));
  add_fault("corrupt_data", "decode/1", 9000, 20'000);
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(HistoryLoad, MustNotStartFromADeadDecodeWorker) {
  add_load();
  add_dead_votes(7000);
  EXPECT_THAT(list_violations(), ElementsAre("dead_pod_exclusion: late_transfer_start"));
  get_event("transfer_start").incarnation = 8;
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(HistoryLoad, NeedsAVerdictOnALostSource) {
  add_load();
  add_fault("pause", "decode/1", 20'000, 30'000);
  EXPECT_THAT(list_violations(), ElementsAre("dead_pod_exclusion: missing_verdict"));
  add_dead_votes(21'600);
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(HistoryLoad, NeedsTheEventsOfBothAgentsAndItsOffer) {
  add_load();
  const Record complete_record = record_;
  for (const char* name : {"history_offer", "history_load", "offer"}) {
    record_ = complete_record;
    remove_history_events(name);
    EXPECT_THAT(list_violations(), Contains("complete_record: missing_event")) << name;
  }
}

TEST_F(HistoryLoad, DoesNotStandInForTheHandoff) {
  add_load();
  std::erase_if(record_.events, [](const EventRecord& event) {
    return event.attempt == 1 && event.event.starts_with("transfer_");
  });
  EXPECT_THAT(list_violations(), Contains("complete_record: missing_event"));
}

TEST_F(RecordFixture, AStripeIsUnreadOnlyIfTheHandoffHasFewerBlocksThanRanks) {
  record_.run.settings.prefix_cache_tokens = 1000;
  record_.run.settings.block_bytes = 100;
  add_transfer(10'000);
  for (const char* name : {"offer", "release"}) {
    EventRecord event = get_event(name);
    event.node = "pod/0/rank/1";
    add_event(event);
  }
  get_event("release").reason = "unread";
  get_event("transfer_start").bytes = 100;
  EXPECT_THAT(list_violations(), IsEmpty());
  get_event("transfer_start").bytes = 101;
  EXPECT_THAT(list_violations(), ElementsAre("buffer_safety: release_without_proof"));
}

}  // namespace
}  // namespace kvhandoff::check
