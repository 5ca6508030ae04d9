#pragma once

namespace CLI {
class App;
}  // namespace CLI

namespace kvhandoff::cli {

/// Adds `up`, which runs a whole cluster in the foreground.
void add_up_command(CLI::App& app);

}  // namespace kvhandoff::cli
