#include <numeric>

#include "unit/model/engine_fixture.h"

namespace kvhandoff::model {
namespace {

namespace json = boost::json;
using namespace std::chrono_literals;

std::vector<Token> create_prompt(std::size_t token_count, Token first_token = 0) {
  std::vector<Token> prompt(token_count);
  std::iota(prompt.begin(), prompt.end(), first_token);
  return prompt;
}

json::object create_body(const std::vector<Token>& prompt) {
  return {{"prompt", json::array(prompt.begin(), prompt.end())},
          {"max_tokens", 4},
          {"kv_transfer_params", json::object{{"do_remote_decode", true}}}};
}

class Engines : public EngineFixture {
 protected:
  void expect_text(const json::value& body, const std::vector<Token>& prompt) {
    EXPECT_EQ(json::parse(run_decode(body).body).at_pointer("/choices/0/text"),
              get_expected_text(prompt, 0, 4));
  }

  /// Returns the milliseconds that the prefill took.
  double expect_transfer(const std::vector<Token>& prompt) {
    const std::size_t transfer_count = log.count_events("first_token", "transfer");
    const TimePoint start_time = world.get_time();
    const json::value body = run_prefill(create_body(prompt));
    const Duration prefill_time = world.get_time() - start_time;
    expect_text(body, prompt);
    EXPECT_EQ(log.count_events("first_token", "transfer"), transfer_count + 1);
    return prefill_time / 1.0ms;
  }
};

TEST_F(Engines, TensorParallelRanksShareThePrefillOfAnyPrompt) {
  start_engines(4);
  EXPECT_NEAR(expect_transfer(create_prompt(4000)), 4000 * 0.110 / 4, 2);
  EXPECT_EQ(log.count_events("prefill_end"), 4);
  // These have one block, and fewer blocks than ranks.
  expect_transfer(create_prompt(1));
  expect_transfer(create_prompt(60));
}

TEST_F(Engines, TensorParallelRanksTransferTheLongestPrompt) {
  options.model = {.kv_bytes_per_token = 2, .block_bytes = 4096, .prefill_us_per_token = 1};
  pool_tokens = kMaxPromptTokens;
  start_engines(2);
  std::vector<Token> prompt = create_prompt(kMaxPromptTokens);
  for (Token& token : prompt) token %= kVocabularySize;
  expect_transfer(prompt);
}

TEST_F(Engines, APausedRankHoldsUpItsInstance) {
  start_engines(3);
  nodes[2].process.pause();
  world.schedule_task(200ms, [this] { nodes[2].process.resume(); });
  EXPECT_GT(expect_transfer(create_prompt(1)), 200);
}

TEST_F(Engines, AResetBetweenRanksFailsOnlyTheRunningPrefill) {
  start_engines(3);
  const auto exchange = start_request(kPrefillPort, create_body(create_prompt(4000)));
  world.run_for(20ms);
  world.get_network().reset_connections(nodes[1].process.get_node(), Traffic::kControl);
  EXPECT_EQ(wait_for_response(*exchange).status, 503);
  world.run_for(1s);
  expect_transfer(create_prompt(4000));
}

TEST_F(Engines, AHandoffOfAnotherPromptIsNotUsed) {
  start_engines();
  json::value body = run_prefill(create_body(create_prompt(100)));
  body.at("prompt") = create_body(create_prompt(100, 1)).at("prompt");
  expect_text(body, create_prompt(100, 1));
  EXPECT_EQ(log.count_events("fallback", "content_mismatch"), 1);
}

TEST_F(Engines, APrefillWaitsForTheBlocksOfAnEarlierOne) {
  start_engines();
  const json::value first_body = run_prefill(create_body(create_prompt(3000)));
  json::object body = create_body(create_prompt(3000, 1));
  const auto exchange = start_request(kPrefillPort, body);
  world.run_for(500ms);
  EXPECT_EQ(log.count_events("prefill_start"), 1);
  expect_text(first_body, create_prompt(3000));
  body["kv_transfer_params"] =
      json::parse(wait_for_response(*exchange).body).at("kv_transfer_params");
  expect_text(body, create_prompt(3000, 1));
  EXPECT_EQ(log.count_events("first_token", "transfer"), 2);
}

TEST_F(Engines, ADisconnectCancelsThePrefillOfEitherRole) {
  start_engines();
  for (const std::uint16_t port : {kPrefillPort, kDecodePort}) {
    const EngineNode& node = nodes[port - kPrefillPort];
    auto exchange = start_request(port, create_body(create_prompt(4000)));
    world.run_for(50ms);
    EXPECT_GT(node.get_gauge("pool_blocks_used"), 0);
    exchange.reset();
    world.run_for(50ms);
    EXPECT_EQ(node.get_gauge("pool_blocks_used"), 0);
  }
}

TEST_F(Engines, APrefixHitSavesTimeAndKeepsTheOutput) {
  options.prefix_cache_tokens = 10'000;
  start_engines();
  EXPECT_NEAR(expect_transfer(create_prompt(3200)), 3200 * 0.110, 2);
  EXPECT_NEAR(expect_transfer(create_prompt(3600)), 400 * 0.110, 2);
  const TimePoint start_time = world.get_time();
  expect_text(create_body(create_prompt(4000)), create_prompt(4000));
  EXPECT_NEAR((log.find_events("first_token", "local_prefill").at(0).time - start_time) / 1.0ms,
              400 * 0.110, 2);
}

TEST_F(Engines, AHandoffMovesOnlyTheBlocksThatTheDecodeWorkerLacks) {
  options.prefix_cache_tokens = 10'000;
  start_engines(4);
  // The last two lack fewer blocks than there are ranks.
  for (const auto& [token_count, cached_block_count] :
       {std::pair(3200, 0), {3600, 118}, {3610, 133}, {3650, 133}}) {
    expect_transfer(create_prompt(token_count));
    EXPECT_EQ(log.find_events("transfer_end").back().event.byte_count,
              token_count * 37 - cached_block_count * 1000);
  }
}

TEST_F(Engines, ACancelledPrefillKeepsItsBlocksForTwoConfiguredSteps) {
  options.model.prefill_step_tokens = 1000;
  start_engines();
  auto exchange = start_request(kPrefillPort, create_body(create_prompt(4000)));
  world.run_for(50ms);
  exchange.reset();
  world.run_for(160ms);
  EXPECT_GT(nodes[0].get_gauge("pool_blocks_used"), 0);
  world.run_for(20ms);
  EXPECT_EQ(nodes[0].get_gauge("pool_blocks_used"), 0);
}

TEST_F(Engines, APrefillInstanceReusesThePagesOfACancelledPrefill) {
  options.prefix_cache_tokens = 10'000;
  options.model.prefill_step_tokens = 800;
  start_engines();
  auto exchange = start_request(kPrefillPort, create_body(create_prompt(4000)));
  world.run_for(50ms);
  exchange.reset();
  world.run_for(1s);
  EXPECT_NEAR(expect_transfer(create_prompt(4000)), (4000 - 2 * 800) * 0.110, 2);
}

TEST_F(Engines, AQueuedPromptHitsThePagesOfAnEarlierOne) {
  options.prefix_cache_tokens = 10'000;
  start_engines();
  const Duration initial_time = cpus.kernel_time;
  const auto first = start_request(kDecodePort, create_body(create_prompt(1600)));
  world.run_for(10ms);
  expect_text(create_body(create_prompt(1700)), create_prompt(1700));
  EXPECT_NEAR((cpus.kernel_time - initial_time) / 1.0ms, 1700 * 0.110, 15);
}

class NextTurn : public Engines {
 protected:
  static constexpr int kAnswerTokens = 160;

