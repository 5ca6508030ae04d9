#include "library/liveness/fleet_view.h"

#include "library/timeouts.h"
#include "unit/library/testbed.h"

namespace kvhandoff::liveness {
namespace {

using namespace std::chrono_literals;
using proto::PodReport;
using timeouts::kLeaseDuration;

constexpr TimePoint kStart{1h};

PodReport create_report(PodReport::State state, Incarnation incarnation = 5,
                        Incarnation voted_through = 0, const std::string& address = "a:1") {
  PodReport report;
  report.set_host("host");
  report.set_pod("pod");
  report.set_state(state);
  report.set_incarnation(incarnation);
  report.set_voted_through(voted_through);
  report.set_min_leased_incarnation(voted_through + 1);
  report.add_ranks()->set_data_address(address);
  return report;
}

class FleetViewTest : public ::testing::Test {
 protected:
  /// The tracker sends `report`, and answers a request that was sent at `request_time`.
  void apply_report(std::size_t tracker_index, const PodReport& report,
                    TimePoint request_time = kStart) {
    view_.apply_report(tracker_index, report);
    view_.renew_lease(tracker_index, request_time);
  }
  std::optional<PodStatus> get_status(TimePoint now = kStart) {
    view_.update_leases(now);
    std::ignore = view_.take_changes();
    const auto entry = view_.get_statuses().find("pod");
    if (entry == view_.get_statuses().end()) return std::nullopt;
    EXPECT_EQ(entry->second, view_.compute_status("pod"));
    return entry->second;
  }
  [[nodiscard]] bool has_lease(TimePoint now = kStart, Incarnation incarnation = 5) const {
    return view_.has_lease(now, "pod", incarnation);
  }

