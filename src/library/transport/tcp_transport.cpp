#include "library/transport/tcp_transport.h"

#include <sys/socket.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include "library/assertion.h"
#include "library/transport/deferred_pacing.h"
#include "library/transport/packet_counts.h"
#include "library/transport/read_poller.h"
#include "library/transport/read_watermark.h"
#include "library/transport/revocable_sender.h"
#include "library/transport/send_threads.h"
#include "library/transport/socket_buffers.h"
#include "library/transport/task_slot.h"
#include "library/transport/tcp_connector.h"

namespace kvhandoff::transport {
namespace {

namespace asio = boost::asio;
using Endpoint = asio::ip::tcp::endpoint;
using Resolver = asio::ip::tcp::resolver;

/// The kernel lowers it to net.core.somaxconn.
constexpr int kListenBacklog = 65535;
constexpr int kMaxAcceptsPerTurn = 64;
constexpr auto kAcceptRetryDelay = std::chrono::milliseconds(20);

/// Closing a descriptor has no effect on its socket while a forked child has a copy of it.
void shut_down_socket(int socket) {
  if (socket >= 0) ::shutdown(socket, SHUT_RDWR);
}

class TcpStream final : public Stream {
 public:
  TcpStream(TcpContext& context, FileDescriptor accepted_socket, std::string deferred_algorithm)
      : context_(context),
        socket_(context.io_context),
        error_(register_socket(socket_, std::move(accepted_socket))),
        deferred_algorithm_(std::move(deferred_algorithm)) {}

  TcpStream(TcpContext& context, const Address& address)
      : context_(context),
        socket_(context.io_context),
        connector_(std::make_unique<TcpConnector>(
            context, address, std::bind_front(&TcpStream::finish_connect, this))) {}

  ~TcpStream() override {
    finish_threaded_send();
    shut_down_socket(get_socket());
  }

  IoResult read_some(std::span<const MutableBytes> buffers) override {
    if (!is_connected()) return {.error = error_};
    update_congestion_control();
    if (revocable_sender_) revocable_sender_->read_completions();
    const IoResult result = record_error(receive_bytes(get_socket(), buffers));
    return result.error ? IoResult{.error = first_io_error_} : result;
  }

  IoResult write_some(std::span<const ConstBytes> buffers, WriteMode mode) override {
    if (!is_connected()) return {.error = error_};
    const int socket = get_socket();
    if (mode == WriteMode::kMessageBeforePayload) {
      return record_error(send_bytes(socket, buffers, MSG_MORE));
    }
    const SendMethod method = start_send(buffers, mode);
    return finish_send(method, context_.zero_copy_sender.send(socket, buffers, method));
  }

  bool start_write(std::span<const ConstBytes> buffers, WriteMode mode,
                   const std::function<void(IoResult)>& on_done) override {
    if (!is_connected() || context_.send_threads == nullptr ||
        !context_.send_threads->accepts_send(count_bytes(buffers))) {
      return false;
    }
    threaded_send_ =
        std::make_shared<ThreadedSend>(get_socket(), buffers, start_send(buffers, mode),
                                       [this, on_done] { on_done(finish_threaded_send()); });
    context_.send_threads->start_send(threaded_send_);
    return true;
  }

  void wait_readable(Task task) override {
    if (poller_entry_.is_polling()) return poller_entry_.wait_readable(std::move(task));
    on_readable_.set(std::move(task));
    start_wait(on_readable_, Descriptor::wait_read);
  }

  void wait_writable(Task task) override {
    update_congestion_control();
    if (poller_entry_.is_polling()) leave_poller();
    on_writable_.set(std::move(task));
    start_wait(on_writable_, Descriptor::wait_write);
  }

  void set_read_watermark(std::size_t byte_count) override {
    if (!read_watermark_ && byte_count > 1 && is_connected()) {
      read_watermark_ = std::make_unique<ReadWatermark>(context_.io_context, get_socket());
    }
    if (read_watermark_) read_watermark_->set_byte_count(byte_count);
  }

  void reserve_receive_buffer(std::size_t byte_count) override {
    if (is_connected()) grow_receive_buffer(get_socket(), byte_count);
  }

