#include "kvhandoff/policy/prefix_index.h"

#include <gmock/gmock.h>

namespace kvhandoff::policy {
namespace {

using testing::ElementsAre;

TEST(PrefixIndex, FindsAFewInstancesWithTheLongestPrefixFirst) {
  const PromptPrefixes prompt{.keys = {1, 2, 3, 4, 5, 6, 7, 8}, .shares = {}};
  PrefixIndex index;
  for (const InstanceId key_count : {7, 5, 4, 3, 2, 1}) {
    index.add_prefixes(key_count, std::span(prompt.keys).first(key_count), 0);
  }
  EXPECT_THAT(index.find_instances(prompt), ElementsAre(7, 5, 4, 3));
}

TEST(PrefixIndex, CachedShareCoversOnlyRecentKeysOfTheInstance) {
  const PromptPrefixes prompt{{1, 2, 3}, {0.25, 0.5, 1}};
  PrefixIndex index;
  index.add_prefixes(1, prompt.keys, 100);
  index.add_prefixes(1, std::span(prompt.keys).first(1), 200);
  index.add_prefixes(2, std::span(prompt.keys).first(2), 0);
  EXPECT_EQ(index.find_cached_share(1, prompt, 100), 1);
  EXPECT_EQ(index.find_cached_share(1, prompt, 101), 0.25);
  EXPECT_EQ(index.find_cached_share(2, prompt, 0), 0.5);
  EXPECT_EQ(index.find_cached_share(3, prompt, 0), 0);
}

TEST(PrefixIndex, ForgetsOldKeysAndKeepsRecentOnes) {
  PrefixIndex index;
  const auto has_key = [&](std::uint64_t key) {
    return index.find_cached_share(1, {{key}, {1}}, 0) == 1;
  };
  for (std::uint64_t key = 0; key < 1'100'000; ++key) {
    index.add_prefixes(1, {&key, 1}, 0);
    if (key < 510'000 || key % 100 != 0) continue;
    ASSERT_TRUE(has_key(key - 180'000)) << key;
    ASSERT_FALSE(has_key(key - 510'000)) << key;
  }
}

}  // namespace
}  // namespace kvhandoff::policy
