// What the agents of both roles have in common. An agent runs beside the scheduler of one engine
// instance. It measures the instance, decides what it takes, and talks to the gateways.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "kvhandoff/event.h"
#include "kvhandoff/loader.h"
#include "kvhandoff/policy/work_model.h"
#include "kvhandoff/runtime.h"
#include "kvhandoff/ticket.h"

namespace kvhandoff::agent {

/// Names a request at one agent. Ids are never reused, and every call ignores an unknown one.
using RequestId = std::uint64_t;
/// Names an offer of a history at one agent. It differs from every `RequestId` of that agent.
using OfferId = std::uint64_t;

/// The `attempt` of a history load, in tickets and events, is that of its prefill plus this.
inline constexpr std::uint32_t kHistoryAttemptOffset = 1'000'000;

/// The member of a request's `kv_transfer_params` that holds the `dispatch` string for the agent.
inline constexpr std::string_view kDispatchParameter = "kvhandoff";

/// How the instance's API is served.
enum class ApiProtocol {
  kHttp,
  /// The same requests and responses, many at a time on one connection.
  kMultiplexed,
};

/// A *history* is a prefix of a prompt that one instance caches, and that a prefill instance loads
/// instead of computing it. Without these options, an engine gets none of the commands for that.
/// Both flags require `AgentOptions::prefix_cache_tokens`, and are ignored without it.
struct HistoryOptions {
  /// The engine runs `kOfferHistory` and `kCancelOffer`. A decode engine also loads a handoff with
  /// a `begin_token`. For both, it should pin a request's prefix hit from `add_request` on.
  bool can_offer = false;
  /// A prefill engine implements `AcceptedPrefill::awaits_commands` and `Handoff::begin_token`.
  bool can_load = false;
  /// The ends of a history are multiples of this. At least 1.
  std::size_t page_tokens = 1;
  /// The agent declines an offer with which the open ones would pin more tokens, unless no other
  /// is open. 0 means half of `prefix_cache_tokens`.
  std::size_t max_offered_tokens = 0;
};

/// What decides whether the instance can run a request, apart from its memory and its streams.
struct RequestLimits {
  /// For the prompt and the output together. 0 means unknown.
  std::size_t max_sequence_tokens = 0;
  std::optional<std::size_t> max_logprobs{};
  /// How many LoRA adapters the running requests may have. 0 means no limit.
  std::size_t max_active_adapters = 0;
  /// Equal on two instances only if their APIs accept the same requests. After status 400, a
  /// gateway tries one instance with each other value.
  std::uint64_t validation_digest = 0;
};

/// As the options of Starlette's `CORSMiddleware`. In each list, "*" allows everything.
struct CorsOptions {
  std::vector<std::string> allowed_origins{};
  std::vector<std::string> allowed_methods{};
  std::vector<std::string> allowed_headers{};
  bool allows_credentials = false;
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
  HistoryOptions history{};
  /// The names under which the API serves the base model. Gateways keep the instances of each first
  /// name apart, and route a request by its `model`. Leave it empty only in a fleet with one model.
  std::vector<std::string> model_names{};
  RequestLimits limits{};
  /// How the API answers browsers. Gateways answer in the same way.
  std::optional<CorsOptions> cors{};
};

/// One attempt to move a request's state. Both instances derive equal tickets from it, so a load
/// can start before the first byte is computed. It holds a secret key, so keep it out of logs.
struct Handoff {
  std::string request_id;
  std::uint32_t attempt = 0;
  std::string key;
  /// The ranks of the instance that offers the state, in order.
  std::vector<SourceEndpoint> endpoints;
  /// The `layout_description` of that instance's agent.
  std::string layout_description{};
  /// The loading instance has the state before this token, so it is neither offered nor loaded.
  /// Both engines may round it and `end_token` down in the same way.
  std::size_t begin_token = 0;
  /// The end of a history, which is inside the prompt. 0 in a handoff to a decode instance.
  std::size_t end_token = 0;
  /// Set by a `PrefillAgent` with a secret. With them, `to_dispatch` proves to a decode agent that
  /// the addresses of `endpoints` belong to the fleet.
  std::vector<std::string> address_proofs{};

  [[nodiscard]] bool is_history() const { return end_token != 0; }

