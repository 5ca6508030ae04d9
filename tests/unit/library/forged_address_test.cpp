// A loader with trackers connects only to the addresses that they list.
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

class ForgedAddress : public Testbed {
 protected:
  /// A ticket of a healthy pod, with the address of a listener outside the fleet.
  Ticket create_forged_ticket(Rank& rank) {
    Ticket ticket = rank.publish_offer().ticket;
    ticket.stripes.front().address = listener_->get_address();
    return ticket;
  }

  int connection_count_ = 0;
  const std::unique_ptr<Listener> listener_ =
      world_.start_process("outsider")
          .listen({.port = 9999}, Traffic::kData,
                  [this](std::unique_ptr<Stream>) { ++connection_count_; });
};

TEST_F(ForgedAddress, GetsNoLoadHoldDeclineOrProbe) {
  start_trackers();
  Rank& rank = start_rank();
  for (const FailureScope scope : {FailureScope::kPod, FailureScope::kConnection}) {
    Consumer& consumer = start_consumer({.failure_scope = scope});
    Ticket ticket = create_forged_ticket(rank);
    // The watcher has no quorum yet.
    consumer.loader->report_failure({"host/9", "pod/9"}, listener_->get_address(),
                                    FallbackReason::kSilent);
    ASSERT_TRUE(wait_for_verdict(consumer, "pod/0", Verdict::kHealthy, 5s));
    ticket.stripes.front().incarnation = 0;

    const OfferHold hold = consumer.loader->hold_offer(ticket);
    world_.run_for(1s);
    consumer.loader->release_offer(ticket);
    const TestLoad& load = consumer.start_load(ticket);
    const TestLoad& mismatched_load = consumer.start_load(ticket, {.content_digest = "other"});
    world_.run_for(5s);

    EXPECT_EQ(load.fallback_reason, FallbackReason::kNoLease);
    EXPECT_EQ(mismatched_load.fallback_reason, FallbackReason::kContentMismatch);
    EXPECT_EQ(connection_count_, 0);
    EXPECT_EQ(transfer_request(rank, consumer), std::nullopt);
  }
}

TEST_F(ForgedAddress, ListedAddressStillGetsDeclinesWithoutTrackers) {
  start_trackers();
  Rank& rank = start_rank();
  Consumer& consumer = start_consumer();
  ASSERT_TRUE(wait_for_verdict(consumer, "pod/0", Verdict::kHealthy, 5s));
  EXPECT_EQ(transfer_request(rank, consumer), std::nullopt);
  trackers_.clear();
  world_.run_for(10s);
  ASSERT_FALSE(consumer.watcher->find_pod("pod/0"));

  const TestOffer& offer = rank.publish_offer();
  consumer.loader->release_offer(offer.ticket);
  world_.run_for(100ms);
  EXPECT_THAT(offer.releases, testing::ElementsAre(false));
}

}  // namespace
}  // namespace kvhandoff::simulation
