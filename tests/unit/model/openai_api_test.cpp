#include <gmock/gmock.h>

#include <boost/algorithm/string/split.hpp>

#include "unit/model/engine_fixture.h"

namespace kvhandoff::model {
namespace {

namespace json = boost::json;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

/// The values of the event-stream lines that start with `prefix`.
std::vector<std::string> get_field_values(const std::string& body, std::string_view prefix) {
  std::vector<std::string> lines;
  boost::split(lines, body, [](char character) { return character == '\n'; });
  std::vector<std::string> values;
  for (const std::string& line : lines) {
    if (line.starts_with(prefix)) values.push_back(line.substr(prefix.size()));
  }
  return values;
}

class OpenAiApi : public EngineFixture {
 protected:
  void SetUp() override { start_engines(); }

  /// The ids of the whole stream of `body`.
  std::vector<std::string> list_event_ids(json::object body) {
    body["include_event_ids"] = true;
    return get_field_values(run_decode(body).body, "id: ");
  }

  const std::vector<Token> chat_prompt{95531, 12054, 115134};
  json::object chat_body = json::parse(R"({"messages":[{"role":"user","content":"Hello, world"}],
      "max_tokens":2,"stream":true,"stream_options":{"include_usage":true}})")
                               .as_object();
};

TEST_F(OpenAiApi, StreamsAChatWithTheFirstTokenInTheFirstChunk) {
  const http::Response response = run_decode(chat_body, {{"X-Request-Id", "a\"b\\c"}});
  EXPECT_EQ(response.content_type, "text/event-stream");
  EXPECT_THAT(get_field_values(response.body, "id: "), IsEmpty());
  const std::vector<std::string> events = get_field_values(response.body, "data: ");
  ASSERT_EQ(events.size(), 4);
  EXPECT_EQ(json::parse(events[0]).at("id"), "chatcmpl-a\"b\\c");
  EXPECT_EQ(json::parse(events[0]).at("object"), "chat.completion.chunk");
  const json::object first_delta{{"role", "assistant"},
                                 {"content", get_expected_text(chat_prompt, 0, 1)}};
  const json::object last_delta{{"content", get_expected_text(chat_prompt, 1, 2)}};
  EXPECT_EQ(json::parse(events[0]).at_pointer("/choices/0"),
            (json::object{{"index", 0}, {"delta", first_delta}, {"finish_reason", nullptr}}));
  EXPECT_EQ(json::parse(events[1]).at_pointer("/choices/0"),
            (json::object{{"index", 0}, {"delta", last_delta}, {"finish_reason", "length"}}));
  EXPECT_EQ(json::parse(events[2]).at("choices"), json::array());
  EXPECT_EQ(json::parse(events[2]).at("usage"),
            json::parse(R"({"prompt_tokens":3,"completion_tokens":2,"total_tokens":5})"));
  EXPECT_EQ(events[3], "[DONE]");
}

TEST_F(OpenAiApi, ContinuesAChatAfterItsResumedTokensAndLastEventId) {
  const Decoder decoder = compute_reference(options.model, chat_prompt);
  json::array token_ids(chat_prompt.begin(), chat_prompt.end());
  token_ids.emplace_back(decoder.get_token(1));
  json::object original_body = chat_body;
  original_body["max_tokens"] = 3;
  const std::vector<std::string> ids = list_event_ids(original_body);
  chat_body["return_token_ids"] = true;
  chat_body["include_event_ids"] = true;
  chat_body["kv_transfer_params"] = {{"prompt_token_ids", token_ids}, {"generated_token_count", 1}};
  const std::string body = run_decode(chat_body, {{"Last-Event-ID", ids.at(0)}}).body;
  EXPECT_THAT(get_field_values(body, "id: "), ElementsAre(ids.at(2)));
  const json::value chunk = json::parse(get_field_values(body, "data: ").at(0));
  EXPECT_EQ(chunk.at("prompt_token_ids"), token_ids);
  EXPECT_EQ(chunk.at_pointer("/choices/0/token_ids/0"), decoder.get_token(2));
  EXPECT_EQ(chunk.at_pointer("/choices/0/delta"),
            (json::object{{"content", get_expected_text(chat_prompt, 2, 3)}}));
}

TEST_F(OpenAiApi, ContinuesTheOriginalChatAfterItsGeneratedTokens) {
  const Decoder decoder = compute_reference(options.model, chat_prompt);
  chat_body["max_tokens"] = 2;
  chat_body["return_token_ids"] = true;
  chat_body["kv_transfer_params"] = {{"generated_token_ids", json::array(1, decoder.get_token(0))},
                                     {"omits_prompt_token_ids", true}};
  const std::vector<std::string> events = get_field_values(run_decode(chat_body).body, "data: ");
  const json::object chunk = json::parse(events.at(0)).as_object();
  EXPECT_FALSE(chunk.contains("prompt_token_ids"));
  EXPECT_EQ(chunk.at("choices").at(0),
            (json::object{{"index", 0},
                          {"delta", {{"content", get_expected_text(chat_prompt, 1, 2)}}},
                          {"finish_reason", "length"},
                          {"token_ids", json::array(1, decoder.get_token(1))}}));
}

TEST_F(OpenAiApi, ResumesAfterLastEventId) {
  const auto resume_after = [this](const std::string& id) {
    return run_decode(
        json::parse(R"({"prompt":[1,2],"max_tokens":3,"stream":true,"include_event_ids":true})"),
        {{"Last-Event-ID", id}});
  };
  const std::vector<std::string> ids =
      list_event_ids({{"prompt", {1, 2}}, {"max_tokens", 4}, {"stream", true}});
  ASSERT_THAT(ids,
              ElementsAre(StartsWith("0-"), StartsWith("1-"), StartsWith("2-"), StartsWith("3-")));
  EXPECT_THAT(get_field_values(resume_after(ids[0]).body, "id: "), ElementsAre(ids[1], ids[2]));
  EXPECT_THAT(get_field_values(resume_after(ids[1]).body, "data: "),
              ElementsAre(testing::HasSubstr(get_expected_text({1, 2}, 2, 3).c_str()), "[DONE]"));
  EXPECT_EQ(resume_after(ids[2]).body, "data: [DONE]\n\n");
  for (const std::string& id : std::vector<std::string>{ids[3], "-1", "1", "1-", ids[0] + "x"}) {
    const http::Response response = resume_after(id);
    EXPECT_EQ(response.status, 400) << id;
    EXPECT_EQ(json::parse(response.body).at_pointer("/error/param"), "Last-Event-ID");
  }
}

TEST_F(OpenAiApi, DoesNotResumeTheStreamOfAnotherPrompt) {
  const std::string id = list_event_ids(chat_body).at(0);
  chat_body["messages"] = json::parse(R"([{"role":"user","content":"Hello, you"}])");
  const http::Response response = run_decode(chat_body, {{"Last-Event-ID", id}});
  ASSERT_EQ(response.status, 400);
  EXPECT_EQ(json::parse(response.body).at_pointer("/error/code"), "stream_mismatch");
}

TEST_F(OpenAiApi, AnswersABatchWithOneChoiceForEachPrompt) {
  const json::object request{{"prompt", {json::array(70, 1), json::array(50, 2)}},
                             {"max_tokens", 2},
                             {"return_token_ids", true}};
  const json::value body = json::parse(run_decode(request).body);
  EXPECT_EQ(body.at_pointer("/choices/0/text"), get_expected_text(std::vector<Token>(70, 1), 0, 2));
  EXPECT_EQ(body.at_pointer("/choices/1/text"), get_expected_text(std::vector<Token>(50, 2), 0, 2));
  EXPECT_EQ(body.at_pointer("/choices/1/index"), 1);
  EXPECT_EQ(body.at_pointer("/choices/1/prompt_token_ids"), json::array(50, 2));
  EXPECT_EQ(body.at("usage"),
            json::parse(R"({"prompt_tokens":120,"completion_tokens":4,"total_tokens":124})"));
  EXPECT_EQ(run_decode(request, {{"Last-Event-ID", "0"}}).status, 400);
}

TEST_F(OpenAiApi, RejectsARequestThatCouldNeverFit) {
  const auto get_status = [this](std::size_t token_count, std::size_t max_tokens) {
    return run_decode({{"prompt", json::array(token_count, 1)}, {"max_tokens", max_tokens}}).status;
  };
  EXPECT_EQ(get_status(pool_tokens, 1), 200);
  EXPECT_EQ(get_status(pool_tokens + 1, 1), 413);
  EXPECT_EQ(get_status(1, 2 * pool_tokens), 413);
}

TEST_F(OpenAiApi, RejectsAMalformedDispatch) {
  const json::value body = json::parse(
      R"({"prompt":"a","kv_transfer_params":{"do_remote_decode":true,"kvhandoff":"?"}})");
  for (const std::uint16_t port : {kPrefillPort, kDecodePort}) {
    EXPECT_EQ(wait_for_response(*start_request(port, body)).status, 400);
  }
}

}  // namespace
}  // namespace kvhandoff::model
