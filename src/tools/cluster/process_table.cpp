#include "tools/cluster/process_table.h"

#include <algorithm>
#include <csignal>

namespace kvhandoff::cluster {

ProcessTable::ProcessTable(boost::asio::io_context& context, ClusterPlan& plan, Callbacks callbacks)
    : plan_(plan),
      callbacks_(std::move(callbacks)),
      nodes_(plan.get_nodes()),
      is_paused_(nodes_.size()) {
  for (std::uint32_t begin = 0; begin < nodes_.size();) {
    std::uint32_t end = begin + 1;
    while (end < nodes_.size() && nodes_[end].target.kind == Target::Kind::kRank) ++end;
    add_group(context, {begin, end});
    begin = end;
  }
}

void ProcessTable::add_group(boost::asio::io_context& context, NodeRange members) {
  const std::size_t index = groups_.size();
  ProcessGroup::Callbacks callbacks{
      .on_notification =
          [this, index](const Notification& notification) {
            record_notification(groups_[index], notification);
          },
      .on_exit = [this, index](int wait_status) { record_exit(groups_[index], wait_status); }};
  groups_.push_back({members, ProcessGroup(context, std::move(callbacks))});
}

NodeRange ProcessTable::get_group_range(NodeRange range) const {
  for (const Group& group : groups_) {
    if (!group.members.overlaps(range)) continue;
    range = {std::min(range.begin, group.members.begin), std::max(range.end, group.members.end)};
  }
  return range;
}

std::vector<ProcessTable::Group*> ProcessTable::find_groups(NodeRange range) {
  std::vector<Group*> matches;
  for (Group& group : groups_) {
    if (group.members.overlaps(range)) matches.push_back(&group);
  }
  return matches;
}

void ProcessTable::start_all() {
  for (Group& group : groups_) start_group(group, /*awaits_fleet=*/true);
}

void ProcessTable::kill_nodes(NodeRange range) {
  for (Group* group : find_groups(range)) {
    // One rank is killed alone, so that its supervisor has to react. Any other member takes the
    // whole group with it, and so does a rank whose pid is not known yet.
    const bool is_one_rank = !range.contains(group->members.begin);
    if (is_one_rank && (nodes_[range.begin].pid || group->is_stopping)) {
      signal_node(range.begin, SIGKILL);
      nodes_[range.begin].pid.reset();
    } else {
      group->processes.send_signal(SIGKILL);
      for (auto index = group->members.begin; index < group->members.end; ++index) {
        nodes_[index].pid.reset();
      }
    }
    mark_stopping(*group);
  }
}

void ProcessTable::drain_groups(NodeRange range) {
  for (Group* group : find_groups(range)) {
    // A second SIGTERM would end the drain.
    if (!group->is_stopping) signal_node(group->members.begin, SIGTERM);
    mark_stopping(*group);
  }
}

void ProcessTable::mark_stopping(Group& group) {
  group.is_stopping = true;
  group.is_start_pending = false;
  for (auto index = group.members.begin; index < group.members.end; ++index) {
    nodes_[index].is_ready = false;
  }
  callbacks_.on_change();
}

void ProcessTable::start_groups(NodeRange range) {
  for (Group* group : find_groups(range)) {
    group->is_start_pending = true;
    if (!group->processes.is_running()) start_group(*group, /*awaits_fleet=*/false);
  }
}

void ProcessTable::assign_new_addresses(NodeRange groups) {
  plan_.assign_new_addresses(groups);
  copy_planned_nodes(groups);
}

void ProcessTable::assign_new_names(NodeRange groups, bool includes_host) {
  plan_.assign_new_names(groups, includes_host);
  copy_planned_nodes(groups);
}

void ProcessTable::copy_planned_nodes(NodeRange range) {
  for (auto index = range.begin; index < range.end; ++index) {
    const std::optional<int> pid = nodes_[index].pid;
    nodes_[index] = plan_.get_nodes()[index];
    nodes_[index].pid = pid;
  }
}

void ProcessTable::reset_connections(NodeRange range) const {
  for (auto index = range.begin; index < range.end; ++index) {
    if (nodes_[index].target.kind != Target::Kind::kSupervisor) signal_node(index, SIGUSR1);
  }
}

void ProcessTable::set_paused_nodes(std::vector<bool> is_paused) {
  for (std::uint32_t index = 0; index < nodes_.size(); ++index) {
    if (is_paused.at(index) != is_paused_[index]) {
      signal_node(index, is_paused[index] ? SIGSTOP : SIGCONT);
    }
  }
  is_paused_ = std::move(is_paused);
}

void ProcessTable::stop_next_stage(int signal) {
  std::vector<Group*> observers;
  std::vector<Group*> others;
  for (Group& group : groups_) {
    group.is_start_pending = false;
    group.is_stopping = true;
    if (!group.processes.is_running()) continue;
    const Target::Kind kind = nodes_[group.members.begin].target.kind;
    const bool is_observer = kind == Target::Kind::kTracker || kind == Target::Kind::kGateway;
    (is_observer ? observers : others).push_back(&group);
  }
  stopping_stage_ = observers.empty() ? others : observers;
  for (Group* group : stopping_stage_) {
    group->processes.send_signal(signal);
    group->processes.send_signal(SIGCONT);
  }
}

bool ProcessTable::is_stage_stopping() const {
  return std::ranges::any_of(stopping_stage_,
                             [](const Group* group) { return group->processes.is_running(); });
}

void ProcessTable::start_group(Group& group, bool awaits_fleet) {
  group.is_start_pending = false;
  group.is_stopping = false;
  std::vector<std::string> arguments = plan_.get_arguments(group.members.begin);
  if (awaits_fleet) arguments.emplace_back("--await-fleet");
  const int pid = group.processes.start(std::move(arguments), nodes_[group.members.begin].log_file);
  record_notification(group, {.pid = pid});
}

void ProcessTable::record_notification(Group& group, const Notification& notification) {
  if (group.is_stopping || notification.member_index >= group.members.end - group.members.begin) {
    return;
  }
  const auto index = static_cast<std::uint32_t>(group.members.begin + notification.member_index);
  nodes_[index].pid = notification.pid;
  nodes_[index].is_ready |= notification.is_ready;
  if (is_paused_[index]) signal_node(index, SIGSTOP);
  callbacks_.on_change();
}

void ProcessTable::record_exit(Group& group, int wait_status) {
  for (auto index = group.members.begin; index < group.members.end; ++index) {
    nodes_[index].pid.reset();
    nodes_[index].is_ready = false;
  }
  callbacks_.on_change();
  callbacks_.on_exit(nodes_[group.members.begin], wait_status);
  if (group.is_start_pending) start_group(group, /*awaits_fleet=*/false);
}

void ProcessTable::signal_node(std::uint32_t node_index, int signal) const {
  if (const std::optional<int> pid = nodes_[node_index].pid) ::kill(*pid, signal);
}

}  // namespace kvhandoff::cluster
