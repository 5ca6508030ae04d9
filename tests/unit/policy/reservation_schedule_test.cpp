#include "kvhandoff/policy/reservation_schedule.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "kvhandoff/policy/fallback_scheduler.h"

namespace kvhandoff::policy {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr TimePoint kNow{1h};
const std::string kLocal;

/// A prefill of 1 s.
Reservation create_reservation(const std::string& host, Duration timeout,
                               Duration expected_time = 0s) {
  return {1s, kNow + timeout, host, kNow + expected_time};
}

class ScheduleTest : public ::testing::Test {
 protected:
  ScheduleTest() { schedule_.record_handoff(kNow, true); }

  /// Adds a reservation, with the next id from 1 on, even if its deadline is lost by `kNow`.
  void add_reservation(Reservation reservation) {
    const Duration prefill_time = std::exchange(reservation.prefill_time, 0s);
    const TimePoint expected_end = reservation.expected_end;
    const std::string host = std::exchange(reservation.host, kLocal);
    ASSERT_TRUE(schedule_.try_reserve(kNow - 1h, ++last_id_, reservation));
    schedule_.set_prefill_time(last_id_, prefill_time);
    if (!host.empty()) schedule_.start_handoff(last_id_, host, expected_end);
  }
  [[nodiscard]] bool can_reserve(const std::string& host, Duration timeout,
                                 Duration expected_time = 0s) const {
    return schedule_.can_reserve(kNow, create_reservation(host, timeout, expected_time));
  }

