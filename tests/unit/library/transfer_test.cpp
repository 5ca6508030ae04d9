// The lifecycles of offers and loads without faults.
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class Transfer : public Testbed {
 protected:
  Transfer() : Testbed({.max_delay = 1ms, .split_probability = 0.3}) {}

  Rank& rank_ = start_rank();
  Consumer& consumer_ = start_consumer();
};

TEST_F(Transfer, DeliversEveryLayoutAndReturnsAllBlocks) {
  for (const std::size_t total_bytes :
       {1UL, kBlockBytes - 1, kBlockBytes, kBlockBytes + 1, 900 * kBlockBytes}) {
    const TestOffer& offer = rank_.publish_offer({kBlockBytes, total_bytes});
    const TestLoad& load = consumer_.start_load(offer.ticket);
    wait_for_load(load);
    world_.run_for(10ms);
    EXPECT_TRUE(load.has_succeeded() && load.content == offer.content) << total_bytes;
    EXPECT_THAT(offer.releases, ElementsAre(true));
    EXPECT_EQ(offer.cancel_count, 0);
  }
  EXPECT_EQ(rank_.source->get_offer_count(), 0);
  EXPECT_EQ(rank_.pool.get_free_block_count(), kPoolBlocks);
  EXPECT_EQ(consumer_.pool.get_free_block_count(), kPoolBlocks);
}

TEST_F(Transfer, StreamsBytesAsTheyArePublished) {
  TestOffer& offer = rank_.create_offer();
  const TestLoad& load = consumer_.start_load(offer.ticket);
  for (std::size_t byte_count = 333; byte_count < kLayout.total_bytes; byte_count += 333) {
    offer.offer->publish(byte_count);
    world_.run_for(100ms);
    ASSERT_FALSE(load.end_time);
  }
  offer.offer->publish(kLayout.total_bytes);
  EXPECT_LT(wait_for_load(load), 10ms);
  EXPECT_TRUE(load.has_succeeded() && load.content == offer.content);
}

TEST_F(Transfer, WaitingForPrefillIsNoStall) {
  rank_.report_progress_for(20s);
  TestOffer& offer = rank_.create_offer();
  const TestLoad& load = consumer_.start_load(offer.ticket);
  world_.run_for(20s);
  offer.offer->publish(kLayout.total_bytes);
  wait_for_load(load);
  EXPECT_TRUE(load.has_succeeded());
  EXPECT_EQ(events_.count_events("suspect"), 0);
}

TEST_F(Transfer, MemoryStaysWithTheProducerUntilItsHandleIsDestroyed) {
  TestOffer& offer = rank_.create_offer();
  offer.offer->publish(kLayout.total_bytes);
  wait_for_load(consumer_.start_load(offer.ticket));
  world_.run_for(1s);
  EXPECT_THAT(offer.releases, IsEmpty());
  offer.offer.reset();
  world_.run_for(1ms);
  EXPECT_THAT(offer.releases, ElementsAre(true));
}

TEST_F(Transfer, StripedTicketInterleavesTheBlocksOfAllRanks) {
  const BlockLayout layout{kBlockBytes, 8 * kBlockBytes - 1};
  std::vector<Ticket> tickets;
  std::vector<std::string> contents;
  for (Rank* rank : start_pod({"host/1", "pod/1"}, 3)) {
    const TestOffer& offer = rank->publish_offer(layout.get_stripe(rank->options.rank, 3));
    tickets.push_back(offer.ticket);
    contents.push_back(offer.content);
  }
  std::string expected;
  for (std::size_t index = 0; index < layout.get_block_count(); ++index) {
    expected += contents[index % 3].substr(index / 3 * kBlockBytes, kBlockBytes);
  }
  const TestLoad& load = consumer_.start_load(Ticket::merge(tickets));
  wait_for_load(load);
  EXPECT_TRUE(load.has_succeeded() && load.content == expected);
}

