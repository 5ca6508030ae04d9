// When a stream moves, and what its response states. resume_test.cpp checks the stream's content.
#include <boost/algorithm/string/erase.hpp>

#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

using testing::Contains;
using testing::EndsWith;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::Not;

constexpr const char* kRoleChunk = R"({"choices":[{"delta":{"role":"assistant","content":""}}]})";
/// After this time, the gateway knows that the first instance cannot continue a stream either.
constexpr Duration kApiProbeTime = 100ms;

class MovedStream : public ScriptedFleet {
 protected:
  static std::string format_chunk(std::string_view text) {
    return fmt::format(R"({{"choices":[{{"delta":{{"content":"{}"}}}}]}})", text);
  }
  void start_chat() {
    send_request({"POST",
                  "/v1/chat/completions",
                  {},
                  R"({"stream":true,"temperature":0,"messages":[{"content":"Hello"}]})"});
  }
  void report_arrival(EngineCall& call, int cached_token_count = 0) const {
    call.send_report(fmt::format(
        R"(arrived {{prompt_tokens: 100 cached_tokens: {} generation_report: )"
        R"('{{"prompt_token_count":100,"max_tokens":9,"model_digest":"{}","is_repeatable":{},)"
        R"("is_resumable":false,"resumed_token_count":0}}'}})",
        cached_token_count, model_digest_, is_repeatable_));
  }
  /// Returns when the latest attempt has sent the role.
  void start_output(int cached_token_count = 0) {
    if (!pods_.empty()) report_arrival(get_prefill_call(), cached_token_count);
    report_arrival(get_decode_call(), cached_token_count);
    get_decode_call().send_report(fmt::format("first_token {{used_transfer: {} attempt: {}}}",
                                              !pods_.empty(), get_assignment().attempt()));
    get_decode_call().send_event(kRoleChunk);
  }
  /// Returns when the client has "ab", and the instance is lost.
  void lose_first_attempt(int decode_count = 2) {
    start_fleet(0, decode_count);
    start_chat();
    start_output();
    get_decode_call().send_event(format_chunk("ab"));
    get_decode_call().instance.stop_api();
  }
  const std::string& get_body() { return exchanges_.back()->get_response().body; }
  void expect_error_event() {
    EXPECT_TRUE(exchanges_.back()->is_complete());
    EXPECT_THAT(get_body(), HasSubstr("generation_failed"));
    EXPECT_THAT(get_body(), Not(HasSubstr("[DONE]")));
  }

  std::string model_digest_ = "model";
  bool is_repeatable_ = true;
};

TEST_F(MovedStream, RepeatsTheOriginalRequestHoweverLongThatTakes) {
  start_fleet(0, 3);
  start_chat();
  start_output();
  get_decode_call().send_event(format_chunk(std::string(200, 'a')));
  get_decode_call().instance.stop_api();
  const auto get_client_fields = [](const EngineCall& call) {
    return call.body.substr(0, call.body.find("kv_transfer_params"));
  };
  EXPECT_EQ(get_client_fields(decode_calls_.at(1)), get_client_fields(decode_calls_.at(0)));
  start_output();
  const std::string old_body = get_body();
  get_decode_call().instance.answers_polls = false;
  for (int index = 0; index < 199; ++index) {
    get_decode_call().send_event(format_chunk("a"));
    world_.run_for(200ms);
  }
  get_decode_call().send_event(format_chunk("ab"));
  EXPECT_EQ(boost::erase_all_copy(get_body(), ": keep-alive\n\n"),
            old_body + "data: " + format_chunk("b") + "\n\n");
  EXPECT_EQ(decode_calls_.size(), 2);
}

TEST_F(MovedStream, ComparesEachChoiceOfABatchInAnyOrder) {
  const auto send_text = [this](int index, const char* text) {
    get_decode_call().send_event(
        fmt::format(R"({{"choices":[{{"index":{},"text":"{}"}}]}})", index, text));
  };
  lose_first_attempt(/*decode_count=*/3);
  start_output();
  send_text(1, "x");
  get_decode_call().send_event(format_chunk("ab"));
  send_text(2, "p");
  get_decode_call().instance.stop_api();
  ASSERT_TRUE(world_.run_until([this] { return decode_calls_.size() == 3; }, 1s));
  start_output();
  const std::string old_body = get_body();
  send_text(2, "pq");
  send_text(1, "x");
  EXPECT_EQ(get_body(), old_body + R"(data: {"choices":[{"index":2,"text":"q"}]})" + "\n\n");
  get_decode_call().send_chunk("data: [DONE]\n\n");
  expect_error_event();
}

