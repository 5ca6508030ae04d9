#include <fmt/format.h>
#include <gmock/gmock.h>

#include "backends/fake/tokenizer.h"
#include "tools/bench/output_check.h"
#include "tools/bench/response_parser.h"

namespace kvhandoff::bench {
namespace {

const model::ModelOptions kModel{.kv_bytes_per_token = 64, .block_bytes = 1024};
const TraceRequest kRequest{.line = 1, .input_length = 40, .output_length = 3};
const std::string kHeader =
    "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\nX-KV-Path: transfer\r\nX-KV-Pod: "
    "pod/3\r\n\r\n";

std::string format_chunk(std::string_view data) {
  return fmt::format("{:x}\r\n{}\r\n", data.size(), data);
}

const std::string kEnd = format_chunk("data: [DONE]\n\n") + format_chunk("");

/// An event with the reference's tokens [begin_index, end_index).
std::string format_event(std::uint32_t begin_index, std::uint32_t end_index) {
  const auto decoder = model::compute_reference(kModel, build_prompt(kRequest));
  return format_chunk(fmt::format("id: {}-1f\ndata: {{\"choices\":[{{\"text\":\"{}\"}}]}}\n\n",
                                  end_index - 1,
                                  model::generate_text(decoder, begin_index, end_index)));
}

/// Delivers one byte at a time, and each part 50 ms after the one before.
Response parse_response(const std::vector<std::string>& parts) {
  Response response;
  ResponseParser parser(response, [](double /*now_ms*/, double /*gap_ms*/) {});
  double now_ms = 0;
  for (const std::string& part : parts) {
    now_ms += 50;
    for (const char byte : part) {
      if (parser.consume_bytes({&byte, 1}, now_ms)) break;
    }
  }
  parser.summarize_tokens();
  return response;
}

TEST(ResponseTest, AWholeStreamIsCorrect) {
  const Response response = parse_response({kHeader, format_event(0, 1), format_event(1, 3), kEnd});
  EXPECT_EQ(response.outcome, Outcome::kCompleted);
  EXPECT_EQ(response.pod, "pod/3");
  EXPECT_EQ(response.first_token_ms, 100);
  EXPECT_EQ(response.max_token_gap_ms, 50);
  EXPECT_EQ(response.token_count, 3);
  EXPECT_EQ(response.sequence_error_count, 0);
  EXPECT_FALSE(is_wrong_output(kModel, kRequest, response));
}

TEST(ResponseTest, AnotherPromptsTextIsWrong) {
  TraceRequest other_request = kRequest;
  other_request.line = 2;
  EXPECT_TRUE(
      is_wrong_output(kModel, other_request, parse_response({kHeader, format_event(0, 3), kEnd})));
}

TEST(ResponseTest, GapsAndDuplicatesAreSequenceErrorsAndWrong) {
  for (const std::string& second_event : {format_event(2, 3), format_event(0, 1)}) {
    const Response response = parse_response({kHeader, format_event(0, 1), second_event});
    EXPECT_EQ(response.sequence_error_count, 1);
    EXPECT_TRUE(is_wrong_output(kModel, kRequest, response));
  }
}

TEST(ResponseTest, APrefixIsWrongOnlyIfTheStreamClaimsToBeComplete) {
  EXPECT_FALSE(is_wrong_output(kModel, kRequest, parse_response({kHeader, format_event(0, 2)})));
  EXPECT_TRUE(
      is_wrong_output(kModel, kRequest, parse_response({kHeader, format_event(0, 2), kEnd})));
}

TEST(ResponseTest, AnErrorEventFailsTheStream) {
  const Response response =
      parse_response({kHeader, format_event(0, 1),
                      format_chunk("data: {\"error\":{\"message\":\"worker lost\"}}\n\n"), kEnd});
  EXPECT_EQ(response.outcome, Outcome::kFailed);
  EXPECT_EQ(response.error, "worker lost");
}

TEST(ResponseTest, ARefusalKeepsItsMessageAndRetryAfter) {
  const std::string body = R"({"error":{"message":"overloaded"}})";
  const Response response = parse_response({fmt::format(
      "HTTP/1.1 429 Too Many Requests\r\nRetry-After: 2\r\nContent-Length: {}\r\n\r\n{}",
      body.size(), body)});
  EXPECT_EQ(response.outcome, Outcome::kRefused);
  EXPECT_EQ(response.retry_after_s, 2);
  EXPECT_EQ(response.error, "overloaded");
}

TEST(ResponseTest, OtherBytesThanHttpFail) {
  const Response response = parse_response({"SSH-2.0-server\r\n\r\n"});
  EXPECT_EQ(response.outcome, Outcome::kFailed);
  EXPECT_THAT(response.error.c_str(), testing::HasSubstr("malformed HTTP"));
}

}  // namespace
}  // namespace kvhandoff::bench
