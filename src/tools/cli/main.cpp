#include <CLI/CLI.hpp>
#include <exception>
#include <iostream>

#include "tools/cli/bench_command.h"
#include "tools/cli/bench_transfer_command.h"
#include "tools/cli/check_command.h"
#include "tools/cli/explain_command.h"
#include "tools/cli/role_commands.h"
#include "tools/cli/run_directory_commands.h"
#include "tools/cli/status_command.h"
#include "tools/cli/up_command.h"
#include "tools/telemetry/line_writer.h"

namespace kvhandoff::cli {
namespace {

constexpr int kErrorExitCode = 2;

void add_commands(CLI::App& app) {
  app.require_subcommand(0, 1);
  add_up_command(app);
  add_role_commands(app);
  add_status_command(app);
  add_run_directory_commands(app);
  add_bench_commands(app);
  add_check_command(app);
  add_explain_command(app);
  add_bench_transfer_command(app);
}

int run_command(int argc, char** argv) {
  CLI::App app{"Moves KV state from prefill pods to decode workers, and falls back when one fails.",
               "kvhandoff"};
  app.set_version_flag("--version", KVHANDOFF_VERSION);
  add_commands(app);
  try {
    app.parse(argc, argv);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kErrorExitCode;
  }
  if (!app.get_subcommands().empty()) return 0;
  std::cerr << app.help();
  return kErrorExitCode;
}

}  // namespace
}  // namespace kvhandoff::cli

int main(int argc, char** argv) {
  try {
    kvhandoff::telemetry::record_error_log_path();
    return kvhandoff::cli::run_command(argc, argv);
  } catch (const std::exception& error) {
    kvhandoff::telemetry::print_error_line(std::string("error: ") + error.what());
    return kvhandoff::cli::kErrorExitCode;
  }
}
