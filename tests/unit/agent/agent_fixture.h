#pragma once

#include <gmock/gmock.h>

#include "agent/protocol.h"
#include "library/net/units.h"
#include "simulation/world/event_log.h"
#include "unit/library/scripted_peer.h"

namespace kvhandoff::agent {

using namespace std::chrono_literals;
using net::to_microseconds;
using testing::ElementsAre;
using testing::IsEmpty;

/// One agent on a network without delays. The test acts as its engine and as its gateways.
template <typename AgentType>
class AgentFixture : public testing::Test {
 protected:
  using Gateway = simulation::ScriptedPeer<proto::AgentMessage>;

  /// A prompt token takes 1 ms.
  AgentOptions create_options() {
    return {.listen_address = {.port = ++last_port_},
            .initial_unit_time = 1ms,
            .on_update = [this] { ++update_count_; },
            .on_event = events_.create_sink(process_)};
  }
  static std::vector<SourceEndpoint> create_endpoints(const std::string& host) {
    return {{{host, "pod"}, {.port = 9000}, 0, "", 1}};
  }
  template <typename Options>
  void start_agent(Options options) {
    agent_.reset();
    agent_ = std::make_unique<AgentType>(process_, std::move(options));
    gateway_ = &connect_gateway();
  }
  Gateway& connect_gateway() {
    gateways_.emplace_back(gateway_process_,
                           gateway_process_.connect(agent_->get_address(), Traffic::kControl),
                           net::Side::kClient, "");
    deliver_messages();
    return gateways_.back();
  }
  void disconnect_gateways() {
    gateways_.clear();
    deliver_messages();
  }
  void deliver_messages() { world_.run_for({}); }

  AgentOptions create_history_options() {
    AgentOptions options = create_options();
    options.prefix_cache_tokens = 4000;
    options.history = {.can_offer = true, .can_load = true, .page_tokens = 10};
    return options;
  }
  static proto::History create_history(std::size_t begin_token, std::size_t end_token,
                                       std::uint32_t attempt = 1) {
    proto::History history;
    history.set_attempt(attempt);
    history.set_key("history key");
    history.set_begin_token(begin_token);
    history.set_end_token(end_token);
    return history;
  }
  void cancel_history(std::uint64_t dispatch_id, std::uint32_t attempt = 1) {
    proto::GatewayMessage message;
    proto::HistoryCancellation& cancellation = *message.add_history_cancellations();
    cancellation.set_dispatch_id(dispatch_id);
    cancellation.set_attempt(attempt);
    cancellation.set_cause(encode_cause(FallbackReason::kSlow));
    send_message(message);
  }

  /// Takes the next dispatch id, so that dispatch ids and request ids are equal in most tests.
  std::string create_dispatch(proto::Dispatch message = {}) {
    message.set_connection_id(gateway_->messages.front().hello().connection_id());
    message.set_dispatch_id(++last_dispatch_id_);
    message.set_request_id("request");
    message.set_attempt(1);
    return encode_dispatch(message);
  }
  void send_message(const proto::GatewayMessage& message) {
    gateway_->send(message);
    deliver_messages();
  }
  void cancel_dispatch(std::uint64_t dispatch_id) {
    proto::GatewayMessage message;
    message.add_cancelled_ids(dispatch_id);
    send_message(message);
  }
  proto::Report poll_dispatch(std::uint64_t dispatch_id) {
    proto::GatewayMessage message;
    message.set_is_poll(true);
    message.add_polled_ids(dispatch_id);
    send_message(message);
    return get_last_report();
  }
  proto::AgentMessage::Load poll_load() {
    poll_dispatch(0);
    return gateway_->messages.back().load();
  }
  proto::Report get_last_report() {
    deliver_messages();
    proto::Report report;
    for (const proto::AgentMessage& message : gateway_->messages) {
      if (!message.reports().empty()) report = *message.reports().rbegin();
    }
    return report;
  }
  std::vector<Command::Kind> take_commands() {
    std::vector<Command::Kind> kinds;
    for (const Command& command : agent_->take_commands()) {
      kinds.push_back(command.kind);
      last_command_ = command;
    }
    return kinds;
  }
  void run_step(const PrefillChunk& chunk, Duration time) {
    agent_->start_prefill_step({&chunk, 1});
    world_.run_for(time);
    agent_->finish_prefill_step();
  }

  simulation::World world_{1, {.min_delay = {}, .max_delay = {}, .retransmission_delay = 200ms}};
  simulation::EventLog events_{world_};
  simulation::Process& process_ = world_.start_process("instance");
  simulation::Process& gateway_process_ = world_.start_process("gateway");
  int update_count_ = 0;
  Command last_command_;
  std::uint16_t last_port_ = 7000;
  std::uint64_t last_dispatch_id_ = 0;
  std::unique_ptr<AgentType> agent_;
  std::deque<Gateway> gateways_;
  /// The one that the other functions use.
  Gateway* gateway_ = nullptr;
};

}  // namespace kvhandoff::agent
