// Which instances a stream is sent to, if some of them cannot continue it.
#include <boost/algorithm/string/erase.hpp>

#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

using testing::HasSubstr;
using testing::Not;

class DeclinedReplay : public ScriptedFleet {
 protected:
  static std::string format_chunk(std::string_view text, const char* finish_reason = "null") {
    return fmt::format(R"({{"choices":[{{"delta":{{"content":"{}"}},"finish_reason":{}}}]}})", text,
                       finish_reason);
  }
  static void set_limits(ScriptedInstance& instance, std::uint64_t digest,
                         std::uint64_t max_sequence_tokens = 1000) {
    instance.hello.mutable_limits()->set_validation_digest(digest);
    instance.hello.mutable_limits()->set_max_sequence_tokens(max_sequence_tokens);
  }
  static void set_full(ScriptedInstance& instance, bool is_full) {
    instance.load.set_is_full(is_full);
    instance.send_message();
  }
  void start_generation(int max_tokens = 900) {
    get_decode_call().send_report(fmt::format(
        R"(arrived {{prompt_tokens: 100 generation_report: '{{"prompt_token_count":100,)"
        R"("max_tokens":{},"model_digest":"model","is_repeatable":{},"is_resumable":false,)"
        R"("resumed_token_count":0}}'}})",
        max_tokens, is_repeatable_));
    get_decode_call().send_report("first_token {}");
  }
  void send_recorded_text(std::string_view records, std::string_view text) {
    get_decode_call().send_chunk(
        fmt::format("replay: {}\ndata: {}\n\n", records, format_chunk(text)));
  }
  /// Returns when the client has "ab" from the first instance. The last one is the busiest.
  void start_stream(const std::vector<std::uint64_t>& digests) {
    start_fleet(0, static_cast<int>(digests.size()));
    for (std::size_t index = 0; index < digests.size(); ++index) {
      set_limits(decoders_[index], digests[index]);
      reconnect_instance(decoders_[index]);
      set_full(decoders_[index], index > 0);
    }
    send_request({"POST", "/v1/chat/completions", {}, R"({"stream":true,"messages":[]})"});
    ASSERT_EQ(&get_decode_call().instance, &decoders_.front());
    start_generation();
    send_recorded_text(R"("digest",1)", "ab");
    decoders_.back().load.set_stream_count(100);
    for (ScriptedInstance& instance : decoders_) set_full(instance, false);
  }
  void lose_first_instance() {
    decoders_.front().stop_api();
    decoders_.front().stop_agent();
  }
  void decline_replay() {
    start_generation();
    get_decode_call().send_event(format_chunk("x"));
    world_.run_for(200ms);
  }
  void expect_replay_on_last_instance() {
    ASSERT_EQ(&get_decode_call().instance, &decoders_.back());
    start_generation();
    send_recorded_text("", "ab");
    send_recorded_text(",2", "c");
    get_decode_call().send_chunk("data: [DONE]\n\n");
    EXPECT_EQ(boost::erase_all_copy(get_body(), ": keep-alive\n\n"),
              fmt::format("data: {}\n\ndata: {}\n\ndata: [DONE]\n\n", format_chunk("ab"),
                          format_chunk("c")));
  }
  void expect_error_event() {
    EXPECT_TRUE(exchanges_.back()->is_complete());
    EXPECT_THAT(get_body(), HasSubstr("generation_failed"));
    EXPECT_THAT(get_body(), Not(HasSubstr("[DONE]")));
  }
  const std::string& get_body() { return exchanges_.back()->get_response().body; }

  bool is_repeatable_ = false;
};

TEST_F(DeclinedReplay, StreamPrefersTheConfigurationOfItsFirstInstance) {
  start_stream({1, 2, 2, 2, 2, 2, 1});
  lose_first_instance();
  expect_replay_on_last_instance();
}

TEST_F(DeclinedReplay, StreamPrefersAnInstanceThatAllowsItsTokenLimit) {
  start_stream({1, 2, 2, 2, 2, 2, 3});
  for (std::size_t index = 1; index + 1 < decoders_.size(); ++index) {
    set_limits(decoders_[index], 2, /*max_sequence_tokens=*/999);
    reconnect_instance(decoders_[index]);
  }
  lose_first_instance();
  expect_replay_on_last_instance();
}

TEST_F(DeclinedReplay, OneInstanceDeclinesForItsWholeConfiguration) {
  start_stream({1, 2, 2, 2, 2, 2, 3});
  set_full(decoders_.back(), true);
  lose_first_instance();
  decline_replay();
  expect_replay_on_last_instance();
}

class DeclinedStream : public DeclinedReplay, public testing::WithParamInterface<bool> {};

TEST_P(DeclinedStream, GoesToEachInstanceThatHasNotDeclined) {
  is_repeatable_ = GetParam();
  start_stream({1, 1, 1, 1, 1, 1});
  set_full(decoders_.back(), true);
  lose_first_instance();
  for (int index = 0; index < 4; ++index) decline_replay();
  expect_replay_on_last_instance();
}

TEST_P(DeclinedStream, FailsOnceEachInstanceHasDeclined) {
  is_repeatable_ = GetParam();
  start_stream({1, 1, 1});
  lose_first_instance();
  for (int index = 0; index < 2; ++index) decline_replay();
  world_.run_for(2s);
  expect_error_event();
  EXPECT_EQ(decode_calls_.size(), 3);
}

