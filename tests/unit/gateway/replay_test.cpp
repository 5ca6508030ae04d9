// The gateway's side of a replay. tests/connector/test_stream_replay.py has the engine's side.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>
#include <boost/json/parse.hpp>

#include "gateway/openai/engine_request.h"
#include "gateway/openai/output_filter.h"

namespace kvhandoff::gateway {
namespace {

using State = OutputStatus::State;
using testing::HasSubstr;
using testing::Not;

/// One event of an engine. In its text, @ stands for the number of the attempt.
struct Event {
  std::string text;
  /// Empty if no token precedes the event.
  std::string records{};
  /// Whether the gateway withholds it until the next event.
  bool is_held = false;
};
using Events = std::vector<Event>;

Event create_chunk(std::string_view delta, std::string records, std::string_view members = "") {
  return {fmt::format(R"(data: {{"id":"chat@","created":10@,"choices":[{{"delta":{{{}}}{}}}]}})",
                      delta, members),
          std::move(records)};
}

Event create_named_event(std::string_view type, std::string_view members, std::string records = "",
                         bool is_held = false) {
  return {fmt::format("event: {0}\ndata: {{\"type\":\"{0}\"{1}}}", type, members),
          std::move(records), is_held};
}

Events create_chat() {
  return {
      create_chunk(R"("role":"assistant")", R"("digest",1)"),
      create_chunk(R"("reasoning":"a")", ""),
      create_chunk(R"("content":"b")", ",2", R"(,"logprobs":{"content":[{"logprob":-0.10}]})"),
      create_chunk(R"("tool_calls":[{"id":"first@","function":{"name":"f"}}])", ",3,4"),
      create_chunk(R"("tool_calls":[{"function":{"arguments":"{\"id\":\"chat\"}"}}])", ",5"),
      create_chunk(R"("content":"c")", ",6", R"(,"logprobs":{"content":[{"logprob":-1e-07}]})"),
      create_chunk("", ",7", R"(,"finish_reason":"tool_calls")"),
      {"data: [DONE]"},
  };
}

Events create_response() {
  const std::string response =
      R"(,"response":{"id":"resp@","created_at":10@,"metadata":{"id":"resp2","created_at":102})";
  const std::string item = R"({"id":"item@","call_id":"call@"})";
  return {
      create_named_event("response.created", response + "}", "", /*is_held=*/true),
      create_named_event("response.output_item.added", R"(,"item":)" + item, R"("digest",1)"),
      create_named_event("response.output_text.delta", R"(,"item_id":"item@","delta":"a")"),
      create_named_event("response.output_item.done", R"(,"item":)" + item, ",2", /*is_held=*/true),
      create_named_event("response.output_text.delta", R"(,"item_id":"item@","delta":"b")", ",3"),
      create_named_event("response.completed", response + R"(,"output":[)" + item + "]}", ",4"),
  };
}

Events create_message() {
  return {
      create_named_event("message_start", R"(,"message":{"id":"m@","usage":{"input_tokens":@}})",
                         R"("digest",1)", /*is_held=*/true),
      create_named_event("content_block_start", R"(,"content_block":{"id":"tool@"})"),
      create_named_event("content_block_delta", R"(,"delta":{"partial_json":"a"})", ",2"),
      create_named_event("content_block_stop", "", ",3", /*is_held=*/true),
      create_named_event("message_delta", R"(,"delta":{"stop_reason":"tool_use"})"),
      create_named_event("message_stop", ""),
  };
}

std::string format_text(const Event& event, int attempt_number) {
  return boost::replace_all_copy(event.text, "@", std::to_string(attempt_number)) + "\n\n";
}

/// An attempt on an engine that would produce `events`.
class Attempt {
 public:
  Attempt(StreamHistory& history, Events events, int number, std::string& client_output,
          bool is_repeatable = false, std::string_view model_digest = "model")
      : parser(history, /*tracks_tokens=*/false),
        events_(std::move(events)),
        number_(number),
        client_output_(client_output),
        replayed_byte_count_(parser.get_replay_records().size()) {
    state = parser
                .record_report(fmt::format(
                    R"({{"prompt_token_count":1,"max_tokens":9,"model_digest":"{}",)"
                    R"("is_repeatable":{},"is_resumable":false,"resumed_token_count":0}})",
                    model_digest, is_repeatable))
                .state;
  }

