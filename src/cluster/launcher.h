// Runs a whole cluster on this machine, one process for each node.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/fault.h"
#include "cluster/settings.h"

namespace kvhandoff::cluster {

struct LauncherOptions {
  Settings settings;
  /// Created if it is missing. The logs and events of an earlier run in it are removed.
  std::filesystem::path run_directory;
  bool enable_fault_injection = false;
};

struct NodeInfo {
  Target target;
  /// Empty while the node is down.
  std::optional<int> pid;
  /// A supervisor has no address.
  std::optional<Address> admin_address;
  /// A tracker's port, the RPC port of a rank or decode worker, or a gateway's API.
  std::optional<Address> service_address;
  /// Ranks only.
  std::optional<Address> data_address;
  /// Empty for a supervisor. All are in `RUN_DIRECTORY/events`.
  std::filesystem::path event_file;
  /// The processes of a pod share one.
  std::filesystem::path log_file;
};

using FaultId = std::uint64_t;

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

  /// In the order of `list_nodes`. Addresses stay the same across restarts.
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
