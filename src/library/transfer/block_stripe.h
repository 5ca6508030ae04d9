#pragma once

#include <algorithm>
#include <span>

#include "kvhandoff/blocks.h"

namespace kvhandoff::transfer {

/// Every `stripe_count`-th block of an offer, addressed as one byte sequence.
class BlockStripe {
 public:
  /// `blocks` holds the offer's blocks from `first_block_index` on. Offsets and the layout still
  /// count the earlier blocks, as the source does.
  explicit BlockStripe(const BlockList& blocks, std::size_t stripe_index = 0,
                       std::size_t stripe_count = 1, std::size_t first_block_index = 0)
      : blocks_(&blocks),
        stripe_index_(stripe_index),
        stripe_count_(stripe_count),
        first_block_index_(first_block_index),
        layout_(blocks.get_layout()) {
    layout_.total_bytes += first_block_index * layout_.block_bytes;
    layout_ = layout_.get_stripe(stripe_index, stripe_count);
  }

  /// The byte sequence then has the blocks from `first_block_index` on by column. It requires one
  /// stripe and whole rows. `column_order` outlives this object.
  void set_column_order(std::span<const std::uint32_t> column_order,
                        std::size_t first_block_index) {
    column_order_ = column_order;
    first_column_position_ = first_block_index;
    row_count_ = (layout_.get_block_count() - first_block_index) / column_order.size();
  }
  [[nodiscard]] bool is_by_column() const { return !column_order_.empty(); }
  /// Requires `is_by_column`, and an `offset` at or after the start of the first column.
  [[nodiscard]] std::size_t count_complete_columns(std::size_t offset) const {
    return (offset / layout_.block_bytes - first_column_position_) / row_count_;
  }
  /// The index in the stripe of the block that has `position` blocks before it in the sequence.
  [[nodiscard]] std::size_t get_block_index(std::size_t position) const {
    if (!is_by_column()) return position;
    position -= first_column_position_;
    return first_column_position_ + position % row_count_ * column_order_.size() +
           column_order_[position / row_count_];
  }

  /// The offset of the first byte that `blocks` holds, or the stripe's size if it holds none.
  [[nodiscard]] std::size_t get_begin_offset() const {
    const std::size_t skipped_count =
        (first_block_index_ + stripe_count_ - 1 - stripe_index_) / stripe_count_;
    return std::min(skipped_count * layout_.block_bytes, layout_.total_bytes);
  }
  [[nodiscard]] const BlockLayout& get_layout() const { return layout_; }
  [[nodiscard]] const BlockList& get_blocks() const { return *blocks_; }
  [[nodiscard]] std::size_t get_stripe_count() const { return stripe_count_; }

  /// Calls `visit(bytes)` for the part of each block that lies in [begin, end).
  template <typename Visitor>
  void visit_range(std::size_t begin, std::size_t end, Visitor visit) const {
    while (begin < end) {
      const std::size_t block_index =
          get_block_index(begin / layout_.block_bytes) * stripe_count_ + stripe_index_;
      const MutableBytes rest =
          blocks_->get_block(block_index - first_block_index_).subspan(begin % layout_.block_bytes);
      const MutableBytes part = rest.first(std::min(rest.size(), end - begin));
      visit(part);
      begin += part.size();
    }
  }

  /// The number of blocks that end at or before `offset`.
  [[nodiscard]] std::size_t count_complete_blocks(std::size_t offset) const {
    return offset == layout_.total_bytes ? layout_.get_block_count() : offset / layout_.block_bytes;
  }

  /// Shortens [begin, end) so that one system call can carry its blocks.
  [[nodiscard]] std::size_t limit_range_end(std::size_t begin, std::size_t end) const {
    // A full chunk of 4 KiB pages, which is well below IOV_MAX.
    constexpr std::size_t kMaxBlocksPerCall = 256;
    return std::min(end, (begin / layout_.block_bytes + kMaxBlocksPerCall) * layout_.block_bytes);
  }

 private:
  const BlockList* blocks_;
  std::size_t stripe_index_;
  std::size_t stripe_count_;
  std::size_t first_block_index_;
  BlockLayout layout_;
  std::span<const std::uint32_t> column_order_;
  std::size_t first_column_position_ = 0;
  std::size_t row_count_ = 0;
};

}  // namespace kvhandoff::transfer
