#pragma once

#include <gtest/gtest.h>

#include <optional>

#include "simulation/cluster/simulation.h"
#include "simulation/world/event_log.h"

namespace kvhandoff::simulation {

using namespace std::chrono_literals;
using ErrorKind = serving::GenerationError::Kind;

/// A simulated cluster in which a prompt token costs 1 ms of prefill. Every test on it also runs
/// all the checks of the seeded simulation, including the recovery at the end.
class ClusterFixture : public ::testing::Test {
 protected:
  void start_cluster(const Topology& topology, FaultExtent fault_extent = FaultExtent::kOneHost,
                     const NetworkOptions& network = {}) {
    simulation_.emplace(1, topology, network, fault_extent);
    events_.emplace(simulation_->get_world());
    simulation_->set_event_listener([this](const Member& member, const Event& event) {
      events_->add_event(member.name, event);
    });
    simulation_->wait_until_healthy(2s);
    simulation_->run_for(500ms);
  }
  void TearDown() override {
    simulation_->run_for(last_fault_end_ - std::min(last_fault_end_, get_time()));
    simulation_->check_recovery();
    EXPECT_EQ(simulation_->get_violation(), "");
  }

  Client& start_request(std::size_t token_count, std::uint32_t max_tokens = 1,
                        std::optional<Duration> timeout = std::nullopt,
                        std::size_t gateway_index = 0) {
    ++request_count_;
    return simulation_->start_request(
        {.request_id = "test-" + std::to_string(request_count_),
         .prompt = std::vector<model::Token>(token_count, request_count_),
         .max_tokens = max_tokens,
         .timeout = timeout},
        gateway_index);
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
  [[nodiscard]] TimePoint get_time() { return simulation_->get_world().get_time(); }

  std::optional<Simulation> simulation_;
  std::optional<EventLog> events_;

 private:
  model::Token request_count_ = 0;
  TimePoint last_fault_end_;
};

}  // namespace kvhandoff::simulation
