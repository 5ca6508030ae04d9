// Loads of a ticket from `Ticket::create` whose offer is late or never comes.
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

class MissingOffer : public Testbed {
 protected:
  MissingOffer() { rank_.report_progress_for(1min); }

  static Ticket create_ticket(const SourceEndpoint& endpoint, std::string_view key = "") {
    return Ticket::create(endpoint, "request", 1, kLayout, "", key);
  }
  void publish_blocks(Offer offer) {
    offer.attach(rank_.pool.allocate(kLayout.total_bytes).value());
    offer.publish(kLayout.total_bytes);
  }
  void restart_source() {
    rank_.options.listen_address = rank_.source->get_address();
    rank_.source.reset();
    rank_.source = std::make_unique<Source>(rank_.process, rank_.options);
  }

  Rank& rank_ = start_rank();
  Consumer& consumer_ = start_consumer();
  const SourceEndpoint endpoint_ = rank_.source->get_endpoint();
  const Ticket ticket_ = create_ticket(endpoint_);
};

TEST_F(MissingOffer, LoadFallsBackWithin2SWhileTheEngineMakesProgress) {
  const TestLoad& load = consumer_.start_load(ticket_);
  EXPECT_LT(wait_for_load(load), 2s);
  EXPECT_EQ(load.fallback_reason, FallbackReason::kOfferUnavailable);
  EXPECT_EQ(transfer_request(rank_, consumer_), std::nullopt);
}

TEST_F(MissingOffer, ShortPausesOfTheSourceDoNotDelayTheFallback) {
  const TestLoad& load = consumer_.start_load(ticket_);
  for (int pause = 0; pause < 8; ++pause) {
    world_.run_for(40ms);
    rank_.process.pause();
    world_.run_for(200ms);
    rank_.process.resume();
  }
  world_.run_for(40ms);
  EXPECT_EQ(load.fallback_reason, FallbackReason::kOfferUnavailable);
}

TEST_F(MissingOffer, UnpublishedOfferKeepsTheLoadBeyondOfferTimeout) {
  const TestLoad& load = consumer_.start_load(ticket_);
  world_.run_for(1600ms);
  Offer offer = rank_.source->create_offer(ticket_);
  world_.run_for(20s);
  publish_blocks(std::move(offer));
  EXPECT_LT(wait_for_load(load), 5ms);
  EXPECT_TRUE(load.has_succeeded());
}

TEST_F(MissingOffer, RaisedOfferTimeoutDoesNotWaitForAnIdleEngine) {
  Rank& rank = start_rank({.domain = {"host/1", "pod/1"}, .offer_timeout = 1min});
  const TestLoad& load = consumer_.start_load(create_ticket(rank.source->get_endpoint()));
  EXPECT_LT(wait_for_load(load), 2s);
  EXPECT_EQ(load.fallback_reason, FallbackReason::kOfferUnavailable);
}

TEST_F(MissingOffer, RestartedSourceRefusesTheTicketAtOnce) {
  restart_source();
  const TestLoad& load = consumer_.start_load(Ticket::from_json(ticket_.to_json()));
  EXPECT_LT(wait_for_load(load), 5ms);
  EXPECT_EQ(load.fallback_reason, FallbackReason::kOfferUnavailable);
  publish_blocks(rank_.source->create_offer(ticket_));
  world_.run_for(1ms);
  EXPECT_EQ(events_.count_events("release", "unread"), 1);
  EXPECT_EQ(transfer_request(rank_, consumer_), std::nullopt);
}

TEST_F(MissingOffer, SourceAtANewAddressCancelsTheOfferOfAPreviousTicket) {
  rank_.source = std::make_unique<Source>(
      rank_.process,
      SourceOptions{.domain = {"host/1", "pod/0"}, .on_event = rank_.options.on_event});
  ASSERT_NE(rank_.source->get_address(), endpoint_.address);
  publish_blocks(rank_.source->create_offer(ticket_));
  world_.run_for(1ms);
  EXPECT_EQ(events_.count_events("release", "unread"), 1);
}

TEST_F(MissingOffer, DerivedTicketOfThePreviousSourceDoesNotReleaseTheNewOffer) {
  restart_source();
  const Ticket ticket = create_ticket(rank_.source->get_endpoint(), "key");
  publish_blocks(rank_.source->create_offer(ticket));
  consumer_.loader->release_offer(create_ticket(endpoint_, "key"));
  world_.run_for(10ms);
  const TestLoad& load = consumer_.start_load(ticket);
  wait_for_load(load);
  EXPECT_TRUE(load.has_succeeded());
}

TEST_F(MissingOffer, EndpointWithoutInstanceIdMatchesARestartedSource) {
  SourceEndpoint endpoint = endpoint_;
  endpoint.instance_id = 0;
  const Ticket ticket = create_ticket(endpoint);
  restart_source();
  const TestLoad& load = consumer_.start_load(ticket);
  world_.run_for(10ms);
  publish_blocks(rank_.source->create_offer(ticket));
  wait_for_load(load);
  EXPECT_TRUE(load.has_succeeded());
}

}  // namespace
}  // namespace kvhandoff::simulation
