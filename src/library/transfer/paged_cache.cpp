#include "kvhandoff/paged_cache.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <stdexcept>
#include <utility>

#include "library/rdma/memory.h"
#include "library/transfer/shared_memory.h"

namespace kvhandoff {
namespace {

/// A page in more pieces would spend its time on checksums and system calls.
constexpr std::size_t kMaxBlocksPerPage = 16'384;

/// Contiguous bytes of the first page, which every other page repeats at its own offset.
struct Range {
  std::byte* address;
  std::int64_t byte_count;
  std::int64_t page_stride;
  std::size_t layer_index;
};

[[noreturn]] void reject_layer(const CacheLayer& layer, std::size_t layer_index,
                               std::string_view problem) {
  throw std::invalid_argument(fmt::format(
      "layers[{}] with shape ({}), byte strides ({}) and page_axis {} {}", layer_index,
      fmt::join(layer.shape, ", "), fmt::join(layer.strides, ", "), layer.page_axis, problem));
}

void validate_layer(const CacheLayer& layer, std::size_t layer_index) {
  if (layer.page_axis >= layer.shape.size() || layer.strides.size() != layer.shape.size()) {
    reject_layer(layer, layer_index, "lacks that axis, or a stride for each axis");
  }
  if (layer.data == nullptr || layer.element_bytes == 0 || std::ranges::min(layer.shape) <= 0) {
    reject_layer(layer, layer_index, "is empty");
  }
}

/// The ranges of one layer, in row-major order.
std::vector<Range> find_ranges(const CacheLayer& layer, std::size_t layer_index) {
  std::vector<Range> ranges{{layer.data, static_cast<std::int64_t>(layer.element_bytes),
                             layer.strides[layer.page_axis], layer_index}};
  std::int64_t extent = ranges.front().byte_count;
  for (std::size_t axis = layer.shape.size(); axis-- > 0;) {
    const std::int64_t size = layer.shape[axis];
    const std::int64_t stride = layer.strides[axis];
    if (axis == layer.page_axis || size == 1) continue;
    if (stride < extent) {
      reject_layer(layer, layer_index,
                   "has axes that are not in memory order; permute them by decreasing stride");
    }
    extent += (size - 1) * stride;
    const std::size_t inner_count = ranges.size();
    if (inner_count == 1 && stride == ranges.front().byte_count) {
      ranges.front().byte_count *= size;
      continue;
    }
    if (std::cmp_greater(size, kMaxBlocksPerPage / inner_count)) {
      reject_layer(layer, layer_index, "has too many separate ranges in one page");
    }
    for (std::size_t index = inner_count; index < inner_count * size; ++index) {
      Range range = ranges[index - inner_count];
      range.address += stride;
      ranges.push_back(range);
    }
  }
  return ranges;
}

/// `upper` begins within the span of the pages of `lower`.
bool can_overlap(const Range& lower, const Range& upper, std::size_t page_count) {
  if (page_count == 1 || lower.page_stride != upper.page_stride) return true;
  const std::int64_t offset = (upper.address - lower.address) % lower.page_stride;
  return offset < lower.byte_count || offset + upper.byte_count > lower.page_stride;
}

/// A load into overlapping blocks would overwrite a block after its checksum was verified.
void require_disjoint_ranges(std::vector<Range> ranges, std::span<const CacheLayer> layers,
                             std::size_t page_count) {
  std::ranges::sort(ranges, {}, &Range::address);
  for (auto lower = ranges.begin(); lower != ranges.end(); ++lower) {
    const CacheLayer& layer = layers[lower->layer_index];
    if (page_count > 1 && lower->page_stride < lower->byte_count) {
      reject_layer(layer, lower->layer_index, "has pages that overlap or run backwards");
    }
    const std::byte* end =
        lower->address + (page_count - 1) * lower->page_stride + lower->byte_count;
    for (auto upper = lower + 1; upper != ranges.end() && upper->address < end; ++upper) {
      if (can_overlap(*lower, *upper, page_count)) {
        reject_layer(layer, lower->layer_index,
                     fmt::format("shares memory with layers[{}]", upper->layer_index));
      }
    }
  }
}

}  // namespace

PagedCache::PagedCache(std::span<const CacheLayer> layers, std::optional<std::size_t> block_bytes) {
  if (layers.empty()) throw std::invalid_argument("layers is empty");
  std::vector<Range> ranges;
  std::size_t common_bytes = 0;
  std::size_t page_bytes = 0;
  for (std::size_t index = 0; index < layers.size(); ++index) {
    const CacheLayer& layer = layers[index];
    validate_layer(layer, index);
    if (index == 0) page_count_ = layer.shape[layer.page_axis];
    if (std::cmp_not_equal(layer.shape[layer.page_axis], page_count_)) {
      reject_layer(layer, index, fmt::format("lacks the {} pages of layers[0]", page_count_));
    }
    for (const Range& range : find_ranges(layer, index)) {
      ranges.push_back(range);
      common_bytes = std::gcd(common_bytes, static_cast<std::size_t>(range.byte_count));
      page_bytes += range.byte_count;
    }
  }
  block_bytes_ = block_bytes.value_or(common_bytes);
  if (block_bytes_ == 0 || common_bytes % block_bytes_ != 0) {
    throw std::invalid_argument(
        fmt::format("block_bytes is {}, expected a divisor of {}", block_bytes_, common_bytes));
  }
  if (page_bytes / block_bytes_ > kMaxBlocksPerPage) {
    throw std::invalid_argument(fmt::format("a page has {} blocks of {} bytes; the limit is {}",
                                            page_bytes / block_bytes_, block_bytes_,
                                            kMaxBlocksPerPage));
  }
  require_disjoint_ranges(ranges, layers, page_count_);
  std::vector<MutableBytes> extents;
  for (const Range& range : ranges) {
    std::byte* const last_page_address =
        range.address + static_cast<std::int64_t>(page_count_ - 1) * range.page_stride;
    const auto [begin, last] = std::minmax(range.address, last_page_address);
    extents.emplace_back(begin, last + range.byte_count);
    for (std::size_t offset = 0; std::cmp_less(offset, range.byte_count); offset += block_bytes_) {
      first_page_blocks_.push_back({range.address + offset, range.page_stride});
    }
  }
  is_process_private_ =
      transfer::is_process_private(std::vector<ConstBytes>(extents.begin(), extents.end()));
  rdma_memory_ = std::make_shared<rdma::Memory>(std::move(extents));
}

BlockLayout PagedCache::get_layout(std::span<const std::int64_t> page_indices) const {
  std::vector<bool> is_selected(page_count_);
  for (const std::int64_t index : page_indices) {
    if (index < 0 || std::cmp_greater_equal(index, page_count_)) {
      throw std::invalid_argument(
          fmt::format("page index {} is outside a cache of {} pages", index, page_count_));
    }
    if (is_selected[index]) {
      throw std::invalid_argument(fmt::format("page_indices repeats {}", index));
    }
    is_selected[index] = true;
  }
  const BlockLayout layout{block_bytes_,
                           page_indices.size() * get_blocks_per_page() * block_bytes_};
  layout.validate();
  return layout;
}

BlockList PagedCache::select_pages(std::span<const std::int64_t> page_indices,
                                   std::shared_ptr<void> owner) const {
  const BlockLayout layout = get_layout(page_indices);
  std::vector<std::byte*> addresses;
  addresses.reserve(layout.get_block_count());
  for (const std::int64_t page_index : page_indices) {
    for (const Block& block : first_page_blocks_) {
      addresses.push_back(block.address + page_index * block.page_stride);
    }
  }
  return create_blocks(std::move(addresses), block_bytes_, std::move(owner));
}

bool PagedCache::is_contiguous() const {
  return get_blocks_per_page() == 1 &&
         (page_count_ == 1 || std::cmp_equal(first_page_blocks_[0].page_stride, block_bytes_));
}

BlockList PagedCache::select_offsets(std::span<const std::size_t> offsets,
                                     std::size_t block_bytes) const {
  const std::size_t cache_bytes = is_contiguous() ? page_count_ * block_bytes_ : 0;
  std::vector<std::byte*> addresses;
  addresses.reserve(offsets.size());
  for (const std::size_t offset : offsets) {
    if (offset >= cache_bytes || block_bytes > cache_bytes - offset) {
      throw std::invalid_argument(
          fmt::format("the cache has no {} contiguous bytes at offset {}", block_bytes, offset));
    }
    addresses.push_back(first_page_blocks_[0].address + offset);
  }
  return create_blocks(std::move(addresses), block_bytes, nullptr);
}

BlockList PagedCache::create_blocks(std::vector<std::byte*> addresses, std::size_t block_bytes,
                                    std::shared_ptr<void> owner) const {
  const BlockLayout layout{block_bytes, addresses.size() * block_bytes};
  BlockList blocks(layout, std::move(addresses), std::move(owner));
  blocks.is_process_private_ = is_process_private_;
  blocks.rdma_memory_ = rdma_memory_;
  return blocks;
}

PagedCache PagedCache::select_ranges(std::span<const std::size_t> offsets,
                                     std::size_t range_bytes) const {
  PagedCache cache;
  cache.page_count_ = page_count_;
  cache.block_bytes_ = range_bytes;
  cache.is_process_private_ = is_process_private_;
  cache.rdma_memory_ = rdma_memory_;
  const std::size_t page_bytes = get_blocks_per_page() * block_bytes_;
  const auto has_gap = [this](const Block& block, const Block& next) {
    return next.address != block.address + block_bytes_ || next.page_stride != block.page_stride;
  };
  for (const std::size_t offset : offsets) {
    const bool is_inside =
        range_bytes > 0 && offset < page_bytes && range_bytes <= page_bytes - offset;
    const auto blocks = is_inside ? std::span(first_page_blocks_)
                                        .first((offset + range_bytes - 1) / block_bytes_ + 1)
                                        .subspan(offset / block_bytes_)
                                  : std::span<const Block>();
    if (!is_inside || std::ranges::adjacent_find(blocks, has_gap) != blocks.end()) {
      throw std::invalid_argument(
          fmt::format("a page has no {} contiguous bytes at offset {}", range_bytes, offset));
    }
    cache.first_page_blocks_.push_back(
        {blocks.front().address + offset % block_bytes_, blocks.front().page_stride});
  }
  return cache;
}

}  // namespace kvhandoff
