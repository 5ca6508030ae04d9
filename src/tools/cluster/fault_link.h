// The implementation of the fault runtime's streams. All of it runs on the runtime's thread.
// journal/fault-injection.md explains the design.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "kvhandoff/runtime.h"
#include "tools/cluster/fault_table.h"

namespace kvhandoff::cluster {

/// What the active rules do to one connection.
struct LinkEffects {
  bool is_held = false;
  bool is_corrupted = false;
  bool drops_large_packets = false;
  /// A connection to a tracker cannot be opened, because the lookup of its name does not return.
  bool is_lookup_held = false;
  /// 0 if writes are not throttled.
  std::uint64_t bytes_per_second = 0;
};

class FaultLink;

/// Evaluates the rules for one runtime, and resumes the links that they block. Its timer runs only
/// while a link is blocked.
class FaultScheduler {
 public:
  FaultScheduler(Runtime& runtime, FaultTable table, std::uint32_t node_index);

  [[nodiscard]] Runtime& get_runtime() const { return runtime_; }
  [[nodiscard]] const FaultTable& get_table() const { return table_; }
  /// `peer_index` is known only to the connecting side.
  [[nodiscard]] LinkEffects get_effects(Traffic traffic, std::optional<std::uint32_t> peer_index);
  /// Calls `link->resume` on the next poll.
  void add_blocked_link(std::weak_ptr<FaultLink> link);
  /// Keeps `link`, and so its connection, until no fault holds it.
  void defer_close(std::shared_ptr<FaultLink> link);

 private:
  void schedule_poll();
  void poll_links();
  void distribute_allowance(std::vector<std::shared_ptr<FaultLink>>& links);

  Runtime& runtime_;
  FaultTable table_;
  std::uint32_t node_index_;
  FaultSnapshot snapshot_;
  std::vector<std::weak_ptr<FaultLink>> blocked_links_;
  std::deque<std::shared_ptr<FaultLink>> closing_links_;
  std::unique_ptr<Timer> poll_timer_;
  bool is_poll_scheduled_ = false;
  TimePoint last_poll_time_{};
  /// Throttled bytes that have accrued but are not granted to a link yet.
  double unallocated_bytes_ = 0;
};

/// One connection. Its public I/O functions have the contracts of `Stream`.
class FaultLink : public std::enable_shared_from_this<FaultLink> {
 public:
  /// Connects to `address` as soon as no fault holds the link.
  FaultLink(FaultScheduler& scheduler, Traffic traffic, const Address& address);
  FaultLink(FaultScheduler& scheduler, Traffic traffic, std::unique_ptr<Stream> accepted_stream);

  IoResult read_some(std::span<const MutableBytes> buffers);
  IoResult write_some(std::span<const ConstBytes> buffers, WriteMode mode);
  void wait_readable(Task task) { start_wait(read_wait_, std::move(task)); }
  void wait_writable(Task task) { start_wait(write_wait_, std::move(task)); }
  void set_read_watermark(std::size_t byte_count) {
    if (inner_) inner_->set_read_watermark(byte_count);
  }
  void reserve_receive_buffer(std::size_t byte_count) {
    if (inner_) inner_->reserve_receive_buffer(byte_count);
  }
  void expect_frequent_reads() {
    if (inner_) inner_->expect_frequent_reads();
  }
  [[nodiscard]] int release_socket() { return inner_->release_socket(); }
  [[nodiscard]] std::optional<PacketCounts> get_packet_counts() const {
    return inner_ ? inner_->get_packet_counts() : std::nullopt;
  }
  /// Bytes that a fault has held count as arriving when they are read.
  [[nodiscard]] UnreadInput get_unread_input() const {
    return inner_ && !read_wait_.is_blocked_by_fault ? inner_->get_unread_input() : UnreadInput{};
  }
  [[nodiscard]] bool is_one_sided() const { return inner_ && inner_->is_one_sided(); }
  /// A held link needs no interception: without its announcements, the RDMA link stops too.
  [[nodiscard]] bool intercepts_payload() const {
    const LinkEffects effects = get_effects();
    return effects.is_corrupted || effects.drops_large_packets || effects.bytes_per_second != 0;
  }
  /// Drops the pending tasks. The connection ends with the last reference to the link.
  void close();

  [[nodiscard]] LinkEffects get_effects() const;
  /// Whether only the throttle keeps a pending write from proceeding.
  [[nodiscard]] bool needs_allowance() const;
  void grant_allowance(std::size_t byte_count) { allowance_bytes_ += byte_count; }
  /// Runs the tasks that no fault blocks any more, and asks for another poll if one still does.
  void resume();

 private:
  struct Wait {
    Task task;
    /// A fault, not the inner stream, blocked the last attempt. The inner stream may be ready and
    /// report no further change, so the scheduler has to run `task`.
    bool is_blocked_by_fault = false;
  };

  /// Also opens a connection that a fault had delayed.
  LinkEffects prepare_io();
  [[nodiscard]] bool is_blocked(const Wait& wait, const LinkEffects& effects) const;
  void start_wait(Wait& wait, Task task);
  void request_poll();
  IoResult write_altered(std::span<const ConstBytes> buffers, WriteMode mode,
                         const LinkEffects& effects);

  FaultScheduler& scheduler_;
  Traffic traffic_;
  Address address_;
  std::optional<std::uint32_t> peer_index_;
  std::unique_ptr<Stream> inner_;
  Wait read_wait_;
  Wait write_wait_;
  std::size_t allowance_bytes_ = 0;
  /// TCP delivers nothing behind a packet that it cannot retransmit, until the fault ends.
  bool has_dropped_packet_ = false;
  bool is_poll_requested_ = false;
};

}  // namespace kvhandoff::cluster
