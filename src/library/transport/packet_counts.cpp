#include "library/transport/packet_counts.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

namespace kvhandoff::transport {

std::optional<PacketCounts> read_packet_counts(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0 || info.tcpi_retrans > 0) {
    return std::nullopt;
  }
  // A pause of either machine also causes retransmissions, but the peer reports those as
  // duplicates.
  return PacketCounts{.sent_count = info.tcpi_data_segs_out,
                      .lost_count = info.tcpi_total_retrans - info.tcpi_dsack_dups,
                      .is_final = info.tcpi_unacked == 0};
}

UnreadInput measure_unread_input(int socket) {
  int byte_count = 0;
  tcp_info info{};
  socklen_t size = sizeof(info);
  // In this order, no counted byte is younger than the age.
  if (::ioctl(socket, SIOCINQ, &byte_count) != 0 ||
      ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) {
    return {};
  }
  return {.byte_count = static_cast<std::size_t>(byte_count),
          .age = std::chrono::milliseconds(info.tcpi_last_data_recv)};
}

}  // namespace kvhandoff::transport
