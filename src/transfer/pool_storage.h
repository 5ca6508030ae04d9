#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

#include "kvhandoff/blocks.h"

namespace kvhandoff {

/// The mapping and the free list behind a `BlockPool`, shared with its lists. Thread-safe.
class PoolStorage {
 public:
  explicit PoolStorage(const BlockPoolOptions& options);
  PoolStorage(const PoolStorage&) = delete;
  PoolStorage& operator=(const PoolStorage&) = delete;
  ~PoolStorage();

  /// Returns the lowest `block_count` free addresses in ascending order, or none if too few are
  /// free.
  [[nodiscard]] std::vector<std::byte*> allocate_blocks(std::size_t block_count);
  /// `addresses` ascend. Both functions skip null entries.
  void free_blocks(std::span<std::byte* const> addresses);
  void detach_blocks(std::span<std::byte* const> addresses) const;

  [[nodiscard]] std::size_t get_block_bytes() const { return block_bytes_; }
  [[nodiscard]] std::size_t get_block_count() const { return block_count_; }
  [[nodiscard]] std::size_t get_free_block_count() const { return free_block_count_; }

 private:
  /// Unmaps the pages of the blocks at `min_offset` and beyond. Returns false and sets errno if the
  /// kernel refuses.
  [[nodiscard]] bool discard_pages(std::span<std::byte* const> addresses,
                                   std::size_t min_offset) const;

  const std::size_t block_bytes_;
  /// Whole pages, so that detaching one block never affects another.
  const std::size_t stride_bytes_;
  const std::size_t block_count_;
  const std::size_t resident_bytes_;
  MutableBytes mapping_;
  /// The first huge page boundary in `mapping_`.
  std::byte* base_ = nullptr;

  std::mutex mutex_;
  /// One bit for each block, set while it is allocated.
  std::vector<std::uint64_t> allocation_words_;
  /// Every word below this index is full.
  std::size_t first_free_word_ = 0;
  std::atomic<std::size_t> free_block_count_;
};

}  // namespace kvhandoff
