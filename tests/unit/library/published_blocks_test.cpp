#include "transfer/published_blocks.h"

#include <gtest/gtest.h>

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
