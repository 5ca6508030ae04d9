#include "simulation/cluster/scenario.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "backends/fake/tokenizer.h"

namespace kvhandoff::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxPromptTokens = 600;

Topology draw_topology(Random& random) {
  Topology topology{
      .pod_count = random.draw_boolean(0.05) ? 8 : random.draw_integer(1, 4),
      .ranks_per_pod = random.draw_integer(1, 3),
      .pods_per_host = random.draw_integer(1, 2),
      .worker_count = random.draw_integer(1, 3),
      .gateway_count = random.draw_choice<std::size_t>({1, 1, 1, 2, 2, 2, 4, 8}),
      .tracker_count = random.draw_choice<std::size_t>({1, 3, 3, 3, 3, 3, 3, 3, 3, 5}),
      .model = {.kv_bytes_per_token = random.draw_choice<std::size_t>({3, 8, 16}),
                .block_bytes = random.draw_choice<std::size_t>({500, 1024, 4096}),
                .prefill_us_per_token = random.draw_choice({100.0, 500.0, 1000.0, 4000.0}),
                .decode_step_us = random.draw_choice({0.0, 1000.0, 20000.0})},
      .decode_cache_tokens = kMaxPromptTokens * random.draw_choice({2, 8, 1000, 1000}),
      .max_stream_count = random.draw_choice<std::size_t>({4, 4096, 4096, 4096}),
      .prefix_cache_tokens = kMaxPromptTokens * random.draw_choice({0, 0, 2, 100}),
      .is_striped = random.draw_boolean(0.3),
      .api_protocol =
          random.draw_choice({agent::ApiProtocol::kHttp, agent::ApiProtocol::kMultiplexed}),
      .max_queue_wait = random.draw_choice<Duration>({300ms, 1s, 1s, 3s}),
      .failure_scope = random.draw_boolean(0.2) ? FailureScope::kHost : FailureScope::kPod,
      .secret = random.draw_boolean(0.1) ? "a simulated cluster secret" : "",
      .max_clock_offset = random.draw_choice<Duration>({0s, 1s, 60s}),
      .uses_dns = random.draw_boolean(0.5)};
  // Pools of a few prompts turn over quickly, which exposes early reuse.
  const std::size_t prompt_blocks = topology.model.get_layout(kMaxPromptTokens).get_block_count();
  topology.rank_pool_blocks = prompt_blocks * random.draw_choice({1, 2, 8});
  topology.worker_pool_blocks = prompt_blocks * random.draw_choice({2, 8, 32});
  return topology;
}

NetworkOptions draw_network(Random& random) {
  return {.min_delay = 20us,
          .max_delay = random.draw_choice<Duration>({100us, 2ms, 10ms}),
          .loss_probability = random.draw_choice({0.0, 0.0, 0.002}),
          .retransmission_delay = 200ms,
          .split_probability = random.draw_choice({0.0, 0.02, 0.2}),
          .control_buffer_bytes = random.draw_choice<std::size_t>({4 << 10, 256 << 10}),
          .data_buffer_bytes = random.draw_choice<std::size_t>({4 << 10, 256 << 10}),
          .is_one_sided = random.draw_boolean(0.3),
          .max_task_delay = random.draw_choice<Duration>({0ms, 100us, 2ms})};
}

ClientRequest draw_request(Random& random, std::size_t request_index) {
  ClientRequest request{.request_id = fmt::format("r{}", request_index),
                        .max_tokens = static_cast<std::uint32_t>(
                            random.draw_integer(1, random.draw_choice({3, 25})))};
  request.prompt.resize(
      random.draw_integer(1, random.draw_choice({kMaxPromptTokens / 8, kMaxPromptTokens})));
  for (model::Token& token : request.prompt) token = random.draw_index(model::kVocabularySize);
  request.is_streaming = random.draw_boolean(0.8);
  request.is_chat = random.draw_boolean(0.2);
  if (request.is_streaming && random.draw_boolean(0.1)) {
    request.first_token_index = random.draw_index(request.max_tokens);
  }
  if (random.draw_boolean(0.5)) request.timeout = random.draw_duration(500ms, 6s);
  return request;
}

