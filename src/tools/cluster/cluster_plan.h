#pragma once

#include <string>
#include <vector>

#include "os/file_descriptor.h"
#include "tools/cluster/fault_table.h"
#include "tools/cluster/launcher.h"

namespace kvhandoff::cluster {

/// The addresses, files and command lines of a cluster's nodes. Each port stays bound, without
/// listening, for as long as the plan exists: no other program gets it while its node is down, and
/// connections to it are refused.
class ClusterPlan {
 public:
  /// Writes the files that the nodes read. `options.run_directory` is absolute and claimed.
  explicit ClusterPlan(LauncherOptions options);

  [[nodiscard]] const std::vector<NodeInfo>& get_nodes() const { return nodes_; }
  /// Null without `enable_fault_injection`.
  [[nodiscard]] FaultTable* get_fault_table() { return fault_table_ ? &*fault_table_ : nullptr; }
  /// The role command for a node that is not a rank.
  [[nodiscard]] std::vector<std::string> get_arguments(std::uint32_t node_index) const;

 private:
  void add_node(const Target& target);
  Address reserve_port(const Address& address);
  [[nodiscard]] std::vector<std::string> get_pod_arguments(std::uint32_t supervisor_index) const;

  LauncherOptions options_;
  std::optional<FaultTable> fault_table_;
  std::vector<NodeInfo> nodes_;
  std::vector<os::FileDescriptor> reserved_sockets_;
};

}  // namespace kvhandoff::cluster
