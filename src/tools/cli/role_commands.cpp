#include "tools/cli/role_commands.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <boost/asio/ip/host_name.hpp>
#include <numeric>

#include "library/net/label.h"
#include "tools/cli/settings_flags.h"
#include "tools/cluster/node_identity.h"
#include "tools/cluster/node_roles.h"
#include "tools/cluster/supervisor.h"

namespace kvhandoff::cli {
namespace {

constexpr std::uint16_t kDefaultTrackerPort = 7000;

/// The flags of one role command.
struct RoleFlags {
  SettingsFlags settings;
  cluster::NodeOptions node;
  std::vector<std::string> trackers;
  std::optional<std::uint16_t> port;

  [[nodiscard]] cluster::NodeOptions get_node_options() const {
    cluster::NodeOptions options = node;
    options.settings = settings.get_settings();
    for (const std::string& text : trackers) options.trackers.push_back(Address::parse(text));
    return options;
  }
};

CLI::App& add_role_command(CLI::App& app, const std::string& name, const std::string& description,
                           RoleFlags& flags) {
  CLI::App& command = *app.add_subcommand(name, description);
  cluster::NodeOptions& node = flags.node;
  command
      .add_option(
          "--trackers", flags.trackers,
          "Every tracker, the same list on all nodes; HOST:PORT/GROUP divides a large fleet")
      ->type_name("HOST:PORT,")
      ->delimiter(',')
      ->envname("KVHANDOFF_TRACKERS")
      ->required(name != "tracker");
  if (name == "tracker") {
    command.add_option("--group", node.tracker_group, "The GROUP of its own entry in --trackers")
        ->type_name("N");
  }
  command
      .add_option("--advertised-host", node.advertised_host,
                  "The address that peers connect to; default: --listen-host")
      ->transform(Address::parse_host)
      ->type_name("HOST");
  command
      .add_option("--admin-host", node.admin_host,
                  "Serves /metrics, /healthz, /readyz and /status; default: --listen-host, or "
                  "loopback if the admin port is not set")
      ->transform(Address::parse_host)
      ->type_name("HOST");
  command
      .add_option("--event-file", node.event_file,
                  name == "prefill" ? "Append events here; {rank} stands for the rank"
                                    : "Append events here")
      ->type_name("FILE");
  add_log_level_flag(command, node.log_level);
  // Only the launcher passes these, so the help omits them.
  command.add_flag("--notify-launcher", node.notifies_launcher)->group("");
  command.add_flag("--await-fleet", node.awaits_fleet)->group("");
  command.add_option("--fault-table", node.fault_table)->group("");
  command.add_flag("--enable-fault-injection", node.enable_fault_injection)->group("");
  flags.settings.add_flags(
      command, {"pods", "pods_per_host", "decode_workers", "gateways", "trackers", "port"});
  return command;
}

/// Without `default_port`, the `port` setting applies.
CLI::App& add_single_process_command(CLI::App& app, const std::string& name,
                                     const std::string& description,
                                     std::optional<std::uint16_t> default_port,
                                     const std::function<void(cluster::NodeOptions)>& run_role) {
  auto flags = std::make_shared<RoleFlags>();
  flags->port = default_port;
  CLI::App& command = add_role_command(app, name, description, *flags);
  command.add_option("--name", flags->node.name, "Unique in the fleet; default: ROLE/HOSTNAME/PID");
  command.add_option("--port", flags->port, "The port to listen on; 0 picks a free one")
      ->type_name("N")
      ->default_str(std::to_string(default_port.value_or(cluster::Settings{}.port)));
  command.add_option("--admin-port", flags->node.admin_port, "Default: a free port")
      ->type_name("N");
  if (name == "decode") {
    command
        .add_option("--api-port", flags->node.api_port,
                    "The API port, for gateways; default: a free port")
        ->type_name("N");
    command
        .add_option("--data-port", flags->node.data_port,
                    "The port from which ranks load histories; default: a free port")
        ->type_name("N");
  }
  command.callback([flags, name, run_role] {
    cluster::NodeOptions options = flags->get_node_options();
    options.settings.port = flags->port.value_or(options.settings.port);
    if (options.name.empty()) {
      options.name = fmt::format("{}/{}/{}", name, boost::asio::ip::host_name(), ::getpid());
    }
    net::validate_label("--name", options.name);
    // No node connects to a gateway.
    if (name != "gateway") cluster::validate_reachability(options);
    run_role(std::move(options));
  });
  return command;
}

void add_gateway_command(CLI::App& app) {
  auto backend = std::make_shared<std::string>("fake");
  auto proxy_port = std::make_shared<std::uint16_t>();
  const auto run_gateway = [backend, proxy_port](cluster::NodeOptions options) {
    options.proxy_port = *proxy_port;
    cluster::run_gateway(std::move(options),
                         *backend == "vllm" ? cluster::Backend::kVllm : cluster::Backend::kFake);
  };
  CLI::App& command = add_single_process_command(
      app, "gateway", "Run one gateway, which serves the HTTP API", std::nullopt, run_gateway);
  command
      .add_option("--proxy-port", *proxy_port,
                  "Also serve as another router's HTTP_PROXY on 127.0.0.1, with prefill failover")
      ->type_name("N");
  command
      .add_option("--backend", *backend,
                  "Selects the defaults for the prefill and decode roles, or for vLLM instances")
      ->check(CLI::IsMember({"fake", "vllm"}))
      ->capture_default_str();
}

std::vector<std::uint16_t> list_ports(std::uint16_t base_port, std::uint32_t rank_count) {
  std::vector<std::uint16_t> ports(cluster::kPortsPerRank * rank_count);
  if (base_port + ports.size() - 1 > UINT16_MAX) {
    throw std::invalid_argument(
        fmt::format("--base-port {} leaves fewer than {} ports", base_port, ports.size()));
  }
  if (base_port != 0) std::iota(ports.begin(), ports.end(), base_port);
  return ports;
}

void add_prefill_command(CLI::App& app) {
  auto flags = std::make_shared<RoleFlags>();
  auto pod = std::make_shared<cluster::PodOptions>();
  CLI::App& command =
      add_role_command(app, "prefill", "Run one prefill pod: a supervisor and its ranks", *flags);
  command.add_option("--pod", pod->domain.pod, "The pod's label, unique in the fleet")
      ->envname("KVHANDOFF_POD")
      ->required();
  command.add_option("--host", pod->domain.host, "The machine's label; default: its host name")
      ->envname("KVHANDOFF_HOST");
  CLI::Option* base_port =
      command
          .add_option(
              "--base-port", flags->port,
              "Rank r uses N+3r for data, N+3r+1 for its agent and N+3r+2 for admin; default: "
              "free ports")
          ->type_name("N");
  command.add_option("--ports", pod->ports, "The data, agent and admin port of each rank")
      ->type_name("N,")
      ->delimiter(',')
      ->excludes(base_port);
  command
      .add_option("--api-ports", pod->api_ports,
                  "The API port of each rank, for gateways; default: free ports")
      ->type_name("N,")
      ->delimiter(',');
  command.callback([flags, pod] {
    pod->node = flags->get_node_options();
    if (pod->domain.host.empty()) pod->domain.host = boost::asio::ip::host_name();
    net::validate_label("--pod", pod->domain.pod);
    net::validate_label("--host", pod->domain.host);
    cluster::validate_reachability(pod->node);
    if (pod->ports.empty()) {
      pod->ports = list_ports(flags->port.value_or(0), pod->node.settings.ranks_per_pod);
    }
    if (!cluster::run_pod(*pod)) throw CLI::RuntimeError(1);
  });
}

}  // namespace

void add_role_commands(CLI::App& app) {
  add_single_process_command(app, "tracker", "Run one tracker, which votes on the liveness of pods",
                             kDefaultTrackerPort, cluster::run_tracker);
  add_prefill_command(app);
  add_single_process_command(app, "decode", "Run one decode worker", 0, cluster::run_decode_worker);
  add_gateway_command(app);
}

}  // namespace kvhandoff::cli
