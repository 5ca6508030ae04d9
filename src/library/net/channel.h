// Authenticated, framed messages over a stream. Every connection between nodes is a channel.
//
// A frame is the message's size and the payload's size, each as 32 little-endian bits, then the
// Protocol Buffers message, then the payload. Only data connections carry payload.
#pragma once

#include <google/protobuf/message_lite.h>

#include <memory>
#include <string>
#include <vector>

#include "kvhandoff/runtime.h"
#include "library/net/handshake.h"
#include "library/net/lifetime.h"

namespace kvhandoff::net {

/// Holds a prompt of the largest size with room to spare.
inline constexpr std::size_t kMaxMessageBytes = std::size_t{1} << 20;
/// A peer that leaves this much output unread is disconnected.
inline constexpr std::size_t kMaxOutputBytes = std::size_t{64} << 20;

enum class CloseCause {
  /// The connection ended or was never established. The peer may still be reading.
  kStreamEnd,
  /// The peer failed authentication or broke the protocol.
  kRejected,
  /// This side has no further use for the connection.
  kLocal,
};

struct CloseReason {
  CloseCause cause = CloseCause::kLocal;
  std::string description;
  /// Nothing listens at the peer's address.
  bool is_refused = false;
};

/// Appends the frame of a serialized message, for `Channel::queue_encoded`.
void append_frame(std::string_view message, std::string& frames);
/// Returns the start of a frame, for `Channel::send_encoded`. The `field_bytes` that follow it are
/// the value of the field `field_number`, which `message` lacks.
[[nodiscard]] std::string encode_frame_start(const google::protobuf::MessageLite& message,
                                             int field_number, std::size_t field_bytes);

/// The base class of a connection. A handler may destroy the channel. `send` never runs a handler.
class Channel {
 public:
  Channel(Runtime& runtime, std::unique_ptr<Stream> stream, Side side, std::string secret);
  virtual ~Channel() = default;

  /// Queues `message` and writes what the stream takes.
  void send(const google::protobuf::MessageLite& message);
  /// Queues `message` for the next `flush` or `send`, so that several share a system call.
  void queue(const google::protobuf::MessageLite& message);
  /// Like `queue`, for messages that were encoded once for many channels.
  void queue_encoded(std::string_view frames);
  /// Like `send`, for the parts of whole frames. It copies only what the stream does not take.
  void send_encoded(std::span<const ConstBytes> parts);
  void flush();
  [[nodiscard]] bool is_open() const { return stream_ != nullptr && handshake_.is_complete(); }
  /// Whether the stream has taken a byte, which it does only after the peer's host has answered.
  [[nodiscard]] bool has_reached_host() const { return has_reached_host_; }

 protected:
  /// The handshake has completed.
  virtual void handle_open() {}
  /// Any bytes arrived. It must not destroy the channel.
  virtual void handle_input() {}
  virtual void handle_frame(ConstBytes message, std::size_t payload_bytes) = 0;
  /// Appends the destination of the next payload bytes, between 1 and `max_bytes` of them.
  virtual void get_payload_buffers(std::size_t /*max_bytes*/,
                                   std::vector<MutableBytes>& /*buffers*/) {}
  /// `byte_count` payload bytes were written to the buffers last returned.
  virtual void handle_payload(std::size_t /*byte_count*/) {}
  /// A payload that `send_with_payload` could not write at once has been written.
  virtual void handle_payload_written() {}
  /// The stream has taken further output after it had been full. No payload was pending.
  virtual void handle_output_space() {}
  /// Precedes `handle_close`. Unless it keeps `stream`, that closes the connection.
  virtual void handle_stream_release(std::unique_ptr<Stream> /*stream*/) {}
  /// The channel is closed and no other handler runs afterwards.
  virtual void handle_close(const CloseReason& reason) = 0;

