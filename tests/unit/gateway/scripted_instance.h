#pragma once

#include <deque>

#include "agent/protocol.h"
#include "http/server.h"
#include "kvhandoff/fleet_watcher.h"
#include "kvhandoff/source.h"
#include "library/net/channel.h"
#include "simulation/world/world.h"

namespace kvhandoff::gateway {

class ScriptedInstance;

/// A request that an instance's API has received.
struct EngineCall {
  /// Both take a `proto::Report` in text format. Until the first report, polls find it absent.
  void send_report(const std::string& text);
  void set_poll_answer(const std::string& text);
  void send_response(unsigned status, const std::string& text = "{}") const;
  /// Starts the stream if necessary.
  void send_event(
      const std::string& data = R"({"choices":[{"index":0,"text":"a","token_ids":[1]}]})");
  /// Names the event after its `type` member.
  void send_named_event(const std::string& data);
  void send_chunk(const std::string& text);
  [[nodiscard]] bool is_open() const { return responder != nullptr; }

  ScriptedInstance& instance;
  proto::Dispatch dispatch;
  http::Responder* responder = nullptr;
  std::string body;
  std::vector<http::Header> headers;
  proto::Report poll_answer{};
  std::vector<proto::Assignment> assignments{};
  std::vector<proto::PrefillPlan> plans{};
  std::vector<proto::HistoryOffer> history_offers{};
  std::vector<proto::HistoryCancellation> history_cancellations{};
  bool has_stream = false;
  bool is_cancelled = false;
  int poll_count = 0;
};

/// An engine and its agent. They register and answer polls, and leave the rest to the test.
class ScriptedInstance {
 public:
  /// It is a decode instance if `labels` has no host.
  ScriptedInstance(simulation::World& owner, const FailureDomain& labels, const Address& tracker,
                   std::deque<EngineCall>& calls, const std::string& fingerprint = "");
  ~ScriptedInstance();

  /// Sends `message` with the present `load`, and lets the gateway react.
  void send_message(proto::AgentMessage message = {});
  void publish_adapters(const std::vector<std::string>& names);
  void close_control_connection();
  /// Replaces the API server. The gateway learns of that with the next `hello`.
  void start_api(bool is_multiplexed);
  void stop_api();
  void stop_agent();

  const FailureDomain domain;
  simulation::World& world;
  simulation::Process& process;
  proto::AgentMessage::Hello hello;
  proto::AgentMessage::Load load;
  /// Empty makes /v1/models hang.
  std::string model_list = R"({"data":[{"id":"base"}]})";
  /// Zero makes /health hang.
  unsigned health_status = 200;
  bool answers_polls = true;
  int connection_count = 0;
  int prefix_message_count = 0;
  int outlier_error_count = 0;
  int poll_count = 0;
  std::uint64_t first_open_id = 0;
  /// One of them lists it at the tracker.
  std::unique_ptr<Source> source;
  std::unique_ptr<FleetWatcher> watcher;

 private:
  class Connection;

  void handle_message(const proto::GatewayMessage& message);

  std::deque<EngineCall>& calls_;
  std::map<std::uint64_t, EngineCall*> calls_by_id_;
  std::unique_ptr<Connection> connection_;
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<http::RequestServer> api_;
};

}  // namespace kvhandoff::gateway
