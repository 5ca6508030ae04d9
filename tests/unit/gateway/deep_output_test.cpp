// Output may be nested deeper than a request.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "gateway/openai/output_filter.h"
#include "http/request_fields.h"

namespace kvhandoff::gateway {
namespace {

std::string create_message(std::size_t depth) {
  return fmt::format(
      R"({{"type":"message","content":[{{"input":{}{}}}],"stop_reason":"tool_use"}})",
      std::string(depth, '['), std::string(depth, ']'));
}

TEST(DeepOutput, IsRelayedBeyondTheDepthLimitOfRequests) {
  for (const std::size_t depth : {http::kMaxJsonDepth + 1, std::size_t{990}}) {
    std::string body = create_message(depth);
    EXPECT_EQ(filter_response(body, std::nullopt).state, OutputStatus::State::kComplete) << depth;
    EXPECT_EQ(body, create_message(depth));
  }
}

TEST(DeepOutput, CannotExhaustTheStack) {
  std::string body = create_message(1'000'000);
  EXPECT_EQ(filter_response(body, std::nullopt).state, OutputStatus::State::kEngineFailed);
}

}  // namespace
}  // namespace kvhandoff::gateway
