// The README's known issues that the simulator's failover check finds.
#include <gtest/gtest.h>

#include "simulation/cluster/simulation.h"

namespace kvhandoff::simulation {
namespace {

/// `simulate --scenario failover` prints the seeds of each cause. A cause has several, because an
/// unrelated change of placement can hide it in one.
struct CauseSeeds {
  FailureCause cause;
  std::vector<std::uint64_t> seeds;
};

std::ostream& operator<<(std::ostream& stream, const CauseSeeds& parameter) {
  return stream << parameter.cause.name;
}

using KnownIssueOfFailover = testing::TestWithParam<CauseSeeds>;

// Once a cause is no longer expected, its seeds are regression tests.
TEST_P(KnownIssueOfFailover, OccursOnlyWhileItIsExpected) {
  const auto& [cause, seeds] = GetParam();
  bool has_occurred = false;
  for (const std::uint64_t seed : seeds) {
    const SeedResult result = run_seed(seed, nullptr, generate_failover_scenario);
    EXPECT_EQ(result.violation, "") << "seed " << seed;
    for (const AvoidableFailure& failure : result.failover.avoidable_failures) {
      has_occurred |= failure.cause.name == cause.name;
    }
  }
  EXPECT_EQ(has_occurred, cause.is_expected) << "update known_failures.h and the README";
}

INSTANTIATE_TEST_SUITE_P(
    , KnownIssueOfFailover,
    testing::Values(CauseSeeds{kDeclinedHandoff, {24254, 28326}},
                    CauseSeeds{kDisplacedByLateResponse, {11973, 18729, 20447}},
                    CauseSeeds{kLeftForSlowerWorker, {621, 1269, 1357, 2391, 2511}},
                    CauseSeeds{kLeftLocalPrefill, {381, 4251, 7800, 8898, 11864}},
                    CauseSeeds{kLeftPauseWithoutSpeed, {186, 1476, 1540, 1630, 1778}},
                    CauseSeeds{kLeftPrefixHit, {1593, 1808, 2394, 10939, 12027}},
                    CauseSeeds{kRefusedForRoom, {5742, 8563}},
                    CauseSeeds{kRefusedLocalPrefill, {1309, 3315, 3545, 4018, 6189}},
                    CauseSeeds{kReturnedToDrain, {1541, 1942, 2831, 4261, 4438}},
                    CauseSeeds{kStayedDespiteCache, {2268, 24281, 24656, 27623, 27946}},
                    CauseSeeds{kStayedDespiteHandoff, {662, 2939, 3508, 3727, 4071}},
                    CauseSeeds{kStayedDespiteLocalPrefill, {665, 2257, 3194, 3638, 4185}},
                    CauseSeeds{kStayedOnDrainWithoutSpeed, {1833, 2168, 3213, 3523, 7632}}),
    testing::PrintToStringParamName());

}  // namespace
}  // namespace kvhandoff::simulation