TEST_F(MovedStream, ComparesTheTokenIdsOfAChoice) {
  const auto send_choice = [this](const char* members) {
    get_decode_call().send_event(fmt::format(R"({{"choices":[{{"index":0,{}}}]}})", members));
  };
  start_fleet(0, 3);
  start_chat();
  start_output();
  send_choice(R"("text":"a","prompt_token_ids":[7,8],"token_ids":[1])");
  get_decode_call().instance.stop_api();
  ASSERT_EQ(decode_calls_.size(), 2);
  start_output();
  const std::string old_body = get_body();
  send_choice(R"("text":"ab","prompt_token_ids":[7,8],"token_ids":[1,2])");
  EXPECT_EQ(
      get_body(),
      old_body +
          R"(data: {"choices":[{"index":0,"text":"b","prompt_token_ids":null,"token_ids":[2]}]})"
          "\n\n");
  get_decode_call().instance.stop_api();
  ASSERT_TRUE(world_.run_until([this] { return decode_calls_.size() == 3; }, 1s));
  start_output();
  send_choice(R"("text":"ab","prompt_token_ids":[7,8],"token_ids":[1,23])");
  expect_error_event();
}

TEST_F(MovedStream, ComparesThePromptIdsOfAChat) {
  const auto send_first_chunk = [this](const char* prompt_ids, const char* text) {
    report_arrival(get_decode_call());
    get_decode_call().send_report("first_token {}");
    get_decode_call().send_event(
        fmt::format(R"({{"prompt_token_ids":{},"choices":[{{"delta":{{"content":"{}"}}}}]}})",
                    prompt_ids, text));
  };
  start_fleet(0, 3);
  start_chat();
  send_first_chunk("[7,8]", "a");
  get_decode_call().instance.stop_api();
  ASSERT_EQ(decode_calls_.size(), 2);
  const std::string old_body = get_body();
  send_first_chunk("[7,8]", "ab");
  EXPECT_EQ(get_body(), old_body + "data: " + format_chunk("b") + "\n\n");
  get_decode_call().instance.stop_api();
  ASSERT_TRUE(world_.run_until([this] { return decode_calls_.size() == 3; }, 1s));
  send_first_chunk("[7,8,9]", "abc");
  expect_error_event();
}

TEST_F(MovedStream, EndsWithAnErrorIfTheRepetitionDiffers) {
  lose_first_attempt();
  start_output();
  get_decode_call().send_event(format_chunk("axyz"));
  world_.run_for(kApiProbeTime);
  expect_error_event();
  EXPECT_THAT(get_body(), Not(HasSubstr("yz")));
}

TEST_F(MovedStream, GetsNoOutputOfAnotherModel) {
  lose_first_attempt();
  model_digest_ = "other";
  report_arrival(get_decode_call());
  EXPECT_FALSE(decode_calls_.at(1).is_open());
  world_.run_for(2min);
  expect_error_event();
}

TEST_F(MovedStream, SampledStreamEndsWithAnError) {
  is_repeatable_ = false;
  lose_first_attempt();
  expect_error_event();
  EXPECT_EQ(decode_calls_.size(), 1);
}

TEST_F(MovedStream, ResponseThatIsNoStreamFailsOnlyItsAttempt) {
  lose_first_attempt();
  report_arrival(get_decode_call());
  get_decode_call().send_report("first_token {}");
  get_decode_call().send_response(200, R"({"choices":[]})");
  world_.run_for(2min);
  expect_error_event();
}

TEST_F(MovedStream, StaysWhileAParserWithholdsItsOutput) {
  start_fleet(0, 2);
  start_chat();
  start_output();
  get_decode_call().send_event(format_chunk("ab"));
  world_.run_for(2min);
  EXPECT_EQ(decode_calls_.size(), 1);
  EXPECT_FALSE(exchanges_[0]->is_complete());
}

