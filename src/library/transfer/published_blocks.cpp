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
  blocks_ = std::move(blocks);
  is_process_private_ = blocks_.is_process_private();
  checksums_.resize(layout_.get_block_count());
  checksummer_.emplace(identity_, BlockStripe(blocks_));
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
  const std::size_t previous_count = checksummer_->get_offset();
  new_checksums_.clear();
  checksummer_->advance_to(byte_count, new_checksums_);
  std::ranges::copy(new_checksums_, checksums_.data() + previous_count / layout_.block_bytes);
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

}  // namespace kvhandoff::transfer
