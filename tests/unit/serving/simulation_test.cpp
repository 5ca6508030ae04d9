#include "simulation/cluster/simulation.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>
#include <sstream>

namespace kvhandoff::simulation {
namespace {

std::string record_trace(std::uint64_t seed) {
  std::ostringstream trace;
  const SeedResult result = run_seed(seed, &trace);
  return trace.str() + std::to_string(result.step_count);
}

TEST(Simulation, SeedReplaysTheSameRun) {
  std::vector<std::string> traces;
  traces.reserve(15);
  for (std::uint64_t seed = 0; seed < 15; ++seed) traces.push_back(record_trace(seed));
  // In another order, so that a dependence on addresses or on an earlier run would show.
  for (std::uint64_t seed = traces.size(); seed-- > 0;) {
    EXPECT_TRUE(record_trace(seed) == traces[seed]) << "seed " << seed;
  }
  EXPECT_NE(traces[0], traces[1]);
}

// The baseline detects no stall, so the check has to. The first load keeps receiving payload from
// the same rank, which must not hide the second one's stall.
TEST(Simulation, StallCheckFollowsEachLoad) {
  using namespace std::chrono_literals;
  Simulation simulation(
      1, {.pod_count = 1, .ranks_per_pod = 1, .failure_scope = FailureScope::kConnection}, {},
      FaultExtent::kAnyNode);
  simulation.wait_until_healthy(2s);
  simulation.start_fault(
      {.kind = FaultKind::kThrottleData, .target = "pod/0", .bytes_per_second = 300});
  const auto start_request = [&](const std::string& request_id) {
    simulation.start_request(
        {.request_id = request_id, .prompt = std::vector<model::Token>(400, 1), .max_tokens = 1});
  };
  start_request("trickling");
  simulation.run_for(3s);
  ASSERT_EQ(simulation.get_violation(), "");
  simulation.start_fault({.kind = FaultKind::kHangCompute, .target = "pod/0"});
  start_request("stalled");
  simulation.run_for(2500ms);
  EXPECT_THAT(simulation.get_violation(), ::testing::ContainsRegex("^stall: .* request stalled,"));
}

TEST(Simulation, SeedsReachTheFailurePaths) {
  std::set<std::string> missing_names{"abandon checksum_mismatch",
                                      "abandon connection_failed",
                                      "abandon pod_dead",
                                      "abandon pod_quarantined",
                                      "abandon silent",
                                      "abandon slow",
                                      "abandon stalled",
                                      "fallback no_lease",
                                      "fallback pod_suspected",
                                      "finish failed",
                                      "finish refused",
                                      "late_bytes",
                                      "registration_error fingerprint",
                                      "release copied",
                                      "release detached",
                                      "second_attempt",
                                      "view draining",
                                      "worker_lost"};
  for (std::size_t kind = 0; kind < kFaultKindCount; ++kind) {
    missing_names.insert("fault " + std::string(to_string(static_cast<FaultKind>(kind))));
  }
  // The build runs this many seeds, so they have to reach every path.
  for (std::uint64_t seed = 1; seed <= 1000 && !missing_names.empty(); ++seed) {
    for (const auto& [name, count] : run_seed(seed).event_counts) missing_names.erase(name);
  }
  EXPECT_EQ(missing_names, std::set<std::string>{});
}

TEST(Simulation, HistorySeedsReachTheFailurePaths) {
  std::set<std::string> missing_names{"history_load_end cancelled",
                                      "history_load_end connection_failed",
                                      "history_load_end loaded",
                                      "history_load_end not_transferable",
                                      "history_load_end offer_unavailable",
                                      "history_load_end silent",
                                      "history_load_end slow",
                                      "history_offer_end cancelled",
                                      "history_offer_end declined"};
  // The build runs this many seeds.
  for (std::uint64_t seed = 1; seed <= 1500 && !missing_names.empty(); ++seed) {
    const SeedResult result = run_seed(seed, nullptr, generate_history_scenario);
    for (const auto& [name, count] : result.event_counts) missing_names.erase(name);
  }
  EXPECT_EQ(missing_names, std::set<std::string>{});
}

// Each has broken a promise before. A change of the product keeps its topology and its faults.
TEST(Simulation, RegressionSeedsPass) {
  for (const std::uint64_t seed :
       {4906, 14307, 16923, 22685, 28313, 52502, 53145, 61300, 78515, 91491}) {
    EXPECT_EQ(run_seed(seed).violation, "") << "seed " << seed;
  }
  EXPECT_EQ(run_seed(119, nullptr, generate_overload_scenario).violation, "");
  for (const std::uint64_t seed : {303324, 318114, 319945}) {
    EXPECT_EQ(run_seed(seed, nullptr, generate_history_scenario).violation, "")
        << "history seed " << seed;
  }
}

}  // namespace
}  // namespace kvhandoff::simulation
