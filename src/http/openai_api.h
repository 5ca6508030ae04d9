#pragma once

#include "http/server.h"
#include "http/text_model.h"
#include "serving/generation.h"

namespace kvhandoff::http {

/// Adds /health and the /v1 routes of docs/http-api.md. `runtime` is the server's and the
/// generator's. `runtime`, `generator` and `model` outlive `server`.
void add_openai_routes(Server& server, Runtime& runtime, serving::Generator& generator,
                       const TextModel& model);

/// Adds GET /health, which clients of vLLM call before their first request.
void add_health_route(Server& server);

}  // namespace kvhandoff::http
