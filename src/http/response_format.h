// Serializes responses into a connection's output buffer.
#pragma once

#include <string>
#include <string_view>

#include "http/message.h"

namespace kvhandoff::http {

inline constexpr std::string_view kContinueResponse = "HTTP/1.1 100 Continue\r\n\r\n";
inline constexpr std::string_view kLastChunk = "0\r\n\r\n";

/// How the client finds the end of the body.
enum class Framing { kContentLength, kChunked, kEndOfConnection };

void append_response_header(const Response& response, Framing framing, bool keeps_alive,
                            std::string& output);

/// Appends nothing if `data` is empty, because an empty chunk would end the body.
void append_chunk(std::string_view data, std::string& output);

}  // namespace kvhandoff::http
