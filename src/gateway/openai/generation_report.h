#pragma once

#include <optional>
#include <string>

namespace kvhandoff::gateway {

/// What an engine says about one request, with the server's defaults applied. The connector creates
/// it in python/kvhandoff/vllm/_generation.py.
struct GenerationReport {
  bool operator==(const GenerationReport&) const = default;

  /// For a resumed stream, it includes the output tokens at the end of the prompt.
  std::size_t prompt_token_count = 0;
  std::size_t max_tokens = 0;
  /// Identifies the weights and the adapter. Empty if they are unknown.
  std::string model_digest{};
  /// Whether the same request gives the same output, unless rounding decides between two tokens.
  bool is_repeatable = false;
  /// Whether the prompt's and the output's token ids are all the state that later events depend on.
  bool is_resumable = false;
  /// How many tokens at the end of the prompt the engine takes as output.
  std::size_t resumed_token_count = 0;
  /// Whether the API server can run tools for the request. A report may omit it.
  bool has_side_effects = false;
  /// Identifies the token ids of the original prompt. A report may omit it.
  std::string prompt_digest{};
};

/// Returns nothing unless `text` is a valid report in JSON.
[[nodiscard]] std::optional<GenerationReport> parse_report(std::string_view text);

}  // namespace kvhandoff::gateway
