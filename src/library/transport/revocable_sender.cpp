#include "library/transport/revocable_sender.h"

// clang-format off: the second header needs timespec from the first.
#include <linux/errqueue.h>
#include <sys/socket.h>
// clang-format on

#include <array>
#include <cstring>

namespace kvhandoff::transport {

RevocableSender::RevocableSender(TcpContext& context, int socket)
    : context_(context), socket_(socket) {
  if (is_local_connection(socket)) {
    peer_socket_.emplace(context.io_context, socket);
    return;
  }
  const int enabled = 1;
  uses_zero_copy_flag_ =
      ::setsockopt(socket, SOL_SOCKET, SO_ZEROCOPY, &enabled, sizeof(enabled)) == 0;
  if (!uses_zero_copy_flag_) {
    context.zero_copy_sender.report_degradation("zero_copy_refused", "SO_ZEROCOPY",
                                                get_last_error().message());
  }
}

std::string RevocableSender::get_peer_socket_name() const {
  return peer_socket_ ? peer_socket_->get_name() : std::string();
}

bool RevocableSender::is_available() const {
  return peer_socket_ ? peer_socket_->is_held() : uses_zero_copy_flag_;
}

IoResult RevocableSender::send(std::span<const ConstBytes> buffers) {
  if (!is_available() || count_bytes(buffers) < kMinZeroCopyBytes) {
    return send_bytes(socket_, buffers);
  }
  if (peer_socket_) return context_.zero_copy_sender.send(socket_, buffers);
  const IoResult result = send_bytes(socket_, buffers, MSG_ZEROCOPY);
  if (result.byte_count > 0) ++pending_send_count_;
  if (result.error != std::errc::no_buffer_space && result.error != std::errc::bad_address) {
    return result;
  }
  context_.zero_copy_sender.report_degradation(
      "zero_copy_refused", "MSG_ZEROCOPY (see RLIMIT_MEMLOCK and net.core.optmem_max)",
      result.error.message());
  return send_bytes(socket_, buffers);
}

void RevocableSender::read_completions() {
  while (pending_send_count_ > 0) {
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(sock_extended_err) + sizeof(sockaddr_in6))>
        control{};
    msghdr message{.msg_control = control.data(), .msg_controllen = control.size()};
    if (::recvmsg(socket_, &message, MSG_ERRQUEUE) < 0) return;
    const cmsghdr* const header = CMSG_FIRSTHDR(&message);
    if (header == nullptr) continue;
    sock_extended_err completion{};
    std::memcpy(&completion, CMSG_DATA(header), sizeof(completion));
    if (completion.ee_origin != SO_EE_ORIGIN_ZEROCOPY) continue;
    // It covers the calls numbered ee_info to ee_data.
    pending_send_count_ -= completion.ee_data - completion.ee_info + 1;
    if ((completion.ee_code & SO_EE_CODE_ZEROCOPY_COPIED) != 0) {
      uses_zero_copy_flag_ = false;
      context_.zero_copy_sender.report_degradation("kernel_copied", "MSG_ZEROCOPY",
                                                   "the route or the network device needs a copy");
    }
  }
}

bool RevocableSender::revoke_payload() {
  if (peer_socket_) return peer_socket_->revoke_bytes();
  // The reset empties the send queue. A packet in a device's queue completes when it has left.
  reset_connection(socket_);
  read_completions();
  return pending_send_count_ == 0;
}

}  // namespace kvhandoff::transport
