// The bodies of the benchmark's child processes. Both throw if a handoff fails.
#pragma once

#include "tools/transfer_bench/shared_state.h"

namespace kvhandoff::transfer_bench {

void run_source_process(const Settings& settings, const SharedState& shared_state,
                        std::size_t pair_index, std::size_t rank);

void run_loader_process(const Settings& settings, const SharedState& shared_state,
                        std::size_t pair_index);

}  // namespace kvhandoff::transfer_bench