  void expect_frequent_reads() override {
    if (is_connected() && !poller_entry_.is_polling() && !on_readable_.is_pending() &&
        !on_writable_.is_pending() && poller_entry_.start_polling(get_socket())) {
      polled_socket_ = FileDescriptor(socket_.release());
    }
  }

  [[nodiscard]] int release_socket() override {
    // The constructor has closed a socket that it could not register.
    if (error_) throw std::system_error(error_, "cannot register an accepted socket");
    return socket_.release();
  }

  void abort_connection() override {
    if (is_connected()) reset_connection(get_socket());
  }

  [[nodiscard]] std::optional<PacketCounts> get_packet_counts() override {
    return read_packet_counts(get_socket());
  }

  [[nodiscard]] UnreadInput get_unread_input() override {
    return measure_unread_input(get_socket());
  }

  [[nodiscard]] bool is_one_sided() const override { return false; }

  [[nodiscard]] std::string prepare_revocation() override {
    KVHANDOFF_ASSERT(is_connected() && !revocable_sender_);
    revocable_sender_ = std::make_unique<RevocableSender>(context_, get_socket());
    return revocable_sender_->get_peer_socket_name();
  }

  void permit_revocation(std::string_view token) override {
    if (!sender_connection_.is_open()) sender_connection_ = share_socket(get_socket(), token);
  }

  [[nodiscard]] bool can_revoke_payload() const override {
    return revocable_sender_ && revocable_sender_->is_available();
  }

  [[nodiscard]] bool revoke_payload() override {
    finish_threaded_send();
    return !revocable_sender_ || revocable_sender_->revoke_payload();
  }

 private:
  [[nodiscard]] int get_socket() {
    return polled_socket_.is_open() ? polled_socket_.get() : socket_.native_handle();
  }

  /// Only Asio waits for a socket to become writable.
  void leave_poller() {
    Task on_readable = poller_entry_.stop_polling();
    error_ = register_socket(socket_, std::move(polled_socket_));
    wait_readable(std::move(on_readable));
  }

  SendMethod start_send(std::span<const ConstBytes> buffers, WriteMode mode) {
    if (mode == WriteMode::kRevocablePayload) {
      return revocable_sender_->start_send(count_bytes(buffers));
    }
    return mode == WriteMode::kBorrowPayload ? SendMethod::kSplice : SendMethod::kCopy;
  }

  IoResult finish_send(SendMethod method, const SendResult& send_result) {
    if (revocable_sender_) revocable_sender_->finish_send(method, send_result);
    const IoResult result = record_error(send_result.io);
    // If bytes were written before the error, the next write fails too.
    return result.byte_count > 0 ? IoResult{.byte_count = result.byte_count} : result;
  }

  IoResult finish_threaded_send() {
    const std::shared_ptr<ThreadedSend> send = std::exchange(threaded_send_, nullptr);
    return send ? finish_send(send->get_method(), send->finish_send()) : IoResult{};
  }

  void update_congestion_control() {
    if (deferred_algorithm_.empty() || !has_loss_or_queueing(get_socket())) return;
    set_congestion_control(get_socket(), std::exchange(deferred_algorithm_, {}));
  }

  [[nodiscard]] bool is_connected() const { return !connector_ && !error_; }

  void start_wait(const TaskSlot& slot, Descriptor::wait_type wait_type) {
    if (connector_ || !slot.is_pending()) return;
    if (error_) {
      asio::post(context_.io_context, slot.make_handler());
    } else {
      socket_.async_wait(wait_type, slot.make_handler());
    }
  }

  /// The kernel reports a socket's error to one call only. Later reads would see an orderly end.
  IoResult record_error(IoResult result) {
    if (result.error && !first_io_error_) {
      first_io_error_ = result.error == std::errc::broken_pipe
                            ? std::make_error_code(std::errc::connection_reset)
                            : result.error;
    }
    return result;
  }

  void finish_connect(Descriptor socket, std::error_code error) {
    connector_.reset();
    socket_ = std::move(socket);
    error_ = error;
    start_wait(on_readable_, Descriptor::wait_read);
    start_wait(on_writable_, Descriptor::wait_write);
  }

