// The body of an OpenAI completion request. The engines and `reference` parse it the same way.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "backends/fake/fake_model.h"

namespace kvhandoff::model {

inline constexpr std::uint32_t kDefaultMaxTokens = 16;
inline constexpr std::uint32_t kMaxOutputTokens = 32'768;
inline constexpr std::size_t kMaxBatchPrompts = 128;
/// A gateway's limit. It holds the longest prompt with the longest words, or a real model's images.
inline constexpr std::size_t kMaxBodyBytes = std::size_t{32} << 20;

enum class CompletionKind {
  kChat,  ///< POST /v1/chat/completions
  kText,  ///< POST /v1/completions
};

struct CompletionRequest {
  CompletionKind kind = CompletionKind::kText;
  /// One of the `model_names` of `parse_completion_request`.
  std::string_view model = kModelName;
  /// One for each choice. Each has between 1 and kMaxPromptTokens tokens.
  std::vector<std::vector<Token>> prompts;
  /// It counts `skipped_token_count`, and not `resumed_tokens`.
  std::uint32_t max_tokens = kDefaultMaxTokens;
  bool is_streaming = false;
  bool includes_usage = false;
  bool includes_event_ids = false;
  bool returns_token_ids = false;
  bool is_prompt_tokenized = false;

  // From kv_transfer_params.

  /// The output of earlier attempts for its only prompt.
  std::vector<Token> resumed_tokens{};
  /// Whether the gateway resumes with the original prompt, and so compares the digests of prompts.
  bool reports_prompt_digest = false;
  /// Overrides `returns_token_ids` for the prompt.
  bool omits_prompt_token_ids = false;
  std::string dispatch{};
  bool is_prefill_only = false;
  /// The gateway sends it for another router, which needs the handoff in the response.
  bool is_proxied = false;

  // From the headers.

  std::string request_id{};
  /// How many output tokens the client has according to Last-Event-ID. At most `max_tokens`.
  std::uint32_t skipped_token_count = 0;
  /// The second part of every event id. Set only if the request has or asks for an id.
  Digest stream_digest = 0;

  [[nodiscard]] const char* get_prompt_field() const {
    return kind == CompletionKind::kChat ? "messages" : "prompt";
  }
};

/// Without `kind`, a body that has `messages` is a chat request. A body without `model` is for the
/// first of `model_names`. Throws `http::RequestError`, a std::runtime_error whose message names
/// the offending field. `padding_bytes` is that of `http::parse_json_body`.
[[nodiscard]] CompletionRequest parse_completion_request(
    std::string_view body, std::optional<CompletionKind> kind = std::nullopt,
    std::span<const std::string_view> model_names = {&kModelName, 1},
    std::size_t padding_bytes = 0);

}  // namespace kvhandoff::model
