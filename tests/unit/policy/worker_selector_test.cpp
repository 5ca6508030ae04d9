#include "kvhandoff/policy/worker_selector.h"

#include <gtest/gtest.h>

#include <map>
#include <stdexcept>

namespace kvhandoff::policy {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kNow{1h};

class WorkerSelectorTest : public ::testing::Test {
 protected:
  WorkerSelectorTest() {
    for (const char* worker : {"a", "b"}) selector_.update_worker(worker, 1000);
  }
  std::string select_worker(const WorkerDemand& demand) {
    return selector_.select_worker(kNow, demand).value_or(WorkerChoice{"none"}).worker;
  }

  WorkerSelector selector_{1};
};

TEST_F(WorkerSelectorTest, PrefersOtherWorkOverWorkOfTheSameHost) {
  std::ignore = selector_.add_assignment("a", {.host = "host/0", .prefill_time = 100ms});
  std::ignore = selector_.add_assignment("b", {.host = "host/1", .prefill_time = 300ms});
  EXPECT_EQ(select_worker({.host = "host/0", .prefill_time = 100ms}), "b");
  EXPECT_EQ(select_worker({.host = "host/2", .prefill_time = 100ms}), "a");
}

TEST_F(WorkerSelectorTest, ForecastsLocalPrefillFromReportsAndOwnFallbacks) {
  selector_.update_load(kNow, "a", 1s, 1);
  selector_.update_load(kNow, "b", 0s, 2);
  const auto id = selector_.add_assignment("b", {.host = "host/0", .prefill_time = 100ms});
  selector_.record_fallback(id);
  const auto choice = selector_.select_worker(kNow, {.prefill_time = 50ms});
  ASSERT_TRUE(choice);
  EXPECT_EQ(choice.value_or(WorkerChoice{}).worker, "b");
  EXPECT_EQ(choice.value_or(WorkerChoice{}).local_prefill.queue_wait, 200ms);
  EXPECT_EQ(choice.value_or(WorkerChoice{}).local_prefill.service_time, 100ms);
}

TEST_F(WorkerSelectorTest, AffinityHoldsUntilThePreferredWorkerHasMoreStreams) {
  const WorkerDemand demand{.host = "host/0", .affinity_key = 0, .prefill_time = 1ms};
  std::map<std::string, int> stream_counts;
  for (int index = 0; index < 100; ++index) {
    const std::string worker = select_worker(demand);
    EXPECT_TRUE(index >= 3 || worker == "a");
    selector_.record_first_token(selector_.add_assignment(worker, demand));
    ++stream_counts[worker];
  }
  EXPECT_NEAR(stream_counts["a"], 50, 3);
}

TEST_F(WorkerSelectorTest, SkipsWorkersThatAreFullTooSmallExcludedOrRemoved) {
  const auto id = selector_.add_assignment("a", {.state_bytes = 900});
  EXPECT_EQ(select_worker({.affinity_key = 0, .state_bytes = 200}), "b");
  EXPECT_EQ(select_worker({.state_bytes = 1001}), "none");
  const std::vector<std::string> excluded{"b"};
  selector_.remove_worker("a");
  EXPECT_FALSE(selector_.select_worker(kNow, {}, excluded));
  selector_.update_worker("b", 0);
  EXPECT_EQ(select_worker({}), "none");
  selector_.release_assignment(id);
  EXPECT_THROW(selector_.release_assignment(id), std::invalid_argument);
}

}  // namespace
}  // namespace kvhandoff::policy
