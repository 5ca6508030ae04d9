// Created tickets, partial loads, holds, releases and compatibility checks.
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class Offers : public Testbed {
 protected:
  [[nodiscard]] Ticket create_ticket(const std::string& content_digest = "",
                                     std::string_view key = "") const {
    return Ticket::create(rank_.source->get_endpoint(), "request", 1, kLayout, content_digest, key);
  }
  static TestOffer& publish_ticket(Rank& rank, const Ticket& ticket) {
    TestOffer& offer = rank.offers.emplace_back();
    BlockList blocks = rank.pool.allocate(ticket.layout.total_bytes).value();
    fill_blocks(blocks, rank.offers.size());
    offer.content = copy_bytes(blocks);
    Offer handle = rank.source->create_offer(
        ticket, {.on_released = [&offer](bool delivered) { offer.releases.push_back(delivered); }});
    handle.attach(std::move(blocks));
    handle.publish(ticket.layout.total_bytes);
    return offer;
  }

  Rank& rank_ = start_rank({.domain = {"host/0", "pod/0"}, .claim_timeout = 2500ms});
  Consumer& consumer_ = start_consumer();
};

TEST_F(Offers, CapabilityIsRandomUnlessAKeyDerivesIt) {
  EXPECT_NE(create_ticket(), create_ticket());
  EXPECT_EQ(create_ticket("", "key"), create_ticket("", "key"));
  EXPECT_NE(create_ticket("", "key"), create_ticket("", "other key"));
  const Ticket other_attempt =
      Ticket::create(rank_.source->get_endpoint(), "request", 2, kLayout, "", "key");
  EXPECT_NE(other_attempt.stripes, create_ticket("", "key").stripes);
}

TEST_F(Offers, LoadWaitsForItsOfferWhileTheEngineMakesProgress) {
  Rank& rank = start_rank({.domain = {"host/1", "pod/1"}, .offer_timeout = 2min});
  const Ticket ticket = Ticket::create(rank.source->get_endpoint(), "request", 1, kLayout);
  const TestLoad& load = consumer_.start_load(ticket, {.timeout = 1h});
  rank.report_progress_for(90s);
  world_.run_for(90s);
  const TestOffer& offer = publish_ticket(rank, ticket);
  EXPECT_LT(wait_for_load(load), 5ms);
  EXPECT_TRUE(load.has_succeeded() && load.content == offer.content);
}

TEST_F(Offers, LoadWhoseOfferNeverComesFallsBackWithin2SAndAccusesNobody) {
  const TestLoad& load = consumer_.start_load(create_ticket());
  EXPECT_LT(wait_for_load(load), 2s);
  EXPECT_EQ(load.fallback_reason, FallbackReason::kOfferUnavailable);
  EXPECT_EQ(transfer_request(rank_, consumer_), std::nullopt);
}

TEST_F(Offers, CreatedTicketLoadsOnceAndThenFailsAtOnce) {
  const Ticket ticket = create_ticket();
  publish_ticket(rank_, ticket);
  EXPECT_THROW(static_cast<void>(rank_.source->create_offer(ticket)), std::invalid_argument);
  wait_for_load(consumer_.start_load(ticket));
  world_.run_for(1s);
  const TestLoad& load = consumer_.start_load(ticket);
  EXPECT_LT(wait_for_load(load), 5ms);
  EXPECT_EQ(load.fallback_reason, FallbackReason::kOfferUnavailable);
}

TEST_F(Offers, OfferIsFreedWhenItsEarlyLoadWasCancelledOrItsConsumerLost) {
  const std::array tickets{create_ticket(), create_ticket()};
  const TestLoad& load = consumer_.start_load(tickets[0]);
  Consumer& lost_consumer = start_consumer();
  lost_consumer.start_load(tickets[1]);
  world_.run_for(100ms);
  consumer_.loader->cancel_load(load.id);
  lost_consumer.process.kill();
  world_.run_for(100ms);
  for (const Ticket& ticket : tickets) publish_ticket(rank_, ticket);
  world_.run_for(3s);
  EXPECT_EQ(events_.count_events("release", "unread"), 2);
}