  ReservationSchedule schedule_{{.detection_time = 500ms}};
  FallbackScheduler scheduler_{schedule_, 300ms};
  ReservationId last_id_ = 0;
};

TEST_F(ScheduleTest, LocalRequestNeedsItsPrefillTimeAtTheMeasuredSpeed) {
  EXPECT_TRUE(can_reserve(kLocal, 1s));
  EXPECT_FALSE(can_reserve(kLocal, 1s - 1ns));
  schedule_.set_slowdown(3);
  EXPECT_TRUE(can_reserve(kLocal, 3s));
  EXPECT_FALSE(can_reserve(kLocal, 3s - 1ns));
}

TEST_F(ScheduleTest, HandoffNeedsTimeToFailAtItsEndAndStartOver) {
  EXPECT_TRUE(can_reserve("a", 3500ms, 2s));
  EXPECT_FALSE(can_reserve("a", 3500ms - 1ns, 2s));
  EXPECT_TRUE(schedule_.has_time_for_handoff(create_reservation("a", 3500ms, 2s)));
  EXPECT_FALSE(schedule_.has_time_for_handoff(create_reservation("a", 3500ms - 1ns, 2s)));
}

TEST_F(ScheduleTest, OnlyHandoffsOfOneHostShareTheReserve) {
  add_reservation(create_reservation("a", 2s));
  EXPECT_FALSE(can_reserve("a", 2s));
  EXPECT_TRUE(can_reserve("b", 2s));
}

TEST_F(ScheduleTest, AllHostsShareTheReserveWithoutRecentEvidenceThatTheyWork) {
  add_reservation(create_reservation("a", 2s));
  schedule_.record_handoff(kNow, false);
  EXPECT_FALSE(can_reserve("b", 2s));
  schedule_.record_handoff(kNow - 3s, true);
  EXPECT_FALSE(can_reserve("b", 2s));
  EXPECT_TRUE(can_reserve("b", 2500ms));
}

TEST_F(ScheduleTest, LocalWorkMustNotUseTheReserveOfAnyHost) {
  add_reservation(create_reservation("a", 2s));
  add_reservation(create_reservation("b", 2s));
  EXPECT_FALSE(can_reserve(kLocal, 1500ms));
  EXPECT_TRUE(can_reserve(kLocal, 2500ms));
}

TEST_F(ScheduleTest, LostDeadlineDoesNotBlockLaterRequests) {
  add_reservation(create_reservation(kLocal, 100ms));
  EXPECT_TRUE(can_reserve(kLocal, 5s));
}

TEST_F(ScheduleTest, LongWorkWithDistantDeadlinesDoesNotBlockShortWork) {
  for (int index = 0; index < 500; ++index) add_reservation(create_reservation(kLocal, 10min));
  add_reservation({.prefill_time = 1h, .host = "a"});
  EXPECT_TRUE(can_reserve("a", 2s));
}

TEST_F(ScheduleTest, LongRequestWhoseEstimateHasRisenRefusesOnlyWorkThatMatters) {
  add_reservation({40s, kNow + 30s, kLocal});
  EXPECT_TRUE(schedule_.try_reserve(kNow, 2, {200ms, kNow + 10s, kLocal}));
  EXPECT_TRUE(schedule_.can_reserve(kNow, {100ms, kNow + 10s, "a"}));
  EXPECT_FALSE(schedule_.can_reserve(kNow, {101ms, kNow + 10s, "a"}));
}

TEST_F(ScheduleTest, ReleaseReturnsTheTimeInEveryState) {
  ASSERT_TRUE(schedule_.try_reserve(kNow, 1, create_reservation("a", 3s)));
  ASSERT_TRUE(schedule_.try_reserve(kNow, 2, create_reservation("a", 3s)));
  EXPECT_FALSE(schedule_.try_reserve(kNow, 3, create_reservation("a", 3s)));
  EXPECT_THROW((void)schedule_.try_reserve(kNow, 2, {}), std::invalid_argument);
  schedule_.start_local_prefill(kNow, 1);
  schedule_.set_prefill_time(1, 400ms);
  EXPECT_EQ(schedule_.get_local_backlog(), 400ms);
  for (const ReservationId id : {1, 2, 3, 1}) schedule_.release(id);
  EXPECT_EQ(schedule_.get_reservation_count(), 0);
  EXPECT_EQ(schedule_.get_local_backlog(), 0s);
}

TEST_F(ScheduleTest, EarliestEndIsPrefilledFirstUnlessADeadlineIsClose) {
  add_reservation(create_reservation("a", 1min));
  EXPECT_EQ(scheduler_.select_local_prefill(kNow), std::nullopt);
  add_reservation({10ms, kNow + 9s, kLocal, kNow + 10ms});
  add_reservation(create_reservation(kLocal, 5s, 1s));
  EXPECT_EQ(scheduler_.select_local_prefill(kNow), 2);
  EXPECT_EQ(scheduler_.select_local_prefill(kNow + 3900ms), 3);
  schedule_.set_prefill_time(3, 0s);
  EXPECT_EQ(scheduler_.select_local_prefill(kNow + 4900ms), 2);
}

TEST_F(ScheduleTest, MuchShorterPrefillPassesAnOlderOne) {
  add_reservation(create_reservation(kLocal, 10min, -5s));
  add_reservation({200ms, kNow + 10s, kLocal, kNow + 200ms});
  EXPECT_EQ(scheduler_.select_local_prefill(kNow), 1);
  add_reservation({5ms, kNow + 10s, kLocal, kNow + 5ms});
  EXPECT_EQ(scheduler_.select_local_prefill(kNow), 3);
}

TEST_F(ScheduleTest, OverdueHandoffFallsBackWhenItsReservedTimeBegins) {
  const auto select_for = [&](Duration timeout, Duration expected_time) {
    schedule_.release(last_id_);
    last_id_ = 0;
    add_reservation(create_reservation("a", timeout, expected_time));
    return scheduler_.select_late_handoffs(kNow);
  };
  EXPECT_THAT(select_for(1100ms, -301ms), ElementsAre(1));
  EXPECT_THAT(select_for(5s, -301ms), IsEmpty()) << "there is time to wait";
  EXPECT_THAT(select_for(1100ms, -300ms), IsEmpty()) << "it is almost on schedule";
  EXPECT_THAT(select_for(900ms, -301ms), IsEmpty()) << "local prefill would be late too";
  schedule_.set_slowdown(2, /*mean_slowdown=*/1);
  EXPECT_THAT(scheduler_.select_late_handoffs(kNow), IsEmpty());
}

TEST_F(ScheduleTest, MarginDoesNotRuleOutAFallback) {
  add_reservation(create_reservation("a", 1500ms, -301ms));
  schedule_.set_slowdown(2, /*mean_slowdown=*/1);
  EXPECT_THAT(scheduler_.select_late_handoffs(kNow), ElementsAre(1));
}

TEST_F(ScheduleTest, FirstHandoffFallsBackInTimeForTheLastOfItsHost) {
  for (int index = 0; index < 3; ++index) add_reservation(create_reservation("a", 3200ms, -301ms));
  EXPECT_THAT(scheduler_.select_late_handoffs(kNow), ElementsAre(1));
}

TEST_F(ScheduleTest, HandoffContinuesWhileTheDeviceWorksOnAnEarlierDeadline) {
  add_reservation(create_reservation(kLocal, 2s));
  add_reservation(create_reservation("a", 2100ms, -301ms));
  EXPECT_THAT(scheduler_.select_late_handoffs(kNow), IsEmpty());
}

TEST_F(ScheduleTest, FallbackDoesNotMakeLocalPrefillLate) {
  add_reservation(create_reservation("a", 1100ms, -301ms));
  add_reservation(create_reservation(kLocal, 1500ms));
  EXPECT_THAT(scheduler_.select_late_handoffs(kNow), IsEmpty());
}

TEST_F(ScheduleTest, FallbacksOfSeveralHostsDoNotOvercommitTheDevice) {
  add_reservation({100ms, kNow + 150ms, "a", kNow - 301ms});
  add_reservation({100ms, kNow + 160ms, "b", kNow - 301ms});
  add_reservation({100ms, kNow + 250ms, "c", kNow - 301ms});
  EXPECT_THAT(scheduler_.select_late_handoffs(kNow), ElementsAre(1, 3));
}

TEST(ReservationGroups, EachHandoffQueuesOnlyWithThoseOfItsHost) {
  const TimePoint now{1h};
  ReservationSchedule schedule({.detection_time = 0s});
  schedule.record_handoff(now, true);
  ASSERT_TRUE(schedule.try_reserve(now, 1, {3s, now + 4s, "a", now}));
  ASSERT_TRUE(schedule.try_reserve(now, 2, {1s, now + 5s, "b", now}));
  ASSERT_TRUE(schedule.try_reserve(now, 3, {5s, now + 9s, "c", now}));
  std::vector<Duration> laxities;
  schedule.visit_reservations(now, [&](const auto& slot) { laxities.push_back(slot.laxity); });
  EXPECT_EQ(laxities, (std::vector<Duration>{1s, 4s, 4s}));
  schedule.start_local_prefill(now, 1);
  EXPECT_EQ(FallbackScheduler(schedule, 300ms).select_local_prefill(now), 1);
  EXPECT_THROW(schedule.start_handoff(1, "", now), std::invalid_argument);
}

TEST(ReservationGroups, CommonCauseIsNotAssumedToStartAtTheLastMoment) {
  const TimePoint now{1h};
  ReservationSchedule schedule({.detection_time = 0s});
  EXPECT_TRUE(schedule.try_reserve(now, 1, {1s, now + 4s, "a", now + 3s}));
  EXPECT_TRUE(schedule.try_reserve(now, 2, {1s, now + 4s, "b", now + 3s}));
}

}  // namespace
}  // namespace kvhandoff::policy
