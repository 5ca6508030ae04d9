// A fleet with clients, faults and all checks.
#pragma once

#include <deque>
#include <map>
#include <ostream>

#include "simulation/cluster/check.h"

namespace kvhandoff::simulation {

/// Counts events by name and by reason, such as "abandon" and "abandon silent".
using EventCounts = std::map<std::string, std::uint64_t, std::less<>>;

class Simulation {
 public:
  /// Starts every node. `trace`, if set, receives one line for each event and fault.
  Simulation(std::uint64_t seed, const Topology& topology, const NetworkOptions& network,
             FaultExtent fault_extent, std::ostream* trace = nullptr);
  ~Simulation();

  [[nodiscard]] World& get_world() { return world_; }
  [[nodiscard]] Fleet& get_fleet() { return fleet_; }
  /// The first broken promise, or empty. Its text up to the colon names the promise.
  [[nodiscard]] const std::string& get_violation() const { return violation_; }
  [[nodiscard]] const EventCounts& get_event_counts() const { return event_counts_; }
  /// Complete after `check_recovery`.
  [[nodiscard]] const FailoverResult& get_failover_result() const { return failover_result_; }
  /// Also reports each event to `on_event`.
  void set_event_listener(std::function<void(const Member&, const Event&)> on_event);

  Client& start_request(const ClientRequest& request, std::size_t gateway_index = 0);
  void start_fault(const Fault& fault);
  /// Like `World::run_until`, but it stops and returns false at the first violation.
  bool run_until(const std::function<bool()>& is_done, Duration timeout);
  void run_for(Duration duration);
  /// Runs until every pod is healthy. It is a violation if that takes longer than `timeout`.
  void wait_until_healthy(Duration timeout);
  /// Call it when every fault has ended. Requires that all requests end, that every pod serves
  /// transfers again, that every block returns to its pool, and that then no gateway refuses a
  /// request and fallbacks stop.
  void check_recovery();
  /// Runs the requests and faults of `scenario` from now on, and then `check_recovery`.
  void run_scenario(const Scenario& scenario);

 private:
  void handle_event(const Member& member, const Event& event);
  void handle_stop(const Member& member);
  /// `event` starts a history load on `loader`.
  void start_load_fault(const Member& loader, const Event& event);
  void report_violation(std::string message);
  void write_trace(std::string_view node, std::string_view text);
  void schedule_timeout_checks();
  /// Polls `find_problem` until it returns nothing, and reports its text after `timeout`.
  void require_within(Duration timeout, const std::function<std::string()>& find_problem);
  /// Starts a request of a few tokens on the next gateway.
  const Client& start_probe();
  void schedule_cpu_shortage(const CpuShortage& shortage);
  void schedule_throughput_check(const ThroughputWindows& windows);
  void require_ends(Duration timeout);
  void check_outcomes();
  void check_pods_serve();
  void check_service_is_normal();

  World world_;
  std::ostream* const trace_;
  TimePoint trace_zero_ = world_.get_time();
  std::string violation_;
  EventCounts event_counts_;
  FailoverResult failover_result_;
  /// For each request, the name of the worker that admitted it last.
  std::map<std::string, std::string> workers_by_request_;
  /// Those of `Scenario::load_faults` that have not started, and when the others end.
  std::map<std::size_t, LoadFault> load_faults_;
  TimePoint last_fault_end_;
  std::size_t load_count_ = 0;
  std::function<void(const Member&, const Event&)> on_event_;
  std::vector<std::unique_ptr<Check>> checks_;
  std::deque<Client> clients_;
  Fleet fleet_;
  FaultInjector faults_{world_, fleet_};
};

struct SeedResult {
  std::string violation;
  EventCounts event_counts;
  std::uint64_t step_count = 0;
  FailoverResult failover;
};

/// Generates the scenario of `seed` and runs it.
[[nodiscard]] SeedResult run_seed(std::uint64_t seed, std::ostream* trace = nullptr,
                                  ScenarioGenerator generate = generate_scenario);

}  // namespace kvhandoff::simulation
