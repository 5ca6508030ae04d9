#include "library/transport/tcp_transport.h"

#include <poll.h>
#include <sys/socket.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <optional>
#include <vector>

#include "library/transport/read_watermark.h"
#include "library/transport/socket_buffers.h"
#include "library/transport/task_slot.h"

namespace kvhandoff::transport {
namespace {

namespace asio = boost::asio;
using Endpoint = asio::ip::tcp::endpoint;
using Resolver = asio::ip::tcp::resolver;
// Asio opens and accepts sockets without SOCK_CLOEXEC, so it only watches descriptors here.
using Descriptor = asio::posix::stream_descriptor;

/// The kernel lowers it to net.core.somaxconn.
constexpr int kListenBacklog = 65535;
constexpr int kMaxAcceptsPerTurn = 64;
constexpr auto kAcceptRetryDelay = std::chrono::milliseconds(20);
/// The kernel repeats a lost SYN only after 1 s, long past the silence timeout. So a connect starts
/// over after this delay, which doubles each time until the kernel is the faster one.
constexpr auto kFirstConnectRestartDelay = std::chrono::milliseconds(80);
constexpr auto kKernelSynTimeout = std::chrono::seconds(1);

/// Moves `socket` into `descriptor`, which registers it with the reactor.
std::error_code register_socket(Descriptor& descriptor, FileDescriptor socket) {
  boost::system::error_code error;
  descriptor.assign(socket.get(), error);
  if (!error) socket.release();
  return error;
}

class TcpStream final : public Stream {
 public:
  TcpStream(TcpContext& context, FileDescriptor accepted_socket)
      : context_(context),
        socket_(context.io_context),
        error_(register_socket(socket_, std::move(accepted_socket))) {}

  TcpStream(TcpContext& context, const Address& address)
      : context_(context),
        socket_(context.io_context),
        attempt_(std::make_unique<Attempt>(context.io_context)) {
    boost::system::error_code parse_error;
    const asio::ip::address ip_address = asio::ip::make_address(address.host, parse_error);
    if (parse_error) {
      resolve_host(address);
      return;
    }
    attempt_->endpoints.emplace_back(ip_address, address.port);
    connect_next_endpoint({});
  }

  IoResult read_some(std::span<const MutableBytes> buffers) override {
    if (!is_connected()) return {.error = error_};
    return receive_bytes(socket_.native_handle(), buffers);
  }

  IoResult write_some(std::span<const ConstBytes> buffers, WriteMode mode) override {
    if (!is_connected()) return {.error = error_};
    if (mode == WriteMode::kBorrowPayload) {
      return context_.zero_copy_sender.send(socket_.native_handle(), buffers);
    }
    return send_bytes(socket_.native_handle(), buffers, mode == WriteMode::kMessageBeforePayload);
  }

  void wait_readable(Task task) override {
    on_readable_.set(std::move(task));
    start_wait(on_readable_, Descriptor::wait_read);
  }

  void wait_writable(Task task) override {
    on_writable_.set(std::move(task));
    start_wait(on_writable_, Descriptor::wait_write);
  }

  void set_read_watermark(std::size_t byte_count) override {
    if (!read_watermark_ && byte_count > 1 && is_connected()) {
      read_watermark_ =
          std::make_unique<ReadWatermark>(context_.io_context, socket_.native_handle());
    }
    if (read_watermark_) read_watermark_->set_byte_count(byte_count);
  }

  void reserve_receive_buffer(std::size_t byte_count) override {
    if (is_connected()) grow_receive_buffer(socket_.native_handle(), byte_count);
  }

  [[nodiscard]] bool is_one_sided() const override { return false; }

 private:
  /// Exists until the connection is established or has failed.
  struct Attempt {
    explicit Attempt(asio::io_context& io_context) : restart_timer(io_context) {}

    std::optional<Resolver> resolver;
    std::vector<Endpoint> endpoints;
    std::size_t next_endpoint_index = 0;
    asio::steady_timer restart_timer;
    Duration restart_delay = kFirstConnectRestartDelay;
    TaskSlot on_step;
  };

  [[nodiscard]] bool is_connected() const { return !attempt_ && !error_; }

  void start_wait(const TaskSlot& slot, Descriptor::wait_type wait_type) {
    if (attempt_ || !slot.is_pending()) return;
    if (error_) {
      asio::post(context_.io_context, slot.make_handler());
    } else {
      socket_.async_wait(wait_type, slot.make_handler());
    }
  }

  void resolve_host(const Address& address) {
    const auto results = std::make_shared<Resolver::results_type>();
    attempt_->on_step.set([this, results] {
      attempt_->endpoints.assign(results->begin(), results->end());
      connect_next_endpoint(std::make_error_code(std::errc::host_unreachable));
    });
    attempt_->resolver.emplace(context_.io_context)
        .async_resolve(address.host, std::to_string(address.port), Resolver::numeric_service,
                       [results, on_step = attempt_->on_step.make_handler()](
                           const boost::system::error_code&, Resolver::results_type resolved) {
                         *results = std::move(resolved);
                         on_step();
                       });
  }

  /// Reports `error` if no endpoint is left.
  void connect_next_endpoint(std::error_code error) {
    while (attempt_->next_endpoint_index < attempt_->endpoints.size()) {
      error = start_connect(attempt_->endpoints[attempt_->next_endpoint_index++]);
      if (error) continue;
      const bool can_restart = attempt_->restart_delay < kKernelSynTimeout;
      attempt_->restart_timer.expires_at(can_restart ? std::chrono::steady_clock::now() +
                                                           attempt_->restart_delay
                                                     : TimePoint::max());
      return wait_connected();
    }
    finish_attempt(error);
  }

