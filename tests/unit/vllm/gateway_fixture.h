// A gateway, trackers, mock engines and clients on a simulated network.
#pragma once

#include <gmock/gmock.h>

#include <deque>

#include "backends/vllm/gateway.h"
#include "http/client_exchange.h"
#include "kvhandoff/tracker.h"
#include "simulation/world/event_log.h"
#include "unit/vllm/mock_engine.h"

namespace kvhandoff::vllm {

/// One client request, and what it has received.
struct Call {
  [[nodiscard]] bool has_ended() const;
  [[nodiscard]] const http::Response& get_response() const { return exchange->get_response(); }
  /// The JSON objects of the body, whether it is a stream or not.
  [[nodiscard]] std::vector<boost::json::object> get_chunks() const;
  [[nodiscard]] std::string get_text() const;

  std::string expected_text;
  bool is_streaming = false;
  TimePoint start_time;
  std::optional<TimePoint> response_time{};
  /// Null once the client has disconnected.
  std::unique_ptr<http::ClientExchange> exchange{};
};

struct CallOptions {
  std::size_t token_count = 1000;
  std::size_t max_tokens = 5;
  bool is_streaming = true;
  bool is_chat = false;
  /// Further members of the body, each followed by a comma.
  std::string extra_fields{};
  std::vector<http::Header> headers{};
};

class GatewayFixture : public testing::Test {
 protected:
  /// Starts the instances and the gateway, and measures the prefill time with a few requests.
  void start_fleet(std::size_t prefill_count, std::size_t decode_count);
  MockEngine& start_engine(const std::string& name, const std::string& fingerprint = "model");
  void TearDown() override;

  /// Each call has a new prompt.
  Call& start_call(const CallOptions& options = {});
  Call& send_request(const http::Request& request);
  void wait_for_end(const Call& call);
  void expect_success(const Call& call);
  /// Starts `call_count` calls, one each `interval`, and expects all of them to succeed.
  void run_calls(std::size_t call_count, Duration interval);
  /// Runs until a running instance in `engines` has an open request, and returns that instance.
  MockEngine& wait_for_busy_engine(std::deque<MockEngine>& engines);

  simulation::World world_;
  simulation::EventLog events_{world_};
  std::vector<Address> tracker_addresses_{{.port = 7000}, {.port = 7001}, {.port = 7002}};
  std::vector<simulation::Process*> tracker_processes_;
  std::deque<Tracker> trackers_;
  std::deque<MockEngine> prefill_engines_;
  std::deque<MockEngine> decode_engines_;
  simulation::Process& gateway_process_ = world_.start_process("gateway");
  std::unique_ptr<Gateway> gateway_;
  std::unique_ptr<http::Server> server_;
  simulation::Process& client_process_ = world_.start_process("client");
  std::deque<Call> calls_;
};

}  // namespace kvhandoff::vllm
