// One tracker's decisions, on a manual clock.
#include "library/tracker/pod_health_table.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "library/timeouts.h"

namespace kvhandoff::tracker {
namespace {

using namespace std::chrono_literals;
using proto::PodReport;

/// The table has the pod "pod" with two ranks, on sessions 1 and 2, and has admitted it.
class PodHealthTableTest : public ::testing::Test {
 protected:
  PodHealthTableTest() { start_pod(1); }

  void register_rank(SessionId session_id, std::uint32_t rank, std::uint64_t process_id) {
    proto::Registration registration;
    registration.set_host("host");
    registration.set_pod("pod");
    registration.set_rank(rank);
    registration.set_rank_count(2);
    registration.set_process_id(process_id);
    registration.set_data_address("host:" + std::to_string(process_id));
    table_.register_rank(now_, session_id, registration);
    send_heartbeat(session_id);
  }
  /// Registers two new processes, which take the incarnation that the table asks for.
  void start_pod(SessionId first_session_id) {
    for (std::uint32_t rank = 0; rank < 2; ++rank) {
      register_rank(first_session_id + rank, rank, first_session_id + rank);
    }
    incarnation_ = get_pod().min_leased_incarnation;
    for (std::uint32_t rank = 0; rank < 2; ++rank) send_heartbeat(first_session_id + rank);
    finish_probes({});
  }
  void send_heartbeat(SessionId session_id, bool is_draining = false) {
    proto::ClientMessage::Heartbeat heartbeat;
    heartbeat.set_incarnation(incarnation_);
    heartbeat.set_is_draining(is_draining);
    table_.record_heartbeat(now_, session_id, heartbeat);
  }
  void finish_probes(const ProbeResult& result) {
    for (const auto& probe : table_.take_actions().probes) table_.record_probe(now_, probe, result);
  }
  /// Advances the clock. Session 2 sends a heartbeat, and session 1 does if `includes_first_rank`.
  void advance_time(Duration duration, bool includes_first_rank = false) {
    now_ += duration;
    if (includes_first_rank) send_heartbeat(1);
    send_heartbeat(2);
    table_.check_timeouts(now_, /*has_tracker_quorum=*/true);
  }
  [[nodiscard]] const PodRecord& get_pod() const { return table_.get_pods().at("pod"); }

