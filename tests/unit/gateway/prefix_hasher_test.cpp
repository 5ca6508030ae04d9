#include "gateway/openai/prefix_hasher.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <boost/json/parse.hpp>

namespace kvhandoff::gateway {
namespace {

namespace json = boost::json;

std::size_t count_common_keys(const json::object& first, const json::object& second) {
  const std::vector<std::uint64_t> keys = hash_prefixes(first).keys;
  return std::ranges::count_if(hash_prefixes(second).keys, [&](std::uint64_t key) {
    return std::ranges::count(keys, key) > 0;
  });
}

TEST(PrefixHasher, NextTurnHasAllKeysWhateverItsSpacingEscapesAndOtherFields) {
  const std::string text(3000, 'x');
  const json::value first = json::parse(
      fmt::format(R"({{"model":"m","messages":[{{"role":"user","content":"a{}"}}]}})", text));
  const json::value second = json::parse(fmt::format(
      R"({{ "seed": 1, "messages" : [ {{ "role" : "user", "content" : "\u0061{0}" }},
           {{ "role": "assistant", "content": "{0}" }} ], "model": "m", "cache_salt": null }})",
      text));
  const std::size_t key_count = hash_prefixes(first.as_object()).keys.size();
  ASSERT_GT(key_count, 5);
  EXPECT_EQ(count_common_keys(first.as_object(), second.as_object()), key_count);
  EXPECT_NEAR(hash_prefixes(second.as_object()).shares.at(key_count - 1), 0.5, 0.05);
}

TEST(PrefixHasher, ModelAndCacheSaltSeparateAllKeys) {
  const auto create_request = [](const char* model, const char* salt) {
    return json::object{{"model", model}, {"cache_salt", salt}, {"prompt", std::string(3000, 'x')}};
  };
  const json::object request = create_request("model", "salt");
  EXPECT_GT(count_common_keys(request, request), 0);
  EXPECT_EQ(count_common_keys(request, create_request("model", "other")), 0);
  EXPECT_EQ(count_common_keys(request, create_request("other", "salt")), 0);
  EXPECT_EQ(count_common_keys(request, create_request("models", "alt")), 0);
}

TEST(PrefixHasher, ChangedTokenChangesAllLaterKeys) {
  json::array tokens(1024, json::value(7));
  const json::object request{{"prompt", tokens}};
  tokens[512] = 8;
  EXPECT_EQ(count_common_keys(request, {{"prompt", tokens}}),
            hash_prefixes(request).keys.size() / 2);
}

TEST(PrefixHasher, LongPromptHasFewKeysWithSmallGaps) {
  EXPECT_TRUE(hash_prefixes({{"prompt", "short"}}).keys.empty());
  const std::vector<float> shares = hash_prefixes({{"prompt", std::string(400'000, 'x')}}).shares;
  EXPECT_LT(shares.size(), 100);
  float previous_share = 0;
  for (const float share : shares) {
    EXPECT_GT(share, previous_share);
    EXPECT_LT(share - std::exchange(previous_share, share), 0.07);
  }
  EXPECT_NEAR(previous_share, 0.965, 0.035);
}

}  // namespace
}  // namespace kvhandoff::gateway
