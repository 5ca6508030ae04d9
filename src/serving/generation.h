// What the gateway's HTTP side asks of its dispatching side. All of it runs on one runtime.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "kvhandoff/types.h"
#include "serving/model_profile.h"

namespace kvhandoff::serving {

struct GenerationRequest {
  std::string request_id;
  /// Between 1 and `ModelProfile::max_prompt_tokens` tokens.
  std::vector<Token> prompt;
  std::uint32_t max_tokens = 0;
  /// The index of the first token to deliver. It is below `max_tokens`.
  std::uint32_t first_token_index = 0;
  /// For the whole response. Empty selects the default.
  std::optional<Duration> timeout;
};

struct GenerationError {
  enum class Kind {
    kPromptTooLarge,   ///< Could never fit a decode worker's pool. Not retryable.
    kTimeoutTooShort,  ///< Could not finish in time even on an idle cluster. Not retryable.
    kOverloaded,       ///< Refused before admission.
    kNoDecodeWorker,   ///< Refused before admission.
    kFailed,           ///< Admitted, and then lost. Retryable.
  };

  Kind kind;
  std::string message;
  /// For the retryable kinds: how long the cause is expected to last.
  Duration retry_delay{};
};

/// Receives one generation. No call is made inline by `start_generation`. The last call is the one
/// for token `max_tokens - 1`, or `on_error`. Any call may destroy the `Generation`.
class GenerationObserver {
 public:
  virtual ~GenerationObserver() = default;
  /// Comes just before the first token. `pod` is the pod first assigned, or empty.
  virtual void on_start(bool used_transfer, const std::string& pod) = 0;
  /// Each index comes once, in order.
  virtual void on_token(std::uint32_t token_index, Token token) = 0;
  virtual void on_error(const GenerationError& error, const std::string& pod) = 0;
};

/// Destroying it cancels the generation, if that has not ended.
class Generation {
 public:
  virtual ~Generation() = default;
};

class Generator {
 public:
  virtual ~Generator() = default;
  /// Returns an error if no request with at least `min_token_count` prompt tokens can start now.
  /// Call it first, so that a refusal under overload does not cost the parsing of a prompt.
  [[nodiscard]] virtual std::optional<GenerationError> shed_request(
      const std::string& /*request_id*/, std::size_t /*min_token_count*/) {
    return std::nullopt;
  }
  /// `observer` outlives the result, and the result does not outlive the generator.
  [[nodiscard]] virtual std::unique_ptr<Generation> start_generation(
      GenerationRequest request, GenerationObserver& observer) = 0;
};

}  // namespace kvhandoff::serving
