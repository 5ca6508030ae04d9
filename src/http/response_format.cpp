#include "http/response_format.h"

#include <fmt/compile.h>

#include <array>
#include <boost/beast/core/buffers_to_string.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/message.hpp>

namespace kvhandoff::http {

namespace beast_http = boost::beast::http;

void append_response_header(const Response& response, Framing framing, bool keeps_alive,
                            std::string& output) {
  beast_http::response<beast_http::empty_body> message;
  message.set(beast_http::field::content_type, response.content_type);
  message.set("X-Content-Type-Options", "nosniff");
  for (const Header& header : response.headers) message.set(header.name, header.value);
  if (framing == Framing::kContentLength) message.content_length(response.body.size());
  if (framing == Framing::kChunked) message.chunked(true);
  message.keep_alive(keeps_alive);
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
