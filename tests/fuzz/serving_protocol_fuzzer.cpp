// Edits the frames between a gateway, a decode worker and two prefill ranks, on the agents' control
// connections and the engines' multiplexed ones, during one request and its second attempt.
// With an input of odd size, the request has a history, which the second attempt loads.
#include <fmt/ranges.h>

#include "backends/fake/roles.h"
#include "fuzzer.h"
#include "gateway/gateway.h"
#include "http/client.h"
#include "kvhandoff/tracker.h"
#include "mutating_runtime.h"
#include "simulation/world/virtual_device.h"
#include "simulation/world/world.h"

namespace kvhandoff::fuzz {
namespace {

using std::chrono::milliseconds;

struct Node {
  Node(simulation::World& world, const std::string& name, EditScript& script)
      : process(world.start_process(name)),
        runtime(process, script),
        devices{std::make_unique<simulation::VirtualDevice>(world.get_network(), process, cpus)} {}

  simulation::Process& process;
  MutatingRuntime runtime;
  simulation::SharedCpus cpus;
  model::Devices devices;
  std::unique_ptr<serving::Role> role;
};

}  // namespace

void fuzz_input(std::string_view input) {
  const std::size_t history_tokens = input.size() % 2 * 16;
  BlockPool pool({.block_bytes = 4096, .capacity_bytes = 128 << 10});
  simulation::World world;
  EditScript script("");
  const Tracker tracker(world.start_process("tracker"), {});
  std::vector<std::string> assigned_pods;
  const model::EngineOptions engine{.model = {.kv_bytes_per_token = 1024,
                                              .block_bytes = 4096,
                                              .prefill_us_per_token = 25'000,
                                              .decode_step_us = model::kMaxDecodeStepUs},
                                    .trackers = {tracker.get_address()},
                                    .prefix_cache_tokens = 10 * history_tokens,
                                    .on_event = [&](const Event& event) {
                                      if (event.name == "transfer_start")
                                        assigned_pods.push_back(event.domain.pod);
                                    }};
  std::deque<Node> nodes;
  for (const std::string name : {"pod/0", "pod/1"}) {
    Node& node = nodes.emplace_back(world, name, script);
    node.role = model::create_prefill_rank(node.runtime, std::move(node.devices), pool,
                                           {engine, {"host-of-" + name, name}});
  }
  Node& worker = nodes.emplace_back(world, "decode/0", script);
  worker.role = model::create_decode_worker(worker.runtime, std::move(worker.devices), pool,
                                            {engine, "decode/0"});
  simulation::Process& gateway_process = world.start_process("gateway");
  MutatingRuntime gateway_runtime(gateway_process, script);
  const auto gateway = gateway::create_gateway(gateway_runtime, {engine.trackers});
  const auto server = http::start_server(gateway_process, {});
  gateway->add_routes(*server);
  world.run_for(milliseconds(500));
  const auto client = http::create_client(world.start_process("client"), server->get_address());
  const auto start_request = [&](std::size_t token_count) {
    return client->start_exchange({"POST",
                                   "/v1/completions",
                                   {},
                                   fmt::format(R"({{"prompt":[{}],"max_tokens":3,"stream":true}})",
                                               fmt::join(std::vector(token_count, 1), ","))},
                                  [] {});
  };
  if (history_tokens > 0) {
    const auto first_turn = start_request(history_tokens);
    world.run_until([&] { return first_turn->is_complete(); }, milliseconds(3000));
    assigned_pods.clear();
  }

  // The library's fuzzer covers the start-up. The reset repeats the hello of one agent.
  script = EditScript(input);
  world.get_network().reset_connections(worker.process.get_node(), Traffic::kControl);
  world.run_for(milliseconds(300));
  const auto exchange = start_request(history_tokens + 9);
  world.run_for(milliseconds(80));
  for (const std::string& pod : assigned_pods) {
    world.get_network().reset_connections(world.get_network().get_node(pod), Traffic::kData);
  }
  world.run_until([&] { return exchange->is_complete(); }, milliseconds(3000));
  require_invariant(exchange->get_error().empty(), "the gateway keeps the client's connection");
  require_invariant(input.size() > 1 || (assigned_pods.size() == (history_tokens > 0 ? 3 : 2) &&
                                         exchange->get_response().body.ends_with("[DONE]\n\n")),
                    "a run without edits succeeds");
}

}  // namespace kvhandoff::fuzz
