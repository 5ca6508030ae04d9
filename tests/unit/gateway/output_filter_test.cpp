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
                          {"resumed_token_count", report.resumed_token_count}});
}

StreamFilter create_tracking_filter(std::size_t prompt_token_count, bool keeps_token_ids = false) {
  StreamFilter filter(/*tracks_tokens=*/true, keeps_token_ids);
  filter.record_report(format_report({.prompt_token_count = prompt_token_count,
                                      .max_tokens = 10,
                                      .model_digest = "model",
                                      .is_resumable = true}));
  return filter;
}

TEST(JsonMembers, KeepsTheTextOfOtherMembers) {
  JsonMembers members(R"( { "a" : 1e2 , "b":"},\"",	"c":{"b":[0.10]},"\u0062":null } )");
  members.remove_member("b");
  members.set_member("d", true);
  EXPECT_EQ(members.serialize(), R"({ "a" : 1e2 ,	"c":{"b":[0.10]},"d":true})");
  EXPECT_EQ(JsonMembers("{ }").serialize(), "{}");
}

TEST(StreamFilter, PassesOnlyWholeEventsWhereverTheInputIsSplit) {
  const std::string events =
      format_event(R"("text":"a","logprobs":-0.10)") + ": keep-alive\n\n" + "data: [DONE]\n\n";
  StreamFilter filter(/*tracks_tokens=*/false);
  std::string input;
  std::string output;
  State state = State::kOpen;
  for (const char character : ": keep-alive\n\n" + events) {
    state = filter.filter_events(input += character, output).state;
    ASSERT_TRUE(output.empty() || output.ends_with("\n\n"));
  }
  EXPECT_EQ(output, events);
  EXPECT_EQ(state, State::kComplete);
}

TEST(StreamFilter, WithholdsAnErrorAndTheDoneEventAfterIt) {
  for (const auto& [data, expected_state] :
       {std::pair(R"({"error":{"code":500,"message":"dead"}})", State::kEngineFailed),
        std::pair(R"({"error":{"code":400}})", State::kRejected),
        std::pair("not JSON", State::kEngineFailed)}) {
    std::string input = fmt::format("data: {}\n\ndata: [DONE]\n\n", data);
    std::string output;
    EXPECT_EQ(StreamFilter(false).filter_events(input, output).state, expected_state);
    EXPECT_EQ(output, "");
  }
}

TEST(StreamFilter, PassesNoDataThatItHasNotInspected) {
  std::string input = format_event(R"("text":"a")") + ": comment\ndata: [DONE]\n\n";
  std::string output;
  EXPECT_EQ(StreamFilter(false).filter_events(input, output).state, State::kEngineFailed);
  EXPECT_EQ(output, format_event(R"("text":"a")"));
}

TEST(StreamFilter, ResumesAfterAllTokens) {
  StreamFilter filter = create_tracking_filter(2);
  std::string input = format_event(R"("text":"a","prompt_token_ids":[1,2],"token_ids":[3])") +
                      format_event(R"("text":"","token_ids":[4])") +
                      format_event(R"("text":"é","token_ids":[5])") +
                      format_event(R"("text":"","token_ids":[6])");
  std::string output;
  ASSERT_EQ(filter.filter_events(input, output).state, State::kOpen);
  EXPECT_TRUE(filter.can_continue());
  const ResumePoint point = filter.start_next_attempt().value_or(ResumePoint());
  EXPECT_THAT(std::vector(point.token_ids.begin(), point.token_ids.end()),
              ElementsAre(1, 2, 3, 4, 5, 6));
  EXPECT_EQ(point.expected_report.resumed_token_count, 4);
  EXPECT_EQ(point.expected_report.max_tokens, 6);
}

TEST(StreamFilter, RemovesTokenIdsWhereverTheyAreButNoTextThatResemblesThem) {
  StreamFilter filter = create_tracking_filter(1);
  const std::string text = R"("text":",\"token_ids\":[1]")";
  std::string input = format_event(text + R"(,"prompt_token_ids":[1],"token_ids":[2])") +
                      format_event(text + R"(,"token_ids":[3,4])") +
                      format_event(text + R"(, "token_ids": [5])") +
                      format_event(R"("token_ids":[6],)" + text);
  std::string output;
  ASSERT_EQ(filter.filter_events(input, output).state, State::kOpen);
  EXPECT_EQ(output, fmt::format("{0}{0}{0}{0}", format_event(text)));
}

TEST(StreamFilter, PassesEventIdsAndTracksAFirstChunkWithRoleAndText) {
  StreamFilter filter = create_tracking_filter(1);
  const std::string start =
      "id: 0\n"
      R"(data: {"choices":[{"delta":{"role":"a","content":"b"})";
  std::string input = start + R"(,"token_ids":[2]}],"prompt_token_ids":[1]})" + "\n\n";
  std::string output;
  ASSERT_EQ(filter.filter_events(input, output).state, State::kOpen);
  EXPECT_EQ(output, start + "}]}\n\n");
  EXPECT_EQ(filter.start_next_attempt().value_or(ResumePoint()).token_ids.size(), 2);
}

