// A deterministic environment in which unmodified production code runs, all in one thread.
#pragma once

#include <deque>
#include <string>

#include "simulation/world/process.h"

namespace kvhandoff::simulation {

/// Owns the clock, the network and the processes. Equal seeds and calls give equal runs. It
/// outlives everything that runs on its processes.
class World {
 public:
  explicit World(std::uint64_t seed = 1, const NetworkOptions& options = {})
      : random_(seed), network_(scheduler_, random_, options) {}
  ~World() {
    kill_processes();
    scheduler_.drop_tasks();
  }

  [[nodiscard]] Random& get_random() { return random_; }
  [[nodiscard]] Network& get_network() { return network_; }
  /// A second network, without delays or faults. `LoopbackRuntime` puts a process on it.
  [[nodiscard]] Network& get_loopback() { return loopback_; }
  [[nodiscard]] TimePoint get_time() const { return scheduler_.get_time(); }
  [[nodiscard]] std::uint64_t get_step_count() const { return scheduler_.get_step_count(); }

  /// Starts a process on the node `node_name`. Killing it closes all connections of that node.
  Process& start_process(const std::string& node_name, Duration clock_offset = {}) {
    return processes_.emplace_back(network_, network_.get_node(node_name), clock_offset);
  }
  void kill_processes() {
    for (Process& process : processes_) process.kill();
  }
  /// Runs `task` after `delay`, outside any process.
  void schedule_task(Duration delay, Task task) {
    scheduler_.schedule_task(get_time() + delay, std::move(task));
  }
  /// Runs every task that is due within `duration`, its end included.
  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }
  /// Runs tasks until `is_done` holds after one of them. Returns false if `timeout` passes first.
  template <typename Predicate>
  bool run_until(Predicate is_done, Duration timeout) {
    const TimePoint end_time = get_time() + timeout;
    while (!is_done()) {
      if (!scheduler_.run_step(end_time)) return is_done();
    }
    return true;
  }

 private:
  Random random_;
  Scheduler scheduler_;
  Network network_;
  Network loopback_{scheduler_, random_, {.min_delay = {}, .max_delay = {}}};
  std::deque<Process> processes_;
};

}  // namespace kvhandoff::simulation
