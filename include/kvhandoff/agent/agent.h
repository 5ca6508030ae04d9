// What the agents of both roles have in common. An agent runs beside the scheduler of one engine
// instance. It measures the instance, decides what it takes, and talks to the gateways.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "kvhandoff/event.h"
#include "kvhandoff/policy/work_model.h"
#include "kvhandoff/runtime.h"
#include "kvhandoff/ticket.h"

namespace kvhandoff::agent {

/// Names a request at one agent. Ids are never reused, and every call ignores an unknown one.
using RequestId = std::uint64_t;

/// The member of a request's `kv_transfer_params` that holds the `dispatch` string for the agent.
inline constexpr std::string_view kDispatchParameter = "kvhandoff";

/// How the instance's API is served.
enum class ApiProtocol {
  kHttp,
  /// The same requests and responses, many at a time on one connection.
  kMultiplexed,
};

struct AgentOptions {
  /// For the gateways' control connections. Any address other than loopback requires `secret`.
  Address listen_address;
  /// Empty means the host of `listen_address`.
  std::string advertised_host{};
  std::string secret{};
  /// As `SourceOptions::fingerprint`. Gateways pair only instances with equal values.
  std::string fingerprint{};
  /// Where gateways reach the instance's OpenAI API.
  Address api_address{};
  ApiProtocol api_protocol = ApiProtocol::kHttp;
  /// The X-data-parallel-rank that selects this instance, if it shares `api_address` with others.
  std::optional<std::uint32_t> data_parallel_rank{};
  /// Equal for the instances that run each step together, as with expert parallelism, and unique
  /// for each start of them. Gateways avoid them all while one has failed. Empty without such a
  /// group.
  std::string step_group{};
  /// The most prompt tokens that another instance of `step_group` computes in one step.
  std::size_t group_step_tokens = 0;
  /// Whether the API implements `include_event_ids` and Last-Event-ID.
  bool supports_event_ids = false;
  /// Whether the API answers an aborted request with an error on every route. Without it, the
  /// instance gets only the requests whose abort the gateway or the client can detect.
  bool fails_aborted_requests = false;
  policy::WorkModel work_model{};
  /// The time of a unit of prefill until the first is measured. Without it, the agent also ignores
  /// the first step, which includes the engine's warm-up.
  std::optional<policy::UnitTime> initial_unit_time{};
  /// How many recent prompt tokens the instance need not compute again. 0 without a prefix cache.
  std::size_t prefix_cache_tokens = 0;
  /// Runs on the runtime's thread, never inline, when the agent has something new for the engine to
  /// take. An engine that polls at each step leaves it empty.
  Task on_update{};
  EventSink on_event = ignore_event;
};

/// One attempt to move a request's state. Both instances derive equal tickets from it, so a load
/// can start before the first byte is computed. It holds a secret key, so keep it out of logs.
struct Handoff {
  std::string request_id;
  std::uint32_t attempt = 0;
  std::string key;
  /// The ranks of the prefill instance, in order.
  std::vector<SourceEndpoint> endpoints;
  /// `PrefillAgentOptions::layout_description` of the prefill instance.
  std::string layout_description{};

  /// The ticket for an offer of `endpoints[rank_index]`. A rank that makes several offers for one
  /// request gives each another `part_index`. Each side passes its own `content_digest`, and the
  /// load fails if they differ. Throws std::invalid_argument as `Ticket::create` does, and
  /// std::out_of_range for a bad `rank_index`.
  [[nodiscard]] Ticket create_ticket(std::size_t rank_index, BlockLayout layout,
                                     std::string content_digest, std::size_t part_index = 0) const;
  /// A `dispatch` for `DecodeAgent::add_request` that needs no gateway. A prefill instance returns
  /// it to a router that calls the two instances in turn, with its `Agent::get_unit_time`, by which
  /// a decode instance that has never prefilled judges a slow load.
  [[nodiscard]] std::string to_dispatch(policy::UnitTime unit_time) const;
};

/// The prompt tokens [begin_token, end_token) of one request, which one step computes.
struct PrefillChunk {
  RequestId request_id = 0;
  std::size_t begin_token = 0;
  std::size_t end_token = 0;
};

class AgentCore;

/// Thread-safe: each call runs on the runtime's thread, in the caller's order. The calls of a usual
/// decode step do not wait for that thread, and the others do. The agent answers gateways from that
/// thread, also while the engine's own thread is inside a step.
class Agent {
 public:
  Agent(const Agent&) = delete;
  Agent& operator=(const Agent&) = delete;
  virtual ~Agent();

  /// Gateways find the agent through the trackers. Make this the `service_address` of a prefill
  /// instance's first or last `Source`, the same for all instances of a pod, or of a decode
  /// instance's `FleetWatcherOptions::advertisement`.
  [[nodiscard]] Address get_address() const;

  /// The device got a step that computes `chunks`. Several steps may be queued.
  void start_prefill_step(std::span<const PrefillChunk> chunks);
  /// The oldest such step has ended.
  void finish_prefill_step();
  /// The requests that have prompt tokens left to compute here, in the order in which the engine
  /// should compute them, up to `max_count`. Ask again before each step.
  [[nodiscard]] std::vector<RequestId> get_prefill_order(std::size_t max_count) const;
  /// The engine has nothing of the request any more. Call it once for each `add_request`.
  void remove_request(RequestId request_id, bool is_completed);

  /// Names all LoRA adapters of the instance. Gateways send a request for one of them only to
  /// instances that have it, and drop a name for which the API answers 404 until the next call.
  void set_adapters(const std::vector<std::string>& names);
  /// Asks the gateways for no more requests. Those that are on their way are still served.
  void start_drain();
  [[nodiscard]] std::size_t get_request_count() const;
  /// The expected time until the queued prefill is done.
  [[nodiscard]] Duration get_queue_time() const;
  /// The recent time of a unit of prefill.
  [[nodiscard]] policy::UnitTime get_unit_time() const;

 protected:
  Agent(Runtime& runtime, std::unique_ptr<AgentCore> core);

  Runtime& runtime_;
  std::unique_ptr<AgentCore> core_;
};

}  // namespace kvhandoff::agent
