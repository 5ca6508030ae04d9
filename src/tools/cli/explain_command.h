#pragma once

#include <CLI/App.hpp>

namespace kvhandoff::cli {

/// Adds `explain DIR REQUEST_ID`, which prints one request's timeline over all nodes.
void add_explain_command(CLI::App& app);

}  // namespace kvhandoff::cli
