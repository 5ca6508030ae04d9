#pragma once

#include <vector>

#include "tools/cluster/node.h"

namespace kvhandoff::cluster {

/// The ports of one rank: data, agent and admin, in this order.
inline constexpr std::size_t kPortsPerRank = 3;

struct PodOptions {
  /// For every rank. The name and admin port are replaced, and so is "{rank}" in `event_file`.
  NodeOptions node;
  FailureDomain domain;
  /// kPortsPerRank for each rank. A port of 0 picks a free one.
  std::vector<std::uint16_t> ports;
  /// One for each rank. Empty picks free ones.
  std::vector<std::uint16_t> api_ports;
};

/// Forks one process for each rank and supervises them, so that they share a fate: if one fails,
/// the others are killed, and if this process dies, they die. A stop signal drains them. Returns
/// whether all exited in order. The caller must have no other thread.
[[nodiscard]] bool run_pod(const PodOptions& options);

}  // namespace kvhandoff::cluster
