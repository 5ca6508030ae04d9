#include "backends/vllm/output_filter.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "backends/vllm/json_members.h"

namespace kvhandoff::vllm {
namespace {

using State = OutputStatus::State;
using testing::ElementsAre;

std::string format_event(std::string_view choice_fields) {
  return fmt::format("data: {{\"choices\":[{{{}}}]}}\n\n", choice_fields);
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

TEST(StreamFilter, ResumesBeforeTheTokensOfAnIncompleteCharacter) {
  StreamFilter filter(/*tracks_tokens=*/true);
  std::string input = format_event(R"("text":"a","prompt_token_ids":[1,2],"token_ids":[3])") +
                      format_event(R"("text":"","token_ids":[4])") +
                      format_event(R"("text":"é","token_ids":[5])") +
                      format_event(R"("text":"","token_ids":[6])");
  std::string output;
  ASSERT_EQ(filter.filter_events(input, output).state, State::kOpen);
  EXPECT_TRUE(filter.can_continue());
  EXPECT_THAT(filter.get_token_ids(), ElementsAre(1, 2, 3, 4, 5));
  EXPECT_EQ(filter.get_generated_count(), 3);
}

TEST(StreamFilter, CannotResumeReasoningOrAFinishedChoice) {
  for (const char* choice : {R"("delta":{"reasoning":"a"},"token_ids":[3])",
                             R"("delta":{"content":"a"},"token_ids":null)",
                             R"("delta":{"content":"a"},"token_ids":[3],"finish_reason":"stop")"}) {
    StreamFilter filter(/*tracks_tokens=*/true);
    std::string input = R"(data: {"prompt_token_ids":[1],"choices":[{"delta":{"role":"a"}}]})"
                        "\n\n";
    std::string output;
    ASSERT_EQ(filter.filter_events(input, output).state, State::kOpen);
    EXPECT_TRUE(filter.can_continue());
    ASSERT_EQ(filter.filter_events(input += format_event(choice), output).state, State::kOpen);
    EXPECT_FALSE(filter.can_continue()) << choice;
  }
}

}  // namespace
}  // namespace kvhandoff::vllm
