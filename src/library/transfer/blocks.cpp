#include "kvhandoff/blocks.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "library/assertion.h"
#include "library/transfer/pool_storage.h"
#include "library/transfer/shared_memory.h"

namespace kvhandoff {

std::size_t BlockLayout::get_block_count() const {
  return block_bytes == 0 || total_bytes == 0 ? 0 : (total_bytes - 1) / block_bytes + 1;
}

std::size_t BlockLayout::get_block_size(std::size_t block_index) const {
  return std::min(block_bytes, total_bytes - block_index * block_bytes);
}

BlockLayout BlockLayout::get_stripe(std::size_t stripe_index, std::size_t stripe_count) const {
  if (stripe_index >= stripe_count) {
    throw std::invalid_argument(
        fmt::format("stripe_index {} must be below stripe_count {}", stripe_index, stripe_count));
  }
  const std::size_t block_count = get_block_count();
  if (stripe_index >= block_count) return {block_bytes, 0};
  const std::size_t leading_block_count = (block_count - 1 - stripe_index) / stripe_count;
  const std::size_t last_block_index = stripe_index + leading_block_count * stripe_count;
  return {block_bytes, leading_block_count * block_bytes + get_block_size(last_block_index)};
}

void BlockLayout::validate() const {
  if (block_bytes == 0 || block_bytes > kMaxBlockBytes) {
    throw std::invalid_argument(
        fmt::format("block_bytes {} must be between 1 and {}", block_bytes, kMaxBlockBytes));
  }
  if (total_bytes == 0 || get_block_count() > kMaxBlockCount) {
    throw std::invalid_argument(
        fmt::format("total_bytes {} must fill between 1 and {} blocks of block_bytes {}",
                    total_bytes, kMaxBlockCount, block_bytes));
  }
}

BlockList::BlockList(BlockLayout layout, std::vector<std::byte*> addresses,
                     std::shared_ptr<void> owner)
    : layout_(layout),
      addresses_(std::move(addresses)),
      held_end_(addresses_.size()),
      owner_(std::move(owner)) {
  layout_.validate();
  if (addresses_.size() != layout_.get_block_count()) {
    throw std::invalid_argument(fmt::format("addresses has {} entries, but layout has {} blocks",
                                            addresses_.size(), layout_.get_block_count()));
  }
  if (std::find(addresses_.begin(), addresses_.end(), nullptr) != addresses_.end()) {
    throw std::invalid_argument("addresses contains a null pointer");
  }
}

BlockList::BlockList(MutableBytes memory, std::size_t block_bytes, std::shared_ptr<void> owner)
    : layout_{block_bytes, memory.size()},
      held_end_(layout_.get_block_count()),
      owner_(std::move(owner)) {
  layout_.validate();
  addresses_.reserve(layout_.get_block_count());
  for (std::size_t offset = 0; offset < memory.size(); offset += block_bytes) {
    addresses_.push_back(memory.data() + offset);
  }
}

BlockList::BlockList(BlockList&& other) noexcept
    : layout_(std::exchange(other.layout_, {})),
      addresses_(std::move(other.addresses_)),
      held_begin_(other.held_begin_.exchange(0)),
      held_end_(other.held_end_.exchange(0)),
      owner_(std::move(other.owner_)),
      pool_(std::move(other.pool_)),
      is_process_private_(other.is_process_private_),
      rdma_memory_(std::move(other.rdma_memory_)) {}

BlockList& BlockList::operator=(BlockList&& other) noexcept {
  BlockList replaced(std::move(other));
  std::swap(layout_, replaced.layout_);
  addresses_.swap(replaced.addresses_);
  held_begin_ = replaced.held_begin_.exchange(held_begin_);
  held_end_ = replaced.held_end_.exchange(held_end_);
  owner_.swap(replaced.owner_);
  pool_.swap(replaced.pool_);
  is_process_private_ = replaced.is_process_private_;
  rdma_memory_.swap(replaced.rdma_memory_);
  return *this;
}

BlockList::~BlockList() {
  if (pool_)
    pool_->free_blocks(std::span(addresses_).subspan(held_begin_, held_end_ - held_begin_));
}

MutableBytes BlockList::get_block(std::size_t block_index) const {
  if (block_index < held_begin_ || block_index >= held_end_) {
    throw std::out_of_range(fmt::format("the list does not hold block_index {}", block_index));
  }
  std::byte*& address = addresses_[block_index];
  if (address == nullptr) address = pool_->assign_address();
  return {address, layout_.get_block_size(block_index)};
}

bool BlockList::is_process_private() const {
  if (is_pooled()) return true;
  if (is_process_private_) return *is_process_private_;
  std::vector<ConstBytes> blocks(addresses_.size());
  for (std::size_t index = 0; index < blocks.size(); ++index) blocks[index] = get_block(index);
  return transfer::is_process_private(blocks);
}

PooledBlocks::PooledBlocks(BlockList& blocks) : blocks_(blocks) {
  KVHANDOFF_ASSERT(blocks.is_pooled());
}

bool PooledBlocks::detach_blocks(std::size_t begin, std::size_t end) {
  KVHANDOFF_ASSERT(begin <= end && end <= blocks_.addresses_.size());
  return blocks_.pool_->detach_blocks(std::span(blocks_.addresses_).subspan(begin, end - begin));
}

void PooledBlocks::retain_blocks(std::size_t begin, std::size_t end) {
  KVHANDOFF_ASSERT(begin <= end && end <= blocks_.addresses_.size());
  const std::size_t held_begin = blocks_.held_begin_;
  const std::size_t held_end = blocks_.held_end_;
  begin = std::clamp(begin, held_begin, held_end);
  end = std::clamp(end, begin, held_end);
  const std::span<std::byte*> addresses(blocks_.addresses_);
  for (const std::span<std::byte*> returned :
       {addresses.first(begin).subspan(held_begin), addresses.first(held_end).subspan(end)}) {
    blocks_.pool_->free_blocks(returned);
    std::fill(returned.begin(), returned.end(), nullptr);
  }
  blocks_.held_begin_ = begin;
  blocks_.held_end_ = end;
}

}  // namespace kvhandoff
