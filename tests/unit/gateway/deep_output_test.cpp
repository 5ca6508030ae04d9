// Output may be nested deeper than a request.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "gateway/openai/json_members.h"
#include "gateway/openai/output_filter.h"
#include "http/request_fields.h"

namespace kvhandoff::gateway {
namespace {

std::string create_message(std::size_t depth, std::string_view further_members = "") {
  return fmt::format(
      R"({{"type":"message","content":[{{"input":{}{}}}],"stop_reason":"tool_use"{}}})",
      std::string(depth, '['), std::string(depth, ']'), further_members);
}

TEST(DeepOutput, IsRelayedBeyondTheDepthLimitOfRequests) {
  for (const std::size_t depth : {http::kMaxJsonDepth + 1, kMaxOutputDepth - 3}) {
    std::string body = create_message(depth, R"(,"kv_transfer_params":{})");
    EXPECT_EQ(filter_response(body, std::nullopt).state, OutputStatus::State::kComplete) << depth;
    EXPECT_EQ(body, create_message(depth));
  }
}

TEST(DeepOutput, IsRelayedInAStream) {
  const std::string nested = std::string(100, '[') + std::string(100, ']');
  const auto format_event = [&](std::string_view further_members) {
    return fmt::format("data: {{\"choices\":[{{\"text\":\"a\"}}],\"extra\":{}{}}}\n\n", nested,
                       further_members);
  };
  StreamHistory history;
  StreamParser parser(history, /*tracks_tokens=*/false);
  std::string input = format_event(R"(,"kv_transfer_params":{})");
  std::string output;
  EXPECT_EQ(parser.filter_events(input, output).state, OutputStatus::State::kOpen);
  EXPECT_EQ(output, format_event(""));
}

TEST(DeepOutput, CannotExhaustTheStack) {
  std::string body = create_message(1'000'000);
  EXPECT_EQ(filter_response(body, std::nullopt).state, OutputStatus::State::kEngineFailed);
}

}  // namespace
}  // namespace kvhandoff::gateway
