#pragma once

#include <map>
#include <set>
#include <vector>

#include "tools/cluster/process_table.h"

namespace kvhandoff::cluster {

/// Applies faults and times their ends. The state of the nodes is derived from the set of active
/// faults, so overlapping ones need no further accounting. Use it on the thread of its context.
class FaultController {
 public:
  /// `table` is null if cooperative faults are off. `on_change` runs after a fault ended by itself.
  FaultController(boost::asio::io_context& context, Settings settings, ProcessTable& processes,
                  FaultTable* table, Task on_change);

  /// Throws std::invalid_argument, and then changes nothing.
  FaultId apply_fault(const Fault& fault);
  void end_fault(FaultId fault_id);
  /// Forgets every fault without undoing it.
  void cancel_timers() { faults_.clear(); }
  [[nodiscard]] std::vector<Fault> get_active_faults() const;

 private:
  struct ActiveFault {
    Fault fault;
    /// The nodes that it still applies to: a restart frees a node from a pause, kill or drain.
    std::set<std::uint32_t> node_indices;
    boost::asio::steady_timer timer;
  };

  void add_active_fault(FaultId fault_id, const Fault& fault, NodeRange range);
  /// Whether an active kill or drain applies to a node in `range`.
  [[nodiscard]] bool has_terminating_fault(NodeRange range) const;
  /// `action` is one for which `is_restart` holds.
  void restart_groups(NodeRange range, FaultAction action, bool includes_host = false);
  void heal_nodes(NodeRange range);
  void enforce_faults();
  [[nodiscard]] FaultRule create_rule(const Fault& fault) const;

  boost::asio::io_context& context_;
  Settings settings_;
  ProcessTable& processes_;
  FaultTable* table_;
  Task on_change_;
  std::map<FaultId, ActiveFault> faults_;
  FaultId last_fault_id_ = 0;
};

}  // namespace kvhandoff::cluster
