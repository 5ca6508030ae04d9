#pragma once

#include <algorithm>
#include <functional>
#include <map>

#include "kvhandoff/blocks.h"
#include "kvhandoff/runtime.h"

namespace kvhandoff::model {

/// Stands for a GPU's copy engine, which moves cached blocks beside the running step. It works on
/// the runtime's thread, and returns to the event loop after each slice.
class CopyEngine {
 public:
  explicit CopyEngine(Runtime& runtime) : runtime_(runtime) {}

  /// Calls `copy_blocks(begin, end)` for consecutive ranges of block indices, never inline, until
  /// it has covered `layout` or returns false. The last call has `end` equal to the block count.
  using CopyBlocks = std::function<bool(std::size_t begin, std::size_t end)>;
  void start_copy(const BlockLayout& layout, CopyBlocks copy_blocks) {
    copies_.emplace(++last_copy_id_, Copy{layout, std::move(copy_blocks), runtime_.create_timer()});
    schedule_slice(last_copy_id_, 0);
  }

 private:
  static constexpr std::size_t kSliceBytes = std::size_t{1} << 20;

  struct Copy {
    BlockLayout layout;
    CopyBlocks copy_blocks;
    std::unique_ptr<Timer> timer;
  };

  void schedule_slice(std::uint64_t copy_id, std::size_t begin) {
    copies_.at(copy_id).timer->start({}, [this, copy_id, begin] {
      const Copy& copy = copies_.at(copy_id);
      const std::size_t block_count = copy.layout.get_block_count();
      const std::size_t end = std::min(
          begin + std::max<std::size_t>(kSliceBytes / copy.layout.block_bytes, 1), block_count);
      if (copy.copy_blocks(begin, end) && end < block_count) return schedule_slice(copy_id, end);
      copies_.erase(copy_id);
    });
  }

  Runtime& runtime_;
  std::map<std::uint64_t, Copy> copies_;
  std::uint64_t last_copy_id_ = 0;
};

}  // namespace kvhandoff::model
