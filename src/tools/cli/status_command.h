#pragma once

#include <CLI/App.hpp>

namespace kvhandoff::cli {

/// Adds `status`, which asks the cluster of a run directory, or one node at its address.
void add_status_command(CLI::App& app);

}  // namespace kvhandoff::cli
