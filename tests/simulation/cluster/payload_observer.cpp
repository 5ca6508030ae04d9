#include "simulation/cluster/payload_observer.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "kvhandoff/transfer.pb.h"

namespace kvhandoff::simulation {
namespace {

/// The size of the message and the size of the payload.
constexpr std::size_t kHeaderBytes = 8;

std::size_t load_size(const std::string& header, std::size_t offset) {
  return boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(&header[offset]));
}

}  // namespace

bool PayloadObserver::FrameParser::parse_message(ConstBytes& bytes) {
  const auto get_frame_bytes = [this] {
    return kHeaderBytes + (buffer.size() < kHeaderBytes ? 0 : load_size(buffer, 0));
  };
  const std::size_t byte_count = std::min(bytes.size(), get_frame_bytes() - buffer.size());
  buffer.append(reinterpret_cast<const char*>(bytes.data()), byte_count);
  bytes = bytes.subspan(byte_count);
  if (buffer.size() < get_frame_bytes()) return false;
  unread_payload_bytes = load_size(buffer, kHeaderBytes / 2);
  message = buffer.substr(kHeaderBytes);
  buffer.clear();
  return true;
}

void PayloadObserver::observe_write(ConstBytes bytes) {
  while (!bytes.empty()) {
    // A handshake never parses as a read, whose field has another wire type.
    proto::ConsumerMessage message;
    if (!output_.parse_message(bytes) || !message.ParseFromString(output_.message) ||
        !message.has_read()) {
      continue;
    }
    const proto::ConsumerMessage::Read& read = message.read();
    reads_[read.read_id()] = {read.request_id(), read.attempt(),
                              read.total_bytes() - read.first_block_index() * read.block_bytes()};
  }
}

void PayloadObserver::observe_read(ConstBytes bytes) {
  while (!bytes.empty()) {
    if (input_.unread_payload_bytes == 0) {
      proto::SourceMessage message;
      if (input_.parse_message(bytes) && input_.unread_payload_bytes > 0 &&
          message.ParseFromString(input_.message)) {
        chunk_read_id_ = message.chunk().read_id();
      }
      continue;
    }
    const std::size_t byte_count = std::min(bytes.size(), input_.unread_payload_bytes);
    bytes = bytes.subspan(byte_count);
    input_.unread_payload_bytes -= byte_count;
    if (const auto entry = reads_.find(chunk_read_id_); entry != reads_.end()) {
      Read& read = entry->second;
      read.unread_bytes -= byte_count;
      on_payload_(read.request_id, read.attempt, read.unread_bytes == 0);
    }
  }
}

}  // namespace kvhandoff::simulation
