// Which faults excuse a missing event.
#include "unit/check/record_fixture.h"

namespace kvhandoff::check {
namespace {

constexpr const char* kMissingEvent = "complete_record: missing_event";

/// gateway/0 and decode/0 serve one request between 3,000 and 3,501 ms. gateway/1 is idle.
class LostEventTest : public RecordFixture {
 protected:
  LostEventTest() {
    record_.run.settings.gateways = 2;
    add_event({.time_ms = -1000, .node = "gateway/1", .event = "node_start"});
    add_transfer(3000);
  }

  void remove_events_after(std::string_view node, double time_ms) {
    std::erase_if(record_.events, [&](const EventRecord& event) {
      return event.node == node && event.time_ms > time_ms;
    });
  }

  /// As `report --faults` writes it.
  FaultRecord& add_imported_kill(const char* target, double start_ms) {
    FaultRecord& kill = add_fault("kill", target, start_ms);
    kill.applied_ms = start_ms;
    return kill;
  }
};

TEST_F(LostEventTest, KillOfAnotherWorkerExcusesNoEvent) {
  remove_events_after("decode/0", 0);
  for (const double start_ms : {3100.0, 4000.0}) {
    record_.faults.clear();
    FaultRecord& kill = add_fault("kill", "decode/1", start_ms);
    EXPECT_THAT(list_violations(), Contains(kMissingEvent)) << start_ms;
    kill.target = "decode/0";
    EXPECT_THAT(list_violations(), IsEmpty()) << start_ms;
  }
}

TEST_F(LostEventTest, KillOfAnotherGatewayExcusesNoEvent) {
  FaultRecord& kill = add_fault("kill", "gateway/1", 4000);
  remove_events("dispatch");
  remove_events("finish");
  EXPECT_THAT(list_violations(), Contains(kMissingEvent));
  kill.target = "gateway/0";
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(LostEventTest, AnyKilledWorkerMayHaveHadARequestWhoseDispatchWasLost) {
  remove_events_after("gateway/0", 0);
  remove_events_after("decode/0", 0);
  add_fault("kill", "gateway/0", 3600);
  EXPECT_THAT(list_violations(), Contains(kMissingEvent));
  add_fault("kill", "decode/0", 3600);
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(LostEventTest, PauseExcusesEventsOnlyIfTheProcessMayNotHaveRunAgain) {
  remove_events_after("decode/0", 0);
  add_fault("pause", "decode/0", 3600, 9000);
  EXPECT_THAT(list_violations(), Contains(kMissingEvent));
  for (const auto end_ms : {std::optional<double>(), std::optional(record_.run.end_ms + 1)}) {
    record_.faults.back().end_ms = end_ms;
    EXPECT_THAT(list_violations(), IsEmpty());
  }
  record_.faults.back().end_ms = 9000;
  add_fault("kill", "decode/0", 9010);
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(LostEventTest, ImportedKillMayTakeEffectAfterItsTime) {
  add_imported_kill("gateway/0", 2500);
  remove_events("dispatch");
  EXPECT_THAT(list_violations(), ElementsAre(kMissingEvent));
  remove_events("finish");
  EXPECT_THAT(list_violations(), IsEmpty());
  remove_events("request");
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(LostEventTest, ImportedKillTakesEffectSoonAfterTheLastEventOfTheProcess) {
  add_imported_kill("gateway/0", 100);
  remove_events_after("gateway/0", 0);
  EXPECT_THAT(list_violations(), Contains(kMissingEvent));
  add_event({.time_ms = 2900, .node = "gateway/0", .event = "connect_failed"});
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(LostEventTest, ImportedKillExcusesNoEventOfTheNextProcess) {
  add_imported_kill("gateway/0", 2000);
  remove_events_after("gateway/0", 0);
  add_event({.time_ms = 2500, .node = "gateway/0", .event = "node_start"});
  EXPECT_THAT(list_violations(), Contains(kMissingEvent));
}

TEST_F(LostEventTest, KillThatBenchInjectedExcusesNoLaterRequest) {
  add_fault("kill", "gateway/0", 2500);
  remove_events_after("gateway/0", 0);
  EXPECT_THAT(list_violations(), Contains(kMissingEvent));
}

}  // namespace
}  // namespace kvhandoff::check
