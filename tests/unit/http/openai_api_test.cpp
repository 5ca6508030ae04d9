#include "http/openai_api.h"

#include <gmock/gmock.h>

#include <boost/algorithm/string/split.hpp>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "backends/fake/fake_text_model.h"
#include "unit/http/test_client.h"

namespace kvhandoff::http {
namespace {

namespace json = boost::json;
using ErrorKind = serving::GenerationError::Kind;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

constexpr const char* kTextPath = "/v1/completions";
constexpr const char* kChatPath = "/v1/chat/completions";
constexpr const char* kStreamingBody = R"({"prompt":[1,2],"max_tokens":3,"stream":true})";

/// Token `i` of every generation has the id `i`, so the text is " bababa bebaba bibaba ...".
struct ScriptedGenerator : serving::Generator {
  struct ScriptedGeneration : serving::Generation {
    explicit ScriptedGeneration(ScriptedGenerator& owner) : generator(owner) {
      ++generator.open_count;
    }
    ~ScriptedGeneration() override { --generator.open_count; }
    ScriptedGenerator& generator;
    std::unique_ptr<Timer> timer = generator.runtime.create_timer();
  };

  explicit ScriptedGenerator(Runtime& loop) : runtime(loop) {}

  std::optional<serving::GenerationError> shed_request(const std::string& request_id,
                                                       std::size_t /*min_token_count*/) override {
    if (request_id != "shed") return std::nullopt;
    return serving::GenerationError{ErrorKind::kOverloaded, "scripted overload"};
  }

  std::unique_ptr<serving::Generation> start_generation(
      serving::GenerationRequest request, serving::GenerationObserver& observer) override {
    requests.push_back(request);
    auto generation = std::make_unique<ScriptedGeneration>(*this);
    generation->timer->start({}, [this, request, &observer] {
      if (request.request_id == "refused/1") {
        observer.on_error({ErrorKind::kOverloaded, "scripted overload"}, "");
        return;
      }
      const std::uint32_t end_index = std::min(request.max_tokens, token_limit);
      if (end_index > 0) observer.on_start(true, "pod/3");
      for (std::uint32_t index = request.first_token_index; index < end_index; ++index) {
        observer.on_token(index, index);
      }
      if (error_kind) observer.on_error({*error_kind, "scripted error"}, "pod/3");
    });
    return generation;
  }

  Runtime& runtime;
  std::uint32_t token_limit = UINT32_MAX;
  std::optional<ErrorKind> error_kind;
  std::vector<serving::GenerationRequest> requests;
  int open_count = 0;
};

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

class OpenAiApi : public ServerFixture {
 protected:
  void SetUp() override {
    start(ServerOptions(), [this](Server& routes) {
      add_openai_routes(routes, *runtime, generator, model::kFakeTextModel);
    });
  }

  void stop_after(std::uint32_t token_count, std::optional<ErrorKind> kind) {
    runtime->run_and_wait([&] {
      generator.token_limit = token_count;
      generator.error_kind = kind;
    });
  }

  std::vector<serving::GenerationRequest> get_requests() {
    std::vector<serving::GenerationRequest> requests;
    runtime->run_and_wait([&] { requests = generator.requests; });
    return requests;
  }

  ScriptedGenerator generator{*runtime};
};

TEST_F(OpenAiApi, ShedsARequestBeforeParsingItsBody) {
  ReceivedResponse response =
      fetch_response(format_post(kChatPath, "not JSON", "X-Request-Id: shed\r\n"));
  EXPECT_EQ(response.status, 429);
  EXPECT_EQ(response.headers["x-request-id"], "shed");
  EXPECT_EQ(response.headers["retry-after"], "1");
  EXPECT_EQ(json::parse(response.body).at("error").at("code"), "overloaded");
  EXPECT_TRUE(get_requests().empty());
}

TEST_F(OpenAiApi, StreamsAChatWithTheFirstTokenInTheFirstChunk) {
  ReceivedResponse response = fetch_response(
      format_post(kChatPath,
                  R"({"messages":[{"role":"user","content":"a b"}],"max_tokens":2,"stream":true,
                      "stream_options":{"include_usage":true}})",
                  "X-Request-Id: a\"b\\c\r\n"));
  EXPECT_EQ(response.headers["content-type"], "text/event-stream");
  EXPECT_EQ(response.headers["x-request-id"], "a\"b\\c");
  EXPECT_EQ(response.headers["x-kv-path"], "transfer");
  EXPECT_EQ(response.headers["x-kv-pod"], "pod/3");
  EXPECT_THAT(get_field_values(response.body, "id: "), ElementsAre("0", "1"));
  const std::vector<std::string> events = get_field_values(response.body, "data: ");
  ASSERT_EQ(events.size(), 4);
  EXPECT_EQ(json::parse(events[0]).at("id"), "chatcmpl-a\"b\\c");
  EXPECT_EQ(json::parse(events[0]).at("object"), "chat.completion.chunk");
  EXPECT_EQ(json::parse(events[0]).at("choices"),
            json::parse(R"([{"index":0,"delta":{"role":"assistant","content":" bababa"},
                             "finish_reason":null}])"));
  EXPECT_EQ(json::parse(events[1]).at("choices"),
            json::parse(R"([{"index":0,"delta":{"content":" bebaba"},"finish_reason":"length"}])"));
  EXPECT_EQ(json::parse(events[2]).at("choices"), json::array());
  EXPECT_EQ(json::parse(events[2]).at("usage"),
            json::parse(R"({"prompt_tokens":3,"completion_tokens":2,"total_tokens":5})"));
  EXPECT_EQ(events[3], "[DONE]");
  EXPECT_TRUE(wait_until([this] { return generator.open_count == 0; }));
}

