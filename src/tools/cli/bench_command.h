#pragma once

namespace CLI {
class App;
}  // namespace CLI

namespace kvhandoff::cli {

/// Adds `bench`, `report` and `demo`, which each exit with 1 if the run violated a promise.
void add_bench_commands(CLI::App& app);

}  // namespace kvhandoff::cli
