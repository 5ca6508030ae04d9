#include "library/net/channel.h"

#include <fmt/format.h>
#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <array>
#include <boost/endian/buffers.hpp>
#include <cstring>

#include "library/timeouts.h"

namespace kvhandoff::net {
namespace {

struct FrameHeader {
  boost::endian::little_uint32_buf_t message_bytes;
  boost::endian::little_uint32_buf_t payload_bytes;
};

constexpr std::size_t kMaxHandshakeBytes = 256;
constexpr std::size_t kMaxMessageReadBytes = std::size_t{64} << 10;
/// Payload that is read together with its message has to be copied.
constexpr std::size_t kMaxChunkHeaderReadBytes = 4096;
/// A larger output buffer is freed, so that the next connection reuses memory that is in cache.
constexpr std::size_t kMaxRetainedOutputBytes = 4096;
/// Small enough that the bytes are still in cache when they are checksummed.
constexpr std::size_t kMaxPayloadReadBytes = std::size_t{1} << 20;
/// A reader that has caught up with its sender would otherwise wake for every packet.
constexpr std::size_t kMaxReadWatermarkBytes = std::size_t{512} << 10;
/// Bounds how long one connection keeps the event loop from the others.
constexpr int kMaxReadsPerTurn = 4;

void append_frame(const google::protobuf::MessageLite& message, std::size_t payload_bytes,
                  std::string& output) {
  FrameHeader header{};
  header.message_bytes = message.ByteSizeLong();
  header.payload_bytes = payload_bytes;
  const std::size_t offset = output.size();
  output.resize(offset + sizeof(header) + header.message_bytes.value());
  std::memcpy(&output[offset], &header, sizeof(header));
  message.SerializeWithCachedSizesToArray(
      reinterpret_cast<std::uint8_t*>(&output[offset + sizeof(header)]));
}

/// The size of the header and message that start `input`. Without a whole header, that of a header.
std::size_t count_frame_bytes(ConstBytes input) {
  FrameHeader header{};
  if (input.size() >= sizeof(header)) std::memcpy(&header, input.data(), sizeof(header));
  return sizeof(header) + header.message_bytes.value();
}

template <typename Buffer>
std::size_t sum_sizes(const std::vector<Buffer>& buffers) {
  std::size_t byte_count = 0;
  for (const Buffer& buffer : buffers) byte_count += buffer.size();
  return byte_count;
}

}  // namespace

void append_frame(std::string_view message, std::string& frames) {
  FrameHeader header{};
  header.message_bytes = message.size();
  frames.append(reinterpret_cast<const char*>(&header), sizeof(header)).append(message);
}

std::string encode_frame_start(const google::protobuf::MessageLite& message, int field_number,
                               std::size_t field_bytes) {
  using google::protobuf::io::CodedOutputStream;
  constexpr std::uint32_t kLengthDelimitedType = 2;
  constexpr std::size_t kMaxVarintBytes = 10;
  std::string start(sizeof(FrameHeader), '\0');
  message.AppendToString(&start);
  std::array<std::uint8_t, 2 * kMaxVarintBytes> key{};
  std::uint8_t* const length = CodedOutputStream::WriteTagToArray(
      static_cast<std::uint32_t>(field_number) << 3U | kLengthDelimitedType, key.data());
  start.append(key.data(), CodedOutputStream::WriteVarint64ToArray(field_bytes, length));
  FrameHeader header{};
  header.message_bytes = start.size() - sizeof(header) + field_bytes;
  std::memcpy(start.data(), &header, sizeof(header));
  return start;
}

Channel::Channel(Runtime& runtime, std::unique_ptr<Stream> stream, Side side, std::string secret)
    : runtime_(runtime),
      stream_(std::move(stream)),
      is_one_sided_(stream_->is_one_sided()),
      handshake_(runtime, side, std::move(secret)) {
  if (side == Side::kClient) {
    append_frame(handshake_.create_greeting(), 0, output_);
    // The flush is deferred so that the caller's first message shares its system call.
    runtime.post(lifetime_.guard([this] { flush(); }));
  } else {
    handshake_timer_ = runtime.create_timer();
    handshake_timer_->start(timeouts::kHandshakeTimeout,
                            [this] { reject("the handshake timed out"); });
  }
  wait_for_input(/*is_drained=*/true);
}

void Channel::reject(std::string description) {
  close({.cause = CloseCause::kRejected, .description = std::move(description)});
}

void Channel::close(const CloseReason& reason) {
  if (!stream_) return;
  handle_stream_release(std::move(stream_));
  handshake_timer_.reset();
  handle_close(reason);
}

void Channel::read_input() {
  // Unlike a buffer for each connection, the stack is in the CPU's cache.
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init)
  std::array<std::byte, kMaxMessageReadBytes> buffer;
  for (int read_count = 0; read_count < kMaxReadsPerTurn; ++read_count) {
    // Payload goes straight to its destination. The read that completes it also fetches the start
    // of the next frame.
    read_buffers_.clear();
    if (unread_payload_bytes_ > 0) {
      get_payload_buffers(std::min(unread_payload_bytes_, kMaxPayloadReadBytes), read_buffers_);
    }
    const std::size_t payload_capacity = sum_sizes(read_buffers_);
    if (payload_capacity == unread_payload_bytes_) {
      read_buffers_.push_back(
          MutableBytes(buffer).first(has_had_payload_ ? kMaxChunkHeaderReadBytes : buffer.size()));
    }
    const std::size_t capacity = sum_sizes(read_buffers_);
    const IoResult result = stream_->read_some(read_buffers_);
    if (result.error) {
      const std::error_code error = write_error_ ? write_error_ : result.error;
      return close({.cause = CloseCause::kStreamEnd,
                    .description = error.message(),
                    .is_refused = error == std::errc::connection_refused});
    }
    if (result.byte_count == 0) return wait_for_input(/*is_drained=*/true);

    input_offset_ += result.byte_count;
    handle_input();
    const std::size_t payload_bytes = std::min(result.byte_count, payload_capacity);
    if (payload_bytes > 0 && !consume_payload(payload_bytes)) return;
    if (!parse_input({buffer.data(), result.byte_count - payload_bytes})) return;
    if (result.byte_count < capacity) return wait_for_input(/*is_drained=*/true);
    awaited_payload_bytes_ = 0;
  }
  wait_for_input(/*is_drained=*/false);
}