TEST_F(OpenAiApi, AnswersWithoutStreamingAndGeneratesARequestId) {
  ReceivedResponse response = fetch_response(
      format_post(kTextPath, R"({"prompt":[1],"max_tokens":2})", "X-Request-Timeout-Ms: 250\r\n"));
  const json::value body = json::parse(response.body);
  EXPECT_EQ(body.at_pointer("/choices/0/text"), " bababa bebaba");
  EXPECT_EQ(body.at_pointer("/usage/total_tokens"), 3);
  EXPECT_EQ(response.headers["x-request-id"].size(), 32);
  EXPECT_EQ(get_requests().at(0).request_id, response.headers["x-request-id"]);
  EXPECT_EQ(get_requests().at(0).timeout, std::chrono::milliseconds(250));
}

TEST_F(OpenAiApi, ResumesAfterLastEventId) {
  const auto resume = [this](const std::string& id) {
    return fetch_response(format_post(kTextPath, kStreamingBody, "Last-Event-ID: " + id + "\r\n"));
  };
  EXPECT_THAT(get_field_values(resume("0").body, "id: "), ElementsAre("1", "2"));
  EXPECT_THAT(get_field_values(resume("1").body, "data: "),
              ElementsAre(HasSubstr(" bibaba"), "[DONE]"));
  EXPECT_EQ(resume("2").body, "data: [DONE]\n\n");
  EXPECT_EQ(get_requests().size(), 2);
}

TEST_F(OpenAiApi, OmitsEventIdsOnRequest) {
  const ReceivedResponse response = fetch_response(
      format_post(kTextPath, R"({"prompt":[1],"stream":true,"include_event_ids":false})"));
  EXPECT_EQ(get_field_values(response.body, "data: ").size(), 17);
  EXPECT_THAT(get_field_values(response.body, "id: "), testing::IsEmpty());
}

TEST_F(OpenAiApi, OmitsEventIdsForTheBenchmarkClientOfVllmOnly) {
  const std::string user_agent = "User-Agent: Python/3.12 aiohttp/3.13.2\r\n";
  const auto count_ids = [this](const char* body, const std::string& headers) {
    return get_field_values(fetch_response(format_post(kTextPath, body, headers)).body, "id: ")
        .size();
  };
  const char* vllm_body = R"({"prompt":[1],"max_tokens":3,"stream":true,"repetition_penalty":1.0})";
  EXPECT_EQ(count_ids(vllm_body, user_agent), 0);
  EXPECT_EQ(count_ids(kStreamingBody, user_agent + "X-Request-Id: bench-1a2b-0\r\n"), 0);
  EXPECT_EQ(count_ids(kStreamingBody, user_agent), 3);
  EXPECT_EQ(count_ids(vllm_body, "X-Request-Id: bench-1a2b-0\r\n"), 3);
}

TEST_F(OpenAiApi, AnswersABatchWithOneChoiceForEachPrompt) {
  const json::value body =
      json::parse(fetch_response(format_post(kTextPath, R"({"prompt":[[1],[2,3]],"max_tokens":2})",
                                             "X-Request-Id: batch\r\n"))
                      .body);
  EXPECT_EQ(body.at_pointer("/choices/1/index"), 1);
  EXPECT_EQ(body.at_pointer("/choices/1/text"), " bababa bebaba");
  EXPECT_EQ(body.at("usage"),
            json::parse(R"({"prompt_tokens":3,"completion_tokens":4,"total_tokens":7})"));
  EXPECT_EQ(get_requests().at(1).request_id, "batch/1");
  EXPECT_THAT(get_requests().at(1).prompt, ElementsAre(2, 3));
}

