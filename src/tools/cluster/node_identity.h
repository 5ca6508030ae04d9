// Start-up checks of the labels and addresses under which a node joins the fleet. Each function
// throws std::invalid_argument that names the flag, its value and the remedy.
#pragma once

#include <string_view>

#include "tools/cluster/node.h"

namespace kvhandoff::cluster {

/// A label appears in HTTP headers, logs and metrics, so it is 1 to 253 visible ASCII characters.
void validate_label(std::string_view flag, std::string_view label);

/// For a role that other nodes connect to: rejects an address at which they cannot reach it.
void validate_reachability(const NodeOptions& options);

}  // namespace kvhandoff::cluster
