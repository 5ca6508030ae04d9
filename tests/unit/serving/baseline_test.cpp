// The comparison baseline, which breaks the promises on purpose.
#include "unit/serving/cluster_fixture.h"

namespace kvhandoff::simulation {
namespace {

TEST(Baseline, HandoffFromAPausedPodFallsBackAfter30Seconds) {
  Simulation simulation(1, {.pod_count = 1, .failure_scope = FailureScope::kConnection}, {},
                        FaultExtent::kOneHost);
  World& world = simulation.get_world();
  EventLog events(world);
  simulation.set_event_listener(
      [&](const Member& member, const Event& event) { events.add_event(member.name, event); });
  simulation.wait_until_healthy(2s);
  simulation.run_for(500ms);
  const Client& client = simulation.start_request({.request_id = "request",
                                                   .prompt = std::vector<model::Token>(400, 1),
                                                   .max_tokens = 1,
                                                   .timeout = 2min});
  simulation.run_for(100ms);
  simulation.start_fault({.kind = FaultKind::kPause, .target = "pod/0", .duration = 1min});
  // Unlike `simulation`, `world` continues after the violation of the stall bound.
  ASSERT_TRUE(world.run_until([&] { return client.has_ended(); }, 40s));

  EXPECT_EQ(client.get_state(), Client::State::kCompleted);
  const std::vector<LoggedEvent> starts = events.find_events("transfer_start");
  const std::vector<LoggedEvent> fallbacks = events.find_events("fallback");
  ASSERT_EQ(starts.size(), 1);
  ASSERT_EQ(fallbacks.size(), 1);
  EXPECT_GE(fallbacks.front().time - starts.front().time, 30s);
  EXPECT_LT(fallbacks.front().time - starts.front().time, 30s + 100ms);
}

}  // namespace
}  // namespace kvhandoff::simulation
