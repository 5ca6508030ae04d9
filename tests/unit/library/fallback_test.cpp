// What a loader concludes from its own evidence, without trackers.
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

const LoaderOptions kDefaults;

class Fallback : public Testbed {
 protected:
  /// Returns a load that has received its first block, and whose producer has published no more.
  TestLoad& start_partial_load(Consumer& consumer, const LoadOptions& options = {}) {
    TestOffer& offer = pod_[0]->create_offer();
    TestLoad& load = consumer.start_load(offer.ticket, options);
    offer.offer->publish(kBlockBytes);
    world_.run_for(10ms);
    return load;
  }
  bool wait_until_trusted(Consumer& consumer, Duration timeout) {
    return world_.run_until([&] { return !consumer.loader->check_domain(pod_[0]->options.domain); },
                            timeout);
  }

  std::vector<Rank*> pod_ = start_pod({"host/0", "pod/0"}, 2);
  Rank& same_host_rank_ = start_rank({.domain = {"host/0", "pod/1"}});
  Rank& other_host_rank_ = start_rank({.domain = {"host/1", "pod/2"}});
  Consumer& consumer_ = start_consumer();
};

TEST_F(Fallback, KilledRankFailsTheLoadAtOnceAndExcludesOnlyItsPod) {
  const TestLoad& load = start_partial_load(consumer_);
  pod_[0]->process.kill();
  EXPECT_LT(wait_for_load(load), 1ms);
  EXPECT_EQ(load.fallback_reason, FallbackReason::kConnectionFailed);
  EXPECT_EQ(transfer_request(*pod_[1], consumer_), FallbackReason::kPodSuspected);
  EXPECT_EQ(transfer_request(same_host_rank_, consumer_), std::nullopt);
}

TEST_F(Fallback, HostScopeExcludesEveryPodOfTheHost) {
  Consumer& consumer = start_consumer({.failure_scope = FailureScope::kHost});
  const TestLoad& load = start_partial_load(consumer);
  pod_[0]->process.kill();
  wait_for_load(load);
  EXPECT_EQ(transfer_request(same_host_rank_, consumer), FallbackReason::kPodSuspected);
  EXPECT_EQ(transfer_request(other_host_rank_, consumer), std::nullopt);
}

TEST_F(Fallback, ConnectionScopeWaitsForTheWholeTimeoutAndTrustsSiblings) {
  Consumer& consumer = start_consumer({.failure_scope = FailureScope::kConnection});
  const TestLoad& load = start_partial_load(consumer);
  pod_[0]->process.pause();
  EXPECT_EQ(wait_for_load(load), 30s - 10ms);
  EXPECT_EQ(load.fallback_reason, FallbackReason::kTimeout);
  EXPECT_EQ(transfer_request(*pod_[1], consumer), std::nullopt);
}

TEST_F(Fallback, SourceThatNeverAcceptsIsSilent) {
  pod_[0]->process.pause();
  const TestLoad& load = consumer_.start_load(pod_[0]->publish_offer().ticket);
  EXPECT_THAT(wait_for_load(load),
              ::testing::AllOf(::testing::Ge(kDefaults.silence_timeout), ::testing::Lt(500ms)));
  EXPECT_EQ(load.fallback_reason, FallbackReason::kSilent);
}

TEST_F(Fallback, FrozenDataPathIsSilentInEveryPhase) {
  for (Duration delay = 0us; delay < 1ms; delay += 50us) {
    Consumer& consumer = start_consumer();
    TestOffer& offer = pod_[0]->create_offer();
    offer.offer->publish(kBlockBytes + 1);
    const TestLoad& load = consumer.start_load(offer.ticket);
    world_.run_for(delay);
    set_data_conditions(*pod_[0], {.is_frozen = true});
    EXPECT_LT(wait_for_load(load), 500ms);
    EXPECT_EQ(load.fallback_reason, FallbackReason::kSilent);
    set_data_conditions(*pod_[0], {});
  }
}

TEST_F(Fallback, LoadStallsAtItsTimeoutWhileTheConnectionServesOthers) {
  const TestLoad& load = start_partial_load(consumer_);
  const TimePoint progress_time = consumer_.process.get_node().last_payload_times.begin()->second;
  while (world_.get_time() < progress_time + 1500ms) {
    ASSERT_EQ(transfer_request(*pod_[0], consumer_), std::nullopt);
    world_.run_for(100ms);
  }
  wait_for_load(load);
  EXPECT_EQ(load.fallback_reason, FallbackReason::kStalled);
  EXPECT_GE(*load.end_time - progress_time, kDefaults.stall_timeout);
  EXPECT_LT(*load.end_time - progress_time, 2s);
}