  std::error_code start_connect(const Endpoint& endpoint) {
    boost::system::error_code ignored;
    socket_.close(ignored);
    FileDescriptor socket =
        open_tcp_socket(endpoint.protocol().family(), context_.congestion_control);
    if (!socket.is_open()) return get_last_error();
    if (context_.carries_payload && endpoint.address().is_loopback()) {
      pin_receive_buffer(socket.get());
    }
    if (::connect(socket.get(), endpoint.data(), endpoint.size()) != 0 && errno != EINPROGRESS) {
      return get_last_error();
    }
    return register_socket(socket_, std::move(socket));
  }

  void wait_connected() {
    attempt_->on_step.set([this] {
      // Unlike SO_ERROR, a second connect also tells a spurious wake-up from success.
      const Endpoint& endpoint = attempt_->endpoints[attempt_->next_endpoint_index - 1];
      if (::connect(socket_.native_handle(), endpoint.data(), endpoint.size()) == 0 ||
          errno == EISCONN) {
        finish_attempt({});
      } else if (errno != EALREADY) {
        connect_next_endpoint(get_last_error());
      } else if (std::chrono::steady_clock::now() < attempt_->restart_timer.expiry()) {
        wait_connected();
      } else {
        attempt_->restart_delay *= 2;
        --attempt_->next_endpoint_index;
        connect_next_endpoint({});
      }
    });
    attempt_->restart_timer.async_wait(attempt_->on_step.make_handler());
    socket_.async_wait(Descriptor::wait_write, attempt_->on_step.make_handler());
  }

  void finish_attempt(std::error_code error) {
    attempt_.reset();
    error_ = error;
    start_wait(on_readable_, Descriptor::wait_read);
    start_wait(on_writable_, Descriptor::wait_write);
  }

  TcpContext& context_;
  Descriptor socket_;
  std::unique_ptr<Attempt> attempt_;
  /// Why the connection was never established.
  std::error_code error_;
  /// Only connections that receive payload have one.
  std::unique_ptr<ReadWatermark> read_watermark_;
  TaskSlot on_readable_;
  TaskSlot on_writable_;
};

class TcpListener final : public Listener {
 public:
  TcpListener(TcpContext& context, const Address& address, AcceptHandler on_accept)
      : context_(context),
        address_(address),
        socket_(context.io_context),
        retry_timer_(context.io_context),
        on_accept_(std::make_shared<AcceptHandler>(std::move(on_accept))) {
    if (const std::error_code error = bind_socket()) {
      throw std::system_error(error, "cannot listen on " + address.to_string());
    }
    wait_for_connections();
  }

  [[nodiscard]] Address get_address() const override { return address_; }
  [[nodiscard]] bool has_backlog() const override { return has_backlog_; }

 private:
  std::error_code bind_socket() {
    boost::system::error_code error;
    const auto results = Resolver(context_.io_context)
                             .resolve(address_.host, std::to_string(address_.port),
                                      Resolver::numeric_service | Resolver::passive, error);
    if (error) return error;
    Endpoint endpoint = *results.begin();
    auto endpoint_size = static_cast<socklen_t>(endpoint.size());
    // Accepted sockets inherit the options of this one.
    FileDescriptor socket =
        open_tcp_socket(endpoint.protocol().family(), context_.congestion_control);
    if (!socket.is_open() || ::bind(socket.get(), endpoint.data(), endpoint_size) != 0 ||
        ::listen(socket.get(), kListenBacklog) != 0 ||
        ::getsockname(socket.get(), endpoint.data(), &endpoint_size) != 0) {
      return get_last_error();
    }
    address_.port = endpoint.port();
    return register_socket(socket_, std::move(socket));
  }

  void wait_for_connections() {
    on_ready_.set([this] { accept_connections(); });
    socket_.async_wait(Descriptor::wait_read, on_ready_.make_handler());
  }

  void accept_connections() {
    int accept_count = 0;
    for (; accept_count < kMaxAcceptsPerTurn; ++accept_count) {
      FileDescriptor socket(
          ::accept4(socket_.native_handle(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!socket.is_open()) {
        if (errno == EAGAIN || errno == ECONNABORTED) break;
        // After EMFILE or ENOBUFS the socket stays readable, so waiting on it would spin.
        on_ready_.set([this] { accept_connections(); });
        retry_timer_.expires_after(kAcceptRetryDelay);
        retry_timer_.async_wait(on_ready_.make_handler());
        return;
      }
      const std::shared_ptr<AcceptHandler> on_accept = on_accept_;
      (*on_accept)(std::make_unique<TcpStream>(context_, std::move(socket)));
      if (on_accept.use_count() == 1) return;  // The handler destroyed this listener.
    }
    pollfd queue{.fd = socket_.native_handle(), .events = POLLIN};
    has_backlog_ = accept_count == kMaxAcceptsPerTurn && ::poll(&queue, 1, /*timeout=*/0) == 1;
    wait_for_connections();
  }

  TcpContext& context_;
  Address address_;
  Descriptor socket_;
  asio::steady_timer retry_timer_;
  std::shared_ptr<AcceptHandler> on_accept_;
  TaskSlot on_ready_;
  bool has_backlog_ = false;
};

}  // namespace

std::unique_ptr<Stream> connect_tcp(TcpContext& context, const Address& address) {
  return std::make_unique<TcpStream>(context, address);
}

std::unique_ptr<Listener> listen_tcp(TcpContext& context, const Address& address,
                                     AcceptHandler on_accept) {
  return std::make_unique<TcpListener>(context, address, std::move(on_accept));
}

}  // namespace kvhandoff::transport
