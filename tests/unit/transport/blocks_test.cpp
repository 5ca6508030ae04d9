#include "kvhandoff/blocks.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

#include "library/transfer/pool_storage.h"

namespace kvhandoff {
namespace {

constexpr std::size_t kBlockBytes = 1000;

BlockPool create_pool(std::size_t block_count, std::size_t resident_bytes = SIZE_MAX) {
  return BlockPool({.block_bytes = kBlockBytes,
                    .capacity_bytes = block_count * kBlockBytes,
                    .resident_bytes = resident_bytes,
                    .is_unpinned = true});
}

void fill_blocks(const BlockList& blocks, char value) {
  for (std::size_t index = 0; index < blocks.get_layout().get_block_count(); ++index) {
    std::ranges::fill(blocks.get_block(index), static_cast<std::byte>(value));
  }
}

/// The last byte of each block, with '0' for zero.
std::string sample_blocks(const BlockList& blocks) {
  std::string sample;
  for (std::size_t index = 0; index < blocks.get_layout().get_block_count(); ++index) {
    const auto value = static_cast<char>(blocks.get_block(index).back());
    sample += value == 0 ? '0' : value;
  }
  return sample;
}

TEST(BlockLayoutTest, StripesPartitionTheBlocks) {
  const BlockLayout layout{10, 43};
  EXPECT_EQ(layout.get_block_count(), 5);
  EXPECT_EQ(layout.get_block_size(4), 3);
  EXPECT_EQ(layout.get_stripe(0, 3).total_bytes, 20);
  EXPECT_EQ(layout.get_stripe(1, 3).total_bytes, 13);
  EXPECT_EQ(layout.get_stripe(2, 3).total_bytes, 10);
  EXPECT_EQ(layout.get_stripe(5, 8).total_bytes, 0);
}

TEST(BlockLayoutTest, RejectsSizesBeyondItsLimits) {
  EXPECT_NO_THROW((BlockLayout{1, kMaxBlockCount}.validate()));
  for (const BlockLayout layout : {BlockLayout{0, 1},
                                   {1, 0},
                                   {kMaxBlockBytes + 1, 1},
                                   {1, kMaxBlockCount + 1},
                                   {2, SIZE_MAX}}) {
    EXPECT_THROW(layout.validate(), std::invalid_argument);
  }
}

TEST(BlockListTest, WrapsCallerMemoryAndKeepsItsOwnerAlive) {
  auto memory = std::make_shared<std::vector<std::byte>>(25);
  BlockList blocks(*memory, 10, memory);
  EXPECT_EQ(blocks.get_block(2).data(), memory->data() + 20);
  EXPECT_EQ(blocks.get_block(2).size(), 5);
  EXPECT_FALSE(PooledBlocks::is_detachable(blocks));
  EXPECT_EQ(memory.use_count(), 2);
  blocks = {};
  EXPECT_EQ(memory.use_count(), 1);
  EXPECT_THROW(BlockList({10, 25}, {memory->data()}), std::invalid_argument);
}

TEST(BlockPoolTest, RejectsACapacityBelowOneBlock) {
  EXPECT_THROW(create_pool(0), std::invalid_argument);
}

TEST(BlockPoolTest, AllocatesAllOrNothing) {
  BlockPool pool = create_pool(70);
  const auto blocks = pool.allocate(68 * kBlockBytes + 1);
  EXPECT_FALSE(pool.allocate(kBlockBytes + 1));
  EXPECT_FALSE(pool.allocate(SIZE_MAX));
  EXPECT_EQ(pool.get_free_block_count(), 1);
  EXPECT_TRUE(pool.allocate(kBlockBytes));
}

TEST(BlockPoolTest, ReusesTheLowestAddressesFirst) {
  BlockPool pool = create_pool(200'000);
  auto first = pool.allocate(kBlockBytes);
  const std::byte* lowest_address = first->get_block(0).data();
  const auto second = pool.allocate(150'000 * kBlockBytes);
  first.reset();
  const auto third = pool.allocate(2 * kBlockBytes);
  EXPECT_EQ(third->get_block(0).data(), lowest_address);
  EXPECT_GT(third->get_block(1).data(), second->get_block(149'999).data());
}

TEST(BlockPoolTest, ReservationCountsAsUsedButLeavesTheLowestAddressesToOthers) {
  BlockPool pool = create_pool(70);
  auto waiting = pool.reserve(67 * kBlockBytes);
  EXPECT_FALSE(pool.reserve(4 * kBlockBytes));
  const auto running = pool.allocate(3 * kBlockBytes);
  fill_blocks(*running, 'b');
  fill_blocks(*waiting, 'a');
  EXPECT_GT(waiting->get_block(0).data(), running->get_block(2).data());
  EXPECT_EQ(sample_blocks(*running), "bbb");
  EXPECT_EQ(sample_blocks(*waiting), std::string(67, 'a'));
}

TEST(BlockPoolTest, UnusedReservedBlocksReturnOnce) {
  BlockPool pool = create_pool(10);
  auto blocks = pool.reserve(10 * kBlockBytes);
  std::ignore = blocks->get_block(3);
  PooledBlocks(*blocks).retain_blocks(2, 6);
  EXPECT_EQ(pool.get_free_block_count(), 6);
  EXPECT_THROW(std::ignore = blocks->get_block(6), std::out_of_range);
  blocks.reset();
  EXPECT_EQ(pool.get_free_block_count(), 10);
}

TEST(BlockPoolTest, RetainReturnsEachOtherBlockOnce) {
  BlockPool pool = create_pool(10);
  auto blocks = pool.allocate(10 * kBlockBytes);
  PooledBlocks(*blocks).retain_blocks(2, 6);
  PooledBlocks(*blocks).retain_blocks(3, 8);
  EXPECT_EQ(pool.get_free_block_count(), 7);
  EXPECT_THROW(std::ignore = blocks->get_block(2), std::out_of_range);
  const auto others = pool.allocate(7 * kBlockBytes);
  fill_blocks(*others, 'b');
  EXPECT_TRUE(PooledBlocks(*blocks).detach_blocks(0, 10));
  blocks.reset();
  EXPECT_EQ(pool.get_free_block_count(), 3);
  EXPECT_EQ(sample_blocks(*others), "bbbbbbb");
}

TEST(BlockPoolTest, DetachLeavesNeighbouringBlocksIntact) {
  auto blocks = create_pool(4).allocate(4 * kBlockBytes);
  fill_blocks(*blocks, 'a');
  EXPECT_TRUE(PooledBlocks(*blocks).detach_blocks(1, 3));
  EXPECT_EQ(sample_blocks(*blocks), "a00a");
}

TEST(BlockPoolTest, ReturnsPagesBeyondTheResidentLimit) {
  BlockPool pool = create_pool(3, /*resident_bytes=*/1);
  fill_blocks(*pool.allocate(3 * kBlockBytes), 'a');
  EXPECT_EQ(sample_blocks(*pool.allocate(3 * kBlockBytes)), "a00");
}

TEST(BlockPoolTest, DefaultPoolNeverReplacesItsPages) {
  BlockPool pool(
      {.block_bytes = kBlockBytes, .capacity_bytes = 3 * kBlockBytes, .resident_bytes = 1});
  auto blocks = pool.allocate(3 * kBlockBytes);
  fill_blocks(*blocks, 'a');
  EXPECT_FALSE(PooledBlocks(*blocks).detach_blocks(0, 3));
  blocks.reset();
  EXPECT_EQ(sample_blocks(*pool.allocate(3 * kBlockBytes)), "aaa");
}

TEST(BlockPoolTest, CountsTouchedBlocksUpToTheResidentLimit) {
  BlockPool pool({.block_bytes = 1 << 16,
                  .capacity_bytes = 10 << 16,
                  .prefault_bytes = 2 << 16,
                  .resident_bytes = 5 << 16,
                  .is_unpinned = true});
  EXPECT_EQ(pool.get_touched_block_count(), 2);
  std::ignore = pool.allocate(3 << 16);
  EXPECT_EQ(pool.get_touched_block_count(), 3);
  std::ignore = pool.allocate(8 << 16);
  EXPECT_EQ(pool.get_touched_block_count(), 5);
}

TEST(BlockPoolTest, SmallBlocksOfADefaultPoolLieWithinItsCapacity) {
  constexpr std::size_t kCapacityBytes = 100 * kBlockBytes;
  BlockPool pool({.block_bytes = kBlockBytes, .capacity_bytes = kCapacityBytes});
  const BlockList blocks = pool.allocate(kCapacityBytes).value();
  EXPECT_EQ(blocks.get_block(99).data() + kBlockBytes, blocks.get_block(0).data() + kCapacityBytes);
}

TEST(BlockPoolTest, NeverGivesOneBlockToTwoThreads) {
  BlockPool pool = create_pool(8);
  {
    std::vector<std::jthread> threads;
    for (const char value : {'a', 'b', 'c', 'd'}) {
      threads.emplace_back([&pool, value] {
        for (int iteration = 0; iteration < 5000; ++iteration) {
          const auto blocks =
              iteration % 2 == 0 ? pool.allocate(3 * kBlockBytes) : pool.reserve(3 * kBlockBytes);
          if (!blocks) continue;
          fill_blocks(*blocks, value);
          ASSERT_EQ(sample_blocks(*blocks), std::string(3, value));
        }
      });
    }
  }
  EXPECT_EQ(pool.get_free_block_count(), 8);
}

}  // namespace
}  // namespace kvhandoff
