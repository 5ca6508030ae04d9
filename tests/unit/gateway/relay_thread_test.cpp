// The relay thread is a process of its own here, so that a test can pause either thread alone.
#include "unit/gateway/failover_fixture.h"

namespace kvhandoff::gateway {
namespace {

using testing::EndsWith;
using testing::HasSubstr;

class RelayThread : public FailoverFixture {
 protected:
  RelayThread() {
    relay_threads_ = {&relay_process_};
    start_fleet(0, 2);
    stream_ = &start_request({.is_streaming = true});
    report_first_token(get_decode_call());
    get_decode_call().send_event();
  }

  void send_tokens(int token_count, Duration interval) {
    for (int index = 0; index < token_count; ++index) {
      world_.run_for(interval);
      decode_calls_.front().send_event();
    }
  }
  [[nodiscard]] std::size_t count_tokens() const {
    return static_cast<std::size_t>(std::ranges::count(stream_->get_response().body, '\n') / 2);
  }

  simulation::Process& relay_process_ = world_.start_process("gateway");
  http::Exchange* stream_ = nullptr;
};

TEST_F(RelayThread, FlowingStreamGetsNoCommentAndNoPoll) {
  const int poll_count = get_decode_call().poll_count;
  send_tokens(100, 50ms);
  EXPECT_EQ(count_tokens(), 101);
  EXPECT_EQ(get_decode_call().poll_count, poll_count);
  world_.run_for(1100ms);
  EXPECT_THAT(stream_->get_response().body, EndsWith("}\n\n: keep-alive\n\n"));
  EXPECT_GT(get_decode_call().poll_count, poll_count);
}

TEST_F(RelayThread, TokensDoNotPassTheThreadOfTheGateway) {
  for (const Duration interval : {10ms, 300ms}) {
    send_tokens(2, interval);
    const std::size_t token_count = count_tokens();
    world_.run_for(interval);
    gateway_process_.pause();
    send_tokens(5, interval);
    EXPECT_EQ(count_tokens(), token_count + 5);
    gateway_process_.resume();
  }
}

TEST_F(RelayThread, PauseOfTheRelayThreadIsNoFailureOfTheInstance) {
  get_decode_call().instance.answers_polls = false;
  relay_process_.pause();
  send_tokens(60, 50ms);
  get_decode_call().instance.answers_polls = true;
  world_.run_for(2s);
  relay_process_.resume();
  send_tokens(2, 50ms);
  EXPECT_EQ(events_.count_events("hedge"), 0);
  EXPECT_EQ(count_tokens(), 63);
}

TEST_F(RelayThread, SplitEventSurvivesEachChangeOfItsOwner) {
  const std::string event = "data: {\"choices\":[{\"index\":0,\"text\":\"xyz\"}]}\n\n";
  for (std::size_t offset = 0; offset < event.size(); offset += 12) {
    get_decode_call().send_chunk(event.substr(offset, 12));
    world_.run_for(200ms);
  }
  get_decode_call().send_event("[DONE]");
  EXPECT_TRUE(stream_->is_complete());
  EXPECT_THAT(stream_->get_response().body, EndsWith("}\n\n" + event + "data: [DONE]\n\n"));
  EXPECT_EQ(count_tokens(), 3);
}

TEST_F(RelayThread, NothingFollowsALastEventThatTheGatewayHasYetToLearnOf) {
  send_tokens(2, 50ms);
  gateway_process_.pause();
  get_decode_call().instance.close_control_connection();
  world_.run_for(1ms);
  get_decode_call().send_event("[DONE]");
  ASSERT_THAT(stream_->get_response().body, EndsWith("data: [DONE]\n\n"));
  server_.reset();
  gateway_process_.resume();
  world_.run_for(1s);
  EXPECT_TRUE(stream_->is_complete());
  EXPECT_THAT(stream_->get_response().body, EndsWith("}\n\ndata: [DONE]\n\n"));
  EXPECT_EQ(events_.count_events("finish", "completed"), 1);
}

TEST_F(RelayThread, DisconnectOfTheClientCancelsALentStream) {
  send_tokens(2, 50ms);
  exchanges_.clear();
  world_.run_for({});
  EXPECT_FALSE(get_decode_call().is_open());
  EXPECT_TRUE(gateway_->is_drained());
}

TEST_F(RelayThread, ExitOfTheGatewayEndsALentStreamWithAnError) {
  send_tokens(2, 50ms);
  server_.reset();
  world_.run_for({});
  EXPECT_THAT(stream_->get_response().body, HasSubstr("shutting_down"));
  EXPECT_EQ(count_tokens(), 4);
  EXPECT_FALSE(get_decode_call().is_open());
}

/// The first stream's connection arrives on `first_thread_`, and the second's on `second_thread_`.
class SharedInstance : public FailoverFixture {
 protected:
  SharedInstance() {
    relay_threads_ = {&first_thread_, &second_thread_};
    start_fleet(0, 1);
    decoders_[0].start_api(/*is_multiplexed=*/true);
    reconnect_instance(decoders_[0]);
    start_stream();
    get_decode_call().send_event();
    start_stream();
  }

  void start_stream() {
    start_request({.is_streaming = true});
    report_first_token(get_decode_call());
  }
  void send_tokens(int begin_index, int end_index) {
    for (int index = begin_index; index < end_index; ++index) {
      get_decode_call().send_event(fmt::format(R"({{"choices":[{{"text":"{}"}}]}})", index));
      decode_calls_.front().send_event();
      world_.run_for(50ms);
    }
  }
  void expect_tokens(int token_count) const {
    std::string expected;
    for (int index = 0; index < token_count; ++index) {
      expected += fmt::format("data: {{\"choices\":[{{\"text\":\"{}\"}}]}}\n\n", index);
    }
    EXPECT_EQ(exchanges_.back()->get_response().body, expected);
  }

  simulation::Process& first_thread_ = world_.start_process("gateway");
  simulation::Process& second_thread_ = world_.start_process("gateway");
};

TEST_F(SharedInstance, SecondStreamMovesToTheThreadOfTheFirst) {
  send_tokens(0, 1);
  second_thread_.pause();
  gateway_process_.pause();
  send_tokens(1, 5);
  expect_tokens(5);
  second_thread_.resume();
  gateway_process_.resume();
}

TEST_F(SharedInstance, NoTokenOvertakesThoseThatWaitForThePreviousThread) {
  second_thread_.pause();
  send_tokens(0, 5);
  expect_tokens(0);
  second_thread_.resume();
  send_tokens(5, 10);
  gateway_process_.pause();
  send_tokens(10, 15);
  expect_tokens(15);
  gateway_process_.resume();
}

TEST_F(SharedInstance, PauseOfTheNewThreadIsNoFailureOfTheInstance) {
  send_tokens(0, 1);
  const int poll_count = get_decode_call().poll_count;
  first_thread_.pause();
  send_tokens(1, 60);
  first_thread_.resume();
  world_.run_for({});
  EXPECT_LE(get_decode_call().poll_count, poll_count + 1);
  expect_tokens(60);
}

}  // namespace
}  // namespace kvhandoff::gateway
