#include "tools/cluster/port_reservation.h"

#include <fmt/format.h>

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <system_error>

#include "os/files.h"

namespace kvhandoff::cluster {
namespace {

using boost::asio::ip::tcp;

tcp::endpoint resolve_address(const Address& address) {
  boost::system::error_code error;
  const auto literal = boost::asio::ip::make_address(address.host, error);
  if (!error) return {literal, address.port};
  boost::asio::io_context context;
  const auto endpoints = tcp::resolver(context).resolve(address.host, "0", error);
  if (error) throw std::system_error(error, "cannot resolve listen_host " + address.host);
  return {endpoints->endpoint().address(), address.port};
}

void allow_address_reuse(const os::FileDescriptor& socket) {
  const int enabled = 1;
  os::check_system_call(
      ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)),
      "cannot set SO_REUSEADDR");
}

/// Connections in TIME_WAIT can hold every port of the ephemeral range for a minute after a large
/// run. This takes a free one below Linux's default range, and returns the result of `bind`.
int bind_spare_port(const os::FileDescriptor& socket, tcp::endpoint endpoint) {
  constexpr unsigned kFirstPort = 12'288;
  constexpr unsigned kPortCount = 20'480;
  static std::atomic<unsigned> next_offset = 0;
  int result = -1;
  for (unsigned count = 0; count < kPortCount && result != 0; ++count) {
    endpoint.port(static_cast<std::uint16_t>(kFirstPort + next_offset++ % kPortCount));
    result = ::bind(socket.get(), endpoint.data(), static_cast<socklen_t>(endpoint.size()));
  }
  return result;
}

/// Binds an abstract Unix socket that is named after `address`. Two reservations of one port do not
/// conflict by themselves, because both have SO_REUSEADDR and neither listens.
os::FileDescriptor lock_address(const Address& address, const std::string& description) {
  os::FileDescriptor socket(os::check_system_call(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0),
                                                  "cannot open a socket"));
  const boost::asio::local::stream_protocol::endpoint name(
      fmt::format("{}kvhandoff/port/{}", '\0', address.to_string()));
  os::check_system_call(::bind(socket.get(), name.data(), static_cast<socklen_t>(name.size())),
                        description);
  return socket;
}

}  // namespace

PortReservation bind_port(const Address& address) {
  tcp::endpoint endpoint = resolve_address(address);
  os::FileDescriptor socket(
      os::check_system_call(::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC, 0),
                            "cannot open a socket"));
  // A fixed port may have connections in TIME_WAIT. A free port is chosen without SO_REUSEADDR,
  // because with it the kernel may return a port that another launcher has reserved.
  if (address.port != 0) allow_address_reuse(socket);
  auto size = static_cast<socklen_t>(endpoint.size());
  const std::string description = fmt::format("cannot bind {}{}", address.to_string(),
                                              address.port != 0 ? " (see --port)" : "");
  int result = ::bind(socket.get(), endpoint.data(), size);
  if (result != 0 && errno == EADDRINUSE && address.port == 0)
    result = bind_spare_port(socket, endpoint);
  os::check_system_call(result, description);
  os::check_system_call(::getsockname(socket.get(), endpoint.data(), &size), description);
  allow_address_reuse(socket);
  const Address bound_address{.host = endpoint.address().to_string(), .port = endpoint.port()};
  return {std::move(socket), bound_address,
          address.port != 0 ? lock_address(bound_address, description) : os::FileDescriptor()};
}

}  // namespace kvhandoff::cluster
