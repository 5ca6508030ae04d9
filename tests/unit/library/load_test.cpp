// A load's progress, its notices, and the edges of the loader's interface.
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

class Loads : public Testbed {
 protected:
  Rank& rank_ = start_rank();
  Consumer& consumer_ = start_consumer();
};

TEST_F(Loads, ProgressProjectsTheEndOnlyWhileTheLinkIsTheLimit) {
  set_data_conditions(rank_, {.bytes_per_second = 400'000});
  TestOffer& offer = rank_.create_offer({kBlockBytes, 200 * kBlockBytes});
  const TestLoad& load = consumer_.start_load(offer.ticket);
  world_.run_for(500ms);
  EXPECT_EQ(consumer_.loader->get_progress(load.id).value().remaining_time, std::nullopt);
  offer.offer->publish(200 * kBlockBytes);
  world_.run_for(200ms);
  const LoadProgress progress = consumer_.loader->get_progress(load.id).value();
  EXPECT_NEAR(progress.received_bytes, 80'000, 12'000);
  EXPECT_EQ(progress.published_bytes, progress.total_bytes);
  const Duration remaining_time = wait_for_load(load);
  EXPECT_NEAR(progress.remaining_time.value() / 1ms, remaining_time / 1ms, 250);
  EXPECT_FALSE(consumer_.loader->get_progress(load.id));
}

TEST_F(Loads, EachLoadIsToldOfSilenceAtHalfTheTimeout) {
  int notice_count = 0;
  for (int index = 0; index < 3; ++index) {
    consumer_.start_load(rank_.create_offer().ticket, {.on_silence = [&] { ++notice_count; }});
  }
  world_.run_for(500ms);
  EXPECT_EQ(notice_count, 0);
  rank_.process.pause();
  world_.run_for(200ms);
  EXPECT_EQ(notice_count, 3);
  EXPECT_GE(consumer_.loader->get_progress(consumer_.loads[0].id).value().silence, 150ms);
}

TEST_F(Loads, LoadsThatShareALinkAreJudgedByTheirShare) {
  // One load alone would take 200 ms, and eight take 1.6 s.
  set_data_conditions(rank_, {.bytes_per_second = 2'000'000});
  for (int index = 0; index < 8; ++index) {
    consumer_.start_load(rank_.publish_offer({kBlockBytes, 100 * kBlockBytes}).ticket,
                         {.recompute_time = 200ms});
  }
  world_.run_for(700ms);
  for (const TestLoad& load : consumer_.loads) EXPECT_TRUE(load.end_time);
  EXPECT_GT(events_.count_events("abandon", "slow"), 0);
  EXPECT_EQ(events_.count_events("suspect"), 0);
}

TEST_F(Loads, SourceThatPausesRepeatedlyIsAbandonedWithin500Ms) {
  TestOffer& offer = rank_.create_offer({kBlockBytes, 100 * kBlockBytes});
  const TestLoad& load = consumer_.start_load(offer.ticket, {.recompute_time = 1s});
  const TimePoint start_time = world_.get_time();
  for (std::size_t block_count = 1; block_count <= 100 && !load.end_time; ++block_count) {
    offer.offer->publish(block_count * kBlockBytes);
    world_.run_for(10ms);
    if (block_count % 4 != 0) continue;
    rank_.process.pause();
    world_.run_for(260ms);
    rank_.process.resume();
  }
  EXPECT_EQ(load.fallback_reason, FallbackReason::kSlow);
  EXPECT_LE(load.end_time.value() - start_time, 500ms);
}

TEST_F(Loads, RecomputeTimeCanChangeWhileTheLoadRuns) {
  set_data_conditions(rank_, {.bytes_per_second = 4000});
  const TestLoad& load = consumer_.start_load(rank_.publish_offer().ticket);
  world_.run_for(1s);
  consumer_.loader->set_recompute_time(load.id, 100ms);
  EXPECT_LT(wait_for_load(load), 100ms);
  EXPECT_EQ(load.fallback_reason, FallbackReason::kSlow);
}

TEST_F(Loads, LargestDurationsMeanNoLimit) {
  set_data_conditions(rank_, {.bytes_per_second = 4000});
  const TestLoad& load =
      consumer_.start_load(rank_.publish_offer().ticket,
                           {.timeout = Duration::max(), .recompute_time = Duration::max()});
  wait_for_load(load);
  EXPECT_TRUE(load.has_succeeded());
  EXPECT_THROW(start_consumer({.stall_timeout = Duration::max()}), std::invalid_argument);
}

TEST_F(Loads, DestructorEndsAlthoughACallbackRetries) {
  const Ticket ticket = rank_.create_offer().ticket;
  Loader* loader = consumer_.loader.get();
  int call_count = 0;
  const LoadCallback retry_load = [&](LoadResult result) {
    if (++call_count >= 100) return;
    EXPECT_THROW(loader->start_load(ticket, std::move(result.blocks), {}, retry_load),
                 std::logic_error);
  };
  loader->start_load(ticket, consumer_.pool.allocate(kLayout.total_bytes).value(), {}, retry_load);
  consumer_.loader.reset();
  EXPECT_EQ(call_count, 1);
}

TEST_F(Loads, StatusFromAWatcherOnAnotherRuntimeIsHandledOnTheLoadersOwn) {
  start_trackers();
  Rank& rank = start_rank({.domain = {"host/1", "pod/1"}});
  start_rank({.domain = {"host/2", "pod/2"}});
  FleetWatcher* watcher = start_consumer().watcher.get();
  world_.run_for(2s);
  Process& process = world_.start_process("loader");
  Loader loader(process, {.fleet_watcher = watcher, .on_event = events_.create_sink(process)});
  loader.report_failure(rank.options.domain, rank.source->get_address(), FallbackReason::kSilent);
  process.pause();
  rank.process.kill();
  world_.run_for(2s);
  EXPECT_EQ(events_.count_events("suspect_end"), 0) << "it ran while the loader's thread did not";
  process.resume();
  world_.run_for(10ms);
  EXPECT_EQ(events_.count_events("suspect_end"), 1);
}

}  // namespace
}  // namespace kvhandoff::simulation
