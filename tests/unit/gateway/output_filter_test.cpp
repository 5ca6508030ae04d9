#include "gateway/openai/output_filter.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/json/serialize.hpp>

#include "gateway/openai/json_members.h"

namespace kvhandoff::gateway {
namespace {

using State = OutputStatus::State;
using testing::ElementsAre;

std::string format_event(std::string_view choice_fields) {
  return fmt::format("data: {{\"choices\":[{{{}}}]}}\n\n", choice_fields);
}

std::string format_report(const GenerationReport& report) {
  return boost::json::serialize(
      boost::json::object{{"prompt_token_count", report.prompt_token_count},
                          {"max_tokens", report.max_tokens},
                          {"model_digest", report.model_digest},
                          {"is_repeatable", report.is_repeatable},
                          {"is_resumable", report.is_resumable},
                          {"resumed_token_count", report.resumed_token_count},
                          {"prompt_digest", report.prompt_digest}});
}

/// One request's history, and the parser of its current attempt.
class StreamParserTest : public testing::Test {
 protected:
  /// Starts the first attempt of a new stream.
  void start_stream(bool tracks_tokens, bool keeps_token_ids = false) {
    history_ = {};
    keeps_token_ids_ = keeps_token_ids;
    parser_.emplace(history_, tracks_tokens, keeps_token_ids);
  }

  void start_resumable_stream(std::size_t prompt_token_count, bool keeps_token_ids = false) {
    start_stream(/*tracks_tokens=*/true, keeps_token_ids);
    parser_->record_report(format_report({.prompt_token_count = prompt_token_count,
                                          .max_tokens = 10,
                                          .model_digest = "model",
                                          .is_resumable = true,
                                          .prompt_digest = "prompt"}));
  }

  ResumePoint start_next_attempt() {
    parser_.emplace(history_, /*tracks_tokens=*/true, keeps_token_ids_);
    return history_.get_resume_point().value_or(ResumePoint());
  }

  StreamHistory history_;
  std::optional<StreamParser> parser_;
  bool keeps_token_ids_ = false;
};

TEST(JsonMembers, KeepsTheTextOfOtherMembers) {
  JsonMembers members(R"( { "a" : 1e2 , "b":"},\"",	"c":{"b":[0.10]},"\u0062":null } )");
  members.remove_member("b");
  members.set_member("d", true);
  EXPECT_EQ(members.serialize(), R"({ "a" : 1e2 ,	"c":{"b":[0.10]},"d":true})");
  EXPECT_EQ(JsonMembers("{ }").serialize(), "{}");
}

TEST_F(StreamParserTest, PassesOnlyWholeEventsWhereverTheInputIsSplit) {
  const std::string events =
      format_event(R"("text":"a","logprobs":-0.10)") + ": keep-alive\n\n" + "data: [DONE]\n\n";
  start_stream(/*tracks_tokens=*/false);
  std::string input;
  std::string output;
  State state = State::kOpen;
  for (const char character : ": keep-alive\n\n" + events) {
    state = parser_->filter_events(input += character, output).state;
    ASSERT_TRUE(output.empty() || output.ends_with("\n\n"));
  }
  EXPECT_EQ(output, events);
  EXPECT_EQ(state, State::kComplete);
}

TEST_F(StreamParserTest, WithholdsAnErrorAndTheDoneEventAfterIt) {
  for (const auto& [data, expected_state] :
       {std::pair(R"({"error":{"code":500,"message":"dead"}})", State::kEngineFailed),
        std::pair(R"({"error":{"code":400}})", State::kRejected),
        std::pair("not JSON", State::kEngineFailed)}) {
    std::string input = fmt::format("data: {}\n\ndata: [DONE]\n\n", data);
    std::string output;
    start_stream(/*tracks_tokens=*/false);
    EXPECT_EQ(parser_->filter_events(input, output).state, expected_state);
    EXPECT_EQ(output, "");
  }
}

TEST_F(StreamParserTest, PassesNoDataThatItHasNotInspected) {
  std::string input = format_event(R"("text":"a")") + ": comment\ndata: [DONE]\n\n";
  std::string output;
  start_stream(/*tracks_tokens=*/false);
  EXPECT_EQ(parser_->filter_events(input, output).state, State::kEngineFailed);
  EXPECT_EQ(output, format_event(R"("text":"a")"));
}

