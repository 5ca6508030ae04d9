// Where one rank keeps the heads of each group's pages.
#pragma once

#include <span>

#include "kvhandoff/paged/layout.h"
#include "kvhandoff/paged_cache.h"

namespace kvhandoff::paged {

/// See `Section`.
struct Segment {
  /// Of the rank's first head, within the bytes of a page of the `PagedCache`.
  std::size_t offset = 0;
  std::size_t head_count = 0;
  std::size_t head_bytes = 0;
};

/// A `Group` as the engine declares it. Groups may use the same bytes of different pages.
struct GroupOptions {
  std::size_t page_tokens = 0;
  Retention retention = Retention::kAll;
  std::size_t retention_tokens = 0;
  /// In an order on which all instances agree.
  std::vector<Segment> segments{};
};

/// Consecutive heads of one section. Each shard of each part is one offer.
struct Shard {
  std::size_t group_index = 0;
  std::size_t section_index = 0;
  std::size_t first_head = 0;
  std::size_t head_count = 0;
};

/// Throws as `Layout::validate` does.
[[nodiscard]] Layout create_layout(std::span<const GroupOptions> groups, std::size_t rank_count,
                                   std::size_t max_decode_ranks);

/// Thread-safe.
class RankCache {
 public:
  /// `pages` is the KV cache, or the staging memory of one on a device. Throws
  /// std::invalid_argument if the layout is invalid, or a group's segments overlap or are not
  /// contiguous in `pages`.
  RankCache(PagedCache pages, std::span<const GroupOptions> groups, std::size_t rank_index,
            std::size_t rank_count, std::size_t max_decode_ranks);

  /// One block for each segment of each page. Throws std::invalid_argument if this rank does not
  /// hold `shard`, and as `PagedCache::select_pages` does.
  [[nodiscard]] BlockList select_blocks(const Shard& shard,
                                        std::span<const std::int64_t> page_indices) const;

  [[nodiscard]] const PagedCache& get_pages() const { return pages_; }
  [[nodiscard]] const Layout& get_layout() const { return layout_; }
  [[nodiscard]] std::size_t get_rank_index() const { return rank_index_; }

 private:
  void validate_segments(std::vector<Segment> segments) const;
  [[nodiscard]] std::size_t count_local_heads(std::size_t head_count) const;

  PagedCache pages_;
  Layout layout_;
  std::size_t rank_index_;
  std::vector<GroupOptions> groups_;
};

}  // namespace kvhandoff::paged