TEST_F(Offers, CreatedTicketNeedsALeaseOnThePodsCurrentIncarnation) {
  start_trackers();
  Rank& rank = start_rank({.domain = {"host/1", "pod/1"}});
  start_rank({.domain = {"host/2", "pod/2"}});
  Consumer& consumer = start_consumer();
  world_.run_for(2s);
  const Ticket ticket = Ticket::create(rank.source->get_endpoint(), "request", 1, kLayout);
  publish_ticket(rank, ticket);
  wait_for_load(consumer.start_load(ticket));
  EXPECT_EQ(events_.find_events("transfer_end").at(0).event.incarnation,
            consumer.watcher->find_pod("pod/1").value().incarnation);
  rank.process.pause();
  world_.run_for(2s);
  EXPECT_EQ(consumer.loader->check_ticket(ticket), FallbackReason::kPodDead);
}

TEST_F(Offers, LoadFromAnyBlockOfAnyStripingGetsExactlyTheRest) {
  const BlockLayout layout{kBlockBytes, 7 * kBlockBytes - 9};
  const std::vector<Rank*> ranks = start_pod({"host/1", "pod/1"}, 3);
  for (std::size_t stripe_count = 1; stripe_count <= 3; ++stripe_count) {
    for (std::size_t first_index = 0; first_index < 7; ++first_index) {
      std::vector<Ticket> tickets;
      std::vector<const TestOffer*> offers;
      for (std::size_t index = 0; index < stripe_count; ++index) {
        tickets.push_back(Ticket::create(ranks[index]->source->get_endpoint(), "request", 1,
                                         layout.get_stripe(index, stripe_count)));
        offers.push_back(&publish_ticket(*ranks[index], tickets.back()));
      }
      std::string expected;
      for (std::size_t index = first_index; index < 7; ++index) {
        expected += offers[index % stripe_count]->content.substr(index / stripe_count * kBlockBytes,
                                                                 kBlockBytes);
      }
      const TestLoad& load =
          consumer_.start_load(Ticket::merge(tickets), {.first_block_index = first_index});
      world_.run_for(10ms);
      EXPECT_TRUE(load.has_succeeded() && load.content == expected);
      for (const TestOffer* offer : offers) EXPECT_EQ(offer->releases.size(), 1);
    }
  }
}

TEST_F(Offers, MergeRejectsRanksThatAreSwappedOrRepeated) {
  const std::vector<Rank*> ranks = start_pod({"host/1", "pod/1"}, 2);
  const Ticket first = ranks[0]->create_offer({kBlockBytes, kBlockBytes}).ticket;
  const Ticket second = ranks[1]->create_offer({kBlockBytes, kBlockBytes}).ticket;
  EXPECT_EQ(Ticket::merge(std::array{first, second}).stripes.size(), 2);
  EXPECT_THROW(Ticket::merge(std::array{second, first}), std::invalid_argument);
  EXPECT_THROW(Ticket::merge(std::array{first, first}), std::invalid_argument);
}

TEST_F(Offers, ReleaseFreesAnOfferAtOnceEvenIfItComesFirst) {
  const TestOffer& offer = rank_.publish_offer();
  const Ticket ticket = create_ticket();
  consumer_.loader->release_offer(offer.ticket);
  consumer_.loader->release_offer(ticket);
  world_.run_for(5ms);
  const TestOffer& later_offer = publish_ticket(rank_, ticket);
  world_.run_for(1ms);
  EXPECT_THAT(offer.releases, ElementsAre(false));
  EXPECT_THAT(later_offer.releases, ElementsAre(false));
}

TEST_F(Offers, ReleaseOutlastsTheLossOfAnIdleConnection) {
  wait_for_load(consumer_.start_load(rank_.publish_offer().ticket));
  const TestOffer& offer = rank_.publish_offer();
  world_.run_for(100ms);
  auto& network = world_.get_network();
  network.block_link(&consumer_.process.get_node(), &rank_.process.get_node());
  consumer_.loader->release_offer(offer.ticket);
  world_.run_for(5ms);
  ASSERT_TRUE(offer.releases.empty());
  network.reset_connections(consumer_.process.get_node(), Traffic::kData);
  network.unblock_link(&consumer_.process.get_node(), &rank_.process.get_node());
  world_.run_for(1s);
  EXPECT_THAT(offer.releases, ElementsAre(false));
}

