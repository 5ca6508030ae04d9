// Names for nodes and for groups of nodes, as docs/cli.md lists them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "tools/cluster/settings.h"

namespace kvhandoff::cluster {

struct Target {
  enum class Kind { kAll, kHost, kPod, kSupervisor, kRank, kDecode, kGateway, kTracker };

  Kind kind = Kind::kAll;
  /// The pod's index for `kSupervisor` and `kRank`.
  std::uint32_t index = 0;
  std::uint32_t rank = 0;

  /// Parses "all", "host/1", "pod/3", "pod/3/supervisor", "pod/3/rank/5", "decode/7", "gateway/0"
  /// or "tracker/2". Throws std::invalid_argument on any other text.
  static Target parse(std::string_view text);
  [[nodiscard]] std::string to_string() const;
  /// The whole pod for a rank or a supervisor, and otherwise the target itself.
  [[nodiscard]] Target widen_to_pod() const;
  bool operator==(const Target&) const = default;
};

/// Indices [begin, end) into the result of `list_nodes`.
struct NodeRange {
  std::uint32_t begin = 0;
  std::uint32_t end = 0;

  [[nodiscard]] bool contains(std::uint32_t node_index) const {
    return begin <= node_index && node_index < end;
  }
  [[nodiscard]] bool overlaps(const NodeRange& other) const {
    return begin < other.end && other.begin < end;
  }
  bool operator==(const NodeRange&) const = default;
};

/// One entry for each process: trackers, pods (the supervisor, then its ranks), decode workers and
/// gateways. In this order every target is a contiguous range.
[[nodiscard]] std::vector<Target> list_nodes(const Settings& settings);

/// Throws std::invalid_argument if the topology has no such target.
[[nodiscard]] NodeRange get_node_range(const Settings& settings, const Target& target);

/// The indices of the pods that have a process in `target`.
[[nodiscard]] std::vector<std::uint32_t> get_pod_indices(const Settings& settings,
                                                         const Target& target);

/// Such as {"host/1", "pod/3"}.
[[nodiscard]] FailureDomain get_pod_domain(const Settings& settings, std::uint32_t pod_index);

}  // namespace kvhandoff::cluster
