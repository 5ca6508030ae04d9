// What routers learn beyond verdicts: early signals, listings and fingerprints.
#include "library/liveness/heartbeater.h"
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class Router : public Testbed {
 protected:
  struct Watcher {
    Process& process;
    std::unique_ptr<FleetWatcher> watcher;
    std::set<std::string> consumers{};
    FleetWatcher::Subscription subscription{};
  };

  Router() { start_trackers(); }

  Watcher& start_watcher(const std::string& name, FleetWatcherOptions options) {
    Process& process = world_.start_process(name);
    options.trackers = tracker_options_.trackers;
    options.on_event = events_.create_sink(process);
    Watcher& node = watchers_.emplace_back(
        Watcher{process, std::make_unique<FleetWatcher>(process, std::move(options))});
    node.subscription =
        node.watcher->subscribe({.on_consumer = [&node](const ConsumerInfo& info, bool is_listed) {
          if (is_listed) node.consumers.insert(info.name + " " + info.fingerprint);
          if (!is_listed) node.consumers.erase(info.name + " " + info.fingerprint);
        }});
    return node;
  }
  Watcher& start_router(const std::string& name, const std::string& fingerprint = "") {
    return start_watcher(name, {.fingerprint = fingerprint, .is_router = true});
  }
  Watcher& start_worker(const std::string& name, const std::string& fingerprint = "") {
    return start_watcher(name, {.fingerprint = fingerprint, .advertisement = {{name, "a:1"}}});
  }
  static RankStatus get_rank(const Watcher& router) {
    return router.watcher->find_pod("pod/0").value().ranks.at(0);
  }

  std::deque<Watcher> watchers_;
};

TEST_F(Router, PausedRankIsOverdueWithin300MillisecondsWithoutAVote) {
  Rank& rank = start_rank();
  const Watcher& router = start_router("router");
  const auto is_overdue = [&] { return get_rank(router).is_overdue; };
  world_.run_for(1s);
  for (int round = 0; round < 30; ++round) {
    ASSERT_FALSE(world_.run_until(is_overdue, 1s + 7ms * round));
    rank.process.pause();
    ASSERT_TRUE(world_.run_until(is_overdue, 301ms));
    rank.process.resume();
    world_.run_for(1ms);
  }
  EXPECT_EQ(events_.count_events("vote"), 0);
}

TEST_F(Router, OneTrackerAloneMakesNoRankOverdue) {
  Rank& rank = start_rank();
  const Watcher& router = start_router("router");
  world_.run_for(1s);
  set_partitioned(true, rank.process, &trackers_[0]->process);
  EXPECT_FALSE(world_.run_until([&] { return get_rank(router).is_overdue; }, 3s));
}

TEST_F(Router, StalledStateArrivesAtOnce) {
  liveness::Heartbeater heartbeater(
      world_.start_process("rank"),
      {.domain = {"host/0", "pod/0"}, .rank = 0, .trackers = tracker_options_.trackers},
      Address{.port = 9}, /*process_id=*/1, [](Incarnation) {});
  const Watcher& router = start_router("router");
  world_.run_for(1s);
  for (const bool is_stalled : {true, false}) {
    heartbeater.set_stalled(is_stalled);
    world_.run_for(1ms);
    EXPECT_EQ(get_rank(router).is_stalled, is_stalled);
  }
}

TEST_F(Router, PausedOrWithdrawnConsumerIsUnlistedUntilItReturns) {
  const Watcher& router = start_router("router");
  const Watcher& worker = start_worker("decode/0");
  world_.run_for(2s);
  worker.process.pause();
  EXPECT_TRUE(world_.run_until([&] { return router.consumers.empty(); }, 1030ms));
  worker.process.resume();
  EXPECT_TRUE(world_.run_until([&] { return !router.consumers.empty(); }, 5ms));
  worker.watcher->set_advertised(false);
  world_.run_for(1ms);
  EXPECT_FALSE(world_.run_until([&] { return !router.consumers.empty(); }, 2s));
  worker.watcher->set_advertised(true);
  EXPECT_TRUE(world_.run_until([&] { return !router.consumers.empty(); }, 1ms));
}

TEST_F(Router, NodesWithAnotherFingerprintGetNoWorkAndLogBothValues) {
  const Watcher& router = start_router("router", "model-a");
  const Watcher& worker = start_worker("decode/0", "model-a");
  const Watcher& other_worker = start_worker("decode/1", "model-b");
  const Rank& rank = start_rank({.domain = {"host/0", "pod/0"}, .fingerprint = "model-a"});
  const Rank& other_rank = start_rank({.domain = {"host/0", "pod/1"}, .fingerprint = "model-b"});
  world_.run_for(2s);

  EXPECT_THAT(router.consumers, ElementsAre("decode/0 model-a"));
  EXPECT_EQ(router.watcher->get_verdict("pod/0"), Verdict::kHealthy);
  EXPECT_EQ(router.watcher->get_verdict("pod/1"), Verdict::kIncompatible);
  EXPECT_FALSE(worker.watcher->has_lease("pod/1"));
  EXPECT_EQ(router.watcher->get_registration_error(), "");
  EXPECT_EQ(worker.watcher->get_registration_error(), "");
  EXPECT_TRUE(rank.source->is_registered());
  EXPECT_FALSE(other_rank.source->is_registered());
  const auto has_both_values = AllOf(HasSubstr("model-a"), HasSubstr("model-b"));
  EXPECT_THAT(other_worker.watcher->get_registration_error(), has_both_values);
  const auto errors = events_.find_events("registration_error", "fingerprint");
  ASSERT_EQ(errors.size(), 2);
  for (const LoggedEvent& error : errors) EXPECT_THAT(error.event.detail, has_both_values);
}

TEST_F(Router, TwoModelsRunSideBySideDuringARollingChange) {
  const Watcher& old_router = start_router("router/0", "old");
  const Watcher& old_worker = start_worker("decode/0", "old");
  const Watcher& new_router = start_router("router/1", "new");
  world_.run_for(1s);
  EXPECT_THAT(new_router.watcher->get_registration_error(), HasSubstr("no consumer"));
  EXPECT_THAT(new_router.consumers, IsEmpty());
  start_worker("decode/1", "new");
  const Watcher& observer = start_router("observer");
  world_.run_for(1s);
  for (const Watcher& node : watchers_) EXPECT_EQ(node.watcher->get_registration_error(), "");
  EXPECT_THAT(old_router.consumers, ElementsAre("decode/0 old"));
  EXPECT_THAT(new_router.consumers, ElementsAre("decode/1 new"));
  EXPECT_EQ(observer.consumers.size(), 2);
  old_router.process.kill();
  world_.run_for(1s);
  EXPECT_THAT(old_worker.watcher->get_registration_error(), HasSubstr("no router"));
}

}  // namespace
}  // namespace kvhandoff::simulation
