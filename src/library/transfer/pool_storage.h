#pragma once

#include <atomic>
#include <cstdint>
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

  /// Returns false if fewer than `block_count` blocks are free.
  [[nodiscard]] bool reserve_blocks(std::size_t block_count);
  /// Returns the lowest unassigned address. Call it at most once for each reserved block.
  [[nodiscard]] std::byte* assign_address();
  /// One entry for each reserved block, which is null if it has no address.
  void free_blocks(std::span<std::byte* const> addresses);
  /// Returns false if the pool is not detachable. After a refusal by the kernel, it never is again.
  [[nodiscard]] bool detach_blocks(std::span<std::byte* const> addresses);

  [[nodiscard]] bool is_detachable() const { return is_detachable_; }
  [[nodiscard]] std::size_t get_block_bytes() const { return block_bytes_; }
  [[nodiscard]] std::size_t get_block_count() const { return block_count_; }
  [[nodiscard]] std::size_t get_free_block_count() const { return free_block_count_; }
  [[nodiscard]] std::size_t get_touched_block_count() const;
  /// Null if the pool has `is_unpinned`.
  [[nodiscard]] rdma::Memory* get_rdma_memory() const { return rdma_memory_.get(); }

 private:
  /// Unmaps the pages of the blocks at `min_offset` and beyond with `discard`. Returns false if the
  /// kernel refuses.
  [[nodiscard]] bool discard_pages(std::span<std::byte* const> addresses, std::size_t min_offset,
                                   bool (*discard)(MutableBytes)) const;

  const std::size_t block_bytes_;
  /// Whole pages in a detachable pool, so that detaching one block never affects another.
  const std::size_t stride_bytes_;
  const std::size_t block_count_;
  const std::size_t resident_bytes_;
  /// Whether the pool may replace its pages.
  std::atomic<bool> is_detachable_;
  MutableBytes mapping_;
  /// The first huge page boundary in `mapping_`.
  std::byte* base_ = nullptr;
  std::unique_ptr<rdma::Memory> rdma_memory_;

  /// One bit for each address, set while it is assigned. There is no lock, because a low-priority
  /// compute thread that held it could block the I/O thread.
  std::vector<std::atomic<std::uint64_t>> assignment_words_;
  /// Where the search starts. The words below it are full, unless a search raced with a free.
  std::atomic<std::size_t> first_free_word_ = 0;
  /// One beyond the highest block that was ever prefaulted or assigned.
  std::atomic<std::size_t> used_block_count_ = 0;
  /// Not reserved. It never exceeds the number of unassigned addresses that no reservation needs.
  std::atomic<std::size_t> free_block_count_;
};

/// The library's own operations on a list from a `BlockPool`. Ranges lie within the list.
class PooledBlocks {
 public:
  explicit PooledBlocks(BlockList& blocks);

  /// Whether `blocks` is from a pool that may replace its pages.
  [[nodiscard]] static bool is_detachable(const BlockList& blocks) {
    return blocks.is_pooled() && blocks.pool_->is_detachable();
  }
  /// Replaces the pages of blocks [begin, end) with new ones, so that the kernel keeps the old
  /// contents for any reader that still references them. Returns false if that is not possible.
  [[nodiscard]] bool detach_blocks(std::size_t begin, std::size_t end);
  /// Returns every block outside [begin, end) to the pool now. Another thread may use the blocks
  /// inside that range meanwhile.
  void retain_blocks(std::size_t begin, std::size_t end);

 private:
  BlockList& blocks_;
};

}  // namespace kvhandoff
