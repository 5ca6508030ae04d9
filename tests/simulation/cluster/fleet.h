// Every node of a cluster, as production code on simulated processes.
#pragma once

#include <deque>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "backends/fake/fake_model.h"
#include "gateway/gateway.h"
#include "kvhandoff/tracker.h"
#include "simulation/cluster/api_server.h"
#include "simulation/world/virtual_device.h"

namespace kvhandoff::simulation {

struct Topology {
  std::size_t pod_count = 2;
  std::size_t ranks_per_pod = 2;
  std::size_t pods_per_host = 1;
  std::size_t worker_count = 1;
  std::size_t gateway_count = 1;
  /// In each group.
  std::size_t tracker_count = 3;
  std::size_t tracker_group_count = 1;
  /// Small states with a slow prefill keep transfers in flight for long at little real cost.
  model::ModelOptions model{
      .kv_bytes_per_token = 8, .block_bytes = 512, .prefill_us_per_token = 1000};
  std::size_t rank_pool_blocks = 64;
  std::size_t worker_pool_blocks = 64;
  /// These four are the engines' options of the same names.
  std::size_t decode_cache_tokens = std::size_t{1} << 30;
  std::size_t max_stream_count = 4096;
  std::size_t prefix_cache_tokens = 0;
  bool allows_history_transfer = true;
  /// Some pods and decode workers announce no history transfer, as an older version does.
  bool has_mixed_history_support = false;
  /// Each pod is one tensor-parallel instance.
  bool is_striped = false;
  agent::ApiProtocol api_protocol = agent::ApiProtocol::kHttp;
  /// See vllm_profile.h. It needs `has_api_servers`.
  bool has_vllm_profile = false;
  /// Each instance has an `ApiServer`, which the faults of the API need.
  bool has_api_servers = false;
  /// How long after its engine such a server starts to listen.
  Duration api_start_delay{};
  /// If not 0, all devices share this many CPUs.
  int shared_cpu_count = 0;
  /// `HostConditions::cpu_slowdown` of each decode worker.
  double worker_cpu_slowdown = 1;
  Duration max_queue_wait = gateway::GatewayOptions{}.max_queue_wait;
  Duration default_timeout = gateway::GatewayOptions{}.default_timeout;
  Duration decode_drain_timeout = gateway::GatewayOptions{}.decode_drain_timeout;
  std::size_t max_total_body_bytes = gateway::GatewayOptions{}.max_total_body_bytes;
  std::size_t max_direct_update_rate = gateway::GatewayOptions{}.max_direct_update_rate;
  /// Gateways use the instances of any model, and not only those of `model`.
  bool accepts_any_model = false;
  /// Gateways lend their streams to a relay thread.
  bool has_relay_threads = false;
  FailureScope failure_scope = FailureScope::kPod;
  std::string secret;
  /// Each process's clocks are ahead or behind by up to this much.
  Duration max_clock_offset{};
  /// Nodes know the trackers by DNS names, which lets trackers change their addresses.
  bool uses_dns = false;
};

/// Gives the engines of `topology` the vLLM profile, with HTTP and with long prefill steps.
[[nodiscard]] Topology add_vllm_profile(Topology topology);

enum class RoleKind { kTracker, kRank, kWorker, kGateway };

/// What a restarted process keeps from its predecessor.
enum class RestartMode {
  kInPlace,
  /// It gets a new IP address, which another node may have had before.
  kMove,
  /// As `kMove`, and a pod or decode worker also gets a new name.
  kReplace,
  /// As `kMove`, and a pod also gets a new host.
  kRelocate,
};

/// One node, and the process that runs on it now.
struct Member {
  [[nodiscard]] bool is_alive() const { return process != nullptr && process->is_alive(); }
  [[nodiscard]] bool should_serve() const { return !is_removed && !has_other_model; }
  [[nodiscard]] gateway::Gateway& get_gateway() const {
    return dynamic_cast<gateway::Gateway&>(*role);
  }

