// Generated conversations, traces with sessions, and the text of their turns.
#include <gmock/gmock.h>

#include <boost/json/parse.hpp>
#include <map>
#include <set>

#include "backends/fake/completion_request.h"
#include "backends/fake/tokenizer.h"
#include "os/files.h"
#include "tools/bench/chat_prompts.h"
#include "tools/bench/new_tokens.h"
#include "tools/bench/scenario.h"
#include "tools/bench/statistics.h"

namespace kvhandoff::bench {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr model::ModelOptions kModel{.kv_bytes_per_token = 4, .block_bytes = 1024};

Scenario build_conversations(const std::string& traffic, const std::string& conversations) {
  return build_scenario(parse_json(R"({"kv_bytes_per_token": 4, "traffic": {)" + traffic +
                                   R"(, "conversations": {)" + conversations + "}}}"),
                        {});
}

std::vector<model::Token> tokenize_turn(const ChatPrompts& prompts, std::size_t index) {
  std::string body = R"({"messages":[)";
  prompts.append_messages(index, body);
  return model::parse_completion_request(body + "]}").prompts.at(0);
}

template <typename Member>
std::vector<double> list_values(const Trace& trace, Member member) {
  std::vector<double> values;
  for (const TraceRequest& request : trace) values.push_back(request.*member);
  return values;
}

TEST(ConversationsTest, EachPromptExtendsThePreviousOneWithItsAnswer) {
  const Trace trace = build_conversations(R"("requests_per_second": 2, "duration_ms": 20000)",
                                          R"("mean_think_ms": 500, "preload_ms": 1000)")
                          .trace;
  const ChatPrompts prompts(trace, kModel);
  const std::vector<std::uint32_t> new_lengths = count_new_tokens(trace);
  std::size_t follow_up_count = 0;
  for (std::size_t index = 0; index < trace.size(); ++index) {
    if (!trace[index].turn) continue;
    const std::vector<model::Token> prompt = tokenize_turn(prompts, index);
    ASSERT_EQ(prompt.size(), trace[index].input_length);
    ASSERT_EQ(prompts.find_reference(index)->get_token(0),
              model::compute_reference(kModel, prompt).get_token(0));
    const std::optional<std::size_t> previous_index = trace[index].find_previous_index();
    if (!previous_index) continue;
    ++follow_up_count;
    std::vector<model::Token> history = tokenize_turn(prompts, *previous_index);
    const std::string answer = model::generate_text(model::compute_reference(kModel, history), 0,
                                                    trace[*previous_index].output_length);
    model::append_role_token("assistant", history);
    model::append_text_tokens(answer, history);
    ASSERT_TRUE(std::ranges::equal(history, std::span(prompt).first(history.size())));
    ASSERT_EQ(new_lengths[index], prompt.size() - history.size() + 1);
  }
  EXPECT_GT(follow_up_count, 100);
}

TEST(ConversationsTest, ConversationsShareOnlyTheirSystemPrompts) {
  const Trace trace = build_conversations(R"("requests_per_second": 50, "mean_input_length": 50)",
                                          R"("mean_turn_count": 1, "max_turn_count": 1)")
                          .trace;
  const ChatPrompts prompts(trace, kModel);
  const std::vector<std::uint32_t> new_lengths = count_new_tokens(trace);
  std::map<std::vector<model::Token>, int> system_prompt_counts;
  std::set<std::vector<model::Token>> distinct_prompts;
  for (std::size_t index = 0; index < trace.size(); ++index) {
    const std::vector<model::Token> prompt = tokenize_turn(prompts, index);
    const ChatMessages& messages = *trace[index].find_messages();
    const bool is_first =
        ++system_prompt_counts[{prompt.begin(), prompt.begin() + messages.system_length}] == 1;
    EXPECT_EQ(new_lengths[index], is_first ? prompt.size() : messages.user_length);
    distinct_prompts.insert(prompt);
  }
  EXPECT_EQ(distinct_prompts.size(), trace.size());
  EXPECT_EQ(system_prompt_counts.size(), 16);
  std::set<int> use_counts;
  for (const auto& entry : system_prompt_counts) use_counts.insert(entry.second);
  EXPECT_GT(*use_counts.rbegin(), 5 * *use_counts.begin());
}

TEST(ConversationsTest, PreloadStartsTheTrafficAtItsSteadyRate) {
  const auto build_traffic = [] {
    return build_conversations(
        R"("requests_per_second": 100, "duration_ms": 60000, "mean_input_length": 300)",
        R"("preload_ms": 5000, "mean_turn_count": 10)");
  };
  const Scenario scenario = build_traffic();
  EXPECT_EQ(scenario.trace, build_traffic().trace);
  EXPECT_EQ(scenario.warmup_ms, 5000);
  EXPECT_EQ(scenario.traffic_end_ms, 65'000);
  std::map<int, double> turn_counts;
  std::map<int, double> preloaded_lengths;
  for (const TraceRequest& request : scenario.trace) {
    if (request.timestamp_ms >= 5000) {
      ++turn_counts[static_cast<int>(request.timestamp_ms - 5000) / 10'000];
    } else {
      ASSERT_FALSE(request.is_follow_up());
      preloaded_lengths[static_cast<int>(request.timestamp_ms) / 1000] += request.input_length;
    }
  }
  ASSERT_EQ(turn_counts.size(), 6);
  for (const auto& [interval, count] : turn_counts) EXPECT_NEAR(count, 10'000, 600) << interval;
  EXPECT_NEAR(preloaded_lengths.at(1) / preloaded_lengths.at(3), 1, 0.02);
}

TEST(ConversationsTest, PreloadNeedsNoMoreDevicesThanItsMeanLoad) {
  const Scenario scenario = build_scenario(
      parse_json(os::read_file(KVHANDOFF_SCENARIO_DIRECTORY "/agents_pod_loss.json")), {});
  std::vector<std::pair<double, double>> prefills;
  for (const TraceRequest& request : scenario.trace) {
    if (request.timestamp_ms >= 75'000 || !request.turn) continue;
    prefills.emplace_back(request.timestamp_ms, request.timestamp_ms + request.input_length * 0.11);
    ASSERT_LT(prefills.back().second, scenario.warmup_ms);
  }
  EXPECT_LT(compute_peak_overlap(prefills), 0.9 * 128);
}

TEST(ConversationsTest, NoPromptExceedsTheLimit) {
  const Trace trace = build_conversations(R"("requests_per_second": 20)",
                                          R"("max_prompt_length": 3000, "preload_ms": 1000)")
                          .trace;
  EXPECT_EQ(std::ranges::max(list_values(trace, &TraceRequest::input_length)), 3000);
}

TEST(ConversationsTest, BadOptionsAreNamed) {
  EXPECT_THAT([] { build_conversations(R"("cancel_fraction": 0.1)", ""); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("traffic.cancel_fraction")));
  EXPECT_THAT([] { build_conversations(R"("seed": 1)", R"("think_ms": 5)"); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("traffic.conversations.think_ms")));
  EXPECT_THAT([] { build_conversations(R"("requests_per_second": 1e5)", R"("preload_ms": 5)"); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("lower requests_per_second")));
}

TEST(SessionTraceTest, LaterLinesAreNewMessagesThatFollowTheAnswer) {
  const Trace trace = parse_trace(R"(
{"session_id": "a", "timestamp": 100, "input_length": 600, "output_length": 4, "hash_ids": [1, 2]}
{"session_id": 7, "timestamp": 200, "input_length": 700, "output_length": 2, "hash_ids": [1, 3]}
{"session_id": "a", "delay": 1000, "input_length": 30, "output_length": 6, "hash_ids": [4]}
{"session_id": "7", "timestamp": 9000, "delay": 10, "input_length": 5, "output_length": 1})",
                                  {.time_scale = 0.5});
  EXPECT_THAT(list_values(trace, &TraceRequest::timestamp_ms), ElementsAre(50, 100, 750, 4500));
  EXPECT_THAT(list_values(trace, &TraceRequest::input_length), ElementsAre(600, 700, 635, 708));
  EXPECT_THAT(count_new_tokens(trace), ElementsAre(600, 188, 31, 6));
  EXPECT_EQ(trace[2].turn, (Turn{1, 2, 0, 500, 0, ChatMessages{30}}));
  EXPECT_EQ(trace[3].turn, (Turn{2, 2, 1, 5, 4500, ChatMessages{5}}));
  const ChatPrompts prompts(trace, kModel);
  const std::vector<model::Token> first = tokenize_turn(prompts, 0);
  EXPECT_EQ(std::ranges::mismatch(first, tokenize_turn(prompts, 1)).in1 - first.begin(), 513);
}

TEST(SessionTraceTest, LinesThatRepeatTheHistoryAreWholePrompts) {
  const Trace trace = parse_trace(R"(
{"session_id": "a", "timestamp": 0, "input_length": 512, "output_length": 2, "hash_ids": [1]}
{"session_id": "a", "delay": 5, "input_length": 900, "output_length": 2, "hash_ids": [1, 2]})",
                                  {});
  EXPECT_EQ(trace[1].turn, (Turn{1, 2, 0, 5}));
  EXPECT_EQ(trace[1].input_length, 900);
  EXPECT_THAT(count_new_tokens(trace), ElementsAre(512, 388));
}

TEST(SessionTraceTest, SessionsWithOnlyTimestampsStayAnOpenLoop) {
  const Trace trace = parse_trace(R"(
{"session_id": "a", "timestamp": 20, "input_length": 9, "output_length": 2}
{"session_id": "a", "timestamp": 10, "input_length": 5, "output_length": 2})",
                                  {});
  EXPECT_THAT(list_values(trace, &TraceRequest::input_length), ElementsAre(5, 9));
  EXPECT_EQ(trace[1].turn, (Turn{1, 2, 0}));
}

TEST(SessionTraceTest, ErrorsNameTheLine) {
  const auto expect_error = [](const std::string& text, const char* message) {
    EXPECT_THAT([&] { return parse_trace(text, {}); },
                ThrowsMessage<std::invalid_argument>(HasSubstr(message)));
  };
  const std::string lengths = R"("input_length": 100000, "output_length": 1})";
  expect_error(R"({"session_id": "a", "delay": 5, )" + lengths,
               R"(line 1: timestamp is missing in the first line of session "a")");
  expect_error(R"({"delay": 5, )" + lengths, "line 1: timestamp is missing");
  std::string text = R"({"session_id": "a", "timestamp": 0, )" + lengths;
  expect_error(text + "\n" + R"({"session_id": "a", "delay": -1, )" + lengths, "line 2: delay");
  for (int count = 0; count < 10; ++count) text += "\n{\"session_id\": \"a\", " + lengths;
  expect_error(text, "line 11: with the earlier turns of its session");
}

}  // namespace
}  // namespace kvhandoff::bench
