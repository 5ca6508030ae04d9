#include "simulation/world/connection.h"

#include <utility>

#include "simulation/world/network.h"

namespace kvhandoff::simulation {
namespace {

/// Linux's initial retransmission timeout.
constexpr Duration kHandshakeRetryInterval = std::chrono::seconds(1);

/// Passes the first `byte_count` bytes of `buffers` to `observe`, unless `observer` is null.
template <typename Buffer>
void report_bytes(StreamObserver* observer, void (StreamObserver::*observe)(ConstBytes),
                  std::span<const Buffer> buffers, std::size_t byte_count) {
  if (observer == nullptr) return;
  for (const ConstBytes buffer : buffers) {
    const ConstBytes part = buffer.first(std::min(buffer.size(), byte_count));
    (observer->*observe)(part);
    byte_count -= part.size();
  }
}

}  // namespace

class Connection::SideStream final : public Stream {
 public:
  SideStream(std::shared_ptr<Connection> connection, Side side)
      : connection_(std::move(connection)), side_(side) {}
  ~SideStream() override {
    connection_->close_side(side_);
    End& end = connection_->ends_.at(side_);
    end.read_timer.reset();
    end.write_timer.reset();
    end.on_readable = end.on_writable = nullptr;
  }

  IoResult read_some(std::span<const MutableBytes> buffers) override {
    return connection_->read_bytes(side_, buffers);
  }
  IoResult write_some(std::span<const ConstBytes> buffers, WriteMode mode) override {
    return connection_->write_bytes(side_, buffers, mode);
  }
  void wait_readable(Task task) override {
    connection_->ends_.at(side_).on_readable = std::move(task);
    connection_->wake_side(side_);
  }
  void wait_writable(Task task) override {
    connection_->ends_.at(side_).on_writable = std::move(task);
    connection_->wake_side(side_);
  }
  [[nodiscard]] std::optional<PacketCounts> get_packet_counts() override {
    return connection_->get_outbound(side_).get_packet_counts();
  }
  [[nodiscard]] UnreadInput get_unread_input() override {
    return connection_->get_inbound(side_).get_unread_input(
        connection_->ends_.at(side_).executor->get_time());
  }
  [[nodiscard]] bool is_one_sided() const override {
    return connection_->traffic_ == Traffic::kData &&
           connection_->network_.get_options().is_one_sided;
  }

