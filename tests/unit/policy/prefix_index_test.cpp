#include "kvhandoff/policy/prefix_index.h"

#include <gmock/gmock.h>

#include <array>
#include <map>
#include <random>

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

TEST(PrefixIndex, LaterKeyCountsWithoutTheEarlierOnes) {
  PrefixIndex index;
  index.add_prefixes(1, std::array<std::uint64_t, 1>{2}, std::uint64_t{1} << 50);
  EXPECT_EQ(index.find_cached_share(1, {{1, 2, 3}, {0.25, 0.5, 1}}, std::uint64_t{1} << 50), 0.5);
}

TEST(PrefixIndex, AgreesWithAReferenceAfterRandomChanges) {
  constexpr std::uint64_t kKeyCount = 30'000;
  constexpr InstanceId kInstanceCount = 12;
  PrefixIndex index;
  std::array<std::map<std::uint64_t, std::uint64_t>, kInstanceCount> positions_by_key;
  std::mt19937_64 random(1);
  for (std::uint64_t position = 0; position < 100'000; ++position) {
    // The low keys have many holders.
    const std::uint64_t key = random() % (random() % 2 == 0 ? 20 : kKeyCount);
    const InstanceId instance_id = random() % kInstanceCount;
    auto& positions = positions_by_key.at(instance_id);
    const std::uint64_t action = random() % 10'000;
    if (action < 6000) {
      index.add_prefixes(instance_id, {&key, 1}, positions[key] = position);
    } else if (action < 9996) {
      index.remove_prefixes(instance_id, {&key, 1});
      positions.erase(key);
    } else if (action < 9999) {
      index.expire_prefixes(instance_id, position / 2);
      std::erase_if(positions, [&](const auto& entry) { return entry.second < position / 2; });
    } else {
      index.remove_instance(instance_id);
      positions.clear();
    }
    const PrefixIndex::Lookup lookup = index.look_up_keys({&key, 1});
    std::size_t holder_count = 0;
    for (InstanceId id = 0; id < kInstanceCount; ++id) {
      const bool is_holder = positions_by_key.at(id).contains(key);
      ASSERT_EQ(lookup.find_key_index(id).has_value(), is_holder) << position;
      holder_count += is_holder ? 1 : 0;
    }
    ASSERT_EQ(lookup.find_matches(kInstanceCount, position).size(), holder_count) << position;
  }
}

TEST(PrefixIndex, ReusesTheMemoryOfExpiredKeys) {
  PrefixIndex index;
  for (std::uint64_t key = 1000; key < 500'000; ++key) {
    index.add_prefixes(key / 10'000, {&key, 1}, key);
    index.remove_instance(key / 10'000 - 1);
    index.expire_prefixes(key / 10'000, key - 1000);
  }
  EXPECT_LT(index.count_keys(), 20'000);
}

TEST(PrefixIndex, ForgetsOldKeysAndKeepsRecentOnes) {
  PrefixIndex index;
  const auto has_key = [&](std::uint64_t key) {
    return index.find_cached_share(1, {{key}, {1}}, 0) == 1;
  };
  constexpr std::uint64_t kKeyCount = 20'000'000;
  for (std::uint64_t key = 0; key < kKeyCount; ++key) {
    index.add_prefixes(1, {&key, 1}, 0);
    if (key < 4'000'000 || key % 1000 != 0) continue;
    ASSERT_TRUE(has_key(key - 4'000'000)) << key;
  }
  EXPECT_LE(index.count_keys(), 13'400'000);
  for (std::uint64_t key = 0; key < 1'000'000; key += 1000) ASSERT_FALSE(has_key(key)) << key;
}

}  // namespace
}  // namespace kvhandoff::policy
