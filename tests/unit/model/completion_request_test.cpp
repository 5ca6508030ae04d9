#include "backends/fake/completion_request.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "http/message.h"

namespace kvhandoff::model {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::string format_prompt_of_length(std::size_t token_count) {
  return fmt::format(R"({{"prompt":[{}]}})", fmt::join(std::vector<int>(token_count, 1), ","));
}

TEST(CompletionRequest, TreatsNullsAsAbsentAndIgnoresUnknownFields) {
  const CompletionRequest request = parse_completion_request(
      R"({"model":null,"prompt":[0,127999],"max_tokens":null,"stream":null,"n":null,"echo":false,
          "stream_options":null,"logprobs":null,"temperature":0.7,"ignore_eos":true})");
  EXPECT_EQ(request.kind, CompletionKind::kText);
  EXPECT_THAT(request.prompts.at(0), ElementsAre(0, 127999));
  EXPECT_EQ(request.max_tokens, kDefaultMaxTokens);
  EXPECT_FALSE(request.is_streaming);
  EXPECT_FALSE(request.includes_usage);
}

TEST(CompletionRequest, AcceptsABatchOfOnePrompt) {
  EXPECT_THAT(parse_completion_request(R"({"prompt":[[4,5]]})").prompts.at(0), ElementsAre(4, 5));
  EXPECT_EQ(parse_completion_request(R"({"prompt":["a b"]})").prompts.at(0),
            parse_completion_request(R"({"prompt":"a b"})").prompts.at(0));
}

TEST(CompletionRequest, TokenizesChatContentAsDocumented) {
  for (const char* content :
       {R"("Hello, world")",
        R"([{"type":"text","text":"Hello,"},{"type":"text","text":"world"}])"}) {
    const CompletionRequest request = parse_completion_request(
        fmt::format(R"({{"messages":[{{"role":"user","content":{}}}]}})", content));
    EXPECT_EQ(request.kind, CompletionKind::kChat);
    EXPECT_THAT(request.prompts.at(0), ElementsAre(95531, 12054, 115134));
  }
}

TEST(CompletionRequest, MaxCompletionTokensOverridesMaxTokens) {
  EXPECT_EQ(parse_completion_request(R"({"prompt":"a","max_tokens":3,"max_completion_tokens":4.0})")
                .max_tokens,
            4);
}

TEST(CompletionRequest, AcceptsTheLongestPrompt) {
  EXPECT_EQ(parse_completion_request(format_prompt_of_length(1'048'576)).prompts.at(0).size(),
            1'048'576);
}

TEST(CompletionRequest, ResumedTokensDoNotCountTowardsThePromptLimit) {
  const CompletionRequest request =
      parse_completion_request(format_prompt_of_length(1'048'579).insert(
          1, R"("kv_transfer_params":{"generated_token_count":3},)"));
  EXPECT_EQ(request.prompts.at(0).size(), 1'048'576);
  EXPECT_THAT(request.resumed_tokens, ElementsAre(1, 1, 1));
}

TEST(CompletionRequest, ErrorsNameTheField) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"", "not valid JSON"},
      {R"({"prompt":"a",})", "at byte 14"},
      {R"({"prompt":"a"} x)", "not valid JSON"},
      {"{\"prompt\":\"\xff\"}", "not valid JSON"},
      {"[]", "must be a JSON object"},
      {std::string(100'000, '['), "nested deeper than 64"},
      {"{}", "prompt is required"},
      {R"({"prompt":7})", "prompt must be a string or"},
      {R"({"prompt":" "})", "prompt must contain"},
      {R"({"prompt":[]})", "prompt must contain"},
      {R"({"prompt":["a",""]})", "prompt[1] must contain"},
      {R"({"prompt":["a",7]})", "prompt[1] must be a string or"},
      {R"({"prompt":[[1],[2,-1]]})", "prompt[1][1] must be a token id"},
      {fmt::format(R"({{"prompt":[{}]}})", fmt::join(std::vector<std::string>(129, "[1]"), ",")),
       "at most 128 prompts"},
      {R"({"prompt":[1,128000]})", "prompt[1] must be a token id"},
      {R"({"prompt":[-1]})", "prompt[0] must be a token id"},
      {R"({"prompt":[1.5]})", "prompt[0] must be a token id"},
      {format_prompt_of_length(1'048'577), "prompt has 1048577 tokens"},
      {R"({"prompt":"a","model":"gpt"})", "model does not exist"},
      {R"({"prompt":"a","model":1})", "model must be a string"},
      {R"({"prompt":"a","n":2})", "n must be 1"},
      {R"({"prompt":"a","echo":true})", "echo is not supported"},
      {R"({"prompt":"a","max_tokens":0})", "max_tokens must be an integer from 1 to 32768"},
      {R"({"prompt":"a","max_tokens":4294967297})", "max_tokens must be"},
      {R"({"prompt":"a","max_tokens":1e300})", "max_tokens must be"},
      {R"({"prompt":"a","max_completion_tokens":"5"})", "max_completion_tokens must be"},
      {R"({"prompt":"a","stream":"yes"})", "stream must be true or false"},
      {R"({"prompt":"a","stream_options":1})", "stream_options must be an object"},
      {R"({"prompt":"a","stream_options":{"include_usage":1}})", "stream_options.include_usage"},
      {R"({"prompt":"a","kv_transfer_params":1})", "kv_transfer_params must be an object"},
      {R"({"prompt":"a","kv_transfer_params":{"generated_token_count":2}})",
       "generated_token_count must be an integer from 0 to 1"},
      {R"({"prompt":"a","max_tokens":2,"kv_transfer_params":{"generated_token_ids":[1,2]}})",
       "generated_token_ids must be an array of at most 1 token ids"},
      {R"({"prompt":"a","kv_transfer_params":{"generated_token_count":1}})", "prompt must contain"},
      {R"({"messages":"hi"})", "messages must be an array"},
      {R"({"messages":[]})", "messages must contain"},
      {R"({"messages":[1]})", "messages[0] must be an object"},
      {R"({"messages":[{"content":"a"}]})", "messages[0].role must be a string"},
      {R"({"messages":[{"role":"robot","content":"a"}]})", "messages[0].role must be one of"},
      {R"({"messages":[{"role":"assistant"},{"role":"user"}]})", "messages[1].content is required"},
      {R"({"messages":[{"role":"user","content":1}]})", "messages[0].content must be"},
      {R"({"messages":[{"role":"user","content":[{"type":"image_url"}]}]})",
       "messages[0].content[0].type must be"}};
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { return parse_completion_request(test_case.first); },
                ThrowsMessage<http::RequestError>(HasSubstr(test_case.second)));
  }
}

}  // namespace
}  // namespace kvhandoff::model