  /// The ticket for an offer of `endpoints[rank_index]`. A rank that makes several offers for one
  /// request gives each another `part_index`. Each side passes its own `content_digest`, and the
  /// load fails if they differ. The digest of the whole prompt serves for a history too, because
  /// the ticket depends on the token range. Throws std::invalid_argument as `Ticket::create` does,
  /// and std::out_of_range for a bad `rank_index`.
  [[nodiscard]] Ticket create_ticket(std::size_t rank_index, BlockLayout layout,
                                     std::string content_digest, std::size_t part_index = 0) const;
  /// A `dispatch` for `DecodeAgent::add_request` that needs no gateway. A prefill instance returns
  /// it to a router that calls the two instances in turn, with its `Agent::get_unit_time`, by which
  /// a decode instance that has never prefilled judges a slow load.
  [[nodiscard]] std::string to_dispatch(policy::UnitTime unit_time) const;
};

/// Device work that a request needs beyond `AgentOptions::work_model`, such as a media encoder or a
/// LoRA adapter. The agent learns the cost of a unit of each `kind` from its first steps. So it
/// expects that time, and does not take it for a slow device.
struct ExtraWork {
  std::string kind;
  std::size_t unit_count = 1;
};

/// The instance's API server works on a request that its engine does not have.
struct PhaseReport {
  /// The `kDispatchParameter` of the request.
  std::string dispatch;
  /// One of a few names, such as "media_download". It is the `reason` of the event `phase`.
  std::string phase;
};
inline constexpr Duration kPhaseReportInterval = std::chrono::milliseconds(50);

/// The prompt tokens [begin_token, end_token) of one request, which one step computes.
struct PrefillChunk {
  RequestId request_id = 0;
  std::size_t begin_token = 0;
  std::size_t end_token = 0;
  std::vector<ExtraWork> extra_work{};
};

/// What the engine does next for one request.
struct Command {
  enum class Kind {
    /// Load the state of `handoff` into the request's blocks, and then call `finish_load`. A decode
    /// engine whose prefix hit no longer reaches `begin_token` calls `decline_handoff`. A prefill
    /// engine gets it only for a history, and never waits for memory: it calls `decline_load`.
    kLoad,
    /// Cancel that load with `reason`, and call `finish_load` once no I/O targets the blocks.
    kCancelLoad,
    /// Compute the rest of the prompt here. It never comes between a `kLoad` and its `finish_load`.
    kPrefill,
    /// Decode: the request is refused, its gateway is lost, or it served only to offer a history.
    /// Fail it, or leave it waiting until the gateway closes it. It never comes between a `kLoad`
    /// and its `finish_load`.
    kAbort,
    /// Prefill: create the offers of `handoff`, for the decode instance.
    kOfferHandoff,
    /// Pin the pages of the request's prefix hit that the history `handoff` covers, offer and
    /// publish them, and call `finish_offer` with `offer_id` when they are released. If the pages
    /// are evicted, or no staging memory is free, call it at once: never wait for memory. It can
    /// come in any state of the request, also during a load, and once for each attempt. After a
    /// decode engine's first token, it can cover the whole prompt, also during a drain.
    kOfferHistory,
    /// Cancel the offers of `offer_id`. Their pages stay pinned until they are released. It can
    /// follow `remove_request`, which causes it for the request's open offers.
    kCancelOffer,
  };

  RequestId request_id = 0;
  Kind kind = Kind::kAbort;
  Handoff handoff{};
  /// For `LoadOptions`. It is empty if a gateway decides when the load is too slow.
  std::optional<Duration> recompute_time{};
  FallbackReason reason = FallbackReason::kCancelled;
  OfferId offer_id = 0;
  /// For `kOfferHistory`: how many ranks the loading instance has. At least 1.
  std::size_t loader_rank_count = 1;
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
  /// The engine has published a cached part of the prompt without a prefill step. The load has then
  /// begun, so `get_prefill_order` does not let other requests delay this one for long.
  void record_cached_chunk(RequestId request_id);
  /// The requests that have prompt tokens left to compute here, in the order in which the engine
  /// should compute them, up to `max_count`. Ask again before each step.
  [[nodiscard]] std::vector<RequestId> get_prefill_order(std::size_t max_count) const;
  /// The engine has nothing of the request any more. Call it once for each `add_request`.
  void remove_request(RequestId request_id, bool is_completed);

  /// The commands since the last call, in order.
  [[nodiscard]] std::vector<Command> take_commands();
  /// States how far a running load is, summed over the ranks. Call it every few tens of
  /// milliseconds, or at each step. A load without a report counts as waiting for this instance.
  void report_load(RequestId request_id, const LoadProgress& progress);
  /// The same from outside the engine's loop. While these calls come, `report_load` only shows that
  /// the engine runs.
  void report_load_between_steps(RequestId request_id, const LoadProgress& progress);
  /// The open load has failed, so its replacement can be chosen before `finish_load`. Optional.
  void report_load_failure(RequestId request_id, FallbackReason failure);
  /// Has the effect of `finish_load` without a failure if that would return true, and else none.
  [[nodiscard]] bool try_accept_load(RequestId request_id);
  /// Answers each `kLoad` once. Without `failure`, every rank has its verified state. Returns
  /// whether the engine may use it. If the agent has given the load up, another command follows.
  bool finish_load(RequestId request_id, std::optional<FallbackReason> failure);
  /// Answers each `kOfferHistory` once, when nothing pins its pages any more. `is_delivered` says
  /// whether a consumer has received every byte.
  void finish_offer(OfferId offer_id, bool is_delivered);

  /// Repeat it every `kPhaseReportInterval` for the requests that need time outside the engine, and
  /// make progress there. That time is no evidence against the instance. It ignores a malformed
  /// dispatch.
  void report_phases(std::vector<PhaseReport> reports);

  /// Names all LoRA adapters of the instance. Gateways send a request for one of them only to
  /// instances that have it, and drop a name for which the API answers 404 until the next call.
  void set_adapters(const std::vector<std::string>& names);
  /// Asks the gateways for no more requests. Those that are on their way are still served.
  void start_drain();
  /// While `is_paused`, gateways send no requests, and accepted ones that have no other instance
  /// wait. Requests that the engine already has are not affected.
  void set_paused(bool is_paused);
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