TEST_F(Offers, ReleaseDoesNotDisturbARunningLoad) {
  TestOffer& offer = rank_.create_offer();
  const TestLoad& load = consumer_.start_load(offer.ticket);
  world_.run_for(5ms);
  start_consumer().loader->release_offer(offer.ticket);
  world_.run_for(5ms);
  offer.offer->publish(kLayout.total_bytes);
  wait_for_load(load);
  EXPECT_TRUE(load.has_succeeded());
}

TEST_F(Offers, HeldOfferWaitsForAnyLoader) {
  const TestOffer& offer = rank_.publish_offer();
  const OfferHold hold = start_consumer().loader->hold_offer(offer.ticket);
  world_.run_for(2min);
  const TestLoad& load = consumer_.start_load(offer.ticket);
  wait_for_load(load);
  EXPECT_TRUE(load.has_succeeded() && load.content == offer.content);
}

TEST_F(Offers, UnclaimedHeldAndHalfReadOffersAreFreeWithin3SOfTheConsumersLoss) {
  std::vector<std::byte> memory(200 * kBlockBytes);
  set_data_conditions(rank_, {.bytes_per_second = 100'000});
  const OfferHold hold = consumer_.loader->hold_offer(rank_.publish_offer().ticket);
  consumer_.start_load(
      rank_.publish_offer({kBlockBytes, memory.size()}, BlockList(memory, kBlockBytes)).ticket);
  world_.run_for(4s);
  rank_.publish_offer();
  ASSERT_EQ(rank_.source->get_offer_count(), 3);
  consumer_.process.pause();
  world_.run_for(3s);
  for (const TestOffer& offer : rank_.offers) EXPECT_THAT(offer.releases, ElementsAre(false));
}

TEST_F(Offers, ClaimTimeoutRunsFromTheLastByte) {
  TestOffer& offer = rank_.create_offer({kBlockBytes, 10 * kBlockBytes});
  for (std::size_t block_count = 1; block_count <= 10; ++block_count) {
    world_.run_for(1s);
    offer.offer->publish(block_count * kBlockBytes);
  }
  offer.offer.reset();
  world_.run_for(2499ms);
  EXPECT_THAT(offer.releases, IsEmpty());
  world_.run_for(2ms);
  EXPECT_THAT(offer.releases, ElementsAre(false));
}

TEST_F(Offers, OtherFingerprintFallsBackWithBothValuesAndFreesTheOffer) {
  Rank& rank = start_rank({.domain = {"host/1", "pod/1"}, .fingerprint = "model-a"});
  EXPECT_EQ(transfer_request(rank, start_consumer({.fingerprint = "model-a"})), std::nullopt);
  EXPECT_EQ(transfer_request(rank, start_consumer({.fingerprint = "model-b"})),
            FallbackReason::kFingerprintMismatch);
  EXPECT_THAT(events_.find_events("mismatch").at(0).event.detail,
              AllOf(HasSubstr("model-a"), HasSubstr("model-b")));
  world_.run_for(5ms);
  EXPECT_EQ(rank.source->get_offer_count(), 0);
}

TEST_F(Offers, SourceRefusesATicketThatMisstatesItsFingerprintOrContent) {
  Ticket ticket = rank_.publish_offer().ticket;
  ticket.fingerprint = "model-b";
  const TestLoad& load = start_consumer({.fingerprint = "model-b"}).start_load(ticket);
  publish_ticket(rank_, create_ticket("prompt-a", "key"));
  const TestLoad& derived_load = consumer_.start_load(create_ticket("prompt-b", "key"));
  world_.run_for(5ms);
  EXPECT_EQ(load.fallback_reason, FallbackReason::kFingerprintMismatch);
  EXPECT_EQ(derived_load.fallback_reason, FallbackReason::kContentMismatch);
}

TEST_F(Offers, SourceNeedsItsDomainAndItsRank) {
  Process& process = world_.start_process("source");
  EXPECT_THROW(Source(process, {}), std::invalid_argument);
  EXPECT_THROW(Source(process, {.domain = {"host", "pod"}, .rank_count = 2}),
               std::invalid_argument);
}

}  // namespace
}  // namespace kvhandoff::simulation
