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

/// Queues `data` in as many copies of `frame` as it needs. Only the last one can have `is_end`.
template <typename Frame>
void queue_frames(net::Channel& channel, Frame& frame, std::string_view data, bool is_end) {
  do {
    const std::string_view part = data.substr(0, net::kMaxMessageBytes / 4);
    data.remove_prefix(part.size());
    frame.mutable_data()->assign(part);
    frame.set_is_end(is_end && data.empty());
    channel.queue(frame);
  } while (!data.empty());
}

}  // namespace kvhandoff::http
