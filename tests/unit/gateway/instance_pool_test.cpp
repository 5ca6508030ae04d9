// Which instances a gateway knows and uses.
#include "gateway/instance_pool.h"

#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

using Membership = ScriptedFleet;

TEST_F(Membership, LossOfADecodeInstanceIsReportedOnceWithItsCause) {
  start_fleet(1, 4);
  pods_[0].stop_agent();
  decoders_[0].stop_agent();
  decoders_[1].load.set_is_stalled(true);
  decoders_[2].answers_polls = false;
  decoders_[3].load.set_is_draining(true);
  world_.run_for(5s);
  std::vector<std::string> details;
  for (const auto& logged : events_.find_events("worker_lost"))
    details.push_back(logged.event.detail);
  EXPECT_THAT(details, testing::ElementsAre("its connection closed", "its engine makes no progress",
                                            "it answers no poll"));
  EXPECT_EQ(gateway_->get_decode_instance_count(), 0);
  EXPECT_LE(decoders_[2].connection_count, 5);
}

TEST_F(Membership, ReportedPrefillTimeIncludesTheStepsAndTheAttention) {
  start_fleet(1, 1);
  pods_[0].hello.set_step_work(100);
  pods_[0].hello.set_step_tokens(256);
  pods_[0].hello.set_attention_tokens(500);
  reconnect_instance(pods_[0]);
  // Four steps, and tokens that cost 2 units on average. A unit takes 1 ms.
  EXPECT_EQ(gateway_->get_instances().front().prefill_ms, 2400);
  EXPECT_THAT(gateway_->get_gauges(),
              testing::Contains(testing::AllOf(
                  testing::Field(&serving::Gauge::name, "estimated_prefill_seconds"),
                  testing::Field(&serving::Gauge::value, testing::DoubleNear(2.4, 0.001)))));
}

TEST_F(Membership, StepGroupIsAvoidedWhileOneOfItsInstancesHasFailed) {
  start_fleet(3, 3);
  for (ScriptedInstance* instance : {&pods_[0], &pods_[1], &decoders_[0], &decoders_[1]}) {
    instance->hello.set_step_group("group");
    reconnect_instance(*instance);
  }
  for (const bool has_failed : {true, false}) {
    pods_[0].source->set_pending_work(has_failed);
    decoders_[0].load.set_is_stalled(has_failed);
    world_.run_for(3s);
    EXPECT_EQ(gateway_->get_prefill_instance_count(), has_failed ? 1 : 3);
    EXPECT_EQ(gateway_->get_decode_instance_count(), has_failed ? 1 : 3);
  }
}

TEST_F(Membership, RequestOfALostInstanceLeavesItsStepGroup) {
  start_fleet(0, 9);
  for (int index = 0; index < 8; ++index) {
    decoders_[index].hello.set_step_group("group");
    reconnect_instance(decoders_[index]);
  }
  decoders_[8].load.set_stream_count(100);
  publish_wait(decoders_[8], 500ms);
  start_request();
  ASSERT_NE(&get_decode_call().instance, &decoders_[8]);
  get_decode_call().instance.stop_agent();
  world_.run_for(1ms);
  EXPECT_EQ(&get_decode_call().instance, &decoders_[8]);
}

// Such a rank answers polls and has no work, so it is neither silent nor stalled.
class RankThatTakesInNothing : public Membership, public testing::WithParamInterface<bool> {};

TEST_P(RankThatTakesInNothing, LosesItsRequestToAnotherDeployment) {
  start_fleet(0, 9);
  for (int index = 0; index < 8; ++index) {
    proto::AgentMessage::Hello& hello = decoders_[index].hello;
    GetParam() ? hello.set_step_group("group")
               : hello.set_api_address(std::string(decoders_[0].hello.api_address()));
    reconnect_instance(decoders_[index]);
  }
  decoders_[8].load.set_stream_count(100);
  publish_wait(decoders_[8], 5s);
  start_request();
  ASSERT_NE(&get_decode_call().instance, &decoders_[8]);
  ASSERT_TRUE(world_.run_until([this] { return decode_calls_.size() == 2; }, 500ms));
  EXPECT_EQ(&get_decode_call().instance, &decoders_[8]);
}

