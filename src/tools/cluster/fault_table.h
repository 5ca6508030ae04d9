// The cooperative faults in force. The launcher writes them to a file that every node maps, so a
// fault reaches all nodes at once and an idle node does no work for it. The file also holds the
// current port of each tracker.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "tools/cluster/fault.h"

namespace kvhandoff::cluster {

struct FaultRule {
  FaultAction action = FaultAction::kPartition;
  NodeRange target;
  /// An empty range means everything outside `target`, HTTP clients included.
  NodeRange peer;
  std::uint64_t bytes_per_second = 0;
  double slowdown = 1;
};

struct FaultSnapshot {
  std::uint64_t generation = 0;
  std::vector<FaultRule> rules;
};

/// One thread writes. Any thread of any process may read.
class FaultTable {
 public:
  static constexpr std::size_t kMaxRuleCount = 1024;

  /// Replaces `path` with an empty table, for writing. Throws std::system_error.
  static FaultTable create_file(const std::filesystem::path& path);
  /// For reading only. Throws std::exception if `path` is not a fault table.
  static FaultTable open_file(const std::filesystem::path& path);

  /// Call it before the node starts. All nodes are on one machine, so a port identifies its node.
  void set_port_owner(std::uint16_t port, std::uint32_t node_index);
  [[nodiscard]] std::optional<std::uint32_t> find_port_owner(std::uint16_t port) const;

  /// The port at which a tracker first started serves as its name, because the tracker list of a
  /// running node cannot change. This sets the port that `name_port` resolves to.
  void set_port_alias(std::uint16_t name_port, std::uint16_t current_port);
  /// Empty if `name_port` names no tracker.
  [[nodiscard]] std::optional<std::uint16_t> find_port_alias(std::uint16_t name_port) const;

  /// Throws std::invalid_argument if there are more than kMaxRuleCount.
  void write_rules(std::span<const FaultRule> rules);
  /// Costs one atomic load if nothing changed. It never waits: while a write is in progress,
  /// `snapshot` keeps its old content.
  void refresh_snapshot(FaultSnapshot& snapshot) const;

 private:
  struct Layout;
  FaultTable(int descriptor, int protection);

  std::shared_ptr<Layout> layout_;
};

}  // namespace kvhandoff::cluster
