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
  /// Whether the next token and its text are independent of where the prompt ends.
  bool is_resumable = false;
  /// Covers the model and the sampling parameters, except for the token limits.
  std::string sampling_digest{};
  /// The longest run of the prompt's output tokens that ends at a whole character, and whose text
  /// the client has. Both are 0 unless the request resumes a stream.
  std::size_t resumed_token_count = 0;
  std::size_t resumed_text_bytes = 0;
  /// Whether it is resumable, its sampling is greedy, and no parser classifies its text. Instances
  /// then generate the same first token, unless rounding decides between two.
  bool allows_early_token = false;
};

/// Returns nothing unless `text` is a valid report in JSON.
[[nodiscard]] std::optional<GenerationReport> parse_report(std::string_view text);

}  // namespace kvhandoff::gateway