  FleetView view_{3};
};

TEST_F(FleetViewTest, FollowerOfVerdictsGetsNoOtherChange) {
  const auto take_verdicts = [&](TimePoint now) {
    view_.update_leases(now);
    std::vector<Verdict> verdicts;
    for (const PodStatus& status : view_.take_changes(/*follows_only_verdicts=*/true)) {
      verdicts.push_back(status.verdict);
    }
    return verdicts;
  };
  for (const std::size_t index : {0, 1, 2}) apply_report(index, create_report(PodReport::HEALTHY));
  EXPECT_EQ(take_verdicts(kStart), std::vector{Verdict::kHealthy});
  for (const std::size_t index : {0, 1}) {
    apply_report(index, create_report(PodReport::HEALTHY, 6), kStart + 1s);
  }
  EXPECT_TRUE(take_verdicts(kStart + kLeaseDuration).empty());
  EXPECT_EQ(take_verdicts(kStart + 1s + kLeaseDuration), std::vector{Verdict::kUnknown});
  for (const std::size_t index : {0, 1, 2})
    view_.apply_report(index, create_report(PodReport::REMOVED));
  EXPECT_EQ(take_verdicts(kStart + 1s + kLeaseDuration).size(), 1);
  EXPECT_TRUE(view_.get_statuses().empty());
}

TEST_F(FleetViewTest, VerdictFollowsTheMajority) {
  struct Case {
    std::array<PodReport::State, 3> states;
    Verdict verdict;
    bool has_lease;
  };
  constexpr auto kHealthy = PodReport::HEALTHY;
  constexpr auto kDead = PodReport::DEAD;
  for (const Case& expected : std::initializer_list<Case>{
           {{kHealthy, kHealthy, kDead}, Verdict::kHealthy, true},
           {{kHealthy, PodReport::DRAINING, kDead}, Verdict::kDraining, true},
           {{kHealthy, PodReport::JOINING, kDead}, Verdict::kUnknown, false},
           {{kHealthy, PodReport::QUARANTINED, kDead}, Verdict::kQuarantined, false},
           {{kHealthy, kDead, kDead}, Verdict::kDead, false}}) {
    for (std::size_t index = 0; index < 3; ++index) {
      const PodReport::State state = expected.states.at(index);
      apply_report(index, create_report(state, 5, state == kDead ? 5 : 0));
    }
    EXPECT_EQ(get_status().value().verdict, expected.verdict);
    EXPECT_EQ(has_lease(), expected.has_lease);
  }
}

TEST_F(FleetViewTest, LeaseEndsExactlyOneDurationAfterTheOlderRequestOfTheMajority) {
  apply_report(0, create_report(PodReport::HEALTHY));
  apply_report(1, create_report(PodReport::HEALTHY), kStart + 1s);
  EXPECT_TRUE(has_lease(kStart + kLeaseDuration - 1ns));
  EXPECT_FALSE(has_lease(kStart + kLeaseDuration));
  EXPECT_EQ(get_status(kStart + kLeaseDuration).value().verdict, Verdict::kUnknown);
}

TEST_F(FleetViewTest, LeaseOnALaterIncarnationDoesNotCoverADeadOne) {
  for (std::size_t index = 0; index < 2; ++index) {
    apply_report(index, create_report(PodReport::HEALTHY, 6, 5));
  }
  EXPECT_FALSE(has_lease(kStart, 5));
  EXPECT_TRUE(has_lease(kStart, 6));
  EXPECT_EQ(get_status().value().dead_through, 5);
}

TEST_F(FleetViewTest, DisconnectKeepsTheLeaseUntilItExpires) {
  for (std::size_t index = 0; index < 3; ++index) {
    apply_report(index, create_report(PodReport::HEALTHY));
    view_.record_disconnect(index);
  }
  EXPECT_EQ(get_status(kStart + 1s).value().verdict, Verdict::kHealthy);
  EXPECT_TRUE(has_lease(kStart + 1s));
  EXPECT_EQ(get_status(kStart + kLeaseDuration), std::nullopt);
}

TEST_F(FleetViewTest, AnswerOfARestartedTrackerDoesNotExtendItsPredecessorsGrant) {
  for (std::size_t index = 0; index < 2; ++index) {
    apply_report(index, create_report(PodReport::HEALTHY));
  }
  view_.record_disconnect(0);
  view_.renew_lease(0, kStart + 1ms);
  EXPECT_FALSE(has_lease(kStart + 1ms));
}

TEST_F(FleetViewTest, AddressesComeFromTheLatestIncarnationOfATrackerThatAnswers) {
  apply_report(0, create_report(PodReport::HEALTHY, 5, 0, "old:1"));
  apply_report(1, create_report(PodReport::HEALTHY, 6, 0, "new:1"), kStart + 1s);
  EXPECT_EQ(get_status(kStart + 1s).value().ranks.at(0).data_address.host, "new");
  apply_report(1, create_report(PodReport::JOINING, 7, 0, "newer:1"), kStart + 2s);
  EXPECT_EQ(get_status(kStart + 2s).value().ranks.at(0).data_address.host, "newer");
}

TEST_F(FleetViewTest, RemovalByAMajorityIsReportedOnce) {
  for (std::size_t index = 0; index < 3; ++index) {
    apply_report(index, create_report(PodReport::DRAINING));
  }
  apply_report(0, create_report(PodReport::REMOVED));
  ASSERT_TRUE(get_status());
  apply_report(1, create_report(PodReport::REMOVED));
  EXPECT_THAT(view_.take_changes(), ::testing::ElementsAre(PodStatus{.domain = {"host", "pod"}}));
  apply_report(2, create_report(PodReport::DEAD, 5, 5));
  EXPECT_THAT(view_.take_changes(), ::testing::IsEmpty());
}

TEST_F(FleetViewTest, MalformedReportChangesNothing) {
  EXPECT_THROW(view_.apply_report(0, create_report(PodReport::HEALTHY, 5, 0, "no port")),
               std::invalid_argument);
  EXPECT_EQ(get_status(), std::nullopt);
}

}  // namespace
}  // namespace kvhandoff::liveness
