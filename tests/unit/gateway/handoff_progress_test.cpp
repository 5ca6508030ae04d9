#include "gateway/handoff_progress.h"

#include <gtest/gtest.h>

namespace kvhandoff::gateway {
namespace {

using namespace std::chrono_literals;

TEST(HandoffProgress, SilenceCountsBetweenArrivalAndEndIfItExceedsAPollInterval) {
  const TimePoint now{1h};
  HandoffProgress progress(now, {});
  EXPECT_EQ(progress.get_forecast(now, 200ms).lost_time, 0s);
  proto::Report report;
  report.mutable_arrived();
  progress.record_prefill_report(now, report);
  EXPECT_EQ(progress.get_forecast(now, 25ms).lost_time, 0s);
  EXPECT_EQ(progress.get_forecast(now, 200ms).lost_time, 200ms);
  EXPECT_EQ(progress.get_forecast(now, 200ms).remaining_time, 400ms);
  report.mutable_computed();
  progress.record_prefill_report(now, report);
  EXPECT_EQ(progress.get_forecast(now, 200ms).lost_time, 0s);
}

TEST(HandoffProgress, LoadThatWaitsForTheDeviceLosesNoTimeOnTheLink) {
  const TimePoint now{1h};
  HandoffProgress progress(now, {});
  progress.record_load(now + 1s, {}, {});
  EXPECT_EQ(progress.get_forecast(now + 1s).lost_time, 0s);
}

/// A prefill of 1 s starts at `kStart`.
class LinkForecast : public testing::Test {
 protected:
  static constexpr TimePoint kStart{1h};

  LinkForecast() {
    proto::Report report;
    report.mutable_arrived()->set_service_us(1'000'000);
    progress_.record_prefill_report(kStart, report);
  }
  policy::HandoffForecast report_load(Duration time, float share, Duration remaining_time,
                                      Duration silence = {}) {
    proto::Report::Loading report;
    report.set_received_share(share);
    report.set_remaining_us(remaining_time / 1us);
    report.set_silence_us(silence / 1us);
    progress_.record_load(kStart + time, report, {});
    return progress_.get_forecast(kStart + time);
  }

