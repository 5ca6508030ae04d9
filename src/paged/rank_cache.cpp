#include "kvhandoff/paged/rank_cache.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <stdexcept>

namespace kvhandoff::paged {
namespace {

bool has_same_shape(const Segment& segment, const Section& section) {
  return section.head_count == segment.head_count && section.head_bytes == segment.head_bytes;
}

}  // namespace

Layout create_layout(std::span<const GroupOptions> groups, std::size_t rank_count,
                     std::size_t max_decode_ranks) {
  Layout layout{rank_count, max_decode_ranks};
  for (const GroupOptions& group : groups) {
    std::vector<Section> sections;
    for (const Segment& segment : group.segments) {
      const auto section = std::ranges::find_if(sections, std::bind_front(has_same_shape, segment));
      if (section == sections.end()) {
        sections.push_back({segment.head_count, segment.head_bytes, 1});
      } else {
        ++section->segment_count;
      }
    }
    layout.groups.push_back({group.page_tokens, group.retention, group.retention_tokens, sections});
  }
  layout.validate();
  return layout;
}

RankCache::RankCache(PagedCache pages, std::span<const GroupOptions> groups, std::size_t rank_index,
                     std::size_t rank_count, std::size_t max_decode_ranks,
                     std::size_t max_run_pages)
    : pages_(std::move(pages)),
      layout_(create_layout(groups, rank_count, max_decode_ranks)),
      rank_index_(rank_index),
      max_run_pages_(max_run_pages) {
  if (rank_index >= rank_count) {
    throw std::invalid_argument(
        fmt::format("rank_index {} must be below rank_count {}", rank_index, rank_count));
  }
  if (max_run_pages == 0 || (max_run_pages > 1 && !pages_.is_contiguous())) {
    throw std::invalid_argument(fmt::format(
        "max_run_pages is {}, expected 1, or more for contiguous pages", max_run_pages));
  }
  for (std::size_t group_index = 0; group_index < groups.size(); ++group_index) {
    validate_segments(groups[group_index].segments);
    std::vector<SectionSegments>& sections = sections_.emplace_back();
    for (const Section& section : layout_.groups[group_index].sections) {
      sections.push_back(select_segments(groups[group_index], section));
    }
  }
}

RankCache::SectionSegments RankCache::select_segments(const GroupOptions& group,
                                                      const Section& section) {
  SectionSegments result;
  for (const Segment& segment : group.segments) {
    if (!has_same_shape(segment, section)) continue;
    result.segments.push_back(segment);
    result.layer_indices.push_back(segment.layer_index);
  }
  result.column_order.resize(result.segments.size());
  std::iota(result.column_order.begin(), result.column_order.end(), 0);
  std::ranges::sort(result.column_order, {}, [&](std::uint32_t column) {
    return std::pair(result.layer_indices[column], column);
  });
  std::ranges::sort(result.layer_indices);
  return result;
}

void RankCache::validate_segments(std::vector<Segment> segments) const {
  std::ranges::sort(segments, {}, &Segment::offset);
  std::size_t end_offset = 0;
  for (const Segment& segment : segments) {
    if (segment.offset < end_offset) {
      throw std::invalid_argument(
          fmt::format("the segment at offset {} overlaps another of its group", segment.offset));
    }
    const std::size_t byte_count = count_local_heads(segment.head_count) * segment.head_bytes;
    std::ignore = pages_.select_ranges({&segment.offset, 1}, byte_count);
    end_offset = segment.offset + byte_count;
  }
}

std::size_t RankCache::count_local_heads(std::size_t head_count) const {
  return std::max<std::size_t>(head_count / layout_.rank_count, 1);
}

BlockList RankCache::select_blocks(const Shard& shard,
                                   std::span<const std::int64_t> page_indices) const {
  const Section& section = layout_.groups.at(shard.group_index).sections.at(shard.section_index);
  const std::size_t first_head = rank_index_ * section.head_count / layout_.rank_count;
  if (shard.first_head < first_head ||
      shard.first_head + shard.head_count > first_head + count_local_heads(section.head_count)) {
    throw std::invalid_argument(fmt::format("rank {} does not hold {} heads from first_head {}",
                                            rank_index_, shard.head_count, shard.first_head));
  }
  std::vector<std::size_t> offsets;
  for (const Segment& segment : get_section(shard).segments) {
    offsets.push_back(segment.offset + (shard.first_head - first_head) * section.head_bytes);
  }
  const std::size_t block_bytes = shard.head_count * section.head_bytes;
  if (max_run_pages_ > 1) return select_run_blocks(offsets, block_bytes, page_indices);
  return pages_.select_ranges(offsets, block_bytes).select_pages(page_indices);
}

BlockList RankCache::select_run_blocks(std::span<const std::size_t> offsets,
                                       std::size_t block_bytes,
                                       std::span<const std::int64_t> page_indices) const {
  std::ignore = pages_.get_layout(page_indices);
  std::vector<std::size_t> block_offsets;
  block_offsets.reserve(page_indices.size() * offsets.size());
  for (const std::size_t page_count : list_runs(page_indices)) {
    const std::size_t run_offset = page_indices.front() * pages_.get_block_bytes();
    for (std::size_t index = 0; index < page_count; ++index) {
      for (const std::size_t offset : offsets) {
        block_offsets.push_back(run_offset + page_count * offset + index * block_bytes);
      }
    }
    page_indices = page_indices.subspan(page_count);
  }
  return pages_.select_offsets(block_offsets, block_bytes);
}

std::vector<std::size_t> RankCache::list_runs(std::span<const std::int64_t> page_indices) const {
  std::vector<std::size_t> page_counts;
  for (std::size_t index = 0; index < page_indices.size(); ++index) {
    if (index == 0 || page_indices[index] != page_indices[index - 1] + 1 ||
        page_counts.back() == max_run_pages_) {
      page_counts.push_back(0);
    }
    ++page_counts.back();
  }
  return page_counts;
}

std::vector<BlockRange> RankCache::list_ranges(std::span<const Shard> shards,
                                               std::size_t first_layer,
                                               std::size_t end_layer) const {
  if (shards.empty()) return {};
  if (layout_.groups.at(shards.front().group_index).retention == Retention::kState) {
    if (end_layer != kAllLayers) return {};
    return {{0, pages_.get_blocks_per_page() * pages_.get_block_bytes(), 1}};
  }
  std::vector<BlockRange> segment_ranges;
  for (auto shard = shards.begin(); shard != shards.end(); ++shard) {
    if (std::ranges::find(shards, shard->section_index, &Shard::section_index) != shard) continue;
    for (const Segment& segment : get_section(*shard).segments) {
      if (segment.layer_index < first_layer || segment.layer_index >= end_layer) continue;
      segment_ranges.push_back({segment.offset, shard->head_count * segment.head_bytes,
                                count_local_heads(segment.head_count) / shard->head_count});
    }
  }
  std::ranges::sort(segment_ranges, {}, &BlockRange::offset);
  std::vector<BlockRange> ranges;
  for (const BlockRange& range : segment_ranges) {
    if (!ranges.empty() && ranges.back().block_bytes == range.block_bytes &&
        ranges.back().offset + ranges.back().block_count * range.block_bytes == range.offset) {
      ranges.back().block_count += range.block_count;
    } else {
      ranges.push_back(range);
    }
  }
  return ranges;
}

const RankCache::SectionSegments& RankCache::get_section(const Shard& shard) const {
  return sections_.at(shard.group_index).at(shard.section_index);
}

const ColumnOrder& RankCache::get_column_order(const Shard& shard) const {
  return get_section(shard).column_order;
}

std::size_t RankCache::count_columns(const Shard& shard, std::size_t layer_count) const {
  if (layer_count != kAllLayers &&
      layout_.groups.at(shard.group_index).retention == Retention::kState) {
    return 0;
  }
  const std::vector<std::size_t>& indices = get_section(shard).layer_indices;
  return std::ranges::lower_bound(indices, layer_count) - indices.begin();
}

std::size_t RankCache::count_layers(const Shard& shard, std::size_t column_count) const {
  const std::vector<std::size_t>& indices = get_section(shard).layer_indices;
  return column_count < indices.size() ? indices[column_count] : kAllLayers;
}

}  // namespace kvhandoff::paged
