// A rescue must not hide a frozen data path from the trackers.
#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

using SilentLinkReport = ScriptedFleet;

// A consumer that was paused has observed less silence than it reports, and has told no tracker.
TEST_F(SilentLinkReport, RescueFromASilentLinkGetsThePodQuarantined) {
  start_fleet(1, 1);
  world_.run_for(1s);
  start_handoff();
  world_.get_network().set_data_conditions(pods_[0].process.get_node(), {.is_frozen = true});
  world_.run_for(400ms);
  get_decode_call().send_report("loading {attempt: 1 silence_us: 400000}");
  ASSERT_EQ(describe_assignment(), "local after slow");

  world_.run_for(1s);
  EXPECT_EQ(events_.count_events("view", "quarantined"), 1);
}

}  // namespace
}  // namespace kvhandoff::gateway
