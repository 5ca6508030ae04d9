// The start and the end of a subscription to a `FleetWatcher`.
#include <atomic>
#include <future>
#include <thread>

#include "kvhandoff/event_loop.h"
#include "library/net/forwarding_runtime.h"
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

using ::testing::ElementsAre;

class Subscription : public Testbed {};

TEST_F(Subscription, StartsWithEveryListedPodAndConsumer) {
  start_trackers();
  start_rank();
  const auto& trackers = tracker_options_.trackers;
  const FleetWatcher worker(world_.start_process("worker"),
                            {.trackers = trackers, .advertisement = {{"decode/0", "a:1"}}});
  FleetWatcher router(world_.start_process("router"), {.trackers = trackers, .is_router = true});
  world_.run_for(1s);
  std::vector<std::string> names;
  const auto subscription = router.subscribe(
      {.on_pod = [&](const PodStatus& status) { names.push_back(status.domain.pod); },
       .on_consumer = [&](const ConsumerInfo& consumer, bool) { names.push_back(consumer.name); }});
  EXPECT_THAT(names, ElementsAre("pod/0", "decode/0"));
}

TEST_F(Subscription, CanEndInsideItsOwnCallback) {
  start_trackers();
  Consumer& consumer = start_consumer();
  int call_count = 0;
  FleetWatcher::Subscription subscription;
  subscription = consumer.watcher->subscribe({.on_pod = [&](const PodStatus&) {
    subscription.reset();
    ++call_count;
  }});
  start_rank();
  world_.run_for(1s);
  EXPECT_EQ(call_count, 1);
}

TEST_F(Subscription, WatcherOfDecodePodsStartsWithThePresentVerdicts) {
  start_trackers();
  Rank& rank = start_rank();
  Consumer& consumer = start_consumer({}, {.watches_decode_pods = true});
  std::vector<Verdict> verdicts;
  const FleetCallbacks callbacks{
      .on_pod = [&](const PodStatus& status) { verdicts.push_back(status.verdict); }};
  world_.run_for(1s);
  std::ignore = consumer.watcher->subscribe(callbacks);
  rank.process.cut_power();
  world_.run_for(3s);
  std::ignore = consumer.watcher->subscribe(callbacks);
  EXPECT_THAT(verdicts, ElementsAre(Verdict::kHealthy, Verdict::kDead));
}

class TaskCounter final : public net::ForwardingRuntime {
 public:
  using ForwardingRuntime::ForwardingRuntime;

  void post(Task task) override {
    ++task_count;
    get_inner().post(std::move(task));
  }
  std::unique_ptr<Stream> connect(const Address& address, Traffic traffic) override {
    return get_inner().connect(address, traffic);
  }
  std::unique_ptr<Listener> listen(const Address& address, Traffic traffic,
                                   AcceptHandler on_accept) override {
    return get_inner().listen(address, traffic, std::move(on_accept));
  }

  int task_count = 0;
};

TEST_F(Subscription, LoaderRunsNoTaskForEachPodWhenLeasesEndAndResume) {
  constexpr int kPodCount = 32;
  start_trackers();
  for (int index = 0; index < kPodCount; ++index) {
    start_rank({.domain = {"host/0", "pod/" + std::to_string(index)}});
  }
  Consumer& consumer = start_consumer({}, {.watches_decode_pods = true});
  TaskCounter runtime(consumer.process);
  const Loader loader(runtime, {.fleet_watcher = consumer.watcher.get()});
  world_.run_for(2s);
  runtime.task_count = 0;
  set_partitioned(true, consumer.process);
  ASSERT_TRUE(wait_for_verdict(consumer, "pod/0", Verdict::kUnknown, 2s));
  set_partitioned(false, consumer.process);
  ASSERT_TRUE(wait_for_verdict(consumer, "pod/0", Verdict::kHealthy, 3s));
  world_.run_for(1s);
  EXPECT_GT(runtime.task_count, 0);
  EXPECT_LT(runtime.task_count, kPodCount);
}

TEST(SubscriptionOnThreads, DestructionWaitsForARunningCallback) {
  const auto runtime = start_event_loop();
  const Tracker tracker(*runtime, {});
  FleetWatcher router(*runtime, {.trackers = {tracker.get_address()}, .is_router = true});
  std::promise<void> callback_start;
  std::atomic<bool> has_returned = false;
  auto subscription = router.subscribe({.on_consumer = [&](const ConsumerInfo&, bool is_listed) {
    if (!is_listed) return;
    callback_start.set_value();
    std::this_thread::sleep_for(100ms);
    has_returned = true;
  }});
  const FleetWatcher worker(
      *runtime, {.trackers = {tracker.get_address()}, .advertisement = {{"decode/0", "a:1"}}});
  callback_start.get_future().wait();
  subscription.reset();
  EXPECT_TRUE(has_returned);
}

}  // namespace
}  // namespace kvhandoff::simulation