  HandoffProgress progress_{kStart, {}};
};

TEST_F(LinkForecast, CountsNoSilenceFromBeforeTheHandoff) {
  EXPECT_LE(report_load(30ms, 0, {}, 1s).lost_time, 30ms);
}

TEST_F(LinkForecast, CountsNoStepDelayFromBeforeTheHandoff) {
  EXPECT_EQ(progress_.get_forecast(kStart + 30ms, /*silence=*/{}, /*step_delay=*/1s).lost_time,
            30ms);
}

TEST_F(LinkForecast, KeepsTheSilenceOfTheDataConnectionWhenPrefillEnds) {
  const Duration lost_time = report_load(990ms, 0.75, {}, 240ms).lost_time;
  ASSERT_GT(lost_time, 100ms);
  proto::Report report;
  report.mutable_computed();
  progress_.record_prefill_report(kStart + 1s, report);
  EXPECT_GE(report_load(1010ms, 0.75, {}, 260ms).lost_time, lost_time);
}

TEST_F(LinkForecast, ProjectsTheMeanRateOfAPersistentlySlowLink) {
  report_load(500ms, 0.5, {});
  EXPECT_LT(report_load(600ms, 0.51, 5s).lost_time, 100ms);
  const policy::HandoffForecast forecast = report_load(700ms, 0.52, 100ms);
  EXPECT_NEAR(forecast.remaining_time / 1.0s, 4.8, 0.01);
  EXPECT_GT(forecast.lost_time, 4s);
  EXPECT_EQ(report_load(750ms, 0.75, {}).lost_time, 0s);
}

TEST_F(LinkForecast, DoesNotProjectAShortPauseOfTheInstanceWithinALongStep) {
  report_load(800ms, 0.65, {});
  report_load(925ms, 0.65, 1min, 125ms);
  EXPECT_LT(progress_.get_forecast(kStart + 925ms, /*silence=*/125ms).remaining_time, 1s);
}

// A loader that has had no byte for a moment reports a rate of 0.
TEST_F(LinkForecast, DoesNotProjectAShortSilenceOfTheLinkBecauseOfADelayOfTheDevice) {
  proto::Report report;
  report.mutable_computing()->set_lost_us(300'000);
  report.mutable_computing()->set_remaining_us(200'000);
  progress_.record_prefill_report(kStart + 1100ms, report);
  report_load(1100ms, 0.8, {});
  EXPECT_LT(report_load(1200ms, 0.8, 1h, 110ms).remaining_time, 1s);
}

TEST_F(LinkForecast, SilenceDelaysTheEndByAMultipleOfTheLostTime) {
  report_load(800ms, 0.8, {});
  for (const Duration silence : {75ms, 175ms, 275ms}) {
    const policy::HandoffForecast forecast = report_load(800ms + silence, 0.8, 1h, silence);
    EXPECT_NEAR(forecast.lost_time / 1.0ms, silence / 1.0ms, 1);
    EXPECT_LE(forecast.remaining_time, 200ms + 2 * silence);
  }
}

TEST_F(LinkForecast, SilenceWithinALongStepDoesNotDiscardTheProgress) {
  report_load(800ms, 0.6, {});
  EXPECT_LT(report_load(880ms, 0.6, 1h, 80ms).remaining_time, 1s);
}

TEST_F(LinkForecast, PauseOfTheInstanceCountsOnceForItsDeviceAndItsLink) {
  report_load(500ms, 0.5, {});
  report_load(690ms, 0.5, {}, 190ms);
  proto::Report report;
  report.mutable_computing()->set_lost_us(170'000);
  report.mutable_computing()->set_remaining_us(500'000);
  progress_.record_prefill_report(kStart + 700ms, report);
  EXPECT_EQ(progress_.get_forecast(kStart + 700ms).lost_time, 170ms);
  report_load(750ms, 0.5, {});
  EXPECT_EQ(report_load(940ms, 0.5, {}, 190ms).lost_time, 310ms);
}

TEST_F(LinkForecast, RestartIsSoonerThanALinkThatHasBeenSilentFromTheStart) {
  EXPECT_GT(report_load(400ms, 0, {}, 350ms).remaining_time, 1100ms);
}

TEST_F(LinkForecast, ImpairmentDelaysTheUnfinishedWorkUpToALimit) {
  proto::Report report;
  report.mutable_computing()->set_work_us(200'000);
  progress_.record_prefill_report(kStart, report);
  EXPECT_EQ(progress_.estimate_impairment_delay(/*remaining_time=*/150ms, /*step_age=*/50ms),
            1400ms);
  EXPECT_EQ(progress_.estimate_impairment_delay(/*remaining_time=*/1800ms, /*step_age=*/50ms), 0s);
  report.mutable_computing()->set_work_us(20'000'000);
  progress_.record_prefill_report(kStart, report);
  EXPECT_EQ(progress_.estimate_impairment_delay(/*remaining_time=*/20s, /*step_age=*/0s), 1500ms);
}

TEST_F(LinkForecast, DelayWithinTheAllowanceIsNotLost) {
  proto::Report::Loading report;
  report.set_received_share(0.5);
  report.set_remaining_us(5'000'000);
  progress_.record_load(kStart + 800ms, report, {}, 350ms);
  EXPECT_EQ(progress_.get_forecast(kStart + 800ms).lost_time, 0s);
  report_load(900ms, 0.9, {});
  EXPECT_EQ(progress_.get_max_link_delay(), 300ms);
}

TEST_F(LinkForecast, DoesNotProjectARetransmissionTimeout) {
  report_load(500ms, 0.5, {});
  EXPECT_LE(report_load(720ms, 0.5, 1min, 220ms).lost_time, 220ms);
}

TEST_F(LinkForecast, SilenceOfTheDataConnectionCountsWhileTheLoadWaitsForTheDevice) {
  EXPECT_EQ(report_load(100ms, 0, {}, 80ms).lost_time, 0s);
  EXPECT_EQ(report_load(220ms, 0, {}, 200ms).lost_time, 150ms);
}

TEST_F(LinkForecast, SlowLoadThatIsAlmostCompleteEndsSoonUnlessItStops) {
  report_load(950ms, 0.95, {});
  EXPECT_LT(report_load(2s, 0.998, 50ms).remaining_time, 100ms);
  EXPECT_EQ(report_load(3s, 0.998, 50ms).remaining_time, 1s);
}

}  // namespace
}  // namespace kvhandoff::gateway