TEST_F(MovedStream, TextCompletionStaysWhileItsEngineHasPreemptedIt) {
  start_fleet(0, 2);
  start_request({.is_streaming = true});
  report_arrival(get_decode_call());
  get_decode_call().send_report("first_token {}");
  get_decode_call().send_event(R"({"choices":[{"index":0,"text":"a"}]})");
  world_.run_for(2min);
  ASSERT_EQ(decode_calls_.size(), 1);
  // The engine has finished the request, so the API server hangs.
  get_decode_call().set_poll_answer("absent {}");
  EXPECT_TRUE(world_.run_until([this] { return decode_calls_.size() == 2; }, 3s));
}

TEST_F(MovedStream, CountsNoTokenAsCachedThatWasComputedBeforeAnAssignment) {
  start_fleet(1, 2);
  start_chat();
  report_arrival(get_prefill_call(), /*cached_token_count=*/16);
  get_decode_call().instance.stop_api();
  start_output(/*cached_token_count=*/96);
  get_decode_call().send_event(
      R"({"choices":[],"usage":{"prompt_tokens_details":{"cached_tokens":99}}})");
  EXPECT_THAT(get_body(), EndsWith("\"cached_tokens\":16}}}\n\n"));
}

TEST_F(MovedStream, KeepAliveCommentsDoNotHideAStall) {
  is_repeatable_ = false;
  start_fleet(0, 2);
  start_chat();
  start_output();
  get_decode_call().send_event(format_chunk("ab"));
  get_decode_call().instance.load.set_is_stalled(true);
  for (int index = 0; index < 20 && get_decode_call().is_open(); ++index) {
    get_decode_call().send_chunk(": keep-alive\n\n");
    world_.run_for(5s);
  }
  expect_error_event();
}

TEST_F(MovedStream, RoleOfAnAbortedChatDoesNotStartTheResponse) {
  start_fleet(0, 2);
  start_chat();
  get_decode_call().send_report(kArrived);
  get_decode_call().set_poll_answer("absent {}");
  get_decode_call().send_response(
      200, fmt::format("data: {}\n\ndata: {}\n\ndata: [DONE]\n\n", kRoleChunk,
                       R"({"choices":[{"delta":{},"finish_reason":"abort"}]})"));
  world_.run_for(300ms);
  EXPECT_EQ(decode_calls_.size(), 2);
  EXPECT_EQ(get_status(), 0);
}

TEST_F(MovedStream, HeaderWaitsForTheOutcomeOfTheLoad) {
  start_fleet(1, 1);
  start_chat();
  EXPECT_THAT(get_prefill_call().body, Not(HasSubstr("stream")));
  report_arrival(get_prefill_call());
  report_arrival(get_decode_call());
  get_prefill_call().send_report("computed {}");
  get_prefill_call().send_response(200);
  fail_load(FallbackReason::kConnectionFailed, /*is_local=*/true);
  EXPECT_EQ(get_status(), 0);
  get_decode_call().send_report("first_token {}");
  get_decode_call().send_event(kRoleChunk);
  EXPECT_THAT(exchanges_[0]->get_response().headers,
              Contains(FieldsAre("X-KV-Path", "local_prefill")));
}

class MovedUsage : public MovedStream, public testing::WithParamInterface<int> {};

TEST_P(MovedUsage, CountsNoTokenAsCachedThatAnEarlierAttemptComputed) {
  start_fleet(/*prefill_count=*/GetParam(), 2);
  start_chat();
  start_output(/*cached_token_count=*/16);
  get_decode_call().send_event(format_chunk("ab"));
  get_decode_call().instance.stop_api();
  start_output(/*cached_token_count=*/48);
  get_decode_call().send_event(format_chunk("abc"));
  get_decode_call().send_event(
      R"({"choices":[],"usage":{"prompt_tokens_details":{"cached_tokens":48}}})");
  EXPECT_THAT(get_body(), EndsWith("\"cached_tokens\":16}}}\n\n"));
}

INSTANTIATE_TEST_SUITE_P(PrefillCount, MovedUsage, testing::Values(0, 1));

class FinishedChoice : public MovedStream {
 protected:
  static constexpr const char* kFinish = R"(,"finish_reason":"stop","stop_reason":"z")";

