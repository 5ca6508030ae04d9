// The body of an OpenAI completion request. The gateway and `reference` parse it the same way.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "http/text_model.h"

namespace kvhandoff::http {

inline constexpr std::uint32_t kDefaultMaxTokens = 16;
inline constexpr std::uint32_t kMaxOutputTokens = 32'768;
inline constexpr std::size_t kMaxBatchPrompts = 128;

enum class CompletionKind {
  kChat,  ///< POST /v1/chat/completions
  kText,  ///< POST /v1/completions
};

struct CompletionRequest {
  CompletionKind kind = CompletionKind::kText;
  /// One for each choice. Each has between 1 and the model's `get_max_prompt_tokens` tokens.
  std::vector<std::vector<Token>> prompts;
  std::uint32_t max_tokens = kDefaultMaxTokens;
  bool is_streaming = false;
  bool includes_usage = false;
  /// Empty if the body does not say.
  std::optional<bool> includes_event_ids;
  /// `repetition_penalty` is an extension of vLLM, and so identifies its clients.
  bool has_repetition_penalty = false;
};

/// Without `kind`, a body that has `messages` is a chat request. Throws `RequestError`, a
/// std::runtime_error whose message names the offending field.
[[nodiscard]] CompletionRequest parse_completion_request(
    const TextModel& model, std::string_view body,
    std::optional<CompletionKind> kind = std::nullopt);

}  // namespace kvhandoff::http
