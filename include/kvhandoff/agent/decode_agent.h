// The agent of a decode instance.
#pragma once

#include "kvhandoff/agent/agent.h"

namespace kvhandoff::agent {

struct DecodeAgentOptions {
  AgentOptions agent;
  /// How many requests the engine runs at once.
  std::size_t max_stream_count = 4096;
  /// The time from one token of a stream to the next, until it is measured.
  Duration initial_step_interval{};
  /// As those of `PrefillAgentOptions`. `HistoryOptions::can_offer` requires `endpoints`.
  std::vector<SourceEndpoint> endpoints{};
  std::string layout_description{};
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
  /// Its LoRA adapter, if any. It counts against `RequestLimits::max_active_adapters`.
  std::string adapter{};
  /// That of local prefill.
  std::vector<ExtraWork> extra_work{};
  /// The output of an earlier attempt, which the engine computes after the prompt on either path.
  std::size_t replayed_tokens = 0;
  /// For an engine that adds each sequence of a dispatch as a request: the number of the others,
  /// and their `Memory::cache_tokens` in total. The first request is admitted for all of them.
  std::size_t sibling_count = 0;
  std::size_t sibling_cache_tokens = 0;
};

/// Admits requests for all gateways, and decides where the state of each comes from. It writes the
/// events `admit`, `refuse`, `enqueue`, `fallback`, `second_attempt`, `first_token` and
/// `decode_end`.
///
/// It admits a request only if memory is free for it, and if local prefill would meet every
/// deadline after the loss of any one prefill host. Requests that come from no gateway count as
/// load, and are never refused. Nor are those that another instance has admitted: they get no
/// command until they fit. A new request that is much larger than the others can wait likewise.
class DecodeAgent final : public Agent {
 public:
  /// Throws std::invalid_argument on bad options and std::system_error if it cannot listen.
  DecodeAgent(Runtime& runtime, DecodeAgentOptions options);

  /// The request waits for its first command, and holds only its prefix hit until a `kLoad` or a
  /// `kPrefill`. Throws std::invalid_argument if `dispatch` is malformed.
  [[nodiscard]] RequestId add_request(const DecodeArrival& arrival);

  /// States the memory that no request holds, after `allocated_requests` have taken theirs. The
  /// agent subtracts what the other requests will need. Call it before the first request. While
  /// a `kLoad` has not started, repeat it at each step, or the engine counts as stalled.
  void set_free_memory(Memory free_memory, std::span<const RequestId> allocated_requests = {});
  /// The engine computes the prompt itself, whatever it is told. This answers an open `kLoad`.
  void decline_handoff(RequestId request_id);
  /// The device has finished a layer, so a step of unforeseen length is no stall. Optional.
  void record_layer();
  /// Call it before the token leaves the engine. `stored_tokens` of the prompt are now in the
  /// engine's prefix cache.
  void record_first_token(RequestId request_id, std::size_t stored_tokens = 0);
  /// A step has given the running streams their next token.
  void record_decode_step();
  /// A step has computed nothing, although the engine is not paused. While a load waits for its
  /// source, that is no stall: the other requests may need the memory of that load.
  void record_empty_step();

  /// Whether the engine has had work, and has finished no step, for much longer than one takes.
  [[nodiscard]] bool is_stalled() const;
  /// The time of a unit of prefill over the last seconds, with the margin that admission adds.
  [[nodiscard]] policy::UnitTime get_admission_unit_time() const;
  /// Whether a handoff is late, and a slowdown of this device could make its fallback late too. An
  /// engine that can time a dummy prefill step should then do so.
  [[nodiscard]] bool needs_speed_sample() const;
};

}  // namespace kvhandoff::agent