  /// Sends the events before index `end`.
  State send_events(std::size_t end = SIZE_MAX) {
    for (; next_index_ < std::min(end, events_.size()); ++next_index_) {
      const Event& event = events_[next_index_];
      std::string input = format_text(event, number_);
      if (sends_records && !event.records.empty()) {
        const std::size_t skipped_count = std::min(replayed_byte_count_, event.records.size());
        replayed_byte_count_ -= skipped_count;
        input.insert(0, fmt::format("replay: {}\n", event.records.substr(skipped_count)));
      }
      state = parser.filter_events(input, client_output_).state;
    }
    return state;
  }

  StreamParser parser;
  State state;
  bool sends_records = true;

 private:
  const Events events_;
  const int number_;
  std::string& client_output_;
  std::size_t replayed_byte_count_;
  std::size_t next_index_ = 0;
};

class Replay : public testing::Test {
 protected:
  Attempt start_attempt(Events events) {
    return {history_, std::move(events), ++attempt_count_, output_, is_repeatable_};
  }

  StreamHistory history_;
  std::string output_;
  int attempt_count_ = 0;
  bool is_repeatable_ = false;
};

TEST_F(Replay, TwoCutsAtAnyEventsGiveTheStreamOfTheFirstAttempt) {
  for (const Events& events : {create_chat(), create_response(), create_message()}) {
    std::string expected_output;
    for (const Event& event : events) expected_output += format_text(event, 1);
    // Tool calls after a cut would have the identifiers of a later attempt.
    const auto normalize_output = [](std::string text) {
      for (const char* old_text : {"first2", "first3"})
        boost::replace_all(text, old_text, "first1");
      return text;
    };
    for (std::size_t first_cut = 2; first_cut < events.size(); ++first_cut) {
      for (std::size_t second_cut = 0; second_cut < events.size(); ++second_cut) {
        SCOPED_TRACE(fmt::format("cuts {} and {}", first_cut, second_cut));
        history_ = {};
        output_.clear();
        attempt_count_ = 0;
        for (const std::size_t cut : {first_cut, second_cut}) {
          ASSERT_EQ(start_attempt(events).send_events(cut), State::kOpen);
          ASSERT_TRUE(history_.is_resumable());
        }
        ASSERT_EQ(start_attempt(events).send_events(), State::kComplete);
        EXPECT_EQ(normalize_output(output_), expected_output);
      }
    }
  }
}

// Without a limit from the client, vLLM states what its --max-model-len leaves.
TEST_F(Replay, ResponseContinuesOnAnInstanceWithAnotherContextLength) {
  Events events = create_response();
  boost::replace_all(events[0].text, R"("metadata")", R"("max_output_tokens":@000,"metadata")");
  ASSERT_EQ(start_attempt(events).send_events(3), State::kOpen);
  EXPECT_EQ(start_attempt(events).send_events(), State::kComplete);
}

TEST_F(Replay, HasOnlyTheRecordsOfDeliveredEvents) {
  Attempt first = start_attempt(create_response());
  first.send_events(4);
  EXPECT_EQ(first.parser.get_replay_records(), R"("digest",1)");
  first.send_events(5);
  EXPECT_EQ(first.parser.get_replay_records(), R"("digest",1,2,3)");
}

// vLLM signs and closes the thinking block of a request that it aborts.
TEST_F(Replay, MessageThatIsAbortedInsideAThinkingBlockContinues) {
  const auto create_thinking = [](std::string records) {
    return create_named_event("content_block_delta", R"(,"delta":{"thinking":"a"})",
                              std::move(records));
  };
  const Events events = {
      create_message().front(),
      create_thinking(""),
      create_thinking(",2"),
      create_named_event("content_block_delta",
                         R"(,"delta":{"type":"signature_delta","signature":"s"})"),
      create_named_event("content_block_stop", ""),
      create_named_event("message_stop", "")};
  const Event error = create_named_event("error", R"(,"error":{"type":"overloaded_error"})");
  ASSERT_EQ(start_attempt({events[0], events[1], events[3], events[4], error}).send_events(),
            State::kEngineFailed);
  ASSERT_EQ(start_attempt(events).send_events(), State::kComplete);

  std::string expected_output;
  for (const Event& event : events) expected_output += format_text(event, 1);
  EXPECT_EQ(output_, expected_output);
}

