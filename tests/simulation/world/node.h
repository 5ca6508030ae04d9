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

/// Faults of all connections of one node, in both directions.
struct LinkConditions {
  /// Limits what the node sends. 0 means no limit.
  std::uint64_t bytes_per_second = 0;
  /// The share of writes and retransmissions that are lost. Each loss doubles the delay.
  double loss_probability = 0;
  /// An MTU black hole: a larger write, and all that follows it, is held. 0 means no limit.
  std::size_t max_write_bytes = 0;
  /// Holds the traffic of the connections that the node accepts on this port. 0 means none.
  std::uint16_t blocked_port = 0;
  /// All that the node sends passes one unbounded FIFO queue at this rate. 0 means no queue.
  std::uint64_t queue_bytes_per_second = 0;
  /// Bounds of a further delay of each write of the node.
  Duration min_send_delay{};
  Duration max_send_delay{};
};

/// Faults of a node's name lookups, compute device and API server. They apply to later work.
struct HostConditions {
  Duration lookup_delay{};
  /// A lookup fails after `lookup_delay`.
  bool fails_lookups = false;
  /// The `CpuCosts` of its processes are this many times as high.
  double cpu_slowdown = 1;
  /// Compute takes this many times as long.
  int compute_slowdown = 1;
  /// Each kernel takes at least this long, even one without a stated cost.
  Duration min_kernel_time{};
  /// No kernel ends, while the event loop keeps running.
  bool is_compute_hung = false;
  /// The next kernel takes this much longer, and resets the value.
  Duration compile_time{};
  /// The API server passes each request to the engine after this time.
  Duration tokenizer_delay{};
  /// If not 0, the API server answers each completion request with this status.
  unsigned api_status = 0;
};

/// Counts writes, each of which carries one message or a batch of them.
struct WriteCounts {
  std::uint64_t sent_count = 0;
  std::uint64_t received_count = 0;
  std::uint64_t sent_bytes = 0;
};

/// A network interface. It outlives the processes that use it, one after the other. Change it
/// through `Network` only, except for `host_conditions`.
struct Node {
  std::string name;
  bool has_power = true;
  DataConditions data_conditions;
  LinkConditions link_conditions;
  HostConditions host_conditions;
  /// When a throttled node may send its next bytes, under each of its two limits.
  TimePoint next_data_send_time;
  TimePoint next_send_time;
  /// When the queue of `LinkConditions::queue_bytes_per_second` will be empty.
  TimePoint queue_end_time;
  /// The connections with an end here, in the order of their creation.
  std::map<std::uint64_t, Connection*> connections;
  WriteCounts control_writes;
  /// When a process on this node last read payload from each other node.
  std::map<const Node*, TimePoint> last_payload_times;
  /// When the last retransmission between this node and each other node arrived or will arrive.
  std::map<const Node*, TimePoint> retransmission_times;
};

}  // namespace kvhandoff::simulation
