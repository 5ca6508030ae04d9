#include "tools/cli/up_command.h"

#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "os/signals.h"
#include "tools/cli/settings_flags.h"
#include "tools/cluster/launcher.h"
#include "tools/telemetry/line_writer.h"

namespace kvhandoff::cli {
namespace {

constexpr Duration kSignalPollInterval = std::chrono::milliseconds(20);

void run_cluster(cluster::LauncherOptions options) {
  telemetry::LineWriter output(STDOUT_FILENO);
  options.on_message = [&output](const std::string& line) { output.append_line(line); };
  const sigset_t signals = os::get_stop_signals();
  os::block_signals(signals);
  const auto start_time = std::chrono::steady_clock::now();
  cluster::Launcher launcher(options);
  while (!launcher.wait_until_ready(kSignalPollInterval)) {
    if (os::wait_for_signal(signals, Duration::zero())) return;
  }
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
  output.append_line(fmt::format("ready: {} processes in {:.1f} s; logs and events are in {}",
                                 launcher.get_nodes().size(), elapsed.count(),
                                 options.run_directory.string()));
  for (const Address& address : launcher.get_gateway_addresses()) {
    output.append_line("gateway: " + cluster::format_url(address));
  }
  std::ignore = os::wait_for_signal(signals);
}

}  // namespace

void add_up_command(CLI::App& app) {
  auto options = std::make_shared<cluster::LauncherOptions>();
  auto flags = std::make_shared<SettingsFlags>();
  CLI::App& command = *app.add_subcommand("up", "Run a whole cluster until SIGINT or SIGTERM");
  command.add_option("--run-dir", options->run_directory, "For cluster.json, logs and events")
      ->type_name("DIR")
      ->required();
  command.add_flag("--enable-fault-injection", options->enable_fault_injection,
                   "Allow the faults that act inside the nodes, such as partition");
  options->log_level = "info";
  add_log_level_flag(command, options->log_level);
  flags->add_flags(command);
  command.callback([options, flags] {
    // A reader of the output that goes away, such as `head`, must not end the cluster.
    std::ignore = std::signal(SIGPIPE, SIG_IGN);
    options->settings = flags->get_settings();
    run_cluster(*options);
  });
}

}  // namespace kvhandoff::cli
