// Measures how many tokens a simulated fleet computes for chat traffic, against one cache that all
// its instances share, and what the cold conversations of a lost pod cost the other ones.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "backends/fake/prefix_cache.h"
#include "simulation/cluster/simulation.h"

namespace kvhandoff::simulation {
namespace {

using namespace std::chrono_literals;

/// A token stands for four of the full-size model.
constexpr model::ModelOptions kModel{.kv_bytes_per_token = 8,
                                     .block_bytes = 1024,
                                     .prefill_us_per_token = 440,
                                     .decode_step_us = model::kFullSizeDecodeStepUs};
constexpr std::size_t kSystemPromptTokens = 256;
constexpr double kMeanTurnTokens = 300;
constexpr std::size_t kMaxPromptTokens = 3000;
constexpr std::size_t kCacheTokens = 25'000;
/// The share of the ranks' capacity that the new tokens of all turns need.
constexpr double kUtilization = 0.6;
/// The shortest and the mean time between the turns of a conversation.
constexpr Duration kMinThinkTime = 1500ms;
constexpr Duration kMeanThinkTime = 3s;
constexpr Duration kWarmUpTime = 10s;
constexpr Duration kMeasuredTime = 5s;

struct Conversation {
  std::vector<model::Token> prompt;
  const Client* last_turn = nullptr;
};

struct Turn {
  const Client* client;
  /// The pod of the conversation's previous turn.
  std::string previous_pod;
};

std::string describe_ttfts(const std::vector<Turn>& turns, bool is_from_first_pod) {
  std::vector<Duration> ttfts;
  std::size_t error_count = 0;
  for (const auto& [client, previous_pod] : turns) {
    if ((previous_pod == "pod/0") != is_from_first_pod) continue;
    if (client->get_state() == Client::State::kCompleted) {
      ttfts.push_back(client->get_first_token_time() - client->get_start_time());
    } else {
      ++error_count;
    }
  }
  if (ttfts.empty()) return "none";
  std::ranges::sort(ttfts);
  return fmt::format("{} turns, {} errors, TTFT p50 {} ms, p99 {} ms", ttfts.size(), error_count,
                     ttfts[ttfts.size() / 2] / 1ms, ttfts[ttfts.size() * 99 / 100] / 1ms);
}

void run_case(std::size_t pod_count, std::uint64_t seed, bool loses_pod) {
  const Topology topology{.pod_count = pod_count,
                          .ranks_per_pod = 8,
                          .worker_count = pod_count * 200 / 64,
                          .gateway_count = (pod_count + 7) / 8,
                          .model = kModel,
                          .rank_pool_blocks = 1024,
                          .worker_pool_blocks = 4096,
                          .prefix_cache_tokens = kCacheTokens,
                          .api_protocol = agent::ApiProtocol::kMultiplexed};
  Simulation simulation(seed, topology, {}, FaultExtent::kAnyNode);
  const World& world = simulation.get_world();
  simulation.wait_until_healthy(5s);
  simulation.run_for(1s);

  const std::size_t rank_count = pod_count * topology.ranks_per_pod;
  const double turns_per_us = kUtilization * static_cast<double>(rank_count) /
                              (kMeanTurnTokens * kModel.prefill_us_per_token);
  std::vector<Conversation> conversations(std::llround(turns_per_us * (kMeanThinkTime / 1.0us)));
  std::mt19937_64 random(seed);
  std::exponential_distribution<double> gaps_us(turns_per_us);
  std::exponential_distribution<double> turn_lengths(1 / kMeanTurnTokens);
  model::PrefixCache shared_cache(rank_count * kCacheTokens);
  std::vector<Turn> turns;
  std::size_t request_count = 0;
  std::size_t prompt_tokens = 0;
  std::size_t uncached_tokens = 0;
  const auto send_turns = [&](Duration duration) {
    turns.clear();
    prompt_tokens = uncached_tokens = 0;
    const TimePoint end = world.get_time() + duration;
    while (world.get_time() < end && simulation.get_violation().empty()) {
      auto& [prompt, last_turn] = conversations[random() % conversations.size()];
      if (last_turn && world.get_time() - last_turn->get_start_time() < kMinThinkTime) continue;
      const std::size_t length = std::min<std::size_t>(1 + std::llround(turn_lengths(random)),
                                                       kMaxPromptTokens - kSystemPromptTokens);
      if (prompt.empty() || prompt.size() + length > kMaxPromptTokens) {
        prompt.assign(kSystemPromptTokens, 1);
        last_turn = nullptr;
      }
      std::generate_n(std::back_inserter(prompt), length, [&] { return random() % 1000; });
      prompt_tokens += prompt.size();
      const model::PageKeys keys = shared_cache.compute_keys(prompt);
      uncached_tokens += prompt.size() - shared_cache.count_cached_tokens(keys);
      shared_cache.add_prefix(keys);
      const Client& client = simulation.start_request(
          {std::to_string(request_count++), prompt, 5, 0, 11s}, random() % topology.gateway_count);
      turns.push_back({&client, last_turn ? std::string(last_turn->get_pod()) : ""});
      last_turn = &client;
      simulation.run_for(Duration(std::llround(gaps_us(random) * 1000)));
    }
  };
  send_turns(kWarmUpTime);
  if (loses_pod) {
    simulation.start_fault({.kind = FaultKind::kKill, .target = "pod/0", .duration = 1min});
  }
  Duration& kernel_time = simulation.get_fleet().get_shared_cpus().kernel_time;
  kernel_time = {};
  send_turns(kMeasuredTime);
  const double computed_tokens = kernel_time / kModel.get_token_time();
  simulation.run_for(4s);
  fmt::print(
      "{} prompt tokens; {:.0f} computed, {:.2f} times as many as with one shared cache\n"
      "after a turn on pod/0: {}\nothers: {}\n{}",
      prompt_tokens, computed_tokens, computed_tokens / static_cast<double>(uncached_tokens),
      describe_ttfts(turns, true), describe_ttfts(turns, false), simulation.get_violation());
}

}  // namespace
}  // namespace kvhandoff::simulation

int main(int argument_count, char** arguments) {
  const bool loses_pod = argument_count == 4 && std::string_view(arguments[3]) == "--lose-pod";
  if (argument_count != 3 && !loses_pod) {
    fmt::print(stderr, "usage: simulate_prefixes PODS SEED [--lose-pod]\n");
    return 2;
  }
  kvhandoff::simulation::run_case(std::stoul(arguments[1]), std::stoul(arguments[2]), loses_pod);
}
