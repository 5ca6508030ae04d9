#include "serving/handoff_limit.h"

#include <gtest/gtest.h>

#include <array>
#include <deque>

namespace kvhandoff::serving {
namespace {

using namespace std::chrono_literals;

class HandoffLimitTest : public testing::Test {
 protected:
  bool try_enter(TimePoint time) {
    return limit_.try_enter(time, handles_.size() + local_request_count_);
  }

  void add_handoffs(int count) {
    for (int index = 0; index < count; ++index)
      handles_.push_back(limit_.add_handoff(now_, 0ms, 1ms));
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
        if (try_enter(now_)) {
          add_handoffs(1);
        } else {
          ++refusal_count;
        }
      }
    }
    return refusal_count;
  }

  /// Offers 200 requests in each round trip. Returns how many the last one admitted.
  std::size_t offer_load_with_fixed_latency(Duration latency, int round_trip_count) {
    for (int index = 0; index < round_trip_count; ++index, now_ += latency) {
      while (!handles_.empty()) complete_oldest_handoff();
      while (handles_.size() < 200 && try_enter(now_)) add_handoffs(1);
    }
    return handles_.size();
  }

  HandoffLimit limit_;
  TimePoint now_{1h};
  std::deque<HandoffLimit::Handle> handles_;
  std::size_t local_request_count_ = 0;
};

TEST_F(HandoffLimitTest, RefusesWhileManyHandoffsAreOverdueAndStopsWhenTheyEndAtOnce) {
  add_handoffs(32);
  EXPECT_TRUE(try_enter(now_ + 601ms));
  EXPECT_FALSE(try_enter(now_ + 602ms));
  complete_oldest_handoff();
  EXPECT_TRUE(try_enter(now_ + 603ms));
}

TEST_F(HandoffLimitTest, GrowsQuicklyIfNoLaterHandoffIsLate) {
  add_handoffs(400);
  now_ += 1s;
  EXPECT_FALSE(try_enter(now_));
  now_ += 200ms;
  for (const std::size_t expected_count : {100, 300, 400}) {
    while (!handles_.empty()) complete_oldest_handoff();
    while (handles_.size() < 400 && try_enter(now_)) add_handoffs(1);
    EXPECT_EQ(handles_.size(), expected_count);
  }
}

TEST_F(HandoffLimitTest, IgnoresASmallShareOfOverdueHandoffs) {
  add_handoffs(40);
  now_ += 5s;
  add_handoffs(200);
  EXPECT_TRUE(try_enter(now_));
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

TEST_F(HandoffLimitTest, CountsRequestsThatPrefillLocally) {
  offer_load(5s, 3);
  local_request_count_ = 1000;
  EXPECT_EQ(offer_load(2s, 3), 6000);
  local_request_count_ = 0;
  EXPECT_TRUE(try_enter(now_));
}

TEST_F(HandoffLimitTest, StartsAfterSustainedContentionButNotAfterSeparateBursts) {
  local_request_count_ = 400;
  for (const Duration gap : {201ms, 201ms, 201ms, 201ms, 200ms, 200ms, 200ms}) {
    EXPECT_TRUE(try_enter(now_));
    now_ += gap;
    limit_.record_contention(now_);
  }
  EXPECT_FALSE(try_enter(now_));
  local_request_count_ = 99;
  EXPECT_TRUE(try_enter(now_));
}

TEST_F(HandoffLimitTest, NeverRefusesWhileNoRequestWaits) {
  for (int step = 0; step < 20; ++step, now_ += 100ms) {
    limit_.record_contention(now_);
    EXPECT_TRUE(try_enter(now_));
  }
}

TEST_F(HandoffLimitTest, EndsIfItAdmitsOnlyLocalPrefills) {
  offer_load(5s, 3);
  while (!handles_.empty()) complete_oldest_handoff();
  for (int step = 0; step <= 11; ++step, now_ += 100ms) {
    local_request_count_ = 0;
    while (local_request_count_ < 200 && try_enter(now_)) ++local_request_count_;
    EXPECT_EQ(local_request_count_ == 200, step >= 10) << step;
  }
}

TEST_F(HandoffLimitTest, ShortensItsQueueAgainAfterATemporarySlowdown) {
  offer_load(5s, 3);
  offer_load_with_fixed_latency(250ms, 9);
  offer_load(2s, 3);
  EXPECT_GT(handles_.size(), 100);
  offer_load(10s, 3);
  EXPECT_LT(handles_.size(), 50);
}

TEST_F(HandoffLimitTest, StaysInForceWhileTheBacklogOfOtherGatewaysDrains) {
  offer_load(5s, 3);
  EXPECT_LT(offer_load_with_fixed_latency(100ms, 10), 10);
}

TEST_F(HandoffLimitTest, AdmitsEverythingIfHandoffsAreLateAtAnyLoad) {
  offer_load(5s, 3);
  EXPECT_EQ(offer_load_with_fixed_latency(100ms, 20), 200);
}

TEST_F(HandoffLimitTest, GatewaysThatShareAServerConvergeToEqualShares) {
  std::array<HandoffLimit, 2> limits;
  std::array<std::size_t, 2> open_counts{};
  std::array<int, 2> completion_counts{};
  std::deque<std::pair<std::size_t, HandoffLimit::Handle>> queue;
  // The second gateway starts late, behind a queue that the first one keeps full.
  for (int step = 0; step < 20'000; ++step, now_ += 1ms) {
    if (!queue.empty()) {
      const auto [gateway_index, handle] = queue.front();
      queue.pop_front();
      limits[gateway_index].record_completion(now_, handle);
      limits[gateway_index].remove_handoff(handle);
      --open_counts[gateway_index];
      if (step >= 15'000) ++completion_counts[gateway_index];
    }
    for (std::size_t index = 0; index < (step < 300 ? 3 : 6); ++index) {
      const std::size_t gateway_index = index / 3;
      if (!limits[gateway_index].try_enter(now_, open_counts[gateway_index])) continue;
      ++open_counts[gateway_index];
      queue.emplace_back(gateway_index, limits[gateway_index].add_handoff(now_, 0ms, 1ms));
    }
  }
  EXPECT_NEAR(completion_counts[0], 2500, 250);
  EXPECT_NEAR(completion_counts[1], 2500, 250);
  EXPECT_LT(queue.size(), 100);
}

}  // namespace
}  // namespace kvhandoff::serving