TEST_F(StreamParserTest, ResumesAfterAllTokens) {
  start_resumable_stream(2);
  std::string input = format_event(R"("text":"a","prompt_token_ids":[1,2],"token_ids":[3])") +
                      format_event(R"("text":"","token_ids":[4])") +
                      format_event(R"("text":"é","token_ids":[5])") +
                      format_event(R"("text":"","token_ids":[6])");
  std::string output;
  ASSERT_EQ(parser_->filter_events(input, output).state, State::kOpen);
  EXPECT_TRUE(history_.can_continue());
  const ResumePoint point = start_next_attempt();
  EXPECT_THAT(std::vector(point.token_ids.begin(), point.token_ids.end()), ElementsAre(3, 4, 5, 6));
  EXPECT_EQ(point.expected_report.prompt_token_count, 6);
  EXPECT_EQ(point.expected_report.resumed_token_count, 4);
  EXPECT_EQ(point.expected_report.max_tokens, 6);
}

TEST_F(StreamParserTest, RemovesTokenIdsWhereverTheyAreButNoTextThatResemblesThem) {
  start_resumable_stream(1);
  const std::string text = R"("text":",\"token_ids\":[1]")";
  std::string input = format_event(text + R"(,"prompt_token_ids":[1],"token_ids":[2])") +
                      format_event(text + R"(,"token_ids":[3,4])") +
                      format_event(text + R"(, "token_ids": [5])") +
                      format_event(R"("token_ids":[6],)" + text);
  std::string output;
  ASSERT_EQ(parser_->filter_events(input, output).state, State::kOpen);
  EXPECT_EQ(output, fmt::format("{0}{0}{0}{0}", format_event(text)));
}

TEST_F(StreamParserTest, PassesEventIdsAndTracksAFirstChunkWithRoleAndText) {
  start_resumable_stream(1);
  const std::string start =
      "id: 0\n"
      R"(data: {"choices":[{"delta":{"role":"a","content":"b"})";
  std::string input = start + R"(,"token_ids":[2]}],"prompt_token_ids":[1]})" + "\n\n";
  std::string output;
  ASSERT_EQ(parser_->filter_events(input, output).state, State::kOpen);
  EXPECT_EQ(output, start + "}]}\n\n");
  EXPECT_EQ(start_next_attempt().token_ids.size(), 1);
}

TEST_F(StreamParserTest, KeepsRequestedTokenIdsWithoutRepeatingThem) {
  start_resumable_stream(1, /*keeps_token_ids=*/true);
  const std::string first = format_event(R"("text":"a","token_ids":[2],"prompt_token_ids":[1])");
  std::string input = first;
  std::string output;
  ASSERT_EQ(parser_->filter_events(input, output).state, State::kOpen);
  const GenerationReport report = start_next_attempt().expected_report;
  parser_->record_report(format_report(report));
  const std::string without_text = format_event(R"("text":"","token_ids":[4])");
  input = format_event(R"("text":"b","token_ids":[3],"prompt_token_ids":[1,2])") + without_text;
  ASSERT_EQ(parser_->filter_events(input, output).state, State::kOpen);
  EXPECT_EQ(output, first + format_event(R"("text":"b","token_ids":[3])") + without_text);
}

/// A stream whose client has "ab" from the tokens 2 and 3, and whose second attempt has started.
class ResumedStreamParser : public StreamParserTest {
 protected:
  void SetUp() override {
    start_resumable_stream(1);
    ASSERT_EQ(filter_choice(R"("text":"ab","prompt_token_ids":[1],"token_ids":[2,3])"),
              State::kOpen);
    report_ = start_next_attempt().expected_report;
    output_.clear();
  }

  State filter_choice(std::string_view choice_fields) {
    std::string input = format_event(choice_fields);
    return parser_->filter_events(input, output_).state;
  }

  GenerationReport report_;
  std::string output_;
};

TEST_F(ResumedStreamParser, DoesNotFinishWithoutTheReport) {
  EXPECT_EQ(filter_choice(R"("text":"c","prompt_token_ids":[1,2,3],"finish_reason":"stop")"),
            State::kEngineFailed);
  EXPECT_EQ(output_, "");
}

TEST_F(ResumedStreamParser, RejectsAnotherResumePoint) {
  --report_.resumed_token_count;
  EXPECT_EQ(parser_->record_report(format_report(report_)).state, State::kEngineFailed);
}

TEST_F(ResumedStreamParser, RejectsAnotherPrompt) {
  report_.prompt_digest = "other";
  parser_->record_report(format_report(report_));
  EXPECT_EQ(filter_choice(R"("text":"c","token_ids":[9])"), State::kEngineFailed);
  EXPECT_EQ(output_, "");
}

/// The second engine ignores the resumed tokens, as one of an earlier release does.
class RepeatedTokens : public ResumedStreamParser {
 protected:
  State record_report(bool is_repeatable = true, std::size_t max_tokens = 10) {
    return parser_
        ->record_report(format_report({.prompt_token_count = 1,
                                       .max_tokens = max_tokens,
                                       .model_digest = "model",
                                       .is_repeatable = is_repeatable,
                                       .is_resumable = true}))
        .state;
  }
};

