// Staging memory that is ordered by layer, and a sender with threads, on real sockets.
#include <gmock/gmock.h>

#include <numeric>

#include "kvhandoff/paged/receiver.h"
#include "kvhandoff/paged/sender.h"
#include "unit/transport/stream_test_support.h"

namespace kvhandoff::paged {
namespace {

using testing::ElementsAre;
using transport::kTestTimeout;

constexpr std::size_t kLayerCount = 3;
constexpr std::size_t kHeadBytes = 64 << 10;
constexpr std::size_t kLayerBytes = 2 * kHeadBytes;
constexpr std::int64_t kPageBytes = kLayerCount * kLayerBytes;
constexpr std::int64_t kPageCount = 8;

RankCache create_cache(std::vector<std::byte>& memory, std::size_t max_run_pages) {
  GroupOptions group{.page_tokens = 16};
  for (std::size_t layer = 0; layer < kLayerCount; ++layer) {
    group.segments.push_back({layer * kLayerBytes, 2, kHeadBytes, layer});
  }
  const CacheLayer layer{memory.data(), 1, {kPageCount, kPageBytes}, {kPageBytes, 1}};
  return {PagedCache({&layer, 1}), {&group, 1}, 0, 1, 2, max_run_pages};
}

TEST(StagedCache, RunHasEachLayerOfEachShardInOneRange) {
  std::vector<std::byte> memory(kPageCount * kPageBytes);
  const RankCache cache = create_cache(memory, 3);
  const std::vector<std::int64_t> pages{2, 3, 4, 5, 0};
  EXPECT_THAT(cache.list_runs(pages), ElementsAre(3, 1, 1));
  const Shard shard{.first_head = 1, .head_count = 1};
  const BlockList blocks = cache.select_blocks(shard, pages);
  const auto get_offset = [&](std::size_t row, std::size_t layer) {
    return blocks.get_block(row * kLayerCount + layer).data() - memory.data();
  };
  for (std::size_t row = 0; row < 3; ++row) {
    EXPECT_EQ(get_offset(row, 1),
              2 * kPageBytes + 3 * (kLayerBytes + kHeadBytes) + row * kHeadBytes);
  }
  EXPECT_EQ(get_offset(3, 1), 5 * kPageBytes + kLayerBytes + kHeadBytes);
  EXPECT_THAT(cache.list_ranges({&shard, 1}, 1, kAllLayers),
              ElementsAre(BlockRange{kLayerBytes, kHeadBytes, 4}));
  const std::vector<std::int64_t> invalid_pages{7, 8};
  EXPECT_THROW(std::ignore = cache.select_blocks(shard, invalid_pages), std::invalid_argument);
}

TEST(StagedHandoff, ThreadsDeliverEachLayerBeforeTheNextIsWritten) {
  const std::vector<std::byte> state = transport::make_pattern(kPageCount * kPageBytes);
  std::vector<std::byte> source_memory(state.size());
  std::vector<std::byte> destination_memory(state.size());
  const RankCache source_cache = create_cache(source_memory, kPageCount);
  const auto source_runtime = start_event_loop({.send_thread_count = 2});
  const auto destination_runtime = start_event_loop();
  Sender sender(*source_runtime,
                {.domain = {"host", "pod"},
                 .progress_timeout = kTestTimeout,
                 .consumer_timeout = kTestTimeout},
                source_cache, /*checksum_thread_count=*/2);
  std::atomic<std::size_t> staged_bytes = 0;
  Receiver receiver(*destination_runtime,
                    {.loader = {.silence_timeout = kTestTimeout, .stall_timeout = kTestTimeout},
                     .on_staged =
                         [&](agent::RequestId, const std::vector<StagedLayers>& copies) {
                           const BlockRange& range = copies.at(0).ranges.at(0);
                           staged_bytes += range.block_bytes * range.block_count;
                         }},
                    create_cache(destination_memory, kPageCount));

  Prompt prompt{{"request", 1, "key", {sender.get_source().get_endpoint()}}, 16 * kPageCount};
  prompt.handoff.layout_description = source_cache.get_layout().to_description();
  std::vector<std::int64_t> pages(kPageCount);
  std::iota(pages.begin(), pages.end(), 0);
  sender.create_offers(1, prompt, kTestTimeout);
  receiver.open_load(1, prompt, {});
  receiver.start_load(1, 0, pages, std::nullopt);
  sender.start_part({1, 0});
  constexpr std::size_t kRunLayerBytes = kPageCount * kLayerBytes;
  for (std::size_t layer = 0; layer < kLayerCount; ++layer) {
    const std::size_t offset = layer * kRunLayerBytes;
    std::copy_n(&state[offset], kRunLayerBytes, &source_memory[offset]);
    sender.publish_layers({1, 0}, pages, layer + 1 < kLayerCount ? layer + 1 : kAllLayers);
    ASSERT_TRUE(transport::wait_until([&] { return staged_bytes == (layer + 1) * kLayerBytes; }));
    EXPECT_TRUE(
        std::equal(&state[offset], &state[offset] + kRunLayerBytes, &destination_memory[offset]));
    EXPECT_FALSE(receiver.poll_loads().at(0).is_done);
    receiver.finish_copy(1);
  }
  const LoadStatus status = receiver.poll_loads().at(0);
  EXPECT_TRUE(status.is_done && !status.failure);
  EXPECT_TRUE(transport::wait_until([&] { return !sender.take_released_parts().empty(); }));
}

}  // namespace
}  // namespace kvhandoff::paged
