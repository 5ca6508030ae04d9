#include "unit/gateway/mock_model.h"

#include <fmt/format.h>

#include <array>
#include <bit>
#include <utility>

namespace kvhandoff::gateway {
namespace {

/// Ends one character, and starts another of three bytes.
constexpr Token kSpanningToken = 257;
/// Text, followed by what could be the start of a tool call's marker.
constexpr Token kMarkerToken = 258;
constexpr Token kFirstNumberToken = 259;

std::string get_token_bytes(Token token) {
  if (token < kEndToken) return {static_cast<char>(token)};
  if (token == kEndToken) return "";
  if (token == kSpanningToken) return "\xA0\xE7";
  return token == kMarkerToken ? " <" : fmt::format(" {}", token);
}

std::string join_token_bytes(std::span<const Token> tokens) {
  std::string bytes;
  for (const Token token : tokens) bytes += get_token_bytes(token);
  return bytes;
}

/// Returns how many bytes the last UTF-8 character of `bytes` lacks.
int count_missing_bytes(std::string_view bytes) {
  int missing_count = 0;
  for (const char byte : bytes) {
    const int one_count = std::countl_one(static_cast<unsigned char>(byte));
    missing_count = std::max((one_count == 1 ? missing_count : one_count) - 1, 0);
  }
  return missing_count;
}

}  // namespace

Tokens tokenize_text(std::string_view text) {
  return {text.begin(), text.end()};
}

Detokenizer::Detokenizer(std::span<const Token> prompt) : pending_bytes_(join_token_bytes(prompt)) {
  if (count_missing_bytes(pending_bytes_) == 0) pending_bytes_.clear();
}

std::string Detokenizer::decode_token(Token token) {
  pending_bytes_ += get_token_bytes(token);
  return count_missing_bytes(pending_bytes_) == 0 ? std::exchange(pending_bytes_, {}) : "";
}

Token MockModel::sample_token(const Tokens& tokens, std::size_t prompt_token_count,
                              std::uint32_t noise) const {
  std::size_t state = top_k + noise + (has_presence_penalty ? prompt_token_count : 0);
  for (const Token token : tokens) state = (state * 31 + token) % 49'999;
  const auto hash = static_cast<Token>(state);
  if (!is_multibyte) return kFirstNumberToken + hash;

  const int missing_count = count_missing_bytes(join_token_bytes(tokens));
  if (missing_count == 1 && hash % 4 == 0) return kSpanningToken;
  if (missing_count > 0) return 0x90 + hash % 32;
  if (hash % 61 == 0) return kEndToken;
  const std::array<Token, 5> choices = {0xC3, 0xE6, 0xF0, kMarkerToken, kFirstNumberToken + hash};
  return choices.at(hash % choices.size());
}

}  // namespace kvhandoff::gateway
