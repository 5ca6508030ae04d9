#pragma once

#include "http/server.h"
#include "serving/generation.h"

namespace kvhandoff::http {

inline constexpr const char* kRequestIdHeader = "X-Request-Id";
inline constexpr const char* kTimeoutHeader = "X-Request-Timeout-Ms";

/// Adds the /v1 routes of docs/http-api.md. `runtime` is the server's and the generator's, and both
/// outlive `server`.
void add_openai_routes(Server& server, Runtime& runtime, serving::Generator& generator);

}  // namespace kvhandoff::http
