// A request that meets stalls on several decode instances, as their cause or as a bystander.
#include "unit/gateway/failover_fixture.h"

namespace kvhandoff::gateway {
namespace {

class RepeatedStall : public FailoverFixture {
 protected:
  /// The agent reports the stall `run_time` after the first token. Returns after a move, or after
  /// `timeout`.
  void stall_after(Duration run_time, Duration timeout = 30s) {
    const std::size_t call_count = decode_calls_.size();
    get_decode_call().send_report(kArrived);
    get_decode_call().send_report("first_token {}");
    world_.run_for(run_time);
    get_decode_call().instance.load.set_is_stalled(true);
    world_.run_until([&] { return decode_calls_.size() > call_count; }, timeout);
  }
};

TEST_F(RepeatedStall, BystanderLeavesTheSecondInstance) {
  start_fleet(0, 3);
  start_request();
  stall_after(10s);
  stall_after(5s, /*timeout=*/6s);
  ASSERT_EQ(decode_calls_.size(), 3);
  get_decode_call().send_report(kArrived);
  get_decode_call().send_report("first_token {}");
  get_decode_call().send_response(200);
  EXPECT_EQ(get_status(), 200);
}

TEST_F(RepeatedStall, BystanderWithATimeoutLeavesSooner) {
  start_fleet(0, 3);
  start_request({.headers = {{"X-Request-Timeout-Ms", "20000"}}});
  stall_after(10s);
  stall_after(5s, /*timeout=*/1500ms);
  EXPECT_TRUE(finish_healthy_attempt());
}

TEST_F(RepeatedStall, BystanderWaitsForAShortSecondStall) {
  start_fleet(0, 3);
  start_request();
  stall_after(10s);
  stall_after(5s, /*timeout=*/4s);
  for (ScriptedInstance& instance : decoders_) instance.load.set_is_stalled(false);
  run_healthy_instances(10s);
  EXPECT_TRUE(finish_attempt(&decode_calls_.at(decode_calls_[0].is_open() ? 0 : 1)));
}

TEST_F(RepeatedStall, BystanderLeavesTheSecondInstanceOnlyForOneWithRoom) {
  start_fleet(0, 3);
  start_request();
  stall_after(10s);
  for (ScriptedInstance& instance : decoders_) {
    instance.load.set_free_tokens(0);
    instance.load.set_stream_count(1);
    instance.send_message();
  }
  stall_after(5s, /*timeout=*/10s);
  ASSERT_TRUE(decode_calls_[0].is_open() || decode_calls_.at(1).is_open());
  for (ScriptedInstance& instance : decoders_) instance.load.set_free_tokens(1000);
  ASSERT_TRUE(wait_for_healthy_attempt(5s));
  EXPECT_TRUE(finish_healthy_attempt());
}

TEST_F(RepeatedStall, BystanderWaitsForItsThirdStall) {
  start_fleet(0, 4);
  start_request();
  for (const Duration run_time : {10s, 5s, 2s}) stall_after(run_time);
  EXPECT_EQ(decode_calls_.size(), 3);
  EXPECT_EQ(get_status(), 0);
}

TEST_F(RepeatedStall, CauseStallsOnlyTheInstancesOfItsBudget) {
  start_fleet(0, 5);
  start_request();
  stall_after(11s);
  stall_after(8s);
  stall_after(9s, /*timeout=*/70s);
  EXPECT_EQ(decode_calls_.size(), kMaxStalledInstanceCount);
  EXPECT_EQ(get_status(), 503);
}

TEST_F(RepeatedStall, CauseStallsOnlyTwoInstancesWithABudgetOfTwo) {
  options_.max_failed_attempts = 2;
  start_fleet(0, 3);
  start_request();
  stall_after(11s);
  stall_after(8s, /*timeout=*/70s);
  EXPECT_EQ(decode_calls_.size(), 2);
  EXPECT_EQ(get_status(), 503);
}

TEST_F(RepeatedStall, StallsBeforeAndAfterTheFirstTokenShareTheBudget) {
  options_.max_failed_attempts = 2;
  start_fleet(0, 3);
  start_request();
  stall_after(1200ms);
  get_decode_call().send_report(kArrived);
  world_.run_for(1100ms);
  get_decode_call().instance.load.set_is_stalled(true);
  world_.run_for(70s);
  EXPECT_EQ(decode_calls_.size(), 2);
}

// Both requests have the same run times, so at least one of them has caused neither stall.
TEST_F(RepeatedStall, BystanderOfTwoStallsAtSimilarRunTimesGetsAThirdInstance) {
  start_fleet(0, 1);
  start_request();
  start_request();
  for (std::size_t index = 1; index <= 2; ++index) {
    ASSERT_EQ(decode_calls_.size(), 2 * index);
    decode_calls_.at(2 * index - 2).send_report(kArrived);
    decode_calls_.at(2 * index - 2).send_report("first_token {}");
    decoders_.emplace_back(world_, FailureDomain{"", fmt::format("decode/{}", index)},
                           tracker_address_, decode_calls_);
    stall_after(5s);
    world_.run_for(100ms);
  }
  EXPECT_EQ(decode_calls_.size(), 6);
}

}  // namespace
}  // namespace kvhandoff::gateway
