// What decides the /readyz of trackers, ranks and consumers.
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

class TrackerReadiness : public Testbed {
 protected:
  [[nodiscard]] bool wait_until_caught_up(std::size_t tracker_index, Duration timeout) {
    return world_.run_until([&] { return trackers_[tracker_index]->tracker->has_caught_up(); },
                            timeout);
  }
  /// Restarts tracker 0, which `process` cannot reach for 30 s, as with a cached DNS record.
  void expect_wait_for(const Process& process) {
    world_.run_for(2s);
    set_partitioned(true, process, &trackers_[0]->process);
    restart_tracker(0);
    EXPECT_FALSE(wait_until_caught_up(0, 30s));
    set_partitioned(false, process, &trackers_[0]->process);
    EXPECT_TRUE(wait_until_caught_up(0, 3s));
  }
};

TEST_F(TrackerReadiness, TrackerWithAWrongSecretIsNotReady) {
  tracker_options_.secret = "the secret of the other two trackers";
  start_trackers();
  world_.run_for(5s);
  tracker_options_.secret = "a secret that no other tracker has";
  restart_tracker(0);
  EXPECT_FALSE(wait_until_caught_up(0, 60s));
  EXPECT_GT(events_.count_events("connection_rejected"), 0);
  EXPECT_TRUE(trackers_[1]->tracker->has_caught_up());
}

TEST_F(TrackerReadiness, WaitsForEveryHealthyPod) {
  start_trackers();
  expect_wait_for(start_rank().process);
}

TEST_F(TrackerReadiness, WaitsForEveryWatcher) {
  start_trackers();
  start_consumer();
  expect_wait_for(start_consumer().process);
}

TEST_F(TrackerReadiness, DoesNotWaitForFailedOrIncompleteNodes) {
  start_trackers();
  const Rank& rank = start_rank();
  start_rank({.domain = {"host/1", "pod/1"}, .rank = 0, .rank_count = 2});
  const Consumer& consumer = start_consumer();
  world_.run_for(2s);
  rank.process.cut_power();
  consumer.process.pause();
  world_.run_for(2s);
  restart_tracker(0);
  EXPECT_TRUE(wait_until_caught_up(0, 1s));
}

TEST_F(TrackerReadiness, OutlastsTheLossOfTheOtherTrackers) {
  start_trackers();
  ASSERT_TRUE(wait_until_caught_up(0, 1s));
  trackers_[1]->process.kill();
  trackers_[2]->process.kill();
  EXPECT_FALSE(world_.run_until([&] { return !trackers_[0]->tracker->has_caught_up(); }, 10s));
}

class NodeReadiness : public Testbed {
 protected:
  struct RouterNode {
    Process& process;
    std::unique_ptr<FleetWatcher> watcher;
    bool is_consumer_usable;
    FleetWatcher::Subscription subscription{};
  };

  NodeReadiness() { start_trackers(); }

  RouterNode& start_router(bool is_consumer_usable, const std::string& fingerprint = "model") {
    Process& process = world_.start_process("router/" + std::to_string(routers_.size()));
    const FleetWatcherOptions options{
        .trackers = tracker_options_.trackers, .fingerprint = fingerprint, .is_router = true};
    RouterNode& router = routers_.emplace_back(
        RouterNode{process, std::make_unique<FleetWatcher>(process, options), is_consumer_usable});
    router.subscription =
        router.watcher->subscribe({.is_consumer_usable = [&router](const ConsumerInfo&) {
          return router.is_consumer_usable;
        }});
    world_.run_for(10ms);
    return router;
  }
  void start_worker() {
    Process& process = world_.start_process("worker");
    worker_ = std::make_unique<FleetWatcher>(
        process, FleetWatcherOptions{.trackers = tracker_options_.trackers,
                                     .fingerprint = "model",
                                     .advertisement = {{"decode/0", "worker:1"}},
                                     .on_event = events_.create_sink(process)});
  }
  [[nodiscard]] bool wait_for_registration(bool is_registered, Duration timeout) {
    return world_.run_until([&] { return worker_->is_registered() == is_registered; }, timeout);
  }