void draw_requests(Random& random, Scenario& scenario) {
  const std::size_t request_count = random.draw_choice({10, 10, 30, 30, 60, 200});
  const double cancel_probability = random.draw_choice({0.0, 0.1, 0.5});
  const double burst_probability = random.draw_choice({0.0, 0.5, 0.9});
  const double shared_prefix_probability = random.draw_choice({0.0, 0.5});
  for (std::size_t index = 0; index < request_count; ++index) {
    PlannedRequest planned{.start_offset = random.draw_duration(0s, scenario.duration),
                           .gateway_index = random.draw_index(scenario.topology.gateway_count),
                           .request = draw_request(random, index)};
    if (index > 0 && random.draw_boolean(burst_probability)) {
      const PlannedRequest& previous = scenario.requests.back();
      planned.start_offset = previous.start_offset;
      if (random.draw_boolean(0.2)) planned.request.prompt = previous.request.prompt;
    }
    if (index > 0 && random.draw_boolean(shared_prefix_probability)) {
      const auto& earlier = scenario.requests[random.draw_index(index)].request.prompt;
      std::vector<model::Token>& prompt = planned.request.prompt;
      std::copy_n(earlier.begin(), std::min(earlier.size(), prompt.size()), prompt.begin());
    }
    if (random.draw_boolean(cancel_probability)) {
      planned.cancel_delay = random.draw_duration(0s, random.draw_choice<Duration>({20ms, 1500ms}));
    }
    scenario.requests.push_back(std::move(planned));
  }
}

/// A rank, a pod or a host among the first `pod_count` pods.
std::string draw_prefill_target(Random& random, const Topology& topology, std::size_t pod_count) {
  const std::size_t pod = random.draw_index(pod_count);
  switch (random.draw_index(3)) {
    case 0:
      return fmt::format("pod/{}/rank/{}", pod, random.draw_index(topology.ranks_per_pod));
    case 1:
      return fmt::format("pod/{}", pod);
    default:
      return fmt::format("host/{}", pod / topology.pods_per_host);
  }
}

/// A quarter of the hosts, but two if there are two.
std::string draw_host_quarter(Random& random, const Topology& topology) {
  const std::size_t host_count = (topology.pod_count - 1) / topology.pods_per_host + 1;
  const std::size_t first_host = random.draw_index(host_count);
  std::vector<std::string> hosts;
  while (hosts.size() < std::max<std::size_t>(host_count / 4, 2)) {
    hosts.push_back(fmt::format("host/{}", (first_host + hosts.size()) % host_count));
  }
  return fmt::format("{}", fmt::join(hosts, ","));
}

std::string draw_any_target(Random& random, const Topology& topology) {
  switch (random.draw_index(11)) {
    case 0:
    case 1:
      return fmt::format("tracker/{}", random.draw_index(topology.tracker_count));
    case 2:
    case 3:
      return fmt::format("decode/{}", random.draw_index(topology.worker_count));
    case 4:
      return fmt::format("gateway/{}", random.draw_index(topology.gateway_count));
    case 5:
      return random.draw_choice({"tracker", "tracker", "decode"});
    case 6:
      return draw_host_quarter(random, topology);
    default:
      return draw_prefill_target(random, topology, topology.pod_count);
  }
}

std::string draw_target(Random& random, const Scenario& scenario) {
  const Topology& topology = scenario.topology;
  if (scenario.fault_extent == FaultExtent::kAnyNode) return draw_any_target(random, topology);
  if (scenario.fault_extent == FaultExtent::kTrackers) {
    return random.draw_boolean(0.4)
               ? "tracker"
               : fmt::format("tracker/{}", random.draw_index(topology.tracker_count));
  }
  if (topology.tracker_count > 1 && random.draw_boolean(0.25)) return "tracker/0";
  return draw_prefill_target(random, topology,
                             std::min(topology.pods_per_host, topology.pod_count));
}

/// Gives the kinds that only some nodes can have a suitable target.
void adjust_target(Random& random, const Topology& topology, Fault& fault) {
  if (fault.kind == FaultKind::kScaleUp) {
    fault.target = random.draw_choice({"pod", "decode"});
  } else if (fault.kind == FaultKind::kScaleDown) {
    // The first decode worker stays, so that the fleet can serve.
    fault.target = topology.worker_count > 1 && random.draw_boolean(0.5)
                       ? fmt::format("decode/{}", random.draw_integer(1, topology.worker_count - 1))
                       : fmt::format("pod/{}", random.draw_index(topology.pod_count));
  } else if (fault.kind == FaultKind::kCpuContention) {
    fault.target = "pod,decode";
  } else if (fault.kind == FaultKind::kDelayLookups || fault.kind == FaultKind::kFailLookups) {
    if (random.draw_boolean(0.5)) fault.target = "";
  }
}

