#pragma once

#include <CLI/App.hpp>

namespace kvhandoff::cli {

/// Adds `check DIR`, which exits with 1 if the run's record violates a promise.
void add_check_command(CLI::App& app);

}  // namespace kvhandoff::cli
