#include "library/transport/deferred_pacing.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <array>

#include "library/transport/socket_io.h"

namespace kvhandoff::transport {
namespace {

/// A needless retransmission counts as a loss until the receiver has reported the duplicate.
constexpr unsigned kMinLostSegmentCount = 3;
/// Above the 40 ms that a delayed acknowledgement adds to the round trip.
constexpr unsigned kMinQueueDelayMicroseconds = 50'000;

}  // namespace

std::string defer_pacing(int socket) {
  std::array<char, 32> name{};
  socklen_t size = name.size() - 1;
  ::getsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size);
  std::string algorithm = name.data();
  if (!algorithm.starts_with("bbr")) return {};
  set_congestion_control(socket, "reno");
  return algorithm;
}

bool has_loss_or_queueing(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info.tcpi_total_retrans >= info.tcpi_dsack_dups + kMinLostSegmentCount ||
         info.tcpi_rtt >= std::uint64_t{info.tcpi_min_rtt} + kMinQueueDelayMicroseconds;
}

}  // namespace kvhandoff::transport
