// The memory of one request's state, from a pool or from the caller.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "kvhandoff/types.h"

namespace kvhandoff {

inline constexpr std::size_t kMaxBlockBytes = std::size_t{1} << 30;
inline constexpr std::size_t kMaxBlockCount = std::size_t{1} << 24;

/// A byte sequence cut into blocks of `block_bytes`. The last block may be shorter.
struct BlockLayout {
  std::size_t block_bytes = 0;
  std::size_t total_bytes = 0;

  [[nodiscard]] std::size_t get_block_count() const;
  /// Requires `block_index < get_block_count()`.
  [[nodiscard]] std::size_t get_block_size(std::size_t block_index) const;
  /// The layout of blocks `stripe_index`, `stripe_index + stripe_count`, and so on. Throws
  /// std::invalid_argument unless `stripe_index < stripe_count`.
  [[nodiscard]] BlockLayout get_stripe(std::size_t stripe_index, std::size_t stripe_count) const;
  /// Throws std::invalid_argument if a size is 0, or exceeds kMaxBlockBytes or kMaxBlockCount.
  void validate() const;
  bool operator==(const BlockLayout&) const = default;
};

/// Treats blocks as a row-major table, such as pages by layers, and lists its column indices in the
/// order in which they become final. Empty means that the blocks become final in their own order.
using ColumnOrder = std::vector<std::uint32_t>;

class PoolStorage;
namespace rdma {
class Memory;
}  // namespace rdma

/// The blocks of one request, in order. Whoever holds the list may use the memory, so the library
/// takes it for as long as I/O can touch it. Destroying a pooled list returns its blocks.
class BlockList {
 public:
  BlockList() = default;
  /// Wraps caller-owned memory: one address for each block. The list keeps `owner` alive. Throws
  /// std::invalid_argument if `layout` is invalid or has another block count.
  BlockList(BlockLayout layout, std::vector<std::byte*> addresses,
            std::shared_ptr<void> owner = nullptr);
  /// Wraps contiguous caller-owned memory.
  BlockList(MutableBytes memory, std::size_t block_bytes, std::shared_ptr<void> owner = nullptr);
  BlockList(BlockList&& other) noexcept;
  BlockList& operator=(BlockList&& other) noexcept;
  ~BlockList();

  [[nodiscard]] const BlockLayout& get_layout() const { return layout_; }
  /// Throws std::out_of_range if the list does not hold that block. On a list from
  /// `BlockPool::reserve`, the first call for a block must not race with another for that block.
  [[nodiscard]] MutableBytes get_block(std::size_t block_index) const;
  [[nodiscard]] bool is_pooled() const { return pool_ != nullptr; }
  /// Whether no block lies in a shared mapping. Only such memory is sent by reference. Pools and
  /// `PagedCache` know the answer. For other lists, this can take milliseconds before Linux 6.11.
  [[nodiscard]] bool is_process_private() const;

 private:
  friend class BlockPool;
  friend class PagedCache;
  friend class PooledBlocks;
  friend class rdma::Memory;

  BlockLayout layout_;
  /// Null for a reserved block that has not been used yet.
  mutable std::vector<std::byte*> addresses_;
  /// The blocks that the library has not returned to the pool early.
  std::atomic<std::size_t> held_begin_ = 0;
  std::atomic<std::size_t> held_end_ = 0;
  std::shared_ptr<void> owner_;
  std::shared_ptr<PoolStorage> pool_;
  std::optional<bool> is_process_private_;
  /// Null for a pooled list.
  std::shared_ptr<rdma::Memory> rdma_memory_;
};

struct BlockPoolOptions {
  std::size_t block_bytes = std::size_t{2} << 20;
  std::size_t capacity_bytes = 0;
  /// How much the constructor touches, so that the first requests take no page faults.
  std::size_t prefault_bytes = 0;
  /// Blocks beyond this offset give their pages back to the system when they are freed. It applies
  /// only with `is_unpinned`.
  std::size_t resident_bytes = SIZE_MAX;
  /// Declares that nothing pins or registers the pool's memory, as cudaHostRegister, RDMA and
  /// io_uring do. The pool may then replace the pages of a block. That saves the sender's copy on
  /// the routes where the default needs one, such as between two containers of a host. It is off by
  /// default because a device would keep writing to the replaced pages, and consumers would get
  /// zeros. Turn it on if only the CPU accesses the pool. See journal/revocable-sends.md.
  bool is_unpinned = false;
};

/// Reusable blocks on huge pages, adjacent unless `is_unpinned` rounds each up to whole pages. It
/// hands out the lowest free addresses first. Lock-free. Its memory lives as long as any list.
class BlockPool {
 public:
  /// Throws std::invalid_argument if not even one block fits, and std::system_error if the
  /// capacity cannot be mapped.
  explicit BlockPool(const BlockPoolOptions& options);

  /// Returns blocks for `total_bytes`, or nothing if too few are free. Their contents are
  /// unspecified. Throws std::invalid_argument if `total_bytes` is 0.
  [[nodiscard]] std::optional<BlockList> allocate(std::size_t total_bytes);
  /// Like `allocate`, but each block gets its address at its first `get_block`, which cannot fail.
  /// Use it for a load that waits for prefill: running loads then get the touched pages.
  [[nodiscard]] std::optional<BlockList> reserve(std::size_t total_bytes);
  [[nodiscard]] std::size_t get_block_count() const;
  [[nodiscard]] std::size_t get_free_block_count() const;
  /// How many blocks, from the lowest address on, can be used without page faults.
  [[nodiscard]] std::size_t get_touched_block_count() const;

 private:
  friend class rdma::Memory;

  std::shared_ptr<PoolStorage> storage_;
};

}  // namespace kvhandoff
