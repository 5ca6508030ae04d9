#pragma once

#include <string_view>

#include "http/message.h"
#include "kvhandoff/multiplex.pb.h"
#include "library/net/channel.h"

namespace kvhandoff::http {

template <typename Frame>
void encode_headers(const std::vector<Header>& headers, Frame& frame) {
  for (const Header& header : headers) {
    proto::HttpHeader& entry = *frame.add_headers();
    entry.set_name(header.name);
    entry.set_value(header.value);
  }
}

template <typename Frame>
[[nodiscard]] std::vector<Header> decode_headers(const Frame& frame) {
  std::vector<Header> headers;
  for (const auto& entry : frame.headers()) headers.push_back({entry.name(), entry.value()});
  return headers;
}

/// The most data in one frame. A body is queued in a channel only while that has less unsent, so
/// other frames overtake its rest, and no body can fill the channel.
inline constexpr std::size_t kMaxFrameDataBytes = std::size_t{60} << 10;
/// What one connection writes of bodies in one pass of the event loop.
inline constexpr int kMaxBodyFramesPerPass = 16;

/// Moves the next part of `data` to `frame`.
template <typename Frame>
void move_frame_data(std::string_view& data, Frame& frame) {
  frame.mutable_data()->assign(data.substr(0, kMaxFrameDataBytes));
  data.remove_prefix(frame.data().size());
}

}  // namespace kvhandoff::http
