#pragma once

#include <deque>
#include <string>
#include <vector>

#include "os/file_descriptor.h"
#include "tools/cluster/fault_table.h"
#include "tools/cluster/launcher.h"

namespace kvhandoff::cluster {

/// The addresses, files and command lines of a cluster's nodes. Each port stays bound, without
/// listening, while its node is down and after its node has moved: no other program gets it, and
/// connections to it are refused.
class ClusterPlan {
 public:
  /// Writes the files that the nodes read. `options.run_directory` is absolute and claimed.
  explicit ClusterPlan(LauncherOptions options);

  [[nodiscard]] const std::vector<NodeInfo>& get_nodes() const { return nodes_; }
  /// Null without `enable_fault_injection`.
  [[nodiscard]] FaultTable* get_fault_table() {
    return options_.enable_fault_injection ? &fault_table_ : nullptr;
  }
  /// The role command for a node that is not a rank.
  [[nodiscard]] std::vector<std::string> get_arguments(std::uint32_t node_index) const;

  /// Gives each node in `groups`, which consists of whole pods and single nodes, new ports. Throws
  /// std::system_error if there are none.
  void assign_new_addresses(NodeRange groups);
  /// Gives each node in `groups` a name that no node has had: its target with "-r1", "-r2" and so
  /// on after the first index. With `includes_host`, the host labels change likewise.
  void assign_new_names(NodeRange groups, bool includes_host);

 private:
  void add_node(const Target& target);
  /// `service_address` has port 0 for a free one.
  void reserve_ports(std::uint32_t node_index, const Address& service_address);
  Address reserve_port(std::uint32_t node_index, const Address& address);
  [[nodiscard]] std::vector<std::string> get_pod_arguments(std::uint32_t supervisor_index) const;

  LauncherOptions options_;
  FaultTable fault_table_;
  std::vector<NodeInfo> nodes_;
  /// The first address of each tracker, which `fault_table_` maps to its current one.
  std::vector<Address> tracker_names_;
  std::vector<os::FileDescriptor> tracker_name_sockets_;
  /// By node index.
  std::vector<std::vector<os::FileDescriptor>> reserved_sockets_;
  /// The ports that nodes have left, oldest first.
  std::deque<os::FileDescriptor> retired_sockets_;
  std::uint32_t replacement_count_ = 0;
};

}  // namespace kvhandoff::cluster
