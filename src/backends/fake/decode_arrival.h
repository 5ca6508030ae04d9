// What a request needs of a decode worker.
#pragma once

#include "backends/fake/completion_request.h"
#include "kvhandoff/agent/decode_agent.h"

namespace kvhandoff::model {

/// All but `cached_tokens`. A batch is one request with the tokens of all its prompts.
[[nodiscard]] agent::DecodeArrival describe_arrival(const ModelOptions& model,
                                                    const CompletionRequest& request);

/// Throws `http::RequestError` with status 413 if `required_memory` exceeds `capacity`.
void check_capacity(const CompletionRequest& request, agent::Memory required_memory,
                    agent::Memory capacity);

}  // namespace kvhandoff::model
