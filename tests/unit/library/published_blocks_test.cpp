#include "library/transfer/published_blocks.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <barrier>
#include <thread>

namespace kvhandoff::transfer {
namespace {

constexpr BlockLayout kLayout{.block_bytes = 4096, .total_bytes = 20'000};

class PublishedBlocksTest : public testing::Test {
 protected:
  PublishedBlocksTest() { blocks_.attach(BlockList(memory_, kLayout.block_bytes)); }

  std::vector<std::byte> memory_{kLayout.total_bytes};
  PublishedBlocks blocks_{{.request_id = "request"}, kLayout};
};

TEST_F(PublishedBlocksTest, OnlyASenderThatRanOutOfBytesIsWoken) {
  blocks_.publish(100);
  EXPECT_FALSE(blocks_.take_wakeup_request());
  EXPECT_TRUE(blocks_.poll_bytes_beyond(99));
  EXPECT_FALSE(blocks_.take_wakeup_request());
  EXPECT_FALSE(blocks_.poll_bytes_beyond(100));
  EXPECT_TRUE(blocks_.take_wakeup_request());
  EXPECT_FALSE(blocks_.take_wakeup_request());
}

TEST_F(PublishedBlocksTest, ChecksummedBytesAreFinalButNotPublished) {
  blocks_.compute_checksums(5000);
  EXPECT_EQ(blocks_.get_published_bytes(), 0);
  EXPECT_FALSE(blocks_.poll_bytes_beyond(0));
  EXPECT_THROW(blocks_.publish(4999), std::invalid_argument);
  EXPECT_THROW(blocks_.compute_checksums(kLayout.total_bytes + 1), std::invalid_argument);
  blocks_.publish(5000);
  EXPECT_EQ(blocks_.get_published_bytes(), 5000);
}

TEST_F(PublishedBlocksTest, ChecksumsComputedInPartsEqualThoseOfOnePublish) {
  std::ranges::generate(memory_, [value = 0]() mutable { return std::byte(++value % 251); });
  PublishedBlocks expected({.request_id = "request"}, kLayout);
  expected.attach(BlockList(memory_, kLayout.block_bytes));
  expected.publish(kLayout.total_bytes);
  for (std::size_t end = 0; end < kLayout.total_bytes; end += 1777) blocks_.compute_checksums(end);
  blocks_.publish(kLayout.total_bytes);
  for (std::size_t block_index = 0; block_index < kLayout.get_block_count(); ++block_index) {
    EXPECT_EQ(blocks_.get_checksum(block_index), expected.get_checksum(block_index)) << block_index;
  }
}

TEST_F(PublishedBlocksTest, LargePublishBecomesVisibleInSteps) {
  std::vector<std::byte> memory(9 << 20);
  PublishedBlocks blocks({.request_id = "request"}, {4096, memory.size()});
  blocks.attach(BlockList(memory, 4096));
  std::vector<std::size_t> steps;
  const Task record_step = [&] { steps.push_back(blocks.get_published_bytes()); };
  EXPECT_THROW(blocks.publish(memory.size() + 1, record_step), std::invalid_argument);
  blocks.publish(memory.size(), record_step);
  EXPECT_EQ(steps, (std::vector<std::size_t>{4 << 20, 8 << 20, 9 << 20}));
}

TEST_F(PublishedBlocksTest, SenderThatRacesAPublishSeesTheBytesOrIsWoken) {
  std::barrier barrier(2);
  std::vector<bool> is_woken;
  std::vector<bool> has_seen_bytes;
  std::thread producer([&] {
    for (std::size_t offset = 0; offset < kLayout.total_bytes; ++offset) {
      barrier.arrive_and_wait();
      blocks_.publish(offset + 1);
      is_woken.push_back(blocks_.take_wakeup_request());
    }
  });
  for (std::size_t offset = 0; offset < kLayout.total_bytes; ++offset) {
    barrier.arrive_and_wait();
    has_seen_bytes.push_back(blocks_.poll_bytes_beyond(offset));
  }
  producer.join();
  for (std::size_t offset = 0; offset < kLayout.total_bytes; ++offset) {
    ASSERT_TRUE(has_seen_bytes[offset] || is_woken[offset]) << offset;
  }
}

}  // namespace
}  // namespace kvhandoff::transfer
