// The release of an offer that a consumer holds.
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

using HeldOffer = Testbed;

TEST_F(HeldOffer, LastPublishDoesNotPostponeTheReleaseAfterTheConsumersLoss) {
  Rank& rank = start_rank();
  Consumer& consumer = start_consumer();
  TestOffer& offer = rank.create_offer();
  OfferHold hold = consumer.loader->hold_offer(offer.ticket);
  world_.run_for(100ms);
  hold.reset();
  world_.run_for(100ms);
  offer.offer->publish(kLayout.total_bytes);
  offer.offer.reset();
  world_.run_for(SourceOptions{}.consumer_timeout);
  EXPECT_THAT(offer.releases, testing::ElementsAre(false));
}

}  // namespace
}  // namespace kvhandoff::simulation
