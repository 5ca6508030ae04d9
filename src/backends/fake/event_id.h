// The `id` of a stream's events, which a client returns in Last-Event-ID to resume the stream. It
// is the token's index, a hyphen, and a digest of everything that determines the stream's tokens.
#pragma once

#include <string>

#include "backends/fake/completion_request.h"

namespace kvhandoff::model {

/// Covers the model and the prompt. A token does not depend on the other fields of a request.
[[nodiscard]] Digest compute_stream_digest(const ModelOptions& model,
                                           std::span<const Token> prompt);

void append_event_id(std::uint32_t token_index, Digest stream_digest, std::string& output);

/// Returns the token index of `event_id`. Throws `http::RequestError` unless it is the id of an
/// event of the stream that `request` asks for.
[[nodiscard]] std::uint32_t parse_event_id(std::string_view event_id,
                                           const CompletionRequest& request);

}  // namespace kvhandoff::model
