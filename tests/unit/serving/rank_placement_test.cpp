#include "serving/rank_placement.h"

#include <gtest/gtest.h>

#include <set>

namespace kvhandoff::serving {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kNow{1h};

PodStatus create_pod(const std::string& name, Verdict verdict = Verdict::kHealthy) {
  return {.domain = {"host", name},
          .verdict = verdict,
          .ranks = std::vector<RankStatus>(3, {.connected = true})};
}

TEST(RankPlacement, UsesOnlyHealthyPods) {
  for (const Verdict verdict :
       {Verdict::kUnknown, Verdict::kDraining, Verdict::kQuarantined, Verdict::kDead}) {
    RankPlacement placement(1);
    placement.update_pod(kNow, create_pod("a"));
    EXPECT_FALSE(placement.is_degraded(kNow));
    placement.update_pod(kNow, create_pod("a", verdict));
    EXPECT_FALSE(placement.select_ranks(kNow, 1));
    EXPECT_TRUE(placement.is_degraded(kNow));
  }
}

TEST(RankPlacement, StaysDegradedForThreeSecondsAfterAPodReturns) {
  RankPlacement placement(1);
  placement.update_pod(kNow, create_pod("a", Verdict::kDead));
  placement.update_pod(kNow + 1s, create_pod("a"));
  EXPECT_TRUE(placement.select_ranks(kNow + 1s, 1));
  EXPECT_TRUE(placement.is_degraded(kNow + 3999ms));
  EXPECT_FALSE(placement.is_degraded(kNow + 4s));
}

TEST(RankPlacement, StalledRankIsOutOfServiceUntilItsNextReport) {
  RankPlacement placement(1);
  placement.update_pod(kNow, create_pod("a"));
  placement.update_backlogs(kNow, "a", std::vector<Duration>{kStalledBacklog, 5s, kStalledBacklog});
  EXPECT_EQ(placement.select_ranks(kNow, 1).value().ranks(0).rank(), 1);
  EXPECT_FALSE(placement.select_ranks(kNow, 3));
  EXPECT_TRUE(placement.is_degraded(kNow));
  placement.update_backlogs(kNow, "a", std::vector<Duration>(3));
  EXPECT_TRUE(placement.select_ranks(kNow, 3));
  EXPECT_FALSE(placement.is_degraded(kNow));
}

TEST(RankPlacement, BurstFillsEveryRankBeforeAnyQueues) {
  RankPlacement placement(1);
  placement.update_pod(kNow, create_pod("a"));
  placement.update_pod(kNow, create_pod("b"));
  std::set<std::pair<std::string, std::uint32_t>> ranks;
  for (int index = 0; index < 6; ++index) {
    const auto assignment = placement.select_ranks(kNow, 1).value();
    ranks.emplace(assignment.pod(), assignment.ranks(0).rank());
    placement.add_work(kNow, assignment, 100ms);
  }
  EXPECT_EQ(ranks.size(), 6);
  EXPECT_EQ(placement.select_ranks(kNow + 30ms, 1).value().queue_wait_us(), 70'000);
}

TEST(RankPlacement, PrefersTheShortestReportedBacklog) {
  RankPlacement placement(1);
  placement.update_pod(kNow, create_pod("a"));
  placement.update_backlogs(kNow, "a", std::array<Duration, 3>{3s, 1s, 2s});
  EXPECT_EQ(placement.select_ranks(kNow, 1).value().ranks(0).rank(), 1);
  const auto striped = placement.select_ranks(kNow, 100).value();
  EXPECT_EQ(striped.ranks_size(), 3);
  EXPECT_EQ(striped.queue_wait_us(), 3'000'000) << "stripes wait for the slowest rank";
}

TEST(QueueGate, AdmitsABurstButNotAStandingQueue) {
  QueueGate gate(1s);
  EXPECT_TRUE(gate.try_enter(kNow, 5s));
  EXPECT_FALSE(gate.try_enter(kNow + 2s, 5s));
  EXPECT_TRUE(gate.try_enter(kNow + 2s, 1s));
  EXPECT_FALSE(gate.try_enter(kNow + 2s, 1s + 1ms));
  EXPECT_TRUE(gate.try_enter(kNow + 9s, 0s));
  EXPECT_TRUE(gate.try_enter(kNow + 9s, 5s));
}

TEST(QueueGate, HalvesItsLimitUntilRefusalsEnd) {
  QueueGate gate(1s);
  gate.record_refusal(kNow);
  EXPECT_TRUE(gate.try_enter(kNow, 1ms));
  EXPECT_TRUE(gate.try_enter(kNow + 999ms, 500ms));
  EXPECT_FALSE(gate.try_enter(kNow + 999ms, 501ms));
  EXPECT_TRUE(gate.try_enter(kNow + 1s, 1s));
}

TEST(QueueGate, RestoresItsLimitButAdmitsNoBurstOnceARankIsIdle) {
  QueueGate gate(1s);
  gate.record_refusal(kNow);
  EXPECT_TRUE(gate.try_enter(kNow + 600ms, 0s));
  EXPECT_TRUE(gate.try_enter(kNow + 600ms, 1s));
  EXPECT_FALSE(gate.try_enter(kNow + 600ms, 5s));
}

}  // namespace
}  // namespace kvhandoff::serving