bool Channel::read_input_until(std::uint64_t end_offset) {
  const auto observer = lifetime_.observe();
  while (input_offset_ < end_offset) {
    const std::uint64_t previous_offset = input_offset_;
    read_input();
    if (observer.expired() || !stream_) return false;
    if (input_offset_ == previous_offset) break;
  }
  return true;
}

void Channel::wait_for_input(bool is_drained) {
  is_input_drained_ = is_drained;
  awaited_payload_bytes_ = is_drained ? std::min(unread_payload_bytes_, kMaxReadWatermarkBytes) : 0;
  stream_->set_read_watermark(awaited_payload_bytes_);
  stream_->wait_readable([this] { read_input(); });
}

bool Channel::consume_payload(std::size_t byte_count) {
  const auto observer = lifetime_.observe();
  unread_payload_bytes_ -= byte_count;
  handle_payload(byte_count);
  return !observer.expired() && stream_;
}

bool Channel::parse_input(ConstBytes input) {
  // Only the rest of a partial frame is copied. Its header is checked as soon as that is complete.
  while (!partial_frame_.empty()) {
    const std::size_t missing_bytes = count_frame_bytes(partial_frame_) - partial_frame_.size();
    const ConstBytes part = input.first(std::min(missing_bytes, input.size()));
    partial_frame_.insert(partial_frame_.end(), part.begin(), part.end());
    if (part.size() < missing_bytes) return true;
    input = input.subspan(part.size());
    if (!parse_frames(std::exchange(partial_frame_, {}))) return false;
  }
  return parse_frames(input);
}

bool Channel::parse_frames(ConstBytes input) {
  const auto observer = lifetime_.observe();
  while (!input.empty()) {
    if (unread_payload_bytes_ > 0) {
      copy_buffered_payload(input);
      const std::size_t byte_count = sum_sizes(read_buffers_);
      input = input.subspan(byte_count);
      if (!consume_payload(byte_count)) return false;
      continue;
    }
    if (input.size() < sizeof(FrameHeader)) break;
    FrameHeader header{};
    std::memcpy(&header, input.data(), sizeof(header));
    const std::size_t message_bytes = header.message_bytes.value();
    const std::size_t max_bytes = handshake_.is_complete() ? kMaxMessageBytes : kMaxHandshakeBytes;
    if (message_bytes > max_bytes) {
      reject(fmt::format("a message has {} bytes; the limit is {}", message_bytes, max_bytes));
      return false;
    }
    const std::size_t frame_bytes = count_frame_bytes(input);
    if (input.size() < frame_bytes) break;

    const ConstBytes message = input.subspan(sizeof(header), message_bytes);
    input = input.subspan(frame_bytes);
    if (handshake_.is_complete()) {
      unread_payload_bytes_ = header.payload_bytes.value();
      has_had_payload_ |= unread_payload_bytes_ > 0;
      handle_frame(message, unread_payload_bytes_);
    } else {
      handle_handshake(message);
    }
    if (observer.expired() || !stream_) return false;
  }
  if (input.empty()) return true;
  partial_frame_.reserve(std::min(count_frame_bytes(input), kMaxMessageReadBytes));
  partial_frame_.assign(input.begin(), input.end());
  return true;
}

void Channel::copy_buffered_payload(ConstBytes input) {
  read_buffers_.clear();
  get_payload_buffers(std::min(unread_payload_bytes_, input.size()), read_buffers_);
  for (const MutableBytes buffer : read_buffers_) {
    std::memcpy(buffer.data(), input.data(), buffer.size());
    input = input.subspan(buffer.size());
  }
}

