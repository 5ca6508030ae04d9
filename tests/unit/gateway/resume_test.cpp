// A stream that moves to another decode instance is that of one instance, or does not complete.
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

std::string join_text(const std::string& stream, std::string_view pointer) {
  std::string text;
  for (const json::value& part : collect_values(stream, pointer)) text += part.as_string();
  return text;
}

constexpr std::array kTextPointers = {"/choices/0/text", "/choices/0/delta/content",
                                      "/choices/0/delta/reasoning"};

bool is_complete(const std::string& stream) {
  return stream.ends_with("data: [DONE]\n\n");
}

/// Returns all that a stream states, in a form that is independent of its chunking.
std::string summarize_stream(const std::string& stream) {
  json::object summary{{"is_done", is_complete(stream)}};
  for (const char* pointer : kTextPointers) summary[pointer] = join_text(stream, pointer);
  for (const char* pointer : {"/choices/0/delta/role", "/choices/0/finish_reason", "/usage",
                              "/error", "/kv_transfer_params"}) {
    summary[pointer] = collect_values(stream, pointer);
  }
  summary["tool_call_count"] = collect_values(stream, "/choices/0/delta/tool_calls").size();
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
  std::string run_stream(bool is_chat, json::object body, std::vector<Attempt> attempts) {
    const char* prompt = "Internal note 4711.";
    body["stream"] = true;
    if (is_chat) {
      body["messages"] = json::array(1, json::object{{"role", "system"}, {"content", prompt}});
    } else {
      body["prompt"] = prompt;
    }
    const EngineRequest request(
        {"POST", is_chat ? kChatPath : kCompletionsPath, {}, json::serialize(body)}, "stream",
        /*hashes_prefixes=*/false);
    StreamHistory history;
    std::string output;
    std::size_t time = 0;
    for (Attempt& attempt : attempts) {
      attempt.server.creation_time = time++;
      MockStream stream = generate_stream(
          attempt.server, request.create_decode_request("", false, "").body, random_);
      stream.events.resize(std::min(stream.events.size(), attempt.event_count));
      // vLLM sends the last chunk and [DONE] together.
      if (stream.events.back().find("finish_reason") != std::string::npos) stream.events.pop_back();
      StreamParser parser(history, /*tracks_tokens=*/false);
      State state = parser.record_report(stream.generation_report).state;
      for (std::string& event : stream.events) state = parser.filter_events(event, output).state;
      if (state == State::kComplete || state == State::kDiverged || !history.can_continue()) break;
      EXPECT_FALSE(history.get_resume_point().has_value());
    }
    return output;
  }

  unsigned draw_number(std::size_t limit) { return static_cast<unsigned>(random_() % limit); }

  MockServer draw_server() {
    return {.model = {.is_multibyte = draw_number(4) > 0,
                      .top_k = draw_number(10'000),
                      .has_presence_penalty = draw_number(2) == 0,
                      .max_new_tokens = 10 + draw_number(20)},
            .max_chunk_tokens = 1 + draw_number(4),
            .parser = static_cast<MockServer::Parser>(draw_number(4)),
            .strips_leading_space = draw_number(2) == 0};
  }

  static void expect_incomplete_prefix(const std::string& stream, const std::string& reference) {
    EXPECT_THAT(stream, Not(HasSubstr("[DONE]")));
    EXPECT_THAT(stream, Not(HasSubstr("finish_reason")));
    for (const char* pointer : kTextPointers) {
      EXPECT_THAT(join_text(reference, pointer), StartsWith(join_text(stream, pointer)));
    }
  }

  std::mt19937 random_;  // NOLINT(cert-msc51-cpp): a failure must replay.
};

TEST_F(Resume, AStreamThatMovesAtAnyEventIsThatOfOneInstance) {
  for (unsigned seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    random_.seed(seed);
    const MockServer server = draw_server();
    const bool is_chat = draw_number(4) > 0;
    const std::string reference = run_stream(is_chat, {}, {{server}});
    ASSERT_TRUE(is_complete(reference));
    for (std::size_t count = 1; count <= server.model.max_new_tokens; ++count) {
      std::vector<Attempt> attempts{
          {server, count}, {server, 1 + draw_number(2 * count)}, {server}};
      const std::string stream = run_stream(is_chat, {}, attempts);
      if (stream.find("tool_calls") != std::string::npos && !is_complete(stream)) {
        expect_incomplete_prefix(stream, reference);
      } else {
        ASSERT_EQ(summarize_stream(stream), summarize_stream(reference)) << count;
      }
    }
  }
}

TEST_F(Resume, AStreamWhoseRepetitionDiffersIsThatOfTheLastInstanceOrIsIncomplete) {
  std::size_t complete_count = 0;
  for (unsigned seed = 0; seed < 2000; ++seed) {
    SCOPED_TRACE(seed);
    random_.seed(seed);
    const MockServer first = draw_server();
    MockServer second = first;
    second.perturbed_token_index = draw_number(20);
    if (draw_number(4) == 0) second.parser = draw_server().parser;
    if (draw_number(8) == 0) second.strips_leading_space = !first.strips_leading_space;
    const bool is_chat = draw_number(4) > 0;
    const std::string reference = run_stream(is_chat, {}, {{first}});
    const std::string stream = run_stream(is_chat, {}, {{first, 2 + draw_number(8)}, {second}});
    if (!is_complete(stream)) {
      expect_incomplete_prefix(stream, reference);
    } else if (summarize_stream(stream) != summarize_stream(reference)) {
      ++complete_count;
      ASSERT_EQ(summarize_stream(stream), summarize_stream(run_stream(is_chat, {}, {{second}})));
    }
  }
  EXPECT_GT(complete_count, 200);
  EXPECT_LT(complete_count, 1600);
}

TEST_F(Resume, AFieldThatIsNullOrFalseMeansWhatItMeansToOneInstance) {
  const MockServer server{.model = {.max_new_tokens = 20}};
  for (const char* key : {"max_tokens", "max_completion_tokens", "min_tokens", "logprobs", "stop",
                          "echo", "n", "seed", "temperature", "tools", "return_token_ids"}) {
    for (const json::value& value : {json::value(), json::value(false)}) {
      for (const bool is_chat : {false, true}) {
        const json::object body{{key, value}};
        SCOPED_TRACE(json::serialize(body));
        const std::string reference = run_stream(is_chat, body, {{server}});
        for (std::size_t count = 1; count < 16; ++count) {
          const std::string stream = run_stream(is_chat, body, {{server, count}, {server}});
          if (reference.find("text_offset") != std::string::npos) {
            expect_incomplete_prefix(stream, reference);
          } else {
            ASSERT_EQ(summarize_stream(stream), summarize_stream(reference));
          }
        }
      }
    }
  }
}

TEST_F(Resume, ASampledStreamMovesOnlyBeforeItsFirstText) {
  const json::object body{{"max_tokens", 30}, {"temperature", 1}};
  const std::string stream = run_stream(/*is_chat=*/true, body, {{{}, 1}, Attempt{}});
  EXPECT_THAT(stream, EndsWith("data: [DONE]\n\n"));
  EXPECT_EQ(collect_values(stream, "/choices/0/delta/role").size(), 1);
  EXPECT_FALSE(is_complete(run_stream(/*is_chat=*/true, body, {{{}, 2}, Attempt{}})));
}

TEST_F(Resume, AStreamContinuesOnlyWithReportsOfTheSameModel) {
  const json::object body{{"max_tokens", 40}};
  const std::string reference = run_stream(/*is_chat=*/true, body, {Attempt{}});
  for (const auto& [first, second] :
       {std::pair(MockServer{.has_report = false}, MockServer{.has_report = false}),
        std::pair(MockServer{}, MockServer{.has_report = false}),
        std::pair(MockServer{.model_digest = ""}, MockServer{.model_digest = ""}),
        std::pair(MockServer{}, MockServer{.model_digest = "other"})}) {
    expect_incomplete_prefix(run_stream(/*is_chat=*/true, body, {{first, 15}, {second}}),
                             reference);
  }
}

}  // namespace
}  // namespace kvhandoff::gateway