TEST_F(RepeatedTokens, ReachTheClientOnce) {
  record_report();
  ASSERT_EQ(filter_choice(R"("text":"a","prompt_token_ids":[1],"token_ids":[2])"), State::kOpen);
  EXPECT_TRUE(parser_->has_unrepeated_text());
  ASSERT_EQ(filter_choice(R"("text":"b","token_ids":[3])"), State::kOpen);
  ASSERT_EQ(filter_choice(R"("text":"c","token_ids":[4])"), State::kOpen);
  EXPECT_EQ(output_, format_event(R"("text":"c")"));
  const ResumePoint point = start_next_attempt();
  EXPECT_THAT(std::vector(point.token_ids.begin(), point.token_ids.end()), ElementsAre(2, 3, 4));
}

TEST_F(RepeatedTokens, MustEqualTheDeliveredOnes) {
  for (const char* choice :
       {R"("text":"x","token_ids":[3])", R"("text":"abc","token_ids":[2,3,4])", R"("text":"ab")",
        R"("text":"ab","token_ids":[2,3],"finish_reason":"stop")"}) {
    start_next_attempt();
    record_report();
    EXPECT_EQ(filter_choice(choice), State::kDiverged) << choice;
  }
  start_next_attempt();
  record_report();
  std::string input = "data: [DONE]\n\n";
  EXPECT_EQ(parser_->filter_events(input, output_).state, State::kDiverged);
  EXPECT_EQ(output_, "");
}

TEST_F(RepeatedTokens, NeedARepeatableEngineWithTheSameLimit) {
  EXPECT_EQ(record_report(/*is_repeatable=*/false), State::kEngineFailed);
  start_next_attempt();
  EXPECT_EQ(record_report(/*is_repeatable=*/true, /*max_tokens=*/9), State::kEngineFailed);
}

TEST_F(StreamParserTest, ResumedStreamKeepsItsCreationTimeAndCountsResumedTokensAsOutput) {
  start_resumable_stream(1);
  std::string input =
      R"(data: {"created":5,"choices":[{"text":"ab","prompt_token_ids":[1],"token_ids":[2,3]}]})"
      "\n\n";
  std::string output;
  ASSERT_EQ(parser_->filter_events(input, output).state, State::kOpen);
  const GenerationReport report = start_next_attempt().expected_report;
  parser_->record_report(format_report(report));
  input =
      R"(data: {"created":9,"choices":[{"text":"c","prompt_token_ids":[1,2,3],"token_ids":[4]}]})"
      "\n\n"
      R"(data: {"created":9,"choices":[],"usage":{"prompt_tokens":3,"completion_tokens":1}})"
      "\n\n";
  output.clear();
  ASSERT_EQ(parser_->filter_events(input, output).state, State::kOpen);
  EXPECT_EQ(output,
            R"(data: {"created":5,"choices":[{"text":"c"}]})"
            "\n\n"
            R"(data: {"created":5,"choices":[],"usage":{"prompt_tokens":1,"completion_tokens":3}})"
            "\n\n");
}

TEST_F(StreamParserTest, ResumesOnlyIfTheEngineConfirmsThatTokensAreItsWholeState) {
  start_stream(/*tracks_tokens=*/true);
  parser_->record_report(format_report(
      {.prompt_token_count = 1, .max_tokens = 10, .model_digest = "model", .is_repeatable = true}));
  std::string input = format_event(R"("text":"a","prompt_token_ids":[1],"token_ids":[2])");
  std::string output;
  ASSERT_EQ(parser_->filter_events(input, output).state, State::kOpen);
  EXPECT_FALSE(history_.can_continue());
}

TEST_F(StreamParserTest, CannotResumeWithoutTokenIdsOrAfterTheLastToken) {
  for (const char* choice : {R"("delta":{"content":"a"},"token_ids":null)",
                             R"("delta":{"content":"a"},"token_ids":[3],"finish_reason":"stop")"}) {
    start_resumable_stream(1);
    std::string input =
        R"(data: {"prompt_token_ids":[1],"choices":[{"delta":{"role":"a"},"token_ids":[2]}]})"
        "\n\n";
    std::string output;
    ASSERT_EQ(parser_->filter_events(input, output).state, State::kOpen);
    EXPECT_TRUE(history_.can_continue());
    ASSERT_EQ(parser_->filter_events(input += format_event(choice), output).state, State::kOpen);
    EXPECT_FALSE(history_.can_continue()) << choice;
  }
}

}  // namespace
}  // namespace kvhandoff::gateway
