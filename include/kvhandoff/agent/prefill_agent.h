// The agent of a prefill instance.
#pragma once

#include "kvhandoff/agent/agent.h"

namespace kvhandoff::agent {

struct PrefillAgentOptions {
  AgentOptions agent;
  /// `Source::get_endpoint` of each rank that computes a part of every request. Not empty.
  std::vector<SourceEndpoint> endpoints;
  /// Passed to decode instances in each `Handoff`, for example how the ranks divide the state.
  std::string layout_description{};
  /// Whether the engine can compute other requests between two chunks of a prompt. If not, a
  /// request that has started stays first in `get_prefill_order`.
  bool can_interleave = false;
};

struct PrefillArrival {
  /// The `kDispatchParameter` of the request. Empty if it does not come from a gateway.
  std::string dispatch{};
  /// Names a request without `dispatch` in events and tickets.
  std::string engine_request_id{};
  std::size_t prompt_tokens = 0;
  /// The prefix hit.
  std::size_t cached_tokens = 0;
  /// It overtakes requests with a larger value, as far as their deadlines allow.
  std::int64_t priority = 0;
  /// It uses a LoRA adapter, so its speed says nothing of the base model's.
  bool has_adapter = false;
  /// The expected sum over its chunks.
  std::vector<ExtraWork> extra_work{};
};

struct AcceptedPrefill {
  RequestId request_id = 0;
  Handoff handoff;
  /// Only with `HistoryOptions`. The engine pins the prefix hit, creates no offers, computes
  /// nothing, and follows `take_commands`. A cancellation can end either of these sequences:
  /// - `kOfferHandoff`, whose handoff replaces this one; then at most one `kLoad` of a history; and
  ///   then `kPrefill`. The engine computes from `end_token` if `finish_load` has returned true,
  ///   and may cache the loaded pages only then. Otherwise it computes from its prefix hit.
  /// - `kOfferHistory`, and then a cancellation, for a request that only offers its prefix hit.
  ///
  /// `get_prefill_order` omits the request until the engine has taken its `kPrefill`. Until then,
  /// an engine without a running step calls `Source::report_progress` regularly, or the unpublished
  /// offers would count as a stall.
  bool awaits_commands = false;
};

/// Owns the instance's queue: it takes or refuses each request, orders them, and tells the gateways
/// when each will end.
///
/// For an accepted request the engine creates the offers of its `Handoff` at once, publishes them
/// as it computes, and calls `remove_request` when they are released. A gateway's offers need no
/// short claim timeout, because the agent cancels them when the gateway gives up or is lost.
class PrefillAgent final : public Agent {
 public:
  /// Throws std::invalid_argument on bad options and std::system_error if it cannot listen.
  PrefillAgent(Runtime& runtime, PrefillAgentOptions options);

  /// Returns nothing if the request is refused. The engine must then not compute it. It may fail
  /// the request or leave it waiting, because the gateway closes it. Throws std::invalid_argument
  /// if `dispatch` is malformed.
  [[nodiscard]] std::optional<AcceptedPrefill> add_request(const PrefillArrival& arrival);
  /// The requests that nobody will load, since the last call. The engine stops computing them, and
  /// cancels their handoff's offers and their load, which needs no `finish_load`.
  [[nodiscard]] std::vector<RequestId> take_cancellations();
  /// Answers a `kLoad` that the engine has not started, because it has no free blocks or staging
  /// memory, or its prefix hit no longer fits `begin_token`. `kPrefill` follows.
  void decline_load(RequestId request_id);
};

}  // namespace kvhandoff::agent
