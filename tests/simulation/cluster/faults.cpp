#include "simulation/cluster/faults.h"

#include <algorithm>
#include <array>

namespace kvhandoff::simulation {
namespace {

constexpr Duration kDrainPollInterval = std::chrono::milliseconds(20);

bool ends_with_restart(FaultKind kind) {
  return kind <= FaultKind::kDrain;
}

}  // namespace

std::string_view to_string(FaultKind kind) {
  constexpr std::array kNames{"kill",
                              "power_loss",
                              "kill_and_pause_siblings",
                              "drain",
                              "pause",
                              "partition",
                              "partition_outbound",
                              "partition_inbound",
                              "reset_control",
                              "reset_data",
                              "freeze_data",
                              "throttle_data",
                              "corrupt_data"};
  return kNames.at(static_cast<std::size_t>(kind));
}

void FaultInjector::start_fault(const Fault& fault) {
  const TimePoint now = world_.get_time();
  const FaultRecord& record = records_.emplace_back(
      FaultRecord{.fault = fault,
                  .targets = fleet_.find_members(fault.target),
                  .peers = fault.peer.empty() ? Members{} : fleet_.find_members(fault.peer),
                  .start_time = now,
                  .end_time = now + fault.duration});
  for (Member* member : record.targets) {
    if (Task end_fault = apply_fault(record, *member)) {
      world_.schedule_task(fault.duration, std::move(end_fault));
    }
  }
  if (!ends_with_restart(fault.kind)) return;

  const Member& first = *record.targets.front();
  const Members restarted = first.kind == RoleKind::kRank && record.targets.size() == 1
                                ? fleet_.find_members(first.domain.pod)
                                : record.targets;
  world_.schedule_task(fault.duration, [this, restarted] {
    for (Member* member : restarted) fleet_.kill_member(*member);
    for (Member* member : restarted) fleet_.restart_member(*member);
  });
}

Task FaultInjector::apply_fault(const FaultRecord& record, Member& member) {
  Process& process = *member.process;
  switch (const FaultKind kind = record.fault.kind) {
    case FaultKind::kKillAndPauseSiblings:
      for (Member* sibling : fleet_.find_members(member.domain.pod)) sibling->process->pause();
      [[fallthrough]];
    case FaultKind::kKill:
    case FaultKind::kPowerLoss:
      fleet_.kill_member(member, kind == FaultKind::kPowerLoss);
      return nullptr;
    case FaultKind::kDrain:
      process.post([this, &member, &process] {
        if (member.role) member.role->start_drain();
        exit_when_drained(member, process);
      });
      return nullptr;
    case FaultKind::kPause:
      process.pause();
      return [&process] { process.resume(); };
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
      return change_data_conditions(record.fault, process.get_node());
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

Task FaultInjector::change_data_conditions(const Fault& fault, Node& node) {
  const auto set_active = [this, &fault, &node](bool is_active) {
    DataConditions conditions = node.data_conditions;
    if (fault.kind == FaultKind::kFreezeData) conditions.is_frozen = is_active;
    if (fault.kind == FaultKind::kCorruptData) conditions.is_corrupting = is_active;
    if (fault.kind == FaultKind::kThrottleData) {
      conditions.bytes_per_second = is_active ? fault.bytes_per_second : 0;
    }
    world_.get_network().set_data_conditions(node, conditions);
  };
  set_active(true);
  return [set_active] { set_active(false); };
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
    if (record.fault.kind == FaultKind::kPause && std::ranges::count(record.targets, &member) > 0) {
      resume_time = std::max(resume_time, record.end_time);
    }
  }
  return resume_time;
}

}  // namespace kvhandoff::simulation
