#include "kvhandoff/types.h"

#include <fmt/format.h>

#include <boost/asio/ip/address.hpp>
#include <charconv>
#include <optional>
#include <stdexcept>

namespace kvhandoff {
namespace {

/// `text` without the brackets of an IPv6 address. Empty if it cannot name a host.
std::optional<std::string> find_host(std::string_view text) {
  if (text.starts_with('[') && text.ends_with(']')) text = text.substr(1, text.size() - 2);
  if (text.empty() || text.find_first_of("[] \t\r\n") != std::string_view::npos)
    return std::nullopt;
  boost::system::error_code error;
  if (text.find(':') != std::string_view::npos) boost::asio::ip::make_address_v6(text, error);
  return error ? std::nullopt : std::optional<std::string>(text);
}

}  // namespace

std::string Address::parse_host(std::string_view text) {
  if (std::optional<std::string> host = find_host(text)) return std::move(*host);
  throw std::invalid_argument(
      fmt::format("host {:?} is not a host name or an IP address without a port", text));
}

Address Address::parse(std::string_view text) {
  const std::size_t colon = text.starts_with('[') ? text.rfind(':') : text.find(':');
  if (colon != std::string_view::npos) {
    std::optional<std::string> host = find_host(text.substr(0, colon));
    std::uint16_t port = 0;
    const char* text_end = text.data() + text.size();
    const auto [port_end, error] = std::from_chars(text.data() + colon + 1, text_end, port);
    if (host && error == std::errc{} && port_end == text_end) return {std::move(*host), port};
  }
  throw std::invalid_argument(
      fmt::format("address {:?} is not HOST:PORT with a port from 0 to 65535", text));
}

bool Address::is_loopback() const {
  boost::system::error_code error;
  return host == "localhost" || boost::asio::ip::make_address(host, error).is_loopback();
}

std::string Address::to_string() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port)
                                             : fmt::format("[{}]:{}", host, port);
}

}  // namespace kvhandoff
