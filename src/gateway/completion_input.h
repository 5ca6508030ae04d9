#pragma once

#include <exception>
#include <optional>

#include "gateway/gateway.h"
#include "gateway/openai/engine_request.h"

namespace kvhandoff::gateway {

/// What a gateway reads from a completion request without any state of the fleet, so that a relay
/// thread can do that work. One thread at a time may use it.
class CompletionInput {
 public:
  /// It parses nothing yet. `request` and `options` outlive it. Throws `http::RequestError` if the
  /// request's id is invalid.
  CompletionInput(const http::Request& request, const GatewayOptions& options, Runtime& runtime);

  /// Does the work of the next two functions ahead. They throw its error, if any.
  void parse_body();
  /// Whether the request goes to a decode instance unchanged.
  [[nodiscard]] bool is_beam_search() const;
  /// Call it once. It throws as the constructor of `EngineRequest` does.
  [[nodiscard]] EngineRequest take_body(bool hashes_prefixes);

  [[nodiscard]] const http::Request& get_request() const { return request_; }
  [[nodiscard]] const std::string& get_request_id() const { return request_id_; }

 private:
  const http::Request& request_;
  const GatewayOptions& options_;
  const std::string request_id_;
  std::optional<bool> is_beam_search_;
  std::optional<EngineRequest> body_;
  std::exception_ptr error_;
};

}  // namespace kvhandoff::gateway
