#pragma once

#include <map>
#include <string>

#include "kvhandoff/types.h"

namespace kvhandoff::simulation {

class Connection;

/// Faults of one node's `Traffic::kData` connections.
struct DataConditions {
  /// Holds bytes in both directions, and delivers them afterwards.
  bool is_frozen = false;
  /// Flips one bit in each payload write.
  bool is_corrupting = false;
  /// Limits what the node sends. 0 means no limit.
  std::uint64_t bytes_per_second = 0;
};

/// Counts writes, each of which carries one message or a batch of them.
struct WriteCounts {
  std::uint64_t sent_count = 0;
  std::uint64_t received_count = 0;
  std::uint64_t sent_bytes = 0;
};

/// A network interface. It outlives the processes that use it, one after the other. Change it
/// through `Network` only.
struct Node {
  std::string name;
  bool has_power = true;
  DataConditions data_conditions;
  /// When a throttled node may send its next bytes.
  TimePoint next_send_time;
  /// The connections with an end here, in the order of their creation.
  std::map<std::uint64_t, Connection*> connections;
  WriteCounts control_writes;
  /// When a process on this node last read payload from each other node.
  std::map<const Node*, TimePoint> last_payload_times;
};

}  // namespace kvhandoff::simulation
