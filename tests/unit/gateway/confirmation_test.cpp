// Which new decode instances a gateway confirms to the trackers.
#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

using Confirmation = ScriptedFleet;

TEST_F(Confirmation, DecodeInstanceIsRegisteredOnlyOnceItsApiHasAnswered) {
  start_fleet(0, 1);
  simulation::Process& api_process = world_.start_process("api");
  const auto api = http::start_server(api_process, {.address = {}});
  world_.get_network().block_link(nullptr, &api_process.get_node());
  ScriptedInstance& instance = decoders_.emplace_back(world_, FailureDomain{"", "decode/1"},
                                                      tracker_address_, decode_calls_);
  instance.hello.set_api_address(api->get_address().to_string());
  const auto is_registered = [&] { return instance.watcher->is_registered(); };

  EXPECT_FALSE(world_.run_until(is_registered, 10s));
  world_.get_network().unblock_link(nullptr, &api_process.get_node());
  EXPECT_TRUE(world_.run_until(is_registered, 10s));
}

}  // namespace
}  // namespace kvhandoff::gateway