TEST_F(Replay, DifferenceInAnyEventDeliversNothingAndKeepsTheFirstAttemptValid) {
  const std::vector<std::tuple<int, const char*, const char*>> edits = {
      {0, "assistant", "user"}, {1, "reasoning", "content"}, {2, "-0.10", "-0.11"},
      {3, "\"f\"", "\"g\""},    {3, "first@", "chat@"},      {4, "chat\\", "other\\"}};
  Attempt first = start_attempt(create_chat());
  first.send_events(5);
  const std::string old_output = output_;
  for (const auto& [index, old_text, new_text] : edits) {
    Events events = create_chat();
    boost::replace_first(events[index].text, old_text, new_text);
    EXPECT_EQ(start_attempt(events).send_events(), State::kDiverged) << new_text;
  }
  Events short_events = create_chat();
  short_events.erase(short_events.begin() + 4, short_events.end() - 1);
  EXPECT_EQ(start_attempt(short_events).send_events(), State::kDiverged);
  EXPECT_EQ(output_, old_output);
  EXPECT_EQ(first.send_events(6), State::kOpen);
  EXPECT_EQ(start_attempt(create_chat()).send_events(), State::kComplete);
}

TEST_F(Replay, SampledStreamNeverContinuesWithoutAConfirmation) {
  for (const Events& events : {create_chat(), create_response(), create_message()}) {
    history_ = {};
    start_attempt(events).send_events(3);
    const std::string old_output = output_;
    Attempt second = start_attempt(events);
    second.sends_records = false;
    EXPECT_EQ(second.send_events(), State::kDiverged);
    EXPECT_EQ(output_, old_output);
    EXPECT_EQ(start_attempt(events).send_events(), State::kComplete);
  }
}

TEST_F(Replay, SampledStreamWithoutRecordsCannotContinue) {
  Attempt first = start_attempt(create_chat());
  first.sends_records = false;
  first.send_events(2);
  EXPECT_FALSE(history_.can_continue());
}

TEST_F(Replay, NeedsTheSameModel) {
  start_attempt(create_chat()).send_events(2);
  EXPECT_EQ(Attempt(history_, create_chat(), 2, output_, false, "other").state,
            State::kEngineFailed);
}

TEST_F(Replay, GreedyStreamIsRepeatedWithoutAConfirmationAndThenHasNoRecords) {
  is_repeatable_ = true;
  const Events events = {create_chunk(R"("content":"a")", R"("digest",1)"),
                         create_chunk(R"("content":"b")", ",2"),
                         create_chunk(R"("content":"c")", ",3"),
                         {"data: [DONE]"}};
  start_attempt(events).send_events(1);
  start_attempt(events).send_events(2);
  attempt_count_ = 0;  // A repetition has the id of the request.
  Attempt third = start_attempt(events);
  third.sends_records = false;
  EXPECT_EQ(third.send_events(3), State::kOpen);
  EXPECT_FALSE(history_.is_resumable());
  EXPECT_EQ(third.parser.get_replay_records(), "");
  EXPECT_EQ(start_attempt(events).send_events(), State::kComplete);
  std::string expected_output;
  for (const Event& event : events) expected_output += format_text(event, 1);
  EXPECT_EQ(output_, expected_output);
}

Events create_chat_with_usage(std::string_view delta) {
  return {create_chunk(delta, "", R"(,"finish_reason":"stop")"),
          {R"(data: {"id":"chat@","created":10@,"choices":[],"usage":{"completion_tokens":@}})"},
          {"data: [DONE]"}};
}

TEST_F(Replay, RepetitionAfterTheUsageChunkAddsOnlyTheLastEvent) {
  is_repeatable_ = true;
  const Events events = create_chat_with_usage(R"("content":"a")");
  start_attempt(events).send_events(2);
  const std::string delivered_output = output_;

  ASSERT_TRUE(history_.can_continue());
  EXPECT_EQ(start_attempt(events).send_events(), State::kComplete);
  EXPECT_EQ(output_, delivered_output + "data: [DONE]\n\n");
}

