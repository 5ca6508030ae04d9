// A prefill agent tells the packet loss of its own host from that of one gateway.
#include "kvhandoff/agent/prefill_agent.h"
#include "unit/agent/agent_fixture.h"

namespace kvhandoff::agent {
namespace {

class PacketLoss : public AgentFixture<PrefillAgent> {
 protected:
  PacketLoss() {
    start_agent(PrefillAgentOptions{create_options(), create_endpoints("host")});
    world_.run_for(100ms);
  }

  /// Lets `process` lose 15% of its packets while both gateways poll for `duration`.
  void run_with_loss(simulation::Process& process, Duration duration) {
    world_.get_network().set_link_conditions(process.get_node(), {.loss_probability = 0.15});
    proto::GatewayMessage poll;
    poll.set_is_poll(true);
    for (Duration time{}; time < duration; time += 25ms) {
      gateway_->send(poll);
      other_gateway_->send(poll);
      world_.run_for(25ms);
    }
  }
  [[nodiscard]] bool has_reported_loss() const {
    return std::ranges::any_of(gateway_->messages,
                               [](const auto& message) { return message.load().is_lossy(); });
  }
  void connect_other_gateway() {
    other_gateway_.emplace(other_process_,
                           other_process_.connect(agent_->get_address(), Traffic::kControl),
                           net::Side::kClient, "");
    deliver_messages();
  }

  simulation::Process& other_process_ = world_.start_process("other-gateway");
  std::optional<Gateway> other_gateway_;
};

TEST_F(PacketLoss, OfTheAgentsHostIsReported) {
  connect_other_gateway();
  run_with_loss(process_, 10s);
  EXPECT_TRUE(has_reported_loss());
}

TEST_F(PacketLoss, OfOneGatewayIsNotReportedAndItsResultsAreNotRelayed) {
  connect_other_gateway();
  run_with_loss(other_process_, 30s);
  EXPECT_FALSE(has_reported_loss());
  proto::GatewayMessage message;
  message.add_outlier_notices()->set_kind(proto::OutlierNotice::DEGRADATION);
  other_gateway_->send(message);
  run_with_loss(other_process_, 3s);
  for (const proto::AgentMessage& received : gateway_->messages) {
    EXPECT_EQ(received.outlier_notices_size(), 0);
  }
}

}  // namespace
}  // namespace kvhandoff::agent
