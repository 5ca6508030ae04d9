#include <algorithm>
#include <cstring>
#include <optional>

#include "library/transport/task_slot.h"
#include "library/transport/ucx/streams.h"

namespace kvhandoff::transport::ucx {
namespace {

/// Each poll copies up to a few entries of 8 KiB.
constexpr int kMaxPollsPerRead = 64;

[[noreturn]] void throw_error(std::errc error) {
  throw std::system_error(std::make_error_code(error));
}

class ReceiveStream final : public Stream {
 public:
  ReceiveStream(const WorkerEnvironment& environment, std::unique_ptr<Stream> socket)
      : runtime_(environment.runtime), socket_(std::move(socket)) {
    try {
      worker_.emplace(environment, [this] { notify_if_readable(); });
      append_address_record(*worker_, greeting_);
      send_greeting();
    } catch (const std::system_error& error) {
      fail(error.code());
    }
  }

  IoResult read_some(std::span<const MutableBytes> buffers) override {
    std::size_t byte_count = 0;
    try {
      if (!error_) fill_buffers(buffers, byte_count);
    } catch (const std::system_error& error) {
      fail(error.code());
    }
    return byte_count > 0 ? IoResult{.byte_count = byte_count} : IoResult{.error = error_};
  }

  IoResult write_some(std::span<const ConstBytes> buffers, WriteMode /*mode*/) override {
    if (error_ || !greeting_.empty()) return {.error = error_};
    return socket_->write_some(buffers, WriteMode::kMessage);
  }

  void wait_readable(Task task) override {
    on_readable_.set(std::move(task));
    if (notify_if_readable()) return;
    // Also while a segment is awaited, because only the socket tells that the peer is gone.
    if (unread_input_.size() < input_.size()) socket_->wait_readable(on_readable_.make_handler());
  }

  void wait_writable(Task task) override {
    on_writable_.set(std::move(task));
    if (error_) {
      runtime_.post(on_writable_.make_handler());
    } else if (greeting_.empty()) {
      socket_->wait_writable(on_writable_.make_handler());
    }
  }

  [[nodiscard]] bool is_one_sided() const override { return false; }

 private:
  void send_greeting() {
    // The next read or write finds the same error.
    if (write_output(*socket_, greeting_)) greeting_.clear();
    if (!greeting_.empty()) {
      socket_->wait_writable([this] { send_greeting(); });
    } else if (on_writable_.is_pending()) {
      runtime_.post(on_writable_.make_handler());
    }
  }

  void fail(std::error_code error) {
    error_ = error;
    worker_.reset();
  }

  void fill_buffers(std::span<const MutableBytes> buffers, std::size_t& byte_count) {
    for (MutableBytes buffer : buffers) {
      while (!buffer.empty()) {
        if (record_bytes_ == 0 && !parse_header()) return;
        if (record_kind_ == RecordKind::kWorkerAddress) {
          if (!connect_worker()) return;
          continue;
        }
        const std::size_t size =
            record_kind_ == RecordKind::kInline ? read_inline(buffer) : read_segment(buffer);
        if (size == 0) return;
        buffer = buffer.subspan(size);
        record_bytes_ -= size;
        byte_count += size;
      }
    }
  }

  void read_socket() {
    if (socket_error_) return;
    const std::size_t kept_bytes = unread_input_.size();
    std::memmove(input_.data(), unread_input_.data(), kept_bytes);
    const MutableBytes space = MutableBytes(input_).subspan(kept_bytes);
    const IoResult result = socket_->read_some({&space, 1});
    socket_error_ = result.error;
    unread_input_ = ConstBytes(input_).first(kept_bytes + result.byte_count);
  }

  /// Returns whether `byte_count` bytes are buffered. Throws if they will never arrive.
  bool require_input(std::size_t byte_count) {
    if (unread_input_.size() < byte_count) read_socket();
    if (unread_input_.size() >= byte_count) return true;
    if (socket_error_) throw std::system_error(socket_error_);
    return false;
  }

  bool parse_header() {
    RecordHeader header{};
    if (!require_input(sizeof(header))) return false;
    std::memcpy(&header, unread_input_.data(), sizeof(header));
    unread_input_ = unread_input_.subspan(sizeof(header));
    record_kind_ = RecordKind{header.kind.value()};
    record_bytes_ = header.byte_count.value();
    if (record_bytes_ == 0 || record_bytes_ > get_max_record_bytes()) {
      throw_error(std::errc::protocol_error);
    }
    return true;
  }