TEST(StreamFilter, KeepsRequestedTokenIdsWithoutRepeatingThem) {
  StreamFilter filter = create_tracking_filter(1, /*keeps_token_ids=*/true);
  const std::string first = format_event(R"("text":"a","token_ids":[2],"prompt_token_ids":[1])");
  std::string input = first;
  std::string output;
  ASSERT_EQ(filter.filter_events(input, output).state, State::kOpen);
  filter.record_report(
      format_report(filter.start_next_attempt().value_or(ResumePoint()).expected_report));
  const std::string without_text = format_event(R"("text":"","token_ids":[4])");
  input = format_event(R"("text":"b","token_ids":[3],"prompt_token_ids":[1,2])") + without_text;
  ASSERT_EQ(filter.filter_events(input, output).state, State::kOpen);
  EXPECT_EQ(output, first + format_event(R"("text":"b","token_ids":[3])") + without_text);
}

/// A filter whose client has "ab" from the tokens 2 and 3, and whose second attempt has started.
class ResumedStreamFilter : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(filter_choice(R"("text":"ab","prompt_token_ids":[1],"token_ids":[2,3])"),
              State::kOpen);
    start_next_attempt();
    output_.clear();
  }

  void start_next_attempt() {
    report_ = filter_.start_next_attempt().value_or(ResumePoint()).expected_report;
  }

  State filter_choice(std::string_view choice_fields) {
    std::string input = format_event(choice_fields);
    return filter_.filter_events(input, output_).state;
  }

  StreamFilter filter_ = create_tracking_filter(1);
  GenerationReport report_;
  std::string output_;
};

TEST_F(ResumedStreamFilter, DoesNotFinishWithoutTheReport) {
  EXPECT_EQ(filter_choice(R"("text":"c","prompt_token_ids":[1,2,3],"finish_reason":"stop")"),
            State::kEngineFailed);
  EXPECT_EQ(output_, "");
}

TEST_F(ResumedStreamFilter, RejectsAnotherResumePoint) {
  --report_.resumed_token_count;
  EXPECT_EQ(filter_.record_report(format_report(report_)).state, State::kEngineFailed);
}

TEST_F(ResumedStreamFilter, RejectsAnotherPrompt) {
  filter_.record_report(format_report(report_));
  EXPECT_EQ(filter_choice(R"("text":"c","prompt_token_ids":[1,2],"token_ids":[9])"),
            State::kEngineFailed);
  EXPECT_EQ(output_, "");
}

TEST(StreamFilter, ResumedStreamKeepsItsCreationTimeAndCountsResumedTokensAsOutput) {
  StreamFilter filter = create_tracking_filter(1);
  std::string input =
      R"(data: {"created":5,"choices":[{"text":"ab","prompt_token_ids":[1],"token_ids":[2,3]}]})"
      "\n\n";
  std::string output;
  ASSERT_EQ(filter.filter_events(input, output).state, State::kOpen);
  filter.record_report(
      format_report(filter.start_next_attempt().value_or(ResumePoint()).expected_report));
  input =
      R"(data: {"created":9,"choices":[{"text":"c","prompt_token_ids":[1,2,3],"token_ids":[4]}]})"
      "\n\n"
      R"(data: {"created":9,"choices":[],"usage":{"prompt_tokens":3,"completion_tokens":1}})"
      "\n\n";
  output.clear();
  ASSERT_EQ(filter.filter_events(input, output).state, State::kOpen);
  EXPECT_EQ(output,
            R"(data: {"created":5,"choices":[{"text":"c"}]})"
            "\n\n"
            R"(data: {"created":5,"choices":[],"usage":{"prompt_tokens":1,"completion_tokens":3}})"
            "\n\n");
}

TEST(StreamFilter, ResumesOnlyIfTheEngineConfirmsThatTokensAreItsWholeState) {
  StreamFilter filter(/*tracks_tokens=*/true);
  filter.record_report(format_report(
      {.prompt_token_count = 1, .max_tokens = 10, .model_digest = "model", .is_repeatable = true}));
  std::string input = format_event(R"("text":"a","prompt_token_ids":[1],"token_ids":[2])");
  std::string output;
  ASSERT_EQ(filter.filter_events(input, output).state, State::kOpen);
  EXPECT_FALSE(filter.can_continue());
}

TEST(StreamFilter, CannotResumeWithoutTokenIdsOrAfterTheLastToken) {
  for (const char* choice : {R"("delta":{"content":"a"},"token_ids":null)",
                             R"("delta":{"content":"a"},"token_ids":[3],"finish_reason":"stop")"}) {
    StreamFilter filter = create_tracking_filter(1);
    std::string input =
        R"(data: {"prompt_token_ids":[1],"choices":[{"delta":{"role":"a"},"token_ids":[2]}]})"
        "\n\n";
    std::string output;
    ASSERT_EQ(filter.filter_events(input, output).state, State::kOpen);
    EXPECT_TRUE(filter.can_continue());
    ASSERT_EQ(filter.filter_events(input += format_event(choice), output).state, State::kOpen);
    EXPECT_FALSE(filter.can_continue()) << choice;
  }
}

}  // namespace
}  // namespace kvhandoff::gateway
