#include "kvhandoff/policy/rank_selector.h"

#include <gmock/gmock.h>

#include <cmath>
#include <map>
#include <random>

namespace kvhandoff::policy {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;
using testing::SizeIs;

constexpr TimePoint kStart = TimePoint(1h);

PodStatus create_pod(std::size_t index, std::size_t rank_count, std::uint64_t process_id = 1,
                     Verdict verdict = Verdict::kHealthy) {
  return {
      .domain = {"host/" + std::to_string(index), "pod/" + std::to_string(index)},
      .verdict = verdict,
      .incarnation = process_id,
      .ranks = std::vector<RankStatus>(rank_count, {.connected = true, .process_id = process_id})};
}

TEST(RankSelector, SelectsTheRankWithTheShortestBacklogOfAHealthyPod) {
  RankSelector selector(1);
  selector.update_pod(kStart, create_pod(0, 2));
  selector.update_pod(kStart, create_pod(1, 2, 1, Verdict::kQuarantined));
  selector.update_backlogs(kStart, "pod/0", std::vector<Duration>{300ms, 100ms});
  const Placement first = selector.select_ranks(kStart, 500ms, 1).value();
  EXPECT_EQ(first.domain.pod, "pod/0");
  EXPECT_EQ(first.ranks.at(0).rank, 1);
  EXPECT_EQ(first.queue_wait, 100ms);

  const HandoffId handoff_id = selector.start_handoff(kStart, first, 500ms);
  EXPECT_EQ(selector.select_ranks(kStart, 500ms, 1)->queue_wait, 300ms);
  EXPECT_EQ(selector.select_ranks(kStart, 500ms, 8)->queue_wait, 600ms);
  selector.finish_handoff(kStart, handoff_id, HandoffOutcome::kCancelled);
  EXPECT_EQ(selector.select_ranks(kStart, 500ms, 1)->queue_wait, 100ms);
  EXPECT_THROW(selector.finish_handoff(kStart, handoff_id, HandoffOutcome::kCancelled),
               std::invalid_argument);
  EXPECT_FALSE(selector.select_ranks(kStart, 500ms, 1, "host/0"));
}

TEST(RankSelector, SkipsAndCountsRanksThatAreOutOfService) {
  RankSelector selector(1);
  PodStatus pod = create_pod(0, 4);
  pod.ranks[0].is_stalled = true;
  pod.ranks[1].is_overdue = true;
  pod.ranks[2].connected = false;
  selector.update_pod(kStart, pod);
  selector.update_pod(kStart, create_pod(1, 2, 1, Verdict::kDead));
  selector.update_pod(kStart, create_pod(2, 2, 1, Verdict::kDraining));
  selector.update_backlogs(kStart, "pod/0", std::vector<Duration>{0s, 0s, 0s, 1s});
  EXPECT_EQ(selector.select_ranks(kStart, 1ms, 1)->ranks.at(0).rank, 3);
  EXPECT_EQ(selector.get_rank_counts().usable, 1);
  EXPECT_EQ(selector.get_rank_counts().lost, 5);
}

TEST(RankSelector, SpreadsTheRequestsOfAdjacentDeadPodsOverAllOthers) {
  RankSelector selector(1);
  for (std::size_t index = 10; index < 74; ++index) {
    selector.update_pod(kStart,
                        create_pod(index, 8, 1, index < 26 ? Verdict::kDead : Verdict::kHealthy));
  }
  std::map<std::string, int> request_counts;
  for (int count = 0; count < 48 * 1000; ++count) {
    ++request_counts[selector.select_ranks(kStart, 1ms, 1)->domain.pod];
  }
  EXPECT_THAT(request_counts, SizeIs(48));
  EXPECT_THAT(request_counts, testing::Each(testing::Pair(testing::_, testing::Lt(1200))));
}

TEST(RankSelector, AbandonedWorkDoesNotMakeItsRankSeemIdle) {
  RankSelector selector(1);
  selector.update_pod(kStart, create_pod(0, 1));
  const HandoffId handoff_id =
      selector.start_handoff(kStart, *selector.select_ranks(kStart, 200ms, 1), 200ms);
  selector.finish_handoff(kStart + 1ms, handoff_id, HandoffOutcome::kAbandoned);
  EXPECT_EQ(selector.select_ranks(kStart + 1ms, 200ms, 1)->queue_wait, 199ms);
}

/// What one gateway sees of a fleet.
struct Workload {
  std::size_t pod_count;
  double requests_per_second;
  Duration median_prefill_time;
  Duration overhead;
  /// The standard deviation of the logarithm of each handoff's time.
  double noise;
};

/// Open-loop handoffs with log-normal sizes. One that is `kRescueDelay` late is abandoned.
class DegradedPod : public testing::TestWithParam<Workload> {
 protected:
  static constexpr Duration kRescueDelay = 400ms;