  TcpContext& context_;
  Descriptor socket_;
  /// Holds the socket instead of `socket_` while `poller_entry_` polls it.
  FileDescriptor polled_socket_;
  ReadPoller::Entry poller_entry_{context_.read_poller};
  /// Exists until the connection is established or has failed.
  std::unique_ptr<TcpConnector> connector_;
  /// Why the connection was never established.
  std::error_code error_;
  std::error_code first_io_error_;
  /// The congestion control to set after loss or queueing. Empty if it stays as it is.
  std::string deferred_algorithm_;
  /// Only connections that receive payload have one.
  std::unique_ptr<ReadWatermark> read_watermark_;
  std::unique_ptr<RevocableSender> revocable_sender_;
  /// Set from `start_write` until its `on_done`.
  std::shared_ptr<ThreadedSend> threaded_send_;
  /// Open while the sender holds a copy of this socket.
  FileDescriptor sender_connection_;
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

  ~TcpListener() override { shut_down_socket(socket_.native_handle()); }

  [[nodiscard]] Address get_address() const override { return address_; }

 private:
  std::error_code bind_socket() {
    boost::system::error_code error;
    const auto results = Resolver(context_.io_context)
                             .resolve(address_.host, std::to_string(address_.port),
                                      Resolver::numeric_service | Resolver::passive, error);
    if (error) return error;
    Endpoint endpoint = *results.begin();
    auto endpoint_size = static_cast<socklen_t>(endpoint.size());
    FileDescriptor socket = open_tcp_socket(endpoint.protocol().family());
    if (!socket.is_open()) return get_last_error();
    // Accepted sockets inherit the options of this one.
    is_loopback_ = endpoint.address().is_loopback();
    set_congestion_control(socket.get(), context_.get_congestion_control(is_loopback_));
    if (context_.carries_payload && context_.congestion_control.empty()) {
      deferred_algorithm_ = defer_pacing(socket.get());
    }
    if (!context_.carries_payload) request_low_delay(socket.get());
    if (::bind(socket.get(), endpoint.data(), endpoint_size) != 0 ||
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
    for (int accept_count = 0; accept_count < kMaxAcceptsPerTurn; ++accept_count) {
      Endpoint peer;
      auto peer_size = static_cast<socklen_t>(peer.capacity());
      FileDescriptor socket(::accept4(socket_.native_handle(), peer.data(), &peer_size,
                                      SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!socket.is_open()) {
        if (errno == EAGAIN || errno == ECONNABORTED) return wait_for_connections();
        // After EMFILE or ENOBUFS the socket stays readable, so waiting on it would spin.
        on_ready_.set([this] { accept_connections(); });
        retry_timer_.expires_after(kAcceptRetryDelay);
        retry_timer_.async_wait(on_ready_.make_handler());
        return;
      }
      if (!is_loopback_ && peer.address().is_loopback()) {
        set_congestion_control(socket.get(), context_.get_congestion_control(/*is_loopback=*/true));
      }
      const std::shared_ptr<AcceptHandler> on_accept = on_accept_;
      (*on_accept)(std::make_unique<TcpStream>(
          context_, std::move(socket),
          peer.address().is_loopback() ? std::string() : deferred_algorithm_));
      if (on_accept.use_count() == 1) return;  // The handler destroyed this listener.
    }
    // A wait would queue the listener behind every ready socket. With thousands of those, each
    // connection would reach the front of the backlog only after its client had replaced it.
    on_ready_.set([this] { accept_connections(); });
    asio::post(context_.io_context, on_ready_.make_handler());
  }

  TcpContext& context_;
  Address address_;
  Descriptor socket_;
  asio::steady_timer retry_timer_;
  std::shared_ptr<AcceptHandler> on_accept_;
  TaskSlot on_ready_;
  bool is_loopback_ = false;
  std::string deferred_algorithm_;
};

}  // namespace

std::unique_ptr<Stream> connect_tcp(TcpContext& context, const Address& address) {
  return std::make_unique<TcpStream>(context, address);
}

std::unique_ptr<Stream> adopt_tcp(TcpContext& context, FileDescriptor socket) {
  return std::make_unique<TcpStream>(context, std::move(socket), std::string());
}

std::unique_ptr<Listener> listen_tcp(TcpContext& context, const Address& address,
                                     AcceptHandler on_accept) {
  return std::make_unique<TcpListener>(context, address, std::move(on_accept));
}

}  // namespace kvhandoff::transport
