// Seeds of the failover scenario in which an accepted request has failed avoidably.
#include <gtest/gtest.h>

#include "simulation/cluster/simulation.h"

namespace kvhandoff::simulation {
namespace {

TEST(FailoverSeeds, HaveNoAvoidableFailure) {
  for (const std::uint64_t seed :
       {186,   285,   381,   621,   662,   665,    1269,   1309,   1357,  1476,  1540,  1541,
        1593,  1630,  1654,  1778,  1808,  1833,   1942,   2168,   2257,  2268,  2391,  2394,
        2511,  2831,  2939,  3194,  3213,  3315,   3508,   3523,   3539,  3545,  3638,  3727,
        4018,  4071,  4185,  4251,  4261,  4430,   4438,   5742,   6189,  7632,  7800,  8029,
        8563,  8898,  10085, 10939, 11864, 11973,  12027,  13199,  18185, 18729, 20447, 24254,
        24281, 24656, 27623, 27946, 28326, 105223, 112703, 123143, 125566}) {
    EXPECT_EQ(run_seed(seed, nullptr, generate_failover_scenario).violation, "") << "seed " << seed;
  }
}

// Each request lost its queued attempt to one that looked healthy, and then was late.
TEST(FailoverSeeds, KeepAQueuedAttemptBesideOneThatTurnsOutLate) {
  for (const std::uint64_t seed : {200622, 208485, 219198, 700685}) {
    EXPECT_EQ(run_seed(seed, nullptr, generate_failover_scenario).violation, "") << "seed " << seed;
  }
}

}  // namespace
}  // namespace kvhandoff::simulation
