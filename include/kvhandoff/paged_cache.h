// Block lists for the pages of an engine's KV cache.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "kvhandoff/blocks.h"

namespace kvhandoff {

/// One layer's tensor, in host memory.
struct CacheLayer {
  std::byte* data = nullptr;
  std::size_t element_bytes = 0;
  std::vector<std::int64_t> shape;
  /// In bytes, one for each axis.
  std::vector<std::int64_t> strides;
  /// The axis that page indices select from: 0 for (pages, 2, ...), and 1 for (2, pages, ...).
  std::size_t page_axis = 0;
};

/// Maps page indices to blocks. A page's bytes are its elements in each layer in turn, in row-major
/// order and without padding. So two caches exchange pages correctly if their layers have equal
/// types, and equal shapes apart from the page axis, whatever their strides. The layers' memory
/// must not be remapped while the cache is in use. Thread-safe.
class PagedCache {
 public:
  /// Layers may have different sizes. `block_bytes` must divide every contiguous range of a page.
  /// By default it is the largest size that does; set it if the peer's default is smaller. Throws
  /// std::invalid_argument if the layers differ in their page count or share memory, or if the axes
  /// of a page are not in memory order.
  explicit PagedCache(std::span<const CacheLayer> layers,
                      std::optional<std::size_t> block_bytes = std::nullopt);

  /// The blocks of `page_indices[0]` in all layers, then those of `page_indices[1]`, and so on. So
  /// a prefix of the tokens is a prefix of the blocks. The list keeps `owner` alive. Throws as
  /// `get_layout` does.
  [[nodiscard]] BlockList select_pages(std::span<const std::int64_t> page_indices,
                                       std::shared_ptr<void> owner = nullptr) const;
  /// The layout of `select_pages`. Throws std::invalid_argument if `page_indices` is empty, repeats
  /// an index or has one outside the cache.
  [[nodiscard]] BlockLayout get_layout(std::span<const std::int64_t> page_indices) const;
  /// A cache whose page has one block for each of `offsets`: the `range_bytes` bytes from there on
  /// in this cache's page. Throws std::invalid_argument unless each range is contiguous memory.
  [[nodiscard]] PagedCache select_ranges(std::span<const std::size_t> offsets,
                                         std::size_t range_bytes) const;

  /// One block of `block_bytes` at each of `offsets`, which count from the start of the first page.
  /// Throws std::invalid_argument unless the cache `is_contiguous` and contains the blocks.
  [[nodiscard]] BlockList select_offsets(std::span<const std::size_t> offsets,
                                         std::size_t block_bytes) const;

  /// Whether each page is one block, which follows that of the previous page.
  [[nodiscard]] bool is_contiguous() const;
  [[nodiscard]] std::size_t get_page_count() const { return page_count_; }
  [[nodiscard]] std::size_t get_block_bytes() const { return block_bytes_; }
  /// Over all layers.
  [[nodiscard]] std::size_t get_blocks_per_page() const { return first_page_blocks_.size(); }

 private:
  friend class rdma::Memory;

  struct Block {
    std::byte* address;
    /// The distance to the same block of the next page.
    std::int64_t page_stride;
  };

  PagedCache() = default;

  [[nodiscard]] BlockList create_blocks(std::vector<std::byte*> addresses, std::size_t block_bytes,
                                        std::shared_ptr<void> owner) const;

  std::size_t page_count_ = 0;
  std::size_t block_bytes_ = 0;
  std::vector<Block> first_page_blocks_;
  bool is_process_private_ = false;
  std::shared_ptr<rdma::Memory> rdma_memory_;
};

}  // namespace kvhandoff
