#pragma once

#include <memory>
#include <string>

#include "kvhandoff/runtime.h"
#include "library/transport/socket_io.h"

namespace boost::asio {
class io_context;
}  // namespace boost::asio

namespace kvhandoff::transport {

/// What the TCP connections of one traffic class on one event loop share. It outlives them.
struct TcpContext {
  boost::asio::io_context& io_context;
  /// Empty means the host's default.
  std::string congestion_control;
  bool carries_payload = false;
  ZeroCopySender zero_copy_sender{};
};

/// Implements `Runtime::connect`.
[[nodiscard]] std::unique_ptr<Stream> connect_tcp(TcpContext& context, const Address& address);

/// Implements `Runtime::listen`.
[[nodiscard]] std::unique_ptr<Listener> listen_tcp(TcpContext& context, const Address& address,
                                                   AcceptHandler on_accept);

}  // namespace kvhandoff::transport
