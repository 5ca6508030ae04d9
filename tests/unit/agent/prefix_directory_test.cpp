#include "agent/prefix_directory.h"

#include <set>

#include "kvhandoff/agent/prefill_agent.h"
#include "unit/agent/agent_fixture.h"

namespace kvhandoff::agent {
namespace {

using Keys = std::vector<std::uint64_t>;

class Directory : public AgentFixture<PrefillAgent> {
 protected:
  void start_directory(std::size_t capacity_tokens) {
    PrefillAgentOptions options{.agent = create_options(), .endpoints = create_endpoints("host")};
    options.agent.prefix_cache_tokens = capacity_tokens;
    start_agent(std::move(options));
  }
  void add_prompt(const Keys& keys, std::size_t prompt_tokens, std::size_t new_tokens) {
    proto::GatewayMessage message;
    proto::CachedPrefix& prompt = *message.add_cached_prefixes();
    prompt.mutable_keys()->Add(keys.begin(), keys.end());
    prompt.set_prompt_tokens(prompt_tokens);
    prompt.set_new_tokens(new_tokens);
    send_message(message);
  }
  void cancel_prompt(std::uint64_t last_key) {
    proto::GatewayMessage message;
    message.add_cached_prefixes()->add_removed_keys(last_key);
    send_message(message);
  }
  /// The gateway's copy of the directory.
  static std::set<std::uint64_t> get_keys(const Gateway& gateway) {
    std::set<std::uint64_t> keys;
    for (const proto::AgentMessage& message : gateway.messages) {
      for (const proto::CachedPrefix& change : message.cached_prefixes()) {
        for (const std::uint64_t key : change.keys()) EXPECT_TRUE(keys.insert(key).second);
        for (const std::uint64_t key : change.removed_keys()) EXPECT_EQ(keys.erase(key), 1);
      }
    }
    return keys;
  }
  std::set<std::uint64_t> poll_keys() {
    do {
      poll_load();
    } while (gateway_->messages.back().has_more_prefixes());
    return get_keys(*gateway_);
  }
};

TEST_F(Directory, NextTurnReplacesItsRecordAndCostsOtherGatewaysNoMessage) {
  start_directory(100'000);
  Gateway& other = connect_gateway();
  add_prompt({1, 2}, 1000, 1000);
  EXPECT_THAT(get_keys(other), ElementsAre(1, 2));
  const std::size_t message_count = other.messages.size();
  add_prompt({1, 2, 3}, 1100, 100);
  add_prompt({1, 3, 4}, 1200, 100);
  EXPECT_EQ(other.messages.size(), message_count);
  add_prompt({1, 4, 5}, 2400, 1200);
  EXPECT_THAT(get_keys(other), ElementsAre(1, 4, 5));
  EXPECT_THAT(poll_keys(), ElementsAre(1, 4, 5));
}

TEST_F(Directory, CancelledPromptLeavesWhatWasCachedBeforeIt) {
  start_directory(100'000);
  add_prompt({1, 2}, 1000, 1000);
  add_prompt({2, 3}, 5000, 4000);
  cancel_prompt(3);
  EXPECT_THAT(get_keys(*gateway_), ElementsAre(1, 2));
  add_prompt({2, 4}, 1100, 100);
  cancel_prompt(4);
  EXPECT_THAT(poll_keys(), ElementsAre(2, 4));
  // The miss shows that the earlier turns are gone.
  add_prompt({4, 5}, 1200, 1200);
  cancel_prompt(5);
  EXPECT_THAT(get_keys(*gateway_), IsEmpty());
}

TEST_F(Directory, EqualPromptsStayUntilBothAreCancelled) {
  start_directory(100'000);
  for (int index = 0; index < 2; ++index) add_prompt({1, 2}, 1000, 1000);
  cancel_prompt(2);
  EXPECT_THAT(poll_keys(), ElementsAre(1, 2));
  for (int index = 0; index < 2; ++index) cancel_prompt(2);
  EXPECT_THAT(poll_keys(), IsEmpty());
}

TEST_F(Directory, HitsDisplaceAnIdleConversation) {
  start_directory(3000);
  add_prompt({10}, 1400, 1400);
  add_prompt({20}, 1400, 1400);
  add_prompt({30}, 200, 200);
  add_prompt({10, 11}, 1500, 100);
  EXPECT_THAT(poll_keys(), ElementsAre(10, 11, 20, 30));
  add_prompt({20, 21}, 1500, 100);
  EXPECT_THAT(poll_keys(), ElementsAre(10, 11, 20, 21));
}

TEST_F(Directory, SharedPrefixCountsOnceAndStaysWithItsLastUser) {
  start_directory(3000);
  add_prompt({1, 10}, 2100, 2100);
  for (std::uint64_t key = 11; key < 20; ++key) add_prompt({1, key}, 2100, 100);
  EXPECT_EQ(poll_keys().size(), 11);
  add_prompt({30}, 2900, 2900);
  EXPECT_THAT(poll_keys(), ElementsAre(1, 19, 30));
  add_prompt({40}, 100, 100);
  EXPECT_THAT(poll_keys(), ElementsAre(30, 40));
}

TEST_F(Directory, NewGatewayGetsAllKeysInSmallMessagesWhileTheyChange) {
  start_directory(300'000);
  for (std::uint64_t key = 0; key < 6000; key += 2) add_prompt({key, key + 1}, 100, 100);
  Gateway& first = *std::exchange(gateway_, &connect_gateway());
  const std::set<std::uint64_t> first_keys = get_keys(*gateway_);
  EXPECT_EQ(first_keys.size(), 1024);
  EXPECT_TRUE(first_keys.contains(5999));
  add_prompt({7000}, 1000, 1000);
  const std::set<std::uint64_t> keys = poll_keys();
  EXPECT_EQ(keys.size(), 5981);
  gateway_ = &first;
  EXPECT_EQ(poll_keys(), keys);
}

TEST(PrefixDirectory, BoundsItsKeysWhateverTheTokenCounts) {
  PrefixDirectory directory(1000);
  std::uint64_t next_key = 0;
  for (int index = 0; index < 9000; ++index) {
    proto::CachedPrefix prompt;
    for (int count = 0; count < 130; ++count) prompt.add_keys(++next_key);
    ASSERT_EQ(directory.add_prompt(prompt).changes.front()->keys_size(), 128);
  }
  std::size_t key_count = 0;
  for (const auto& change : directory.create_snapshot()) key_count += change->keys_size();
  EXPECT_EQ(key_count, PrefixDirectory::kMaxKeyCount);
}

TEST_F(Directory, PublishesPressureIfRecordsLastLittleLongerThanATurn) {
  start_directory(3000);
  add_prompt({1}, 1000, 1000);
  world_.run_for(1s);
  add_prompt({1, 2}, 1100, 100);
  world_.run_for(1s);
  EXPECT_EQ(poll_load().cache_pressure(), 0) << "the cache has room";
  add_prompt({10}, 2000, 2000);
  EXPECT_NEAR(poll_load().cache_pressure(), 0.25, 0.01);
  world_.run_for(2s);
  EXPECT_NEAR(poll_load().cache_pressure(), 0.0625, 0.01);
}

TEST_F(Directory, PublishesTheShareOfItsTimeThatCachedTurnsTake) {
  start_directory(100'000);
  const auto compute_suffix = [&](std::size_t cached_tokens) {
    proto::Dispatch message;
    message.set_key("key");
    const RequestId request_id = agent_
                                     ->add_request({.dispatch = create_dispatch(message),
                                                    .prompt_tokens = cached_tokens + 1000,
                                                    .cached_tokens = cached_tokens})
                                     .value()
                                     .request_id;
    run_step({request_id, cached_tokens, cached_tokens + 1000}, 1s);
    agent_->remove_request(request_id, /*is_completed=*/true);
  };
  compute_suffix(0);
  EXPECT_EQ(poll_load().cached_turn_share(), 0);
  compute_suffix(5000);
  EXPECT_NEAR(poll_load().cached_turn_share(), 1.0 / 20, 0.005);
}

}  // namespace
}  // namespace kvhandoff::agent
