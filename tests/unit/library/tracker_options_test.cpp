// Extreme values of a tracker's options.
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

using TrackerOptionsTest = Testbed;

TEST_F(TrackerOptionsTest, LargestDurationsCauseNoVoteAgainstAHealthyPod) {
  tracker_options_.heartbeat_timeout = Duration::max();
  tracker_options_.probe_timeout = Duration::max();
  tracker_options_.idle_probe_interval = Duration::max();
  start_trackers();
  start_rank();
  const Consumer& consumer = start_consumer();
  EXPECT_TRUE(wait_for_verdict(consumer, "pod/0", Verdict::kHealthy, 5s));
  world_.run_for(5s);
  EXPECT_EQ(events_.count_events("vote"), 0);
}

}  // namespace
}  // namespace kvhandoff::simulation