void Channel::handle_handshake(ConstBytes message) {
  proto::Handshake parsed;
  if (!parsed.ParseFromArray(message.data(), static_cast<int>(message.size()))) {
    return reject("the peer's first message is not a handshake");
  }
  Handshake::Step step = handshake_.handle_message(parsed);
  if (step.reply) append_frame(*step.reply, 0, output_);
  if (handshake_.is_complete()) output_ += std::exchange(early_output_, {});
  flush();
  if (!step.error.empty()) return reject(std::move(step.error));
  if (!handshake_.is_complete()) return;
  handshake_timer_.reset();
  handle_open();
}

template <typename Append>
void Channel::append_output(const Append& append) {
  std::string& output = handshake_.allows_output() ? output_ : early_output_;
  if (output.size() > kMaxOutputBytes) return;
  append(output);
  if (output.size() > kMaxOutputBytes) {
    write_error_ = std::make_error_code(std::errc::no_buffer_space);
    runtime_.post(lifetime_.guard([this] {
      reject(fmt::format("the peer left more than {} bytes unread", kMaxOutputBytes));
    }));
  }
}

void Channel::queue(const google::protobuf::MessageLite& message) {
  append_output([&](std::string& output) { append_frame(message, 0, output); });
}

void Channel::queue_encoded(std::string_view frames) {
  append_output([&](std::string& output) { output += frames; });
}

void Channel::send_encoded(std::span<const ConstBytes> parts) {
  std::size_t written_bytes = 0;
  if (is_open() && output_.empty() && !has_pending_payload() && !write_error_) {
    const IoResult result = stream_->write_some(parts, WriteMode::kMessage);
    write_error_ = result.error;
    written_bytes = result.byte_count;
  }
  for (const ConstBytes part : parts) {
    const ConstBytes rest = part.subspan(std::min(written_bytes, part.size()));
    written_bytes -= part.size() - rest.size();
    queue_encoded({reinterpret_cast<const char*>(rest.data()), rest.size()});
  }
  flush();
}

void Channel::send(const google::protobuf::MessageLite& message) {
  queue(message);
  flush();
}

void Channel::send_with_payload(const google::protobuf::MessageLite& message,
                                std::vector<ConstBytes> payload, WriteMode mode) {
  append_frame(message, sum_sizes(payload), output_);
  payload_ = std::move(payload);
  payload_index_ = 0;
  payload_position_ = output_.size();
  payload_mode_ = mode;
  flush();
}

void Channel::flush() {
  // After a write error the read side closes the channel, once it has delivered the remaining
  // input.
  if (!stream_ || is_write_blocked_ || is_write_running_ || write_error_) return;
  while (output_offset_ < output_.size() || has_pending_payload()) {
    if (write_next()) continue;
    if (write_error_) return;
    if (!is_write_running_) wait_for_space();
    break;
  }
  if (output_offset_ >= output_.size() / 2) {
    output_.erase(0, output_offset_);
    payload_position_ -= std::min(payload_position_, output_offset_);
    output_offset_ = 0;
    if (output_.empty() && output_.capacity() > kMaxRetainedOutputBytes) output_.shrink_to_fit();
  }
}

void Channel::wait_for_space() {
  is_write_blocked_ = true;
  stream_->wait_writable([this] {
    is_write_blocked_ = false;
    const bool had_pending_payload = has_pending_payload();
    flush();
    if (!had_pending_payload) return handle_output_space();
    if (!has_pending_payload()) handle_payload_written();
  });
}

void Channel::finish_write(const IoResult& result) {
  is_write_running_ = false;
  if (record_payload_write(result)) {
    flush();
    handle_payload_written();
  } else if (!write_error_) {
    wait_for_space();
  }
}

bool Channel::write_next() {
  const std::size_t output_end = has_pending_payload() ? payload_position_ : output_.size();
  if (output_offset_ < output_end) {
    const ConstBytes bytes =
        std::as_bytes(std::span(output_).subspan(output_offset_, output_end - output_offset_));
    const IoResult result =
        stream_->write_some({&bytes, 1}, has_pending_payload() ? WriteMode::kMessageBeforePayload
                                                               : WriteMode::kMessage);
    write_error_ = result.error;
    output_offset_ += result.byte_count;
    has_reached_host_ |= result.byte_count > 0;
    return !result.error && result.byte_count == bytes.size();
  }
  const std::span<const ConstBytes> buffers = std::span(payload_).subspan(payload_index_);
  // `handle_stream_release` can keep the stream for longer than the channel exists.
  is_write_running_ = stream_->start_write(
      buffers, payload_mode_, [this, observer = lifetime_.observe()](const IoResult& result) {
        if (!observer.expired() && stream_) finish_write(result);
      });
  return !is_write_running_ && record_payload_write(stream_->write_some(buffers, payload_mode_));
}

bool Channel::record_payload_write(const IoResult& result) {
  if (result.error) write_error_ = result.error;
  for (std::size_t byte_count = result.byte_count; byte_count > 0;) {
    ConstBytes& buffer = payload_[payload_index_];
    const std::size_t written_bytes = std::min(byte_count, buffer.size());
    buffer = buffer.subspan(written_bytes);
    byte_count -= written_bytes;
    if (buffer.empty()) ++payload_index_;
  }
  return !has_pending_payload();
}

}  // namespace kvhandoff::net
