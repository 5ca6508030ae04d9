#include "backends/fake/fake_model.h"

#include <gtest/gtest.h>

#include <numeric>

#include "backends/fake/tokenizer.h"

namespace kvhandoff::model {
namespace {

using Block = std::vector<std::byte>;

// Neither size is a multiple of the other or of the generator's word, and the last block is short.
constexpr ModelOptions kOptions{.kv_bytes_per_token = 37, .block_bytes = 101};

std::vector<Token> create_prompt(std::size_t token_count) {
  std::vector<Token> prompt(token_count);
  std::iota(prompt.begin(), prompt.end(), 1);
  return prompt;
}

std::vector<Block> compute_blocks(const ModelOptions& options, std::span<const Token> prompt) {
  const KvGenerator generator(options, prompt);
  const BlockLayout layout = options.get_layout(prompt.size());
  std::vector<Block> blocks;
  for (std::size_t index = 0; index < layout.get_block_count(); ++index) {
    generator.write_block(index, 0, blocks.emplace_back(layout.get_block_size(index)));
  }
  return blocks;
}

Token decode_first_token(const std::vector<Block>& blocks) {
  std::vector<Digest> digests;
  digests.reserve(blocks.size());
  for (const Block& block : blocks) digests.push_back(compute_block_digest(block));
  return Decoder(digests).get_token(0);
}

TEST(FakeModel, DefaultHandoffIs150BlocksAnd264Milliseconds) {
  const ModelOptions options;
  const BlockLayout layout = options.get_layout(2400);
  EXPECT_EQ(layout.total_bytes, std::size_t{300} << 20);
  EXPECT_EQ(layout.get_block_count(), 150);
  EXPECT_EQ(options.get_prefill_time(layout.total_bytes), std::chrono::milliseconds(264));
}

TEST(FakeModel, MatchesTheDocumentedExample) {
  const Decoder decoder = compute_reference(kOptions, create_prompt(5));
  EXPECT_EQ(generate_text(decoder, 0, 3), " benobo visodi nukigi");
}

TEST(FakeModel, ReferenceEqualsDecodingTheBlocks) {
  const std::vector<Token> prompt = create_prompt(20);
  EXPECT_EQ(compute_reference(kOptions, prompt).get_token(0),
            decode_first_token(compute_blocks(kOptions, prompt)));
}

TEST(FakeModel, AnyPartOfABlockEqualsThatPartOfTheWhole) {
  const std::vector<Token> prompt = create_prompt(20);
  const KvGenerator generator(kOptions, prompt);
  const Block whole = compute_blocks(kOptions, prompt)[1];
  for (std::size_t begin = 0; begin <= whole.size(); ++begin) {
    for (std::size_t end = begin; end <= whole.size(); ++end) {
      Block part(end - begin);
      generator.write_block(1, begin, part);
      ASSERT_TRUE(std::equal(part.begin(), part.end(), whole.begin() + begin))
          << "bytes [" << begin << ", " << end << ")";
    }
  }
}

TEST(FakeModel, EveryFlippedBitChangesTheFirstToken) {
  std::vector<Block> blocks = compute_blocks(kOptions, create_prompt(6));
  const Token expected = decode_first_token(blocks);
  for (Block& block : blocks) {
    for (std::size_t bit_index = 0; bit_index < block.size() * 8; ++bit_index) {
      block[bit_index / 8] ^= std::byte{1} << (bit_index % 8);
      ASSERT_NE(decode_first_token(blocks), expected) << "bit " << bit_index;
      block[bit_index / 8] ^= std::byte{1} << (bit_index % 8);
    }
  }
}

TEST(FakeModel, EverySwapOfTwoBlocksChangesTheFirstTokenEvenIfAllTokensAreEqual) {
  std::vector<Block> blocks = compute_blocks(kOptions, std::vector<Token>(30, 7));
  const Token expected = decode_first_token(blocks);
  for (std::size_t first = 0; first < blocks.size(); ++first) {
    for (std::size_t second = first + 1; second < blocks.size(); ++second) {
      std::swap(blocks[first], blocks[second]);
      ASSERT_NE(decode_first_token(blocks), expected) << first << " and " << second;
      std::swap(blocks[first], blocks[second]);
    }
  }
}

TEST(FakeModel, ABlockDependsOnExactlyTheTokensUpToItsEnd) {
  for (const ModelOptions& options :
       {kOptions, ModelOptions{.kv_bytes_per_token = 64, .block_bytes = 16}}) {
    const std::vector<Block> original = compute_blocks(options, create_prompt(12));
    for (std::size_t token_index = 0; token_index < 12; ++token_index) {
      std::vector<Token> prompt = create_prompt(12);
      prompt[token_index] = 99;
      const std::vector<Block> changed = compute_blocks(options, prompt);
      const std::size_t first_changed_index =
          token_index * options.kv_bytes_per_token / options.block_bytes;
      for (std::size_t index = 0; index < original.size(); ++index) {
        EXPECT_EQ(changed[index] != original[index], index >= first_changed_index)
            << "token " << token_index << ", block " << index;
      }
    }
  }
}

TEST(FakeModel, OutputDependsOnTheSizesButNotOnTheCost) {
  const auto get_text = [](const ModelOptions& options) {
    return generate_text(compute_reference(options, create_prompt(2)), 0, 2);
  };
  const std::string expected = get_text(kOptions);
  EXPECT_NE(get_text({.kv_bytes_per_token = 38, .block_bytes = 101}), expected);
  EXPECT_NE(get_text({.kv_bytes_per_token = 37, .block_bytes = 102}), expected);
  EXPECT_EQ(get_text({.kv_bytes_per_token = 37, .block_bytes = 101, .prefill_us_per_token = 1}),
            expected);
}

}  // namespace
}  // namespace kvhandoff::model