INSTANTIATE_TEST_SUITE_P(SharesStepsOrApi, RankThatTakesInNothing, testing::Bool());

TEST_F(Membership, RequestMovesWithinItsDeploymentIfThereIsNoOther) {
  start_fleet(0, 2);
  decoders_[1].hello.set_api_address(decoders_[0].hello.api_address());
  reconnect_instance(decoders_[1]);
  start_request();
  world_.run_for(500ms);
  EXPECT_EQ(decode_calls_.size(), 2);
}

TEST_F(Membership, OnlyAnInstanceChoosesItsDataParallelRank) {
  start_fleet(1, 1);
  pods_[0].hello.set_is_data_parallel(true);
  pods_[0].hello.set_data_parallel_rank(3);
  reconnect_instance(pods_[0]);
  start_request({.headers = {{kDataParallelRankHeader, "7"}}});
  const auto list_ranks = [](const EngineCall& call) {
    std::vector<std::string> ranks;
    for (const auto& [name, value] : call.headers) {
      if (name == kDataParallelRankHeader) ranks.push_back(value);
    }
    return ranks;
  };
  EXPECT_THAT(list_ranks(get_prefill_call()), testing::ElementsAre("3"));
  EXPECT_THAT(list_ranks(get_decode_call()), testing::IsEmpty());
}

TEST_F(Membership, ConnectionThatOnlyReceivesIsReplaced) {
  start_fleet(0, 1);
  decoders_[0].answers_polls = false;
  for (int index = 0; index < 30; ++index) {
    world_.run_for(100ms);
    decoders_[0].send_message();
  }
  EXPECT_EQ(decoders_[0].connection_count, 2);
}

TEST_F(Membership, PrefillInstanceIsUnusedIfItsAgentOrTheTrackersSaySo) {
  start_fleet(3, 1);
  pods_[0].load.set_is_draining(true);
  pods_[0].send_message();
  pods_[1].source->start_drain();
  world_.run_for(1s);
  EXPECT_EQ(gateway_->get_prefill_instance_count(), 1);
}

TEST_F(Membership, DecodeInstanceIsForgottenOnlyIfItIsUnlistedAndSilentForLong) {
  start_fleet(0, 3);
  decoders_[0].watcher.reset();
  decoders_[1].watcher.reset();
  for (ScriptedInstance& decoder : decoders_) decoder.answers_polls = false;
  for (ScriptedInstance& decoder : decoders_) {
    world_.run_for(7s);
    decoder.answers_polls = true;
  }
  world_.run_for(3s);
  EXPECT_EQ(gateway_->get_decode_instance_count(), 2);
}

TEST_F(Membership, DrainingGatewayIsNotReadyAndStillForwardsRequests) {
  start_fleet(0, 1);
  EXPECT_TRUE(gateway_->is_ready());
  gateway_->start_drain();
  EXPECT_FALSE(gateway_->is_ready());
  send_request({"HEAD", "/version", {}, ""});
  EXPECT_EQ(get_status(), 200);
}

TEST_F(Membership, IdleInstancesArePolledRarelyAndLearnThatAllDispatchesHaveEnded) {
  start_fleet(1, 1);
  start_handoff();
  exchanges_.clear();
  world_.run_for(20s);
  EXPECT_LE(pods_[0].poll_count, 6);
  EXPECT_EQ(pods_[0].first_open_id, get_prefill_call().dispatch.dispatch_id() + 1);
}

TEST_F(Membership, ConnectionIsReplacedWhileAnotherModelHasTheAddress) {
  options_.fingerprint = "model";
  decoders_.emplace_back(world_, FailureDomain{"", "decode"}, tracker_address_, decode_calls_,
                         "model");
  start_fleet(0, 0);
  decoders_[0].hello.set_fingerprint("other");
  reconnect_instance(decoders_[0]);
  EXPECT_EQ(gateway_->get_decode_instance_count(), 0);
  decoders_[0].hello.set_fingerprint("model");
  world_.run_for(3s);
  EXPECT_EQ(gateway_->get_decode_instance_count(), 1);
}

/// A pool that takes its listings from the test. Ids count from 1.
class Listing : public testing::Test {
 protected:
  InstancePool create_pool(policy::InstanceRole role) { return {process_, options_, role, 1s}; }
  static void check_for_a_minute(InstancePool& pool, bool has_quorum = true) {
    for (int tick = 0; tick < 2400; ++tick) pool.check_instances(has_quorum);
  }

