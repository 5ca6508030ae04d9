// `silence_timeout` also sets how long a handoff must be slow before its loss is projected.
#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

class SlowHandoffTimeout : public ScriptedFleet {
 protected:
  void start_long_handoff(Duration silence_timeout) {
    options_.silence_timeout = silence_timeout;
    start_fleet(1, 1);
    start_request({.token_count = 2000});
    const char* arrived = "arrived {prompt_tokens: 2000 service_us: 2000000}";
    get_prefill_call().send_report(arrived);
    get_decode_call().send_report(arrived);
  }
  /// The device has lost `accrued_time`, and expects to lose another 10 s.
  void report_slow_device(Duration accrued_time) {
    get_prefill_call().send_report(
        fmt::format("computing {{remaining_us: 12000000 lost_us: {} projected_us: 10000000}}",
                    (accrued_time + 10s) / 1us));
  }
  /// The state is computed, and for `duration` the link has carried only 0.1% of it.
  void report_slow_link(Duration duration) {
    get_prefill_call().send_report("computed {}");
    get_decode_call().set_poll_answer(
        "loading {attempt: 1 received_share: 0.001 remaining_us: 60000000}");
    world_.run_for(duration);
  }
};

TEST_F(SlowHandoffTimeout, DefaultProjectsTheLossOfADeviceAtOnce) {
  start_long_handoff(defaults::kSilenceTimeout);
  report_slow_device(10ms);
  EXPECT_EQ(describe_assignment(), "local after slow");
}

TEST_F(SlowHandoffTimeout, DefaultProjectsTheLossOfALinkAfterAShortDelay) {
  start_long_handoff(defaults::kSilenceTimeout);
  report_slow_link(200ms);
  EXPECT_EQ(describe_assignment(), "local after slow");
}

TEST_F(SlowHandoffTimeout, LongerTimeoutDelaysTheProjectionForADevice) {
  start_long_handoff(1s);
  report_slow_device(650ms);
  ASSERT_EQ(describe_assignment(), "handoff");
  report_slow_device(750ms);
  EXPECT_EQ(describe_assignment(), "local after slow");
}

TEST_F(SlowHandoffTimeout, LongerTimeoutDelaysTheProjectionForALink) {
  start_long_handoff(1s);
  report_slow_link(650ms);
  ASSERT_EQ(describe_assignment(), "handoff");
  report_slow_link(150ms);
  EXPECT_EQ(describe_assignment(), "local after slow");
}

// The link's delay is measured against the end of the prefill, which a slow device postpones.
TEST_F(SlowHandoffTimeout, LongerPrefillDoesNotDelayTheProjectionForALink) {
  start_long_handoff(1s);
  get_prefill_call().set_poll_answer("computing {remaining_us: 1700000}");
  get_decode_call().set_poll_answer(
      "loading {attempt: 1 received_share: 0.001 remaining_us: 60000000}");
  world_.run_for(650ms);
  ASSERT_EQ(describe_assignment(), "handoff");
  world_.run_for(150ms);
  EXPECT_EQ(describe_assignment(), "local after slow");
}

}  // namespace
}  // namespace kvhandoff::gateway
