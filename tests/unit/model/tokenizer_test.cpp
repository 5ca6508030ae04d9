#include "backends/fake/tokenizer.h"

#include <gtest/gtest.h>
#include <xxhash.h>

#include <random>
#include <unordered_set>

namespace kvhandoff::model {
namespace {

std::vector<Token> tokenize_text(std::string_view text) {
  std::vector<Token> tokens;
  append_text_tokens(text, tokens);
  return tokens;
}

TEST(Tokenizer, EachWordIsOneToken) {
  EXPECT_EQ(tokenize_text("one two three").size(), 3);
  EXPECT_EQ(tokenize_text(" one\t\r\ntwo  three\n"), tokenize_text("one two three"));
  EXPECT_NE(tokenize_text("one"), tokenize_text("One"));
  EXPECT_TRUE(tokenize_text(" \n").empty());
}

TEST(Tokenizer, SplitsAWordAfter16Bytes) {
  EXPECT_EQ(tokenize_text("0123456789abcdef").size(), 1);
  EXPECT_EQ(tokenize_text("0123456789abcdefg"), tokenize_text("0123456789abcdef g"));
}

TEST(Tokenizer, AWordHasTheSameTokensAtEveryOffset) {
  constexpr std::string_view kWhitespace = " \t\n\v\f\r";
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int iteration = 0; iteration < 2000; ++iteration) {
    std::string text(random() % 3, ' ');
    std::vector<Token> expected_tokens;
    for (std::size_t word_count = random() % 30; word_count > 0; --word_count) {
      std::string word(1 + random() % (iteration % 2 == 0 ? 5 : 150), ' ');
      for (char& character : word) {
        while (kWhitespace.find(character) != std::string_view::npos) {
          character = static_cast<char>(random());
        }
      }
      for (std::size_t offset = 0; offset < word.size(); offset += kMaxWordBytes) {
        const std::string piece = word.substr(offset, kMaxWordBytes);
        expected_tokens.push_back(XXH3_64bits(piece.data(), piece.size()) % kVocabularySize);
      }
      const std::size_t space_count = (word_count > 1 ? 1 : 0) + random() % 2 * (random() % 70);
      text.append(word).append(space_count, kWhitespace[random() % kWhitespace.size()]);
    }
    ASSERT_EQ(tokenize_text(text), expected_tokens) << "iteration " << iteration;
  }
}

TEST(Tokenizer, ARoleDiffersFromTheSameWord) {
  std::vector<Token> tokens;
  append_role_token("user", tokens);
  ASSERT_EQ(tokens.size(), 1);
  EXPECT_NE(tokens, tokenize_text("user"));
}

TEST(Tokenizer, EveryTokenHasItsOwnLowercaseWord) {
  std::unordered_set<std::string> texts;
  for (Token token = 0; token < kVocabularySize; ++token) {
    std::string text;
    append_token_text(token, text);
    ASSERT_EQ(text.size(), kTokenTextBytes);
    ASSERT_EQ(text.find_last_not_of("abcdefghijklmnopqrstuvwxyz"), 0) << text;
    texts.insert(text);
  }
  EXPECT_EQ(texts.size(), kVocabularySize);
}

TEST(Tokenizer, PartsOfAnOutputConcatenateToTheWhole) {
  const Decoder decoder(std::vector<Digest>{1, 2});
  const std::string text = generate_text(decoder, 0, 9);
  EXPECT_EQ(generate_text(decoder, 0, 4) + generate_text(decoder, 4, 9), text);
  EXPECT_EQ(tokenize_text(text).size(), 9);
}

}  // namespace
}  // namespace kvhandoff::model
