// Where one rank keeps the heads of each group's pages.
#pragma once

#include <span>

#include "kvhandoff/paged/layout.h"
#include "kvhandoff/paged_cache.h"

namespace kvhandoff::paged {

/// A layer count that includes every layer of a group.
inline constexpr std::size_t kAllLayers = SIZE_MAX;

/// See `Section`.
struct Segment {
  /// Of the rank's first head, within the bytes of a page of the `PagedCache`.
  std::size_t offset = 0;
  std::size_t head_count = 0;
  std::size_t head_bytes = 0;
  /// Within its group, a segment is final no later than those with a higher index. Instances that
  /// disagree on that order transfer a part only when all of it is final.
  std::size_t layer_index = 0;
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

/// Adjacent blocks of equal size in a page.
struct BlockRange {
  std::size_t offset = 0;
  std::size_t block_bytes = 0;
  std::size_t block_count = 0;

  bool operator==(const BlockRange&) const = default;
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
  ///
  /// With `max_run_pages` above 1, `pages` is contiguous staging memory, and each run of
  /// `list_runs` is ordered by block and then by page: in a run of n pages, page i has the block at
  /// `offset` at `n * offset + i * block_bytes`. One layer of one shard is then contiguous, and so
  /// is one layer.
  RankCache(PagedCache pages, std::span<const GroupOptions> groups, std::size_t rank_index,
            std::size_t rank_count, std::size_t max_decode_ranks, std::size_t max_run_pages = 1);

  /// One block for each segment of each page. Throws std::invalid_argument if this rank does not
  /// hold `shard`, and as `PagedCache::select_pages` does.
  [[nodiscard]] BlockList select_blocks(const Shard& shard,
                                        std::span<const std::int64_t> page_indices) const;

  /// Divides the pages of one part into runs of consecutive indices, and returns their sizes.
  [[nodiscard]] std::vector<std::size_t> list_runs(
      std::span<const std::int64_t> page_indices) const;
  /// What a device copy of the layers [first_layer, end_layer) of one part's `shards` has to move,
  /// by offset. A recurrent state is one block of a whole page, which belongs to the last layer.
  [[nodiscard]] std::vector<BlockRange> list_ranges(std::span<const Shard> shards,
                                                    std::size_t first_layer,
                                                    std::size_t end_layer) const;

  /// The segments of a shard are the columns of its blocks, and its pages are the rows.
  [[nodiscard]] const ColumnOrder& get_column_order(const Shard& shard) const;
  /// The number of columns that belong to the first `layer_count` layers.
  [[nodiscard]] std::size_t count_columns(const Shard& shard, std::size_t layer_count) const;
  /// The number of layers that are complete after the first `column_count` columns.
  [[nodiscard]] std::size_t count_layers(const Shard& shard, std::size_t column_count) const;

  [[nodiscard]] const PagedCache& get_pages() const { return pages_; }
  [[nodiscard]] const Layout& get_layout() const { return layout_; }
  [[nodiscard]] std::size_t get_rank_index() const { return rank_index_; }

 private:
  struct SectionSegments {
    std::vector<Segment> segments;
    ColumnOrder column_order;
    /// In `column_order`.
    std::vector<std::size_t> layer_indices;
  };

  [[nodiscard]] static SectionSegments select_segments(const GroupOptions& group,
                                                       const Section& section);
  [[nodiscard]] const SectionSegments& get_section(const Shard& shard) const;
  [[nodiscard]] BlockList select_run_blocks(std::span<const std::size_t> offsets,
                                            std::size_t block_bytes,
                                            std::span<const std::int64_t> page_indices) const;
  void validate_segments(std::vector<Segment> segments) const;
  [[nodiscard]] std::size_t count_local_heads(std::size_t head_count) const;

  PagedCache pages_;
  Layout layout_;
  std::size_t rank_index_;
  std::size_t max_run_pages_;
  /// For each group and section.
  std::vector<std::vector<SectionSegments>> sections_;
};

}  // namespace kvhandoff::paged
