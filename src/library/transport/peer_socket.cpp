#include "library/transport/peer_socket.h"

#include <fmt/format.h>
#include <sodium.h>
#include <sys/socket.h>

#include <array>
#include <boost/asio/io_context.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <cstring>

namespace kvhandoff::transport {
namespace {

using Endpoint = boost::asio::ip::tcp::endpoint;

/// It keeps a sender from directing the receiver to the Unix socket of another program.
constexpr std::string_view kNamePrefix = "kvhandoff-peer-socket-";
constexpr std::size_t kMaxNameBytes = 32;

/// A message of one byte with room for one descriptor.
struct DescriptorMessage {
  DescriptorMessage() = default;
  DescriptorMessage(const DescriptorMessage&) = delete;

  char byte = 0;
  iovec vector{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_iov = &vector,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = CMSG_LEN(sizeof(int))};
};

FileDescriptor open_unix_socket() {
  return FileDescriptor(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

/// An abstract address, which belongs to the network namespace and leaves no file behind.
boost::asio::local::stream_protocol::endpoint get_unix_endpoint(std::string_view name) {
  return fmt::format("{}{}{}", '\0', kNamePrefix, name);
}

/// `get_name` is getsockname or getpeername. The port is 0 on failure. A socket that listens on
/// "::" reports an IPv4 address in IPv6 form, which this undoes.
Endpoint get_endpoint(int socket, int (*get_name)(int, sockaddr*, socklen_t*)) {
  Endpoint endpoint;
  auto size = static_cast<socklen_t>(endpoint.capacity());
  if (get_name(socket, endpoint.data(), &size) != 0) return {};
  if (endpoint.address().is_v6() && endpoint.address().to_v6().is_v4_mapped()) {
    endpoint.address(make_address_v4(boost::asio::ip::v4_mapped, endpoint.address().to_v6()));
  }
  return endpoint;
}

/// Returns 0 on failure.
template <typename Value>
Value get_option(int socket, int option) {
  Value value = 0;
  socklen_t size = sizeof(value);
  ::getsockopt(socket, SOL_SOCKET, option, &value, &size);
  return value;
}

bool is_same_user(int unix_socket) {
  ucred credentials{};
  socklen_t size = sizeof(credentials);
  return ::getsockopt(unix_socket, SOL_SOCKET, SO_PEERCRED, &credentials, &size) == 0 &&
         credentials.uid == ::geteuid();
}

/// False for any other socket, such as that of a receiver behind a proxy.
bool is_other_end(int socket, int own_socket) {
  const auto network_namespace = get_option<std::uint64_t>(own_socket, SO_NETNS_COOKIE);
  return network_namespace != 0 &&
         network_namespace == get_option<std::uint64_t>(socket, SO_NETNS_COOKIE) &&
         get_option<int>(socket, SO_PROTOCOL) == IPPROTO_TCP &&
         get_endpoint(socket, ::getsockname) == get_endpoint(own_socket, ::getpeername) &&
         get_endpoint(socket, ::getpeername) == get_endpoint(own_socket, ::getsockname);
}

}  // namespace

bool is_local_connection(int socket) {
  const IpAddress peer_address = get_endpoint(socket, ::getpeername).address();
  return peer_address.is_loopback() ||
         peer_address == get_endpoint(socket, ::getsockname).address();
}

FileDescriptor share_socket(int socket, std::string_view name) {
  if (name.size() > kMaxNameBytes || !is_local_connection(socket)) return {};
  FileDescriptor unix_socket = open_unix_socket();
  const auto endpoint = get_unix_endpoint(name);
  if (::connect(unix_socket.get(), endpoint.data(), endpoint.size()) != 0) return {};
  // If the sender has exited meanwhile, any local user could have taken its name.
  if (!is_same_user(unix_socket.get())) return {};
  DescriptorMessage message;
  cmsghdr* const control = CMSG_FIRSTHDR(&message.header);
  control->cmsg_len = CMSG_LEN(sizeof(int));
  control->cmsg_level = SOL_SOCKET;
  control->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(control), &socket, sizeof(socket));
  if (::sendmsg(unix_socket.get(), &message.header, MSG_NOSIGNAL) != 1) return {};
  return unix_socket;
}

PeerSocket::PeerSocket(boost::asio::io_context& io_context, int own_socket)
    : own_socket_(own_socket), unix_socket_(io_context) {
  std::string name = fmt::format("{:08x}{:08x}", randombytes_random(), randombytes_random());
  FileDescriptor listener = open_unix_socket();
  const auto endpoint = get_unix_endpoint(name);
  if (::bind(listener.get(), endpoint.data(), endpoint.size()) != 0 ||
      ::listen(listener.get(), 1) != 0 || register_socket(unix_socket_, std::move(listener))) {
    return;
  }
  name_ = std::move(name);
  wait_for_input(&PeerSocket::accept_receiver);
}

bool PeerSocket::revoke_bytes() {
  if (is_held() && !reset_connection(peer_socket_.get())) return false;
  peer_socket_ = {};
  on_input_.clear();
  boost::system::error_code ignored;
  unix_socket_.close(ignored);
  return true;
}

void PeerSocket::wait_for_input(void (PeerSocket::*handle_input)()) {
  on_input_.set(std::bind_front(handle_input, this));
  unix_socket_.async_wait(Descriptor::wait_read, on_input_.make_handler());
}

void PeerSocket::accept_receiver() {
  FileDescriptor connection(
      ::accept4(unix_socket_.native_handle(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!connection.is_open() && errno == EAGAIN) return wait_for_input(&PeerSocket::accept_receiver);
  boost::system::error_code ignored;
  unix_socket_.close(ignored);
  if (is_same_user(connection.get()) && !register_socket(unix_socket_, std::move(connection))) {
    receive_socket();
  }
}

void PeerSocket::receive_socket() {
  DescriptorMessage message;
  const ssize_t byte_count =
      ::recvmsg(unix_socket_.native_handle(), &message.header, MSG_CMSG_CLOEXEC);
  if (byte_count < 0 && errno == EAGAIN) return wait_for_input(&PeerSocket::receive_socket);
  const cmsghdr* const control = byte_count == 1 ? CMSG_FIRSTHDR(&message.header) : nullptr;
  if (control == nullptr || control->cmsg_type != SCM_RIGHTS) return;
  int descriptor = -1;
  std::memcpy(&descriptor, CMSG_DATA(control), sizeof(descriptor));
  FileDescriptor socket(descriptor);
  if (!is_other_end(socket.get(), own_socket_)) return;
  peer_socket_ = std::move(socket);
  wait_for_input(&PeerSocket::handle_receiver_close);
}

/// The held copy would otherwise keep the connection of a killed receiver open.
void PeerSocket::handle_receiver_close() {
  char byte = 0;
  if (::recv(unix_socket_.native_handle(), &byte, 1, 0) < 0 && errno == EAGAIN) {
    return wait_for_input(&PeerSocket::handle_receiver_close);
  }
  revoke_bytes();
}

}  // namespace kvhandoff::transport
