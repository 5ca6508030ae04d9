#include "tools/transfer_bench/handoff_memory.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <random>

#include "os/files.h"

namespace kvhandoff::transfer_bench {

std::shared_ptr<std::byte> map_caller_memory(std::size_t byte_count, bool use_small_pages) {
  void* const memory =
      ::mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  os::check_system_call(memory == MAP_FAILED ? -1 : 0,
                        "cannot map " + std::to_string(byte_count) + " bytes");
  ::madvise(memory, byte_count, use_small_pages ? MADV_NOHUGEPAGE : MADV_HUGEPAGE);
  // Untouched pages would all map the zero page, which stays in cache.
  std::memset(memory, 1, byte_count);
  return {static_cast<std::byte*>(memory),
          [byte_count](std::byte* address) { ::munmap(address, byte_count); }};
}

void fill_block(MutableBytes block, std::uint64_t seed) {
  constexpr std::uint64_t kSeedMultiplier = 0xD1342543DE82EF95;
  constexpr std::uint64_t kWordIncrement = 0x9E3779B97F4A7C15;
  std::uint64_t word = seed * kSeedMultiplier;
  std::size_t offset = 0;
  for (; offset + sizeof(word) <= block.size(); offset += sizeof(word), word += kWordIncrement) {
    std::memcpy(block.data() + offset, &word, sizeof(word));
  }
  std::memcpy(block.data() + offset, &word, block.size() - offset);
}

HandoffMemory::HandoffMemory(const Settings& settings, BlockLayout layout) : layout_(layout) {
  const std::size_t block_count = settings.handoffs_per_round * layout.get_block_count();
  const std::size_t byte_count = block_count * layout.block_bytes;
  if (settings.background_count > 0) {
    background_memory_ =
        map_caller_memory(kBackgroundMemoryBytes + layout.block_bytes, settings.use_small_pages);
  }
  if (settings.memory_mode == MemoryMode::kPool) {
    pool_.emplace(
        BlockPoolOptions{.block_bytes = layout.block_bytes,
                         .capacity_bytes = byte_count,
                         .prefault_bytes = SIZE_MAX,
                         .is_unpinned = settings.event_loop.transport == Transport::kTcp});
    return;
  }
  caller_memory_ = map_caller_memory(byte_count, settings.use_small_pages);
  for (std::size_t block_index = 0; block_index < block_count; ++block_index) {
    caller_blocks_.push_back(caller_memory_.get() + block_index * layout.block_bytes);
  }
  if (settings.is_scattered) {
    std::shuffle(caller_blocks_.begin(), caller_blocks_.end(),
                 std::mt19937_64(std::random_device{}()));
  }
}

BlockList HandoffMemory::allocate_handoff(std::size_t handoff_index) {
  if (pool_) return pool_->allocate(layout_.total_bytes).value();
  const std::size_t block_count = layout_.get_block_count();
  const auto addresses =
      std::span(caller_blocks_).subspan(handoff_index * block_count, block_count);
  return {layout_, {addresses.begin(), addresses.end()}, caller_memory_};
}

BlockList HandoffMemory::allocate_background(BlockLayout layout) {
  std::vector<std::byte*> addresses(layout.get_block_count());
  for (std::size_t block_index = 0; block_index < addresses.size(); ++block_index) {
    addresses[block_index] =
        background_memory_.get() + block_index * layout.block_bytes % kBackgroundMemoryBytes;
  }
  return {layout, std::move(addresses), background_memory_};
}

}  // namespace kvhandoff::transfer_bench
