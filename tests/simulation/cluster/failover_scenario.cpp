// A few long requests with tight deadlines, and faults of the decode workers that run them.
#include <fmt/format.h>

#include <algorithm>

#include "simulation/cluster/scenario.h"

namespace kvhandoff::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxPromptTokens = 600;
constexpr std::size_t kMaxOutputTokens = 100;
constexpr std::size_t kMaxRequestTokens = kMaxPromptTokens + kMaxOutputTokens;

/// What the moved requests of a scenario compete for. Random traffic rarely makes them compete.
enum class Bottleneck {
  kAny,
  /// Two workers have room for two requests each.
  kMemory,
  /// Only the handoffs of one striped pod are fast enough.
  kPrefill,
};

Topology draw_topology(Random& random, Bottleneck bottleneck) {
  Topology topology{
      .pod_count = random.draw_choice<std::size_t>({0, 1, 1, 2}),
      .ranks_per_pod = random.draw_choice<std::size_t>({1, 1, 4}),
      .worker_count = random.draw_choice<std::size_t>({2, 2, 2, 3}),
      .gateway_count = random.draw_choice<std::size_t>({1, 1, 2}),
      .tracker_count = 1,
      .model = {.kv_bytes_per_token = 3,
                .block_bytes = 1024,
                .prefill_us_per_token = random.draw_choice({1000.0, 4000.0, 8000.0}),
                .decode_step_us = random.draw_choice({1000.0, 1000.0, 20000.0})},
      .decode_cache_tokens = kMaxRequestTokens * random.draw_choice({1, 2, 1000, 1000}),
      .prefix_cache_tokens = kMaxPromptTokens * random.draw_choice({0, 100}),
      .is_striped = random.draw_boolean(0.7),
      .api_protocol =
          random.draw_choice({agent::ApiProtocol::kHttp, agent::ApiProtocol::kMultiplexed}),
      .max_queue_wait = random.draw_choice<Duration>({1s, 5s}),
      .decode_drain_timeout = random.draw_choice<Duration>({2s, 4s})};
  if (bottleneck == Bottleneck::kMemory) {
    topology.worker_count = 2;
    topology.model.prefill_us_per_token = 500;
    topology.decode_cache_tokens = 2 * kMaxRequestTokens;
  } else if (bottleneck == Bottleneck::kPrefill) {
    topology.pod_count = 1;
    topology.ranks_per_pod = 4;
    topology.is_striped = true;
    topology.model.prefill_us_per_token = 4000;
    topology.decode_cache_tokens = 1000 * kMaxRequestTokens;
  }
  return random.draw_boolean(0.3) ? add_vllm_profile(topology) : topology;
}

std::vector<model::Token> draw_prompt(Random& random, std::size_t token_count) {
  std::vector<model::Token> prompt(token_count);
  for (model::Token& token : prompt) token = random.draw_index(model::kVocabularySize);
  return prompt;
}

Duration get_prefill_time(const Topology& topology, std::size_t token_count) {
  return std::chrono::ceil<Duration>(topology.model.get_token_time() * token_count);
}

/// Adds requests that leave `history` in the caches of one or two workers, and sometimes a restart
/// of the gateways, which then know no cache. Returns when that is over.
Duration add_earlier_turns(Random& random, const std::vector<model::Token>& history,
                           Scenario& scenario) {
  const Duration prefill_time = get_prefill_time(scenario.topology, history.size());
  const std::size_t turn_count = random.draw_integer(1, 2);
  for (std::size_t index = 0; index < turn_count; ++index) {
    scenario.requests.push_back(
        {.request = {.request_id = fmt::format("r{}", index), .prompt = history}});
  }
  const Duration end_time = prefill_time * turn_count + 500ms;
  if (random.draw_boolean(0.5)) return end_time;
  scenario.faults.push_back(
      {end_time, {.kind = FaultKind::kKill, .target = "gateway", .duration = 1ms}});
  return end_time + 2500ms;
}

/// What a request costs on an idle fleet.
struct RequestCost {
  Duration cached_prefill_time;
  Duration full_prefill_time;
  Duration decode_time;
};

