#pragma once

#include <deque>
#include <vector>

#include "kvhandoff/runtime.h"
#include "simulation/world/node.h"
#include "simulation/world/scheduler.h"

namespace kvhandoff::simulation {

class Network;

/// One direction of a connection: a bounded, ordered byte queue with a delivery delay.
class Pipe {
 public:
  /// `on_arrival` runs when bytes or the end of the stream reach `receiver`.
  /// `is_port_blocked` says whether a firewall holds the connection's traffic at present.
  Pipe(Network& network, Node& sender, Node& receiver, Traffic traffic, Task on_arrival,
       std::function<bool()> is_port_blocked);
  ~Pipe();

  [[nodiscard]] bool is_readable() const {
    return has_ended_ || (!is_discarded_ && read_offset_ < arrived_offset_);
  }
  [[nodiscard]] bool has_space() const { return write_offset_ - read_offset_ < capacity_; }
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  /// Whether the end of the stream has reached the receiver.
  [[nodiscard]] bool has_ended() const { return has_ended_; }
  /// Each write is one packet.
  [[nodiscard]] PacketCounts get_packet_counts() const {
    return {arrival_count_, loss_count_, arrivals_.empty()};
  }

  [[nodiscard]] UnreadInput get_unread_input(TimePoint now) const {
    return {is_discarded_ ? 0 : arrived_offset_ - read_offset_, now - last_arrival_time_};
  }

  /// Returns how many bytes it accepted.
  std::size_t write_bytes(std::span<const ConstBytes> buffers, WriteMode mode, TimePoint send_time);
  std::size_t read_bytes(std::span<const MutableBytes> buffers);
  /// Sends the end of the stream after the bytes already written.
  void finish_stream(TimePoint send_time);
  /// The receiver will never read again.
  void discard_bytes();
  /// The next write arrives only with its retransmission.
  void lose_next_write() { loses_next_write_ = true; }
  /// Resumes delivery if a fault had blocked it.
  void retry_delivery();
  /// The unread bytes that were borrowed from `pages` keep their present contents.
  void detach_pages(ConstBytes pages);
  /// The same for all borrowed bytes, because the sender's memory is about to be unmapped.
  void detach_all_pages();

 private:
  struct Arrival {
    TimePoint time;
    std::uint64_t end_offset = 0;
    std::size_t write_bytes = 0;
    bool was_lost = false;
  };
  /// Unread payload. `buffer_` has what the memory held when it was written.
  struct Payload {
    std::uint64_t offset = 0;
    std::size_t size = 0;
    /// Null unless the receiver will read the sender's memory.
    const std::byte* borrowed_address = nullptr;
  };

  void append_bytes(ConstBytes bytes, WriteMode mode);
  void queue_arrival(TimePoint send_time, std::size_t write_bytes = 0);
  [[nodiscard]] bool exceeds_mtu(const Arrival& arrival) const;
  void schedule_delivery(TimePoint time);
  void deliver_bytes();
  /// Returns how many of `due_bytes` arrive now, and sets `next_time` if some stay behind.
  std::size_t limit_delivery(std::size_t due_bytes, TimePoint& next_time);
  void read_borrowed_bytes(const Payload& payload);
  void consume_payloads(std::uint64_t end_offset);
  std::byte* get_buffer_address(std::uint64_t offset);

  Network& network_;
  Node& sender_;
  Node& receiver_;
  const Traffic traffic_;
  const std::size_t capacity_;
  const Task on_arrival_;
  const std::function<bool()> is_port_blocked_;
  VirtualTimer delivery_timer_;

  // Offsets count from the start of the stream: buffer <= read <= arrived <= write.
  std::vector<std::byte> buffer_;
  std::uint64_t buffer_offset_ = 0;
  std::uint64_t read_offset_ = 0;
  std::uint64_t arrived_offset_ = 0;
  std::uint64_t write_offset_ = 0;
  TimePoint last_arrival_time_;
  std::deque<Arrival> arrivals_;
  std::deque<Payload> payloads_;
  std::uint32_t arrival_count_ = 0;
  std::uint32_t loss_count_ = 0;
  bool loses_next_write_ = false;
  bool is_throttled_ = false;
  bool is_finished_ = false;
  bool has_ended_ = false;
  bool is_discarded_ = false;
};

}  // namespace kvhandoff::simulation
