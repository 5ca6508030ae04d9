// Runs a whole cluster on this machine, one process for each node.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "tools/cluster/fault.h"
#include "tools/cluster/run_directory.h"
#include "tools/cluster/settings.h"

namespace kvhandoff::cluster {

struct LauncherOptions {
  Settings settings;
  /// Created if it is missing. The logs and events of an earlier run in it are removed once the
  /// ports are reserved.
  std::filesystem::path run_directory;
  bool enable_fault_injection = false;
  /// Passed to each node's `Telemetry`.
  std::string log_level = "warning";
  /// Receives one line for each fault, exit and background error, on the launcher's thread.
  std::function<void(const std::string&)> on_message = [](const std::string& /*line*/) {};
};

/// Thread-safe. It works on a thread of its own, and serves the `fault` command while it exists. No
/// node outlives this process, however that ends. It reaps only the processes that it started.
class Launcher {
 public:
  /// Starts the nodes and returns at once. Throws std::exception if the settings are invalid, the
  /// run directory is in use, or a port cannot be reserved.
  explicit Launcher(LauncherOptions options);
  /// Calls `stop`.
  ~Launcher();

  /// Returns true once the first request would use a transfer and cluster.json is written, or false
  /// after `timeout`. Throws std::runtime_error with the node's own error if one failed to start,
  /// or if start-up takes implausibly long.
  [[nodiscard]] bool wait_until_ready(Duration timeout);
  /// Waits without a timeout of the caller's.
  void wait_until_ready();

  /// In the order of `list_nodes`. Only `move` and `replace` change addresses.
  [[nodiscard]] std::vector<NodeInfo> get_nodes() const;
  [[nodiscard]] std::vector<Address> get_gateway_addresses() const;

  /// Returns once the signals are sent or the fault table is written; a restart continues in the
  /// background. The launcher times `fault.duration`. Throws std::invalid_argument on a bad fault.
  FaultId apply_fault(const Fault& fault);
  /// Ends a fault as if its duration had passed. Does nothing if it has ended.
  void end_fault(FaultId fault_id);

  /// Ends every node, paused ones included, and waits for them. Nodes flush their event files
  /// first, but do not drain. Idempotent.
  void stop();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace kvhandoff::cluster
