#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <stdexcept>
#include <system_error>

#include "kvhandoff/blocks.h"
#include "library/rdma/memory.h"
#include "library/transfer/pool_storage.h"

namespace kvhandoff {
namespace {

constexpr std::size_t kHugePageBytes = std::size_t{2} << 20;
constexpr std::size_t kWordBits = 64;
/// Bounds the bitmap to 512 MiB, and keeps the size of the mapping from overflowing.
constexpr std::size_t kMaxPoolBlockCount = std::size_t{1} << 32;

std::size_t round_up(std::size_t value, std::size_t multiple) {
  return (value + multiple - 1) / multiple * multiple;
}

std::size_t get_page_bytes() {
  return static_cast<std::size_t>(::sysconf(_SC_PAGESIZE));
}

std::size_t count_pool_blocks(const BlockPoolOptions& options) {
  BlockLayout{options.block_bytes, options.block_bytes}.validate();
  const std::size_t block_count = options.capacity_bytes / options.block_bytes;
  if (block_count == 0 || block_count > kMaxPoolBlockCount) {
    throw std::invalid_argument(
        fmt::format("capacity_bytes {} must hold between 1 and {} blocks of block_bytes {}",
                    options.capacity_bytes, kMaxPoolBlockCount, options.block_bytes));
  }
  return block_count;
}

/// The kernel refuses for locked memory.
bool discard_range(MutableBytes range) {
  return ::madvise(range.data(), range.size(), MADV_DONTNEED) == 0;
}

/// MADV_DONTNEED_LOCKED would need Linux 5.18. The sanitizers make the munlock function a no-op.
bool discard_range_even_if_locked(MutableBytes range) {
  if (discard_range(range)) return true;
  if (errno != EINVAL || ::syscall(SYS_munlock, range.data(), range.size()) != 0) return false;
  const bool is_discarded = discard_range(range);
  ::syscall(SYS_mlock, range.data(), range.size());
  return is_discarded;
}

}  // namespace

PoolStorage::PoolStorage(const BlockPoolOptions& options)
    : block_bytes_(options.block_bytes),
      stride_bytes_(round_up(options.block_bytes, options.is_unpinned ? get_page_bytes() : 1)),
      block_count_(count_pool_blocks(options)),
      resident_bytes_(options.resident_bytes),
      is_detachable_(options.is_unpinned),
      assignment_words_(round_up(block_count_, kWordBits) / kWordBits),
      free_block_count_(block_count_) {
  if (const std::size_t bit_count = block_count_ % kWordBits; bit_count > 0) {
    assignment_words_.back() = UINT64_MAX << bit_count;
  }
  const std::size_t pool_bytes = block_count_ * stride_bytes_;
  const std::size_t mapping_bytes = pool_bytes + kHugePageBytes;
  void* const mapping = ::mmap(nullptr, mapping_bytes, PROT_READ | PROT_WRITE,
                               MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapping == MAP_FAILED) {
    throw std::system_error(errno, std::system_category(),
                            fmt::format("cannot map capacity_bytes {}", options.capacity_bytes));
  }
  mapping_ = {static_cast<std::byte*>(mapping), mapping_bytes};
  const auto mapping_address = reinterpret_cast<std::uintptr_t>(mapping);
  base_ = mapping_.data() + (round_up(mapping_address, kHugePageBytes) - mapping_address);
  // Only advice: without transparent huge pages the pool is slower, but correct.
  ::madvise(base_, pool_bytes, MADV_HUGEPAGE);
  const std::size_t prefault_bytes = std::min(options.prefault_bytes, pool_bytes);
  const std::size_t page_bytes = get_page_bytes();
  for (std::size_t offset = 0; offset < prefault_bytes; offset += page_bytes) base_[offset] = {};
  used_block_count_ = prefault_bytes / stride_bytes_;
  if (!options.is_unpinned) {
    rdma_memory_ = std::make_unique<rdma::Memory>(std::vector{MutableBytes(base_, pool_bytes)});
  }
}

PoolStorage::~PoolStorage() {
  ::munmap(mapping_.data(), mapping_.size());
}

bool PoolStorage::reserve_blocks(std::size_t block_count) {
  std::size_t free_count = free_block_count_;
  while (free_count >= block_count) {
    if (free_block_count_.compare_exchange_weak(free_count, free_count - block_count)) return true;
  }
  return false;
}

std::byte* PoolStorage::assign_address() {
  std::size_t first_word_index = first_free_word_;
  for (std::size_t word_index = first_word_index;;
       word_index = (word_index + 1) % assignment_words_.size()) {
    for (std::uint64_t word = assignment_words_[word_index]; word != UINT64_MAX;) {
      const auto bit_index = static_cast<std::size_t>(std::countr_one(word));
      if (!assignment_words_[word_index].compare_exchange_weak(
              word, word | std::uint64_t{1} << bit_index)) {
        continue;
      }
      first_free_word_.compare_exchange_strong(first_word_index, word_index);
      const std::size_t block_index = word_index * kWordBits + bit_index;
      for (std::size_t used_count = used_block_count_; used_count <= block_index;) {
        if (used_block_count_.compare_exchange_weak(used_count, block_index + 1)) break;
      }
      return base_ + block_index * stride_bytes_;
    }
  }
}

void PoolStorage::free_blocks(std::span<std::byte* const> addresses) {
  // Before the blocks can have a new owner. A refusal only leaves them resident.
  if (is_detachable_) std::ignore = discard_pages(addresses, resident_bytes_, discard_range);
  std::size_t lowest_word_index = SIZE_MAX;
  for (const std::byte* address : addresses) {
    if (address == nullptr) continue;
    const std::size_t block_index = static_cast<std::size_t>(address - base_) / stride_bytes_;
    assignment_words_[block_index / kWordBits] &= ~(std::uint64_t{1} << block_index % kWordBits);
    lowest_word_index = std::min(lowest_word_index, block_index / kWordBits);
  }
  for (std::size_t word_index = first_free_word_; word_index > lowest_word_index;) {
    if (first_free_word_.compare_exchange_weak(word_index, lowest_word_index)) break;
  }
  free_block_count_ += addresses.size();
}

std::size_t PoolStorage::get_touched_block_count() const {
  return std::min<std::size_t>(used_block_count_,
                               is_detachable_ ? resident_bytes_ / stride_bytes_ : SIZE_MAX);
}

bool PoolStorage::detach_blocks(std::span<std::byte* const> addresses) {
  if (is_detachable_ && !discard_pages(addresses, 0, discard_range_even_if_locked)) {
    is_detachable_ = false;
  }
  return is_detachable_;
}

bool PoolStorage::discard_pages(std::span<std::byte* const> addresses, std::size_t min_offset,
                                bool (*discard)(MutableBytes)) const {
  for (std::size_t index = 0; index < addresses.size();) {
    std::byte* const begin = addresses[index++];
    if (begin == nullptr || static_cast<std::size_t>(begin - base_) < min_offset) continue;
    // One call for each run of adjacent blocks, which also keeps whole huge pages from splitting.
    std::size_t run_bytes = stride_bytes_;
    for (; index < addresses.size() && addresses[index] == begin + run_bytes; ++index) {
      run_bytes += stride_bytes_;
    }
    if (!discard({begin, run_bytes})) return false;
  }
  return true;
}

BlockPool::BlockPool(const BlockPoolOptions& options)
    : storage_(std::make_shared<PoolStorage>(options)) {}

std::optional<BlockList> BlockPool::allocate(std::size_t total_bytes) {
  std::optional<BlockList> blocks = reserve(total_bytes);
  if (!blocks) return std::nullopt;
  std::ranges::generate(blocks->addresses_, [this] { return storage_->assign_address(); });
  return blocks;
}

std::optional<BlockList> BlockPool::reserve(std::size_t total_bytes) {
  const BlockLayout layout{storage_->get_block_bytes(), total_bytes};
  const std::size_t block_count = layout.get_block_count();
  if (block_count > get_free_block_count()) return std::nullopt;
  layout.validate();
  BlockList blocks;
  blocks.addresses_.resize(block_count);
  if (!storage_->reserve_blocks(block_count)) return std::nullopt;
  blocks.layout_ = layout;
  blocks.held_end_ = block_count;
  blocks.pool_ = storage_;
  return blocks;
}

std::size_t BlockPool::get_block_count() const {
  return storage_->get_block_count();
}

std::size_t BlockPool::get_touched_block_count() const {
  return storage_->get_touched_block_count();
}

std::size_t BlockPool::get_free_block_count() const {
  return storage_->get_free_block_count();
}

}  // namespace kvhandoff
