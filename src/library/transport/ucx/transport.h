#pragma once

#include <memory>

#include "kvhandoff/runtime.h"
#include "library/transport/tcp_transport.h"

namespace kvhandoff::transport::ucx {

/// The UCX data connections of one event loop. It outlives them.
class Transport {
 public:
  virtual ~Transport() = default;
  [[nodiscard]] virtual std::unique_ptr<Stream> connect(const Address& address) = 0;
  [[nodiscard]] virtual std::unique_ptr<Listener> listen(const Address& address,
                                                         AcceptHandler on_accept) = 0;
};

/// Throws std::runtime_error if the library was built without UCX, or if UCX is not installed,
/// refuses a required setting or finds no usable device.
[[nodiscard]] std::unique_ptr<Transport> create_transport(Runtime& runtime,
                                                          TcpContext& tcp_context);

}  // namespace kvhandoff::transport::ucx
