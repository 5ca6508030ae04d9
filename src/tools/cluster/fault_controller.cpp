#include "tools/cluster/fault_controller.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

namespace kvhandoff::cluster {

FaultController::FaultController(boost::asio::io_context& context, Settings settings,
                                 ProcessTable& processes, FaultTable* table, Task on_change)
    : context_(context),
      settings_(std::move(settings)),
      processes_(processes),
      table_(table),
      on_change_(std::move(on_change)) {}

FaultId FaultController::apply_fault(const Fault& fault) {
  fault.validate(settings_);
  if (is_cooperative(fault.action) && table_ == nullptr) {
    throw std::invalid_argument(
        fmt::format("{} requires a cluster that was started with --enable-fault-injection",
                    to_string(fault.action)));
  }
  if (is_cooperative(fault.action) && faults_.size() >= FaultTable::kMaxRuleCount) {
    throw std::invalid_argument(
        fmt::format("at most {} faults can be active", FaultTable::kMaxRuleCount));
  }
  const FaultId fault_id = ++last_fault_id_;
  const NodeRange range = get_node_range(settings_, fault.target);
  if (is_restart(fault.action)) {
    const Target::Kind kind = fault.target.kind;
    restart_groups(range, fault.action, kind == Target::Kind::kHost || kind == Target::Kind::kAll);
  } else if (fault.action == FaultAction::kResetConnections) {
    processes_.reset_connections(range);
  } else if (fault.action == FaultAction::kHeal) {
    heal_nodes(range);
  } else {
    if (fault.action == FaultAction::kKill) processes_.kill_nodes(range);
    if (fault.action == FaultAction::kDrain) processes_.drain_groups(range);
    add_active_fault(fault_id, fault, range);
  }
  enforce_faults();
  return fault_id;
}

void FaultController::add_active_fault(FaultId fault_id, const Fault& fault, NodeRange range) {
  ActiveFault active{.fault = fault, .timer = boost::asio::steady_timer(context_)};
  for (auto index = range.begin; index < range.end; ++index) active.node_indices.insert(index);
  auto& timer = faults_.emplace(fault_id, std::move(active)).first->second.timer;
  if (!fault.duration) return;
  timer.expires_after(*fault.duration);
  timer.async_wait([this, fault_id](boost::system::error_code error) {
    if (error) return;
    end_fault(fault_id);
    on_change_();
  });
}

void FaultController::end_fault(FaultId fault_id) {
  const auto entry = faults_.extract(fault_id);
  if (entry.empty()) return;
  const ActiveFault& active = entry.mapped();
  if (is_terminating(active.fault.action)) {
    std::uint32_t next_index = 0;
    for (const std::uint32_t index : active.node_indices) {
      if (index < next_index) continue;
      const NodeRange group = processes_.get_group_range({index, index + 1});
      next_index = group.end;
      if (has_terminating_fault(group)) continue;
      restart_groups(group, active.fault.action == FaultAction::kDrain
                                ? FaultAction::kGracefulRestart
                                : FaultAction::kRestart);
    }
  }
  enforce_faults();
}

bool FaultController::has_terminating_fault(NodeRange range) const {
  return std::ranges::any_of(faults_, [&](const auto& entry) {
    const std::set<std::uint32_t>& indices = entry.second.node_indices;
    const auto index = indices.lower_bound(range.begin);
    return is_terminating(entry.second.fault.action) && index != indices.end() &&
           *index < range.end;
  });
}

void FaultController::restart_groups(NodeRange range, FaultAction action, bool includes_host) {
  const NodeRange groups = processes_.get_group_range(range);
  // Reserving ports can fail, so it precedes every change to the processes.
  if (action == FaultAction::kMove || action == FaultAction::kReplace) {
    processes_.assign_new_addresses(groups);
  }
  if (action == FaultAction::kReplace) processes_.assign_new_names(groups, includes_host);
  if (action == FaultAction::kGracefulRestart) {
    processes_.drain_groups(groups);
  } else {
    processes_.kill_nodes(groups);
  }
  for (auto& [fault_id, active] : faults_) {
    if (is_cooperative(active.fault.action)) continue;
    std::erase_if(active.node_indices, [&](std::uint32_t index) { return groups.contains(index); });
  }
  std::erase_if(faults_, [](const auto& entry) { return entry.second.node_indices.empty(); });
  enforce_faults();
  processes_.start_groups(groups);
}

void FaultController::heal_nodes(NodeRange range) {
  std::erase_if(faults_, [&](const auto& entry) {
    const FaultRule rule = create_rule(entry.second.fault);
    return !is_terminating(rule.action) &&
           (rule.target.overlaps(range) || rule.peer.overlaps(range));
  });
}

void FaultController::enforce_faults() {
  std::vector<bool> is_paused(processes_.get_nodes().size());
  std::vector<FaultRule> rules;
  for (const auto& [fault_id, active] : faults_) {
    if (is_cooperative(active.fault.action)) rules.push_back(create_rule(active.fault));
    if (active.fault.action != FaultAction::kPause) continue;
    for (const std::uint32_t index : active.node_indices) is_paused[index] = true;
  }
  if (table_ != nullptr) table_->write_rules(rules);
  processes_.set_paused_nodes(std::move(is_paused));
}

FaultRule FaultController::create_rule(const Fault& fault) const {
  return {.action = fault.action,
          .target = get_node_range(settings_, fault.target),
          .peer = fault.peer ? get_node_range(settings_, *fault.peer) : NodeRange{},
          .bytes_per_second = fault.bytes_per_second.value_or(0),
          .slowdown = fault.slowdown.value_or(1)};
}

std::vector<Fault> FaultController::get_active_faults() const {
  std::vector<Fault> faults;
  faults.reserve(faults_.size());
  for (const auto& [fault_id, active] : faults_) faults.push_back(active.fault);
  return faults;
}

}  // namespace kvhandoff::cluster
