#include "gateway/openai/prefix_hasher.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <boost/json/parse.hpp>

namespace kvhandoff::gateway {
namespace {

namespace json = boost::json;

/// The part of `next` that an index finds on an instance that is recorded under `recorded_keys`.
double find_share(const std::vector<std::uint64_t>& recorded_keys, const PromptKeys& next) {
  policy::PrefixIndex index;
  index.add_prefixes(1, recorded_keys, 0);
  return index.find_cached_share(1, next, 0);
}

double find_prefill_share(const json::object& earlier, const json::object& next) {
  return find_share(hash_prefixes(earlier).prefill_keys, hash_prefixes(next));
}

/// Each `$` in `text` stands for 1,000 bytes.
json::object parse_request(std::string text) {
  for (std::size_t offset = 0; (offset = text.find('$')) != std::string::npos;) {
    text.replace(offset, 1, 1000, 'x');
  }
  return json::parse(text).as_object();
}

/// Its messages have 1,000 bytes each, with their roles.
json::object create_chat(std::size_t message_count, char letter = 'a') {
  json::array messages;
  for (std::size_t index = 0; index < message_count; ++index) {
    const std::string role = index == 0 ? "system" : index % 2 == 1 ? "user" : "assistant";
    messages.push_back(
        {{"role", role}, {"content", std::string(1000 - role.size(), index == 0 ? 's' : letter)}});
  }
  return {{"messages", messages}};
}

TEST(PrefixHasher, NextTurnFindsThePromptWhateverItsSpacingEscapesAndOtherFields) {
  EXPECT_NEAR(
      find_prefill_share(
          parse_request(R"({"model":"m","messages":[{"role":"user","content":"a$$$"}]})"),
          parse_request(R"({ "seed": 1, "messages" : [ { "content" : "\u0061$$$", "role" : "user" },
              { "role": "assistant", "content": "$$$" } ], "model": "m", "cache_salt": null })")),
      0.5, 0.001);
}

TEST(PrefixHasher, PrefillInstanceHoldsThePromptAndDecodeInstanceAlsoTheAnswer) {
  for (const std::size_t count : {2, 4, 40, 1000}) {
    const PromptKeys keys = hash_prefixes(create_chat(count));
    EXPECT_LE(std::max(keys.prefill_keys.size(), keys.decode_keys.size()), 14);
    for (const std::size_t next_count : {count, count + 2, count + 20}) {
      const PromptKeys next = hash_prefixes(create_chat(next_count));
      EXPECT_TRUE(std::ranges::is_sorted(next.shares));
      EXPECT_LT(next.keys.size(), 250);
      EXPECT_NEAR(find_share({keys.prefill_keys.back()}, next) * next_count, count, 0.001);
      EXPECT_NEAR(find_share({keys.decode_keys.back()}, next) * next_count,
                  std::min(count + 1, next_count), 0.001);
    }
  }
}

TEST(PrefixHasher, AnswerOfAResponseHasSeveralItems) {
  const PromptKeys keys =
      hash_prefixes(parse_request(R"({"input":[{"role":"user","content":"$"}]})"));
  const PromptKeys next = hash_prefixes(parse_request(R"({"input":[{"role":"user","content":"$"},
      {"type":"reasoning","content":"$"}, {"type":"function_call","arguments":"$"},
      {"type":"function_call_output","output":"$"}]})"));
  EXPECT_NEAR(find_share(keys.decode_keys, next), 0.75, 0.01);
}

TEST(PrefixHasher, ConversationsShareExactlyTheirSystemPrompt) {
  EXPECT_EQ(find_prefill_share(create_chat(100), create_chat(2, 'b')), 0.5);
}

TEST(PrefixHasher, EditOfTheLastMessageKeepsTheEarlierTurns) {
  json::object edited = create_chat(100);
  edited["messages"].as_array().back().at("content") = std::string(996, 'b');
  EXPECT_NEAR(find_prefill_share(create_chat(100), edited), 0.98, 0.001);
}

