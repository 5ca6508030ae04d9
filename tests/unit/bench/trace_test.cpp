#include "tools/bench/trace.h"

#include <gmock/gmock.h>

#include "unit/test_support.h"

namespace kvhandoff::bench {
namespace {

const std::string kFirstLine =
    R"({"timestamp": 0, "input_length": 700, "output_length": 10, "hash_ids": [1, 2]})";
const std::string kSecondLine =
    R"({"timestamp": 50, "input_length": 600, "output_length": 4, "hash_ids": [1, 3], "timeout_ms": 900})";

void expect_trace_error(const std::string& text, const std::string& message) {
  EXPECT_THAT([&] { return parse_trace(text, {}); }, throws_invalid_argument(message));
}

TEST(TraceTest, ReadsFieldsAndDefaultsTheTimeout) {
  const Trace expected{{1, 0, 700, 10, {1, 2}, 30'500}, {2, 50, 600, 4, {1, 3}, 900}};
  EXPECT_EQ(parse_trace(kFirstLine + "\n" + kSecondLine, {}), expected);
}

TEST(TraceTest, LengthOfZeroCountsAsOne) {
  EXPECT_EQ(parse_trace(R"({"timestamp": 0, "input_length": 0, "output_length": 0})", {}),
            parse_trace(R"({"timestamp": 0, "input_length": 1, "output_length": 1})", {}));
}

TEST(TraceTest, AcceptsByteOrderMarkCrlfBlankLinesAndExtraFields) {
  std::string second_line = kSecondLine;
  second_line.insert(1, R"("user": {"name": "a"}, )");
  EXPECT_EQ(parse_trace("\xEF\xBB\xBF" + kFirstLine + "\r\n \r\n" + second_line + "\r\n\r\n", {}),
            parse_trace(kFirstLine + "\n\n" + kSecondLine, {}));
}

TEST(TraceTest, SortsByTimestampAndKeepsLineNumbers) {
  const Trace trace = parse_trace(kSecondLine + "\n" + kFirstLine, {});
  EXPECT_EQ(trace[0].line, 2);
  EXPECT_EQ(trace[1].timestamp_ms, 50);
}

TEST(TraceTest, ScalesThenLimits) {
  const Trace trace =
      parse_trace(kFirstLine + "\n" + kSecondLine + "\nnot read", {.max_request_count = 2,
                                                                   .time_scale = 0.1,
                                                                   .input_length_scale = 0.5,
                                                                   .output_length_scale = 0.01,
                                                                   .max_input_length = 320});
  EXPECT_EQ(trace[0].input_length, 320);
  EXPECT_EQ(trace[1].input_length, 300);
  EXPECT_EQ(trace[1].output_length, 1);
  EXPECT_DOUBLE_EQ(trace[1].timestamp_ms, 5);
}

TEST(TraceTest, ErrorsNameTheLineAndField) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"{\"timestamp\": 1,", "line 2: not valid"},
      {"[1]", "line 2 must be a JSON object"},
      {R"({"timestamp": 1, "output_length": 1})", "line 2: input_length is missing"},
      {R"({"timestamp": -1, "input_length": 1, "output_length": 1})", "line 2: timestamp must be"},
      {R"({"timestamp": 1, "input_length": "7", "output_length": 1})", "line 2: input_length must"},
      {R"({"timestamp": 1, "input_length": 1.5, "output_length": 1})", "an integer, got 1.5"},
      {R"({"timestamp": 1, "input_length": 1, "output_length": -1})", "line 2: output_length must"},
      {R"({"timestamp": 1, "input_length": 1048577, "output_length": 1})", "limit of 1048576"},
      {R"({"timestamp": 1, "input_length": 1, "output_length": 32769})", "limit of 32768"},
      {R"({"timestamp": 1, "input_length": 1, "output_length": 1, "hash_ids": ["a"]})", "hash_ids"},
  };
  for (const auto& [line, expected] : cases) {
    expect_trace_error(std::string(kFirstLine).append("\n").append(line), expected);
  }
  expect_trace_error("\n", "no requests");
}

TEST(TraceTest, EqualHashIdsGiveEqualTokensAndOtherBlocksDiffer) {
  const auto first = build_prompt({.line = 1, .input_length = 1024, .hash_ids = {7}});
  const auto second = build_prompt({.line = 2, .input_length = 1024, .hash_ids = {7}});
  ASSERT_EQ(first.size(), 1024);
  EXPECT_TRUE(std::equal(first.begin(), first.begin() + 512, second.begin()));
  EXPECT_FALSE(std::equal(first.begin() + 512, first.end(), second.begin() + 512));
  EXPECT_THAT(first, testing::Each(testing::Lt(model::kVocabularySize)));
}

}  // namespace
}  // namespace kvhandoff::bench
