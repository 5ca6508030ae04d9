#include "backends/fake/prefix_cache.h"

#include <gtest/gtest.h>

#include <deque>
#include <numeric>

#include "simulation/world/random.h"

namespace kvhandoff::model {
namespace {

using Tokens = std::vector<Token>;

PageKeys create_keys(std::size_t token_count, Token first_token = 0, const Tokens& prefix = {}) {
  Tokens tokens(token_count);
  std::iota(tokens.begin(), tokens.end(), first_token);
  PageKeys keys;
  keys.append_tokens(prefix);
  keys.append_tokens(tokens);
  return keys;
}

/// Stores each page as all tokens up to its end, the most recent page first.
struct ReferenceCache {
  static Tokens get_prefix(const Tokens& tokens, std::size_t token_count) {
    return {tokens.data(), tokens.data() + token_count};
  }

  [[nodiscard]] std::size_t count_cached_tokens(const Tokens& prompt) const {
    std::size_t end = kPageTokens;
    while (end < prompt.size() && std::ranges::count(pages, get_prefix(prompt, end)) > 0) {
      end += kPageTokens;
    }
    return end - kPageTokens;
  }

  void add_prompt(const Tokens& prompt) {
    for (std::size_t count = prompt.size() / kPageTokens; count > 0; --count) {
      const Tokens page = get_prefix(prompt, count * kPageTokens);
      std::erase(pages, page);
      pages.push_front(page);
    }
    pages.resize(std::min(pages.size(), max_page_count));
  }

  std::size_t max_page_count;
  std::deque<Tokens> pages{};
};

TEST(PrefixCache, EvictsTheEndOfTheOldestPromptFirst) {
  PrefixCache cache(160);
  cache.add_prefix(create_keys(96));
  EXPECT_EQ(cache.count_cached_tokens(create_keys(97)), 96);
  EXPECT_EQ(cache.count_cached_tokens(create_keys(96)), 80);
  EXPECT_EQ(cache.count_cached_tokens(create_keys(97, 16)), 0);
  cache.add_prefix(create_keys(112, 16));
  EXPECT_EQ(cache.count_cached_tokens(create_keys(97)), 48);
}

TEST(PrefixCache, HoldsASharedPrefixOnce) {
  const Tokens system_prompt(1000, 7);
  PrefixCache cache(992 + 10 * 32);
  for (Token index = 0; index < 10; ++index) {
    cache.add_prefix(create_keys(24, 100 * index, system_prompt));
  }
  for (Token index = 0; index < 10; ++index) {
    EXPECT_EQ(cache.count_cached_tokens(create_keys(25, 100 * index, system_prompt)), 1024);
  }
}

TEST(PrefixCache, KeepsTheTagsOfWholeBlocksThroughBranchesAndEvictions) {
  // A block is a page and a half.
  PrefixCache cache(160, {.kv_bytes_per_token = 2, .block_bytes = 48});
  const PageKeys first = create_keys(112);
  cache.add_prefix(first, SIZE_MAX, {1, 0, 3, 4, 5});
  EXPECT_EQ(cache.find_tags(first, 112), (BlockTags{1, 0, 3, 4}));
  EXPECT_EQ(cache.find_tags(first, 64), (BlockTags{1, 0}));

  Tokens shared_prefix(64);
  std::iota(shared_prefix.begin(), shared_prefix.end(), 0);
  const PageKeys branch = create_keys(48, 1000, shared_prefix);
  cache.add_prefix(branch, SIZE_MAX, {6, 7, 8, 9});
  EXPECT_EQ(cache.find_tags(branch, 112), (BlockTags{1, 7, 8, 9}));
  EXPECT_EQ(cache.find_tags(first, 112), (BlockTags{1, 7, 3, 4}));

  cache.add_prefix(create_keys(32, 2000));
  cache.add_prefix(first);
  EXPECT_EQ(cache.find_tags(first, 112), (BlockTags{1, 7, 3}));
}

TEST(PrefixCache, MatchesAnLruListOfPagesForBranchingConversations) {
  for (const std::size_t page_count : {1, 7, 60}) {
    simulation::Random random(page_count);
    PrefixCache cache(page_count * kPageTokens);
    ReferenceCache reference{page_count};
    std::vector<Tokens> prompts(8);
    for (int turn = 0; turn < 3000; ++turn) {
      Tokens prompt = prompts[random.draw_integer(0, 7)];
      prompt.resize(std::min<std::size_t>(prompt.size(), random.draw_integer(0, 600)));
      prompt.insert(prompt.end(), random.draw_integer(1, 80), random.draw_integer(0, 2));
      const PageKeys keys = cache.compute_keys(prompt);
      ASSERT_EQ(cache.count_cached_tokens(keys), reference.count_cached_tokens(prompt)) << turn;
      cache.add_prefix(keys);
      reference.add_prompt(prompt);
      prompts[random.draw_integer(0, 7)] = prompt;
    }
  }
}

}  // namespace
}  // namespace kvhandoff::model
