#include "kvhandoff/types.h"

#include <fmt/format.h>

#include <boost/asio/ip/address.hpp>
#include <charconv>
#include <stdexcept>

namespace kvhandoff {

Address Address::parse(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  if (colon != std::string_view::npos) {
    std::string_view host = text.substr(0, colon);
    const bool is_bracketed = host.starts_with('[') && host.ends_with(']');
    if (is_bracketed) host = host.substr(1, host.size() - 2);
    std::uint16_t port = 0;
    const char* text_end = text.data() + text.size();
    const auto [port_end, error] = std::from_chars(text.data() + colon + 1, text_end, port);
    if (error == std::errc{} && port_end == text_end && !host.empty() &&
        host.find_first_of(is_bracketed ? "[]" : "[]:") == std::string_view::npos) {
      return {std::string(host), port};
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
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port)
                                             : fmt::format("[{}]:{}", host, port);
}

}  // namespace kvhandoff
