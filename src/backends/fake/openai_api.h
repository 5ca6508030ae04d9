// How gateways reach an instance of either role.
#pragma once

#include "backends/fake/completion_request.h"
#include "backends/fake/roles.h"
#include "http/server.h"

namespace kvhandoff::model {

/// As `http::Handler`. It may also throw std::invalid_argument if the dispatch is malformed.
using CompletionHandler = std::function<std::unique_ptr<http::PendingResponse>(
    CompletionRequest request, http::Responder& responder)>;

/// Adds the /v1 routes of docs/http-api.md.
void add_openai_routes(http::RequestServer& server, Runtime& runtime, const ModelOptions& model,
                       const CompletionHandler& handler);

/// Serves those routes in `options.api_protocol`, only to clients that have `options.secret`.
[[nodiscard]] std::unique_ptr<http::RequestServer> start_api_server(
    Runtime& runtime, const EngineOptions& options, const CompletionHandler& handler);

/// `token_time` is the expected prefill time of one token.
[[nodiscard]] agent::AgentOptions create_agent_options(const EngineOptions& options,
                                                       const http::RequestServer& api_server,
                                                       policy::UnitTime token_time, Task on_update);

}  // namespace kvhandoff::model