  std::deque<RouterNode> routers_;
  std::unique_ptr<FleetWatcher> worker_;
};

TEST_F(NodeReadiness, ConsumerWaitsForEveryRouter) {
  start_router(true);
  RouterNode& router = start_router(false);
  start_worker();
  EXPECT_FALSE(wait_for_registration(true, 60s));
  const auto errors = events_.find_events("registration_error", "address");
  ASSERT_EQ(errors.size(), 1);
  EXPECT_EQ(errors[0].event.detail, "1 of 2 routers cannot use the advertised address worker:1");
  router.is_consumer_usable = true;
  EXPECT_TRUE(wait_for_registration(true, 150ms));
}

TEST_F(NodeReadiness, ConsumerIgnoresRoutersThatArePausedOrHaveAnotherModel) {
  start_router(true);
  start_router(false, "another model");
  start_router(false).process.pause();
  start_worker();
  EXPECT_TRUE(wait_for_registration(true, 2s));
}

TEST_F(NodeReadiness, ConsumerMayStartBeforeTheFirstRouter) {
  start_worker();
  ASSERT_TRUE(wait_for_registration(true, 100ms));
  RouterNode& router = start_router(false);
  EXPECT_FALSE(wait_for_registration(false, 1s));
  router.is_consumer_usable = true;
  EXPECT_FALSE(wait_for_registration(false, 10s));
}

TEST_F(NodeReadiness, ConsumerThatTheFirstRouterCannotUseStopsBeingRegistered) {
  start_worker();
  ASSERT_TRUE(wait_for_registration(true, 100ms));
  start_router(false);
  EXPECT_TRUE(wait_for_registration(false, 4s));
}

TEST_F(NodeReadiness, LossAndRestartOfAllTrackersLeaveNodesRegistered) {
  start_router(true);
  start_worker();
  const Rank& rank = start_rank({.domain = {"host/0", "pod/0"}, .fingerprint = "model"});
  world_.run_for(1s);
  const auto is_any_unregistered = [&] {
    return !worker_->is_registered() || !rank.source->is_registered();
  };
  for (auto& tracker : trackers_) tracker->process.kill();
  EXPECT_FALSE(world_.run_until(is_any_unregistered, 10s));
  for (std::size_t index = 0; index < trackers_.size(); ++index) restart_tracker(index);
  EXPECT_FALSE(world_.run_until(is_any_unregistered, 10s));
}

TEST_F(NodeReadiness, RouterOfAnotherModelThatReconnectsFirstLeavesNodesRegistered) {
  const RouterNode& router = start_router(true);
  start_router(true, "another model");
  start_worker();
  const Rank& rank = start_rank({.domain = {"host/0", "pod/0"}, .fingerprint = "model"});
  world_.run_for(2s);
  const auto is_any_unregistered = [&] {
    return !worker_->is_registered() || !rank.source->is_registered();
  };
  const std::size_t error_count = events_.count_events("registration_error");
  router.process.pause();
  for (std::size_t index = 0; index < trackers_.size(); ++index) restart_tracker(index);
  EXPECT_FALSE(world_.run_until(is_any_unregistered, 400ms));
  router.process.resume();
  EXPECT_FALSE(world_.run_until(is_any_unregistered, 10s));
  EXPECT_EQ(events_.count_events("registration_error"), error_count);
}

TEST_F(NodeReadiness, LastingFingerprintConflictAfterATrackerRestartUnregistersNodes) {
  const RouterNode& router = start_router(true);
  start_router(true, "another model");
  start_worker();
  const Rank& rank = start_rank({.domain = {"host/0", "pod/0"}, .fingerprint = "model"});
  world_.run_for(2s);
  router.process.kill();
  for (std::size_t index = 0; index < trackers_.size(); ++index) restart_tracker(index);
  EXPECT_TRUE(world_.run_until(
      [&] { return !worker_->is_registered() && !rank.source->is_registered(); }, 3s));
}

}  // namespace
}  // namespace kvhandoff::simulation
