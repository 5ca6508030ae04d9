#pragma once

namespace CLI {
class App;
}  // namespace CLI

namespace kvhandoff::cli {

/// Adds `fault` and `reference`, which work on the cluster of a run directory.
void add_run_directory_commands(CLI::App& app);

}  // namespace kvhandoff::cli
