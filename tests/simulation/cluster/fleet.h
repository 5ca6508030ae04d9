// Every node of a cluster, as production code on simulated processes.
#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "backends/fake/fake_model.h"
#include "kvhandoff/tracker.h"
#include "serving/roles.h"
#include "simulation/world/world.h"

namespace kvhandoff::simulation {

struct Topology {
  std::size_t pod_count = 2;
  std::size_t ranks_per_pod = 2;
  std::size_t pods_per_host = 1;
  std::size_t worker_count = 1;
  std::size_t gateway_count = 1;
  std::size_t tracker_count = 3;
  /// Small states with a slow prefill keep transfers in flight for long at little real cost.
  model::ModelOptions model{
      .kv_bytes_per_token = 8, .block_bytes = 512, .prefill_us_per_token = 1000};
  std::size_t rank_pool_blocks = 64;
  std::size_t worker_pool_blocks = 64;
  bool is_striped = false;
  FailureScope failure_scope = FailureScope::kPod;
  std::string secret;
  /// Each process's clocks are ahead or behind by up to this much.
  Duration max_clock_offset{};
};

enum class RoleKind { kTracker, kRank, kWorker, kGateway };

/// One node, and the process that runs on it now.
struct Member {
  [[nodiscard]] bool is_alive() const { return process != nullptr && process->is_alive(); }
  [[nodiscard]] serving::Dispatcher& get_dispatcher() const {
    return dynamic_cast<serving::Dispatcher&>(*role);
  }

  std::string name;
  RoleKind kind = RoleKind::kTracker;
  Address address;
  /// Ranks only.
  FailureDomain domain;
  std::uint32_t rank = 0;
  Address data_address;

  /// After a kill, the dead process.
  Process* process = nullptr;
  std::unique_ptr<BlockPool> pool;
  std::unique_ptr<Tracker> tracker;
  std::unique_ptr<serving::Role> role;
};

using Members = std::vector<Member*>;

struct FleetObserver {
  /// An event of a live process.
  std::function<void(const Member&, const Event&)> on_event = [](auto&, auto&) {};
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
  [[nodiscard]] Members get_members(RoleKind kind);
  /// The members that a target such as "pod/3", "host/1", "decode/0" or "tracker" names. "" names
  /// all.
  [[nodiscard]] Members find_members(std::string_view target);
  /// Whether every live gateway sees every pod healthy and reaches every decode worker.
  [[nodiscard]] bool is_healthy();

  /// Kills any survivor and starts a new process at the same address.
  void restart_member(Member& member);
  void kill_member(Member& member, bool cuts_power = false);
  /// Destroys the role while its process still runs, as a return from main does.
  void exit_member(Member& member);

 private:
  Member& add_member(std::string name, RoleKind kind);
  void create_role(Member& member);
  void destroy_role(Member& member) const;

  World& world_;
  const Topology topology_;
  const FleetObserver observer_;
  std::vector<Address> tracker_addresses_;
  std::deque<Member> members_;
  std::uint16_t next_port_ = 1024;
};

}  // namespace kvhandoff::simulation
