// The tokens, sampling and detokenizer of a mock engine.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "gateway/openai/stream_history.h"

namespace kvhandoff::gateway {

using Tokens = std::vector<Token>;

/// Ends a generation, and has no text.
inline constexpr Token kEndToken = 256;

/// One token for each byte.
[[nodiscard]] Tokens tokenize_text(std::string_view text);

/// Like vLLM's, it returns no text for a token after which a character is incomplete. If the prompt
/// ends inside a character, then the first text includes the whole prompt.
class Detokenizer {
 public:
  explicit Detokenizer(std::span<const Token> prompt);
  [[nodiscard]] std::string decode_token(Token token);

 private:
  std::string pending_bytes_;
};

/// A model and the sampling defaults of its server. Each token depends on all tokens before it.
struct MockModel {
  /// `noise` is 0 for greedy sampling.
  [[nodiscard]] Token sample_token(const Tokens& tokens, std::size_t prompt_token_count,
                                   std::uint32_t noise = 0) const;

  /// Whether it generates `kEndToken` and characters of several tokens. Otherwise the text of each
  /// token is a number after a space.
  bool is_multibyte = false;
  /// Changes every token.
  std::uint32_t top_k = 0;
  /// Makes each token depend on where the prompt ends.
  bool has_presence_penalty = false;
  /// The default and the upper bound of `max_tokens`.
  std::size_t max_new_tokens = 100'000;
};

}  // namespace kvhandoff::gateway