PlannedFault draw_fault(Random& random, const Scenario& scenario) {
  // A pod on a new host is a second host, whose failure the other extents exclude.
  const RestartMode last_mode = scenario.fault_extent == FaultExtent::kAnyNode
                                    ? RestartMode::kRelocate
                                    : RestartMode::kReplace;
  Fault fault{.kind = static_cast<FaultKind>(random.draw_index(kFaultKindCount)),
              .target = draw_target(random, scenario),
              .bytes_per_second = random.draw_choice<std::uint64_t>({1, 200, 5'000, 100'000}),
              .reset_probability = random.draw_choice({0.3, 1.0}),
              .restart_mode = static_cast<RestartMode>(
                  random.draw_integer(0, static_cast<std::uint64_t>(last_mode))),
              .pause_time = random.draw_choice<Duration>({140ms, 260ms, 290ms}),
              .max_write_bytes = random.draw_choice<std::size_t>({1400, 9000}),
              .compute_slowdown = random.draw_choice({5, 5, 30}),
              .lookup_delay = random.draw_choice<Duration>({250ms, 5s}),
              .compile_time = random.draw_choice<Duration>({500ms, 3s}),
              .program_count = random.draw_choice({1, 3}),
              .tokenizer_delay = random.draw_choice<Duration>({200ms, 2500ms}),
              .api_status = random.draw_choice({503U, 503U, 500U, 404U}),
              .has_other_model = random.draw_boolean(0.3)};
  // Restarts are few of the kinds, but have the most variants.
  if (random.draw_boolean(0.15)) fault.kind = static_cast<FaultKind>(random.draw_index(4));
  // A pause leaves the most stale state behind, so it gets more than its share.
  if (random.draw_boolean(0.15)) fault.kind = FaultKind::kPause;
  if (fault.kind == FaultKind::kKillAndPauseSiblings &&
      fault.target.find("rank") == std::string::npos) {
    fault.kind = FaultKind::kPause;
  }
  if (fault.kind == FaultKind::kCpuContention && scenario.topology.shared_cpu_count == 0) {
    fault.kind = FaultKind::kThrottleCompute;
  }
  if (fault.kind == FaultKind::kSlowLink) {
    fault.bytes_per_second = random.draw_choice<std::uint64_t>({20'000, 200'000});
  }
  adjust_target(random, scenario.topology, fault);
  const bool is_partition = to_string(fault.kind).starts_with("partition");
  if (is_partition && random.draw_boolean(0.5)) {
    fault.peer = draw_any_target(random, scenario.topology);
  }
  // Half of the faults start just after a request, when it has the most state in flight.
  const Duration request_offset =
      scenario.requests[random.draw_index(scenario.requests.size())].start_offset;
  const Duration start_offset = std::min(
      scenario.duration,
      random.draw_boolean(0.5)
          ? request_offset + random.draw_duration(0s, random.draw_choice<Duration>({10ms, 300ms}))
          : random.draw_duration(0s, scenario.duration));
  fault.duration = random.draw_boolean(0.2)
                       ? random.draw_duration(2s, 4s)
                       : random.draw_duration(1ms, random.draw_choice<Duration>({100ms, 1s, 5s}));
  return {start_offset, std::move(fault)};
}

void draw_faults(Random& random, Scenario& scenario) {
  const std::size_t fault_count = scenario.fault_extent == FaultExtent::kNone
                                      ? 0
                                      : random.draw_integer(1, random.draw_choice({2, 10}));
  for (std::size_t index = 0; index < fault_count; ++index) {
    scenario.faults.push_back(draw_fault(random, scenario));
  }
  std::ranges::stable_sort(scenario.faults, {}, &PlannedFault::start_offset);
  for (const auto& [start_offset, fault, request_id] : scenario.faults) {
    scenario.duration = std::max(scenario.duration, start_offset + fault.duration);
    if (needs_api_server(fault.kind)) scenario.topology.has_api_servers = true;
  }
}

Topology draw_history_topology(Random& random) {
  Topology topology = draw_topology(random);
  topology.gateway_count = std::min<std::size_t>(topology.gateway_count, 2);
  // Histories move in whole blocks, and pay only if prefill is slow.
  topology.model.block_bytes = random.draw_choice<std::size_t>({128, 500});
  topology.model.kv_bytes_per_token = random.draw_choice<std::size_t>({8, 16, 40});
  topology.model.prefill_us_per_token = random.draw_choice({500.0, 1000.0, 2000.0, 4000.0});
  topology.prefix_cache_tokens = kMaxPromptTokens * random.draw_choice({1, 3, 100, 100});
  topology.has_mixed_history_support = random.draw_boolean(0.15);
  const std::size_t prompt_blocks = topology.model.get_layout(kMaxPromptTokens).get_block_count();
  topology.rank_pool_blocks = prompt_blocks * random.draw_choice({1, 2, 8});
  topology.worker_pool_blocks = prompt_blocks * random.draw_choice({1, 2, 8, 32});
  return topology;
}

