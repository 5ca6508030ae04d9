#pragma once

#include <CLI/CLI.hpp>

namespace kvhandoff::cli {

void add_bench_transfer_command(CLI::App& app);

}  // namespace kvhandoff::cli
