// Start-up check of the addresses under which a node joins the fleet. It
// throws std::invalid_argument that names the flag, its value and the remedy.
#pragma once

#include "tools/cluster/node.h"

namespace kvhandoff::cluster {

/// For a role that other nodes connect to: rejects an address at which they cannot reach it.
void validate_reachability(const NodeOptions& options);

}  // namespace kvhandoff::cluster
