// Replaces the ucx directory in a build with KVHANDOFF_WITH_UCX=OFF.
#include "library/transport/ucx/transport.h"

#include <stdexcept>

namespace kvhandoff::transport::ucx {

std::unique_ptr<Transport> create_transport(Runtime& /*runtime*/, TcpContext& /*tcp_context*/) {
  throw std::runtime_error("transport ucx: kvhandoff was built with KVHANDOFF_WITH_UCX=OFF");
}

}  // namespace kvhandoff::transport::ucx
