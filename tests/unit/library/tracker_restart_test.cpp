// The work that a tracker's restart causes in the watchers of a large fleet.
#include <fmt/format.h>

#include "library/timeouts.h"
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

class TrackerRestart : public Testbed {
 protected:
  static constexpr std::size_t kPodCount = 100;
  static constexpr std::size_t kConsumerCount = 16;

  TrackerRestart() {
    start_trackers(3);
    for (std::size_t index = 0; index < kPodCount; ++index) {
      start_pod({"host/0", fmt::format("pod/{}", index)}, 1);
    }
    for (std::size_t index = 0; index < kConsumerCount; ++index) start_consumer();
    world_.run_for(2s);
  }

  [[nodiscard]] std::size_t count_connected_consumers(std::size_t tracker_index) const {
    const Node& tracker = trackers_[tracker_index].value().process.get_node();
    return std::ranges::count_if(consumers_, [&](const Consumer& consumer) {
      return std::ranges::any_of(consumer.process.get_node().connections, [&](const auto& entry) {
        return entry.second->is_open_at(tracker);
      });
    });
  }

  /// Checks the leases every 10 ms.
  void expect_leases_for(Duration duration) {
    for (; duration > 0ms; duration -= 10ms) {
      world_.run_for(10ms);
      for (const Consumer& consumer : consumers_) ASSERT_TRUE(consumer.watcher->has_lease("pod/0"));
    }
  }

  void restart_after_downtime(std::size_t tracker_index) {
    trackers_[tracker_index].value().process.kill();
    world_.run_for(50ms);
    restart_tracker(tracker_index);
  }
};

TEST_F(TrackerRestart, ConsumersTakeTurnsToReconnectAndKeepTheirLeases) {
  restart_after_downtime(0);
  expect_leases_for(timeouts::kConsumerRenewInterval);
  EXPECT_LE(count_connected_consumers(0), kConsumerCount / 2);
  ASSERT_TRUE(world_.run_until([&] { return trackers_[0]->tracker->has_caught_up(); }, 2s));
  EXPECT_EQ(count_connected_consumers(0), kConsumerCount);
  EXPECT_EQ(events_.count_events("vote"), 0);
}

TEST_F(TrackerRestart, LossOfASecondTrackerEndsTheTurns) {
  restart_after_downtime(0);
  expect_leases_for(300ms);
  trackers_[1].value().process.kill();
  expect_leases_for(3s);
}

TEST_F(TrackerRestart, OtherTrackersPublishTheNewIncarnationsAtABoundedRate) {
  const Consumer& consumer = consumers_.front();
  set_partitioned(true, consumer.process, &trackers_[0]->process);
  const std::vector<PodStatus> old_pods = consumer.watcher->get_pods();
  const auto count_new_incarnations = [&] {
    return std::ranges::count_if(old_pods, [&](const PodStatus& pod) {
      return consumer.watcher->find_pod(pod.domain.pod).value().incarnation > pod.incarnation;
    });
  };
  restart_tracker(0);
  world_.run_for(400ms);
  EXPECT_LT(count_new_incarnations(), kPodCount / 2);
  world_.run_for(1s);
  EXPECT_EQ(count_new_incarnations(), kPodCount);
}

}  // namespace
}  // namespace kvhandoff::simulation
