// The real cost of the fake model for one default handoff, which is larger than the CPU caches.
#include <benchmark/benchmark.h>

#include "backends/fake/fake_model.h"

namespace kvhandoff::model {
namespace {

constexpr std::size_t kTokenCount = 2400;

template <typename BlockFunction>
void measure_blocks(benchmark::State& state, BlockFunction process_block) {
  const BlockLayout layout = ModelOptions{}.get_layout(kTokenCount);
  BlockPool pool({.capacity_bytes = layout.total_bytes, .prefault_bytes = layout.total_bytes});
  const BlockList blocks = pool.allocate(layout.total_bytes).value();
  while (state.KeepRunning()) {
    for (std::size_t index = 0; index < layout.get_block_count(); ++index) {
      process_block(index, blocks.get_block(index));
    }
  }
  state.SetBytesProcessed(state.iterations() * static_cast<std::int64_t>(layout.total_bytes));
}

void write_kv_blocks(benchmark::State& state) {
  const KvGenerator generator({}, std::vector<Token>(kTokenCount, 1));
  measure_blocks(state, [&](std::size_t index, MutableBytes block) {
    generator.write_block(index, 0, block);
  });
}

void digest_kv_blocks(benchmark::State& state) {
  measure_blocks(state, [](std::size_t /*index*/, MutableBytes block) {
    benchmark::DoNotOptimize(compute_block_digest(block));
  });
}

BENCHMARK(write_kv_blocks)->Unit(benchmark::kMillisecond);
BENCHMARK(digest_kv_blocks)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace kvhandoff::model
