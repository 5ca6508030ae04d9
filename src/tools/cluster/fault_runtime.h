#pragma once

#include <memory>

#include "kvhandoff/runtime.h"
#include "tools/cluster/fault_table.h"

namespace kvhandoff::cluster {

/// Wraps `inner` so that its streams obey the rules in `table` that concern node `node_index`. The
/// code on top sees only what a real fault would show: silence, slowness or wrong bytes. `inner`
/// outlives the result.
[[nodiscard]] std::unique_ptr<Runtime> create_fault_runtime(Runtime& inner, FaultTable table,
                                                            std::uint32_t node_index);

}  // namespace kvhandoff::cluster