  /// Requires an open channel and no pending payload. `payload` stays valid while it is pending.
  void send_with_payload(const google::protobuf::MessageLite& message,
                         std::vector<ConstBytes> payload, WriteMode mode);
  [[nodiscard]] bool has_pending_payload() const { return payload_index_ < payload_.size(); }
  /// Another thread writes the pending payload, so the peer may have received all of it.
  [[nodiscard]] bool is_write_running() const { return is_write_running_; }
  /// The bytes of the queued messages that the stream has not taken.
  [[nodiscard]] std::size_t count_unsent_bytes() const {
    return early_output_.size() + output_.size() - output_offset_;
  }
  /// False if the latest reads ended at their limit for one turn of the event loop.
  [[nodiscard]] bool is_input_drained() const { return is_input_drained_; }
  [[nodiscard]] bool is_one_sided() const { return is_one_sided_; }
  /// Requires an open channel. The caller neither reads nor writes it.
  [[nodiscard]] Stream& get_stream() const { return *stream_; }
  /// How much payload the channel chose to let accumulate before the current read.
  [[nodiscard]] std::size_t get_awaited_payload_bytes() const { return awaited_payload_bytes_; }
  /// The total of all reads, the current one included.
  [[nodiscard]] std::uint64_t get_input_offset() const { return input_offset_; }
  /// Handles input now, until `end_offset` is reached or none is left. Returns false if the channel
  /// was closed or destroyed. A handler must not call it.
  [[nodiscard]] bool read_input_until(std::uint64_t end_offset);
  /// These close the stream and run `handle_close`, so the caller must not touch the channel again.
  void close(const CloseReason& reason);
  void reject(std::string description);
  [[nodiscard]] Runtime& get_runtime() const { return runtime_; }
  [[nodiscard]] const Lifetime& get_lifetime() const { return lifetime_; }

 private:
  void read_input();
  void wait_for_input(bool is_drained);
  /// These three return false if the channel was closed or destroyed.
  bool consume_payload(std::size_t byte_count);
  bool parse_input(ConstBytes input);
  /// Requires that `partial_frame_` is empty, and stores an incomplete last frame there.
  bool parse_frames(ConstBytes input);
  void copy_buffered_payload(ConstBytes input);
  void handle_handshake(ConstBytes message);
  /// Calls `append` with the output buffer, unless that is full.
  template <typename Append>
  void append_output(const Append& append);
  /// These two return false unless the stream has taken all that it was given.
  bool write_next();
  bool record_payload_write(const IoResult& result);
  void finish_write(const IoResult& result);
  void wait_for_space();

  Runtime& runtime_;
  std::unique_ptr<Stream> stream_;
  bool is_one_sided_;
  Handshake handshake_;
  std::unique_ptr<Timer> handshake_timer_;

  std::vector<std::byte> partial_frame_;
  std::uint64_t input_offset_ = 0;
  bool has_had_payload_ = false;
  bool is_input_drained_ = true;
  std::size_t unread_payload_bytes_ = 0;
  std::size_t awaited_payload_bytes_ = 0;
  std::vector<MutableBytes> read_buffers_;

  /// Messages that wait for the handshake.
  std::string early_output_;
  std::string output_;
  std::size_t output_offset_ = 0;
  /// The pending payload goes on the wire after `output_[0, payload_position_)`.
  std::vector<ConstBytes> payload_;
  std::size_t payload_index_ = 0;
  std::size_t payload_position_ = 0;
  WriteMode payload_mode_ = WriteMode::kCopyPayload;
  bool has_reached_host_ = false;
  bool is_write_blocked_ = false;
  bool is_write_running_ = false;
  std::error_code write_error_;
  Lifetime lifetime_;
};

/// A channel whose incoming messages have one type.
template <typename Incoming>
class MessageChannel : public Channel {
 public:
  using Channel::Channel;

 protected:
  virtual void handle_message(const Incoming& message) = 0;
  virtual void handle_message_with_payload(const Incoming& /*message*/,
                                           std::size_t /*payload_bytes*/) {
    reject("a message has unexpected payload");
  }

 private:
  void handle_frame(ConstBytes bytes, std::size_t payload_bytes) final {
    Incoming message;
    if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      reject("a message is not a valid " + message.GetTypeName());
    } else if (payload_bytes > 0) {
      handle_message_with_payload(message, payload_bytes);
    } else {
      handle_message(message);
    }
  }
};

}  // namespace kvhandoff::net