  /// Returns 0 if no record of the current kind is allowed now.
  [[nodiscard]] std::size_t get_max_record_bytes() const {
    switch (record_kind_) {
      case RecordKind::kWorkerAddress:
        return is_worker_connected_ ? 0 : kMaxWorkerAddressBytes;
      case RecordKind::kInline:
        return SIZE_MAX;
      case RecordKind::kCopiedSegment:
        return is_worker_connected_ ? kMaxSegmentBytes : 0;
    }
    return 0;
  }

  /// This side sends nothing, but only closing an endpoint of its own cancels a receive.
  bool connect_worker() {
    if (!require_input(record_bytes_)) return false;
    // The address of a worker that has been destroyed may belong to another one by now.
    check_socket();
    worker_->connect_to_sender(
        {reinterpret_cast<const char*>(unread_input_.data()), record_bytes_});
    unread_input_ = unread_input_.subspan(std::exchange(record_bytes_, 0));
    is_worker_connected_ = true;
    return true;
  }

  std::size_t read_inline(MutableBytes buffer) {
    if (!require_input(1)) return 0;
    return move_bytes(unread_input_, buffer.first(std::min(buffer.size(), record_bytes_)));
  }

  std::size_t read_segment(MutableBytes buffer) {
    if (unread_bounce_.empty()) {
      if (!worker_->has_segment() && !(worker_->poll() && worker_->has_segment())) {
        return check_socket();
      }
      bounce_buffer_.resize(std::max(bounce_buffer_.size(), record_bytes_));
      const MutableBytes destination = MutableBytes(bounce_buffer_).first(record_bytes_);
      worker_->start_receive(destination);
      unread_bounce_ = destination;
    }
    if (!poll_until_received()) return check_socket();
    return move_bytes(unread_bounce_, buffer);
  }

  bool poll_until_received() {
    for (int poll_count = 0; poll_count < kMaxPollsPerRead && worker_->is_receiving();
         ++poll_count) {
      if (!worker_->poll()) break;
    }
    return !worker_->is_receiving();
  }

  /// Returns 0 bytes for a segment that is still awaited, or throws if its sender is gone.
  std::size_t check_socket() {
    read_socket();
    if (socket_error_) throw std::system_error(socket_error_);
    return 0;
  }

  static std::size_t move_bytes(ConstBytes& source, MutableBytes destination) {
    const std::size_t size = std::min(source.size(), destination.size());
    std::memcpy(destination.data(), source.data(), size);
    source = source.subspan(size);
    return size;
  }

  bool is_readable() {
    if (error_ || socket_error_) return true;
    if (record_bytes_ == 0) return unread_input_.size() >= sizeof(RecordHeader);
    if (record_kind_ == RecordKind::kWorkerAddress) return unread_input_.size() >= record_bytes_;
    if (record_kind_ == RecordKind::kInline) return !unread_input_.empty();
    return unread_bounce_.empty() ? worker_->has_segment() : !worker_->is_receiving();
  }

  bool notify_if_readable() {
    try {
      if (!on_readable_.is_pending() || !is_readable()) return false;
    } catch (const std::system_error& error) {
      fail(error.code());
    }
    runtime_.post(on_readable_.make_handler());
    return true;
  }

  Runtime& runtime_;
  std::unique_ptr<Stream> socket_;
  /// Receives the segments, which may complete after a read has returned.
  std::vector<std::byte> bounce_buffer_;
  /// Declared after the socket and the bounce buffer, so that it is destroyed before them.
  std::optional<Worker> worker_;
  std::string greeting_;

  std::vector<std::byte> input_ = std::vector<std::byte>(kMaxWorkerAddressBytes);
  ConstBytes unread_input_{input_.data(), 0};
  ConstBytes unread_bounce_;
  RecordKind record_kind_ = RecordKind::kInline;
  /// What is left of the current record.
  std::size_t record_bytes_ = 0;
  bool is_worker_connected_ = false;

  /// Becomes `error_` when the buffered input has been read.
  std::error_code socket_error_;
  std::error_code error_;
  TaskSlot on_readable_;
  TaskSlot on_writable_;
};

}  // namespace

std::unique_ptr<Stream> create_receive_stream(const WorkerEnvironment& environment,
                                              std::unique_ptr<Stream> socket) {
  return std::make_unique<ReceiveStream>(environment, std::move(socket));
}

}  // namespace kvhandoff::transport::ucx