TEST_F(Transfer, FailureOfOneStripeEndsTheLoadAndFreesTheOthers) {
  const std::vector<Rank*> ranks = start_pod({"host/1", "pod/1"}, 2);
  TestOffer& first = ranks[0]->create_offer({kBlockBytes, kBlockBytes});
  TestOffer& second = ranks[1]->create_offer({kBlockBytes, kBlockBytes});
  const TestLoad& load =
      consumer_.start_load(Ticket::merge(std::array{first.ticket, second.ticket}));
  world_.run_for(50ms);
  second.offer->cancel();
  world_.run_for(50ms);
  EXPECT_EQ(load.fallback_reason, FallbackReason::kOfferUnavailable);
  EXPECT_EQ(first.cancel_count, 1);
}

TEST_F(Transfer, SmallLoadOvertakesALargeOneOnTheSameLink) {
  set_data_conditions(rank_, {.bytes_per_second = 2 << 20});
  const TestLoad& large =
      consumer_.start_load(rank_.publish_offer({kBlockBytes, 1000 * kBlockBytes}).ticket);
  world_.run_for(100ms);
  EXPECT_EQ(transfer_request(rank_, consumer_), std::nullopt);
  EXPECT_FALSE(large.end_time);
  wait_for_load(large);
  EXPECT_TRUE(large.has_succeeded());
}

