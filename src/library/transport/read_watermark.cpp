#include "library/transport/read_watermark.h"

#include <sys/socket.h>

#include <algorithm>
#include <climits>

namespace kvhandoff::transport {
namespace {

/// Progress is seen this much later at most, which is small against the silence timeout.
constexpr auto kResetDelay = std::chrono::milliseconds(5);

}  // namespace

ReadWatermark::ReadWatermark(boost::asio::io_context& io_context, int socket)
    : socket_(socket), reset_timer_(io_context) {}

void ReadWatermark::set_byte_count(std::size_t byte_count) {
  const auto value = static_cast<int>(std::clamp<std::size_t>(byte_count, 1, INT_MAX));
  if (std::exchange(byte_count_, value) == value) return;
  ::setsockopt(socket_, SOL_SOCKET, SO_RCVLOWAT, &value, sizeof(value));
  // A pending timer is never moved or cancelled, which would cost a system call for each wait.
  if (value == 1 || on_reset_.is_pending()) return;
  // The kernel reports the socket as readable if the lower watermark is already reached.
  on_reset_.set([this] { set_byte_count(1); });
  reset_timer_.expires_after(kResetDelay);
  reset_timer_.async_wait(on_reset_.make_handler());
}

}  // namespace kvhandoff::transport
