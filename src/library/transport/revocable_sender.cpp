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

SendMethod RevocableSender::start_send(std::size_t byte_count) {
  if (!is_available() || byte_count < kMinZeroCopyBytes) return SendMethod::kCopy;
  if (peer_socket_) return SendMethod::kSplice;
  // The completion of a send on another thread can precede `finish_send`.
  ++pending_send_count_;
  return SendMethod::kZeroCopyFlag;
}

void RevocableSender::finish_send(SendMethod method, const SendResult& result) {
  if (method == SendMethod::kZeroCopyFlag && !result.awaits_completion) --pending_send_count_;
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
