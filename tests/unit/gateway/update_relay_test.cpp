// How one gateway's turns become known to the others, with real agents.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "agent/timeouts.h"
#include "gateway/dispatch.h"
#include "kvhandoff/agent/decode_agent.h"
#include "library/net/periodic_timer.h"
#include "simulation/world/node.h"
#include "simulation/world/world.h"

namespace kvhandoff::gateway {
namespace {

using namespace std::chrono_literals;
using policy::InstanceId;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kBatchDelay =
    timeouts::kMaxPrefixBatchDelay + 2 * timeouts::kGatewayTickInterval;

PromptKeys create_keys(std::uint64_t key) {
  PromptKeys keys;
  keys.keys = keys.decode_keys = {key};
  keys.shares = {1};
  return keys;
}

/// The decode pool of a gateway.
struct PoolOwner {
  PoolOwner(simulation::World& world, const std::string& name, std::size_t max_direct_update_rate)
      : process(world.start_process(name)),
        options{.trackers = {}, .secret = "", .max_direct_update_rate = max_direct_update_rate} {
    timer.start();
  }

  /// The first turn of the conversation `key`. Unless it `is_computed`, it is taken back.
  void send_turn(InstanceId instance_id, std::uint64_t key, bool is_computed = true) {
    proto::Report::Arrived arrived;
    arrived.set_prompt_tokens(100);
    Dispatch dispatch(process, pool, instance_id, [](const proto::Report*) {});
    dispatch.publish_prefixes(create_keys(key), arrived);
    if (is_computed) dispatch.end_prefill();
  }
  [[nodiscard]] std::vector<InstanceId> find_holders(std::uint64_t key) const {
    const PromptKeys keys = create_keys(key);
    std::vector<InstanceId> ids;
    for (const auto& history : pool.get_selector().find_histories({100, &keys}, 4)) {
      ids.push_back(history.instance_id);
    }
    return ids;
  }
  [[nodiscard]] const simulation::WriteCounts& get_writes() const {
    return process.get_node().control_writes;
  }

  simulation::Process& process;
  GatewayOptions options;
  InstancePool pool{process, options, policy::InstanceRole::kDecode, 350ms};
  net::PeriodicTimer timer{process, timeouts::kGatewayTickInterval,
                           [this] { pool.check_instances(/*has_quorum=*/true); }};
};

class UpdateBatches : public testing::Test {
 protected:
  /// Instance ids count from 1. It returns right after the first instance has been polled.
  void start_fleet(std::size_t agent_count, std::size_t observer_rate = 0) {
    api_->add_get_route("/health", http::Access::kPublic, [] { return http::Response{}; });
    sender_.emplace(world_, "sender", 0);
    observer_.emplace(world_, "observer", observer_rate);
    for (std::size_t index = 0; index < agent_count; ++index) {
      agents_.emplace_back(engines_, agent::DecodeAgentOptions{{.listen_address = {},
                                                                .api_address = api_->get_address(),
                                                                .prefix_cache_tokens = 1000}});
      const ConsumerInfo consumer{fmt::format("decode/{}", index),
                                  agents_.back().get_address().to_string()};
      for (PoolOwner* owner : {&*sender_, &*observer_}) owner->pool.update_consumer(consumer, true);
    }
    world_.run_for(8s + 1ms);
  }
  /// Returns how many messages the observer gets while the sender has one turn every `interval`.
  std::uint64_t count_messages(std::size_t turn_count, Duration interval) {
    const std::uint64_t start_count = observer_->get_writes().received_count;
    for (std::size_t index = 0; index < turn_count; ++index) {
      sender_->send_turn(1 + index % agents_.size(), ++last_key_);
      world_.run_for(interval);
    }
    return observer_->get_writes().received_count - start_count;
  }
  void TearDown() override { world_.kill_processes(); }