  const TrackerOptions options_;
  PodHealthTable table_{options_, 1};
  TimePoint now_{1h};
  Incarnation incarnation_ = 100;
};

TEST_F(PodHealthTableTest, LeasesOnlyIncarnationsAboveTheFirstOneSeen) {
  EXPECT_EQ(get_pod().state, PodReport::HEALTHY);
  EXPECT_EQ(get_pod().min_leased_incarnation, 101);
  EXPECT_EQ(get_pod().voted_through, 0);
}

TEST_F(PodHealthTableTest, VotesExactlyAtEachTimeoutAndOnlyOnce) {
  advance_time(options_.heartbeat_timeout - 1ns);
  EXPECT_EQ(get_pod().state, PodReport::HEALTHY);
  advance_time(1ns);
  EXPECT_EQ(get_pod().state, PodReport::QUARANTINED);
  advance_time(timeouts::kRankLossTimeout - options_.heartbeat_timeout - 1ns);
  EXPECT_EQ(get_pod().voted_through, 0);
  EXPECT_EQ(table_.take_actions().votes.size(), 1);
  advance_time(1ns);
  EXPECT_EQ(get_pod().state, PodReport::DEAD);
  ++incarnation_;
  advance_time(10s);
  EXPECT_EQ(get_pod().voted_through, 101);
  EXPECT_EQ(table_.take_actions().votes.size(), 1);
}

TEST_F(PodHealthTableTest, PassedProbesPostponeTheHeartbeatTimeoutUpToALimit) {
  const TimePoint last_heartbeat_time = now_;
  while (get_pod().state == PodReport::HEALTHY) {
    advance_time(25ms);
    finish_probes({});
  }
  EXPECT_EQ(get_pod().state, PodReport::QUARANTINED);
  EXPECT_EQ(now_ - last_heartbeat_time, timeouts::kMaxHeartbeatSilence);
}

TEST_F(PodHealthTableTest, ClosedConnectionNeedsARefusalAndLaterInput) {
  table_.record_watcher_input(now_);
  table_.record_disconnect(now_, 1);
  const RankProcess process = table_.take_actions().port_checks.at(0);
  table_.record_closed_port(now_ + 1ms, process);
  EXPECT_EQ(get_pod().state, PodReport::HEALTHY);
  EXPECT_TRUE(table_.take_actions().pings_watchers);
  table_.record_watcher_input(now_ + 2ms);
  EXPECT_EQ(get_pod().state, PodReport::DEAD);
}

TEST_F(PodHealthTableTest, RefusalBehindAFirewallCausesNoVote) {
  table_.record_watcher_input(now_);
  table_.record_disconnect(now_, 1);
  table_.record_disconnect(now_, 2);
  for (const RankProcess& process : table_.take_actions().port_checks) {
    table_.record_closed_port(now_, process);
  }
  for (int tick = 0; tick < 400; ++tick) table_.check_timeouts(now_ += 25ms, true);
  table_.record_watcher_input(now_);
  EXPECT_EQ(get_pod().state, PodReport::HEALTHY);
}

TEST_F(PodHealthTableTest, ClosedConnectionDoesNotShortenTheGracePeriod) {
  table_.record_own_pause(now_);
  send_heartbeat(1);
  table_.record_disconnect(now_, 1);
  advance_time(timeouts::kMaxGracePeriod - 1ns);
  EXPECT_EQ(get_pod().state, PodReport::HEALTHY);
  advance_time(1ns);
  EXPECT_EQ(get_pod().state, PodReport::DEAD);
}

TEST_F(PodHealthTableTest, LateEvidenceAboutAProcessSparesItsSuccessor) {
  advance_time(200ms, true);
  table_.record_failure_report(now_, "pod");
  table_.record_disconnect(now_, 1);
  table_.record_disconnect(now_, 2);
  const TrackerActions actions = table_.take_actions();
  ASSERT_EQ(actions.probes.size(), 2);
  for (const RankProcess& process : actions.port_checks) table_.record_closed_port(now_, process);
  start_pod(3);
  ASSERT_EQ(get_pod().state, PodReport::HEALTHY);
  for (const auto& probe : actions.probes) table_.record_probe(now_, probe, {.failure = "silent"});
  for (const RankProcess& process : actions.port_checks) table_.record_closed_port(now_, process);
  EXPECT_EQ(get_pod().state, PodReport::HEALTHY);
}

TEST_F(PodHealthTableTest, OldConnectionOfAProcessDoesNotDisplaceItsNewOne) {
  register_rank(3, 0, 1);
  send_heartbeat(1);
  table_.record_disconnect(now_, 1);
  EXPECT_EQ(get_pod().ranks[0].session_id, 3);
  EXPECT_THAT(table_.take_actions().port_checks, ::testing::IsEmpty());
}

TEST_F(PodHealthTableTest, VoteStaysFinalAfterThePodIsRemoved) {
  for (const SessionId session_id : {1, 2}) send_heartbeat(session_id, /*is_draining=*/true);
  table_.record_leave(now_, 1);
  table_.record_watcher_input(now_ += timeouts::kRankLossTimeout);
  table_.check_timeouts(now_, true);
  ASSERT_EQ(get_pod().voted_through, 101);
  table_.check_timeouts(now_ += timeouts::kDrainedPodRetention, true);
  ASSERT_THAT(table_.get_pods(), ::testing::IsEmpty());
  incarnation_ = 7;
  start_pod(3);
  EXPECT_EQ(get_pod().min_leased_incarnation, 102);
}

TEST_F(PodHealthTableTest, OneFailedProbeQuarantinesOnlyAfterAReport) {
  advance_time(4s, true);
  finish_probes({.failure = "silent"});
  EXPECT_EQ(get_pod().state, PodReport::HEALTHY);
  advance_time(100ms, true);
  finish_probes({});
  advance_time(500ms, true);
  table_.record_failure_report(now_, "pod");
  finish_probes({.failure = "silent"});
  EXPECT_EQ(get_pod().state, PodReport::QUARANTINED);
  EXPECT_EQ(get_pod().voted_through, 0);
}

TEST_F(PodHealthTableTest, ProbeThatFailsWhileNothingReachesTheTrackerCausesNoVote) {
  advance_time(200ms, true);
  table_.record_watcher_input(now_);
  table_.record_failure_report(now_, "pod");
  now_ += 250ms;
  finish_probes({.failure = "silent"});
  EXPECT_EQ(get_pod().state, PodReport::HEALTHY);
}

TEST_F(PodHealthTableTest, StormOfReportsCausesTwoLargeProbesASecond) {
  std::array<int, 2> probe_counts{};
  for (int tick = 0; tick < 400; ++tick) {
    advance_time(25ms, true);
    table_.record_failure_report(now_, "pod");
    for (const auto& probe : table_.take_actions().probes) {
      ++probe_counts.at(probe.is_large ? 0 : 1);
      table_.record_probe(now_, probe, {});
    }
  }
  EXPECT_THAT(probe_counts, ::testing::ElementsAre(20, 100));
}

TEST_F(PodHealthTableTest, LargeProbesWaitWhileManyHostsAreReported) {
  constexpr std::array<SessionId, 3> kOtherSessionIds{10, 11, 12};
  for (const SessionId session_id : kOtherSessionIds) {
    proto::Registration registration;
    registration.set_host(std::to_string(session_id));
    registration.set_pod(std::to_string(session_id));
    registration.set_rank_count(1);
    registration.set_process_id(session_id);
    registration.set_data_address("other:" + std::to_string(session_id));
    table_.register_rank(now_, session_id, registration);
    send_heartbeat(session_id);
  }
  for (const bool is_congested : {true, false}) {
    for (int tick = 0; tick < 120; ++tick) {
      for (const SessionId session_id : kOtherSessionIds) {
        send_heartbeat(session_id);
        if (is_congested) table_.record_failure_report(now_, std::to_string(session_id));
      }
      if (is_congested) table_.record_failure_report(now_, "pod");
      advance_time(25ms, true);
      for (const auto& probe : table_.take_actions().probes) {
        table_.record_probe(now_, probe, {.failure = probe.is_large ? "silent" : ""});
      }
    }
    EXPECT_EQ(get_pod().state, is_congested ? PodReport::HEALTHY : PodReport::QUARANTINED);
  }
}

TEST_F(PodHealthTableTest, IncarnationThatCouldOverflowIsRejected) {
  incarnation_ = std::numeric_limits<Incarnation>::max();
  EXPECT_THROW(send_heartbeat(1), std::invalid_argument);
  EXPECT_EQ(get_pod().incarnation, 101);
}

}  // namespace
}  // namespace kvhandoff::tracker