TEST_F(Replay, RepetitionAfterTheUsageChunkMustHaveTheSameTextAndThatChunk) {
  is_repeatable_ = true;
  const Events events = create_chat_with_usage(R"("content":"a")");
  start_attempt(events).send_events(2);
  const std::string delivered_output = output_;

  for (const Events& other_events : {create_chat_with_usage(R"("content":"ab")"),
                                     Events{events[0], events[2]}, Events{events[1], events[2]}}) {
    EXPECT_EQ(start_attempt(other_events).send_events(), State::kDiverged);
    EXPECT_EQ(output_, delivered_output);
  }
}

TEST_F(Replay, DivergedRepetitionKeepsTheHistory) {
  is_repeatable_ = true;
  const auto repeat_stream = [this](std::string_view delta) {
    Attempt attempt = start_attempt({create_chunk(delta, "")});
    return attempt.send_events();
  };
  repeat_stream(R"("reasoning":"a")");
  EXPECT_EQ(repeat_stream(R"("content":"b")"), State::kDiverged);
  output_.clear();
  EXPECT_EQ(repeat_stream(R"("reasoning":"a","content":"c")"), State::kOpen);
  EXPECT_THAT(output_, HasSubstr(R"({"reasoning":"","content":"c"})"));
}

TEST_F(Replay, OutputOfOneAttemptOutdatesTheOther) {
  Attempt first = start_attempt(create_chat());
  first.send_events(2);
  Attempt second = start_attempt(create_chat());
  second.send_events(2);
  EXPECT_FALSE(first.parser.is_outdated());
  EXPECT_FALSE(second.parser.has_unrepeated_text());

  first.send_events(3);
  EXPECT_TRUE(second.parser.is_outdated());
  const std::string old_output = output_;
  EXPECT_EQ(second.send_events(), State::kDiverged);
  EXPECT_EQ(output_, old_output);

  Attempt third = start_attempt(create_chat());
  EXPECT_TRUE(third.parser.has_unrepeated_text());
  third.send_events(4);
  EXPECT_TRUE(first.parser.is_outdated());
  EXPECT_EQ(third.send_events(), State::kComplete);
}

TEST_F(Replay, StreamWithTooManyRecordsKeepsItsIdentifiersButCannotMoveAgain) {
  Events events = create_chat();
  events[2].records = std::string(kMaxReplayRecordBytes, '1');
  start_attempt(events).send_events(2);
  Attempt second = start_attempt(events);
  second.send_events(3);
  EXPECT_FALSE(history_.can_continue());
  EXPECT_EQ(second.send_events(), State::kComplete);
  EXPECT_THAT(output_, Not(HasSubstr("chat2")));
}

/// Returns the parameter `replay` of the decode request, or null.
boost::json::value get_replay_parameter(const char* path, const std::string& members) {
  const std::string body =
      "{" + members + R"(,"kv_transfer_params":{"replay":"x","replayed_token_ids":[1]}})";
  const EngineRequest request({.path = path, .body = body}, "id", /*hashes_prefixes=*/false);
  EXPECT_THAT(request.create_prefill_request("").body, Not(HasSubstr("replay")));
  const std::string decode_body = request.create_decode_request("", false, R"("digest",1)").body;
  EXPECT_THAT(decode_body, Not(HasSubstr("replayed_token_ids")));
  return boost::json::parse(decode_body).at(kTransferParameters).as_object()["replay"];
}

TEST(ReplayRequest, HasOnlyTheRecordsOfTheGateway) {
  for (const char* path : kHandoffPaths) {
    EXPECT_EQ(get_replay_parameter(path, R"("stream":true,"n":2)"), R"("digest",1)");
    EXPECT_EQ(get_replay_parameter(path, R"("stream":false)"), nullptr);
  }
}

// Only the instance knows whether it runs the tool, and then it records nothing.
TEST(ReplayRequest, HasTheRecordsWhateverToolsItLists) {
  EXPECT_EQ(get_replay_parameter(kResponsesPath, R"("stream":true,"tools":[{"type":"shell"}])"),
            R"("digest",1)");
}

TEST(ReplayRequest, ExcludesBatchesAndWeightVersions) {
  EXPECT_EQ(get_replay_parameter(kCompletionsPath, R"("stream":true,"prompt":["a","b"])"), nullptr);
  EXPECT_EQ(get_replay_parameter(kChatPath, R"("stream":true,"return_weight_versions":true)"),
            nullptr);
}

}  // namespace
}  // namespace kvhandoff::gateway
