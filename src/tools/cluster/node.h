// What the processes of all roles have in common.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "backends/fake/roles.h"
#include "kvhandoff/fleet_watcher.h"
#include "serving/instance_status.h"
#include "serving/role.h"
#include "tools/cluster/fault_table.h"
#include "tools/cluster/settings.h"
#include "tools/telemetry/telemetry.h"

namespace kvhandoff::cluster {

struct NodeOptions {
  Settings settings;
  /// Appears in events, logs and metrics.
  std::string name;
  std::vector<Address> trackers;
  /// A tracker's own group in `trackers`.
  std::uint16_t tracker_group = 0;
  /// The address that peers connect to. Empty means `settings.listen_host`.
  std::string advertised_host;
  /// Empty means `settings.listen_host`, or loopback if `admin_port` is 0.
  std::string admin_host;
  std::uint16_t admin_port = 0;
  /// For the OpenAI API of a rank or decode worker. 0 picks a free one.
  std::uint16_t api_port = 0;
  /// For the loads from a decode worker's prefix cache. 0 picks a free one.
  std::uint16_t data_port = 0;
  /// For a gateway's HTTP proxy on loopback. 0 disables it.
  std::uint16_t proxy_port = 0;
  std::filesystem::path event_file;
  std::string log_level = "info";

  // Only a launcher or a supervisor sets the rest.

  /// Reports to the launcher, and shares the machine with the whole topology of `settings`.
  bool notifies_launcher = false;
  /// Reports ready only once it sees the whole topology of `settings`.
  bool awaits_fleet = false;
  /// Empty without a launcher.
  std::filesystem::path fault_table;
  /// Obeys the rules in `fault_table`, which costs a check for each read and write.
  bool enable_fault_injection = false;
  /// The rank plus 1 for a rank, and 0 for every other node.
  std::size_t member_index = 0;
};

/// A role and what else has to live on its runtime.
class Service : public serving::Role {
 public:
  /// The verdicts that it holds, if it keeps a view of the fleet.
  [[nodiscard]] virtual std::vector<PodStatus> get_pods() const { return {}; }
  /// The pods that a gateway gives less work because they are slow.
  [[nodiscard]] virtual std::vector<FailureDomain> get_degraded_domains() const { return {}; }
  /// The engine instances that a gateway knows.
  [[nodiscard]] virtual std::vector<serving::InstanceStatus> get_instances() const { return {}; }
  /// The server to which a gateway's clients connect.
  [[nodiscard]] virtual const http::Server* get_api_server() const { return nullptr; }
  /// False for a gateway that is not connected to every engine instance of the topology.
  [[nodiscard]] virtual bool has_all_instances() const { return true; }
  [[nodiscard]] virtual Duration get_drain_timeout(const Settings& settings) const {
    return settings.get_drain_timeout();
  }
};

/// One process: its telemetry, event loops, admin endpoints and signals. Use it on the main thread.
class Node {
 public:
  /// Blocks the stop signals, so create it before any other thread. A node that transfers blocks
  /// has an `RdmaOptions::rank`; any other uses only TCP.
  explicit Node(NodeOptions options, std::optional<std::size_t> rdma_rank = std::nullopt);
  ~Node();

  [[nodiscard]] const NodeOptions& get_options() const { return options_; }
  [[nodiscard]] EventSink get_event_sink() { return telemetry_.get_event_sink(); }
  [[nodiscard]] telemetry::Telemetry& get_telemetry() { return telemetry_; }
  /// Starts another event loop, which lives as long as the node and obeys the fault table.
  [[nodiscard]] Runtime& start_runtime();
  /// Starts the compute threads of a role on `runtime`. They obey the fault table.
  [[nodiscard]] model::Devices start_devices(Runtime& runtime,
                                             model::ComputePriority priority) const;
  /// Adds GET /healthz, /readyz, /metrics and /status. `service` outlives `server`.
  void add_admin_routes(http::Server& server, const Service& service);

  /// Creates the service on a new runtime, and serves until a stop signal and the drain after it.
  /// It first registers `pool`, if there is one, with the transport of each runtime.
  void run_service(const std::function<std::unique_ptr<Service>(Runtime&)>& create_service,
                   const BlockPool* pool = nullptr);

 private:
  [[nodiscard]] std::unique_ptr<http::Server> start_admin_server(Runtime& runtime,
                                                                 const Service& service);
  /// The index of this node in the rules of the fault table.
  [[nodiscard]] std::uint32_t get_node_index() const;
  [[nodiscard]] int wait_for_stop_signal(Runtime& runtime, const Service& service) const;
  /// One entry for each source of this node's loads. Empty unless the transport is RDMA.
  [[nodiscard]] std::vector<PeerTransport> list_peers() const;
  void drain_service(Runtime& runtime, Service& service) const;

  NodeOptions options_;
  std::optional<std::size_t> rdma_rank_;
  telemetry::Telemetry telemetry_;
  std::optional<FaultTable> fault_table_;
  std::vector<std::unique_ptr<Runtime>> event_loops_;
  /// Each of these two is declared after the runtimes that it wraps.
  std::vector<std::unique_ptr<Runtime>> alias_runtimes_;
  std::vector<std::unique_ptr<Runtime>> fault_runtimes_;
};

}  // namespace kvhandoff::cluster
