// Gateways know which instances hold the history of a conversation.
#include <gtest/gtest-spi.h>

#include <set>

#include "backends/fake/tokenizer.h"
#include "unit/serving/traffic_fixture.h"

namespace kvhandoff::simulation {
namespace {

class HistoryPlacement : public TrafficFixture {
 protected:
  void start_fleet(std::size_t cache_tokens = 1'000'000) {
    start_cluster({.pod_count = 8,
                   .ranks_per_pod = 1,
                   .worker_count = 4,
                   .gateway_count = 2,
                   .rank_pool_blocks = 256,
                   .worker_pool_blocks = 256,
                   .prefix_cache_tokens = cache_tokens},
                  FaultExtent::kAnyNode);
  }
  void start_small_fleet(bool allows_history_transfer = true) {
    start_cluster({.pod_count = 2,
                   .ranks_per_pod = 1,
                   .rank_pool_blocks = 1024,
                   .worker_pool_blocks = 1024,
                   .prefix_cache_tokens = 1'000'000,
                   .allows_history_transfer = allows_history_transfer},
                  FaultExtent::kAnyNode);
  }
  /// Each prompt of a conversation starts with the earlier ones.
  Client& start_turn(model::Token conversation, std::size_t token_count,
                     std::size_t gateway_index = 0, std::vector<http::Header> headers = {}) {
    return simulation_->start_request({.request_id = "turn-" + std::to_string(++turn_count_),
                                       .prompt = std::vector(token_count, conversation + 1000),
                                       .extra_headers = std::move(headers)},
                                      gateway_index);
  }
  void restart_nodes(const std::string& target) {
    start_fault({.kind = FaultKind::kKill, .target = target, .duration = 100ms});
  }

