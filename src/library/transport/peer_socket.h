// Lets a sender take back zero-copy payload from a receiver on its own kernel. Such a receiver's
// queue references the sender's pages until they are read, whatever happens to the sender's socket.
// So the receiver passes its socket to the sender, who can then empty that queue even while the
// receiver is paused. See journal/revocable-sends.md.
#pragma once

#include <string>
#include <string_view>

#include "library/transport/tcp_connector.h"

namespace kvhandoff::transport {

/// Whether both ends of the connected `socket` have an address of this network namespace.
[[nodiscard]] bool is_local_connection(int socket);

/// The receiver's side: passes `socket` to the `PeerSocket` that has `name`. Keep the returned
/// descriptor open for as long as `socket` is. It is closed if the sender is not reachable.
[[nodiscard]] FileDescriptor share_socket(int socket, std::string_view name);

/// The sender's side: waits for the other end of a local connection, and then holds it.
class PeerSocket {
 public:
  /// `own_socket` outlives this object.
  PeerSocket(boost::asio::io_context& io_context, int own_socket);

  /// What the receiver passes to `share_socket`. Empty if no Unix socket could be opened.
  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] bool is_held() const { return peer_socket_.is_open(); }
  /// Resets the held socket, which discards its unread bytes and those still on their way. Returns
  /// false if the kernel refuses for now.
  bool revoke_bytes();

 private:
  void wait_for_input(void (PeerSocket::*handle_input)());
  void accept_receiver();
  void receive_socket();
  void handle_receiver_close();

  int own_socket_;
  std::string name_;
  /// The listening Unix socket, and then the connection from the receiver.
  Descriptor unix_socket_;
  FileDescriptor peer_socket_;
  TaskSlot on_input_;
};

}  // namespace kvhandoff::transport
