// The body of an OpenAI completion request. The gateway and `reference` parse it the same way.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "backends/fake/fake_model.h"

namespace kvhandoff::http {

inline constexpr std::string_view kModelName = "fake-model";
inline constexpr std::uint32_t kDefaultMaxTokens = 16;
inline constexpr std::uint32_t kMaxOutputTokens = 32'768;
inline constexpr std::size_t kMaxJsonDepth = 64;

enum class CompletionKind {
  kChat,  ///< POST /v1/chat/completions
  kText,  ///< POST /v1/completions
};

struct CompletionRequest {
  CompletionKind kind = CompletionKind::kText;
  /// Between 1 and model::kMaxPromptTokens tokens.
  std::vector<model::Token> prompt;
  std::uint32_t max_tokens = kDefaultMaxTokens;
  bool is_streaming = false;
  bool includes_usage = false;
  bool includes_event_ids = true;
};

/// Without `kind`, a body that has `messages` is a chat request. Throws `RequestError`, a
/// std::runtime_error whose message names the offending field.
[[nodiscard]] CompletionRequest parse_completion_request(
    std::string_view body, std::optional<CompletionKind> kind = std::nullopt);

}  // namespace kvhandoff::http