  void SetUp() override {
    options.prefix_cache_tokens = 10'000;
    options.model.prefill_us_per_token = 1000;
    start_engines();
  }

  /// Returns the only choice.
  json::value run_first_turn(json::object body) {
    body["max_tokens"] = kAnswerTokens;
    body["return_token_ids"] = true;
    return json::parse(run_decode(run_prefill(body)).body).at("choices").at(0);
  }

  /// The local prefill of `body` computes at most one page, and waits for at most one probe.
  void expect_cached_answer(json::object body) {
    body["max_tokens"] = 1;
    const TimePoint start_time = world.get_time();
    EXPECT_EQ(run_decode(body).status, 200);
    EXPECT_LT(world.get_time() - start_time, 35ms);
  }
};

TEST_F(NextTurn, OfAChatHitsTheAssistantMessage) {
  json::array messages{json::object{{"role", "user"}, {"content", "one two three"}}};
  messages.push_back(run_first_turn({{"messages", messages}}).at("message"));
  messages.push_back({{"role", "user"}, {"content", "four"}});
  expect_cached_answer({{"messages", messages}});
}

TEST_F(NextTurn, OfATextHitsTheAppendedText) {
  const std::string text = run_first_turn({{"prompt", "one two"}}).at("text").as_string().c_str();
  expect_cached_answer({{"prompt", "one two" + text + " three"}});
}

TEST_F(NextTurn, OfTokenIdsHitsTheAppendedIds) {
  json::array prompt = run_first_turn({{"prompt", {1, 2}}}).at("token_ids").as_array();
  prompt.insert(prompt.begin(), {1, 2});
  prompt.push_back(3);
  expect_cached_answer({{"prompt", prompt}});
}

}  // namespace
}  // namespace kvhandoff::model