TEST_P(DeclinedStream, WaitsForAPausedInstanceWithItsConfiguration) {
  is_repeatable_ = GetParam();
  start_stream({1, 2, 1});
  decoders_.back().process.pause();
  world_.run_for(100ms);
  lose_first_instance();
  world_.run_for(2s);
  ASSERT_EQ(&get_decode_call().instance, &decoders_[1]);
  decline_replay();
  world_.run_for(30s);
  ASSERT_FALSE(exchanges_.back()->is_complete());
  decoders_.back().process.resume();
  world_.run_for(3s);
  expect_replay_on_last_instance();
}

TEST_P(DeclinedStream, FailsOnceThePausedInstanceHasExited) {
  is_repeatable_ = GetParam();
  start_stream({1, 2, 1});
  decoders_.back().process.pause();
  lose_first_instance();
  world_.run_for(2s);
  decline_replay();
  decoders_.back().process.kill();
  world_.run_for(3s);
  expect_error_event();
}

INSTANTIATE_TEST_SUITE_P(IsRepeatable, DeclinedStream, testing::Bool());

TEST_F(DeclinedReplay, InstanceThatWouldRunToolsGetsNoAssignment) {
  start_stream({1, 2, 3});
  set_full(decoders_.back(), true);
  lose_first_instance();
  get_decode_call().send_report(
      R"(arrived {prompt_tokens: 100 generation_report: '{"prompt_token_count":100,)"
      R"("max_tokens":900,"model_digest":"model","is_repeatable":false,"is_resumable":false,)"
      R"("resumed_token_count":0,"has_side_effects":true}'})");
  EXPECT_THAT(decode_calls_.at(1).assignments, testing::IsEmpty());
  expect_replay_on_last_instance();
}

TEST_F(DeclinedReplay, AtMostTenInstancesAreAsked) {
  start_stream(std::vector<std::uint64_t>(13, 1));
  lose_first_instance();
  for (int index = 0; index < 10; ++index) decline_replay();
  expect_error_event();
  EXPECT_EQ(decode_calls_.size(), 11);
}

TEST_F(DeclinedReplay, RepetitionDoesNotEndAtALowerTokenLimit) {
  is_repeatable_ = true;
  start_stream({1, 2, 3});
  set_full(decoders_.back(), true);
  lose_first_instance();
  start_generation(/*max_tokens=*/899);
  get_decode_call().send_event(format_chunk("ab", R"("length")"));
  expect_replay_on_last_instance();
}

/// The second instance has a shorter context than the first.
class ShorterContext : public DeclinedReplay {
 protected:
  void start_streams(const std::vector<std::uint64_t>& digests, std::uint64_t context_tokens) {
    start_stream(digests);
    set_limits(decoders_[1], digests[1], context_tokens);
    reconnect_instance(decoders_[1]);
  }
  void drain_first_instance() {
    decoders_.front().load.set_is_draining(true);
    decoders_.front().send_message();
    for (int index = 0; index < 5; ++index) {
      world_.run_for(20ms);
      decode_calls_.front().send_chunk(fmt::format("replay: ,2\ndata: {}\n\n", format_chunk("c")));
    }
  }
  /// The only other instance is out of reach while the second one reaches its limit.
  void expect_wait_after_limit(const std::function<void()>& reach_limit) {
    start_streams({1, 2, 1}, 500);
    decoders_.back().hello.set_fingerprint("other");
    reconnect_instance(decoders_.back());
    lose_first_instance();
    ASSERT_EQ(&get_decode_call().instance, &decoders_[1]);
    start_generation(/*max_tokens=*/400);
    reach_limit();
    world_.run_for(20s);
    ASSERT_EQ(decode_calls_.size(), 2);
    ASSERT_FALSE(exchanges_.back()->is_complete());
    decoders_.back().hello.set_fingerprint(decoders_[1].hello.fingerprint());
    reconnect_instance(decoders_.back());
    world_.run_for(200ms);
    expect_replay_on_last_instance();
  }
};

TEST_F(ShorterContext, DrainHandsOverAStreamThatFits) {
  start_streams({1, 2}, 1000);
  drain_first_instance();
  EXPECT_EQ(decode_calls_.size(), 2);
}

TEST_F(ShorterContext, DrainKeepsAStreamThatMayNotFitUntilTheExit) {
  start_streams({1, 2}, 500);
  drain_first_instance();
  EXPECT_EQ(decode_calls_.size(), 1);
  lose_first_instance();
  EXPECT_EQ(&get_decode_call().instance, &decoders_[1]);
}

TEST_F(ShorterContext, ReplayWaitsForALongerOne) {
  expect_wait_after_limit([this] {
    send_recorded_text("", "ab");
    get_decode_call().send_event(
        R"({"error":{"code":503,"message":"The stream began with max_tokens = 900, but ..."}})");
  });
}

TEST_F(ShorterContext, RepetitionWaitsForALongerOne) {
  is_repeatable_ = true;
  expect_wait_after_limit(
      [this] { get_decode_call().send_event(format_chunk("ab", R"("length")")); });
}

}  // namespace
}  // namespace kvhandoff::gateway
