#include "serving/job_queue.h"

#include <gtest/gtest.h>

#include <string>

namespace kvhandoff::serving {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kNow{1h};

class JobQueueTest : public ::testing::Test {
 protected:
  /// Returns the time until the job ends.
  Duration add_job(char name, Duration time, Duration timeout, bool is_urgent = false) {
    return queue_.add_job(kNow, {name, time, kNow + timeout, is_urgent})->nominal_end - kNow;
  }
  std::string get_order() {
    std::string names;
    for (const auto& entry : queue_) names += entry.job;
    return names;
  }

  JobQueue<char> queue_;
};

TEST_F(JobQueueTest, JobsWithSimilarDeadlinesKeepTheirOrder) {
  EXPECT_EQ(add_job('a', 300ms, 11s), 300ms);
  EXPECT_EQ(add_job('b', 10ms, 10s), 310ms);
  EXPECT_EQ(get_order(), "ab");
  queue_.remove_job(queue_.begin());
  EXPECT_EQ(queue_.get_backlog(), 10ms);
}

TEST_F(JobQueueTest, MuchEarlierDeadlineOvertakesWithinHalfOfTheOthersSlack) {
  add_job('a', 10s, 20s);
  EXPECT_EQ(add_job('b', 3s, 10s), 3s);
  EXPECT_EQ(add_job('c', 2s, 10s), 5s);
  EXPECT_EQ(add_job('d', 1ms, 10s), 15001ms);
  EXPECT_EQ(get_order(), "bcad");
}

TEST_F(JobQueueTest, UrgentJobsDelayABystanderByAtMostASecond) {
  add_job('a', 1s, 10s);
  EXPECT_EQ(add_job('b', 800ms, 10s, true), 800ms);
  EXPECT_EQ(add_job('c', 200ms, 10s, true), 1s);
  EXPECT_EQ(add_job('d', 1ms, 10s, true), 2001ms);
  EXPECT_EQ(get_order(), "bcad");
}

TEST_F(JobQueueTest, UrgentJobWithADistantDeadlineYieldsToOthers) {
  add_job('a', 100ms, 10s);
  add_job('b', 100ms, 10min, true);
  add_job('c', 100ms, 10s);
  EXPECT_EQ(get_order(), "acb");
}

TEST_F(JobQueueTest, CancelledUrgentJobReturnsItsPartOfTheBudget) {
  add_job('a', 1s, 10s);
  add_job('b', 800ms, 10s, true);
  queue_.remove_job(queue_.begin());
  EXPECT_EQ(queue_.begin()->nominal_end, kNow + 1s);
  EXPECT_EQ(add_job('c', 800ms, 10s, true), 800ms);
}

}  // namespace
}  // namespace kvhandoff::serving