TEST_F(OpenAiApi, ARefusalOfOnePromptRefusesAndCancelsAStreamedBatch) {
  const char* body = R"({"prompt":["a","b","c"],"stream":true})";
  const ReceivedResponse response =
      fetch_response(format_post(kTextPath, body, "X-Request-Id: refused\r\n"));
  EXPECT_EQ(response.status, 429);
  EXPECT_TRUE(wait_until([this] { return generator.open_count == 0; }));
  EXPECT_EQ(fetch_response(format_post(kTextPath, body, "Last-Event-ID: 0\r\n")).status, 400);
}

TEST_F(OpenAiApi, BadHeadersAreNamedAndStartNothing) {
  const std::vector<Header> cases = {{"Last-Event-ID", "3"},
                                     {"Last-Event-ID", "-1"},
                                     {"X-Request-Timeout-Ms", "0"},
                                     {"X-Request-Timeout-Ms", "1.5"},
                                     {"X-Request-Timeout-Ms", "99999999999999999999"},
                                     {"X-Request-Id", std::string(257, 'x')},
                                     {"X-Request-Id", "\xff"}};
  for (const Header& header : cases) {
    const ReceivedResponse response = fetch_response(
        format_post(kTextPath, kStreamingBody, header.name + ": " + header.value + "\r\n"));
    EXPECT_EQ(response.status, 400) << header.value;
    EXPECT_EQ(json::parse(response.body).at_pointer("/error/param").as_string(), header.name);
  }
  EXPECT_TRUE(get_requests().empty());
}

TEST_F(OpenAiApi, AnErrorBeforeTheFirstTokenIsAnHttpStatus) {
  for (const auto& [kind, expected_status] :
       {std::pair(ErrorKind::kOverloaded, 429U), std::pair(ErrorKind::kNoDecodeWorker, 503U),
        std::pair(ErrorKind::kFailed, 503U), std::pair(ErrorKind::kPromptTooLarge, 413U),
        std::pair(ErrorKind::kTimeoutTooShort, 400U)}) {
    stop_after(0, kind);
    ReceivedResponse response = fetch_response(format_post(kTextPath, kStreamingBody));
    EXPECT_EQ(response.status, expected_status);
    EXPECT_EQ(response.headers.contains("retry-after"), expected_status >= 429);
    EXPECT_TRUE(response.headers.contains("x-request-id"));
    EXPECT_EQ(response.headers["x-kv-pod"], "pod/3");
    EXPECT_EQ(json::parse(response.body).at_pointer("/error/message"), "scripted error");
  }
}

TEST_F(OpenAiApi, AnErrorAfterTheFirstTokenNeverLooksComplete) {
  stop_after(1, ErrorKind::kFailed);
  EXPECT_THAT(
      get_field_values(fetch_response(format_post(kTextPath, kStreamingBody)).body, "data: "),
      ElementsAre(HasSubstr(" bababa"), HasSubstr(R"("code":"generation_failed")")));
  const ReceivedResponse response = fetch_response(format_post(kTextPath, R"({"prompt":[1]})"));
  EXPECT_EQ(response.status, 503);
  EXPECT_THAT(response.body, Not(HasSubstr("bababa")));
}

TEST_F(OpenAiApi, ADisconnectBeforeTheFirstTokenCancelsTheGeneration) {
  stop_after(0, std::nullopt);
  {
    TestClient client(address);
    client.send_bytes(format_post(kTextPath, kStreamingBody));
    ASSERT_TRUE(wait_until([this] { return generator.open_count == 1; }));
  }
  EXPECT_TRUE(wait_until([this] { return generator.open_count == 0; }));
}

TEST_F(OpenAiApi, ListsTheOnlyModel) {
  const ReceivedResponse models = fetch_response("GET /v1/models HTTP/1.1\r\n\r\n");
  EXPECT_EQ(json::parse(models.body).at_pointer("/data/0/id"), "fake-model");
  EXPECT_EQ(fetch_response(format_post(kTextPath, R"({"prompt":[1],"model":"x"})")).status, 404);
}

}  // namespace
}  // namespace kvhandoff::http
