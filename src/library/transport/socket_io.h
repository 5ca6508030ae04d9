// Non-blocking system calls on TCP sockets.
#pragma once

#include <set>
#include <span>
#include <string_view>

#include "kvhandoff/event.h"
#include "kvhandoff/runtime.h"
#include "os/file_descriptor.h"

namespace kvhandoff::transport {

using os::FileDescriptor;
using os::get_last_error;

/// Below this size, a copy costs less than referencing the pages.
inline constexpr std::size_t kMinZeroCopyBytes = std::size_t{32} << 10;

/// Opens a non-blocking TCP socket, or returns a closed descriptor and sets errno.
[[nodiscard]] FileDescriptor open_tcp_socket(int family);

/// Lets the socket's packets pass payload in queues that have priorities, such as the default one
/// of many Linux hosts, so that a saturated link delays heartbeats less. Failures are ignored.
void request_low_delay(int socket);

/// The socket keeps its algorithm if `algorithm` is empty or refused.
void set_congestion_control(int socket, std::string_view algorithm);

[[nodiscard]] IoResult receive_bytes(int socket, std::span<const MutableBytes> buffers);

/// Calls sendmsg with `flags`.
[[nodiscard]] IoResult send_bytes(int socket, std::span<const ConstBytes> buffers, int flags = 0);

/// Sends a reset and empties the socket's queues, but keeps its descriptor open. Returns false if
/// the kernel refuses.
bool reset_connection(int socket);

[[nodiscard]] std::size_t count_bytes(std::span<const ConstBytes> buffers);

enum class SendMethod { kCopy, kSplice, kZeroCopyFlag };

struct SendResult {
  /// It may have both bytes and an error.
  IoResult io;
  /// Whether the kernel will report a completion for MSG_ZEROCOPY.
  bool awaits_completion = false;
};

/// Sends pages by reference with vmsplice and splice. Its pipe is empty between calls, so all the
/// sockets of one thread share it. See journal/zero-copy-sends.md.
class ZeroCopySender {
 public:
  /// `on_event` outlives the sender, and receives `fast_path_degraded` once for each reason.
  explicit ZeroCopySender(const EventSink& on_event) : on_event_(on_event) {}

  /// Copies instead if `buffers` are small or the pipe is unavailable. The result may have both
  /// bytes and an error.
  [[nodiscard]] IoResult send(int socket, std::span<const ConstBytes> buffers);
  /// Copies if the kernel refuses `method`.
  [[nodiscard]] SendResult send(int socket, std::span<const ConstBytes> buffers, SendMethod method);
  /// Passes on the `fast_path_degraded` of another thread's sender.
  void report_degradation(const Event& event);
  /// Reports that `operation` failed because of `cause`, and that payload is copied instead.
  void report_degradation(std::string_view reason, std::string_view operation,
                          const std::string& cause);

 private:
  struct Pipe {
    FileDescriptor read_end;
    FileDescriptor write_end;
    /// Receives the page references that the socket did not accept.
    FileDescriptor null_device;
  };

  bool open_pipe();
  void discard_residue(std::size_t byte_count);

  const EventSink& on_event_;
  std::set<std::string_view> reported_reasons_;
  Pipe pipe_;
  /// The user's pipe quota is exhausted. A default-sized pipe is slower than copying.
  bool is_pipe_size_refused_ = false;
};

}  // namespace kvhandoff::transport
