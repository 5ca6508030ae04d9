// The two ends of a UCX data connection. Payload from the accepting side travels through UCX, in
// segments. A TCP socket carries everything else:
//
//   connecting side -> accepting side:  a kWorkerAddress record, then its bytes as they are
//   accepting side -> connecting side:  records, which order inline bytes and segments; a
//                                       kWorkerAddress record precedes the first segment
//
// Every segment is a copy, because nothing would prove that a peer has stopped reading by address.
// See journal/ucx-transport.md.
#pragma once

#include <boost/endian/buffers.hpp>
#include <memory>
#include <string>

#include "library/transport/ucx/worker.h"

namespace kvhandoff::transport::ucx {

inline constexpr std::size_t kMaxWorkerAddressBytes = std::size_t{16} << 10;
inline constexpr std::size_t kMaxSegmentBytes = std::size_t{256} << 10;

/// The values are too large for a frame's size, so a peer that uses plain TCP rejects them.
enum class RecordKind : std::uint32_t {
  /// These two are followed by their bytes.
  kWorkerAddress = 0x5543'5800,
  kInline,
  kCopiedSegment,
};

struct RecordHeader {
  boost::endian::little_uint32_buf_t kind;
  boost::endian::little_uint32_buf_t byte_count;
};

inline void append_record_header(RecordKind kind, std::size_t byte_count, std::string& output) {
  RecordHeader header{};
  header.kind = static_cast<std::uint32_t>(kind);
  header.byte_count = static_cast<std::uint32_t>(byte_count);
  output.append(reinterpret_cast<const char*>(&header), sizeof(header));
}

inline void append_address_record(const Worker& worker, std::string& output) {
  const std::string address = worker.get_address();
  append_record_header(RecordKind::kWorkerAddress, address.size(), output);
  output += address;
}

/// Removes from `output` what `socket` accepts.
inline std::error_code write_output(Stream& socket, std::string& output) {
  if (output.empty()) return {};
  const ConstBytes bytes = std::as_bytes(std::span(output));
  const IoResult result = socket.write_some({&bytes, 1}, WriteMode::kMessage);
  output.erase(0, result.byte_count);
  return result.error;
}

/// Wraps the connecting side's socket.
[[nodiscard]] std::unique_ptr<Stream> create_receive_stream(const WorkerEnvironment& environment,
                                                            std::unique_ptr<Stream> socket);

/// Wraps the accepting side's socket. UCX sees the peer's address only at the first payload write,
/// which follows authentication.
[[nodiscard]] std::unique_ptr<Stream> create_send_stream(const WorkerEnvironment& environment,
                                                         std::unique_ptr<Stream> socket);

}  // namespace kvhandoff::transport::ucx
