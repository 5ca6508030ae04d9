#include "simulation/cluster/faults.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace kvhandoff::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kDrainPollInterval = 20ms;
constexpr double kLossProbability = 0.15;

bool ends_with_restart(FaultKind kind) {
  return kind <= FaultKind::kDrain;
}

bool is_pause_of(const FaultRecord& record, const Member& member) {
  const FaultKind kind = record.fault.kind;
  return (kind == FaultKind::kPause || kind == FaultKind::kRepeatedPause ||
          kind == FaultKind::kPauseEngine) &&
         std::ranges::count(record.targets, &member) > 0;
}

/// The processes of `member` that a pause of `kind` stops.
std::vector<Process*> select_processes(FaultKind kind, const Member& member) {
  std::vector<Process*> processes;
  if (kind != FaultKind::kPauseApi) processes.push_back(member.process);
  if (kind != FaultKind::kPauseEngine && member.api_server) {
    processes.push_back(&member.api_server->get_process());
  }
  return processes;
}

/// Returns what resumes them.
Task pause_processes(const std::vector<Process*>& processes) {
  std::ranges::for_each(processes, &Process::pause);
  return [processes] { std::ranges::for_each(processes, &Process::resume); };
}

}  // namespace

const FaultTraits& get_traits(FaultKind kind) {
  using enum Severity;
  static constexpr std::array<FaultTraits, kFaultKindCount> kTraits{{
      {"kill", kDead, kNone},
      {"power_loss", kDead, kNone},
      {"kill_and_pause_siblings", kDead, kNone},
      {"drain", kDead, kNone},
      {"pause", kDead, kNone},
      {"partition", kDead, kDead},
      {"partition_outbound", kDead, kDead},
      {"partition_inbound", kDead, kDead},
      {"reset_control", kNone, kNone},
      {"reset_data", kQuarantined, kNone},
      {"freeze_data", kQuarantined, kQuarantined},
      {"throttle_data", kQuarantined, kQuarantined},
      {"corrupt_data", kQuarantined, kNone},
      {"repeated_pause", kDead, kNone},
      {"slow_link", kQuarantined, kQuarantined},
      {"packet_loss", kQuarantined, kQuarantined},
      {"mtu_black_hole", kQuarantined, kQuarantined},
      {"block_rpc_port", kNone, kNone},
      {"throttle_compute", kNone, kNone},
      {"hang_compute", kNone, kNone},
      {"compile", kNone, kNone},
      {"cpu_contention", kNone, kNone},
      {"pause_engine", kDead, kNone},
      {"pause_api", kNone, kNone},
      {"delay_tokenizer", kNone, kNone},
      {"fail_requests", kNone, kNone},
      {"delay_lookups", kNone, kNone},
      {"fail_lookups", kNone, kNone},
      {"scale_down", kNone, kNone},
      {"scale_up", kNone, kNone},
  }};
  return kTraits.at(static_cast<std::size_t>(kind));
}

std::string describe_fault(const Fault& fault) {
  constexpr std::array kRestartModes{"restart", "move", "replace", "relocate"};
  std::string parameter = fault.peer;
  const FaultKind kind = fault.kind;
  if (ends_with_restart(kind)) {
    parameter =
        fmt::format("then {}", kRestartModes.at(static_cast<std::size_t>(fault.restart_mode)));
  } else if (kind == FaultKind::kThrottleData || kind == FaultKind::kSlowLink) {
    parameter = fmt::format("{} B/s", fault.bytes_per_second);
  } else if (kind == FaultKind::kMtuBlackHole) {
    parameter = fmt::format("above {} B", fault.max_write_bytes);
  } else if (kind == FaultKind::kThrottleCompute) {
    parameter = fmt::format("{} times", fault.compute_slowdown);
  } else if (kind == FaultKind::kCompile) {
    parameter = fmt::format("{} ms", fault.compile_time / 1ms);
  } else if (kind == FaultKind::kCpuContention) {
    parameter = fmt::format("{} programs", fault.program_count);
  } else if (kind == FaultKind::kDelayTokenizer) {
    parameter = fmt::format("{} ms", fault.tokenizer_delay / 1ms);
  } else if (kind == FaultKind::kFailRequests) {
    parameter = fmt::format("status {}", fault.api_status);
  } else if (kind == FaultKind::kScaleUp && fault.has_other_model) {
    parameter = "with another model";
  }
  return fmt::format("{} {} {}", to_string(kind), fault.target, parameter);
}

