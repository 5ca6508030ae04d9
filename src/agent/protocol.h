// The encodings that agents and gateways share.
#pragma once

#include <variant>

#include "kvhandoff/agent.pb.h"
#include "kvhandoff/agent/agent.h"
#include "kvhandoff/loader.h"

namespace kvhandoff::agent {

/// Why a request has no load at all.
enum class SkipReason {
  /// No prefill instance is usable.
  kNoPod,
  /// Its prefill instance refused it, answered with an error, or cannot start a second attempt
  /// soon.
  kPrefillRefused,
  /// Its state cannot be computed elsewhere, as for a batch of prompts.
  kNotTransferable,
  /// Its decode instance is faster, because few of its tokens are uncached there.
  kShortPrefill,
  /// Its deadline leaves no time for a handoff and then a fallback.
  kShortDeadline,
  /// Its prefill instance could not load the history, so another plan is faster.
  kNoHistory,
};

using FallbackCause = std::variant<FallbackReason, SkipReason>;

/// The `reason` of a `fallback` event.
[[nodiscard]] std::string_view to_string(const FallbackCause& cause);
[[nodiscard]] std::uint32_t encode_cause(const FallbackCause& cause);
/// An unknown value gives `FallbackReason::kCancelled`.
[[nodiscard]] FallbackCause decode_cause(std::uint32_t value);

/// The result needs no escaping in JSON.
[[nodiscard]] std::string encode_dispatch(const proto::Dispatch& dispatch);
/// Throws std::invalid_argument unless `text` is empty or comes from `encode_dispatch`. If it names
/// no request, the result is the first attempt of `default_request_id`.
[[nodiscard]] proto::Dispatch decode_dispatch(std::string_view text,
                                              std::string_view default_request_id);

[[nodiscard]] proto::SourceSet encode_sources(std::span<const SourceEndpoint> endpoints,
                                              const std::string& layout_description);
/// Throws std::invalid_argument if no ticket could be created from the result.
[[nodiscard]] Handoff decode_handoff(const std::string& request_id, std::uint32_t attempt,
                                     const std::string& key, const proto::SourceSet& sources);
/// Throws std::invalid_argument if `decode_handoff` would reject `sources`.
void validate_sources(const proto::SourceSet& sources);
/// The values of `Dispatch.address_proofs`.
[[nodiscard]] std::vector<std::string> compute_address_proofs(const proto::SourceSet& sources,
                                                              std::string_view secret);
/// Throws std::invalid_argument unless `secret` is empty or authenticates the addresses in
/// `dispatch.sources()`.
void verify_address_proofs(const proto::Dispatch& dispatch, std::string_view secret);
/// Throws std::invalid_argument unless `history` has a key and at least one token.
void validate_history(const proto::History& history);
/// Throws as `decode_handoff` and `validate_history` do.
[[nodiscard]] Handoff decode_history(const std::string& request_id, const proto::History& history,
                                     const proto::SourceSet& sources);
[[nodiscard]] std::string generate_handoff_key(Runtime& runtime);

/// Whether the open prefill step is overdue by at least `timeouts::kMinSymptomDelay`.
[[nodiscard]] bool has_overdue_step(const proto::AgentMessage::Load& load);

}  // namespace kvhandoff::agent
