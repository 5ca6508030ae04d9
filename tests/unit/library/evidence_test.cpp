// What ends a loader's suspicion of a pod, and what a verdict does to running loads.
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

const FailureDomain kDomain{"host/0", "pod/0"};

class Evidence : public Testbed {
 protected:
  void start_fleet() {
    pod_ = start_pod(kDomain, 2);
    start_rank({.domain = {"host/1", "pod/1"}});
    consumer_ = &start_consumer();
    world_.run_for(2s);
  }
  void suspect_pod() {
    set_data_conditions(*pod_[0], {.is_frozen = true});
    ASSERT_EQ(transfer_request(*pod_[0], *consumer_), FallbackReason::kSilent);
  }
  /// The new ranks have other addresses, and those of the old ranks drop packets or refuse.
  void move_pod(bool drops_packets) {
    for (Rank* rank : pod_) {
      rank->source->start_drain();
      rank->source.reset();
      set_data_conditions(*rank, {.is_frozen = drops_packets});
    }
    world_.run_for(100ms);
    for (Rank*& rank : pod_) {
      Process& process = world_.start_process("moved/" + std::to_string(rank->options.rank));
      SourceOptions options = rank->options;
      options.listen_address = {};
      rank = &ranks_.emplace_back(Rank{process, options});
      rank->source = std::make_unique<Source>(process, options);
    }
  }
  bool wait_until_trusted(Duration timeout) {
    return world_.run_until([&] { return !consumer_->loader->check_domain(kDomain); }, timeout);
  }

  std::vector<Rank*> pod_;
  Consumer* consumer_ = nullptr;
};

TEST_F(Evidence, PodThatMovesAfterADrainServesWithin2S) {
  start_trackers();
  start_fleet();
  set_partitioned(true, pod_[0]->process, &consumer_->process);
  ASSERT_EQ(transfer_request(*pod_[0], *consumer_), FallbackReason::kSilent);
  move_pod(/*drops_packets=*/true);
  EXPECT_TRUE(wait_until_trusted(2s));
  EXPECT_EQ(transfer_request(*pod_[1], *consumer_), std::nullopt);
}

TEST_F(Evidence, WithoutTrackersATicketOfAnyRankOfTheMovedPodLoadsAtOnce) {
  start_fleet();
  suspect_pod();
  move_pod(/*drops_packets=*/true);
  EXPECT_EQ(transfer_request(*pod_[1], *consumer_), std::nullopt);
}

TEST_F(Evidence, WithoutTrackersAPodWhoseOldAddressRefusesIsTrustedWithin2S) {
  start_fleet();
  suspect_pod();
  move_pod(/*drops_packets=*/false);
  EXPECT_TRUE(wait_until_trusted(2s));
}

TEST_F(Evidence, WithoutTrackersASilentAddressExcludesItsPodForALimitedTime) {
  start_fleet();
  suspect_pod();
  EXPECT_FALSE(wait_until_trusted(9s));
  EXPECT_EQ(transfer_request(*pod_[1], *consumer_), FallbackReason::kPodSuspected);
  EXPECT_TRUE(wait_until_trusted(2s));
}

TEST_F(Evidence, LateFailureOfAnOldAddressDoesNotExcludeTheMovedPod) {
  start_trackers();
  start_fleet();
  const Address old_address = pod_[0]->source->get_address();
  move_pod(/*drops_packets=*/true);
  world_.run_for(2s);
  consumer_->loader->report_failure(kDomain, old_address, FallbackReason::kSilent);
  EXPECT_EQ(transfer_request(*pod_[0], *consumer_), std::nullopt);
}

TEST_F(Evidence, WithoutTrackersATicketOfTheMovedRankEndsALateSuspicion) {
  start_fleet();
  const Ticket old_ticket = pod_[0]->publish_offer().ticket;
  world_.run_for(1ms);
  pod_[0]->process.kill();
  Rank& moved = start_rank({.domain = kDomain, .rank = 0, .rank_count = 2});
  world_.run_for(1s);
  wait_for_load(consumer_->start_load(old_ticket));
  ASSERT_EQ(consumer_->loader->check_domain(kDomain), FallbackReason::kPodSuspected);
  EXPECT_EQ(transfer_request(moved, *consumer_), std::nullopt);
}

TEST_F(Evidence, ConfirmedQuarantineEndsOnlyTheLoadsWithoutPayload) {
  start_trackers();
  start_fleet();
  TestOffer& running = pod_[1]->create_offer({kBlockBytes, 20 * kBlockBytes});
  const TestLoad& running_load = consumer_->start_load(running.ticket);
  const TestLoad& queued_load = consumer_->start_load(pod_[1]->create_offer().ticket);
  set_data_conditions(*pod_[0], {.is_frozen = true});
  consumer_->watcher->report_pod("pod/0");
  for (std::size_t block_count = 1; block_count <= 20; ++block_count) {
    running.offer->publish(block_count * kBlockBytes);
    world_.run_for(100ms);
  }
  EXPECT_EQ(queued_load.fallback_reason, FallbackReason::kPodQuarantined);
  EXPECT_TRUE(running_load.has_succeeded());
}

TEST_F(Evidence, VerdictCancelsNeitherALoadThatProgressesNorOneQueuedBehindIt) {
  start_trackers();
  start_fleet();
  TestOffer& running = pod_[0]->create_offer({kBlockBytes, 60 * kBlockBytes});
  TestOffer& queued = pod_[0]->create_offer();
  const TestLoad& running_load = consumer_->start_load(running.ticket);
  const TestLoad& queued_load = consumer_->start_load(queued.ticket);
  for (std::size_t block_count = 1; block_count <= 60; ++block_count) {
    for (const auto& tracker : trackers_) {
      if (block_count == 1) set_partitioned(true, tracker->process, &pod_[0]->process);
      if (block_count == 20) set_partitioned(false, tracker->process, &pod_[0]->process);
    }
    running.offer->publish(block_count * kBlockBytes);
    world_.run_for(100ms);
  }
  queued.offer->publish(kLayout.total_bytes);
  world_.run_for(100ms);
  ASSERT_GT(events_.count_events("view", "dead"), 0);
  EXPECT_TRUE(running_load.has_succeeded() && running_load.content == running.content);
  EXPECT_TRUE(queued_load.has_succeeded() && queued_load.content == queued.content);
}

}  // namespace
}  // namespace kvhandoff::simulation
