#pragma once

namespace CLI {
class App;
}  // namespace CLI

namespace kvhandoff::cli {

/// Adds `tracker`, `prefill`, `decode` and `gateway`, which each run one role.
void add_role_commands(CLI::App& app);

}  // namespace kvhandoff::cli
