#pragma once

#include <memory>

#include "kvhandoff/runtime.h"
#include "library/transport/tcp_transport.h"

struct ucp_context;

namespace kvhandoff::transport::ucx {

struct WorkerEnvironment;

/// The UCX data connections of one event loop. It outlives them.
class Transport {
 public:
  /// Throws std::runtime_error if UCX is not installed or finds no usable device.
  Transport(Runtime& runtime, TcpContext& tcp_context);

  [[nodiscard]] std::unique_ptr<Stream> connect(const Address& address);
  [[nodiscard]] std::unique_ptr<Listener> listen(const Address& address, AcceptHandler on_accept);

 private:
  [[nodiscard]] WorkerEnvironment get_environment(const Address& address) const;

  Runtime& runtime_;
  TcpContext& tcp_context_;
  /// Both exist from the start, because creating one would block the loop.
  std::shared_ptr<ucp_context> network_context_;
  std::shared_ptr<ucp_context> loopback_context_;
};

}  // namespace kvhandoff::transport::ucx