 private:
  const std::shared_ptr<Connection> connection_;
  const Side side_;
};

std::unique_ptr<Stream> Connection::open_stream(Network& network, Node& client, Executor& executor,
                                                const Address& address, Traffic traffic,
                                                Duration start_delay,
                                                std::unique_ptr<StreamObserver> observer) {
  const auto connection = std::make_shared<Connection>(network, client, address, traffic);
  connection->ends_[kClient].observer = std::move(observer);
  auto stream = connection->open_side(kClient, executor);
  if (executor.is_stopped()) {
    connection->ends_[kClient].is_open = false;
  } else {
    connection->handshake_timer_.start(start_delay + connection->draw_delay(),
                                       [self = connection.get()] { self->attempt_handshake(); });
  }
  return stream;
}

Connection::Connection(Network& network, Node& client, const Address& address, Traffic traffic)
    : network_(network),
      id_(network.allocate_connection_id()),
      address_(address),
      traffic_(traffic),
      handshake_timer_(network.get_scheduler()) {
  ends_[kClient].node = &client;
  ends_[kServer].node = &network.find_node(address);
  for (const Side side : {kClient, kServer}) {
    const Side receiver = get_other_side(side);
    End& end = ends_.at(side);
    end.outbound = std::make_unique<Pipe>(
        network, *end.node, *ends_.at(receiver).node, traffic,
        [this, receiver] { handle_arrival(receiver); }, [this] { return is_port_blocked(); });
    end.node->connections.emplace(id_, this);
  }
}

Connection::~Connection() {
  for (const End& end : ends_) end.node->connections.erase(id_);
}

std::unique_ptr<Stream> Connection::open_side(Side side, Executor& executor) {
  End& end = ends_.at(side);
  end.executor = &executor;
  end.is_open = true;
  end.read_timer = std::make_unique<VirtualTimer>(network_.get_scheduler(), &executor);
  end.write_timer = std::make_unique<VirtualTimer>(network_.get_scheduler(), &executor);
  return std::make_unique<SideStream>(shared_from_this(), side);
}

void Connection::close_side(Side side) {
  End& end = ends_.at(side);
  if (!std::exchange(end.is_open, false)) return;
  if (side == kClient) handshake_timer_.cancel();
  get_inbound(side).discard_bytes();
  if (end.node->has_power) end.outbound->finish_stream(end.executor->get_time());
}

void Connection::attempt_handshake() {
  const Node& client = *ends_[kClient].node;
  const Node& server = *ends_[kServer].node;
  if (!network_.can_deliver(client, server, Traffic::kControl) ||
      !network_.can_deliver(server, client, Traffic::kControl) || is_port_blocked()) {
    handshake_timer_.start(kHandshakeRetryInterval, [this] { attempt_handshake(); });
    return;
  }
  // The kernel accepts the connection even if the listening process is paused.
  Executor* const executor = network_.find_listener(address_);
  // An address that was unbound at the connect gave this connection no server node. If it were
  // accepted, it would escape every fault of the node that has bound the address since.
  if (executor == nullptr || &network_.find_node(address_) != &server) {
    get_outbound(kServer).finish_stream(network_.get_scheduler().get_time());
    return;
  }
  network_.queue_accept(address_, open_side(kServer, *executor));
  handshake_timer_.start(draw_delay(), [this] {
    is_established_ = true;
    wake_side(kClient);
  });
}

bool Connection::is_port_blocked() const {
  const std::uint16_t blocked_port = ends_[kServer].node->link_conditions.blocked_port;
  return is_lost_ || (blocked_port != 0 && blocked_port == address_.port);
}

bool Connection::is_open_at(const Node& node) const {
  return (ends_[kClient].node == &node && ends_[kClient].is_open) ||
         (ends_[kServer].node == &node && ends_[kServer].is_open);
}

void Connection::reset_connection() {
  handshake_timer_.cancel();
  for (const End& end : ends_) {
    end.outbound->discard_bytes();
    end.outbound->finish_stream(network_.get_scheduler().get_time());
  }
}

void Connection::abort_process(const Node& node) {
  for (const Side side : {kClient, kServer}) {
    if (ends_.at(side).node != &node) continue;
    get_outbound(side).detach_all_pages();
    close_side(side);
  }
}

void Connection::retry_delivery() {
  for (const End& end : ends_) end.outbound->retry_delivery();
}

void Connection::lose_next_writes() {
  for (const End& end : ends_) end.outbound->lose_next_write();
}

void Connection::handle_arrival(Side side) {
  // A node that lost power and came back answers segments of its old connections with a reset.
  if (!ends_.at(side).is_open)
    get_outbound(side).finish_stream(network_.get_scheduler().get_time());
  wake_side(side);
}

bool Connection::is_write_broken(Side side) const {
  return get_inbound(side).has_ended() || get_outbound(side).is_finished();
}

void Connection::wake_side(Side side) {
  End& end = ends_.at(side);
  if (!end.is_open) return;
  if (end.on_readable && get_inbound(side).is_readable()) {
    end.read_timer->start({}, std::exchange(end.on_readable, nullptr));
  }
  const bool has_space = (is_established_ || side == kServer) && end.outbound->has_space();
  if (end.on_writable && (has_space || is_write_broken(side))) {
    end.write_timer->start({}, std::exchange(end.on_writable, nullptr));
  }
}

IoResult Connection::read_bytes(Side side, std::span<const MutableBytes> buffers) {
  const End& end = ends_.at(side);
  if (!end.is_open) return {};
  Pipe& inbound = get_inbound(side);
  const std::size_t byte_count = inbound.read_bytes(buffers);
  report_bytes(end.observer.get(), &StreamObserver::observe_read, buffers, byte_count);
  end.charge_cpu_time(network_.get_options().cpu_costs.get_read_time(byte_count));
  if (byte_count > 0) {
    wake_side(get_other_side(side));
  } else if (inbound.has_ended()) {
    return {.error = std::make_error_code(is_established_ || side == kServer
                                              ? std::errc::connection_reset
                                              : std::errc::connection_refused)};
  }
  return {.byte_count = byte_count};
}

IoResult Connection::write_bytes(Side side, std::span<const ConstBytes> buffers, WriteMode mode) {
  const End& end = ends_.at(side);
  if (!end.is_open) return {};
  if (is_write_broken(side)) return {.error = std::make_error_code(std::errc::broken_pipe)};
  if (side == kClient && !is_established_) return {};
  const std::size_t byte_count = end.outbound->write_bytes(buffers, mode, end.executor->get_time());
  report_bytes(end.observer.get(), &StreamObserver::observe_write, buffers, byte_count);
  end.charge_cpu_time(network_.get_options().cpu_costs.get_write_time(byte_count));
  return {.byte_count = byte_count};
}

}  // namespace kvhandoff::simulation
