#include "backends/fake/tokenizer.h"

#include <xxhash.h>

#include <array>

namespace kvhandoff::model {
namespace {

constexpr XXH64_hash_t kWordSeed = 0;
constexpr XXH64_hash_t kRoleSeed = 1;
constexpr std::string_view kConsonants = "bdfghjklmnprstvz";
constexpr std::string_view kVowels = "aeiou";
constexpr Token kSyllableCount = kConsonants.size() * kVowels.size();
static_assert(kSyllableCount * kSyllableCount * kSyllableCount >= kVocabularySize);

bool is_whitespace(char character) {
  return character == ' ' || (character >= '\t' && character <= '\r');
}

Token hash_to_token(std::string_view text, XXH64_hash_t seed) {
  return static_cast<Token>(XXH3_64bits_withSeed(text.data(), text.size(), seed) % kVocabularySize);
}

}  // namespace

void append_text_tokens(std::string_view text, std::vector<Token>& tokens) {
  std::size_t begin = 0;
  while (begin < text.size()) {
    std::size_t end = begin;
    while (end < text.size() && end - begin < kMaxWordBytes && !is_whitespace(text[end])) ++end;
    if (end == begin) {
      ++begin;
      continue;
    }
    tokens.push_back(hash_to_token(text.substr(begin, end - begin), kWordSeed));
    begin = end;
  }
}

void append_role_token(std::string_view role, std::vector<Token>& tokens) {
  tokens.push_back(hash_to_token(role, kRoleSeed));
}

void append_token_text(Token token, std::string& text) {
  std::array<char, kTokenTextBytes> word{' '};
  for (std::size_t offset = 1; offset < word.size(); offset += 2) {
    const Token syllable = token % kSyllableCount;
    word[offset] = kConsonants[syllable / kVowels.size()];
    word[offset + 1] = kVowels[syllable % kVowels.size()];
    token /= kSyllableCount;
  }
  text.append(word.data(), word.size());
}

std::string generate_text(const Decoder& decoder, std::uint32_t begin_index,
                          std::uint32_t end_index) {
  std::string text;
  for (std::uint32_t index = begin_index; index < end_index; ++index) {
    append_token_text(decoder.get_token(index), text);
  }
  return text;
}

std::vector<Token> tokenize_answer(const Decoder& decoder, std::uint32_t token_count,
                                   AnswerFormat format) {
  std::vector<Token> tokens;
  if (format == AnswerFormat::kAssistantMessage) append_role_token("assistant", tokens);
  if (format != AnswerFormat::kTokenIds) {
    append_text_tokens(generate_text(decoder, 0, token_count), tokens);
    return tokens;
  }
  for (std::uint32_t index = 0; index < token_count; ++index)
    tokens.push_back(decoder.get_token(index));
  return tokens;
}

}  // namespace kvhandoff::model
