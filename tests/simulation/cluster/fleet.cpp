#include "simulation/cluster/fleet.h"

#include <fmt/format.h>

#include <algorithm>

#include "simulation/cluster/vllm_profile.h"

namespace kvhandoff::simulation {

namespace {

constexpr std::uint16_t kFirstPort = 7000;
constexpr std::uint16_t kDataPort = 8000;
constexpr std::uint16_t kApiPort = 8100;
constexpr std::uint16_t kGroupPort = 8200;

std::string get_dns_name(const Member& tracker) {
  return tracker.name + ".cluster.test";
}

bool is_target(const Member& member, std::string_view target) {
  const bool is_prefix = member.name.starts_with(target) && member.name[target.size()] == '/';
  return target.empty() || is_prefix || target == member.name || target == member.first_host;
}

}  // namespace

Topology add_vllm_profile(Topology topology) {
  constexpr Duration kStepTime = std::chrono::milliseconds(200);
  topology.has_vllm_profile = topology.has_api_servers = true;
  topology.api_protocol = agent::ApiProtocol::kHttp;
  topology.model.prefill_step_tokens =
      static_cast<std::size_t>(kStepTime / topology.model.get_token_time());
  return topology;
}

Fleet::Fleet(World& world, Topology topology, FleetObserver observer)
    : world_(world), topology_(std::move(topology)), observer_(std::move(observer)) {
  for (std::size_t index = 0; index < topology_.tracker_count * topology_.tracker_group_count;
       ++index) {
    const Member& tracker = add_member(fmt::format("tracker/{}", index), RoleKind::kTracker);
    tracker_addresses_.push_back(
        {topology_.uses_dns ? get_dns_name(tracker) : tracker.address.host, tracker.address.port});
    if (topology_.tracker_group_count == 1) continue;
    tracker_addresses_.back().tracker_group = 1 + index / topology_.tracker_count;
  }
  while (pod_count_ < topology_.pod_count) add_pod();
  while (worker_count_ < topology_.worker_count) add_worker();
  for (std::size_t index = 0; index < topology_.gateway_count; ++index) {
    add_member(fmt::format("gateway/{}", index), RoleKind::kGateway);
  }
}

Fleet::~Fleet() {
  for (Member& member : members_) kill_member(member);
}

Member& Fleet::add_member(const std::string& name, RoleKind kind) {
  Member& member =
      members_.emplace_back(Member{.name = name, .kind = kind, .advertised_name = name});
  assign_address(member);
  return member;
}

Members Fleet::add_pod() {
  const std::size_t pod = pod_count_++;
  Members ranks;
  for (std::uint32_t rank = 0; rank < topology_.ranks_per_pod; ++rank) {
    Member& member = add_member(fmt::format("pod/{}/rank/{}", pod, rank), RoleKind::kRank);
    member.first_host = fmt::format("host/{}", pod / topology_.pods_per_host);
    member.domain = {.host = member.first_host, .pod = fmt::format("pod/{}", pod)};
    member.rank = rank;
    ranks.push_back(&member);
  }
  return ranks;
}

Members Fleet::add_worker() {
  return {&add_member(fmt::format("decode/{}", worker_count_++), RoleKind::kWorker)};
}

// As in Kubernetes, all nodes of one role have the same ports, and IP addresses are reused. So a
// connection to an old address can reach another node. Loopback addresses need no secret.
void Fleet::assign_address(Member& member) {
  std::string host;
  if (!free_ip_addresses_.empty() && world_.get_random().draw_boolean(0.5)) {
    std::swap(free_ip_addresses_[world_.get_random().draw_index(free_ip_addresses_.size())],
              free_ip_addresses_.back());
    host = std::move(free_ip_addresses_.back());
    free_ip_addresses_.pop_back();
  } else {
    ++ip_address_count_;
    host = fmt::format("127.1.{}.{}", ip_address_count_ / 256, ip_address_count_ % 256);
  }
  member.address = {host, static_cast<std::uint16_t>(kFirstPort + static_cast<int>(member.kind))};
  member.data_address = {host, kDataPort};
  if (member.kind == RoleKind::kTracker) {
    world_.get_network().set_dns_record(get_dns_name(member), host);
  }
}

Members Fleet::get_members(RoleKind kind) {
  Members members = find_members("");
  std::erase_if(members, [kind](const Member* member) { return member->kind != kind; });
  return members;
}

Members Fleet::find_members(std::string_view target) {
  Members members;
  for (Member& member : members_) {
    std::string_view rest = target;
    for (std::size_t comma = 0; comma != std::string_view::npos; rest.remove_prefix(comma + 1)) {
      comma = rest.find(',');
      if (!is_target(member, rest.substr(0, comma))) continue;
      members.push_back(&member);
      break;
    }
  }
  return members;
}

Members Fleet::get_pod_members(const Member& rank) {
  return find_members(std::string_view(rank.name).substr(0, rank.name.find("/rank/")));
}

std::set<std::string> Fleet::get_serving_pods() const {
  std::set<std::string> pods;
  for (const Member& member : members_) {
    if (member.kind == RoleKind::kRank && member.should_serve()) pods.insert(member.domain.pod);
  }
  return pods;
}

bool Fleet::is_healthy() {
  const std::size_t worker_count =
      std::ranges::count_if(get_members(RoleKind::kWorker), &Member::should_serve);
  const std::set<std::string> serving_pods = get_serving_pods();
  const std::size_t prefill_count =
      serving_pods.size() * (topology_.is_striped ? 1 : topology_.ranks_per_pod);
  return std::ranges::all_of(get_members(RoleKind::kGateway), [&](const Member* member) {
    if (!member->is_alive()) return true;
    const gateway::Gateway& gateway = member->get_gateway();
    std::set<std::string> healthy_pods;
    for (const PodStatus& status : gateway.get_pods()) {
      if (status.verdict == Verdict::kHealthy) healthy_pods.insert(status.domain.pod);
    }
    return healthy_pods == serving_pods && gateway.get_prefill_instance_count() == prefill_count &&
           gateway.get_decode_instance_count() == worker_count;
  });
}

void Fleet::restart_member(Member& member, RestartMode mode) {
  kill_member(member);
  const Node* const old_node = member.process != nullptr ? &member.process->get_node() : nullptr;
  if (mode != RestartMode::kInPlace && (member.kind != RoleKind::kTracker || topology_.uses_dns)) {
    move_member(member, mode);
  }
  const Duration max_offset = topology_.max_clock_offset;
  member.process = &world_.start_process(
      member.move_count == 0 ? member.name : fmt::format("{}#{}", member.name, member.move_count),
      world_.get_random().draw_duration({}, 2 * max_offset) - max_offset);
  if (old_node != nullptr) {
    // A fault of the name servers follows the member to its new node.
    HostConditions& conditions = member.process->get_node().host_conditions;
    conditions.lookup_delay = old_node->host_conditions.lookup_delay;
    conditions.fails_lookups = old_node->host_conditions.fails_lookups;
  }
  if (member.kind == RoleKind::kWorker) {
    member.process->get_node().host_conditions.cpu_slowdown = topology_.worker_cpu_slowdown;
  }
  observer_.on_start(member);
  create_role(member);
}

void Fleet::move_member(Member& member, RestartMode mode) {
  // Packets to the old address are either refused or dropped.
  if (world_.get_random().draw_boolean(0.5)) {
    world_.get_network().set_power(member.process->get_node(), false);
  }
  abandoned_nodes_.push_back(&member.process->get_node());
  std::string old_host = member.address.host;
  assign_address(member);
  free_ip_addresses_.push_back(std::move(old_host));
  const std::string suffix = fmt::format("-r{}", ++member.move_count);
  if (mode == RestartMode::kReplace) member.advertised_name += suffix;
  if (member.kind != RoleKind::kRank) return;
  if (mode == RestartMode::kReplace) member.domain.pod += suffix;
  if (mode == RestartMode::kRelocate) member.domain.host += suffix;
}

void Fleet::restore_abandoned_nodes() {
  for (Node* node : abandoned_nodes_) world_.get_network().set_power(*node, true);
  for (const Member& member : members_) {
    if (member.is_removed) world_.get_network().set_power(member.process->get_node(), true);
  }
}

void Fleet::kill_member(Member& member, bool cuts_power) {
  if (!member.is_alive()) return;
  if (cuts_power) {
    member.process->cut_power();
  } else {
    member.process->kill();
  }
  destroy_role(member);
  member.api_server.reset();
  member.pool.reset();
}

void Fleet::exit_member(Member& member) {
  destroy_role(member);
  member.process->kill();
  member.api_server.reset();
  member.pool.reset();
}

void Fleet::destroy_role(Member& member) const {
  observer_.on_stop(member);
  member.server.reset();
  member.role.reset();
  member.tracker.reset();
}

void Fleet::create_role(Member& member) {
  Process& process = *member.process;
  const EventSink on_event = [this, &member, &process](const Event& event) {
    if (process.is_alive()) observer_.on_event(member, event);
  };
  if (member.kind == RoleKind::kTracker) {
    const std::size_t tracker_index = std::stoul(member.name.substr(member.name.find('/') + 1));
    member.tracker = std::make_unique<Tracker>(
        process, TrackerOptions{.listen_address = member.address,
                                .trackers = tracker_addresses_,
                                .secret = topology_.secret,
                                .failure_scope = topology_.failure_scope,
                                .group = tracker_addresses_.at(tracker_index).tracker_group,
                                .on_event = on_event});
  } else if (member.kind == RoleKind::kGateway) {
    member.role = gateway::create_gateway(
        process,
        {.trackers = tracker_addresses_,
         .secret = topology_.secret,
         .fingerprint = topology_.accepts_any_model ? "" : topology_.model.get_fingerprint(),
         .failure_scope = topology_.failure_scope,
         .max_queue_wait = topology_.max_queue_wait,
         .default_timeout = topology_.default_timeout,
         .max_total_body_bytes = topology_.max_total_body_bytes,
         .decode_drain_timeout = topology_.decode_drain_timeout,
         .max_direct_update_rate = topology_.max_direct_update_rate,
         .on_event = on_event});
    member.server_runtime = std::make_unique<LoopbackRuntime>(world_, process);
    http::ServerOptions server{.address = member.address, .max_connection_count = 1'000'000};
    // The process delays its tasks at random, and so stands for both threads.
    if (topology_.has_relay_threads) server.relay_threads = {&process};
    member.server = http::start_server(*member.server_runtime, server);
    member.get_gateway().add_routes(*member.server);
  } else {
    create_engine(member, on_event);
  }
}

void Fleet::create_engine(Member& member, EventSink on_event) {
  model::EngineOptions options{.model = topology_.model,
                               .trackers = tracker_addresses_,
                               .secret = topology_.secret,
                               .failure_scope = topology_.failure_scope,
                               .agent_address = member.address,
                               .api_port = kApiPort,
                               .api_protocol = topology_.api_protocol,
                               .prefix_cache_tokens = topology_.prefix_cache_tokens,
                               .allows_history_transfer = topology_.allows_history_transfer,
                               .on_event = std::move(on_event)};
  if (topology_.has_mixed_history_support) {
    const Members members = find_members("");
    const auto index =
        std::ranges::find(members, get_pod_members(member).front()) - members.begin();
    options.allows_history_transfer &= index % 3 != 0;
  }
  if (topology_.has_vllm_profile) apply_vllm_profile(options);
  if (member.has_other_model) ++options.model.kv_bytes_per_token;
  if (topology_.has_api_servers && (member.rank == 0 || !topology_.is_striped)) {
    member.api_server =
        std::make_unique<ApiServer>(world_, *member.process, options, topology_.api_start_delay);
  }
  Runtime& runtime = member.api_server ? member.api_server->get_engine_runtime() : *member.process;
  const bool is_rank = member.kind == RoleKind::kRank;
  const std::size_t block_count =
      is_rank ? topology_.rank_pool_blocks : topology_.worker_pool_blocks;
  member.pool = std::make_unique<BlockPool>(
      BlockPoolOptions{.block_bytes = options.model.block_bytes,
                       .capacity_bytes = block_count * options.model.block_bytes,
                       .is_unpinned = true});
  model::Devices devices{
      std::make_unique<VirtualDevice>(world_.get_network(), *member.process, shared_cpus_)};
  if (!is_rank) {
    model::DecodeWorkerOptions worker_options{.engine = options,
                                              .name = member.advertised_name,
                                              .data_port = member.data_address.port,
                                              .max_stream_count = topology_.max_stream_count,
                                              .decode_cache_tokens = topology_.decode_cache_tokens};
    if (topology_.has_vllm_profile) {
      apply_vllm_profile(worker_options,
                         std::bind_front(&ApiServer::is_sampled, member.api_server.get()));
    }
    member.role =
        model::create_decode_worker(runtime, std::move(devices), *member.pool, worker_options);
    return;
  }
  model::PrefillRankOptions rank_options{
      .engine = options,
      .domain = member.domain,
      .rank = member.rank,
      .rank_count = static_cast<std::uint32_t>(topology_.ranks_per_pod),
      .data_address = member.data_address};
  if (topology_.is_striped) {
    rank_options.group_address = {get_pod_members(member).front()->address.host, kGroupPort};
  }
  member.role = model::create_prefill_rank(runtime, std::move(devices), *member.pool, rank_options);
}

}  // namespace kvhandoff::simulation