/// Each turn repeats the previous one and its answer. It may start before that answer has ended.
void draw_conversation(Random& random, Scenario& scenario) {
  const Topology& topology = scenario.topology;
  std::vector<model::Token> history;
  if (!scenario.requests.empty() && random.draw_boolean(0.2)) {
    history = scenario.requests[random.draw_index(scenario.requests.size())].request.prompt;
    history.resize(history.size() / 2);
  }
  Duration start_offset = random.draw_duration(0s, 2s);
  for (std::size_t new_tokens = random.draw_integer(50, 250);
       history.size() + new_tokens <= kMaxPromptTokens;
       new_tokens = random.draw_integer(1, random.draw_choice({20, 200}))) {
    PlannedRequest planned{.start_offset = start_offset,
                           .gateway_index = random.draw_index(topology.gateway_count),
                           .request = draw_request(random, scenario.requests.size())};
    for (std::size_t index = 0; index < new_tokens; ++index) {
      history.push_back(random.draw_index(model::kVocabularySize));
    }
    ClientRequest& request = planned.request;
    request.prompt = history;
    request.is_chat = false;
    if (topology.has_vllm_profile) request.first_token_index = 0;
    request.max_tokens += random.draw_integer(0, 60);
    if (request.timeout) *request.timeout += model::kDecodeStepInterval * request.max_tokens;
    if (random.draw_boolean(0.1)) planned.cancel_delay = random.draw_duration(0s, 60ms);
    std::ranges::copy(model::tokenize_answer(model::compute_reference(topology.model, history),
                                             request.max_tokens, model::AnswerFormat::kTokenIds),
                      std::back_inserter(history));
    scenario.duration = std::max(scenario.duration, start_offset + 100ms);
    start_offset += std::chrono::ceil<Duration>(topology.model.get_token_time() * new_tokens) +
                    model::kDecodeStepInterval * request.max_tokens * 3 / 4 +
                    random.draw_duration(0s, 1s);
    scenario.requests.push_back(std::move(planned));
  }
}

void draw_load_faults(Random& random, Scenario& scenario) {
  for (int count = random.draw_choice({0, 1, 2, 4}); count > 0; --count) {
    const Fault fault = draw_fault(random, scenario).fault;
    // These kinds have no single node as their target.
    if (fault.kind == FaultKind::kScaleUp || fault.kind == FaultKind::kScaleDown) continue;
    if (needs_api_server(fault.kind)) scenario.topology.has_api_servers = true;
    scenario.load_faults[random.draw_index(random.draw_choice({2, 8}))] = {
        random.draw_duration(0s, 4 * scenario.network.max_delay), random.draw_boolean(0.6), fault};
  }
}

double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

}  // namespace

Scenario generate_grouped_scenario(std::uint64_t seed) {
  Scenario scenario = seed % 4 == 0 ? generate_history_scenario(seed) : generate_scenario(seed);
  scenario.topology.tracker_group_count = 2 + seed % 3 / 2;
  scenario.topology.failure_scope = FailureScope::kPod;
  return scenario;
}

Scenario generate_threaded_scenario(std::uint64_t seed) {
  constexpr std::array kGenerators{generate_scenario, generate_failover_scenario,
                                   generate_history_scenario};
  Scenario scenario = kGenerators.at(seed % kGenerators.size())(seed);
  scenario.topology.has_relay_threads = true;
  return scenario;
}

Scenario generate_batching_scenario(std::uint64_t seed) {
  Scenario scenario = seed % 2 == 0 ? generate_history_scenario(seed) : generate_scenario(seed);
  scenario.topology.max_direct_update_rate = 0;
  scenario.topology.gateway_count += 2;
  for (std::size_t index = 0; index < scenario.requests.size(); ++index) {
    if (index % 2 == 0) scenario.requests[index].gateway_index += 2;
  }
  return scenario;
}

Scenario generate_scenario(std::uint64_t seed) {
  // The complement keeps these draws independent of the world's.
  Random random(~seed);
  Scenario scenario{.topology = draw_topology(random),
                    .network = draw_network(random),
                    .fault_extent = random.draw_boolean(0.05)  ? FaultExtent::kNone
                                    : random.draw_boolean(0.1) ? FaultExtent::kTrackers
                                    : random.draw_boolean(0.4) ? FaultExtent::kOneHost
                                                               : FaultExtent::kAnyNode,
                    .duration = random.draw_duration(1s, 6s)};
  // Contention slows every host at once, after admission and without a bound.
  if (scenario.fault_extent == FaultExtent::kAnyNode) {
    scenario.topology.shared_cpu_count = random.draw_choice({0, 0, 0, 2, 4});
  }
  draw_requests(random, scenario);
  draw_faults(random, scenario);
  return scenario;
}

