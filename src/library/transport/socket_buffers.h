// The sizes of a TCP socket's buffers, where the kernel's autotuning is not the best choice. See
// journal/data-path-socket-buffers.md and journal/data-path-wake-ups.md.
#pragma once

#include <cstddef>

namespace kvhandoff::transport {

/// Call it when a send did not fit. A buffer that holds the sender's whole window halves its
/// wake-ups. SO_SNDBUF ends autotuning, so it is set only where autotuning has reached its limit
/// and the option allows more.
void enlarge_send_buffer(int socket);

/// Returns net.core.rmem_max.
[[nodiscard]] int get_max_receive_option_bytes();

/// Call it before connecting, and only to a loopback address, because it ends autotuning. With half
/// a window of buffer, the receiver's thread does most of the kernel's work for both ends, which
/// takes less CPU time. Does nothing if `max_option_bytes` is too low.
void pin_receive_buffer(int socket, int max_option_bytes = get_max_receive_option_bytes());

/// Grows the buffer of a connected socket to hold `byte_count` bytes, within net.ipv4.tcp_rmem, and
/// leaves autotuning on. It undoes `pin_receive_buffer`, and keeps the read watermark.
void grow_receive_buffer(int socket, std::size_t byte_count);

}  // namespace kvhandoff::transport
