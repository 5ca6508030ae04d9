// A load that is still open when the time reserved for its fallback is about to begin.
#include "unit/agent/decode_fixture.h"

namespace kvhandoff::agent {
namespace {

class LateLoad : public Decode {
 protected:
  /// Returns how long after its start a load that stays at `received_bytes` of 1,000 is given up.
  /// A prompt token takes 1 ms of local prefill.
  Duration measure_fallback_time(std::size_t received_bytes, std::size_t prompt_tokens = 1000,
                                 Duration timeout = 3s) {
    const TimePoint start_time = world_.get_time();
    const RequestId id = assign_request(
        agent_->add_request({.dispatch = create_dispatch(), .prompt_tokens = prompt_tokens}),
        {.timeout = timeout});
    EXPECT_EQ(take_commands().size(), 1);
    while (take_commands().empty() && world_.get_time() - start_time < timeout) {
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

TEST_F(LateLoad, GetsATenthOfALongLocalPrefillAsItsExtension) {
  const Duration usual_time = measure_fallback_time(0, 20'000, 26'500ms);
  EXPECT_LT(usual_time, 1550ms);
  EXPECT_EQ(measure_fallback_time(200, 20'000, 26'500ms), usual_time);
  EXPECT_EQ(measure_fallback_time(600, 20'000, 26'500ms), usual_time + 2s);
}

}  // namespace
}  // namespace kvhandoff::agent
