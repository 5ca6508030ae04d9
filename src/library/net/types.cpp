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

std::optional<std::uint16_t> parse_number(std::string_view text) {
  std::uint16_t number = 0;
  const char* text_end = text.data() + text.size();
  const auto [number_end, error] = std::from_chars(text.data(), text_end, number);
  return error == std::errc{} && number_end == text_end ? std::optional(number) : std::nullopt;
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
    const std::size_t slash = text.find('/', colon);
    const auto port = parse_number(text.substr(0, slash).substr(colon + 1));
    if (host && port && slash == std::string_view::npos) return {std::move(*host), *port};
    if (host && port) {
      const std::uint16_t group = parse_number(text.substr(slash + 1)).value_or(0);
      if (group > 0) return {std::move(*host), *port, group};
      throw std::invalid_argument(fmt::format(
          "address {:?} is not HOST:PORT, or HOST:PORT/GROUP with a tracker group from 1 to 65535",
          text));
    }
  }
  throw std::invalid_argument(
      fmt::format("address {:?} is not HOST:PORT with a port from 0 to 65535", text));
}

bool Address::is_loopback() const {
  boost::system::error_code error;
  return host == "localhost" || boost::asio::ip::make_address(host, error).is_loopback();
}

std::string Address::to_string() const {
  const std::string text = host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port)
                                                               : fmt::format("[{}]:{}", host, port);
  return tracker_group == 0 ? text : fmt::format("{}/{}", text, tracker_group);
}

}  // namespace kvhandoff
