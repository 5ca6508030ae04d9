// A stream that moves to another decode instance is that of one instance, or does not complete.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "gateway/openai/engine_request.h"
#include "gateway/openai/output_filter.h"
#include "unit/gateway/mock_stream.h"

namespace kvhandoff::gateway {
namespace {

namespace json = boost::json;
using State = OutputStatus::State;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

/// The value at `pointer` in each chunk of `stream` that has one.
json::array collect_values(const std::string& stream, std::string_view pointer) {
  json::array values;
  for (std::size_t offset = 0; (offset = stream.find("data: {", offset)) != std::string::npos;) {
    offset += std::string_view("data: ").size();
    const json::value chunk =
        json::parse(stream.substr(offset, stream.find('\n', offset) - offset));
    json::error_code error;
    if (const json::value* value = chunk.find_pointer(pointer, error)) values.push_back(*value);
  }
  return values;
}

std::string get_text(const std::string& stream) {
  std::string text;
  for (const char* pointer : {"/choices/0/text", "/choices/0/delta/content"}) {
    for (const json::value& part : collect_values(stream, pointer)) text += part.as_string();
  }
  return text;
}

/// Returns all that a stream states, in a form that is independent of its chunking.
std::string summarize_stream(const std::string& stream) {
  json::object summary{{"text", get_text(stream)},
                       {"is_done", stream.ends_with("data: [DONE]\n\n")}};
  for (const char* pointer : {"/choices/0/delta/role", "/choices/0/finish_reason", "/usage",
                              "/error", "/choices/0/token_ids", "/kv_transfer_params"}) {
    summary[pointer] = collect_values(stream, pointer);
  }
  json::array& reasons = summary["/choices/0/finish_reason"].as_array();
  reasons.erase(std::remove(reasons.begin(), reasons.end(), nullptr), reasons.end());
  json::array times = collect_values(stream, "/created");
  times.erase(std::unique(times.begin(), times.end()), times.end());
  summary["created"] = times;
  return json::serialize(summary);
}

class Resume : public testing::Test {
 protected:
  /// The instance of one attempt, which is lost after it has sent `event_count` events.
  struct Attempt {
    MockServer server;
    std::size_t event_count = SIZE_MAX;
  };

  /// Returns what the client receives. It drives the adapter as the gateway does.
  std::string run_stream(bool is_chat, json::object body, const std::vector<Attempt>& attempts) {
    const char* prompt = "Internal note 4711.";
    body["stream"] = true;
    if (is_chat) {
      body["messages"] = json::array(1, json::object{{"role", "system"}, {"content", prompt}});
    } else {
      body["prompt"] = prompt;
    }
    EngineRequest request(
        {"POST", is_chat ? kChatPath : "/v1/completions", {}, json::serialize(body)}, "stream",
        /*hashes_prefixes=*/false);
    StreamFilter filter(request.is_resumable());
    std::string output;
    for (auto attempt = attempts.begin(); attempt != attempts.end();) {
      MockStream stream = generate_stream(
          attempt->server, request.create_decode_request("", filter.tracks_tokens()).body, random_);
      stream.events.resize(std::min(stream.events.size(), attempt->event_count));
      // vLLM sends the last chunk and [DONE] together.
      if (stream.events.back().find("finish_reason") != std::string::npos) stream.events.pop_back();
      State state = filter.record_report(stream.generation_report).state;
      if (prefill_server_ && request.allows_early_token()) {
        const MockStream prefill = generate_stream(
            *prefill_server_, request.create_prefill_request("", /*returns_token=*/true).body,
            random_);
        const std::size_t old_size = output.size();
        filter.filter_early_token(prefill.generation_report,
                                  fmt::to_string(fmt::join(prefill.events, "")), output);
        if (output.size() > old_size) ++early_token_count_;
      }
      for (std::string& event : stream.events) state = filter.filter_events(event, output).state;
      if (state == State::kComplete || !filter.can_continue()) break;
      if (const auto point = filter.start_next_attempt()) request.set_resume_point(*point);
      state == State::kResumeCorrected ? void(++correction_count_) : void(++attempt);
    }
    return output;
  }

