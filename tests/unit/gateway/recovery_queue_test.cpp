#include "gateway/recovery_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <list>

#include "simulation/world/world.h"

namespace kvhandoff::gateway {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

std::size_t take_all_tokens(RecoveryBudget& budget, Duration pause = {}) {
  std::size_t count = 0;
  for (; budget.has_token(pause); ++count) budget.take_token();
  return count;
}

TEST(RecoveryBudget, CoversOneBusyInstanceOrATenthOfTheFleet) {
  const auto get_capacity = [](std::size_t request_count, std::size_t instance_count) {
    RecoveryBudget budget;
    budget.set_load(request_count, instance_count);
    return take_all_tokens(budget);
  };
  EXPECT_EQ(get_capacity(0, 0), 32);
  EXPECT_EQ(get_capacity(800, 8), 150);
  EXPECT_EQ(get_capacity(30'000, 200), 3000);
}

TEST(RecoveryBudget, IsRefilledBySuccessesAndTimeUpToItsCapacity) {
  RecoveryBudget budget;
  take_all_tokens(budget);
  for (int index = 0; index < 35; ++index) budget.record_success();
  EXPECT_EQ(take_all_tokens(budget), 3);
  budget.advance_time(16s);
  EXPECT_EQ(take_all_tokens(budget), 4);
  budget.advance_time(1h);
  budget.return_token();
  EXPECT_EQ(take_all_tokens(budget), 32);
}

TEST(RecoveryBudget, LetsALongPauseOverdrawItAndRepaysThatFaster) {
  RecoveryBudget budget;
  take_all_tokens(budget);
  EXPECT_EQ(take_all_tokens(budget, 1s), 32);
  budget.advance_time(2s);
  EXPECT_FALSE(budget.has_token(900ms));
  EXPECT_EQ(take_all_tokens(budget, 1s), 4);
}

TEST(RecoveryBudget, KeepsHalfOfItsCapacityForFailovers) {
  RecoveryBudget budget;
  while (budget.has_spare_token()) budget.take_token();
  EXPECT_EQ(take_all_tokens(budget), 16);
}

class RecoveryQueueTest : public testing::Test {
 protected:
  /// Asks for a turn as a request does, and adds `name` to `started_` when it gets one.
  struct Request {
    Request(RecoveryQueueTest& test, char name, RecoveryQueue::Priority priority,
            std::size_t token_count)
        : start([=, this, &test] {
            if (!test.queue_.try_acquire(entry, priority)) return;
            test.queue_.record_start(token_count);
            if (priority.is_speculative) test.budget_.take_token();
            test.started_ += name;
          }) {
      start();
    }

    const Task start;
    RecoveryQueue::Entry entry{start};
  };

  void add_request(char name, RecoveryQueue::Priority priority, std::size_t token_count = 1) {
    requests_.emplace_back(*this, name, priority, token_count);
  }

  simulation::World world_{1};
  Runtime& runtime_ = world_.start_process("gateway");
  RecoveryBudget budget_;
  RecoveryQueue queue_{runtime_, budget_};
  std::list<Request> requests_;
  std::string started_;
};

TEST_F(RecoveryQueueTest, LetsOtherTasksRunBetweenLongMoves) {
  for (const char name : {'a', 'b', 'c', 'd', 'e'}) add_request(name, {}, 150'000);
  runtime_.post([this] { started_ += '|'; });
  EXPECT_EQ(started_, "ab");
  world_.run_for({});
  EXPECT_EQ(started_, "abcd|e");
}

TEST_F(RecoveryQueueTest, GivesATokenToTheLongestPauseAndNeedsNoneForALostAttempt) {
  take_all_tokens(budget_);
  add_request('h', {true, {}});
  add_request('s', {true, -100ms});
  add_request('l', {true, -500ms});
  add_request('x', {});
  std::vector<std::string> results;
  for (int index = 0; index < 4; ++index) {
    world_.run_for({});
    results.push_back(started_);
    budget_.return_token();
    queue_.handle_tick();
  }
  EXPECT_THAT(results, ElementsAre("x", "xl", "xls", "xlsh"));
}

TEST_F(RecoveryQueueTest, ForgetsADestroyedEntry) {
  take_all_tokens(budget_);
  add_request('a', {true, -200ms});
  add_request('b', {true, -100ms});
  requests_.pop_front();
  budget_.return_token();
  world_.run_for({});
  EXPECT_EQ(started_, "b");
}

}  // namespace
}  // namespace kvhandoff::gateway
