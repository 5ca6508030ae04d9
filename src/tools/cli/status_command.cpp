#include "tools/cli/status_command.h"

#include <unistd.h>

#include <CLI/CLI.hpp>
#include <boost/json.hpp>
#include <iostream>
#include <thread>

#include "tools/bench/remote_run.h"
#include "tools/cluster/credentials.h"
#include "tools/cluster/status_report.h"

namespace kvhandoff::cli {
namespace {

constexpr auto kWatchInterval = std::chrono::seconds(1);
constexpr auto kQueryTimeout = std::chrono::seconds(3);
constexpr std::string_view kClearScreen = "\x1b[H\x1b[2J";

struct StatusFlags {
  std::filesystem::path run_directory;
  std::string address;
  std::string api_key_file;
  bool is_json = false;
  bool is_watching = false;
};

std::string fetch_status_text(const StatusFlags& flags) {
  if (flags.address.empty()) {
    const cluster::StatusReport report = cluster::collect_status(flags.run_directory);
    return flags.is_json ? serialize(to_json(report)) + '\n' : format_status(report);
  }
  const bool is_url = flags.address.starts_with("http://");
  const cluster::NodeStatus status = cluster::fetch_node_status(
      is_url ? bench::parse_gateway_url(flags.address) : Address::parse(flags.address),
      cluster::select_client_key(cluster::read_api_keys(flags.api_key_file)), kQueryTimeout);
  return flags.is_json ? serialize(status.to_json()) + '\n' : format_status(status);
}

void print_status(const StatusFlags& flags) {
  const std::string text = fetch_status_text(flags);
  if (flags.is_watching && !flags.is_json) {
    std::cout << (::isatty(STDOUT_FILENO) != 0 ? kClearScreen : "\n");
  }
  std::cout << text << std::flush;
}

}  // namespace

void add_status_command(CLI::App& app) {
  auto flags = std::make_shared<StatusFlags>();
  CLI::App& command =
      *app.add_subcommand("status", "Show hosts, pods, verdicts, evidence and load");
  CLI::App& source = *command.add_option_group("Source")->require_option(1);
  source.add_option("--run-dir", flags->run_directory, "The directory that was given to `up`")
      ->type_name("DIR");
  source
      .add_option("--address", flags->address,
                  "The admin port of a tracker or gateway, or the API port of a gateway")
      ->type_name("HOST:PORT|URL");
  command
      .add_option("--api-key-file", flags->api_key_file,
                  "Holds the key for a gateway's API port; default: $KVHANDOFF_API_KEY")
      ->type_name("FILE");
  command.add_flag("--json", flags->is_json, "Print one line of JSON");
  command.add_flag("--watch", flags->is_watching, "Repeat every second");
  command.callback([flags] {
    print_status(*flags);
    while (flags->is_watching && std::cout) {
      std::this_thread::sleep_for(kWatchInterval);
      print_status(*flags);
    }
  });
}

}  // namespace kvhandoff::cli
