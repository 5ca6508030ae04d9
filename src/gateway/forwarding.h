// Requests that need no handoff, and that the gateway passes to instances unchanged.
#pragma once

#include <array>

#include "gateway/model_table.h"
#include "gateway/openai/engine_request.h"

namespace kvhandoff::gateway {

/// vLLM's POST routes that its API server answers alone. Administrative routes are in no list.
inline constexpr std::array kRenderingPaths = {"/tokenize",
                                               "/detokenize",
                                               "/v1/messages/count_tokens",
                                               "/v1/chat/completions/render",
                                               "/v1/completions/render",
                                               "/v1/messages/render",
                                               "/v1/responses/render",
                                               "/cohere/v2/chat/render",
                                               "/v1/chat/completions/derender",
                                               "/v1/completions/derender"};
/// Its POST routes that run the model, apart from `kHandoffPaths`. Their responses are not
/// filtered: see `needs_abort_check`.
inline constexpr std::array kExecutionPaths = {
    "/v1/chat/completions/batch", "/inference/v1/generate", kCoherePath,    kInvocationsPath,
    "/generative_scoring",        "/v1/decisions",          "/v1/systemone"};

struct ForwardedBody {
  /// Empty if the request names none.
  std::string model;
  bool needs_abort_check = false;
};

/// Throws `http::RequestError` if the body is malformed or has transfer parameters, with which an
/// engine would connect to any address.
[[nodiscard]] ForwardedBody validate_forwarded_body(const http::Request& request);

[[nodiscard]] http::Request create_forwarded_request(const http::Request& request);

struct ForwardingOptions {
  /// If set, the request is a `Query` for this model.
  std::optional<std::string> query_model{};
  /// The request fails by this time, unless it is a stream that has output.
  std::optional<Duration> client_timeout{};
  /// Whether the instance may run tools for the request, so that no error may invite a retry.
  bool may_run_tools = false;
};

/// Relays the response of `instance`, which may be a stream. It fails after
/// `GatewayOptions::default_timeout` without output, unless the instance is usable and may be
/// running the model.
[[nodiscard]] std::unique_ptr<http::PendingResponse> forward_request(
    Context& context, const Instance& instance, http::Request request, http::Responder& responder,
    const ForwardingOptions& options);

/// Answers with the union of the decode instances' models and adapters. Another instance of its
/// model replaces one that is lost. Throws `http::RequestError` if no instance is usable.
[[nodiscard]] std::unique_ptr<http::PendingResponse> list_models(ModelTable& models,
                                                                 const http::Request& request,
                                                                 http::Responder& responder);

}  // namespace kvhandoff::gateway
