#include "tools/cluster/node_identity.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <stdexcept>

namespace kvhandoff::cluster {
namespace {

namespace ip = boost::asio::ip;

/// Empty for a host name. The trackers' probes check what a name resolves to.
std::optional<ip::address> parse_ip_address(const std::string& host) {
  boost::system::error_code error;
  const ip::address address = ip::make_address(host, error);
  return error ? std::nullopt : std::optional(address);
}

/// Whether `address` is an IP address that no interface of this machine has.
bool is_remote(const Address& address) {
  const std::optional<ip::address> ip_address = parse_ip_address(address.host);
  if (!ip_address) return false;
  const ip::udp::endpoint endpoint(*ip_address, 0);
  boost::asio::io_context context;
  ip::udp::socket socket(context);
  boost::system::error_code error;
  if (!socket.open(endpoint.protocol(), error)) socket.bind(endpoint, error);
  return error == boost::system::errc::address_not_available;
}

}  // namespace

void validate_reachability(const NodeOptions& options) {
  const std::string& listen_host = options.settings.listen_host;
  const std::string& advertised_host = options.advertised_host;
  const std::optional<ip::address> advertised_address = parse_ip_address(advertised_host);
  if (advertised_address && advertised_address->is_unspecified()) {
    throw std::invalid_argument(
        fmt::format("--advertised-host {} is a wildcard; set it to the address of this machine",
                    advertised_host));
  }
  const auto tracker = std::ranges::find_if(options.trackers, is_remote);
  if (tracker == options.trackers.end()) return;
  const auto require_non_loopback = [&](std::string_view flag, const std::string& host) {
    if (!Address{host}.is_loopback()) return;
    throw std::invalid_argument(
        fmt::format("tracker {} is on another machine, but {} is the loopback address {}, which "
                    "other machines cannot reach; set {} to an address of this machine",
                    tracker->to_string(), flag, host, flag));
  };
  require_non_loopback("--listen-host", listen_host);
  require_non_loopback("--advertised-host", advertised_host);
}

}  // namespace kvhandoff::cluster