  /// These two identify the member as the target of a fault, and never change.
  std::string name;
  std::string first_host;
  RoleKind kind = RoleKind::kTracker;
  /// The name by which gateways know a decode worker.
  std::string advertised_name;
  /// Counts the changes of its address.
  int move_count = 0;
  /// It has left, or is leaving, for good.
  bool is_removed = false;
  /// It runs another model than the rest of the fleet, so it must get no work.
  bool has_other_model = false;
  /// Of the tracker, the engine's agent or the gateway's API. Clients reach that over loopback.
  Address address;
  /// Ranks only.
  FailureDomain domain;
  std::uint32_t rank = 0;
  Address data_address;

  /// After a kill, the dead process.
  Process* process = nullptr;
  std::unique_ptr<BlockPool> pool;
  std::unique_ptr<Tracker> tracker;
  std::unique_ptr<ApiServer> api_server;
  std::unique_ptr<serving::Role> role;
  /// Gateways only.
  std::unique_ptr<Runtime> server_runtime;
  std::unique_ptr<http::Server> server;
};

using Members = std::vector<Member*>;

struct FleetObserver {
  /// An event of a live process.
  std::function<void(const Member&, const Event&)> on_event = [](auto&, auto&) {};
  /// The member has a new process, which has no role yet.
  std::function<void(const Member&)> on_start = [](auto&) {};
  /// The member's role is about to be destroyed.
  std::function<void(const Member&)> on_stop = [](auto&) {};
};

class Fleet {
 public:
  /// Starts no process.
  Fleet(World& world, Topology topology, FleetObserver observer = {});
  ~Fleet();

  [[nodiscard]] const Topology& get_topology() const { return topology_; }
  [[nodiscard]] const std::vector<Address>& get_tracker_addresses() const {
    return tracker_addresses_;
  }
  [[nodiscard]] Runtime& get_client_runtime() { return client_runtime_; }
  [[nodiscard]] SharedCpus& get_shared_cpus() { return shared_cpus_; }
  [[nodiscard]] Members get_members(RoleKind kind);
  /// The members that a target such as "pod/3", "host/1", "decode/0", "tracker" or
  /// "host/0,host/2" names. "" names all.
  [[nodiscard]] Members find_members(std::string_view target);
  /// The ranks of the pod of `rank`.
  [[nodiscard]] Members get_pod_members(const Member& rank);
  /// The present names of the pods that should serve.
  [[nodiscard]] std::set<std::string> get_serving_pods() const;
  /// Whether every live gateway sees exactly the pods healthy, and reaches exactly the instances,
  /// that should serve.
  [[nodiscard]] bool is_healthy();

  /// These two start no process.
  Members add_pod();
  Members add_worker();
  /// Kills any survivor and starts a new process. All ranks of a pod need the same `mode`.
  void restart_member(Member& member, RestartMode mode = RestartMode::kInPlace);
  /// Makes every address that a member has left answer with resets, as after its reuse.
  void restore_abandoned_nodes();
  void kill_member(Member& member, bool cuts_power = false);
  /// Destroys the role while its process still runs, as a return from main does.
  void exit_member(Member& member);

 private:
  Member& add_member(const std::string& name, RoleKind kind);
  void assign_address(Member& member);
  void move_member(Member& member, RestartMode mode);
  void create_role(Member& member);
  void create_engine(Member& member, EventSink on_event);
  void destroy_role(Member& member) const;

  World& world_;
  const Topology topology_;
  const FleetObserver observer_;
  LoopbackRuntime client_runtime_{world_, world_.start_process("client")};
  SharedCpus shared_cpus_{.cpu_count = topology_.shared_cpu_count};
  std::vector<Address> tracker_addresses_;
  std::deque<Member> members_;
  std::size_t pod_count_ = 0;
  std::size_t worker_count_ = 0;
  std::size_t ip_address_count_ = 0;
  /// The addresses that members have moved away from.
  std::vector<std::string> free_ip_addresses_;
  std::vector<Node*> abandoned_nodes_;
};

}  // namespace kvhandoff::simulation