  int turn_count_ = 0;
};

TEST_F(HistoryPlacement, AnotherGatewayFindsTheNextTurnAtOnce) {
  start_fleet();
  expect_completion(start_turn(0, 1000));
  for (std::size_t index = 1; index <= 6; ++index) {
    EXPECT_LT(expect_completion(start_turn(0, 1000 + 100 * index, index % 2)), 350ms);
  }
}

// Each agent has more keys than one message takes, and the oldest conversation's come last.
TEST_F(HistoryPlacement, RestartedGatewayLearnsEveryHistory) {
  start_cluster(
      {.pod_count = 2,
       .ranks_per_pod = 1,
       .worker_count = 2,
       .model = {.kv_bytes_per_token = 1, .block_bytes = 4096, .prefill_us_per_token = 20},
       .prefix_cache_tokens = 10'000'000},
      FaultExtent::kAnyNode);
  for (model::Token conversation = 0; conversation < 400; ++conversation) {
    expect_completion(start_turn(conversation, 2000));
  }
  restart_nodes("gateway");
  simulation_->run_for(500ms);
  const Duration device_time = get_fleet().get_shared_cpus().kernel_time;
  // A prompt that ends within the earlier one has none of its last keys.
  for (model::Token conversation = 0; conversation < 400; ++conversation) {
    expect_completion(start_turn(conversation, 1500));
  }
  EXPECT_LT(get_fleet().get_shared_cpus().kernel_time - device_time, 400 * 20 * 20us);
}

TEST_F(HistoryPlacement, RestartedInstanceAttractsNoTurn) {
  start_fleet();
  Clients first_turns;
  for (model::Token conversation = 0; conversation < 8; ++conversation) {
    first_turns.push_back(&start_turn(conversation, 500));
    expect_completion(*first_turns.back());
  }
  for (const char* target : {"pod", "decode"}) restart_nodes(target);
  simulation_->run_for(10s);
  int return_count = 0;
  for (model::Token conversation = 0; conversation < 8; ++conversation) {
    Client& client = start_turn(conversation, 600);
    expect_completion(client);
    return_count += client.get_pod() == first_turns[conversation]->get_pod() ? 1 : 0;
  }
  EXPECT_LE(return_count, 4);
}

TEST_F(HistoryPlacement, CancelledPromptAttractsNoTurn) {
  start_fleet();
  std::set<std::string> pods;
  for (int index = 0; index < 8; ++index) {
    Client& client = start_turn(0, 4000);
    simulation_->run_for(10ms);
    client.disconnect();
    simulation_->run_for(200ms);
  }
  // With a recorded history, a turn asks its decode instance first, and names no pod yet.
  for (const auto& logged : events_->find_events("dispatch")) pods.insert(logged.event.domain.pod);
  EXPECT_FALSE(pods.contains(""));
  EXPECT_GT(pods.size(), 2);
}

TEST_F(HistoryPlacement, TurnAfterTheLossOfItsPodComputesOnlyItsNewTokens) {
  start_fleet();
  Client& first = start_turn(0, 4000);
  expect_completion(first);
  start_fault({.kind = FaultKind::kKill, .target = first.get_pod(), .duration = 5s});
  simulation_->run_for(1s);
  EXPECT_LT(expect_completion(start_turn(0, 4600, /*gateway_index=*/1)), 1s);
}

// The cached turns of the only idle rank make any other one's queue seem cheaper to a cold prompt.
class ColdPromptPlacement : public HistoryPlacement {
 protected:
  /// Returns the time of a prompt of 6 s, which arrives about 24 s after a long prompt for each of
  /// the other ranks.
  Duration run_cold_prompt(std::size_t long_token_count) {
    start_cluster({.pod_count = 9,
                   .ranks_per_pod = 1,
                   .worker_count = 18,
                   .rank_pool_blocks = 1024,
                   .worker_pool_blocks = 1024,
                   .prefix_cache_tokens = 1'000'000,
                   .allows_history_transfer = false});
    // The streams' delay keeps the turns off the decode workers.
    for (int index = 0; index < 36; ++index) start_request(10, 500);
    simulation_->run_for(1s);
    Clients long_clients;
    for (model::Token conversation = 2; conversation < 10; ++conversation) {
      long_clients.push_back(&start_turn(conversation, long_token_count));
      simulation_->run_for(100ms);
    }
    simulation_->run_for(2s);
    for (std::size_t token_count = 1000; token_count <= 21'000; token_count += 500) {
      expect_completion(start_turn(1, token_count));
    }
    const Duration time = expect_completion(start_turn(0, 6000));
    EXPECT_EQ(wait_for_requests(long_clients).error_count, 0);
    return time;
  }
};

TEST_F(ColdPromptPlacement, TakesTheIdleRankIfTheOtherQueuesExceedTheLimit) {
  EXPECT_LT(run_cold_prompt(/*long_token_count=*/30'000), 6500ms);
}

TEST_F(ColdPromptPlacement, TakesTheIdleRankIfItCannotOvertakeLongerPrompts) {
  EXPECT_LT(run_cold_prompt(/*long_token_count=*/40'000), 6500ms);
}

// The cache evicts the three short conversations before the prompt that they have overtaken.
TEST_F(HistoryPlacement, OvertakenPromptIsFoundWhileItIsCached) {
  start_cluster({.pod_count = 8,
                 .ranks_per_pod = 1,
                 .rank_pool_blocks = 1024,
                 .worker_pool_blocks = 1024,
                 .prefix_cache_tokens = 8500,
                 .allows_history_transfer = false},
                FaultExtent::kAnyNode);
  for (int index = 1; index < 8; ++index) {
    start_fault(
        {.kind = FaultKind::kKill, .target = "pod/" + std::to_string(index), .duration = 25s});
  }
  simulation_->run_for(2s);
  // The streams' delay keeps the turns off the decode worker.
  for (int index = 0; index < 4; ++index) start_request(10, 1000);
  for (const model::Token conversation : {1, 2, 3})
    expect_completion(start_turn(conversation, 2000));
  const Client& cold = start_turn(4, 4000);
  simulation_->run_for(200ms);
  for (const std::size_t token_count : {2100, 2200}) {
    for (const model::Token conversation : {1, 2, 3}) {
      expect_completion(start_turn(conversation, token_count));
    }
  }
  ASSERT_FALSE(cold.has_output());
  expect_completion(cold);
  expect_completion(start_turn(5, 2500));
  simulation_->run_for(20s);
  restart_nodes("decode");
  simulation_->run_for(5s);
  EXPECT_LT(expect_completion(start_turn(4, 4100)), 500ms);
}

class HistoryCopy : public HistoryPlacement, public ::testing::WithParamInterface<FaultKind> {
 protected:
  /// Removes the two holders of a paused conversation in turn, and returns its next turn's time.
  Duration remove_holders(bool is_pod_first) {
    start_fleet();
    const Client& first = start_turn(1, 5000);
    std::array holders{wait_for_admission().node, std::string()};
    expect_completion(first);
    holders[1] = first.get_pod();
    if (is_pod_first) std::ranges::reverse(holders);
    for (const std::string& holder : holders) {
      start_fault({.kind = GetParam(), .target = holder, .duration = 2s});
      simulation_->run_for(5s);
    }
    return expect_completion(start_turn(1, 5100));
  }
};

TEST_P(HistoryCopy, OutlastsThePodAndThenTheDecodeWorker) {
  EXPECT_LT(remove_holders(/*is_pod_first=*/true), 500ms);
}

TEST_P(HistoryCopy, OutlastsTheDecodeWorkerAndThenThePod) {
  EXPECT_LT(remove_holders(/*is_pod_first=*/false), 500ms);
}

INSTANTIATE_TEST_SUITE_P(Losses, HistoryCopy,
                         ::testing::Values(FaultKind::kKill, FaultKind::kDrain));

TEST_F(HistoryPlacement, HistoryWithBothHoldersGetsNoCopy) {
  start_fleet();
  const Client& first = start_turn(1, 5000);
  expect_completion(first);
  restart_nodes(first.get_pod() == "pod/0" ? "pod/1" : "pod/0");
  simulation_->run_for(10s);
  EXPECT_EQ(events_->count_events("history_load"), 0);
}

class PlannedRoll : public HistoryPlacement {
 protected:
  /// An offer-only request for this prompt would be too slow for a handover.
  static constexpr std::size_t kPromptTokens = 10'000;

  /// Returns at the first token of the conversation 1, and sets `worker_`.
  Client& start_stream(std::uint32_t max_tokens, std::optional<Duration> timeout = {}) {
    start_fleet();
    Client& client = simulation_->start_request({.request_id = "stream",
                                                 .prompt = std::vector(kPromptTokens, 1001U),
                                                 .max_tokens = max_tokens,
                                                 .timeout = timeout});
    worker_ = wait_for_admission().node;
    EXPECT_TRUE(simulation_->run_until([&] { return client.has_output(); }, 15s));
    return client;
  }
  void drain_node(const std::string& target) {
    start_fault({.kind = FaultKind::kScaleDown, .target = target});
  }
  /// Appends a message to the only chat, and returns its completed turn.
  const Client& run_chat_turn(std::size_t word_count, std::size_t gateway_index) {
    std::string text;
    for (std::size_t index = 0; index < word_count; ++index) text += "abc ";
    append_message("user", text);
    Client& client =
        simulation_->start_request({.request_id = "turn-" + std::to_string(++turn_count_),
                                    .prompt = tokens_,
                                    .is_chat = true,
                                    .messages = messages_},
                                   gateway_index);
    expect_completion(client);
    append_message("assistant", "xyz");
    return client;
  }

  std::string worker_;

 private:
  void append_message(const std::string& role, const std::string& text) {
    if (!messages_.empty()) messages_ += ',';
    messages_ += R"({"role":")" + role + R"(","content":")" + text + R"("})";
    model::append_role_token(role, tokens_);
    model::append_text_tokens(text, tokens_);
  }

  std::string messages_;
  std::vector<model::Token> tokens_;
};

TEST_F(PlannedRoll, StreamLoadsItsHistoryFromTheWorkerThatItLeaves) {
  Client& stream = start_stream(/*max_tokens=*/100);
  drain_node(stream.get_pod());
  simulation_->run_for(1s);
  drain_node(worker_);
  expect_completion(stream);
  EXPECT_EQ(events_->count_events("first_token"), 2);
  const auto loads = events_->find_events("history_load_end", "loaded");
  EXPECT_TRUE(std::ranges::any_of(
      loads, [](const LoggedEvent& load) { return load.event.request_id == "stream"; }));
  EXPECT_LT(stream.get_max_token_gap(), 500ms);
}

TEST_F(PlannedRoll, StreamOutlastsTheDrainOfItsPodAndThenTheCrashOfItsWorker) {
  Client& stream = start_stream(/*max_tokens=*/200);
  drain_node(stream.get_pod());
  simulation_->run_for(4s);
  restart_nodes(worker_);
  expect_completion(stream);
  EXPECT_EQ(events_->count_events("first_token"), 2);
  EXPECT_LT(stream.get_max_token_gap(), 1s);
}

TEST_F(PlannedRoll, StreamThatEndsOnItsDrainingWorkerLeavesACopy) {
  Client& stream = start_stream(/*max_tokens=*/20, /*timeout=*/35s);
  drain_node(stream.get_pod());
  drain_node(worker_);
  expect_completion(stream);
  EXPECT_EQ(events_->count_events("hedge"), 0);
  // vLLM would reject an offer-only request now.
  EXPECT_GE(events_->count_events("history_load_end", "loaded"), 1);
  simulation_->run_for(5s);
  EXPECT_LT(expect_completion(start_turn(1, kPromptTokens + 100, /*gateway_index=*/1)), 500ms);
}

TEST_F(PlannedRoll, HistoryOutlastsTheDrainOfBothHoldersRightAfterItsTurn) {
  Client& stream = start_stream(/*max_tokens=*/2);
  expect_completion(stream);
  drain_node(stream.get_pod());
  drain_node(worker_);
  simulation_->run_for(5s);
  EXPECT_LT(expect_completion(start_turn(1, kPromptTokens + 100, /*gateway_index=*/1)), 500ms);
}

// A known issue: the test fails once that is fixed.
TEST_F(PlannedRoll, RestartedGatewayCopiesNoIdleHistory) {
  Client& stream = start_stream(/*max_tokens=*/2);
  expect_completion(stream);
  restart_nodes("gateway/0");
  for (const std::string& holder : {stream.get_pod(), worker_}) {
    simulation_->run_for(3s);
    drain_node(holder);
  }
  simulation_->run_for(3s);
  const Duration turn_time = expect_completion(start_turn(1, kPromptTokens + 100));
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(turn_time, 500ms), "turn_time");
}

TEST_F(PlannedRoll, OnlyTheLatestTurnOfAChatGetsACopy) {
  start_fleet();
  run_chat_turn(5000, /*gateway_index=*/0);
  const Client& latest = run_chat_turn(1500, /*gateway_index=*/1);
  simulation_->run_for(5s);
  drain_node(latest.get_pod());
  simulation_->run_for(5s);
  std::set<std::string> copy_ids;
  for (const auto& logged : events_->find_events("history_load")) {
    if (logged.event.request_id.find("-copy-") != std::string::npos)
      copy_ids.insert(logged.event.request_id);
  }
  EXPECT_EQ(copy_ids, std::set<std::string>{"turn-2-copy-1"});
}

TEST_F(HistoryPlacement, TurnLoadsItsHistoryFromADecodeInstanceWithALongQueue) {
  start_small_fleet();
  for (const model::Token conversation : {0, 1}) expect_completion(start_turn(conversation, 8000));
  restart_nodes("pod");
  simulation_->run_for(10s);
  Client& long_turn = start_turn(0, 12'000);
  simulation_->run_for(100ms);
  EXPECT_LT(expect_completion(start_turn(1, 9000)), 1500ms);
  EXPECT_GE(events_->count_events("history_load_end", "loaded"), 1);
  expect_completion(long_turn);
}

TEST_F(HistoryPlacement, TurnWaitsBeyondTheLimitForTheDecodeInstanceWithItsHistory) {
  start_small_fleet(/*allows_history_transfer=*/false);
  for (const model::Token conversation : {0, 1}) expect_completion(start_turn(conversation, 8000));
  restart_nodes("pod");
  simulation_->run_for(10s);
  Client& long_turn = start_turn(0, 12'000);
  simulation_->run_for(100ms);
  // The queue of 3.9 s is above the limit for a burst.
  Client& turn = start_turn(1, 9000);
  EXPECT_LT(expect_completion(turn), 6s);
  EXPECT_FALSE(turn.has_used_transfer());
  expect_completion(long_turn);
}

TEST_F(HistoryPlacement, TurnOvertakesColdPromptsAfterALargeLoss) {
  start_small_fleet();
  Client& first = start_turn(0, 4000);
  expect_completion(first);
  restart_nodes("decode");
  simulation_->run_for(5s);
  start_fault({.kind = FaultKind::kKill,
               .target = first.get_pod() == "pod/0" ? "pod/1" : "pod/0",
               .duration = 20s});
  simulation_->run_for(2s);
  Client& cold_prompt = start_turn(1, 2500);
  simulation_->run_for(100ms);
  EXPECT_LT(expect_completion(start_turn(0, 4100)), 500ms);
  expect_completion(cold_prompt);
}

TEST_F(HistoryPlacement, ColdPromptThatTurnsOvertakeIsNotOverdue) {
  start_cluster({.pod_count = 1,
                 .ranks_per_pod = 1,
                 .rank_pool_blocks = 1024,
                 .worker_pool_blocks = 1024,
                 .prefix_cache_tokens = 1'000'000,
                 .allows_history_transfer = false});
  // The streams' delay keeps the turns off the decode worker.
  for (int index = 0; index < 4; ++index) start_request(10, 500);
  expect_completion(start_turn(1, 4000));
  const Client& cold = start_turn(2, 5000);
  const TimePoint start_time = get_time();
  simulation_->run_for(500ms);
  for (std::size_t token_count = 4500; token_count <= 6000; token_count += 500) {
    expect_completion(start_turn(1, token_count));
  }
  simulation_->run_for(start_time + 6s - get_time());
  ASSERT_FALSE(cold.has_output());
  const std::vector<serving::Gauge> gauges = get_gateway().get_gauges();
  const auto is_overdue_gauge = [](const auto& gauge) { return gauge.name == "overdue_requests"; };
  EXPECT_EQ(std::ranges::find_if(gauges, is_overdue_gauge)->value, 0);
}

TEST_F(HistoryPlacement, SessionHeaderKeepsPromptsWithoutACommonPrefixOnOneInstance) {
  start_fleet();
  std::set<std::string> pods;
  for (model::Token index = 0; index < 6; ++index) {
    Client& client = start_turn(index, 200, index % 2, {{"X-Session-ID", std::string(4000, 's')}});
    expect_completion(client);
    pods.insert(client.get_pod());
  }
  EXPECT_EQ(pods.size(), 1);
}

TEST_F(HistoryPlacement, RestartedPodGetsNewConversationsWithASharedSystemPrompt) {
  start_small_fleet();
  const auto run_first_turn = [&] {
    std::vector<model::Token> prompt(1000, 2000 + ++turn_count_);
    std::fill_n(prompt.begin(), 384, 1000);
    Client& client = simulation_->start_request(
        {.request_id = "turn-" + std::to_string(turn_count_), .prompt = prompt}, 0);
    expect_completion(client);
    return client.get_pod();
  };
  for (int index = 0; index < 4; ++index) run_first_turn();
  restart_nodes("pod/0");
  simulation_->run_for(200ms);
  run_first_turn();
  simulation_->run_for(5s);
  // Each turn compares one idle rank at random, so the expected count is 16.
  std::multiset<std::string> pods;
  for (int index = 0; index < 32; ++index) pods.insert(run_first_turn());
  EXPECT_GE(pods.count("pod/0"), 8);
}

}  // namespace
}  // namespace kvhandoff::simulation