  simulation::World world_;
  simulation::Process& process_ = world_.start_process("gateway");
  GatewayOptions options_;
};

TEST_F(Listing, InstanceIsHealthyOnlyIfAllItsRanksAre) {
  InstancePool pool = create_pool(policy::InstanceRole::kPrefill);
  PodStatus healthy;
  healthy.verdict = Verdict::kHealthy;
  healthy.ranks.resize(2);
  for (RankStatus& rank : healthy.ranks) rank.connected = true;
  healthy.ranks[0].service_address = "127.0.0.1:1";
  std::vector statuses(5, healthy);
  statuses[1].ranks[1].connected = false;
  statuses[2].ranks[1].is_overdue = true;
  statuses[3].ranks[1].is_stalled = true;
  statuses[4].verdict = Verdict::kIncompatible;
  const auto describe_listings = [&] {
    std::vector<std::string> labels;
    for (const PodStatus& status : statuses) {
      pool.update_pod(status);
      const Instance::Listing& listing = pool.get_instance(1).get_listing();
      labels.emplace_back(listing.is_healthy ? "healthy" : listing.is_lost ? "lost" : "unused");
    }
    return fmt::format("{}", fmt::join(labels, " "));
  };
  EXPECT_EQ(describe_listings(), "healthy lost lost lost unused");
  options_.failure_scope = FailureScope::kConnection;
  EXPECT_EQ(describe_listings(), "healthy unused healthy healthy unused");
}

TEST_F(Listing, StalledWorkerCountsForTheEngineCoreThatFollowsIt) {
  // vLLM's data parallel ranks with experts: each has two workers and then its engine core.
  for (const std::size_t stalled_rank : {0U, 1U, 3U, 4U}) {
    InstancePool pool = create_pool(policy::InstanceRole::kPrefill);
    PodStatus status;
    status.verdict = Verdict::kHealthy;
    status.ranks.resize(6);
    for (RankStatus& rank : status.ranks) rank.connected = true;
    status.ranks[2].service_address = "127.0.0.1:1";
    pool.update_pod(status);  // This instance gets the id 1.
    status.ranks[5].service_address = "127.0.0.1:2";
    status.ranks[stalled_rank].is_stalled = true;
    pool.update_pod(status);
    for (const policy::InstanceId instance_id : {1U, 2U}) {
      const Instance::Listing& listing = pool.get_instance(instance_id).get_listing();
      EXPECT_EQ(listing.is_stalled, stalled_rank / 3 + 1 == instance_id) << stalled_rank;
      EXPECT_NE(listing.is_healthy, listing.is_stalled) << stalled_rank;
    }
  }
}

TEST_F(Listing, PodsThatShareAnAddressAreListedSeparately) {
  InstancePool pool = create_pool(policy::InstanceRole::kPrefill);
  PodStatus status;
  status.ranks.resize(1);
  for (const auto& [pod, port] : {std::pair("a", 1), std::pair("b", 1), std::pair("a", 2)}) {
    status.domain.pod = pod;
    status.ranks[0].service_address = fmt::format("127.0.0.1:{}", port);
    pool.update_pod(status);
  }
  EXPECT_FALSE(pool.get_instance(1).get_listing().is_listed);
  EXPECT_TRUE(pool.get_instance(2).get_listing().is_listed);
}

TEST_F(Listing, DecodeInstanceOutlastsItsPredecessorAndAFaultOfTheTrackers) {
  InstancePool pool = create_pool(policy::InstanceRole::kDecode);
  pool.update_consumer({"old", "127.0.0.1:1"}, false);
  pool.update_consumer({"new", "127.0.0.1:1"}, true);
  pool.update_consumer({"old", "127.0.0.1:1"}, false);
  check_for_a_minute(pool);
  pool.update_consumer({"new", "127.0.0.1:1"}, false);
  check_for_a_minute(pool, /*has_quorum=*/false);
  EXPECT_NO_THROW(std::ignore = pool.get_instance(1));
  check_for_a_minute(pool);
  EXPECT_THROW(std::ignore = pool.get_instance(1), std::out_of_range);
}

}  // namespace
}  // namespace kvhandoff::gateway
