#pragma once

#include <atomic>
#include <cstddef>
#include <memory>
#include <utility>

#include "http/message.h"

namespace kvhandoff::http {

/// The bytes of all claims of one server, which `ServerOptions::max_total_body_bytes` limits.
using MemoryTotal = std::shared_ptr<std::atomic<std::size_t>>;

[[nodiscard]] inline MemoryTotal create_memory_total() {
  return std::make_shared<std::atomic<std::size_t>>();
}

/// Counts the bytes of one buffer towards a total, until it is destroyed on any thread.
class MemoryClaim {
 public:
  explicit MemoryClaim(MemoryTotal total) : total_(std::move(total)) {}
  MemoryClaim(MemoryClaim&& other) noexcept
      // NOLINTNEXTLINE(performance-move-constructor-init): `other` stays usable.
      : byte_count_(std::exchange(other.byte_count_, 0)), total_(other.total_) {}
  ~MemoryClaim() { set_byte_count(0); }

  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }
  void set_byte_count(std::size_t byte_count) {
    if (byte_count != byte_count_) *total_ += byte_count - std::exchange(byte_count_, byte_count);
  }
  /// Returns the result, and leaves this claim with 0 bytes.
  [[nodiscard]] MemoryClaim take_bytes() { return std::move(*this); }

 private:
  std::size_t byte_count_ = 0;
  MemoryTotal total_;
};

[[nodiscard]] inline RequestError create_memory_error(std::size_t max_byte_count) {
  return {503, "too_many_uploads", "",
          "the request bodies that are incomplete or queued, and the unread responses, exceed " +
              std::to_string(max_byte_count) + " bytes in total"};
}

}  // namespace kvhandoff::http
