#include "library/transport/socket_buffers.h"

#include <linux/socket.h>
#include <sys/socket.h>

#include <algorithm>
#include <climits>
#include <cstdint>
#include <fstream>

namespace kvhandoff::transport {
namespace {

/// The kernel doubles it.
constexpr int kPinnedReceiveBufferBytes = 2 << 20;

struct BufferLimits {
  /// Where the kernel's autotuning stops.
  std::int64_t autotuned_send_bytes = 0;
  /// The largest values for SO_SNDBUF and SO_RCVBUF. The kernel doubles them.
  int send_option_bytes = 0;
  int receive_option_bytes = 0;
};

BufferLimits read_buffer_limits() {
  BufferLimits limits;
  std::int64_t ignored = 0;
  std::ifstream("/proc/sys/net/ipv4/tcp_wmem") >> ignored >> ignored >> limits.autotuned_send_bytes;
  std::ifstream("/proc/sys/net/core/wmem_max") >> limits.send_option_bytes;
  std::ifstream("/proc/sys/net/core/rmem_max") >> limits.receive_option_bytes;
  return limits;
}

const BufferLimits& get_buffer_limits() {
  static const BufferLimits limits = read_buffer_limits();
  return limits;
}

/// Returns 0 on failure.
int get_option(int socket, int option) {
  int value = 0;
  socklen_t size = sizeof(value);
  ::getsockopt(socket, SOL_SOCKET, option, &value, &size);
  return value;
}

/// A refusal only costs speed.
void set_option(int socket, int option, int value) {
  ::setsockopt(socket, SOL_SOCKET, option, &value, sizeof(value));
}

}  // namespace

void enlarge_send_buffer(int socket) {
  const BufferLimits& limits = get_buffer_limits();
  const int buffer_bytes = get_option(socket, SO_SNDBUF);
  if (buffer_bytes == limits.autotuned_send_bytes && buffer_bytes / 2 < limits.send_option_bytes) {
    set_option(socket, SO_SNDBUF, limits.send_option_bytes);
  }
}

int get_max_receive_option_bytes() {
  return get_buffer_limits().receive_option_bytes;
}

void pin_receive_buffer(int socket, int max_option_bytes) {
  if (max_option_bytes < kPinnedReceiveBufferBytes) return;
  set_option(socket, SO_RCVBUF, kPinnedReceiveBufferBytes);
}

void grow_receive_buffer(int socket, std::size_t byte_count) {
  set_option(socket, SO_BUF_LOCK, get_option(socket, SO_BUF_LOCK) & ~SOCK_RCVBUF_LOCK);
  // The kernel grows the buffer to fit a watermark, and does not shrink it again. SO_RCVBUF would
  // end autotuning, and net.core.rmem_max often limits it to 208 KiB.
  const int watermark_bytes = get_option(socket, SO_RCVLOWAT);
  set_option(socket, SO_RCVLOWAT, static_cast<int>(std::min<std::size_t>(byte_count, INT_MAX)));
  set_option(socket, SO_RCVLOWAT, watermark_bytes);
}

}  // namespace kvhandoff::transport