void FaultInjector::start_fault(const Fault& fault) {
  const TimePoint now = world_.get_time();
  FaultRecord& record = records_.emplace_back(
      FaultRecord{.fault = fault,
                  .peers = fault.peer.empty() ? Members{} : fleet_.find_members(fault.peer),
                  .start_time = now,
                  .end_time = now + fault.duration});
  for (const Member* peer : record.peers) record.peer_domains.insert(peer->domain);
  if (fault.kind != FaultKind::kScaleUp) {
    record.targets = fleet_.find_members(fault.target);
  } else {
    record.targets = fault.target == "pod" ? fleet_.add_pod() : fleet_.add_worker();
  }
  for (Member* member : record.targets) {
    record.domains.insert(member->domain);
    if (fault.kind == FaultKind::kScaleUp) {
      member->has_other_model = fault.has_other_model;
      fleet_.restart_member(*member);
    } else if (Task end_fault = apply_fault(record, *member)) {
      world_.schedule_task(fault.duration, std::move(end_fault));
    }
  }
  if (!ends_with_restart(fault.kind)) return;
  world_.schedule_task(fault.duration, [this, &record] { restart_targets(record); });
}

void FaultInjector::restart_targets(FaultRecord& record) {
  const Member& first = *record.targets.front();
  const Members members = first.kind == RoleKind::kRank && record.targets.size() == 1
                              ? fleet_.get_pod_members(first)
                              : record.targets;
  for (Member* member : members) {
    record.domains.insert(member->domain);
    fleet_.kill_member(*member);
  }
  for (Member* member : members) {
    if (!member->is_removed) fleet_.restart_member(*member, record.fault.restart_mode);
  }
}

Task FaultInjector::apply_fault(const FaultRecord& record, Member& member) {
  Process& process = *member.process;
  switch (const FaultKind kind = record.fault.kind) {
    case FaultKind::kKillAndPauseSiblings:
      for (Member* sibling : fleet_.get_pod_members(member)) sibling->process->pause();
      [[fallthrough]];
    case FaultKind::kKill:
    case FaultKind::kPowerLoss:
      fleet_.kill_member(member, kind == FaultKind::kPowerLoss);
      return nullptr;
    case FaultKind::kScaleDown:
      member.is_removed = true;
      [[fallthrough]];
    case FaultKind::kDrain:
      process.post([this, &member, &process] {
        if (member.role) member.role->start_drain();
        exit_when_drained(member, process);
      });
      return nullptr;
    case FaultKind::kPause:
    case FaultKind::kPauseEngine:
    case FaultKind::kPauseApi:
      return pause_processes(select_processes(kind, member));
    case FaultKind::kRepeatedPause:
      repeat_pauses(record, select_processes(kind, member));
      return nullptr;
    case FaultKind::kPartition:
    case FaultKind::kPartitionOutbound:
    case FaultKind::kPartitionInbound:
      return block_links(record, process.get_node());
    case FaultKind::kResetControl:
    case FaultKind::kResetData:
      world_.get_network().reset_connections(
          process.get_node(), kind == FaultKind::kResetData ? Traffic::kData : Traffic::kControl,
          record.fault.reset_probability);
      return nullptr;
    default:
      set_conditions(record.fault, member, process.get_node(), true);
      return [this, &record, &member, &process] {
        set_conditions(record.fault, member, process.get_node(), false);
        // `Fleet::restart_member` copies some conditions to a new node.
        set_conditions(record.fault, member, member.process->get_node(), false);
      };
  }
}