  simulation::World world_{1, {.min_delay = {}, .max_delay = {}}};
  simulation::Process& engines_ = world_.start_process("engines");
  std::unique_ptr<http::Server> api_ = http::start_server(engines_, {.address = {}});
  std::deque<agent::DecodeAgent> agents_;
  std::optional<PoolOwner> sender_;
  std::optional<PoolOwner> observer_;
  std::uint64_t last_key_ = 1000;
};

TEST_F(UpdateBatches, CarryThePrefixesAndLoadsOfManyTurnsInFewMessages) {
  start_fleet(40);
  agents_[6].set_free_memory({.cache_tokens = 777});
  EXPECT_LE(count_messages(200, 1ms), 3);
  world_.run_for(kBatchDelay);
  for (std::size_t index = 0; index < 200; ++index) {
    EXPECT_THAT(observer_->find_holders(1001 + index), ElementsAre(1 + index % 40));
  }
  EXPECT_EQ(observer_->pool.get_instance(7).get_load().free_tokens(), 777);
}

TEST_F(UpdateBatches, CarryEvictionsAndRetractions) {
  start_fleet(1);
  std::ignore = count_messages(30, 5ms);
  sender_->send_turn(1, 7, /*is_computed=*/false);
  world_.run_for(kBatchDelay);
  EXPECT_THAT(observer_->find_holders(1001), IsEmpty());
  EXPECT_THAT(observer_->find_holders(1030), ElementsAre(1));
  EXPECT_THAT(observer_->find_holders(7), IsEmpty());
}

TEST_F(UpdateBatches, ThatAPollHasOvertakenChangeNothing) {
  start_fleet(1);
  agents_[0].set_free_memory({.cache_tokens = 777});
  sender_->send_turn(1, 7);
  world_.run_for(1ms);
  // The sender's batch has the key 7. These turns evict it.
  for (std::uint64_t key = 10; key < 30; ++key) observer_->send_turn(1, key);
  agents_[0].set_free_memory({.cache_tokens = 555});
  observer_->pool.get_instance(1).send_poll();
  world_.run_for(kBatchDelay);
  EXPECT_THAT(observer_->find_holders(7), IsEmpty());
  EXPECT_EQ(observer_->pool.get_instance(1).get_load().free_tokens(), 555);
}

TEST_F(UpdateBatches, ThatAreLostWithTheirGatewayArriveWithTheNextPoll) {
  start_fleet(2);
  sender_->send_turn(2, 7);
  world_.run_for(1ms);
  sender_.reset();
  world_.run_for(kBatchDelay);
  ASSERT_THAT(observer_->find_holders(7), IsEmpty());
  world_.run_for(timeouts::kIdleDecodePollInterval);
  EXPECT_THAT(observer_->find_holders(7), ElementsAre(2));
}

TEST_F(UpdateBatches, ThatAreLostAreFetchedWhenTheNextOneShowsTheGap) {
  start_fleet(2);
  sender_->send_turn(2, 7);
  world_.run_for(1ms);
  sender_.emplace(world_, "successor", 0);
  sender_->pool.update_consumer({"decode/1", agents_[1].get_address().to_string()}, true);
  world_.run_for(kBatchDelay);
  ASSERT_THAT(observer_->find_holders(7), IsEmpty());
  sender_->send_turn(1, 8);
  world_.run_for(kBatchDelay + timeouts::kGatewayTickInterval);
  EXPECT_THAT(observer_->find_holders(7), ElementsAre(2));
  EXPECT_THAT(observer_->find_holders(8), ElementsAre(2));
}

TEST_F(UpdateBatches, DoNotDelayADrain) {
  start_fleet(2);
  sender_->send_turn(1, 7);
  world_.run_for(1ms);
  agents_[0].start_drain();
  world_.run_for(1ms);
  EXPECT_TRUE(observer_->pool.get_instance(1).get_load().is_draining());
}

TEST_F(UpdateBatches, AreUsedOnlyWhileTheFleetIsBusy) {
  // That is 200 updates of decode instances a second.
  start_fleet(4, /*observer_rate=*/800);
  EXPECT_GE(count_messages(300, 10ms), 300);
  std::ignore = count_messages(3000, 1ms);
  EXPECT_LE(count_messages(1000, 1ms), 20);
  world_.run_for(4s);
  sender_->send_turn(1, 7);
  world_.run_for(1ms);
  EXPECT_THAT(observer_->find_holders(7), ElementsAre(1));
}

using LargePool = UpdateBatches;

TEST_F(LargePool, SpreadsItsIdlePollsOverTheTicks) {
  start_fleet(600);
  std::uint64_t poll_count = 0;
  for (int tick = 0; tick < 200; ++tick) {
    const std::uint64_t start_count = observer_->get_writes().sent_count;
    world_.run_for(timeouts::kGatewayTickInterval);
    EXPECT_LE(observer_->get_writes().sent_count - start_count, 12);
    poll_count += observer_->get_writes().sent_count - start_count;
  }
  EXPECT_NEAR(poll_count, 5s / timeouts::kIdlePollSpacing, 20);
  EXPECT_EQ(observer_->pool.get_selector().count_available_instances(), 600);
}

}  // namespace
}  // namespace kvhandoff::gateway
