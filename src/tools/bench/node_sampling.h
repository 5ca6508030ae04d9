// Reads the resource use and the gauges of a local cluster's nodes, as the run record stores them.
#pragma once

#include <boost/json/object.hpp>
#include <span>
#include <vector>

#include "tools/bench/run_clock.h"
#include "tools/cluster/launcher.h"

namespace kvhandoff::bench {

/// One line of samples.jsonl for each live process.
[[nodiscard]] std::vector<boost::json::object> sample_nodes(
    std::span<const cluster::NodeInfo> nodes, const RunClock& clock);

struct FinalState {
  /// The content of final_state.json.
  boost::json::object document;
  /// Whether every node that answered has no open request and an unused pool.
  bool is_drained = true;
};

[[nodiscard]] FinalState fetch_final_state(std::span<const cluster::NodeInfo> nodes,
                                           std::uint64_t block_bytes, const RunClock& clock);

/// The time since boot for which the hypervisor withheld the CPUs that this process may use.
[[nodiscard]] double read_steal_seconds();

}  // namespace kvhandoff::bench
