#include "tools/check/clock_alignment.h"

#include <cmath>
#include <stdexcept>

#include "unit/check/record_fixture.h"

namespace kvhandoff::check {
namespace {

/// The gateway, the decode workers, the pods and the trackers each have a machine. Their wall
/// clocks are wrong by a minute or more, in both directions.
class ClockAlignmentTest : public RecordFixture {
 protected:
  /// Shifts each event to its machine's clock, which gains `drift` of elapsed time, and aligns it.
  void skew_and_align(double drift = 0) {
    const std::vector<double> clock_zeros_ms = {5e6, 1e3, 7e8, 3e5, 9e4};
    const std::vector<double> wall_errors_ms = {0, 60'000, -60'000, 3'600'000, -60'000};
    ClockAssignment clocks;
    for (std::size_t index = 0; index < clock_zeros_ms.size(); ++index) {
      clocks.estimated_offsets_ms.push_back(wall_errors_ms[index] - clock_zeros_ms[index]);
    }
    true_events_ = record_.events;
    for (EventRecord& event : record_.events) {
      const std::size_t clock_index = 1 + std::string_view("gdpt").find(event.node.front());
      clocks.clock_indices.push_back(clock_index);
      if (event.node.starts_with("decode/")) event.time_ms *= 1 + drift;
      event.time_ms += clock_zeros_ms[clock_index];
      if (event.last_progress_ms) *event.last_progress_ms += clock_zeros_ms[clock_index];
    }
    align_clocks(clocks, record_);
  }

  void expect_true_times_within_uncertainty() {
    for (std::size_t index = 0; index < true_events_.size(); ++index) {
      const EventRecord& event = record_.events[index];
      EXPECT_NEAR(event.time_ms, true_events_[index].time_ms, event.uncertainty_ms)
          << event.event << " on " << event.node;
    }
  }

  std::vector<EventRecord> true_events_;
};

TEST_F(ClockAlignmentTest, BoundsOffsetsByMessageDelays) {
  record_.run.end_ms = 2000;
  add_transfer(1000);
  skew_and_align();
  expect_true_times_within_uncertainty();
  for (const char* name : {"request", "admit", "offer"}) {
    EXPECT_LT(get_event(name).uncertainty_ms, 15) << name;
  }
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(ClockAlignmentTest, RepeatedDispatchAndEarlyLoadWidenNoBound) {
  record_.run.end_ms = 2000;
  add_transfer(500, "first");
  add_transfer(1000);
  EventRecord dispatch = get_event("dispatch");
  dispatch.time_ms += 400;
  add_event(dispatch);
  EventRecord second_attempt = get_event("transfer_start");
  second_attempt.event = "second_attempt";
  add_event(second_attempt);
  get_event("offer").time_ms += 400;
  skew_and_align();
  expect_true_times_within_uncertainty();
  EXPECT_LT(get_event("offer").uncertainty_ms, 15);
}

TEST_F(ClockAlignmentTest, LateOfferOfAnotherRankWidensNoBound) {
  record_.run.end_ms = 2000;
  add_transfer(1000);
  EventRecord offer = get_event("offer");
  offer.node = "pod/0/rank/1";
  offer.time_ms += 400;
  add_event(offer);
  skew_and_align();
  expect_true_times_within_uncertainty();
  EXPECT_LT(get_event("offer").uncertainty_ms, 15);
}

TEST_F(ClockAlignmentTest, KeepsStallViolationVisible) {
  add_fallback(1000, 3100);
  skew_and_align();
  EXPECT_THAT(list_violations(), ElementsAre("stall_bound: stall_too_long"));
}

TEST_F(ClockAlignmentTest, MarksClockWithoutCausalPairsOnBothSides) {
  add_transfer(1000);
  skew_and_align();
  EXPECT_EQ(get_event("readmit").uncertainty_ms, kUnboundedUncertaintyMs);
  EXPECT_GT(get_event("readmit").time_ms, -1100) << "a pod is admitted after it started";
}

TEST_F(ClockAlignmentTest, WidensUncertaintyForDrift) {
  add_transfer(1000, "early");
  add_transfer(50'000, "late");
  skew_and_align(500e-6);
  expect_true_times_within_uncertainty();
  EXPECT_LT(get_event("admit").uncertainty_ms, 50);
}

TEST_F(ClockAlignmentTest, RejectsEventsThatNoOffsetExplains) {
  add_transfer(1000, "early");
  add_transfer(50'000, "late");
  EXPECT_THROW(skew_and_align(0.5), std::runtime_error);
}

}  // namespace
}  // namespace kvhandoff::check
