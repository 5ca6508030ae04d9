#include <random>

#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

using FaultyPeer = ScriptedFleet;

TEST_F(FaultyPeer, AcceptedRequestOutlastsARefusalOfItsUrgentPrefill) {
  start_fleet(1, 2);
  start_handoff();
  get_decode_call().instance.stop_agent();
  get_prefill_call().send_report("refused {}");
  get_decode_call().send_report(kArrived);
  EXPECT_EQ(describe_assignment(), "local after prefill_refused");
}

TEST_F(FaultyPeer, AssignedHandoffOutlastsASecondArrivalAndARefusal) {
  start_fleet(2, 1);
  start_handoff();
  get_prefill_call().send_report("arrived {wait_us: 900000}");
  EXPECT_EQ(prefill_calls_.size(), 1);
  get_prefill_call().send_report("refused {}");
  EXPECT_EQ(describe_assignment(), "local after prefill_refused");
}

TEST_F(FaultyPeer, InstanceWithAnInvalidHelloIsNotUsed) {
  start_fleet(4, 1);
  pods_[0].hello.set_is_prefill(false);
  pods_[1].hello.mutable_sources()->set_pod("another");
  pods_[2].hello.set_api_address("no port");
  // A decode agent would close its connection on an assignment with this address.
  pods_[3].hello.mutable_sources()->mutable_endpoints(0)->set_address("no port");
  for (ScriptedInstance& pod : pods_) reconnect_instance(pod);
  EXPECT_EQ(gateway_->get_prefill_instance_count(), 0);
}

TEST_F(FaultyPeer, ForwardedRequestEndsIfItsInstanceHangsOrCloses) {
  start_fleet(0, 1);
  const http::Request request{"POST", "/tokenize", {}, "{}"};
  send_request(request);
  world_.run_for(options_.default_timeout);
  EXPECT_EQ(get_status(), 503);
  send_request(request);
  EXPECT_EQ(decode_calls_.size(), 2);
  EXPECT_EQ(get_decode_call().body, request.body);
  decoders_[0].stop_api();
  EXPECT_EQ(get_status(), 503);
  decoders_[0].stop_agent();
  send_request(request);
  EXPECT_EQ(get_status(), 503);
}

TEST_F(FaultyPeer, EveryRequestEndsAfterRandomReportsAndResponses) {
  start_fleet(3, 3);
  const std::vector<std::string> reports{
      kArrived,
      fmt::format("arrived {{prompt_tokens: {0} wait_us: {0} service_us: {0}}}", UINT64_MAX),
      fmt::format("refused {{retry_us: {}}}", UINT64_MAX),
      fmt::format("computing {{remaining_us: {0} lost_us: {0}}}", UINT64_MAX),
      "computed {work: nan}",
      "loading {attempt: 1 received_share: -inf remaining_us: 9000000}",
      "handoff_ended {attempt: 1 cause: 77}",
      "handoff_ended {attempt: 10001 is_local: true}",
      "first_token {used_transfer: true attempt: 1}",
      "absent {}",
      ""};
  const std::array statuses{200U, 302U, 400U, 404U, 429U, 500U};
  std::mt19937 random(1);
  for (int step = 0; step < 30'000; ++step) {
    if (step % 15 == 0) start_request({.is_streaming = random() % 2 == 0});
    EngineCall& call = random() % 2 == 0 ? get_prefill_call() : get_decode_call();
    const auto action = random() % 100;
    if (action == 0) {
      reconnect_instance(call.instance);
    } else if (action < 10) {
      world_.run_for(60ms);
    } else if (action < 20 && call.is_open()) {
      call.send_response(statuses.at(random() % statuses.size()));
    } else {
      call.send_report(action < 45 ? kArrived : reports[random() % reports.size()]);
      call.set_poll_answer("absent {}");
    }
  }
  EXPECT_TRUE(world_.run_until([&] { return gateway_->is_drained(); }, 2min));
  EXPECT_GT(decode_calls_.size(), 1000);
}

TEST_F(FaultyPeer, SecondHelloIsIgnored) {
  start_fleet(0, 1);
  proto::AgentMessage message;
  *message.mutable_hello() = decoders_[0].hello;
  message.mutable_hello()->set_connection_id(99);
  decoders_[0].send_message(message);
  start_request();
  EXPECT_EQ(get_decode_call().dispatch.connection_id(), 1);
}

}  // namespace
}  // namespace kvhandoff::gateway
