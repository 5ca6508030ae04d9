#include "backends/fake/tokenizer.h"

// A call into the shared library costs more than the hash of a word.
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

namespace kvhandoff::model {
namespace {

constexpr XXH64_hash_t kWordSeed = 0;
constexpr XXH64_hash_t kRoleSeed = 1;
constexpr std::string_view kConsonants = "bdfghjklmnprstvz";
constexpr std::string_view kVowels = "aeiou";
constexpr Token kSyllableCount = kConsonants.size() * kVowels.size();
static_assert(kSyllableCount * kSyllableCount * kSyllableCount >= kVocabularySize);

constexpr std::size_t kChunkBytes = 64;

/// Returns one bit for each of the `kChunkBytes` bytes of `chunk`, which is set unless that byte is
/// whitespace.
std::uint64_t find_word_bytes(const char* chunk) {
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init)
  std::array<std::uint8_t, kChunkBytes> flags;
  for (std::size_t index = 0; index < kChunkBytes; ++index) {
    const auto byte = static_cast<std::uint8_t>(chunk[index]);
    flags[index] = byte != ' ' && static_cast<std::uint8_t>(byte - '\t') > '\r' - '\t';
  }
  std::uint64_t bits = 0;
  for (std::size_t offset = 0; offset < kChunkBytes; offset += sizeof(std::uint64_t)) {
    std::uint64_t eight_flags = 0;
    std::memcpy(&eight_flags, &flags[offset], sizeof(eight_flags));
    // The product has the 8 flags in its top byte.
    bits |= (eight_flags * 0x0102040810204080 >> 56U) << offset;
  }
  return bits;
}

std::array<char, kChunkBytes> pad_chunk(std::string_view text) {
  std::array<char, kChunkBytes> chunk{};
  std::fill(std::ranges::copy(text, chunk.begin()).out, chunk.end(), ' ');
  return chunk;
}

Token hash_to_token(std::string_view text, XXH64_hash_t seed) {
  return static_cast<Token>(XXH3_64bits_withSeed(text.data(), text.size(), seed) % kVocabularySize);
}

[[gnu::noinline]] void append_long_word(std::string_view word, std::vector<Token>& tokens) {
  for (std::size_t offset = 0; offset < word.size(); offset += kMaxWordBytes) {
    tokens.push_back(hash_to_token(word.substr(offset, kMaxWordBytes), kWordSeed));
  }
}

}  // namespace

[[gnu::flatten]] void append_text_tokens(std::string_view text, std::vector<Token>& tokens) {
  // The start of a word that continues in the next chunk, or null.
  const char* open_word = nullptr;
  // The last chunk is incomplete or empty, and spaces fill it up.
  for (std::size_t offset = 0; offset <= text.size(); offset += kChunkBytes) {
    const char* const chunk = text.data() + offset;
    const std::uint64_t word_bytes = text.size() - offset >= kChunkBytes
                                         ? find_word_bytes(chunk)
                                         : find_word_bytes(pad_chunk(text.substr(offset)).data());
    const std::uint64_t follows_word = word_bytes << 1U | (open_word != nullptr ? 1 : 0);
    std::uint64_t begins = word_bytes & ~follows_word;
    const auto take_begin = [&] {
      const char* const begin = begins == 0 ? nullptr : chunk + std::countr_zero(begins);
      begins &= begins - 1;
      return begin;
    };
    if (open_word == nullptr) open_word = take_begin();
    for (std::uint64_t ends = ~word_bytes & follows_word; ends != 0; ends &= ends - 1) {
      const std::string_view word(open_word, chunk + std::countr_zero(ends));
      if (word.size() <= kMaxWordBytes) {
        tokens.push_back(hash_to_token(word, kWordSeed));
      } else {
        append_long_word(word, tokens);
      }
      open_word = take_begin();
    }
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