  static std::string format_choice(int index, std::string_view text,
                                   std::string_view members = "") {
    return fmt::format(R"({{{}"choices":[{{"index":{},"text":"{}"{}}}]}})",
                       members.empty() ? "" : R"("system_fingerprint":"vllm",)", index, text,
                       members);
  }
  void send_choice(int index, std::string_view text, std::string_view members = "") {
    get_decode_call().send_event(format_choice(index, text, members));
  }
  void start_batch_output() {
    report_arrival(get_decode_call());
    get_decode_call().send_report("first_token {}");
  }
  /// The client has "ab" and the finish reason of choice 0, and "x" of choice 1.
  void lose_batch_attempt(int decode_count = 2) {
    start_fleet(0, decode_count);
    start_request({.is_streaming = true});
    start_batch_output();
    send_choice(1, "x");
    send_choice(0, "ab", kFinish);
    get_decode_call().instance.stop_api();
    first_output_ = get_body();
  }
  void expect_only_error_event() {
    world_.run_for(kApiProbeTime);
    expect_error_event();
    EXPECT_THAT(get_body().substr(first_output_.size()), Not(HasSubstr("choices")));
  }

  std::string first_output_;
};

TEST_F(FinishedChoice, ReachesTheClientOnceAcrossTwoMoves) {
  lose_batch_attempt(/*decode_count=*/3);
  ASSERT_EQ(decode_calls_.size(), 2);
  start_batch_output();
  send_choice(0, "a");
  send_choice(0, "b", kFinish);
  send_choice(1, "xy", R"(,"finish_reason":"length")");
  get_decode_call().instance.stop_api();
  ASSERT_TRUE(world_.run_until([this] { return decode_calls_.size() == 3; }, 1s));
  start_batch_output();
  send_choice(1, "xy");
  send_choice(1, "", R"(,"finish_reason":"length")");
  send_choice(0, "ab", kFinish);
  get_decode_call().send_event(R"({"choices":[],"usage":{}})");
  get_decode_call().send_chunk("data: [DONE]\n\n");
  EXPECT_EQ(get_body(), fmt::format("{}data: {}\n\ndata: {}\n\ndata: [DONE]\n\n", first_output_,
                                    format_choice(1, "y", R"(,"finish_reason":"length")"),
                                    R"({"choices":[],"usage":{}})"));
}

TEST_F(FinishedChoice, MustBeRepeatedBeforeTheStreamEnds) {
  lose_batch_attempt();
  ASSERT_EQ(decode_calls_.size(), 2);
  start_batch_output();
  send_choice(0, "ab");
  send_choice(1, "x");
  get_decode_call().send_chunk("data: [DONE]\n\n");
  expect_only_error_event();
}

TEST_F(FinishedChoice, WithoutTextKeepsASampledStreamFromMoving) {
  is_repeatable_ = false;
  start_fleet(0, 2);
  start_request({.is_streaming = true});
  start_batch_output();
  send_choice(0, "", kFinish);
  get_decode_call().instance.stop_api();
  expect_error_event();
}

/// The parameter is the text and the further members of the repeated choice 0.
class DivergedChoice : public FinishedChoice,
                       public testing::WithParamInterface<std::pair<std::string, std::string>> {};

TEST_P(DivergedChoice, EndsTheStreamWithAnError) {
  lose_batch_attempt();
  ASSERT_EQ(decode_calls_.size(), 2);
  start_batch_output();
  send_choice(0, GetParam().first, GetParam().second);
  expect_only_error_event();
}

INSTANTIATE_TEST_SUITE_P(Repetition, DivergedChoice,
                         testing::ValuesIn(std::vector<std::pair<std::string, std::string>>{
                             {"abc", ""},
                             {"abc", R"(,"finish_reason":"stop","stop_reason":"z")"},
                             {"a", R"(,"finish_reason":"stop","stop_reason":"z")"},
                             {"ab", R"(,"finish_reason":"length")"},
                             {"ab", R"(,"finish_reason":"stop","stop_reason":7)"},
                             {"ab",
                              R"(,"finish_reason":"stop","stop_reason":"z","logprobs":{})"}}));

}  // namespace
}  // namespace kvhandoff::gateway
