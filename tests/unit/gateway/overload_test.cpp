// What a gateway starts and refuses while it or its decode instances lack CPU time.
#include <gtest/gtest-spi.h>

#include "agent/timeouts.h"
#include "unit/gateway/failover_fixture.h"

namespace kvhandoff::gateway {
namespace {

using testing::HasSubstr;

class Overload : public FailoverFixture {
 protected:
  void start_responses(int count) {
    for (int index = 0; index < count; ++index) {
      start_request();
      report_first_token(get_decode_call());
    }
    world_.run_for(10s);
  }
  /// Sends 10 requests at once and cancels them. Returns how many had reached a decode instance.
  std::size_t count_started_requests() {
    const std::size_t old_count = decode_calls_.size();
    for (int index = 0; index < 10; ++index) start_request();
    exchanges_.resize(exchanges_.size() - 10);
    world_.run_for({});
    return decode_calls_.size() - old_count;
  }
  /// Lets `process` run only once in each `pause_time`.
  void starve_process(simulation::Process& process, Duration pause_time, Duration duration) {
    for (Duration time{}; time < duration; time += pause_time) {
      process.pause();
      world_.run_for(pause_time);
      process.resume();
      world_.run_for({});
    }
  }
  void starve_decode_instance(std::size_t index) {
    decoders_[index].load.set_is_starved(true);
    decoders_[index].send_message();
    world_.run_for(3s);
  }
  /// Sends requests until one is refused, because too many are held.
  void fill_queue() {
    start_fleet(0, 1);
    start_responses(32);
    starve_decode_instance(0);
    while (start_request().get_response().status == 0) ASSERT_LT(exchanges_.size(), 100);
  }
};

TEST_F(Overload, StarvedGatewayPacesNewRequestsAndAPausedOneDoesNot) {
  start_fleet(0, 1);
  start_responses(32);
  starve_process(gateway_process_, 2s, 2s);
  EXPECT_EQ(count_started_requests(), 10);
  for (const Duration pause_time : {100ms, 250ms}) {
    starve_process(gateway_process_, pause_time, 2s);
    EXPECT_EQ(count_started_requests(), 1);
    world_.run_for(3s);
    EXPECT_EQ(count_started_requests(), 10);
  }
}

// A known issue. The gateway starts nothing for 20 s, so its requests do not cause its delay.
TEST_F(Overload, StolenCpuTimePacesAGatewayWithoutLoad) {
  start_fleet(0, 1);
  start_responses(32);
  starve_process(gateway_process_, 100ms, 20s);
  const std::size_t started_count = count_started_requests();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(started_count, 10), "started_count");
}

TEST_F(Overload, StarvedRelayThreadPacesNewRequests) {
  simulation::Process& relay_process = world_.start_process("gateway");
  relay_threads_ = {&relay_process};
  start_fleet(0, 1);
  start_responses(32);
  starve_process(relay_process, 100ms, 2s);
  EXPECT_EQ(count_started_requests(), 1);
}

TEST_F(Overload, OccasionalPausesOfARelayThreadPaceNothing) {
  simulation::Process& relay_process = world_.start_process("gateway");
  relay_threads_ = {&relay_process};
  start_fleet(0, 1);
  start_responses(32);
  for (int index = 0; index < 20; ++index) {
    world_.run_for(100ms);
    starve_process(relay_process, 200ms, 200ms);
  }
  EXPECT_EQ(count_started_requests(), 10);
}

TEST_F(Overload, NewRequestsArePacedOnlyWhileMostLiveDecodeInstancesAreStarved) {
  start_fleet(0, 3);
  start_responses(32);
  starve_decode_instance(0);
  EXPECT_EQ(count_started_requests(), 10);
  starve_decode_instance(1);
  EXPECT_EQ(count_started_requests(), 1);
  decoders_[1].process.kill();
  world_.run_for(4s);
  EXPECT_EQ(count_started_requests(), 10);
}

TEST_F(Overload, FewRunningRequestsAreNotTheCauseOfStarvation) {
  start_fleet(0, 1);
  start_responses(31);
  starve_decode_instance(0);
  EXPECT_EQ(count_started_requests(), 10);
}

TEST_F(Overload, VaryingLatencyThatLoadDoesNotCauseRefusesNothing) {
  start_fleet(0, 100);
  // 500 requests a second. After 3 s, an eighth are on time, and the others up to 420 ms late.
  std::multimap<int, std::size_t> call_indices_by_step;
  for (int step = 0; step < 6000; ++step) {
    std::size_t call_index = decode_calls_.size();
    start_request({.token_count = 1});
    world_.run_for(2ms);
    for (; call_index < decode_calls_.size(); ++call_index) {
      decode_calls_[call_index].send_report("arrived {prompt_tokens: 1}");
      const int delay = step < 1500 ? 0 : static_cast<int>(call_index % 8) * 30;
      call_indices_by_step.emplace(step + delay, call_index);
    }
    while (const auto entry = call_indices_by_step.extract(step)) {
      EngineCall& call = decode_calls_[entry.mapped()];
      call.send_report("first_token {}");
      call.send_response(200);
    }
  }
  EXPECT_EQ(events_.count_events("finish", "refused"), 0);
}

TEST_F(Overload, RefusalAtTheHeaderIsLikeAnyOther) {
  fill_queue();
  const std::size_t refusal_count = events_.count_events("finish", "refused");
  const http::Response& response =
      send_request(
          {"POST", "/v1/completions", {{"X-Request-Id", "mine"}}, std::string(300'000, '{')})
          .get_response();
  EXPECT_EQ(response.status, 429);
  EXPECT_THAT(response.body, HasSubstr("gateway_hold"));
  std::map<std::string, std::string> headers;
  for (const auto& [name, value] : response.headers) headers[name] = value;
  EXPECT_EQ(headers["X-Request-Id"], "mine");
  EXPECT_NE(headers["Retry-After"], "");
  EXPECT_EQ(events_.count_events("finish", "refused"), refusal_count + 1);
}

TEST_F(Overload, RefusalsEndWhenAQuarterOfTheQueueHasGone) {
  fill_queue();
  const auto cancel_held_requests = [this](std::ptrdiff_t count) {
    exchanges_.erase(exchanges_.begin() + 35, exchanges_.begin() + 35 + count);
    world_.run_for(timeouts::kGatewayTickInterval);
  };
  cancel_held_requests(2);
  EXPECT_EQ(start_request().get_response().status, 429);
  cancel_held_requests(3);
  EXPECT_EQ(start_request().get_response().status, 0);
}

}  // namespace
}  // namespace kvhandoff::gateway
