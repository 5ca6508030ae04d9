#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "kvhandoff/runtime.h"
#include "simulation/world/node.h"
#include "simulation/world/random.h"
#include "simulation/world/scheduler.h"

namespace kvhandoff::simulation {

/// The CPU time that I/O costs the calling process. By default it is free.
struct CpuCosts {
  Duration read_time{};
  Duration write_time{};
  /// Encoding or decoding, on top of the system call.
  Duration time_per_byte{};

  [[nodiscard]] Duration get_read_time(std::size_t byte_count) const {
    return read_time + time_per_byte * byte_count;
  }
  [[nodiscard]] Duration get_write_time(std::size_t byte_count) const {
    return write_time + time_per_byte * byte_count;
  }
};

struct NetworkOptions {
  /// Bounds of the one-way delay.
  Duration min_delay = std::chrono::microseconds(100);
  Duration max_delay = std::chrono::microseconds(100);
  /// The share of writes that are lost and so arrive `retransmission_delay` later. It is also the
  /// longest that a connection takes to notice that a fault has ended.
  double loss_probability = 0;
  Duration retransmission_delay{};
  /// The share of writes and of deliveries that are cut short at a random byte.
  double split_probability = 0;
  /// How many bytes one direction of a connection holds before writes would block.
  std::size_t control_buffer_bytes = std::size_t{256} << 10;
  std::size_t data_buffer_bytes = std::size_t{256} << 10;
  /// Whether data connections read borrowed payload by address, as RDMA does.
  bool is_one_sided = false;
  CpuCosts cpu_costs;
  /// Posted tasks and timers run late by up to this much, as if other threads or tasks came first.
  Duration max_task_delay{};
};

/// Routes connections between nodes, and applies the faults of the network.
class Network {
 public:
  Network(Scheduler& scheduler, Random& random, const NetworkOptions& options)
      : scheduler_(scheduler), random_(random), options_(options) {}

  /// Returns the node called `name`, which is created on first use.
  Node& get_node(const std::string& name);
  /// Holds what `sender` sends to `receiver`. A null `receiver` or `sender` means every other node.
  /// Calls nest: each needs its own `unblock_link`.
  void block_link(const Node* sender, const Node* receiver);
  void unblock_link(const Node* sender, const Node* receiver);
  void set_data_conditions(Node& node, const DataConditions& conditions);
  void set_link_conditions(Node& node, const LinkConditions& conditions);
  /// Lookups of `name` return `host` from now on.
  void set_dns_record(const std::string& name, const std::string& host) {
    dns_records_[name] = host;
  }
  void set_power(Node& node, bool has_power);
  /// Resets each `traffic` connection of `node` with `probability`.
  void reset_connections(const Node& node, Traffic traffic, double probability = 1);
  /// Each present `traffic` connection of `node` loses its next write in each direction.
  void lose_next_writes(const Node& node, Traffic traffic);
  /// Closes every connection and listener of the process on `node`.
  void abort_process(const Node& node);
  /// One message for each time that borrowed memory changed while its receiver could read it.
  [[nodiscard]] const std::vector<std::string>& get_reuse_violations() const {
    return reuse_violations_;
  }

  // The rest is for processes, connections and pipes.
  [[nodiscard]] const NetworkOptions& get_options() const { return options_; }
  [[nodiscard]] Scheduler& get_scheduler() const { return scheduler_; }
  [[nodiscard]] Random& get_random() const { return random_; }
  std::unique_ptr<Listener> create_listener(Node& node, Executor& executor, Address address,
                                            AcceptHandler on_accept);
  /// The node that last listened on `address`, or one that refuses every connection.
  Node& find_node(const Address& address);
  /// The thread that listens on `address`, or null.
  [[nodiscard]] Executor* find_listener(const Address& address) const;
  void queue_accept(const Address& address, std::unique_ptr<Stream> stream);
  /// Null if `name` has no record, as is the case for an IP address.
  [[nodiscard]] const std::string* find_dns_record(const std::string& name) const;
  [[nodiscard]] bool can_deliver(const Node& sender, const Node& receiver, Traffic traffic) const;
  std::uint64_t allocate_connection_id() { return next_connection_id_++; }
  /// The one-way delay of a write, including its retransmissions.
  Duration draw_delay(Node& sender, Node& receiver);
  Duration draw_recovery_delay();
  std::size_t draw_segment_size(std::size_t max_size);
  void report_reuse(std::string message) { reuse_violations_.push_back(std::move(message)); }

 private:
  class VirtualListener;
  struct Port {
    Node* node = nullptr;
    VirtualListener* listener = nullptr;
  };
  using Link = std::pair<const Node*, const Node*>;

  static void retry_deliveries(const Node& node);

  Scheduler& scheduler_;
  Random& random_;
  const NetworkOptions options_;
  std::map<std::string, Node> nodes_;
  std::map<Address, Port> ports_;
  std::map<std::string, std::string> dns_records_;
  std::vector<Link> blocked_links_;
  std::uint16_t next_ephemeral_port_ = 40'000;
  std::uint64_t next_connection_id_ = 0;
  std::vector<std::string> reuse_violations_;
};

}  // namespace kvhandoff::simulation
