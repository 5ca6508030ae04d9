// The faults that a node under a launcher carries out itself, other than those on its streams.
#pragma once

#include <memory>

#include "backends/fake/compute_device.h"
#include "kvhandoff/runtime.h"
#include "tools/cluster/fault_table.h"

namespace kvhandoff::cluster {

/// Wraps `inner` so that a connection to a tracker's first port reaches its current port, as a DNS
/// name follows a moved pod. `inner` outlives the result.
[[nodiscard]] std::unique_ptr<Runtime> create_alias_runtime(Runtime& inner, FaultTable table);

/// Wraps `inner` so that each kernel takes as many times as long as the highest `slowdown` of the
/// `throttle_compute` rules for node `node_index` says when the kernel is submitted.
[[nodiscard]] std::unique_ptr<model::ComputeDevice> create_throttled_device(
    std::unique_ptr<model::ComputeDevice> inner, FaultTable table, std::uint32_t node_index);

/// Aborts every TCP connection of this process. Both ends get ECONNRESET, as if a firewall between
/// them had lost its state.
void reset_tcp_connections();

}  // namespace kvhandoff::cluster
