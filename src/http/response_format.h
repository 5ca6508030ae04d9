// Serializes responses into a connection's output buffer.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "http/message.h"
#include "kvhandoff/types.h"

namespace kvhandoff::http {

inline constexpr std::string_view kContinueResponse = "HTTP/1.1 100 Continue\r\n\r\n";
inline constexpr std::string_view kLastChunk = "0\r\n\r\n";

/// How the client finds the end of the body. The end of the connection never marks it, not even
/// for HTTP/1.0, because a crash would then look like a complete stream. nginx sends HTTP/1.0 by
/// default, and decodes chunks nevertheless. See journal/http-clients.md.
enum class Framing { kContentLength, kChunked };

/// The parts of a response header that the server chooses.
struct HeaderOptions {
  Framing framing = Framing::kContentLength;
  bool keeps_alive = false;
  /// The time since the Unix epoch.
  Duration wall_time{};
  std::optional<std::chrono::milliseconds> retry_delay;
  std::vector<Header> extra_headers{};
};

/// Percent-encodes each byte of a header value that is not printable ASCII.
void append_response_header(const Response& response, const HeaderOptions& options,
                            std::string& output);

/// Appends nothing if `data` is empty, because an empty chunk would end the body.
void append_chunk(std::string_view data, std::string& output);

}  // namespace kvhandoff::http
