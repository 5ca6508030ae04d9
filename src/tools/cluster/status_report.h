// What the `status` command shows.
#pragma once

#include <string>
#include <vector>

#include "tools/cluster/node_status.h"
#include "tools/cluster/run_directory.h"

namespace kvhandoff::cluster {

struct StatusReport {
  ClusterState cluster;
  /// One entry for each of `cluster.nodes`. Empty for a supervisor and for a node that is down or
  /// did not answer.
  std::vector<std::optional<NodeStatus>> statuses;
};

/// Throws std::runtime_error unless a cluster runs in `run_directory`.
[[nodiscard]] StatusReport collect_status(const std::filesystem::path& run_directory);

[[nodiscard]] boost::json::object to_json(const StatusReport& report);
/// A fleet of 64 pods takes about 30 lines.
[[nodiscard]] std::string format_status(const StatusReport& report);
/// What one node knows: its readiness, its gauges and its view of the pods.
[[nodiscard]] std::string format_status(const NodeStatus& status);

}  // namespace kvhandoff::cluster
