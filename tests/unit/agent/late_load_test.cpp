// A load that is still open when the time reserved for its fallback is about to begin.
#include "unit/agent/decode_fixture.h"

namespace kvhandoff::agent {
namespace {

class LateLoad : public Decode {
 protected:
  /// Returns how long after its start a load that stays at `received_bytes` of 1,000 is given up.
  Duration measure_fallback_time(std::size_t received_bytes) {
    const TimePoint start_time = world_.get_time();
    const RequestId id = start_load({.timeout = 3s});
    while (take_commands().empty() && world_.get_time() - start_time < 3s) {
      agent_->report_load(id, {.received_bytes = received_bytes, .total_bytes = 1000});
      world_.run_for(10ms);
    }
    EXPECT_EQ(last_command_.reason, FallbackReason::kDeadline);
    agent_->remove_request(id, false);
    const Duration time = world_.get_time() - start_time;
    world_.run_for(1s);
    return time;
  }
};

TEST_F(LateLoad, GetsABoundedExtensionOnlyIfItIsAlmostComplete) {
  const Duration usual_time = measure_fallback_time(500);
  EXPECT_LT(usual_time, 1550ms);
  EXPECT_EQ(measure_fallback_time(0), usual_time);
  EXPECT_EQ(measure_fallback_time(990), usual_time + 100ms);
}

}  // namespace
}  // namespace kvhandoff::agent
