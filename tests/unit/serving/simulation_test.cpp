#include "simulation/cluster/simulation.h"

#include <gtest/gtest.h>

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
  for (std::uint64_t seed = 0; seed < 15; ++seed) traces.push_back(record_trace(seed));
  // In another order, so that a dependence on addresses or on an earlier run would show.
  for (std::uint64_t seed = traces.size(); seed-- > 0;) {
    EXPECT_TRUE(record_trace(seed) == traces[seed]) << "seed " << seed;
  }
  EXPECT_NE(traces[0], traces[1]);
}

TEST(Simulation, SeedsReachTheFailurePaths) {
  EventCounts counts;
  for (std::uint64_t seed = 0; seed < 150; ++seed) counts.merge(run_seed(seed).event_counts);
  for (const char* name :
       {"abandon checksum_mismatch", "abandon connection_failed", "abandon pod_dead",
        "abandon pod_quarantined", "abandon silent", "fallback no_lease", "fallback pod_suspected",
        "finish failed", "finish refused", "late_bytes", "release consumer_closed",
        "release detached", "view draining", "worker_lost"}) {
    EXPECT_TRUE(counts.contains(name)) << name;
  }
}

}  // namespace
}  // namespace kvhandoff::simulation
