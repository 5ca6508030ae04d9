// The agent of a decode instance.
#pragma once

#include "kvhandoff/agent/agent.h"
#include "kvhandoff/loader.h"

namespace kvhandoff::agent {

struct DecodeAgentOptions {
  AgentOptions agent;
  /// How many requests the engine runs at once.
  std::size_t max_stream_count = 4096;
  /// The time from one token of a stream to the next, until it is measured.
  Duration initial_step_interval{};
};

/// An amount of a decode instance's memory.
struct Memory {
  /// What a request holds until its response ends.
  std::size_t cache_tokens = 0;
  /// What it holds only until its first token. An engine without such a limit leaves it 0.
  std::size_t staging_bytes = 0;
};

struct DecodeArrival {
  /// The `kDispatchParameter` of the request, from a gateway or from `Handoff::to_dispatch`. A
  /// request without one is prefilled locally, and so is one that repeats a gateway's dispatch.
  std::string dispatch{};
  /// Names a request without `dispatch` in events.
  std::string engine_request_id{};
  std::size_t prompt_tokens = 0;
  /// The prefix hit.
  std::size_t cached_tokens = 0;
  /// The response has at least this many tokens, so its deadline has to leave time for them.
  std::size_t min_output_tokens = 1;
  Memory required_memory{};
  /// Passed to the gateway's engine adapter: the effective sampling parameters, by which it decides
  /// whether another instance can continue the stream.
  std::string generation_report{};
  /// Local prefill takes at least this long on any device, as when it writes untouched memory.
  Duration min_prefill_time{};
  /// Its tokens are at least this far apart. The agent's own figure expires while no stream runs.
  Duration min_step_interval{};
  /// How many of `max_stream_count` it takes, as a batch takes one for each prompt.
  std::size_t sequence_count = 1;
};

/// What the engine does next for one request. Until the first, the request waits.
struct Command {
  enum class Kind {
    /// Load the state of `handoff` into the request's blocks, and then call `finish_load`.
    kLoad,
    /// Cancel that load with `reason`, and call `finish_load` once no I/O targets the blocks.
    kCancelLoad,
    /// Compute the prompt here. It never comes between a `kLoad` and its `finish_load`.
    kPrefill,
    /// The request is refused, or its gateway is lost. Fail it, or leave it waiting until the
    /// gateway closes it. It never comes between a `kLoad` and its `finish_load`.
    kAbort,
  };

  RequestId request_id = 0;
  Kind kind = Kind::kAbort;
  Handoff handoff{};
  /// For `LoadOptions`. It is empty if a gateway decides when the load is too slow.
  std::optional<Duration> recompute_time{};
  FallbackReason reason = FallbackReason::kCancelled;
};

/// Admits requests for all gateways, and decides where the state of each comes from. It writes the
/// events `admit`, `refuse`, `fallback`, `second_attempt`, `first_token` and `decode_end`.
///
/// It admits a request only if memory is free for it, and if local prefill would meet every
/// deadline after the loss of any one prefill host. Requests that come from no gateway count as
/// load, and are never refused.
class DecodeAgent final : public Agent {
 public:
  /// Throws std::invalid_argument on bad options and std::system_error if it cannot listen.
  DecodeAgent(Runtime& runtime, DecodeAgentOptions options);

  /// Throws std::invalid_argument if `dispatch` is malformed.
  [[nodiscard]] RequestId add_request(const DecodeArrival& arrival);
  /// The commands since the last call, in order.
  [[nodiscard]] std::vector<Command> take_commands();

  /// States the memory that no request holds, after `allocated_requests` have taken theirs. The
  /// agent subtracts what the other requests will need. Call it before the first request. While
  /// a `kLoad` has not started, repeat it at each step, or the engine counts as stalled.
  void set_free_memory(Memory free_memory, std::span<const RequestId> allocated_requests = {});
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
  /// The engine computes the prompt itself, whatever it is told. This answers an open `kLoad`.
  void decline_handoff(RequestId request_id);
  /// The device has finished a layer, so a step of unforeseen length is no stall. Optional.
  void record_layer();
  /// Call it before the token leaves the engine. `stored_tokens` of the prompt are now in the
  /// engine's prefix cache.
  void record_first_token(RequestId request_id, std::size_t stored_tokens = 0);
  /// A step has given the running streams their next token.
  void record_decode_step();

  /// Whether the engine has had work, and has finished no step, for much longer than one takes.
  [[nodiscard]] bool is_stalled() const;
  /// The time of a unit of prefill over the last seconds, with the margin that admission adds.
  [[nodiscard]] policy::UnitTime get_admission_unit_time() const;
  /// Whether a handoff is late, and a slowdown of this device could make its fallback late too. An
  /// engine that can time a dummy prefill step should then do so.
  [[nodiscard]] bool needs_speed_sample() const;
};

}  // namespace kvhandoff::agent
