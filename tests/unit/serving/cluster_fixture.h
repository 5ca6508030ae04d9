#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <iostream>
#include <optional>

#include "simulation/cluster/simulation.h"
#include "simulation/world/event_log.h"

namespace kvhandoff::simulation {

using namespace std::chrono_literals;

struct RequestOptions {
  std::size_t token_count = 100;
  std::uint32_t max_tokens = 1;
  std::optional<Duration> timeout{};
  std::size_t gateway_index = 0;
  /// How many of the first tokens are the same in all requests.
  std::size_t shared_prefix_tokens = 0;
  bool is_streaming = true;
  bool is_chat = false;
  bool is_sampled = false;
  /// Further members of the body, each followed by a comma.
  std::string extra_fields{};
};

/// A simulated cluster in which a prompt token costs 1 ms of prefill. Every test on it also runs
/// all the checks of the seeded simulation, including the recovery at the end. If the environment
/// has SIMULATION_TRACE, it prints every event.
class ClusterFixture : public ::testing::Test {
 protected:
  void start_cluster(const Topology& topology, FaultExtent fault_extent = FaultExtent::kOneHost,
                     const NetworkOptions& network = {}) {
    simulation_.emplace(1, topology, network, fault_extent,
                        std::getenv("SIMULATION_TRACE") != nullptr ? &std::cout : nullptr);
    events_.emplace(simulation_->get_world());
    simulation_->set_event_listener([this](const Member& member, const Event& event) {
      events_->add_event(member.name, event);
    });
    simulation_->wait_until_healthy(2s);
    simulation_->run_for(500ms);
  }
  void TearDown() override {
    // These hooks may refer to variables of the test.
    for (Member* member : get_fleet().find_members("")) {
      if (member->api_server) member->api_server->on_request = nullptr;
    }
    simulation_->run_for(last_fault_end_ - std::min(last_fault_end_, get_time()));
    simulation_->check_recovery();
    EXPECT_EQ(simulation_->get_violation(), "");
  }

  /// Each request has a new prompt.
  Client& start_request(const RequestOptions& options) {
    std::vector<model::Token> prompt(options.token_count, ++request_count_);
    std::fill_n(prompt.begin(), options.shared_prefix_tokens, 0);
    return simulation_->start_request({.request_id = "test-" + std::to_string(request_count_),
                                       .prompt = std::move(prompt),
                                       .max_tokens = options.max_tokens,
                                       .timeout = options.timeout,
                                       .is_streaming = options.is_streaming,
                                       .is_chat = options.is_chat,
                                       .is_sampled = options.is_sampled,
                                       .extra_fields = options.extra_fields},
                                      options.gateway_index);
  }
  Client& start_request(std::size_t token_count, std::uint32_t max_tokens = 1,
                        std::optional<Duration> timeout = std::nullopt,
                        std::size_t gateway_index = 0) {
    return start_request({token_count, max_tokens, timeout, gateway_index});
  }
  void start_fault(const Fault& fault) {
    last_fault_end_ = std::max(last_fault_end_, get_time() + fault.duration);
    simulation_->start_fault(fault);
  }
  /// Runs until `client` has ended, and returns how long that took.
  Duration wait_for_end(const Client& client) {
    const TimePoint start_time = get_time();
    EXPECT_TRUE(simulation_->run_until([&] { return client.has_ended(); }, 1min));
    return get_time() - start_time;
  }
  /// Like `wait_for_end`, and expects the whole response.
  Duration expect_completion(const Client& client) {
    const Duration time = wait_for_end(client);
    EXPECT_EQ(client.get_state(), Client::State::kCompleted) << client.get_request_id();
    return time;
  }
  /// Runs until a decode worker admits a request. The event names the worker and the pod.
  LoggedEvent wait_for_admission() {
    const auto count_admissions = [this] {
      const EventCounts& counts = simulation_->get_event_counts();
      return counts.contains("admit") ? counts.find("admit")->second : 0;
    };
    const std::uint64_t old_count = count_admissions();
    if (!simulation_->run_until([&] { return count_admissions() > old_count; }, 10s)) {
      throw std::runtime_error("no request was admitted within 10 s");
    }
    return events_->find_events("admit").back();
  }
  [[nodiscard]] Fleet& get_fleet() { return simulation_->get_fleet(); }
  [[nodiscard]] gateway::Gateway& get_gateway() {
    return get_fleet().find_members("gateway/0").front()->get_gateway();
  }
  [[nodiscard]] TimePoint get_time() { return simulation_->get_world().get_time(); }

  std::optional<Simulation> simulation_;
  std::optional<EventLog> events_;

 private:
  model::Token request_count_ = 0;
  TimePoint last_fault_end_;
};

}  // namespace kvhandoff::simulation
