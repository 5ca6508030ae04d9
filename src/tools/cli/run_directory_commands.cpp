#include "tools/cli/run_directory_commands.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <boost/json.hpp>
#include <iostream>
#include <thread>

#include "backends/fake/completion_request.h"
#include "backends/fake/tokenizer.h"
#include "tools/cluster/control_socket.h"
#include "tools/cluster/run_directory.h"

namespace kvhandoff::cli {
namespace {

namespace fs = std::filesystem;
using cluster::FaultAction;

constexpr auto kNodePollInterval = std::chrono::milliseconds(10);
/// `restart` is not an error if the old processes take longer than this to exit.
constexpr auto kRespawnTimeout = std::chrono::seconds(2);
constexpr auto kReadyTimeout = std::chrono::seconds(60);

CLI::App& add_command(CLI::App& app, const std::string& name, const std::string& description,
                      fs::path& run_directory) {
  CLI::App& command = *app.add_subcommand(name, description);
  command.add_option("--run-dir", run_directory, "The directory that was given to `up`")
      ->type_name("DIR")
      ->required();
  return command;
}

/// Whether every node of `target` reaches `phase` within `timeout`.
bool wait_for_nodes(const fs::path& run_directory, const cluster::Target& target, Duration timeout,
                    cluster::TargetPhase phase) {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  while (std::chrono::steady_clock::now() < deadline) {
    if (cluster::fetch_target_phase(run_directory, target.widen_to_pod()) >= phase) return true;
    std::this_thread::sleep_for(kNodePollInterval);
  }
  return false;
}

void inject_fault(const fs::path& run_directory, const cluster::Fault& fault) {
  const cluster::Settings settings = cluster::read_cluster_state(run_directory).settings;
  cluster::send_fault(run_directory, fault);
  if (fault.action == FaultAction::kGracefulRestart) {
    using enum cluster::Target::Kind;
    const bool has_gateway = fault.target.kind == kGateway || fault.target.kind == kAll;
    const Duration timeout = kReadyTimeout + (has_gateway ? settings.get_gateway_drain_timeout()
                                                          : settings.get_drain_timeout());
    if (!wait_for_nodes(run_directory, fault.target, timeout, cluster::TargetPhase::kReady)) {
      throw std::runtime_error(fault.target.to_string() + " did not become ready again");
    }
  } else if (cluster::is_restart(fault.action)) {
    wait_for_nodes(run_directory, fault.target, kRespawnTimeout, cluster::TargetPhase::kStarted);
  }
}

void add_fault_command(CLI::App& app) {
  auto run_directory = std::make_shared<fs::path>();
  auto fields = std::make_shared<boost::json::object>();
  CLI::App& command = add_command(app, "fault", "Inject a fault", *run_directory);
  const auto store_field = [fields](const char* key) {
    return [fields, key](const auto& value) { (*fields)[key] = value; };
  };
  command
      .add_option_function<std::string>(
          "action", store_field("action"),
          fmt::format("One of {}", fmt::join(cluster::list_action_names(), ", ")))
      ->required();
  command
      .add_option_function<std::string>(
          "target", store_field("target"),
          "pod/3, pod/3/rank/5, pod/3/supervisor, host/1, decode/7, gateway/0, tracker/2 or all")
      ->required();
  command.add_option_function<std::int64_t>("--duration-ms", store_field("duration_ms"),
                                            "Undo the fault after this time");
  command.add_option_function<std::string>("--peer", store_field("peer"),
                                           "The other side of a partition; default: everything");
  command.add_option_function<std::int64_t>("--bytes-per-second", store_field("bytes_per_second"),
                                            "The rate of each rank under throttle_data");
  command.add_option_function<double>(
      "--slowdown", store_field("slowdown"),
      "How many times as long compute takes under throttle_compute");
  command.callback([run_directory, fields] {
    inject_fault(*run_directory, cluster::Fault::from_json(*fields));
  });
}

void add_reference_command(CLI::App& app) {
  auto run_directory = std::make_shared<fs::path>();
  add_command(app, "reference", "Print the expected text for the request body on standard input",
              *run_directory)
      .callback([run_directory] {
        cluster::Settings settings;
        apply_settings_file(settings, *run_directory / cluster::kSettingsFileName);
        const model::CompletionRequest request = model::parse_completion_request(
            std::string(std::istreambuf_iterator<char>(std::cin), {}), std::nullopt,
            settings.list_model_names());
        model::ModelOptions options = settings.get_model_options();
        options.name = request.model;
        // The texts of a batch are separated by line breaks.
        for (const char* separator = ""; const auto& prompt : request.prompts) {
          std::cout << std::exchange(separator, "\n")
                    << model::generate_text(model::compute_reference(options, prompt), 0,
                                            request.max_tokens);
        }
      });
}

}  // namespace

void add_run_directory_commands(CLI::App& app) {
  add_fault_command(app);
  add_reference_command(app);
}

}  // namespace kvhandoff::cli