Scenario generate_history_scenario(std::uint64_t seed) {
  // The offset keeps the topologies apart from those of `generate_scenario`.
  Random random(~seed - (std::uint64_t{1} << 62));
  Scenario scenario{.topology = draw_history_topology(random),
                    .network = draw_network(random),
                    .fault_extent = random.draw_choice(
                        {FaultExtent::kNone, FaultExtent::kTrackers, FaultExtent::kOneHost,
                         FaultExtent::kOneHost, FaultExtent::kAnyNode, FaultExtent::kAnyNode,
                         FaultExtent::kAnyNode, FaultExtent::kAnyNode})};
  // The other extents promise each deadline, which needs engines that know their speed and the
  // length of the output.
  if (scenario.fault_extent == FaultExtent::kAnyNode && random.draw_boolean(0.3)) {
    scenario.topology = add_vllm_profile(scenario.topology);
  }
  for (int count = random.draw_choice({1, 3, 6, 12}); count > 0; --count) {
    draw_conversation(random, scenario);
  }
  if (scenario.fault_extent == FaultExtent::kAnyNode) draw_load_faults(random, scenario);
  draw_faults(random, scenario);
  return scenario;
}

std::string describe_scenario(const Scenario& scenario) {
  const Topology& topology = scenario.topology;
  const NetworkOptions& network = scenario.network;
  std::string text = fmt::format(
      "topology: pods={} ranks_per_pod={} pods_per_host={} decode_workers={} gateways={} "
      "trackers={} striped={} host_scope={} rank_pool_blocks={} worker_pool_blocks={}\n"
      "model: kv_bytes_per_token={} block_bytes={} prefill_us_per_token={}\n"
      "network: max_delay_ms={} loss={} split={} data_buffer_bytes={} one_sided={}\n"
      "traffic: requests={} fault_extent={}\n",
      topology.pod_count, topology.ranks_per_pod, topology.pods_per_host, topology.worker_count,
      topology.gateway_count, topology.tracker_count, topology.is_striped,
      topology.failure_scope == FailureScope::kHost, topology.rank_pool_blocks,
      topology.worker_pool_blocks, topology.model.kv_bytes_per_token, topology.model.block_bytes,
      topology.model.prefill_us_per_token, to_milliseconds(network.max_delay),
      network.loss_probability, network.split_probability, network.data_buffer_bytes,
      network.is_one_sided, scenario.requests.size(),
      std::array{"none", "one_host", "trackers", "any_node"}.at(
          static_cast<std::size_t>(scenario.fault_extent)));
  text += fmt::format(
      "engines: vllm_profile={} multiplexed={} api_servers={} decode_cache_tokens={} "
      "max_streams={} "
      "prefix_cache_tokens={} decode_step_us={} shared_cpus={} max_queue_wait_ms={}\n",
      topology.has_vllm_profile, topology.api_protocol == agent::ApiProtocol::kMultiplexed,
      topology.has_api_servers, topology.decode_cache_tokens, topology.max_stream_count,
      topology.prefix_cache_tokens, topology.model.decode_step_us, topology.shared_cpu_count,
      topology.max_queue_wait / 1ms);
  for (const PlannedRequest& planned : scenario.requests) {
    const ClientRequest& request = planned.request;
    text += fmt::format(
        "request: {:.1f} ms {} prompt_tokens={} max_tokens={} stream={} sampled={} timeout_ms={}\n",
        to_milliseconds(planned.start_offset), request.request_id, request.prompt.size(),
        request.max_tokens, request.is_streaming, request.is_sampled,
        request.timeout.value_or(0s) / 1ms);
  }
  for (const auto& [start_offset, fault, request_id] : scenario.faults) {
    text += fmt::format("fault: {:.1f} to {:.1f} ms {}{}\n", to_milliseconds(start_offset),
                        to_milliseconds(start_offset + fault.duration), describe_fault(fault),
                        request_id.empty() ? "" : ", or the worker of " + request_id);
  }
  for (const auto& [index, planned] : scenario.load_faults) {
    text += fmt::format("fault: {} of the {} of history load {}\n", to_string(planned.fault.kind),
                        planned.targets_source ? "source" : "loader", index);
  }
  return text;
}

}  // namespace kvhandoff::simulation
