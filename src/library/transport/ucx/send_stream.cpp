#include <algorithm>
#include <cstring>
#include <optional>

#include "library/transport/task_slot.h"
#include "library/transport/ucx/streams.h"

namespace kvhandoff::transport::ucx {
namespace {

constexpr std::size_t kMaxInlineBytes = std::size_t{64} << 10;
/// A shared-memory queue has 64 entries and frees them 32 at a time, so it always has room for the
/// announcements of this many segments.
constexpr std::size_t kMaxPendingSegments = 30;

class SendStream final : public Stream {
 public:
  SendStream(WorkerEnvironment environment, std::unique_ptr<Stream> socket)
      : environment_(std::move(environment)), socket_(std::move(socket)) {
    wait_for_greeting();
  }

  IoResult read_some(std::span<const MutableBytes> buffers) override {
    if (!peer_address_) return {.error = greeting_error_};
    const IoResult result = socket_->read_some(buffers);
    if (result.error) {
      // Shared memory would not notice for seconds.
      write_error_ = result.error;
      worker_.reset();
      notify_if_writable();
    }
    return result;
  }

  IoResult write_some(std::span<const ConstBytes> buffers, WriteMode mode) override {
    if (write_error_ || !peer_address_ || is_socket_full_) return {.error = write_error_};
    std::size_t byte_count = 0;
    if (mode == WriteMode::kMessage || mode == WriteMode::kMessageBeforePayload) {
      byte_count = append_inline(buffers);
    } else {
      try {
        byte_count = send_segments(buffers);
      } catch (const std::system_error& error) {
        write_error_ = error.code();
      }
    }
    flush_after_write(mode);
    return write_error_ ? IoResult{.error = write_error_} : IoResult{.byte_count = byte_count};
  }

  void wait_readable(Task task) override {
    on_readable_.set(std::move(task));
    start_read_wait();
  }

  void wait_writable(Task task) override {
    on_writable_.set(std::move(task));
    notify_if_writable();
  }

  [[nodiscard]] bool is_one_sided() const override { return false; }

 private:
  void wait_for_greeting() {
    socket_->wait_readable([this] {
      greeting_error_ = write_error_ = read_greeting();
      if (!peer_address_ && !greeting_error_) return wait_for_greeting();
      start_read_wait();
      notify_if_writable();
    });
  }

  /// Reads the header and then the address, and nothing beyond them.
  std::error_code read_greeting() {
    while (!peer_address_) {
      const MutableBytes rest =
          std::as_writable_bytes(std::span(greeting_).subspan(greeting_size_));
      const IoResult result = socket_->read_some({&rest, 1});
      greeting_size_ += result.byte_count;
      if (result.byte_count < rest.size()) return result.error;
      if (greeting_size_ > sizeof(RecordHeader)) {
        peer_address_ = greeting_.substr(sizeof(RecordHeader));
        break;
      }
      RecordHeader header{};
      std::memcpy(&header, greeting_.data(), sizeof(header));
      const std::size_t address_bytes = header.byte_count.value();
      if (RecordKind{header.kind.value()} != RecordKind::kWorkerAddress || address_bytes == 0 ||
          address_bytes > kMaxWorkerAddressBytes) {
        return std::make_error_code(std::errc::protocol_error);
      }
      greeting_.resize(sizeof(header) + address_bytes);
    }
    return {};
  }

  void start_read_wait() {
    if (greeting_error_) {
      environment_.runtime.post(on_readable_.make_handler());
    } else if (peer_address_) {
      socket_->wait_readable(on_readable_.make_handler());
    }
  }

  std::size_t append_inline(std::span<const ConstBytes> buffers) {
    std::size_t byte_count = 0;
    for (const ConstBytes buffer : buffers) {
      const std::size_t size = std::min(buffer.size(), kMaxInlineBytes - byte_count);
      if (size == 0) continue;
      append_record_header(RecordKind::kInline, size, output_);
      output_.append(reinterpret_cast<const char*>(buffer.data()), size);
      byte_count += size;
    }
    return byte_count;
  }

  std::size_t send_segments(std::span<const ConstBytes> buffers) {
    if (!worker_) connect_worker();
    worker_->poll();
    std::size_t byte_count = 0;
    std::vector<std::byte> copy;
    for (ConstBytes buffer : buffers) {
      while (!buffer.empty()) {
        if (copy.empty() && !can_send_segment()) return byte_count;
        const std::size_t size = std::min(buffer.size(), kMaxSegmentBytes - copy.size());
        copy.insert(copy.end(), buffer.data(), buffer.data() + size);
        if (copy.size() == kMaxSegmentBytes) send_copy(std::exchange(copy, {}));
        buffer = buffer.subspan(size);
        byte_count += size;
      }
    }
    if (!copy.empty()) send_copy(std::move(copy));
    return byte_count;
  }

  void send_copy(std::vector<std::byte> segment) {
    append_record_header(RecordKind::kCopiedSegment, segment.size(), output_);
    worker_->send_copy(std::move(segment));
  }

  void connect_worker() {
    worker_.emplace(environment_, [this] { notify_if_writable(); });
    worker_->connect_to_receiver(*peer_address_);
    append_address_record(*worker_, output_);
  }

  bool can_send_segment() {
    return !worker_ || worker_->count_pending_sends() < kMaxPendingSegments;
  }

  void flush_after_write(WriteMode mode) {
    if (write_error_ || output_.size() >= kMaxInlineBytes ||
        mode != WriteMode::kMessageBeforePayload) {
      flush_output();
    }
  }

  void flush_output_and_notify() {
    flush_output();
    notify_if_writable();
  }

  void flush_output() {
    if (!write_error_) write_error_ = write_output(*socket_, output_);
    is_socket_full_ = !write_error_ && !output_.empty();
    if (is_socket_full_) socket_->wait_writable([this] { flush_output_and_notify(); });
  }

  void notify_if_writable() {
    if (!on_writable_.is_pending()) return;
    try {
      if (!write_error_ && (!peer_address_ || is_socket_full_ || !can_send_segment())) return;
    } catch (const std::system_error& error) {
      write_error_ = error.code();
    }
    environment_.runtime.post(on_writable_.make_handler());
  }

  WorkerEnvironment environment_;
  std::optional<Worker> worker_;
  /// Closed before the worker is destroyed, so that the peer does not connect to its stale address.
  std::unique_ptr<Stream> socket_;

  std::string greeting_ = std::string(sizeof(RecordHeader), '\0');
  std::size_t greeting_size_ = 0;
  std::error_code greeting_error_;
  std::optional<std::string> peer_address_;

  /// Records that the socket has not accepted yet.
  std::string output_;
  bool is_socket_full_ = false;
  std::error_code write_error_;
  TaskSlot on_readable_;
  TaskSlot on_writable_;
};

}  // namespace

std::unique_ptr<Stream> create_send_stream(const WorkerEnvironment& environment,
                                           std::unique_ptr<Stream> socket) {
  return std::make_unique<SendStream>(environment, std::move(socket));
}

}  // namespace kvhandoff::transport::ucx