RequestCost add_request(Random& random, const std::vector<model::Token>& history,
                        Duration start_offset, bool is_large, Scenario& scenario) {
  const Topology& topology = scenario.topology;
  const bool has_history = !history.empty() && random.draw_boolean(0.6);
  const std::size_t new_tokens =
      random.draw_integer(is_large ? kMaxPromptTokens * 3 / 4 : 1,
                          kMaxPromptTokens - (has_history ? history.size() : 0));
  ClientRequest request{.request_id = fmt::format("r{}", scenario.requests.size()),
                        .prompt = draw_prompt(random, new_tokens),
                        .max_tokens = static_cast<std::uint32_t>(random.draw_integer(
                            1, is_large || random.draw_boolean(0.67) ? kMaxOutputTokens : 10)),
                        .is_streaming = random.draw_boolean(0.3),
                        .is_sampled = topology.has_vllm_profile && random.draw_boolean(0.6)};
  if (has_history) request.prompt.insert(request.prompt.begin(), history.begin(), history.end());
  const RequestCost cost{get_prefill_time(topology, new_tokens),
                         get_prefill_time(topology, request.prompt.size()),
                         model::kDecodeStepInterval * request.max_tokens};
  const Duration response_time = cost.cached_prefill_time + cost.decode_time;
  if (random.draw_boolean(0.8)) {
    request.timeout = response_time + random.draw_duration(300ms, response_time + 3s);
  }
  scenario.requests.push_back({.start_offset = start_offset,
                               .gateway_index = random.draw_index(topology.gateway_count),
                               .request = std::move(request)});
  return cost;
}

/// Adds a fault of the worker that runs `planned`. The timeout of `planned` then mostly leaves
/// little more than the time for one way to recover.
void add_decode_fault(Random& random, PlannedRequest& planned, const RequestCost& cost,
                      bool is_crowded, Scenario& scenario) {
  using enum FaultKind;
  const Topology& topology = scenario.topology;
  Fault fault{.kind = random.draw_choice({kKill, kKill, kKill, kDrain, kDrain, kPause, kPause,
                                          kPause, kPause, kPowerLoss, kPartition, kHangCompute}),
              .target = fmt::format("decode/{}", random.draw_index(topology.worker_count)),
              .duration = random.draw_boolean(0.6) ? random.draw_duration(400ms, 2500ms) : 8s};
  if (is_crowded && fault.kind != kDrain) fault = {.target = fault.target, .duration = 8s};
  if (fault.kind == kDrain) fault.duration = topology.decode_drain_timeout;
  const Duration response_time = cost.cached_prefill_time + cost.decode_time;
  const Duration fault_delay = random.draw_duration(5ms, response_time);
  const Duration prefill_time =
      random.draw_choice({cost.cached_prefill_time, cost.full_prefill_time,
                          cost.full_prefill_time / static_cast<int>(topology.ranks_per_pod)});
  const bool can_recover =
      fault.duration < 8s && (fault.kind == kPause || fault.kind == kHangCompute);
  const Duration recovery_time = can_recover && random.draw_boolean(0.7)
                                     ? response_time + fault.duration
                                     : fault_delay + prefill_time + cost.decode_time;
  if (random.draw_boolean(0.8)) {
    planned.request.timeout = recovery_time + random.draw_duration(300ms, is_crowded ? 4s : 1800ms);
  }
  scenario.duration =
      std::max(scenario.duration, planned.start_offset + fault_delay + fault.duration);
  scenario.faults.push_back(
      {planned.start_offset + fault_delay, std::move(fault), planned.request.request_id});
}

}  // namespace

Scenario generate_failover_scenario(std::uint64_t seed) {
  // The complement keeps these draws independent of the world's.
  Random random(~seed);
  const bool is_crowded = random.draw_boolean(0.25);
  const Bottleneck bottleneck =
      is_crowded ? random.draw_choice({Bottleneck::kMemory, Bottleneck::kPrefill})
                 : Bottleneck::kAny;
  Scenario scenario{.topology = draw_topology(random, bottleneck),
                    .network = {.min_delay = 20us, .max_delay = 500us},
                    .fault_extent = FaultExtent::kAnyNode};
  std::vector<model::Token> history;
  Duration start_offset{};
  if (!is_crowded && scenario.topology.prefix_cache_tokens > 0 && random.draw_boolean(0.7)) {
    history = draw_prompt(random, random.draw_integer(kMaxPromptTokens / 2, kMaxPromptTokens - 1));
    start_offset = add_earlier_turns(random, history, scenario);
  }
  const std::size_t first_index = scenario.requests.size();
  std::vector<RequestCost> costs(is_crowded ? random.draw_choice({3, 4, 4})
                                            : random.draw_choice({1, 2, 3, 4, 6}));
  for (RequestCost& cost : costs) {
    cost = add_request(random, history, start_offset, is_crowded, scenario);
    scenario.duration = start_offset;
    start_offset += random.draw_duration(0s, random.draw_choice<Duration>({100ms, 1500ms}));
  }
  for (int fault_count = random.draw_choice({1, 1, 1, 2}); fault_count > 0; --fault_count) {
    const std::size_t index = random.draw_index(costs.size());
    add_decode_fault(random, scenario.requests[first_index + index], costs[index], is_crowded,
                     scenario);
  }
  std::ranges::stable_sort(scenario.faults, {}, &PlannedFault::start_offset);
  return scenario;
}

}  // namespace kvhandoff::simulation