Task FaultInjector::block_links(const FaultRecord& record, const Node& node) {
  std::vector<const Node*> peers;
  for (const Member* peer : record.peers) peers.push_back(&peer->process->get_node());
  if (peers.empty()) peers.push_back(nullptr);

  std::vector<std::pair<const Node*, const Node*>> links;
  for (const Node* peer : peers) {
    if (record.fault.kind != FaultKind::kPartitionInbound) links.emplace_back(&node, peer);
    if (record.fault.kind != FaultKind::kPartitionOutbound) links.emplace_back(peer, &node);
  }
  Network& network = world_.get_network();
  for (const auto& [sender, receiver] : links) network.block_link(sender, receiver);
  return [&network, links] {
    for (const auto& [sender, receiver] : links) network.unblock_link(sender, receiver);
  };
}

void FaultInjector::set_conditions(const Fault& fault, const Member& member, Node& node,
                                   bool is_active) {
  DataConditions data = node.data_conditions;
  LinkConditions link = node.link_conditions;
  HostConditions& host = node.host_conditions;
  const auto set_value = [&]<typename Value>(FaultKind kind, Value& field,
                                             std::type_identity_t<Value> value,
                                             std::type_identity_t<Value> normal_value = {}) {
    if (fault.kind == kind) field = is_active ? value : normal_value;
    return fault.kind == kind;
  };
  using enum FaultKind;
  if (set_value(kFreezeData, data.is_frozen, true) ||
      set_value(kCorruptData, data.is_corrupting, true) ||
      set_value(kThrottleData, data.bytes_per_second, fault.bytes_per_second)) {
    world_.get_network().set_data_conditions(node, data);
  }
  if (set_value(kSlowLink, link.bytes_per_second, fault.bytes_per_second) ||
      set_value(kPacketLoss, link.loss_probability, kLossProbability) ||
      set_value(kMtuBlackHole, link.max_write_bytes, fault.max_write_bytes) ||
      set_value(kBlockRpcPort, link.blocked_port, member.address.port)) {
    world_.get_network().set_link_conditions(node, link);
  }
  set_value(kThrottleCompute, host.compute_slowdown, fault.compute_slowdown, 1);
  set_value(kHangCompute, host.is_compute_hung, true);
  set_value(kCompile, host.compile_time, fault.compile_time);
  set_value(kCpuContention, fleet_.get_shared_cpus().program_count, fault.program_count);
  set_value(kDelayTokenizer, host.tokenizer_delay, fault.tokenizer_delay);
  set_value(kFailRequests, host.api_status, fault.api_status);
  set_value(kDelayLookups, host.lookup_delay, fault.lookup_delay);
  set_value(kFailLookups, host.fails_lookups, true);
}

void FaultInjector::repeat_pauses(const FaultRecord& record,
                                  const std::vector<Process*>& processes) {
  const Duration remaining_time = record.end_time - world_.get_time();
  if (remaining_time <= Duration::zero()) return;
  const Task resume = pause_processes(processes);
  world_.schedule_task(std::min(record.fault.pause_time, remaining_time), [=, this, &record] {
    resume();
    world_.schedule_task(record.fault.pause_time / 8,
                         [=, this, &record] { repeat_pauses(record, processes); });
  });
}

void FaultInjector::exit_when_drained(Member& member, const Process& process) {
  if (!process.is_alive()) return;
  if (!process.is_paused() && (!member.role || member.role->is_drained())) {
    fleet_.exit_member(member);
    return;
  }
  world_.schedule_task(kDrainPollInterval,
                       [this, &member, &process] { exit_when_drained(member, process); });
}

TimePoint FaultInjector::get_resume_time(const Member& member) const {
  TimePoint resume_time;
  for (const FaultRecord& record : records_) {
    if (is_pause_of(record, member)) resume_time = std::max(resume_time, record.end_time);
  }
  return resume_time;
}

Duration FaultInjector::get_pause_time(const Member& member, TimePoint since) const {
  Duration pause_time{};
  // The records are in the order of their start, and may overlap.
  for (const FaultRecord& record : records_) {
    const TimePoint end_time = std::min(record.end_time, world_.get_time());
    if (!is_pause_of(record, member) || end_time <= since) continue;
    pause_time += end_time - std::max(record.start_time, since);
    since = end_time;
  }
  return pause_time;
}

}  // namespace kvhandoff::simulation
