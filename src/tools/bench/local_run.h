#pragma once

#include "tools/bench/output_directory.h"
#include "tools/bench/scenario.h"
#include "tools/check/record.h"

namespace kvhandoff::bench {

/// Starts the scenario's cluster, sends its traffic, injects its faults, stops the cluster and
/// writes the record. Call it while the process has one thread. Throws `Interrupted` on SIGINT.
[[nodiscard]] check::Record run_local_scenario(const Scenario& scenario,
                                               const OutputDirectory& output_directory);

}  // namespace kvhandoff::bench
