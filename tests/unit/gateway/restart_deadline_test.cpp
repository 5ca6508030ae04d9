// An admitted request with a timeout, when a restart on another decode instance is barely in time.
#include "unit/gateway/failover_fixture.h"

namespace kvhandoff::gateway {
namespace {

using Deadline = FailoverFixture;

TEST_F(Deadline, CountsFromTheFirstByteOfTheRequest) {
  start_fleet(0, 1);
  simulation::Network& network = world_.get_network();
  network.set_link_conditions(network.get_node("client"), {.bytes_per_second = 10'000});
  const TimePoint start_time = world_.get_time();
  start_request({.token_count = 10'000, .headers = {{"X-Request-Timeout-Ms", "5000"}}});
  ASSERT_TRUE(world_.run_until([this] { return !decode_calls_.empty(); }, 3s));
  ASSERT_GT(world_.get_time() - start_time, 1500ms);
  get_decode_call().send_report(kArrived);
  ASSERT_TRUE(world_.run_until([this] { return get_status() != 0; }, 10s));
  EXPECT_LT(world_.get_time() - start_time, 5200ms);
}

class RestartDeadline : public FailoverFixture {
 protected:
  /// Its 3 s of decode follow a prefix hit. Another decode instance needs 4 s for the prompt.
  void start_cached_turn(const std::string& timeout_ms) {
    start_request({.token_count = 4000, .headers = {{"X-Request-Timeout-Ms", timeout_ms}}});
    if (!pods_.empty()) get_prefill_call().send_report("arrived {prompt_tokens: 4000}");
    get_decode_call().send_report(
        "arrived {prompt_tokens: 4000 cached_tokens: 3990 service_us: 10000 decode_us: 3000000 "
        "min_response_us: 3010000}");
    get_decode_call().send_report("first_token {}");
  }
  /// It takes 5 s, and has a timeout of 8 s.
  void start_response() {
    start_request({.headers = {{"X-Request-Timeout-Ms", "8000"}}});
    get_decode_call().send_report(
        "arrived {prompt_tokens: 100 decode_us: 5000000 min_response_us: 5000000}");
    get_decode_call().send_report("first_token {}");
  }
  /// Its prompt has 100 tokens and its `max_tokens` is 200. Each instance has 200 free tokens.
  void start_response_with_little_room() {
    start_fleet(0, 2);
    start_request(
        {.headers = {{"X-Request-Timeout-Ms", "14000"}}, .extra_fields = R"("max_tokens":200,)"});
    get_decode_call().send_report(kArrived);
    get_decode_call().send_report("first_token {}");
    for (ScriptedInstance& instance : decoders_) {
      instance.load.set_free_tokens(200);
      instance.load.set_stream_count(1);
      instance.send_message();
    }
  }
  /// The agent declines the handoff of a stream with 5 s of prefill, and then pauses for 1.7 s.
  void pause_after_declined_handoff() {
    start_request(
        {.token_count = 5000, .is_streaming = true, .headers = {{"X-Request-Timeout-Ms", "9000"}}});
    get_prefill_call().send_report("arrived {prompt_tokens: 5000 service_us: 5000000}");
    get_decode_call().send_report(
        "arrived {prompt_tokens: 5000 service_us: 5000000 min_response_us: 5000000}");
    publish_wait(get_decode_call().instance, 5s);
    fail_load(FallbackReason::kDeadline, /*is_local=*/true);
    world_.run_for(4500ms);
    pause_instance(1700ms);
  }
  /// Returns the assignment of a local prefill of 4 s, which is moved with `remaining_time` left.
  const proto::Assignment& move_local_prefill(Duration remaining_time) {
    constexpr const char* kLongArrival =
        "arrived {prompt_tokens: 100 service_us: 4000000 min_response_us: 4000000}";
    start_fleet(0, 2);
    start_request({.headers = {{"X-Request-Timeout-Ms", "6000"}}});
    get_decode_call().send_report(kLongArrival);
    world_.run_for(6s - remaining_time);
    get_decode_call().instance.process.kill();
    world_.run_for({});
    get_decode_call().send_report(kLongArrival);
    get_decode_call().send_report("refused {}");
    EXPECT_TRUE(world_.run_until([this] { return decode_calls_.size() == 3; }, 200ms));
    get_decode_call().send_report(kLongArrival);
    return get_assignment();
  }
};

TEST_F(RestartDeadline, DoesNotCountThePrefixHitOfTheSilentInstance) {
  start_fleet(0, 2);
  start_cached_turn("6000");
  world_.run_for(1s);
  pause_instance(1200ms);
  EXPECT_TRUE(finish_first_attempt());
}

// The prefix index of a new gateway lacks what the other instance has cached.
TEST_F(RestartDeadline, MayBeMetByAnUnknownPrefixHitAfterALongSilence) {
  start_fleet(0, 2);
  start_cached_turn("6000");
  world_.run_for(1s);
  start_pause(1700ms);
  EXPECT_TRUE(finish_healthy_attempt());
}

TEST_F(RestartDeadline, IsMetByAnUncachedPrefillWithEnoughSlack) {
  start_fleet(0, 2);
  start_cached_turn("9000");
  world_.run_for(1s);
  start_pause(600ms);
  EXPECT_TRUE(finish_healthy_attempt());
}

TEST_F(RestartDeadline, IsMetByThePrefixHitOfAPrefillInstance) {
  start_fleet(1, 2);
  pods_[0].hello.set_prefix_cache_tokens(100000);
  reconnect_instance(pods_[0]);
  start_cached_turn("5300");
  world_.run_for(1s);
  start_pause(600ms);
  EXPECT_TRUE(finish_healthy_attempt());
}

// The silence is noticed after 350 to 450 ms, and the restart would have 50 to 150 ms to spare.
TEST_F(RestartDeadline, LeavesTimeForARefusalAndTheDelivery) {
  start_fleet(0, 2);
  start_response();
  world_.run_for(2500ms);
  pause_instance(600ms);
  EXPECT_TRUE(finish_first_attempt());
}

TEST_F(RestartDeadline, StillAppliesIfTheInstanceIsLostJustBeforeIt) {
  start_fleet(0, 2);
  // The deadline is then between two ticks of the gateway.
  world_.run_for(5ms);
  start_response();
  world_.run_for(7951ms);
  ASSERT_EQ(get_status(), 0);
  get_decode_call().instance.process.kill();
  world_.run_for(49ms);
  EXPECT_EQ(get_status(), 503);
}

// The agent would give any further time to new requests.
TEST_F(RestartDeadline, IsNotExtendedForARefusedLocalPrefill) {
  EXPECT_LT(move_local_prefill(5500ms).first_token_timeout_us(), 5'500'000);
}

TEST_F(RestartDeadline, StillExcludesALocalPrefillThatIsExpectedToBeLate) {
  EXPECT_LT(move_local_prefill(3500ms).first_token_timeout_us(), 3'500'000);
}

TEST_F(RestartDeadline, KeepsALocalPrefillAfterADeclinedHandoffDuringALongPause) {
  start_fleet(1, 2);
  pause_after_declined_handoff();
  EXPECT_TRUE(finish_first_attempt());
}

TEST_F(RestartDeadline, ShortPauseKeepsAResponseIfTheOtherInstanceHasLittleRoom) {
  start_response_with_little_room();
  world_.run_for(3s);
  pause_instance(1200ms);
  EXPECT_TRUE(finish_first_attempt());
}

TEST_F(RestartDeadline, IsMetOnAnInstanceWithLittleRoom) {
  start_response_with_little_room();
  world_.run_for(3s);
  start_pause(600ms);
  EXPECT_TRUE(finish_healthy_attempt());
}

// A restart with a handoff takes 10.1 s, and the instance is lost 11 s before the deadline.
TEST_F(RestartDeadline, IsMetByAHandoffWithoutSlack) {
  start_fleet(1, 2);
  start_request({.headers = {{"X-Request-Timeout-Ms", "20000"}}});
  get_prefill_call().send_report(kArrived);
  get_decode_call().send_report(
      "arrived {prompt_tokens: 100 service_us: 5000000 decode_us: 10000000 "
      "min_response_us: 15000000}");
  get_prefill_call().send_report("computed {}");
  get_decode_call().send_report("first_token {used_transfer: true attempt: 1}");
  world_.run_for(9s);
  start_pause(850ms);
  ASSERT_EQ(get_status(), 0);
  EXPECT_TRUE(finish_healthy_attempt());
}

TEST_F(RestartDeadline, LongPauseKeepsATurnThatNeedsThePrefixHitOfItsInstance) {
  start_fleet(0, 2);
  start_cached_turn("6000");
  world_.run_for(1s);
  pause_instance(1700ms);
  EXPECT_TRUE(finish_first_attempt());
}

TEST_F(RestartDeadline, LongPauseKeepsAPrefillWhoseCancelledHandoffCountsAsCached) {
  start_fleet(1, 2);
  pods_[0].hello.set_prefix_cache_tokens(100000);
  reconnect_instance(pods_[0]);
  pause_after_declined_handoff();
  EXPECT_TRUE(finish_first_attempt());
}

// It needs 5 s, and has 4 s left. Another moved request may need its room.
TEST_F(RestartDeadline, ResponseThatCannotBeInTimeStartsNoAttempt) {
  start_fleet(0, 2);
  start_response();
  world_.run_for(4s);
  get_decode_call().instance.process.kill();
  world_.run_for(4s);
  EXPECT_EQ(decode_calls_.size(), 1);
  EXPECT_EQ(get_status(), 503);
}

// The other instance may have the prefix too, but a new gateway's index does not know that.
TEST_F(RestartDeadline, CachedTurnWithLittleSlackLeavesALostInstanceOfANewGateway) {
  start_fleet(0, 2);
  start_cached_turn("4500");
  ASSERT_EQ(decode_calls_.size(), 1);
  world_.run_for(500ms);
  start_pause(900ms);
  EXPECT_TRUE(finish_healthy_attempt());
}

// The restart has 1.6 s of slack, and the other instance a queue of 4 s.
TEST_F(RestartDeadline, ShortPauseKeepsARequestIfTheOtherInstanceHasALongQueue) {
  start_fleet(0, 2);
  start_response();
  for (ScriptedInstance& instance : decoders_) {
    if (&instance != &get_decode_call().instance) publish_wait(instance, 4s);
  }
  world_.run_for(1s);
  pause_instance(600ms);
  EXPECT_TRUE(finish_first_attempt());
}

}  // namespace
}  // namespace kvhandoff::gateway
