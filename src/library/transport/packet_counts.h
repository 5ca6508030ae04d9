#pragma once

#include "kvhandoff/runtime.h"

namespace kvhandoff::transport {

/// `Stream::get_packet_counts` for a TCP socket.
[[nodiscard]] std::optional<PacketCounts> read_packet_counts(int socket);
/// `Stream::get_unread_input` for a TCP socket.
[[nodiscard]] UnreadInput measure_unread_input(int socket);

}  // namespace kvhandoff::transport
