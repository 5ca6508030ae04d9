#include "library/net/server.h"

#include <fmt/format.h>

#include <boost/asio/ip/address.hpp>
#include <stdexcept>

namespace kvhandoff::net {

void require_secret(const Address& address, const std::string& secret) {
  validate_secret(secret);
  if (!address.is_loopback() && secret.empty()) {
    throw std::invalid_argument(
        fmt::format("listen address {} is not a loopback address, so it requires a cluster secret",
                    address.to_string()));
  }
}

Address get_advertised_address(Address bound_address, const std::string& advertised_host) {
  if (!advertised_host.empty()) bound_address.host = Address::parse_host(advertised_host);
  boost::system::error_code error;
  const auto ip_address = boost::asio::ip::make_address(bound_address.host, error);
  if (!error && ip_address.is_unspecified()) {
    throw std::invalid_argument(
        fmt::format("peers cannot connect to the wildcard address {}; set the advertised host",
                    bound_address.to_string()));
  }
  return bound_address;
}

void report_rejection(const EventSink& on_event, TimePoint now, const CloseReason& reason) {
  if (reason.cause != CloseCause::kRejected) return;
  on_event({.name = "connection_rejected", .time = now, .detail = reason.description});
}

}  // namespace kvhandoff::net
