#pragma once

#include <optional>

#include "library/transport/peer_socket.h"

namespace kvhandoff::transport {

/// Implements `WriteMode::kRevocablePayload` for one TCP socket. See journal/revocable-sends.md.
///
/// On a local connection it splices pages once it holds the receiver's socket. On any other it
/// sends with MSG_ZEROCOPY: the kernel reports when it has dropped its last reference to the pages,
/// and copies them before it queues them for a reader on this host.
class RevocableSender {
 public:
  /// `socket` is connected and outlives this object.
  RevocableSender(TcpContext& context, int socket);

  /// Empty unless the receiver has to call `share_socket` with this name.
  [[nodiscard]] std::string get_peer_socket_name() const;
  /// Whether a send would avoid a copy now.
  [[nodiscard]] bool is_available() const;
  /// Returns how to send `byte_count` bytes. `finish_send` follows before `revoke_payload`.
  [[nodiscard]] SendMethod start_send(std::size_t byte_count);
  void finish_send(SendMethod method, const SendResult& result);
  /// Call it at each wake-up: the socket signals an error while completions are unread.
  void read_completions();
  /// Implements `Stream::revoke_payload`.
  [[nodiscard]] bool revoke_payload();

 private:
  TcpContext& context_;
  int socket_;
  /// Local connections only.
  std::optional<PeerSocket> peer_socket_;
  /// Cleared when the kernel reports that it had to copy, which costs more than a plain send.
  bool uses_zero_copy_flag_ = false;
  /// MSG_ZEROCOPY calls whose pages the kernel may still reference.
  std::uint32_t pending_send_count_ = 0;
};

}  // namespace kvhandoff::transport