TEST_F(Transfer, ManyLoadsOnASlowLinkAllProgress) {
  set_data_conditions(rank_, {.bytes_per_second = 400'000});
  for (int index = 0; index < 8; ++index) {
    consumer_.start_load(rank_.publish_offer({kBlockBytes, 100 * kBlockBytes}).ticket);
  }
  for (const TestLoad& load : consumer_.loads) {
    wait_for_load(load);
    EXPECT_EQ(load.fallback_reason, std::nullopt);
  }
}

TEST_F(Transfer, TicketIsGoodForOneRead) {
  TestOffer& offer = rank_.create_offer();
  const TestLoad& first = consumer_.start_load(offer.ticket);
  world_.run_for(10ms);
  const TestLoad& second = start_consumer().start_load(offer.ticket);
  wait_for_load(second);
  EXPECT_EQ(second.fallback_reason, FallbackReason::kOfferUnavailable);
  offer.offer->publish(kLayout.total_bytes);
  wait_for_load(first);
  EXPECT_TRUE(first.has_succeeded());
}

TEST_F(Transfer, AlteredTicketReadsNothingAndLeavesTheOfferIntact) {
  const TestOffer& offer = rank_.publish_offer();
  const std::vector<std::function<void(Ticket&)>> alterations{
      [](Ticket& ticket) { ticket.stripes[0].capability[15] ^= std::byte{1}; },
      [](Ticket& ticket) { ticket.request_id = "other"; },
      [](Ticket& ticket) { ++ticket.attempt; },
      [](Ticket& ticket) { ++ticket.layout.total_bytes; },
  };
  for (const auto& alter_ticket : alterations) {
    Ticket ticket = offer.ticket;
    alter_ticket(ticket);
    const TestLoad& load = consumer_.start_load(ticket);
    wait_for_load(load);
    EXPECT_EQ(load.fallback_reason, FallbackReason::kOfferUnavailable);
  }
  const TestLoad& load = consumer_.start_load(offer.ticket);
  wait_for_load(load);
  EXPECT_TRUE(load.has_succeeded());
}

TEST_F(Transfer, CancelledLoadStopsTheProducer) {
  TestOffer& offer = rank_.create_offer();
  const TestLoad& load = consumer_.start_load(offer.ticket);
  world_.run_for(10ms);
  consumer_.loader->cancel_load(load.id);
  consumer_.loader->cancel_load(load.id);
  world_.run_for(10ms);
  EXPECT_EQ(load.fallback_reason, FallbackReason::kCancelled);
  EXPECT_EQ(offer.cancel_count, 1);
  EXPECT_EQ(consumer_.loader->check_domain(offer.ticket.domain), std::nullopt);
}

TEST_F(Transfer, DestroyingAnUnfinishedOfferWithdrawsIt) {
  TestOffer& offer = rank_.create_offer();
  const TestLoad& load = consumer_.start_load(offer.ticket);
  offer.offer->publish(kBlockBytes);
  world_.run_for(10ms);
  offer.offer.reset();
  world_.run_for(10ms);
  EXPECT_EQ(load.fallback_reason, FallbackReason::kOfferUnavailable);
  EXPECT_THAT(offer.releases, ElementsAre(false));
}

TEST_F(Transfer, DestroyingTheLoaderEndsItsLoads) {
  const TestLoad& running = consumer_.start_load(rank_.create_offer().ticket);
  world_.run_for(10ms);
  const TestLoad& queued = consumer_.start_load(rank_.create_offer().ticket);
  consumer_.loader.reset();
  EXPECT_EQ(running.fallback_reason, FallbackReason::kCancelled);
  EXPECT_EQ(queued.fallback_reason, FallbackReason::kCancelled);
  world_.run_for(1s);
  EXPECT_EQ(consumer_.pool.get_free_block_count(), kPoolBlocks);
}

TEST_F(Transfer, DestroyingTheSourceReleasesItsOffers) {
  const TestOffer& offer = rank_.publish_offer();
  world_.run_for(1ms);
  rank_.source.reset();
  EXPECT_THAT(offer.releases, ElementsAre(false));
}

TEST_F(Transfer, IdleConnectionClosesAndReopens) {
  EXPECT_EQ(transfer_request(rank_, consumer_), std::nullopt);
  EXPECT_EQ(consumer_.process.get_node().connections.size(), 1);
  world_.run_for(LoaderOptions{}.idle_timeout + 1s);
  EXPECT_THAT(consumer_.process.get_node().connections, IsEmpty());
  EXPECT_EQ(transfer_request(rank_, consumer_), std::nullopt);
}

TEST_F(Transfer, BadArgumentsThrow) {
  EXPECT_THROW((void)rank_.source->create_offer("request", 1, {}), std::invalid_argument);
  EXPECT_THROW(
      (void)rank_.source->create_offer(std::string(kMaxRequestIdBytes + 1, 'x'), 1, kLayout),
      std::invalid_argument);
  Offer offer = rank_.source->create_offer("request", 1, kLayout);
  EXPECT_THROW(offer.attach(rank_.pool.allocate(1).value()), std::invalid_argument);
  offer.attach(rank_.pool.allocate(kLayout.total_bytes).value());
  offer.publish(10);
  EXPECT_THROW(offer.publish(9), std::invalid_argument);
  EXPECT_THROW(offer.publish(kLayout.total_bytes + 1), std::invalid_argument);
  EXPECT_THROW(consumer_.loader->start_load(offer.get_ticket(), consumer_.pool.allocate(1).value(),
                                            {}, [](LoadResult) { ADD_FAILURE(); }),
               std::invalid_argument);
  EXPECT_THROW(start_rank({.rank = 2, .rank_count = 2}), std::invalid_argument);
  EXPECT_THROW(start_rank({.listen_address = rank_.options.listen_address}), std::system_error);
}

class TransferWithLargeSocketBuffers : public Testbed {
 protected:
  TransferWithLargeSocketBuffers() : Testbed({.data_buffer_bytes = std::size_t{16} << 20}) {}
};

TEST_F(TransferWithLargeSocketBuffers, ChunksShrinkOnASlowLinkAlthoughNoWriteBlocks) {
  Rank& rank = start_rank({.domain = {"host/0", "pod/0"}, .window_bytes = 64 << 10});
  Consumer& consumer = start_consumer();
  set_data_conditions(rank, {.bytes_per_second = 200'000});
  for (int index = 0; index < 4; ++index) {
    consumer.start_load(rank.publish_offer({kBlockBytes, 250 * kBlockBytes}).ticket);
  }
  for (const TestLoad& load : consumer.loads) {
    wait_for_load(load);
    EXPECT_EQ(load.fallback_reason, std::nullopt);
  }
}

}  // namespace
}  // namespace kvhandoff::simulation
