#include "http/response_format.h"

#include <fmt/chrono.h>
#include <fmt/compile.h>

#include <array>
#include <boost/beast/core/buffers_to_string.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/message.hpp>

namespace kvhandoff::http {
namespace {

namespace beast_http = boost::beast::http;

std::string encode_header_value(std::string_view value) {
  std::string text;
  for (const char character : value) {
    if (is_printable_ascii(character)) {
      text += character;
    } else {
      text += fmt::format("%{:02X}", static_cast<unsigned char>(character));
    }
  }
  return text;
}

std::string format_date(Duration wall_time) {
  const std::time_t seconds = std::chrono::floor<std::chrono::seconds>(wall_time).count();
  return fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT", fmt::gmtime(seconds));
}

}  // namespace

void append_response_header(const Response& response, const HeaderOptions& options,
                            std::string& output) {
  beast_http::response<beast_http::empty_body> message;
  message.set(beast_http::field::date, format_date(options.wall_time));
  message.set(beast_http::field::content_type, encode_header_value(response.content_type));
  message.set("X-Content-Type-Options", "nosniff");
  for (const auto* headers : {&response.headers, &options.extra_headers}) {
    for (const Header& header : *headers)
      message.set(header.name, encode_header_value(header.value));
  }
  if (const auto delay = options.retry_delay) {
    message.set(beast_http::field::retry_after,
                std::to_string(std::chrono::ceil<std::chrono::seconds>(*delay).count()));
    message.set("Retry-After-Ms", std::to_string(delay->count()));
  }
  if (options.framing == Framing::kChunked) {
    message.chunked(true);
  } else {
    message.content_length(response.body.size());
  }
  message.keep_alive(options.keeps_alive);
  const beast_http::fields::writer writer(message, message.version(), response.status);
  output += boost::beast::buffers_to_string(writer.get());
}

// Beast's `make_chunk` allocates for each chunk, and there is one chunk for each token.
void append_chunk(std::string_view data, std::string& output) {
  if (data.empty()) return;
  std::array<char, 2 * sizeof(std::size_t) + 2> size_line{};
  output.append(size_line.data(),
                fmt::format_to(size_line.data(), FMT_COMPILE("{:x}\r\n"), data.size()));
  output.append(data).append("\r\n");
}

}  // namespace kvhandoff::http
