#pragma once

#include <array>
#include <memory>

#include "simulation/world/network.h"
#include "simulation/world/pipe.h"

namespace kvhandoff::simulation {

/// Sees the bytes that a client writes to and reads from one connection.
class StreamObserver {
 public:
  virtual ~StreamObserver() = default;
  virtual void observe_write(ConstBytes bytes) = 0;
  virtual void observe_read(ConstBytes bytes) = 0;
};

/// A TCP-like connection. Its two streams own it.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  enum Side { kClient, kServer };

  /// Starts to connect to `address` after `start_delay`, and returns the client's stream.
  /// `observer` may be null.
  static std::unique_ptr<Stream> open_stream(Network& network, Node& client, Executor& executor,
                                             const Address& address, Traffic traffic,
                                             Duration start_delay,
                                             std::unique_ptr<StreamObserver> observer);

  Connection(Network& network, Node& client, const Address& address, Traffic traffic);
  ~Connection();

  [[nodiscard]] Traffic get_traffic() const { return traffic_; }
  [[nodiscard]] bool is_open_at(const Node& node) const;
  /// Both ends lose their unread bytes and see an error.
  void reset_connection();
  /// The process on `node` is gone. Its peer learns of it only if `node` still has power.
  void abort_process(const Node& node);
  void retry_delivery();
  /// If its server has `port`, it delivers nothing from now on, as after the loss of a NAT entry.
  void lose_flow(std::uint16_t port) { is_lost_ |= address_.port == port; }
  /// Ends `lose_flow`.
  void restore_flow() {
    is_lost_ = false;
    retry_delivery();
  }
  /// In each direction.
  void lose_next_writes();

 private:
  class SideStream;
  struct End {
    void charge_cpu_time(Duration time) const {
      executor->charge_cpu_time(
          std::chrono::round<Duration>(time * node->host_conditions.cpu_slowdown));
    }

    Node* node = nullptr;
    Executor* executor = nullptr;
    bool is_open = false;
    Task on_readable;
    Task on_writable;
    std::unique_ptr<VirtualTimer> read_timer;
    std::unique_ptr<VirtualTimer> write_timer;
    std::unique_ptr<Pipe> outbound;
    std::unique_ptr<StreamObserver> observer;
  };

  static Side get_other_side(Side side) { return side == kClient ? kServer : kClient; }
  [[nodiscard]] Pipe& get_outbound(Side side) const { return *ends_.at(side).outbound; }
  [[nodiscard]] Pipe& get_inbound(Side side) const { return get_outbound(get_other_side(side)); }
  [[nodiscard]] bool is_port_blocked() const;
  Duration draw_delay() { return network_.draw_delay(*ends_[kClient].node, *ends_[kServer].node); }
  [[nodiscard]] bool is_write_broken(Side side) const;
  std::unique_ptr<Stream> open_side(Side side, Executor& executor);
  void close_side(Side side);
  void attempt_handshake();
  void handle_arrival(Side side);
  void wake_side(Side side);
  IoResult read_bytes(Side side, std::span<const MutableBytes> buffers);
  IoResult write_bytes(Side side, std::span<const ConstBytes> buffers, WriteMode mode);

  Network& network_;
  const std::uint64_t id_;
  const Address address_;
  const Traffic traffic_;
  std::array<End, 2> ends_;
  VirtualTimer handshake_timer_;
  bool is_established_ = false;
  bool is_lost_ = false;
};

}  // namespace kvhandoff::simulation
