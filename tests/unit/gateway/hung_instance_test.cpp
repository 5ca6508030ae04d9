// Whether a request leaves a decode instance that is silent or stalled.
#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

class HungInstance : public ScriptedFleet {
 protected:
  /// Returns the instance that has refused the request, 3 s after the other one has admitted it.
  ScriptedInstance& admit_after_refusal() {
    start_fleet(0, 2);
    start_request();
    get_decode_call().send_report("refused {}");
    get_decode_call().send_report(kArrived);
    world_.run_for(3s);
    return decode_calls_.at(0).instance;
  }
  void stall_instance() {
    get_decode_call().instance.load.set_is_stalled(true);
    get_decode_call().instance.send_message();
    world_.run_for(100ms);
  }
};

TEST_F(HungInstance, LosesARequestToAnInstanceThatRefusedItEarlier) {
  const ScriptedInstance& other = admit_after_refusal();
  stall_instance();
  EXPECT_EQ(&get_decode_call().instance, &other);
}

TEST_F(HungInstance, GetsNoRequestBackThatHasAReservationElsewhere) {
  ScriptedInstance& other = admit_after_refusal();
  stall_instance();
  ASSERT_EQ(decode_calls_.size(), 3);
  get_decode_call().send_report("refused {reserves_room: true}");
  world_.run_for(2s);
  ASSERT_EQ(decode_calls_.size(), 3);
  proto::AgentMessage message;
  message.add_ready_request_ids(get_decode_call().dispatch.request_id());
  other.send_message(message);
  world_.run_for(100ms);
  EXPECT_EQ(decode_calls_.size(), 4);
  EXPECT_EQ(&get_decode_call().instance, &other);
}

TEST_F(HungInstance, KeepsARequestThatTheOtherInstanceHasFailed) {
  start_fleet(0, 2);
  start_request();
  get_decode_call().send_response(502);
  get_decode_call().send_report(kArrived);
  world_.run_for(3s);
  stall_instance();
  EXPECT_EQ(decode_calls_.size(), 2);
}

TEST_F(HungInstance, LosesAResponseThatOnlyAHandoffCanRestartInTime) {
  start_fleet(1, 2);
  start_request({.headers = {{"X-Request-Timeout-Ms", "20000"}}});
  get_prefill_call().send_report(kArrived);
  get_decode_call().send_report(
      "arrived {prompt_tokens: 100 service_us: 5000000 decode_us: 10000000 "
      "min_response_us: 15000000}");
  get_prefill_call().send_report("computed {}");
  get_decode_call().send_report("first_token {used_transfer: true attempt: 1}");
  world_.run_for(8s);
  get_decode_call().instance.process.pause();
  world_.run_for(1s);
  EXPECT_EQ(decode_calls_.size(), 2);
}

}  // namespace
}  // namespace kvhandoff::gateway
