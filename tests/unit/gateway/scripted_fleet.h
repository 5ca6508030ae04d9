#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "gateway/gateway.h"
#include "http/client.h"
#include "kvhandoff/tracker.h"
#include "simulation/world/event_log.h"
#include "unit/gateway/scripted_instance.h"

namespace kvhandoff::gateway {

using namespace std::chrono_literals;

/// A gateway in front of scripted instances, on a network without delays. So a test chooses the
/// order of all reports and HTTP responses. A prompt token takes 1 ms.
class ScriptedFleet : public testing::Test {
 protected:
  struct RequestOptions {
    std::size_t token_count = 100;
    bool is_streaming = false;
    std::vector<http::Header> headers{};
    /// Further members of the body, each followed by a comma.
    std::string extra_fields{};
  };

  static constexpr const char* kArrived = "arrived {prompt_tokens: 100 service_us: 100000}";

  /// Every prefill instance has a host of its own.
  void start_fleet(int prefill_count, int decode_count) {
    for (int index = 0; index < prefill_count; ++index) add_pod(fmt::format("host/{}", index));
    for (int index = 0; index < decode_count; ++index) {
      decoders_.emplace_back(world_, FailureDomain{"", fmt::format("decode/{}", index)},
                             tracker_address_, decode_calls_);
    }
    gateway_ = create_gateway(gateway_runtime_ ? *gateway_runtime_ : gateway_process_, options_);
    server_ = http::start_server(gateway_process_,
                                 {.address = {.port = 8000}, .relay_threads = relay_threads_});
    gateway_->add_routes(*server_);
    client_ = http::create_client(world_.start_process("client"), server_->get_address());
    world_.run_for(3s);
  }
  void add_pod(const std::string& host) {
    pods_.emplace_back(world_, FailureDomain{host, fmt::format("pod/{}", pods_.size())},
                       tracker_address_, prefill_calls_);
  }
  /// Makes the gateway read the instance's `hello` again.
  void reconnect_instance(ScriptedInstance& instance) {
    instance.close_control_connection();
    world_.run_for(1s);
  }
  static void publish_wait(ScriptedInstance& instance, Duration wait) {
    instance.load.set_wait_us(wait / 1us);
    instance.load.set_pending_count(wait / 100ms);
    instance.send_message();
  }
  void TearDown() override {
    exchanges_.clear();
    world_.run_for(1s);
    EXPECT_TRUE(gateway_->is_drained());
    world_.kill_processes();
  }

  http::Exchange& send_request(http::Request request) {
    exchanges_.push_back(client_->start_exchange(std::move(request), [] {}));
    world_.run_for({});
    return *exchanges_.back();
  }
  http::Exchange& start_request(const RequestOptions& options) {
    return send_request(
        {"POST", "/v1/completions", options.headers,
         fmt::format(R"({{{}"stream":{},"prompt":[{}]}})", options.extra_fields,
                     options.is_streaming, fmt::join(std::vector(options.token_count, 1), ","))});
  }
  http::Exchange& start_request() { return start_request({}); }
  /// Returns when both instances have the request.
  http::Exchange& start_handoff(bool is_streaming = false) {
    http::Exchange& exchange = start_request({.is_streaming = is_streaming});
    get_prefill_call().send_report(kArrived);
    get_decode_call().send_report(kArrived);
    return exchange;
  }
  /// Returns when the decode agent has reported the first token.
  http::Exchange& start_generation(bool is_streaming = false) {
    http::Exchange& exchange = start_handoff(is_streaming);
    get_prefill_call().send_report("computed {}");
    get_decode_call().send_report("first_token {used_transfer: true attempt: 1}");
    return exchange;
  }
  void fail_load(FallbackReason reason, bool is_local = false) {
    get_decode_call().send_report(
        fmt::format("handoff_ended {{attempt: {} cause: {} is_local: {}}}",
                    get_assignment().attempt(), agent::encode_cause(reason), is_local));
  }

  /// These return the latest one, and throw if there is none.
  EngineCall& get_prefill_call() { return prefill_calls_.at(prefill_calls_.size() - 1); }
  EngineCall& get_decode_call() { return decode_calls_.at(decode_calls_.size() - 1); }
  const proto::Assignment& get_assignment() {
    const std::vector<proto::Assignment>& assignments = get_decode_call().assignments;
    return assignments.at(assignments.size() - 1);
  }
  /// The latest assignment as "handoff" or "local", followed by " after CAUSE" if it has one.
  std::string describe_assignment() {
    if (get_decode_call().assignments.empty()) return "none";
    const proto::Assignment& assignment = get_assignment();
    const char* source = assignment.has_handoff() ? "handoff" : "local";
    if (!assignment.has_fallback()) return source;
    return fmt::format("{} after {}", source,
                       agent::to_string(agent::decode_cause(assignment.fallback().cause())));
  }
  /// That of the latest response to the client, or 0 before its header.
  unsigned get_status() { return exchanges_.back()->get_response().status; }

  simulation::World world_{1, {.min_delay = {}, .max_delay = {}}};
  simulation::EventLog events_{world_};
  const Address tracker_address_{.port = 7000};
  Tracker tracker_{world_.start_process("tracker"),
                   {.listen_address = tracker_address_, .trackers = {tracker_address_}}};
  simulation::Process& gateway_process_ = world_.start_process("gateway");
  /// If set, it wraps `gateway_process_` for the gateway.
  std::unique_ptr<Runtime> gateway_runtime_;
  /// CTest runs all tests again with this variable. The tasks of both threads then share a process.
  std::vector<Runtime*> relay_threads_ = std::getenv("KVHANDOFF_TEST_RELAY_THREAD") != nullptr
                                             ? std::vector<Runtime*>{&gateway_process_}
                                             : std::vector<Runtime*>{};
  GatewayOptions options_{.trackers = {tracker_address_},
                          .on_event = events_.create_sink(gateway_process_)};
  std::deque<EngineCall> prefill_calls_;
  std::deque<EngineCall> decode_calls_;
  std::deque<ScriptedInstance> pods_;
  std::deque<ScriptedInstance> decoders_;
  std::unique_ptr<Gateway> gateway_;
  std::unique_ptr<http::Server> server_;
  std::unique_ptr<http::Client> client_;
  std::vector<std::unique_ptr<http::Exchange>> exchanges_;
};

}  // namespace kvhandoff::gateway