TEST_F(Fallback, ProgressJustBeforeTheStallTimeoutKeepsTheLoad) {
  TestOffer& offer = pod_[0]->create_offer();
  const TestLoad& load = consumer_.start_load(offer.ticket);
  for (std::size_t byte_count = 1; byte_count <= 3; ++byte_count) {
    offer.offer->publish(byte_count);
    world_.run_for(kDefaults.stall_timeout - 1ms);
  }
  offer.offer->publish(kLayout.total_bytes);
  wait_for_load(load);
  EXPECT_TRUE(load.has_succeeded());
}

TEST_F(Fallback, TimeoutEndsTheLoadAtExpiryAndNotBefore) {
  pod_[0]->report_progress_for(4s);
  const TestLoad& load = consumer_.start_load(pod_[0]->create_offer().ticket, {.timeout = 3s});
  world_.run_for(3s - 1ns);
  EXPECT_FALSE(load.end_time);
  world_.run_for(1ns);
  EXPECT_EQ(load.fallback_reason, FallbackReason::kTimeout);
  EXPECT_EQ(transfer_request(*pod_[0], consumer_), std::nullopt);
}

TEST_F(Fallback, TrickleIsAbandonedOnlyIfRecomputingIsFaster) {
  set_data_conditions(*pod_[0], {.bytes_per_second = 4000});
  const TestLoad& kept =
      consumer_.start_load(pod_[0]->publish_offer().ticket, {.recompute_time = 10s});
  EXPECT_GT(wait_for_load(kept), 4s);
  EXPECT_TRUE(kept.has_succeeded());
  const TestLoad& slow =
      consumer_.start_load(pod_[0]->publish_offer().ticket, {.recompute_time = 100ms});
  EXPECT_LT(wait_for_load(slow), 1s);
  EXPECT_EQ(slow.fallback_reason, FallbackReason::kSlow);
}

TEST_F(Fallback, CorruptingPodIsExcludedUntilAProbePasses) {
  set_data_conditions(*pod_[0], {.is_corrupting = true});
  EXPECT_EQ(transfer_request(*pod_[0], consumer_), FallbackReason::kChecksumMismatch);
  EXPECT_FALSE(wait_until_trusted(consumer_, 5s));
  set_data_conditions(*pod_[0], {});
  EXPECT_TRUE(wait_until_trusted(consumer_, 2s));
  EXPECT_EQ(transfer_request(*pod_[0], consumer_), std::nullopt);
}

TEST_F(Fallback, RestartedRankRefusesOldTicketsAndServesNewOnes) {
  const Ticket old_ticket = pod_[0]->publish_offer().ticket;
  pod_[0]->process.kill();
  Rank& restarted = start_rank(pod_[0]->options);
  restarted.publish_offer();
  const TestLoad& load = consumer_.start_load(old_ticket);
  wait_for_load(load);
  EXPECT_EQ(load.fallback_reason, FallbackReason::kOfferUnavailable);
  EXPECT_EQ(transfer_request(restarted, consumer_), std::nullopt);
}

TEST_F(Fallback, CallersOwnEvidenceExcludesThePodUntilAProbePasses) {
  const SourceOptions& options = pod_[0]->options;
  pod_[0]->process.pause();
  consumer_.loader->report_failure(options.domain, options.listen_address, FallbackReason::kSilent);
  world_.run_for(3s);
  EXPECT_EQ(consumer_.loader->check_domain(options.domain), FallbackReason::kPodSuspected);
  pod_[0]->process.resume();
  EXPECT_TRUE(wait_until_trusted(consumer_, 2s));
}

TEST_F(Fallback, PausedConsumerSuspectsNoPod) {
  pod_[0]->report_progress_for(1min);
  TestOffer& offer = pod_[0]->create_offer();
  const TestLoad& load = consumer_.start_load(offer.ticket);
  for (Duration running_time = 1ms; running_time < 200ms; running_time += 7ms) {
    world_.run_for(running_time);
    consumer_.process.pause();
    world_.run_for(500ms);
    consumer_.process.resume();
  }
  offer.offer->publish(kLayout.total_bytes);
  wait_for_load(load);
  EXPECT_EQ(load.fallback_reason, std::nullopt);
  EXPECT_EQ(events_.count_events("suspect"), 0);
}

TEST_F(Fallback, SilentPodDoesNotDelayTransfersFromOthers) {
  start_partial_load(consumer_);
  pod_[0]->process.pause();
  for (int index = 0; index < 20; ++index) {
    EXPECT_LT(wait_for_load(consumer_.start_load(other_host_rank_.publish_offer().ticket)), 2ms);
    world_.run_for(50ms);
  }
}

}  // namespace
}  // namespace kvhandoff::simulation
