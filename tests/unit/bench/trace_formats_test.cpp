#include <gmock/gmock.h>

#include "tools/bench/trace.h"
#include "unit/test_support.h"

namespace kvhandoff::bench {
namespace {

using testing::DoubleNear;
using testing::ElementsAre;

const std::string kAzureHeader = "TIMESTAMP,ContextTokens,GeneratedTokens\n";
const std::string kBurstGptHeader =
    "Timestamp,Model,Request tokens,Response tokens,Total tokens,Log Type\n";

auto is_request(double timestamp_ms, std::uint32_t input_length, std::uint32_t output_length) {
  return testing::AllOf(testing::Field(&TraceRequest::timestamp_ms, DoubleNear(timestamp_ms, 1e-3)),
                        testing::Field(&TraceRequest::input_length, input_length),
                        testing::Field(&TraceRequest::output_length, output_length));
}

TEST(TraceFormatsTest, ReadsAzureTimesWithAndWithoutFractionsAndZones) {
  EXPECT_THAT(
      parse_trace(kAzureHeader + "2023-12-31 23:59:59.7500000,300,40\n"
                                 "2024-01-01 00:00:00+00:00,20,0\n"
                                 "2024-01-01 02:00:01.000500+02:00,7,8\n",
                  {}),
      ElementsAre(is_request(0, 300, 40), is_request(250, 20, 1), is_request(1250.5, 7, 8)));
  EXPECT_THAT(parse_trace("TIMESTAMP,NumImages,ContextTokens,GeneratedTokens\n"
                          "2024-10-20T08:00:02.125Z,3,900,12\n2024-10-20T08:00:00.000Z,0,50,6",
                          {}),
              ElementsAre(is_request(0, 50, 6), is_request(2125, 900, 12)));
}

TEST(TraceFormatsTest, ReadsBurstGptWithFailedRequestsAndSessionColumns) {
  EXPECT_THAT(parse_trace(kBurstGptHeader + "7,ChatGPT,210,33,243,API log\n9,GPT-4,0,0,0,API log\n",
                          {.time_scale = 0.5}),
              ElementsAre(is_request(0, 210, 33), is_request(1000, 1, 1)));
  EXPECT_THAT(parse_trace("Timestamp,Session ID,Elapsed time,Model,Request tokens,Response tokens\n"
                          "20000000.0,,4,GPT-4,80,9\n20000003.0,a-b,2,GPT-4,70,5\n",
                          {}),
              ElementsAre(is_request(0, 80, 9), is_request(3000, 70, 5)));
}

TEST(TraceFormatsTest, ReadsQuotedLineBreaksAndQuotesInsideCells) {
  const Trace trace = parse_trace(
      kBurstGptHeader + "0,\"a\"\",\nb\",1,2,3,c\n1,a,4,5,9,3\" log\n2,a,6,7,13,5\" log\n", {});
  ASSERT_THAT(trace,
              ElementsAre(is_request(0, 1, 2), is_request(1000, 4, 5), is_request(2000, 6, 7)));
  EXPECT_EQ(trace[1].line, 4);
}

TEST(TraceFormatsTest, ReadsCsvAsSpreadsheetsSaveIt) {
  EXPECT_THAT(
      parse_trace("\xEF\xBB\xBFMy trace;;\r\n\r\n\"response tokens\"; timestamp;Request Tokens\r\n"
                  "3;1;\"10\"\r\n;;\r\n4.0;2.5;2.0E+01\r\n",
                  {}),
      ElementsAre(is_request(0, 10, 3), is_request(1500, 20, 4)));
}

TEST(TraceFormatsTest, ReadsBailianInSecondsWithBlocksOf16Tokens) {
  const Trace trace = parse_trace(
      R"({"chat_id":0,"parent_chat_id":-1,"timestamp":0.5,"input_length":40,"output_length":3,"hash_ids":[1,2,3]})"
      "\n"
      R"({"chat_id":1,"parent_chat_id":0,"timestamp":2.25,"input_length":48,"output_length":0,"hash_ids":[1,2,4]})",
      {});
  ASSERT_THAT(trace, ElementsAre(is_request(500, 40, 3), is_request(2250, 48, 1)));
  const auto first = build_prompt(trace[0]);
  const auto second = build_prompt(trace[1]);
  EXPECT_EQ(std::ranges::mismatch(first, second).in1 - first.begin(), 32);
}

TEST(TraceFormatsTest, AmbiguousUnitRequiresTheOption) {
  const std::string line =
      R"({"timestamp":1.5,"input_length":40,"output_length":3,"hash_ids":[1,2,3]})";
  EXPECT_THAT([&] { return parse_trace(line, {}); }, throws_invalid_argument("--timestamp-unit"));
  const Trace trace = parse_trace(line, {.timestamp_unit_ms = 1000});
  ASSERT_THAT(trace, ElementsAre(is_request(1500, 40, 3)));
  EXPECT_EQ(trace[0].hash_block_tokens, 16);
}

TEST(TraceFormatsTest, ErrorsNameTheCause) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"time,input,output\n1,2,3\n", "the format is unknown"},
      {"\x1F\x8B\x08", "gunzip"},
      {"version https://git-lfs.github.com/spec/v1\n", "Git LFS"},
      {"[{}]", "JSON array"},
      {kAzureHeader, "no requests"},
      {kAzureHeader + "2024-01-02 10:00:00,1,\"1\n", "line 2: a quoted cell does not end"},
      {kAzureHeader + "01/02/2024 10:00:00,1,1\n", "line 2: TIMESTAMP must be a time such as"},
      {kAzureHeader + "01-02-24 10:00:00,1,1\n", "line 2: TIMESTAMP must be"},
      {kAzureHeader + "2024-01-02 10:00:00,1.000,1\n", "line 2: ContextTokens must be a whole"},
      {kAzureHeader + "2024-01-02 10:00:00,1,200,1\n", "line 2 has 4 columns"},
      {kAzureHeader + "2024-01-02 10:00:00,2000000,1\n", "--max-input-length"},
      {kBurstGptHeader + "0,a,1,1,2,b\n5000000,a,1,1,2,b\n",
       "line 3: the request is due after 58 days"},
      {R"({"parent_chat_id":-1,"timestamp":0,"input_length":1,"output_length":1})"
       "\n"
       R"({"timestamp":0,"input_length":1,"output_length":1})",
       "line 2: parent_chat_id"},
  };
  for (const auto& entry : cases) {
    EXPECT_THAT([&] { return parse_trace(entry.first, {}); },
                throws_invalid_argument(entry.second));
  }
}

}  // namespace
}  // namespace kvhandoff::bench