  static void expect_incomplete_prefix(const std::string& stream, const std::string& reference) {
    EXPECT_THAT(stream, Not(HasSubstr("[DONE]")));
    EXPECT_THAT(stream, Not(HasSubstr("finish_reason")));
    EXPECT_THAT(get_text(reference), StartsWith(get_text(stream)));
  }

  std::mt19937 random_;  // NOLINT(cert-msc51-cpp): a failure must replay.
  std::size_t correction_count_ = 0;
  std::optional<MockServer> prefill_server_;
  std::size_t early_token_count_ = 0;
};

TEST_F(Resume, AMovedStreamIsThatOfOneInstanceOrIsIncomplete) {
  const auto draw_number = [this](std::size_t limit) {
    return static_cast<unsigned>(random_() % limit);
  };
  for (unsigned seed = 0; seed < 2000; ++seed) {
    SCOPED_TRACE(seed);
    random_.seed(seed);
    MockServer server{.model = {.is_multibyte = draw_number(4) > 0,
                                .top_k = draw_number(10'000),
                                .has_presence_penalty = draw_number(8) == 0,
                                .max_new_tokens = 20 + draw_number(60)},
                      .max_chunk_tokens = 1 + draw_number(6),
                      .tool_parser = static_cast<MockServer::ToolParser>(draw_number(3))};
    const bool is_chat = draw_number(2) == 0;
    json::object body;
    if (draw_number(2) == 0) body["max_tokens"] = 20 + draw_number(60);
    const std::string reference = run_stream(is_chat, body, {{server}});
    ASSERT_THAT(reference, EndsWith("data: [DONE]\n\n"));
    const std::size_t chunk_count = collect_values(reference, "/choices").size();

    std::vector<Attempt> attempts{{server, 1 + draw_number(chunk_count)}};
    // A running generation keeps its parameters, so only a later attempt has the new defaults.
    const unsigned changed_default = draw_number(12);
    if (changed_default == 0) ++server.model.top_k;
    if (changed_default == 1) server.model.max_new_tokens = 5;
    if (changed_default == 2) server.model.has_presence_penalty = true;
    if (draw_number(2) == 0) attempts.push_back({server, 1 + draw_number(chunk_count) / 2});
    attempts.push_back({server});
    const std::string stream = run_stream(is_chat, body, attempts);

    const bool may_fail = server.model.has_presence_penalty || changed_default <= 2;
    // Before its first text, a stream may start over with the new defaults.
    const bool has_restarted =
        changed_default <= 2 &&
        summarize_stream(stream) == summarize_stream(run_stream(is_chat, body, {{server}}));
    if (may_fail && !stream.ends_with("[DONE]\n\n")) {
      expect_incomplete_prefix(stream, reference);
    } else if (!has_restarted) {
      ASSERT_EQ(summarize_stream(stream), summarize_stream(reference));
    }
  }
}

TEST_F(Resume, AStreamWithAnEarlyTokenIsThatOfTheInstanceThatGeneratedTheToken) {
  for (unsigned seed = 0; seed < 2000; ++seed) {
    SCOPED_TRACE(seed);
    random_.seed(seed);
    const MockServer server{.model = {.is_multibyte = random_() % 2 == 0, .top_k = seed},
                            .max_chunk_tokens = 1 + random_() % 4,
                            .tool_parser = static_cast<MockServer::ToolParser>(random_() % 3)};
    const bool is_chat = random_() % 2 == 0;
    const json::object body{{"temperature", 0}, {"max_tokens", 1 + random_() % 12}};
    MockServer prefill_server = server;
    prefill_server.first_token_noise = random_() % 2;
    prefill_server.clock_offset = random_() % 2;
    prefill_server_ = prefill_server;
    std::vector<Attempt> attempts{{server}};
    if (is_chat && random_() % 2 == 0)
      attempts.insert(attempts.begin(), {server, 1 + random_() % 4});
    const std::size_t old_count = early_token_count_;
    const std::string stream = run_stream(is_chat, body, attempts);

    prefill_server_.reset();
    const MockServer& reference = early_token_count_ > old_count ? prefill_server : server;
    ASSERT_EQ(summarize_stream(stream), summarize_stream(run_stream(is_chat, body, {{reference}})));
  }
  EXPECT_GT(early_token_count_, 500);
  EXPECT_GT(correction_count_, 250);
}

TEST_F(Resume, APrefillInstanceWithOtherSamplingParametersGivesNoEarlyToken) {
  for (const MockServer& server :
       {MockServer{.model = {.top_k = 1}}, MockServer{.model = {.has_presence_penalty = true}},
        MockServer{.has_report = false}}) {
    prefill_server_ = server;
    run_stream(/*is_chat=*/true, {{"temperature", 0}, {"max_tokens", 5}}, {Attempt{}});
  }
  prefill_server_.emplace();
  run_stream(/*is_chat=*/true, {{"temperature", 1}, {"max_tokens", 5}}, {Attempt{}});
  EXPECT_EQ(early_token_count_, 0);
}

TEST_F(Resume, ASampledStreamContinuesAfterAChunkThatEndsInsideACharacter) {
  const MockServer server{.model = {.is_multibyte = true}, .max_chunk_tokens = 6};
  for (int index = 0; index < 30; ++index) {
    const std::string stream = run_stream(
        /*is_chat=*/true, {{"max_tokens", 30}, {"temperature", 1}}, {{server, 7}, {server}});
    EXPECT_THAT(stream, EndsWith("data: [DONE]\n\n"));
    EXPECT_THAT(get_text(stream), Not(HasSubstr("Internal note")));
  }
  EXPECT_GT(correction_count_, 0);
}

TEST_F(Resume, AMultibyteStreamContinuesWithAToolParser) {
  const MockServer server{.model = {.is_multibyte = true, .top_k = 1, .max_new_tokens = 40},
                          .tool_parser = MockServer::ToolParser::kPassesText};
  const std::string stream = run_stream(/*is_chat=*/true, {}, {{server, 15}, {server}});
  EXPECT_EQ(summarize_stream(stream), summarize_stream(run_stream(true, {}, {{server}})));
  EXPECT_THAT(stream, Not(HasSubstr(R"("delta":{}})")));
}

TEST_F(Resume, AStreamKeepsTheTokenLimitOfTheServer) {
  const MockServer server{.model = {.max_new_tokens = 40}};
  const std::string stream = run_stream(/*is_chat=*/true, {}, {{server, 15}, {server}});
  EXPECT_EQ(collect_values(stream, "/usage/completion_tokens"), json::array{40});
}

TEST_F(Resume, AStreamDoesNotContinueWithoutReportsOrFromAnotherPrompt) {
  const json::object body{{"max_tokens", 40}};
  const std::string reference = run_stream(/*is_chat=*/true, body, {Attempt{}});
  for (const auto& [first, second] :
       {std::pair(MockServer{.has_report = false}, MockServer{}),
        std::pair(MockServer{}, MockServer{.has_report = false}),
        std::pair(MockServer{}, MockServer{.ignores_prompt_token_ids = true})}) {
    expect_incomplete_prefix(run_stream(/*is_chat=*/true, body, {{first, 15}, {second}}),
                             reference);
  }
}

TEST_F(Resume, AStreamWithAStopStringDoesNotContinue) {
  const json::object body{{"max_tokens", 40}, {"stop", "x"}};
  expect_incomplete_prefix(run_stream(/*is_chat=*/false, body, {{{}, 15}, Attempt{}}),
                           run_stream(/*is_chat=*/false, body, {Attempt{}}));
}

}  // namespace
}  // namespace kvhandoff::gateway
