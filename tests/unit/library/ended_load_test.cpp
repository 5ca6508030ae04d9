// The effects of a load that ends without its state, with default options.
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

using ::testing::ElementsAre;

class EndedLoad : public Testbed {
 protected:
  /// Creates and publishes the offer of `ticket_`. Returns the arguments of `on_released` after 1
  /// ms.
  std::vector<bool> publish_late_offer() {
    TestOffer& offer = rank_.offers.emplace_back();
    {
      Offer handle = rank_.source->create_offer(ticket_, {.on_released = [&offer](bool delivered) {
                                                  offer.releases.push_back(delivered);
                                                }});
      handle.attach(rank_.pool.allocate(kLayout.total_bytes).value());
      handle.publish(kLayout.total_bytes);
    }
    world_.run_for(1ms);
    return offer.releases;
  }

  Rank& rank_ = start_rank({.domain = {"host/0", "pod/0"}});
  Consumer& consumer_ = start_consumer();
  const Ticket ticket_ = Ticket::create(rank_.source->get_endpoint(), "request", 1, kLayout);
};

TEST_F(EndedLoad, OfferCreatedAfterItsLoadWasCancelledIsReleasedAtOnce) {
  const TestLoad& load = consumer_.start_load(ticket_);
  world_.run_for(10ms);
  consumer_.loader->cancel_load(load.id);
  world_.run_for(10ms);
  EXPECT_THAT(publish_late_offer(), ElementsAre(false));
}

TEST_F(EndedLoad, OfferCreatedAfterItsConsumerWasKilledIsReleasedAtOnce) {
  consumer_.start_load(ticket_);
  world_.run_for(10ms);
  consumer_.process.kill();
  world_.run_for(10ms);
  EXPECT_THAT(publish_late_offer(), ElementsAre(false));
}

TEST_F(EndedLoad, OfferCreatedAfterItsLoadFellBackIsReleasedAtOnce) {
  const TestLoad& load = consumer_.start_load(ticket_);
  wait_for_load(load);
  ASSERT_EQ(load.fallback_reason, FallbackReason::kOfferUnavailable);
  EXPECT_THAT(publish_late_offer(), ElementsAre(false));
}

TEST_F(EndedLoad, ConsumerThatWasDisconnectedDuringItsPauseSuspectsNoPod) {
  Rank& rank = start_rank({.domain = {"host/1", "pod/1"}, .consumer_timeout = 500ms});
  rank.report_progress_for(2min);
  for (const Duration pause_time : {1s, 3s}) {
    for (Duration running_time = 1ms; running_time < 60ms; running_time += 7ms) {
      const TestLoad& load = consumer_.start_load(rank.create_offer().ticket);
      world_.run_for(running_time);
      consumer_.process.pause();
      world_.run_for(pause_time);
      consumer_.process.resume();
      wait_for_load(load);
      EXPECT_NE(load.fallback_reason, std::nullopt);
      EXPECT_EQ(transfer_request(rank, consumer_), std::nullopt);
    }
  }
  EXPECT_EQ(events_.count_events("suspect"), 0);
}

TEST_F(EndedLoad, LoadThatStartsOnAConnectionClosedDuringThePauseSuspectsNoPod) {
  const Ticket next_ticket = rank_.publish_offer().ticket;
  // The consumer reads this much payload in several turns before it reaches the connection's end.
  const BlockLayout layout{kBlockBytes, 500 * kBlockBytes};
  TestOffer& offer = rank_.create_offer(layout);
  std::optional<LoadResult> result;
  consumer_.loader->start_load(offer.ticket, consumer_.pool.allocate(layout.total_bytes).value(),
                               {}, [&](LoadResult first_result) {
                                 result = std::move(first_result);
                                 consumer_.start_load(next_ticket);
                               });
  world_.run_for(10ms);
  consumer_.process.pause();
  offer.offer->publish(layout.total_bytes);
  world_.run_for(3s);
  consumer_.process.resume();
  world_.run_for(1s);
  EXPECT_NE(result.value().fallback_reason, std::nullopt);
  EXPECT_EQ(events_.count_events("suspect"), 0);
}

TEST_F(EndedLoad, RankThatDiedDuringTheConsumersPauseIsSuspectedByTheNextLoad) {
  const Ticket next_ticket = rank_.publish_offer().ticket;
  const TestLoad& load = consumer_.start_load(rank_.create_offer().ticket);
  world_.run_for(10ms);
  consumer_.process.pause();
  rank_.process.kill();
  world_.run_for(3s);
  consumer_.process.resume();
  wait_for_load(load);
  EXPECT_LT(wait_for_load(consumer_.start_load(next_ticket)), 5ms);
  EXPECT_EQ(consumer_.loader->check_domain(rank_.options.domain), FallbackReason::kPodSuspected);
}

TEST_F(EndedLoad, ProgressOnOtherWorkDoesNotKeepALoadThatHasItsFirstByte) {
  rank_.report_progress_for(1min);
  TestOffer& offer = rank_.create_offer();
  const TestLoad& load = consumer_.start_load(offer.ticket);
  world_.run_for(5s);
  offer.offer->publish(1);
  EXPECT_LT(wait_for_load(load), 2s);
  EXPECT_EQ(load.fallback_reason, FallbackReason::kStalled);
}

}  // namespace
}  // namespace kvhandoff::simulation
