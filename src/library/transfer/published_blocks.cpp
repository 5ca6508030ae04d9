#include "library/transfer/published_blocks.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "library/transfer/pool_storage.h"

namespace kvhandoff::transfer {

void PublishedBlocks::attach(BlockList blocks) {
  if (checksummer_) throw std::invalid_argument("the offer already has blocks attached");
  if (blocks.get_layout() != layout_) {
    throw std::invalid_argument(
        fmt::format("blocks hold {} bytes in blocks of {}, but the offer has {} in blocks of {}",
                    blocks.get_layout().total_bytes, blocks.get_layout().block_bytes,
                    layout_.total_bytes, layout_.block_bytes));
  }
  if (!column_order_.empty() && blocks.is_pooled()) {
    throw std::invalid_argument("an offer with a column_order cannot have blocks from a pool");
  }
  blocks_ = std::move(blocks);
  is_process_private_ = blocks_.is_process_private();
  checksums_.resize(layout_.get_block_count());
  checksummer_.emplace(identity_, ReadOrder(*this, 0, column_order_).get_stripe());
}

void PublishedBlocks::check_byte_count(std::size_t byte_count) const {
  if (!checksummer_) throw std::invalid_argument("the offer has no blocks attached");
  const std::size_t previous_count = checksummer_->get_offset();
  if (byte_count < previous_count || byte_count > layout_.total_bytes) {
    throw std::invalid_argument(fmt::format("byte_count is {}, expected {} to {}", byte_count,
                                            previous_count, layout_.total_bytes));
  }
}

void PublishedBlocks::compute_checksums(std::size_t byte_count) {
  check_byte_count(byte_count);
  std::size_t position = checksummer_->get_offset() / layout_.block_bytes;
  new_checksums_.clear();
  checksummer_->advance_to(byte_count, new_checksums_);
  for (const std::uint32_t checksum : new_checksums_) {
    checksums_[checksummer_->get_stripe().get_block_index(position++)] = checksum;
  }
}

void PublishedBlocks::publish(std::size_t byte_count, const Task& on_step) {
  constexpr std::size_t kStepBytes = std::size_t{4} << 20;
  check_byte_count(byte_count);
  do {
    compute_checksums(std::min(byte_count, checksummer_->get_offset() + kStepBytes));
    published_bytes_ = checksummer_->get_offset();
    on_step();
  } while (published_bytes_ < byte_count);
}

bool PublishedBlocks::poll_bytes_beyond(std::size_t offset) const {
  if (offset < published_bytes_) return true;
  is_wakeup_requested_ = true;
  // The producer may have published, and found no request, between the two lines above. Both sides
  // store before they load, so at least one of them sees the other's store.
  return offset < published_bytes_;
}

void PublishedBlocks::recycle_blocks(std::size_t byte_count) {
  if (!blocks_.is_pooled()) return;
  PooledBlocks(blocks_).retain_blocks(byte_count / layout_.block_bytes, layout_.get_block_count());
}

ReadOrder::ReadOrder(const PublishedBlocks& blocks, std::size_t first_block_index,
                     std::span<const std::uint32_t> column_order)
    : blocks_(&blocks),
      first_block_index_(first_block_index),
      is_by_column_(!column_order.empty() && first_block_index % column_order.size() == 0 &&
                    std::ranges::equal(column_order, blocks.get_column_order())) {}

BlockStripe ReadOrder::get_stripe() const {
  BlockStripe stripe(blocks_->get_blocks());
  if (is_by_column_) stripe.set_column_order(blocks_->get_column_order(), first_block_index_);
  return stripe;
}

std::pair<std::size_t, std::size_t> ReadOrder::get_column_sizes() const {
  // For a read by row, the whole offer is one column.
  const std::size_t column_count = is_by_column_ ? blocks_->get_column_order().size() : 1;
  const std::size_t total_bytes = blocks_->get_layout().total_bytes;
  return {total_bytes / column_count, (total_bytes - get_begin_offset()) / column_count};
}

std::size_t ReadOrder::get_published_bytes() const {
  if (blocks_->get_column_order().empty()) return blocks_->get_published_bytes();
  const auto [offer_bytes, read_bytes] = get_column_sizes();
  return get_begin_offset() + blocks_->get_published_bytes() / offer_bytes * read_bytes;
}

bool ReadOrder::poll_bytes_beyond(std::size_t offset) const {
  if (blocks_->get_column_order().empty()) return blocks_->poll_bytes_beyond(offset);
  const auto [offer_bytes, read_bytes] = get_column_sizes();
  const std::size_t column_count = (offset - get_begin_offset()) / read_bytes + 1;
  return blocks_->poll_bytes_beyond(column_count * offer_bytes - 1);
}

}  // namespace kvhandoff::transfer