  DegradedPod() {
    for (std::size_t index = 0; index < GetParam().pod_count; ++index) {
      selector_.update_pod(now_, create_pod(index, 8));
    }
    run_for(10s);
  }

  /// Returns the requests of pod/0 over its fair share.
  double run_for(Duration duration) {
    double request_count = 0;
    double first_pod_count = 0;
    for (const TimePoint end = now_ + duration; now_ < end; ++request_count) {
      now_ += scale(1s, std::exponential_distribution(GetParam().requests_per_second)(random_));
      for (; !ends_.empty() && ends_.begin()->first <= now_; ends_.erase(ends_.begin())) {
        const auto& [time, handoff] = *ends_.begin();
        selector_.finish_handoff(time, handoff.first, handoff.second);
      }
      first_pod_count += start_request() == "pod/0" ? 1 : 0;
    }
    return first_pod_count / request_count * GetParam().pod_count;
  }

  void set_all_slowdowns(double slowdown, std::size_t pod_count) {
    for (std::size_t index = 0; index < pod_count; ++index) {
      slowdowns_["pod/" + std::to_string(index)] = slowdown;
    }
  }

  TimePoint now_ = kStart;
  std::vector<std::string> events_;
  RankSelector selector_{1, [this](const Event& event) { events_.emplace_back(event.name); }};
  std::map<std::string, double> slowdowns_;

 private:
  static Duration scale(Duration duration, double factor) {
    return std::chrono::duration_cast<Duration>(duration * factor);
  }

  std::string start_request() {
    const Workload& workload = GetParam();
    const Duration prefill_time =
        scale(workload.median_prefill_time, std::lognormal_distribution(0.0, 0.8)(random_));
    const Placement placement = selector_.select_ranks(now_, prefill_time, 1).value();
    const double slowdown = slowdowns_.try_emplace(placement.domain.pod, 1).first->second;
    const Duration usual_time = prefill_time + workload.overhead;
    const Duration time =
        scale(usual_time, slowdown * std::lognormal_distribution(0.0, workload.noise)(random_));
    const bool is_rescued = time > 3 * usual_time + kRescueDelay;
    ends_.emplace(now_ + placement.queue_wait + (is_rescued ? kRescueDelay : time),
                  std::pair(selector_.start_handoff(now_, placement, prefill_time),
                            is_rescued ? HandoffOutcome::kAbandoned : HandoffOutcome::kDelivered));
    return placement.domain.pod;
  }

