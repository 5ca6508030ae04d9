// A prefill instance loads the last answer from the decode worker, as a gateway plans it.
#include "gateway/gateway.h"
#include "unit/model/engine_fixture.h"

namespace kvhandoff::model {
namespace {

namespace json = boost::json;
using namespace std::chrono_literals;
using Tokens = std::vector<Token>;

json::object create_body(const Tokens& prompt, std::uint32_t max_tokens = 4) {
  return {{"prompt", json::array(prompt.begin(), prompt.end())}, {"max_tokens", max_tokens}};
}

Tokens append_message(Tokens prompt, Token token, std::size_t token_count = 1000) {
  prompt.insert(prompt.end(), token_count, token);
  return prompt;
}

/// The parameter is the number of ranks.
class History : public EngineFixture, public testing::WithParamInterface<std::uint32_t> {
 protected:
  static constexpr std::uint16_t kGatewayPort = 8004;
  static constexpr std::uint32_t kAnswerTokens = 400;

  void SetUp() override {
    options.prefix_cache_tokens = 100'000;
    options.model.prefill_us_per_token = 500;
    options.model.decode_step_us = kMaxDecodeStepUs;
    simulation::Process& process = world.start_process("gateway");
    gateway_ = gateway::create_gateway(process, {.trackers = options.trackers,
                                                 .secret = {},
                                                 .default_timeout = 100s,
                                                 .on_event = log.create_sink(process)});
    server_ = http::start_server(process, {.address = {.port = kGatewayPort}});
    gateway_->add_routes(*server_);
    start_engines(GetParam());
    history_ = Tokens(1500, 1);
    run_turn(history_, kAnswerTokens);
    const Tokens answer = tokenize_answer(compute_reference(options.model, history_), kAnswerTokens,
                                          AnswerFormat::kTokenIds);
    history_.insert(history_.end(), answer.begin(), answer.end());
  }

  http::Response run_turn(const Tokens& prompt, std::uint32_t max_tokens = 4) {
    const auto exchange = http::create_client(client_process, {.port = kGatewayPort}, "")
                              ->start_exchange({"POST",
                                                "/v1/completions",
                                                {{"Content-Type", "application/json"}},
                                                json::serialize(create_body(prompt, max_tokens))},
                                               [] {});
    EXPECT_TRUE(world.run_until([&] { return exchange->is_complete(); }, 60s));
    return exchange->get_response();
  }

  [[nodiscard]] bool is_correct(const http::Response& response, const Tokens& prompt) const {
    EXPECT_EQ(response.status, 200) << response.body;
    return json::parse(response.body).at_pointer("/choices/0/text") ==
           get_expected_text(prompt, 0, 4);
  }

  /// Whether the turn that loads the history is correct, then another one that hits it on the
  /// ranks, and then one that hits the first on the decode worker.
  std::array<bool, 3> run_later_turns() {
    const Tokens prompt = append_message(history_, 2);
    const bool is_turn_correct = is_correct(run_turn(prompt), prompt);
    const Tokens branch = append_message(history_, 3);
    const Tokens continuation = append_message(prompt, 4);
    const std::array results{is_turn_correct,
                             is_correct(run_decode(run_prefill(create_body(branch))), branch),
                             is_correct(run_decode(create_body(continuation)), continuation)};
    EXPECT_EQ(log.count_events("history_load_end", "loaded"), 1);
    EXPECT_EQ(log.count_events("first_token", "transfer"), 3);
    return results;
  }

  /// The prompt of the first turn, and its answer.
  Tokens history_;

 private:
  std::unique_ptr<gateway::Gateway> gateway_;
  std::unique_ptr<http::Server> server_;
};

TEST_P(History, IsLoadedInWholeBlocksAndKeepsTheOutput) {
  EXPECT_EQ(run_later_turns(), (std::array{true, true, true}));
  // The ranks have 1,488 tokens and the decode worker 1,888. Block 69 begins in token 1,864.
  std::size_t history_bytes = 0;
  for (const simulation::LoggedEvent& end : log.find_events("transfer_end")) {
    if (end.event.domain.pod == "decode/0") history_bytes += end.event.byte_count.value_or(0);
  }
  EXPECT_EQ(history_bytes, (69 - 54) * 1000);
  EXPECT_EQ(log.find_events("compute_end").at(1).event.token_count, 2900 - 1864);
}

TEST_P(History, WithOneWrongBitChangesTheOutputOfEachTurnThatUsesIt) {
  const std::size_t rank = GetParam() - 1;
  // A pool hands out its lowest address first.
  std::byte* const first_byte = nodes[rank].pool.allocate(1).value().get_block(0).data();
  on_event = [&, rank](const Event& event) {
    if (event.name == "transfer_end" && event.domain.pod == "decode/0" &&
        log.find_events("transfer_end").back().node == "engine/" + std::to_string(rank)) {
      *first_byte ^= std::byte{1};
    }
  };
  EXPECT_EQ(run_later_turns(), (std::array{false, false, false}));
  on_event = ignore_event;
  const Tokens other_prompt(1000, 5);
  EXPECT_TRUE(is_correct(run_turn(other_prompt), other_prompt));
}

TEST_P(History, IsComputedIfARankHasNoFreeBlocksForItsLoad) {
  BlockPool& pool = nodes[GetParam() - 1].pool;
  std::optional<BlockList> blocks = pool.allocate(pool.get_free_block_count() * 1000);
  on_event = [&](const Event& event) {
    if (event.name == "history_load_end") blocks.reset();
  };
  const Tokens prompt = append_message(history_, 2);
  EXPECT_TRUE(is_correct(run_turn(prompt), prompt));
  on_event = ignore_event;
  EXPECT_EQ(log.count_events("history_load_end", "not_transferable"), 1);
  EXPECT_EQ(log.find_events("compute_end").at(1).event.token_count, 2900 - 1488);
}

TEST_P(History, IsNotOfferedInTheBlocksThatItsRequestNeeds) {
  BlockPool& pool = nodes.back().pool;
  // The request lacks 39 blocks, and the history has 15.
  const std::optional<BlockList> blocks = pool.allocate((pool.get_free_block_count() - 45) * 1000);
  const Tokens prompt = append_message(history_, 2);
  EXPECT_TRUE(is_correct(run_turn(prompt), prompt));
  EXPECT_EQ(log.count_events("history_offer_end", "declined"), 1);
  EXPECT_EQ(log.count_events("first_token", "transfer"), 2);
}

INSTANTIATE_TEST_SUITE_P(RankCount, History, testing::Values(1, 3));

}  // namespace
}  // namespace kvhandoff::model
