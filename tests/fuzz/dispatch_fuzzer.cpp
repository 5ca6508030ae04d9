// Takes the input as the dispatch of a request, which reaches an agent through the engine's API.
#include "agent/protocol.h"
#include "fuzzer.h"
#include "kvhandoff/agent/decode_agent.h"
#include "kvhandoff/agent/prefill_agent.h"
#include "simulation/world/world.h"

namespace kvhandoff::fuzz {
namespace {

constexpr std::size_t kPromptTokens = 10;

void check_handoff(const agent::Handoff& handoff) {
  require_invariant(!handoff.endpoints.empty(), "a handoff has a rank");
  for (std::size_t index = 0; index < handoff.endpoints.size(); ++index) {
    const auto ticket = try_parse(
        [&] { return handoff.create_ticket(index, {.block_bytes = 64, .total_bytes = 100}, ""); });
    if (ticket) std::ignore = Ticket::from_bytes(ticket->to_bytes());
  }
}

void check_decode_agent(simulation::World& world, const std::string& dispatch, bool is_valid) {
  agent::DecodeAgent agent(world.start_process("decode"), {});
  agent.set_free_memory({.cache_tokens = 100});
  const auto request_id = try_parse([&] {
    return agent.add_request({dispatch, "request", kPromptTokens});
  });
  require_invariant(request_id || !is_valid, "a prefill agent's dispatch is valid");
  require_invariant(agent.get_request_count() == (request_id ? 1 : 0),
                    "a malformed dispatch leaves no request");
  if (!request_id) return;
  const std::vector<agent::Command> commands = agent.take_commands();
  require_invariant(commands.size() == 1, "a request without a gateway does not wait");
  if (commands.front().kind == agent::Command::Kind::kLoad) {
    check_handoff(commands.front().handoff);
    agent.finish_load(*request_id, FallbackReason::kConnectionFailed);
    require_invariant(agent.take_commands().at(0).kind == agent::Command::Kind::kPrefill,
                      "local prefill follows a failed load");
  }
  world.run_for(std::chrono::milliseconds(100));
  agent.remove_request(*request_id, /*is_completed=*/false);
}

void check_dispatch(const std::string& dispatch) {
  simulation::World world;
  check_decode_agent(world, dispatch, /*is_valid=*/false);
  const SourceEndpoint endpoint{
      .domain = {"host", "pod"}, .address = {"127.0.0.1", 1}, .instance_id = 1};
  agent::PrefillAgent agent(world.start_process("prefill"), {.endpoints = {endpoint}});
  const auto accepted = try_parse([&] {
                          return agent.add_request({dispatch, "request", kPromptTokens});
                        }).value_or(std::nullopt);
  if (!accepted) return;
  check_handoff(accepted->handoff);
  check_decode_agent(world, accepted->handoff.to_dispatch(agent.get_unit_time()),
                     /*is_valid=*/true);
}

}  // namespace

void fuzz_input(std::string_view input) {
  check_dispatch(std::string(input));
  // Few mutations of the text leave a message that parses.
  proto::Dispatch message;
  if (message.ParseFromString(std::string(input))) check_dispatch(agent::encode_dispatch(message));
}

}  // namespace kvhandoff::fuzz
