#pragma once

#include <filesystem>
#include <vector>

#include "tools/bench/scenario.h"

namespace kvhandoff::bench {

/// Starts the scenario's cluster, sends its traffic, injects its faults, stops the cluster and
/// writes a record without events into the empty `directory`. Returns the nodes' event files. Call
/// it while the process has one thread. Throws `Interrupted` on SIGINT.
[[nodiscard]] std::vector<std::filesystem::path> run_local_scenario(
    const Scenario& scenario, const std::filesystem::path& directory);

}  // namespace kvhandoff::bench
