// When a source's memory and a load's destination may be reused.
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

const SourceOptions kDefaults;

class Release : public Testbed {
 protected:
  using Testbed::Testbed;

  /// Leaves a whole offer unread in the socket of the paused consumer, past `consumer_timeout`.
  TestOffer& send_to_paused_consumer(Rank& rank, std::optional<BlockList> blocks = std::nullopt) {
    TestOffer& offer = rank.create_offer(kLayout, std::move(blocks));
    consumer_.start_load(offer.ticket);
    world_.run_for(10ms);
    consumer_.process.pause();
    offer.offer->publish(kLayout.total_bytes);
    offer.offer.reset();
    world_.run_for(kDefaults.consumer_timeout + 1s);
    return offer;
  }
  /// The resumed consumer either gets the offer's own bytes or falls back.
  void resume_consumer(const TestOffer& offer) {
    consumer_.process.resume();
    world_.run_for(1s);
    const TestLoad& load = consumer_.loads.back();
    EXPECT_TRUE(load.fallback_reason || load.content == offer.content);
    EXPECT_NE(load.fallback_reason, FallbackReason::kChecksumMismatch);
  }
  BlockList wrap_caller_memory() { return {caller_memory_, kBlockBytes}; }

  static inline std::array<std::byte, kLayout.total_bytes> caller_memory_;
  Rank& rank_ = start_rank();
  Consumer& consumer_ = start_consumer();
};

TEST_F(Release, UnclaimedOfferIsReleasedAtItsClaimTimeout) {
  const TestOffer& offer = rank_.publish_offer();
  world_.run_for(kDefaults.claim_timeout - 1ms);
  EXPECT_THAT(offer.releases, IsEmpty());
  world_.run_for(1s);
  EXPECT_THAT(offer.releases, ElementsAre(false));
  EXPECT_EQ(events_.count_events("release", "unread"), 1);
}

