#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "tools/cluster/cluster_plan.h"
#include "tools/cluster/process_group.h"

namespace kvhandoff::cluster {

/// The processes of one cluster. Use it on the thread of its context. An operation on a range of
/// nodes applies to whole pods where it says "groups".
class ProcessTable {
 public:
  struct Callbacks {
    /// The result of `get_nodes` changed.
    Task on_change;
    /// The group of `leader` ended.
    std::function<void(const NodeInfo& leader, int wait_status)> on_exit;
  };

  ProcessTable(boost::asio::io_context& context, ClusterPlan& plan, Callbacks callbacks);

  [[nodiscard]] const std::vector<NodeInfo>& get_nodes() const { return nodes_; }
  /// Widens `range` to whole groups.
  [[nodiscard]] NodeRange get_group_range(NodeRange range) const;

  /// The first start. Nodes then report ready only once they see the whole fleet.
  void start_all();
  /// Also cancels a pending start.
  void kill_nodes(NodeRange range);
  /// Sends SIGTERM. Also cancels a pending start.
  void drain_groups(NodeRange range);
  /// Starts each group as soon as its current processes, if any, have ended.
  void start_groups(NodeRange range);
  /// Each takes effect at the next start of `groups`. See the functions of `ClusterPlan`.
  void assign_new_addresses(NodeRange groups);
  void assign_new_names(NodeRange groups, bool includes_host);
  /// Makes each running node in `range` abort its TCP connections.
  void reset_connections(NodeRange range) const;
  /// Stops or continues processes to match `is_paused`, also those that start later.
  void set_paused_nodes(std::vector<bool> is_paused);
  /// Signals the processes of the first stage that has any, continues the paused ones among them,
  /// and cancels every pending start. Trackers and gateways are the first stage, so that they do
  /// not report the shutdown of the others as failures.
  void stop_next_stage(int signal);
  /// Whether a process that `stop_next_stage` has signalled is still running.
  [[nodiscard]] bool is_stage_stopping() const;

 private:
  struct Group {
    NodeRange members;
    ProcessGroup processes;
    bool is_start_pending = false;
    /// It was killed or drained, so its notifications are out of date.
    bool is_stopping = false;
  };

  void add_group(boost::asio::io_context& context, NodeRange members);
  [[nodiscard]] std::vector<Group*> find_groups(NodeRange range);
  void start_group(Group& group, bool awaits_fleet);
  void record_notification(Group& group, const Notification& notification);
  void record_exit(Group& group, int wait_status);
  void copy_planned_nodes(NodeRange range);
  void mark_stopping(Group& group);
  void signal_node(std::uint32_t node_index, int signal) const;

  ClusterPlan& plan_;
  Callbacks callbacks_;
  std::vector<NodeInfo> nodes_;
  std::vector<bool> is_paused_;
  std::deque<Group> groups_;
  std::vector<Group*> stopping_stage_;
};

}  // namespace kvhandoff::cluster
