#include "library/transport/packet_counts.h"

#include <linux/tcp.h>
#include <netinet/in.h>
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

}  // namespace kvhandoff::transport