TEST_F(Release, ClaimTimeoutDoesNotEndARunningLoad) {
  set_data_conditions(rank_, {.bytes_per_second = 100'000});
  std::vector<std::byte> memory(1000 * kBlockBytes);
  const TestOffer& offer =
      rank_.publish_offer({kBlockBytes, memory.size()}, BlockList(memory, kBlockBytes));
  const TestLoad& load = consumer_.start_load(offer.ticket, {.timeout = 1h});
  world_.run_for(kDefaults.claim_timeout + 1s);
  EXPECT_FALSE(load.end_time);
  EXPECT_EQ(offer.cancel_count, 0);
}

TEST_F(Release, ClaimedOfferDoesNotHideNewerExpiredOnes) {
  rank_.report_progress_for(1min);
  TestOffer& oldest = rank_.create_offer();
  consumer_.start_load(oldest.ticket, {.timeout = 1h});
  for (int index = 0; index < 100; ++index) rank_.publish_offer();
  world_.run_for(kDefaults.claim_timeout + 1s);
  EXPECT_EQ(rank_.source->get_offer_count(), 1);
  EXPECT_EQ(oldest.cancel_count, 0);
}

TEST_F(Release, DeliveredOfferIsReleasedByAcknowledgement) {
  transfer_request(rank_, consumer_);
  world_.run_for(1ms);
  EXPECT_EQ(events_.count_events("release", "acknowledged"), 1);
}

TEST_F(Release, OnlyWhollyAcknowledgedBlocksAreRecycledAndOnlyOnRequest) {
  for (const bool recycles : {false, true}) {
    Rank& rank = start_rank(
        {.domain = {"host/1", recycles ? "pod/1" : "pod/2"}, .recycle_delivered_blocks = recycles});
    TestOffer& offer = rank.create_offer();
    const TestLoad& load = consumer_.start_load(offer.ticket);
    offer.offer->publish(2 * kBlockBytes - 1);
    world_.run_for(10ms);
    const std::size_t expected_free_count = kPoolBlocks - (recycles ? 3 : 4);
    EXPECT_EQ(rank.pool.get_free_block_count(), expected_free_count);

    consumer_.process.pause();
    offer.offer->publish(kLayout.total_bytes);
    world_.run_for(100ms);
    EXPECT_EQ(rank.pool.get_free_block_count(), expected_free_count);
    rank.reuse_free_blocks();
    consumer_.process.resume();
    wait_for_load(load);
    EXPECT_EQ(load.content, offer.content);
  }
}

TEST_F(Release, PooledPagesAreDetachedFromAPausedReader) {
  const TestOffer& offer = send_to_paused_consumer(rank_);
  EXPECT_EQ(events_.count_events("release", "detached"), 1);
  EXPECT_EQ(rank_.pool.get_free_block_count(), kPoolBlocks);
  rank_.reuse_free_blocks();
  resume_consumer(offer);
}

TEST_F(Release, CopiedCallerMemoryIsReleasedDespiteAPausedReader) {
  const TestOffer& offer = send_to_paused_consumer(rank_, wrap_caller_memory());
  EXPECT_EQ(events_.count_events("release", "copied"), 1);
  EXPECT_THAT(offer.releases, ElementsAre(false));
  caller_memory_.fill({});
  resume_consumer(offer);
}

TEST_F(Release, LateBytesDoNotReachTheNextOwnerOfTheDestination) {
  set_data_conditions(rank_, {.bytes_per_second = 20'000});
  const TestLoad& abandoned = consumer_.start_load(rank_.publish_offer().ticket);
  world_.run_for(100ms);
  consumer_.loader->cancel_load(abandoned.id);
  wait_for_load(abandoned);

  const BlockList next_blocks = consumer_.pool.allocate(kLayout.total_bytes).value();
  fill_blocks(next_blocks, 99);
  const std::string expected = copy_bytes(next_blocks);
  EXPECT_EQ(transfer_request(rank_, consumer_), std::nullopt);
  EXPECT_TRUE(copy_bytes(next_blocks) == expected);
  EXPECT_GT(events_.count_events("late_bytes"), 0);
}

TEST_F(Release, CancelledLoadsFromAKilledSourceReturnTheirBlocks) {
  set_data_conditions(rank_, {.bytes_per_second = 20'000});
  for (int index = 0; index < 50; ++index) consumer_.start_load(rank_.publish_offer().ticket);
  world_.run_for(100ms);
  for (const TestLoad& load : consumer_.loads) consumer_.loader->cancel_load(load.id);
  rank_.process.cut_power();
  world_.run_for(1ms);
  EXPECT_EQ(consumer_.pool.get_free_block_count(), kPoolBlocks);
}

class OneSidedRelease : public Release {
 protected:
  OneSidedRelease() : Release({.is_one_sided = true}) {}
};

TEST_F(OneSidedRelease, PooledBlocksAreCopiedAndReleasedDespiteAPausedReader) {
  const TestOffer& offer = send_to_paused_consumer(rank_);
  EXPECT_EQ(events_.count_events("release", "copied"), 1);
  EXPECT_EQ(rank_.pool.get_free_block_count(), kPoolBlocks);
  rank_.reuse_free_blocks();
  resume_consumer(offer);
}

TEST_F(Release, OfferWhoseBytesWereDiscardedIsNotDelivered) {
  ASSERT_EQ(transfer_request(rank_, consumer_), std::nullopt);
  const TestOffer& offer = rank_.publish_offer();
  rank_.process.pause();
  const TestLoad& load = consumer_.start_load(offer.ticket);
  world_.run_for(10ms);
  consumer_.loader->cancel_load(load.id);
  world_.run_for(10ms);
  rank_.process.resume();
  world_.run_for(100ms);
  ASSERT_GT(events_.count_events("late_bytes"), 0);
  EXPECT_THAT(offer.releases, ElementsAre(false));
}

TEST_F(Release, OfferWhoseLastBlockFailsItsChecksumIsNotDelivered) {
  const TestOffer& offer = rank_.publish_offer(kLayout, wrap_caller_memory());
  caller_memory_.back() ^= std::byte{1};
  const TestLoad& load = consumer_.start_load(offer.ticket);
  world_.run_for(100ms);
  ASSERT_EQ(load.fallback_reason, FallbackReason::kChecksumMismatch);
  EXPECT_THAT(offer.releases, ElementsAre(false));
}

}  // namespace
}  // namespace kvhandoff::simulation
