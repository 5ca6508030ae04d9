#pragma once

#include <memory>
#include <string>

#include "kvhandoff/runtime.h"
#include "library/transport/host_resolver.h"
#include "library/transport/socket_io.h"

namespace boost::asio {
class io_context;
}  // namespace boost::asio

namespace kvhandoff::transport {

class ReadPoller;
class SendThreads;

/// What the TCP connections of one traffic class on one event loop share. It outlives them.
struct TcpContext {
  /// Returns the algorithm for a connection, or an empty string for the host's default.
  [[nodiscard]] std::string_view get_congestion_control(bool is_loopback) const {
    // Loopback has no congestion to control, and the pacing of BBR doubles its CPU time.
    if (carries_payload && is_loopback && congestion_control.empty()) return "reno";
    return congestion_control;
  }

  boost::asio::io_context& io_context;
  HostResolver& resolver;
  ZeroCopySender& zero_copy_sender;
  ReadPoller& read_poller;
  std::string congestion_control{};
  bool carries_payload = false;
  /// May be null.
  SendThreads* send_threads = nullptr;
};

/// Implements `Runtime::connect`.
[[nodiscard]] std::unique_ptr<Stream> connect_tcp(TcpContext& context, const Address& address);

/// Implements `Runtime::adopt_socket`.
[[nodiscard]] std::unique_ptr<Stream> adopt_tcp(TcpContext& context, FileDescriptor socket);

/// Implements `Runtime::listen`.
[[nodiscard]] std::unique_ptr<Listener> listen_tcp(TcpContext& context, const Address& address,
                                                   AcceptHandler on_accept);

}  // namespace kvhandoff::transport
