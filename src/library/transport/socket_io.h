// Non-blocking system calls on TCP sockets.
#pragma once

#include <span>
#include <string_view>

#include "kvhandoff/runtime.h"
#include "os/file_descriptor.h"

namespace kvhandoff::transport {

using os::FileDescriptor;
using os::get_last_error;

/// Opens a non-blocking TCP socket, or returns a closed descriptor and sets errno. The host's
/// default algorithm stays if `congestion_control` is empty or refused.
[[nodiscard]] FileDescriptor open_tcp_socket(int family, std::string_view congestion_control);

[[nodiscard]] IoResult receive_bytes(int socket, std::span<const MutableBytes> buffers);

/// Copies `buffers` into the socket. With `more_follows`, the kernel may wait for the next write.
[[nodiscard]] IoResult send_bytes(int socket, std::span<const ConstBytes> buffers,
                                  bool more_follows);

/// Sends pages by reference with vmsplice and splice. Its pipe is empty between calls, so all the
/// sockets of one thread share it. See journal/zero-copy-sends.md.
class ZeroCopySender {
 public:
  /// Copies instead if `buffers` are small or the pipe is unavailable.
  [[nodiscard]] IoResult send(int socket, std::span<const ConstBytes> buffers);

 private:
  struct Pipe {
    FileDescriptor read_end;
    FileDescriptor write_end;
    /// Receives the page references that the socket did not accept.
    FileDescriptor null_device;
  };

  bool open_pipe();
  void discard_residue(std::size_t byte_count);

  Pipe pipe_;
  /// The user's pipe quota is exhausted. A default-sized pipe is slower than copying.
  bool is_pipe_size_refused_ = false;
};

}  // namespace kvhandoff::transport
