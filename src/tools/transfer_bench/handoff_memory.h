// The memory of the benchmark's handoffs and their contents.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "kvhandoff/blocks.h"
#include "tools/transfer_bench/transfer_bench.h"

namespace kvhandoff::transfer_bench {

/// The memory that the blocks of all background handoffs in one process cycle through.
inline constexpr std::size_t kBackgroundMemoryBytes = std::size_t{256} << 20;

/// Maps and touches private memory. Throws std::system_error.
[[nodiscard]] std::shared_ptr<std::byte> map_caller_memory(std::size_t byte_count,
                                                           bool use_small_pages);

/// Writes bytes that are a function of `seed` and their offset.
void fill_block(MutableBytes block, std::uint64_t seed);

/// One process's memory for a round of handoffs with the same layout.
class HandoffMemory {
 public:
  HandoffMemory(const Settings& settings, BlockLayout layout);

  /// Throws as `register_memory` does.
  void register_pool(Runtime& runtime) const {
    if (pool_) register_memory(runtime, *pool_);
  }
  /// The list from the previous round must have been destroyed.
  [[nodiscard]] BlockList allocate_handoff(std::size_t handoff_index);
  /// Returns blocks that overlap, so that a handoff of any size fits.
  [[nodiscard]] BlockList allocate_background(BlockLayout layout);

 private:
  BlockLayout layout_;
  std::optional<BlockPool> pool_;
  std::shared_ptr<std::byte> caller_memory_;
  std::vector<std::byte*> caller_blocks_;
  std::shared_ptr<std::byte> background_memory_;
};

}  // namespace kvhandoff::transfer_bench
