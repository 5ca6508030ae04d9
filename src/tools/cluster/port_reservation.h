#pragma once

#include "kvhandoff/types.h"
#include "os/file_descriptor.h"

namespace kvhandoff::cluster {

/// A port that is bound without listening. A node can listen on it, no program that asks for a free
/// port gets it, and connections to it are refused while no node listens.
struct PortReservation {
  os::FileDescriptor socket;
  Address address;
  /// Open for a fixed port. It makes another reservation of `address` fail.
  os::FileDescriptor lock;
};

/// `address` has port 0 for a free one. Throws std::system_error.
[[nodiscard]] PortReservation bind_port(const Address& address);

}  // namespace kvhandoff::cluster