  std::mt19937_64 random_{7};
  std::multimap<TimePoint, std::pair<HandoffId, HandoffOutcome>> ends_;
};

TEST_P(DegradedPod, GetsATenthOfItsShareAfter2SecondsAndReturnsWithin10) {
  slowdowns_["pod/0"] = 1000;
  run_for(2s);
  EXPECT_THAT(selector_.get_degraded_domains(), SizeIs(1));
  EXPECT_LT(run_for(60s), 0.1);
  slowdowns_["pod/0"] = 1;
  run_for(10s);
  EXPECT_THAT(events_, testing::ElementsAre("pod_degraded", "pod_restored"));
  EXPECT_GT(run_for(60s), 0.8);
}

TEST_P(DegradedPod, IsFoundThoughItsHandoffsArrive) {
  slowdowns_["pod/0"] = 6;
  run_for(5s);
  EXPECT_LT(run_for(60s), 0.1);
  EXPECT_THAT(events_, testing::ElementsAre("pod_degraded"));
}

TEST_P(DegradedPod, IsNotOneThatIsTwiceAsSlow) {
  set_all_slowdowns(2, GetParam().pod_count / 3);
  run_for(600s);
  EXPECT_THAT(events_, IsEmpty());
}

TEST_P(DegradedPod, IsNotEveryPodAtOnce) {
  for (const double slowdown : {5.0, 1.0, 1000.0, 1.0}) {
    set_all_slowdowns(slowdown, GetParam().pod_count);
    run_for(20s);
  }
  EXPECT_THAT(events_, IsEmpty());
}

TEST_P(DegradedPod, IsNotOneThatPausedOnce) {
  slowdowns_["pod/0"] = 1000;
  run_for(500ms);
  slowdowns_["pod/0"] = 1;
  run_for(2s);
  EXPECT_GT(run_for(60s), 0.8);
  EXPECT_THAT(events_, IsEmpty());
}

TEST_P(DegradedPod, IsNotOneWhoseQueueWasAbandonedAtOnce) {
  std::vector<HandoffId> handoff_ids;
  for (int count = 0; count < 20; ++count) {
    const Placement placement{.domain = {"host/0", "pod/0"}, .incarnation = 1, .ranks = {{}}};
    handoff_ids.push_back(selector_.start_handoff(now_, placement, 1ms));
    run_for(100ms);
  }
  for (const HandoffId handoff_id : handoff_ids) {
    selector_.finish_handoff(now_, handoff_id, HandoffOutcome::kAbandoned);
  }
  run_for(10s);
  EXPECT_THAT(events_, IsEmpty());
}

TEST_P(DegradedPod, CountIsAtMostHalfOfThePods) {
  for (std::size_t pod_count = 1; pod_count < GetParam().pod_count; ++pod_count) {
    set_all_slowdowns(1000, pod_count);
    run_for(5s);
  }
  EXPECT_THAT(selector_.get_degraded_domains(), SizeIs(GetParam().pod_count / 2));
}

TEST_P(DegradedPod, LeavesNoEvidenceAgainstItsNextProcesses) {
  slowdowns_["pod/0"] = 1000;
  run_for(3s);
  slowdowns_["pod/0"] = 1;
  selector_.update_pod(now_, create_pod(0, 8, 2));
  EXPECT_GT(run_for(20s), 0.8);
  EXPECT_THAT(events_, testing::ElementsAre("pod_degraded", "pod_restored"));
}

TEST_P(DegradedPod, IsOneThatFailsAgainSoonAfterItsReadmission) {
  PodStatus pod = create_pod(0, 8);
  const auto fail_and_readmit = [&] {
    pod.verdict = Verdict::kDead;
    selector_.update_pod(now_, pod);
    run_for(1s);
    pod.verdict = Verdict::kHealthy;
    ++pod.incarnation;
    selector_.update_pod(now_, pod);
  };
  fail_and_readmit();
  run_for(4s);
  fail_and_readmit();
  EXPECT_THAT(events_, IsEmpty());
  slowdowns_["pod/0"] = 1000;
  run_for(500ms);
  for (int count = 0; count < 3; ++count) fail_and_readmit();
  EXPECT_LT(run_for(30s), 0.1);
  slowdowns_["pod/0"] = 1;
  run_for(10s);
  EXPECT_THAT(events_, testing::ElementsAre("pod_degraded", "pod_restored"));
}

INSTANTIATE_TEST_SUITE_P(Workloads, DegradedPod,
                         testing::Values(Workload{3, 53, 190ms, 40ms, 0.2},
                                         Workload{3, 1000, 2ms, 2ms, 0.4},
                                         Workload{64, 475, 2ms, 5ms, 0.4}));

}  // namespace
}  // namespace kvhandoff::policy
