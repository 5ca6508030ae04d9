#include "kvhandoff/paged/rank_cache.h"

#include <fmt/format.h>

#include <algorithm>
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
                     std::size_t rank_count, std::size_t max_decode_ranks)
    : pages_(std::move(pages)),
      layout_(create_layout(groups, rank_count, max_decode_ranks)),
      rank_index_(rank_index),
      groups_(groups.begin(), groups.end()) {
  if (rank_index >= rank_count) {
    throw std::invalid_argument(
        fmt::format("rank_index {} must be below rank_count {}", rank_index, rank_count));
  }
  for (const GroupOptions& group : groups) validate_segments(group.segments);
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
  for (const Segment& segment : groups_[shard.group_index].segments) {
    if (!has_same_shape(segment, section)) continue;
    offsets.push_back(segment.offset + (shard.first_head - first_head) * section.head_bytes);
  }
  return pages_.select_ranges(offsets, shard.head_count * section.head_bytes)
      .select_pages(page_indices);
}

}  // namespace kvhandoff::paged
