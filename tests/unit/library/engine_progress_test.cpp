// The stall bound with the library alone, and what a source reports about its engine.
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

class EngineProgress : public Testbed {
 protected:
  Rank& rank_ = start_rank();
  Consumer& consumer_ = start_consumer();
};

TEST_F(EngineProgress, PublishedOfferBehindAnotherLoadOnASlowLinkFallsBackWithin2S) {
  set_data_conditions(rank_, {.bytes_per_second = 4000});
  const TestLoad& first =
      consumer_.start_load(rank_.publish_offer({kBlockBytes, 200 * kBlockBytes}).ticket);
  world_.run_for(500ms);
  rank_.report_progress_for(1min);
  const TestLoad& second = consumer_.start_load(rank_.publish_offer().ticket);
  EXPECT_LT(wait_for_load(second), 2s);
  EXPECT_EQ(second.fallback_reason, FallbackReason::kStalled);
  EXPECT_FALSE(first.end_time);
}

TEST_F(EngineProgress, EngineThatNeverPublishesIsSuspectedWithin2S) {
  const TestLoad& load = consumer_.start_load(rank_.create_offer().ticket);
  EXPECT_LT(wait_for_load(load), 2s);
  EXPECT_EQ(load.fallback_reason, FallbackReason::kStalled);
  world_.run_for(1s);
  EXPECT_EQ(consumer_.loader->check_domain(rank_.options.domain), FallbackReason::kPodSuspected);
}

TEST_F(EngineProgress, HangAfterProgressOnOtherWorkIsFoundWithin2SInEveryPhase) {
  for (Duration offset = 0ms; offset < 100ms; offset += 7ms) {
    const TestLoad& load = consumer_.start_load(rank_.create_offer().ticket);
    world_.run_for(offset);
    rank_.report_progress_for(3s);
    world_.run_for(3s);
    EXPECT_FALSE(load.end_time);
    EXPECT_LT(wait_for_load(load), 1900ms);
    EXPECT_EQ(load.fallback_reason, FallbackReason::kStalled);
    world_.run_for(3s);
  }
}

TEST_F(EngineProgress, PublishOfAnotherOfferIsProgressWhileItsPayloadFillsTheConnection) {
  TestOffer& running = rank_.create_offer({kBlockBytes, 500 * kBlockBytes});
  TestOffer& queued = rank_.create_offer();
  consumer_.start_load(running.ticket);
  const TestLoad& load = consumer_.start_load(queued.ticket);
  for (std::size_t block_count = 1; block_count <= 500; ++block_count) {
    running.offer->publish(block_count * kBlockBytes);
    world_.run_for(10ms);
  }
  queued.offer->publish(kLayout.total_bytes);
  wait_for_load(load);
  EXPECT_TRUE(load.has_succeeded());
}

TEST_F(EngineProgress, PublishOfCachedStateDeliversItAndHidesNoHang) {
  TestOffer& cached = rank_.create_offer({kBlockBytes, 10 * kBlockBytes});
  const TestLoad& cached_load = consumer_.start_load(cached.ticket);
  const TestLoad& load = consumer_.start_load(rank_.create_offer().ticket);
  for (std::size_t block_count = 1; block_count <= 10; ++block_count) {
    cached.offer->publish_cached(block_count * kBlockBytes);
    world_.run_for(100ms);
  }
  EXPECT_TRUE(cached_load.has_succeeded());
  EXPECT_LT(wait_for_load(load), 1s);
  EXPECT_EQ(load.fallback_reason, FallbackReason::kStalled);
}

TEST_F(EngineProgress, ProgressTimeoutOfTheSourceDecidesHowLongALoadWaits) {
  for (const Duration timeout : {500ms, 5000ms}) {
    Rank& rank = start_rank(
        {.domain = {"host/1", std::to_string(timeout.count())}, .progress_timeout = timeout});
    const Duration wait_time = wait_for_load(consumer_.start_load(rank.create_offer().ticket));
    EXPECT_GE(wait_time, timeout);
    EXPECT_LT(wait_time, timeout + 150ms);
  }
}

TEST_F(EngineProgress, PublishedOfferOfAStalledEngineStillLoads) {
  const TestOffer& offer = rank_.publish_offer({kBlockBytes, 100 * kBlockBytes});
  rank_.source->set_pending_work(true);
  world_.run_for(2s);
  ASSERT_TRUE(rank_.source->is_stalled());
  set_data_conditions(rank_, {.bytes_per_second = 400'000});
  const TestLoad& load = consumer_.start_load(offer.ticket);
  wait_for_load(load);
  EXPECT_TRUE(load.has_succeeded());
}

TEST_F(EngineProgress, OnlyPendingWorkCanStallAndProgressEndsTheStall) {
  rank_.publish_offer();
  world_.run_for(10s);
  rank_.source->set_pending_work(true);
  world_.run_for(1600ms);
  EXPECT_EQ(events_.count_events("engine_stall"), 0);
  world_.run_for(1min);
  EXPECT_TRUE(rank_.source->is_stalled());
  rank_.source->report_progress();
  EXPECT_FALSE(rank_.source->is_stalled());
  rank_.source->set_pending_work(false);
  world_.run_for(10s);
  EXPECT_EQ(events_.count_events("engine_stall"), 1);
  EXPECT_EQ(events_.count_events("engine_stall_end"), 1);
}

TEST_F(EngineProgress, ShortPausesDoNotDelayTheStallOfAHungEngine) {
  rank_.source->set_pending_work(true);
  world_.run_for(1ms);
  for (int pause = 0; pause < 8; ++pause) {
    rank_.process.pause();
    world_.run_for(200ms);
    rank_.process.resume();
    world_.run_for(30ms);
  }
  EXPECT_EQ(events_.count_events("engine_stall"), 1);
}

TEST_F(EngineProgress, PauseOfTheWholeProcessIsNoStallOfItsEngine) {
  rank_.source->set_pending_work(true);
  world_.run_for(100ms);
  rank_.process.pause();
  world_.run_for(10s);
  rank_.process.resume();
  world_.run_for(100ms);
  EXPECT_EQ(events_.count_events("engine_stall"), 0);
}

}  // namespace
}  // namespace kvhandoff::simulation
