#include "simulation/cluster/fleet.h"

#include <fmt/format.h>

#include <algorithm>

#include "backends/fake/fake_engine.h"
#include "serving/engine_roles.h"
#include "simulation/world/virtual_device.h"

namespace kvhandoff::simulation {

Fleet::Fleet(World& world, Topology topology, FleetObserver observer)
    : world_(world), topology_(std::move(topology)), observer_(std::move(observer)) {
  for (std::size_t index = 0; index < topology_.tracker_count; ++index) {
    tracker_addresses_.push_back(
        add_member(fmt::format("tracker/{}", index), RoleKind::kTracker).address);
  }
  for (std::size_t pod = 0; pod < topology_.pod_count; ++pod) {
    for (std::uint32_t rank = 0; rank < topology_.ranks_per_pod; ++rank) {
      Member& member = add_member(fmt::format("pod/{}/rank/{}", pod, rank), RoleKind::kRank);
      member.domain = {.host = fmt::format("host/{}", pod / topology_.pods_per_host),
                       .pod = fmt::format("pod/{}", pod)};
      member.rank = rank;
      member.data_address.port = next_port_++;
    }
  }
  for (std::size_t index = 0; index < topology_.worker_count; ++index) {
    add_member(fmt::format("decode/{}", index), RoleKind::kWorker);
  }
  for (std::size_t index = 0; index < topology_.gateway_count; ++index) {
    add_member(fmt::format("gateway/{}", index), RoleKind::kGateway);
  }
}

Fleet::~Fleet() {
  for (Member& member : members_) kill_member(member);
}

Member& Fleet::add_member(std::string name, RoleKind kind) {
  return members_.emplace_back(
      Member{.name = std::move(name), .kind = kind, .address = {.port = next_port_++}});
}

Members Fleet::get_members(RoleKind kind) {
  Members members = find_members("");
  std::erase_if(members, [kind](const Member* member) { return member->kind != kind; });
  return members;
}

Members Fleet::find_members(std::string_view target) {
  Members members;
  for (Member& member : members_) {
    const bool is_prefix = member.name.starts_with(target) && member.name[target.size()] == '/';
    if (target.empty() || is_prefix || target == member.name || target == member.domain.host) {
      members.push_back(&member);
    }
  }
  return members;
}

bool Fleet::is_healthy() {
  return std::ranges::all_of(get_members(RoleKind::kGateway), [this](const Member* gateway) {
    if (!gateway->is_alive()) return true;
    const serving::Dispatcher& dispatcher = gateway->get_dispatcher();
    const std::size_t healthy_count =
        std::ranges::count(dispatcher.get_pods(), Verdict::kHealthy, &PodStatus::verdict);
    return healthy_count == topology_.pod_count &&
           dispatcher.get_connected_worker_count() == topology_.worker_count;
  });
}

void Fleet::restart_member(Member& member) {
  kill_member(member);
  const Duration max_offset = topology_.max_clock_offset;
  member.process = &world_.start_process(
      member.name, world_.get_random().draw_duration({}, 2 * max_offset) - max_offset);
  create_role(member);
}

void Fleet::kill_member(Member& member, bool cuts_power) {
  if (!member.is_alive()) return;
  if (cuts_power) {
    member.process->cut_power();
  } else {
    member.process->kill();
  }
  destroy_role(member);
  member.pool.reset();
}

void Fleet::exit_member(Member& member) {
  destroy_role(member);
  member.process->kill();
  member.pool.reset();
}

void Fleet::destroy_role(Member& member) const {
  observer_.on_stop(member);
  member.role.reset();
  member.tracker.reset();
}

void Fleet::create_role(Member& member) {
  Process& process = *member.process;
  const serving::FleetOptions fleet{.model = topology_.model.get_profile(),
                                    .trackers = tracker_addresses_,
                                    .secret = topology_.secret,
                                    .failure_scope = topology_.failure_scope,
                                    .on_event = [this, &member, &process](const Event& event) {
                                      if (process.is_alive()) observer_.on_event(member, event);
                                    }};
  const auto create_pool = [&](std::size_t block_count) -> BlockPool& {
    const std::size_t block_bytes = topology_.model.block_bytes;
    member.pool = std::make_unique<BlockPool>(
        BlockPoolOptions{.block_bytes = block_bytes, .capacity_bytes = block_count * block_bytes});
    return *member.pool;
  };
  auto device = std::make_unique<VirtualDevice>(world_.get_network(), process);

  switch (member.kind) {
    case RoleKind::kTracker:
      member.tracker =
          std::make_unique<Tracker>(process, TrackerOptions{.listen_address = member.address,
                                                            .trackers = fleet.trackers,
                                                            .secret = fleet.secret,
                                                            .failure_scope = fleet.failure_scope,
                                                            .on_event = fleet.on_event});
      break;
    case RoleKind::kRank:
      member.role = serving::create_prefill_rank(
          process, model::create_fake_engine(process, std::move(device), topology_.model),
          create_pool(topology_.rank_pool_blocks),
          {.fleet = fleet,
           .domain = member.domain,
           .rank = member.rank,
           .rank_count = static_cast<std::uint32_t>(topology_.ranks_per_pod),
           .rpc_address = member.address,
           .data_address = member.data_address});
      break;
    case RoleKind::kWorker:
      member.role = serving::create_decode_worker(
          process, model::create_fake_engine(process, std::move(device), topology_.model),
          create_pool(topology_.worker_pool_blocks),
          {.fleet = fleet, .name = member.name, .rpc_address = member.address});
      break;
    case RoleKind::kGateway:
      member.role =
          serving::create_dispatcher(process, {.fleet = fleet, .is_striped = topology_.is_striped});
      break;
  }
}

}  // namespace kvhandoff::simulation
