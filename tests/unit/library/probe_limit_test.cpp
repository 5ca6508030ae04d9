// A tracker's limits on open probes, on a manual clock.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "library/timeouts.h"
#include "library/tracker/pod_health_table.h"
#include "library/transfer/block_checksummer.h"

namespace kvhandoff::tracker {
namespace {

using namespace std::chrono_literals;
using Probes = std::vector<TrackerActions::Probe>;

/// The first rank of a new pod gets a large probe.
constexpr std::size_t kProbeLimit = (1 << 20) / transfer::kLargeProbeBytes;

class ProbeLimit : public ::testing::Test {
 protected:
  /// Each new pod has one rank and a host of its own, and is called like its session.
  void start_pods(std::size_t pod_count) {
    for (; pod_count > 0; --pod_count) {
      const std::string name = std::to_string(++last_session_id_);
      proto::Registration registration;
      registration.set_host(name);
      registration.set_pod(name);
      registration.set_rank_count(1);
      registration.set_process_id(last_session_id_);
      registration.set_data_address("host:" + name);
      table_.register_rank(now_, last_session_id_, registration);
      for (const Incarnation incarnation : {1, 2}) {
        proto::ClientMessage::Heartbeat heartbeat;
        heartbeat.set_incarnation(incarnation);
        table_.record_heartbeat(now_, last_session_id_, heartbeat);
      }
    }
  }
  Probes take_probes() { return table_.take_actions().probes; }
  /// Returns how many probes there were, including those that start meanwhile.
  std::size_t finish_probes(const ProbeResult& result) {
    std::size_t probe_count = 0;
    for (Probes probes = take_probes(); !probes.empty(); probes = take_probes()) {
      const auto is_large_and_limited = [](const TrackerActions::Probe& probe) {
        return probe.is_large && probe.probe_class != ProbeClass::kUrgent;
      };
      EXPECT_LE(std::ranges::count_if(probes, is_large_and_limited), kProbeLimit);
      for (const ProbeClass probe_class : {ProbeClass::kRoutine, ProbeClass::kDoubtful}) {
        EXPECT_LE(std::ranges::count(probes, probe_class, &TrackerActions::Probe::probe_class),
                  256);
      }
      probe_count += probes.size();
      for (const auto& probe : probes) table_.record_probe(now_, probe, result);
    }
    return probe_count;
  }

  const TrackerOptions options_{};
  PodHealthTable table_{options_, 1};
  TimePoint now_{1h};
  SessionId last_session_id_ = 0;
};

TEST_F(ProbeLimit, AdmitsAllPodsWithOneProbeEachAndWithoutATick) {
  start_pods(1000);
  EXPECT_EQ(finish_probes({}), 1000);
  for (const auto& [name, pod] : table_.get_pods()) ASSERT_TRUE(pod.is_leased()) << name;
}

TEST_F(ProbeLimit, ReportedPodIsProbedAtOnceDuringAMassAdmission) {
  start_pods(1);
  finish_probes({});
  now_ += timeouts::kMinProbeInterval;
  start_pods(1000);
  ASSERT_EQ(take_probes().size(), kProbeLimit);
  table_.record_failure_report(now_, "1");
  const Probes probes = take_probes();
  ASSERT_EQ(probes.size(), 1);
  EXPECT_EQ(probes[0].target.pod, "1");
}

TEST_F(ProbeLimit, SmallProbesCountOnce) {
  start_pods(1000);
  finish_probes({});
  now_ += 2 * options_.idle_probe_interval;
  for (SessionId session_id = 1; session_id <= last_session_id_; ++session_id) {
    proto::ClientMessage::Heartbeat heartbeat;
    heartbeat.set_incarnation(2);
    table_.record_heartbeat(now_, session_id, heartbeat);
  }
  table_.check_timeouts(now_, /*has_tracker_quorum=*/true);
  const Probes probes = take_probes();
  EXPECT_EQ(probes.size(), 256);
  EXPECT_THAT(probes, testing::Each(testing::Field(&TrackerActions::Probe::is_large, false)));
}

TEST_F(ProbeLimit, FrozenPodsGetSmallProbesAndALargeOneBeforeTheirReadmission) {
  constexpr std::size_t kPodCount = 300;
  start_pods(kPodCount);
  finish_probes({});
  const auto advance_time = [&] {
    now_ += 100ms;
    for (SessionId session_id = 1; session_id <= kPodCount; ++session_id) {
      proto::ClientMessage::Heartbeat heartbeat;
      heartbeat.set_incarnation(2);
      table_.record_heartbeat(now_, session_id, heartbeat);
      table_.record_failure_report(now_, std::to_string(session_id));
    }
    table_.check_timeouts(now_, /*has_tracker_quorum=*/true);
  };
  for (int round = 0; round < 20; ++round) {
    advance_time();
    finish_probes({.failure = "wrong bytes"});
  }
  advance_time();
  advance_time();
  const Probes probes = take_probes();
  ASSERT_EQ(probes.size(), 256);
  for (const auto& probe : probes) table_.record_probe(now_, probe, {});
  EXPECT_FALSE(table_.get_pods().at("1").is_leased());
  advance_time();
  finish_probes({});
  advance_time();
  finish_probes({});
  for (const auto& [name, pod] : table_.get_pods()) ASSERT_TRUE(pod.is_leased()) << name;
}

TEST_F(ProbeLimit, RepeatedFailuresDelayNoAdmission) {
  start_pods(1000);
  finish_probes({.failure = "silent", .is_silent = true});
  now_ += timeouts::kProbeRetryDelay;
  table_.check_timeouts(now_, /*has_tracker_quorum=*/true);
  ASSERT_EQ(take_probes().size(), kProbeLimit);
  start_pods(1);
  EXPECT_EQ(finish_probes({}), 1);
  EXPECT_TRUE(table_.get_pods().at("1001").is_leased());
}

}  // namespace
}  // namespace kvhandoff::tracker
