// Divides a fleet among groups of trackers. A pod always belongs to the same group, which alone
// votes on it and leases it, so the lease argument holds for each group by itself.
#pragma once

#include <string_view>
#include <vector>

#include "kvhandoff/types.h"

namespace kvhandoff::liveness {

/// Returns the addresses of each group. An empty list is one
/// empty group. Throws std::invalid_argument if only some addresses have a group, or if an address
/// repeats, because that tracker would vote twice.
[[nodiscard]] std::vector<std::vector<Address>> split_trackers(
    const std::vector<Address>& trackers);

/// The index of the group that has the pod or consumer called `name`. All versions must agree on
/// it.
[[nodiscard]] std::size_t select_group(std::string_view name, std::size_t group_count);

}  // namespace kvhandoff::liveness
