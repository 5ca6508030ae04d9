#include "serving/handoff_limit.h"

#include <gtest/gtest.h>

#include <deque>

namespace kvhandoff::serving {
namespace {

using namespace std::chrono_literals;

class HandoffLimitTest : public testing::Test {
 protected:
  void add_handoffs(int count) {
    for (int index = 0; index < count; ++index) handles_.push_back(limit_.add_handoff(now_, 1ms));
  }

  void complete_oldest_handoff() {
    limit_.record_completion(now_, handles_.front());
    limit_.remove_handoff(handles_.front());
    handles_.pop_front();
  }

  /// Offers `offered_count` requests in each millisecond to a server that completes one handoff in
  /// each. Returns the number of refusals.
  int offer_load(Duration duration, int offered_count) {
    int refusal_count = 0;
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 1ms) {
      if (!handles_.empty()) complete_oldest_handoff();
      for (int index = 0; index < offered_count; ++index) {
        if (limit_.try_enter(now_)) {
          add_handoffs(1);
        } else {
          ++refusal_count;
        }
      }
    }
    return refusal_count;
  }

  HandoffLimit limit_;
  TimePoint now_{1h};
  std::deque<HandoffLimit::Handle> handles_;
};

TEST_F(HandoffLimitTest, RefusesWhileManyHandoffsAreOverdueAndStopsWhenTheyEndAtOnce) {
  add_handoffs(32);
  EXPECT_TRUE(limit_.try_enter(now_ + 601ms));
  EXPECT_FALSE(limit_.try_enter(now_ + 602ms));
  complete_oldest_handoff();
  EXPECT_TRUE(limit_.try_enter(now_ + 603ms));
}

TEST_F(HandoffLimitTest, GrowsQuicklyIfNoLaterHandoffIsLate) {
  add_handoffs(400);
  now_ += 1s;
  EXPECT_FALSE(limit_.try_enter(now_));
  now_ += 200ms;
  for (const std::size_t expected_count : {100, 300, 400}) {
    while (!handles_.empty()) complete_oldest_handoff();
    while (handles_.size() < 400 && limit_.try_enter(now_)) add_handoffs(1);
    EXPECT_EQ(handles_.size(), expected_count);
  }
}

TEST_F(HandoffLimitTest, IgnoresASmallShareOfOverdueHandoffs) {
  add_handoffs(40);
  now_ += 5s;
  add_handoffs(200);
  EXPECT_TRUE(limit_.try_enter(now_));
}

TEST_F(HandoffLimitTest, SustainedOverloadKeepsTheServerBusyAndItsQueueShort) {
  offer_load(5s, 3);
  for (int step = 0; step < 100; ++step) {
    EXPECT_NEAR(offer_load(100ms, 3), 200, 50);
    EXPECT_GT(handles_.size(), 0);
    EXPECT_LT(handles_.size(), 100);
  }
}

TEST_F(HandoffLimitTest, AdmitsABurstAfterTheOverloadHasEnded) {
  offer_load(5s, 3);
  offer_load(1s, 0);
  EXPECT_EQ(offer_load(1ms, 500), 0);
}

TEST_F(HandoffLimitTest, EndsIfHandoffsAreLateAtAnyLoad) {
  offer_load(5s, 3);
  // Each handoff now takes 100 ms, however few are open.
  std::size_t admitted_count = 0;
  for (int step = 0; step < 20; ++step, now_ += 100ms) {
    while (!handles_.empty()) complete_oldest_handoff();
    while (handles_.size() < 200 && limit_.try_enter(now_)) add_handoffs(1);
    admitted_count = handles_.size();
  }
  EXPECT_EQ(admitted_count, 200);
}

}  // namespace
}  // namespace kvhandoff::serving
