// Agents that report no `resumed_count`, as the scripted ones.
#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

using OlderAgent = ScriptedFleet;

TEST_F(OlderAgent, RefusedRequestWaitsWhileAnotherOfItsGatewayResumes) {
  start_fleet(0, 1);
  for (int index = 0; index < 2; ++index) {
    start_request();
    get_decode_call().send_report(kArrived);
    get_decode_call().send_report("first_token {}");
  }
  decoders_.emplace_back(world_, FailureDomain{"", "decode/1"}, tracker_address_, decode_calls_);
  world_.run_for(1s);
  decoders_[0].process.kill();
  world_.run_for({});
  ASSERT_EQ(decode_calls_.size(), 4);
  EngineCall& resumed = decode_calls_[2];
  ASSERT_EQ(resumed.dispatch.request_id(), decode_calls_[0].dispatch.request_id());
  resumed.send_report(kArrived);
  const auto refuse_for = [this](Duration duration) {
    for (Duration time{}; time < duration; time += 100ms) {
      if (get_decode_call().is_open()) get_decode_call().send_report("refused {}");
      world_.run_for(100ms);
    }
  };
  // The move leaves it 1.5 default timeouts.
  refuse_for(options_.default_timeout);
  resumed.send_report("first_token {}");
  refuse_for(options_.default_timeout - 1s);
  EXPECT_EQ(get_status(), 0);
}

}  // namespace
}  // namespace kvhandoff::gateway