TEST(PrefixHasher, PromptWithoutMessagesIsFoundToWithinItsNewTokens) {
  for (const std::size_t count : {100, 3000, 100'001, 1'000'003}) {
    for (const std::size_t new_count : {1, 1000, 10'000, 400'000}) {
      const std::vector<std::uint32_t> tokens(count + new_count, 7);
      const PromptKeys keys = hash_prefixes({}, std::span(tokens).first(count));
      EXPECT_LE(keys.prefill_keys.size(), 14);
      const double found_count = find_share(keys.prefill_keys, hash_prefixes({}, tokens)) *
                                 static_cast<double>(tokens.size());
      EXPECT_LE(found_count, count + 1);
      const std::size_t max_error =
          new_count <= 1000 ? 32 : std::max<std::size_t>(64, std::min(count, new_count) / 4);
      EXPECT_GE(found_count, count - max_error);
    }
  }
  EXPECT_TRUE(hash_prefixes({{"prompt", "short"}}).keys.empty());
}

TEST(PrefixHasher, ChangedTokenChangesAllLaterKeys) {
  json::array tokens(1024, json::value(7));
  const json::object request{{"prompt", tokens}};
  tokens[512] = 8;
  const double share = find_prefill_share(request, {{"prompt", tokens}});
  EXPECT_LE(share, 0.5);
  EXPECT_GE(share, 0.4);
}

TEST(PrefixHasher, ModelAndCacheSaltSeparateAllKeys) {
  const auto hash_request = [](const char* model, const char* salt) {
    return hash_prefixes(
        {{"model", model}, {"cache_salt", salt}, {"prompt", std::string(3000, 'x')}}, {},
        "session");
  };
  const PromptKeys keys = hash_request("model", "salt");
  EXPECT_GT(find_share(keys.keys, keys), 0);
  EXPECT_EQ(keys.prefill_keys.front(), keys.session_key);
  for (const PromptKeys& other : {hash_request("model", "other"), hash_request("other", "salt"),
                                  hash_request("models", "alt")}) {
    EXPECT_EQ(find_share(keys.keys, other), 0);
    EXPECT_NE(other.session_key, keys.session_key);
  }
}

// Gateways of different releases share keys through the agents. These are those of 65e23bc.
TEST(PrefixHasher, KeysAreThoseOfEarlierReleases) {
  const PromptKeys keys = hash_prefixes(parse_request(R"({"model":"m","messages":[
      {"role":"system","content":"$a"},
      {"role":"user","content":[{"text":"b"},{"image_url":{"url":"$$$$$"}},{"text":"$"}]}]})"));
  EXPECT_EQ(keys.keys.front(), 1915769763706730363U);
  EXPECT_EQ(keys.prefill_keys.back(), 649415865147012323U);
  EXPECT_EQ(keys.decode_keys.back(), 17797328208562539292U);
}

TEST(PrefixHasher, SessionKeyDependsOnNoContent) {
  const PromptKeys keys = hash_prefixes(create_chat(2), {}, "first");
  EXPECT_EQ(keys.session_key, hash_prefixes(create_chat(4, 'b'), {}, "first").session_key);
  EXPECT_NE(keys.session_key, hash_prefixes(create_chat(2), {}, "second").session_key);
  EXPECT_EQ(keys.keys, hash_prefixes(create_chat(2)).keys);
  EXPECT_EQ(hash_prefixes(create_chat(2)).session_key, std::nullopt);
}

TEST(PrefixHasher, SkipsWhatVllmDropsFromAPrompt) {
  const std::pair<const char*, const char*> equal_prompts[] = {
      {R"({"system":[{"type":"text","text":"x-anthropic-billing-header: 1\n2"},{"text":"$"}]})",
       R"({"system":"$"})"},
      {R"({"messages":[{"role":"system","content":"x-anthropic-billing-header: 1\n$"}]})",
       R"({"messages":[{"role":"system","content":[{"type":"text","text":"$"}]}]})"},
      {R"({"messages":[{"role":"user","content":
           [{"type":"text","text":"$","cache_control":{"type":"ephemeral","ttl":"1h"}}]}]})",
       R"({"messages":[{"role":"user","content":"$"}]})"},
      {R"({"messages":[{"role":"assistant","content":[{"type":"redacted_thinking","data":"1"},
           {"type":"thinking","thinking":"$","signature":"1"}]}]})",
       R"({"messages":[{"role":"assistant","content":[{"type":"thinking","thinking":"$"}]}]})"}};
  for (const auto& [first, second] : equal_prompts) {
    const PromptKeys keys = hash_prefixes(parse_request(first));
    EXPECT_FALSE(keys.keys.empty());
    EXPECT_EQ(keys.keys, hash_prefixes(parse_request(second)).keys) << first;
  }
  // vLLM keeps such a line in a user's message.
  const auto create_request = [](int nonce) {
    return parse_request(fmt::format(
        R"({{"messages":[{{"role":"user","content":"x-anthropic-billing-header: {}\n$"}}]}})",
        nonce));
  };
  EXPECT_EQ(find_prefill_share(create_request(1), create_request(2)), 0);
}

TEST(PrefixHasher, ImageCountsAsItsTokensAndNotAsItsBytes) {
  const auto create_request = [](char last_byte, std::size_t new_bytes) {
    const json::object image{{"image_url", {{"url", std::string(100'000, 'x') + last_byte}}}};
    json::array messages{json::object{{"role", "user"}, {"content", image}}};
    if (new_bytes > 0) messages.push_back(json::object{{"content", std::string(new_bytes, 'x')}});
    return json::object{{"messages", messages}};
  };
  EXPECT_NEAR(find_prefill_share(create_request('a', 0), create_request('a', 4000)), 0.5, 0.01);
  EXPECT_EQ(find_prefill_share(create_request('a', 0), create_request('b', 0)), 0);
}

}  // namespace
}  // namespace kvhandoff::gateway
