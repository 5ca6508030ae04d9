// Names and addresses that change, leave or collide.
#include <fmt/format.h>

#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

using ::testing::HasSubstr;

constexpr const char* kSecret = "the cluster secret of these tests";

class Identity : public Testbed {
 protected:
  explicit Identity(FailureScope scope = FailureScope::kPod) {
    start_trackers(3, scope);
    pod_ = start_pod({"host/0", "pod/0"}, 2);
    sibling_ = &start_rank({.domain = {"host/0", "pod/1"}});
    consumer_ = &start_consumer({.failure_scope = scope});
    world_.run_for(2s);
  }

  /// Starts a source on a node of its own, at a new address.
  Rank& start_rank_on(const std::string& node_name, SourceOptions options) {
    Process& process = world_.start_process(node_name);
    options.listen_address = {};
    options.trackers = tracker_options_.trackers;
    options.on_event = events_.create_sink(process);
    Rank& rank = ranks_.emplace_back(Rank{process, options});
    rank.source = std::make_unique<Source>(process, std::move(options));
    return rank;
  }
  [[nodiscard]] bool wait_until_healthy(const std::string& pod, Duration timeout) {
    return wait_for_verdict(*consumer_, pod, Verdict::kHealthy, timeout);
  }
  /// The descriptions of the registration errors that `node_name` logged for `reason`.
  [[nodiscard]] std::vector<std::string> get_errors(const std::string& node_name,
                                                    std::string_view reason) const {
    std::vector<std::string> errors;
    for (const LoggedEvent& logged : events_.find_events("registration_error", reason)) {
      if (logged.node == node_name) errors.push_back(logged.event.detail);
    }
    return errors;
  }
  void drain_pod() {
    for (Rank* rank : pod_) rank->source->start_drain();
    world_.run_for(100ms);
    for (Rank* rank : pod_) rank->source.reset();
  }

  std::vector<Rank*> pod_;
  Rank* sibling_;
  Consumer* consumer_;
};

TEST_F(Identity, DrainedPodLeavesEveryViewAtOnce) {
  drain_pod();
  world_.run_for(5ms);
  EXPECT_EQ(consumer_->watcher->find_pod("pod/0"), std::nullopt);
  EXPECT_EQ(trackers_[0]->tracker->get_pods().size(), 1);
  EXPECT_EQ(events_.count_events("vote"), 0);
}

TEST_F(Identity, DrainedPodLeavesAlthoughOneTrackerMissedItsDeparture) {
  for (Rank* rank : pod_) set_partitioned(true, rank->process, &trackers_[0]->process);
  drain_pod();
  world_.run_for(5ms);
  EXPECT_FALSE(
      world_.run_until([&] { return consumer_->watcher->find_pod("pod/0").has_value(); }, 5s));
}

TEST_F(Identity, PodThatIsKilledDuringItsDrainLeavesWithoutAVote) {
  for (Rank* rank : pod_) rank->source->start_drain();
  world_.run_for(100ms);
  for (Rank* rank : pod_) rank->process.kill();
  EXPECT_TRUE(world_.run_until([&] { return !consumer_->watcher->find_pod("pod/0"); }, 30ms));
  EXPECT_EQ(events_.count_events("vote"), 0);
}

TEST_F(Identity, PodThatLosesPowerDuringItsDrainIsDeadAndLeavesWithinSeconds) {
  for (Rank* rank : pod_) rank->source->start_drain();
  world_.run_for(100ms);
  for (Rank* rank : pod_) rank->process.cut_power();
  EXPECT_TRUE(wait_for_silent_death(*consumer_, "pod/0", 600ms));
  EXPECT_TRUE(world_.run_until([&] { return !consumer_->watcher->find_pod("pod/0"); }, 4s));
}

TEST_F(Identity, PodThatLosesPowerServesFromItsNewAddressWithinASecond) {
  for (Rank* rank : pod_) rank->process.cut_power();
  Rank& moved = start_rank_on("moved/0", pod_[0]->options);
  start_rank_on("moved/1", pod_[1]->options);
  world_.run_for(1s);
  EXPECT_EQ(consumer_->watcher->find_pod("pod/0").value().ranks[0].data_address,
            moved.source->get_address());
  EXPECT_EQ(transfer_request(moved, *consumer_), std::nullopt);
  EXPECT_EQ(events_.count_events("registration_error"), 0);
}

TEST_F(Identity, FlapsOfAProcessDoNotDelayItsSuccessor) {
  for (int flap = 0; flap < 6; ++flap) {
    sibling_->process.pause();
    ASSERT_TRUE(wait_for_silent_death(*consumer_, "pod/1", 1s));
    sibling_->process.resume();
    ASSERT_TRUE(wait_until_healthy("pod/1", 1min));
    world_.run_for(1500ms);
  }
  sibling_->process.kill();
  world_.run_for(10ms);
  start_rank_on("successor", sibling_->options);
  EXPECT_TRUE(wait_until_healthy("pod/1", 200ms));
}

TEST_F(Identity, SecondProcessForARankGetsAnErrorAndHarmsNothing) {
  const Rank& duplicate = start_rank_on("duplicate", pod_[0]->options);
  EXPECT_FALSE(world_.run_until([&] { return !consumer_->watcher->has_lease("pod/0"); }, 10s));
  EXPECT_EQ(events_.count_events("vote"), 0);
  EXPECT_FALSE(duplicate.source->is_registered());
  EXPECT_TRUE(pod_[0]->source->is_registered());
  EXPECT_THAT(get_errors("duplicate", "identity"),
              ::testing::ElementsAre(HasSubstr(fmt::format(
                  "{} is already rank 0", pod_[0]->source->get_address().to_string()))));
}

TEST_F(Identity, SecondProcessTakesTheRankOnceTheFirstHasExited) {
  Rank& duplicate = start_rank_on("duplicate", sibling_->options);
  world_.run_for(2s);
  sibling_->process.kill();
  world_.run_for(500ms);
  EXPECT_TRUE(duplicate.source->is_registered());
  EXPECT_EQ(transfer_request(duplicate, *consumer_), std::nullopt);
}

TEST_F(Identity, TrackerThatSawTheDuplicateFirstFollowsTheMajority) {
  start_rank_on("duplicate", sibling_->options);
  world_.run_for(2s);
  set_partitioned(true, sibling_->process, &trackers_[0]->process);
  restart_tracker(0);
  world_.run_for(1s);
  set_partitioned(false, sibling_->process, &trackers_[0]->process);
  world_.run_for(3s);
  trackers_[1]->process.kill();
  world_.run_for(2s);
  EXPECT_TRUE(sibling_->source->is_registered());
  EXPECT_EQ(transfer_request(*sibling_, *consumer_), std::nullopt);
  EXPECT_EQ(events_.count_events("verdict"), 0);
}

TEST_F(Identity, PodNameOnASecondHostGetsAnErrorAndHarmsNothing) {
  start_rank_on("duplicate", {.domain = {"host/9", "pod/0"}, .rank = 2, .rank_count = 3});
  EXPECT_FALSE(world_.run_until([&] { return !consumer_->watcher->has_lease("pod/0"); }, 5s));
  EXPECT_THAT(get_errors("duplicate", "identity"),
              ::testing::ElementsAre(::testing::AllOf(HasSubstr("host/0"), HasSubstr("host/9"))));
}

TEST_F(Identity, RankWithAnUnreachableAddressIsNeverRegistered) {
  const Rank& rank =
      start_rank_on("lost", {.advertised_host = "192.0.2.1", .domain = {"host/1", "pod/2"}});
  EXPECT_FALSE(world_.run_until([&] { return rank.source->is_registered(); }, 3s));
  EXPECT_THAT(get_errors("lost", "address"), ::testing::ElementsAre(HasSubstr("192.0.2.1")));
}

TEST_F(Identity, LoopbackAddressesAreRefusedByRemoteTrackers) {
  const Address address{"192.0.2.1", 7000};
  const Tracker tracker(world_.start_process("remote"),
                        {.listen_address = address, .secret = kSecret});
  Process& rank = world_.start_process("rank");
  const Source source(rank, {.domain = {"host/1", "pod/2"},
                             .trackers = {address},
                             .secret = kSecret,
                             .on_event = events_.create_sink(rank)});
  Process& worker = world_.start_process("worker");
  const FleetWatcher advertiser(worker,
                                {.trackers = {address},
                                 .secret = kSecret,
                                 .advertisement = ConsumerInfo{"decode/0", "http://127.0.0.1:9/v1"},
                                 .on_event = events_.create_sink(worker)});
  FleetWatcher router(world_.start_process("router"),
                      {.trackers = {address}, .secret = kSecret, .is_router = true});
  const auto subscription = router.subscribe(
      {.on_consumer = [](const ConsumerInfo& consumer, bool) { ADD_FAILURE() << consumer.name; }});
  world_.run_for(2s);
  EXPECT_FALSE(source.is_registered());
  EXPECT_THAT(router.get_pods(), ::testing::IsEmpty());
  EXPECT_THAT(get_errors("rank", "address"), ::testing::ElementsAre(HasSubstr("loopback")));
  EXPECT_THAT(get_errors("worker", "address"), ::testing::ElementsAre(HasSubstr("loopback")));
}

TEST_F(Identity, HostsMayHaveBracketsButNoPort) {
  const auto get_address = [&](const std::string& listen_host, const std::string& advertised_host) {
    return Source(world_.start_process("source " + listen_host + advertised_host),
                  {.listen_address = {listen_host},
                   .advertised_host = advertised_host,
                   .domain = {"host/2", "pod/2"}})
        .get_address();
  };
  EXPECT_EQ(get_address("::1", "[::1]").host, "::1");
  EXPECT_EQ(get_address("[::1]", "").host, "::1");
  for (const char* host : {"127.0.0.1:80", "[::1]:80", "http://host", "host ", "[::]", "::0"}) {
    EXPECT_THROW(get_address("::1", host), std::invalid_argument) << host;
  }
  EXPECT_THROW(FleetWatcher(world_.start_process("watcher"), {.trackers = {{"[::1]", 1}}}),
               std::invalid_argument);
}

class HostIdentity : public Identity {
 protected:
  HostIdentity() : Identity(FailureScope::kHost) {}
};

TEST_F(HostIdentity, ReplacementUnderANewNameReturnsTheHostAtOnce) {
  for (Rank* rank : pod_) rank->process.kill();
  EXPECT_TRUE(wait_for_verdict(*consumer_, "pod/1", Verdict::kDead, 10ms));
  EXPECT_FALSE(wait_until_healthy("pod/1", 1s));
  start_pod({"host/0", "pod/0-replacement"}, 2);
  EXPECT_TRUE(wait_until_healthy("pod/0-replacement", 200ms));
  EXPECT_TRUE(wait_until_healthy("pod/1", 200ms));
}

TEST_F(HostIdentity, PodThatNeverReturnsExcludesItsHostForFiveSeconds) {
  pod_[0]->process.kill();
  world_.run_for(10ms);
  EXPECT_FALSE(wait_until_healthy("pod/1", 4900ms));
  EXPECT_TRUE(wait_until_healthy("pod/1", 400ms));
  pod_[1]->process.kill();
  EXPECT_FALSE(wait_for_verdict(*consumer_, "pod/1", Verdict::kDead, 2s));
}

TEST_F(HostIdentity, LateEvidenceAgainstAPodThatHasLeftSparesItsHost) {
  const Address address = pod_[0]->source->get_address();
  drain_pod();
  world_.run_for(10ms);
  consumer_->loader->report_failure({"host/0", "pod/0"}, address, FallbackReason::kSilent);
  EXPECT_EQ(transfer_request(*sibling_, *consumer_), std::nullopt);
}

TEST_F(HostIdentity, LateVerdictOnAPodSparesItsReplacement) {
  for (Rank* rank : pod_) rank->process.cut_power();
  world_.run_for(10ms);
  start_pod({"host/0", "pod/0-replacement"}, 2);
  ASSERT_TRUE(wait_until_healthy("pod/0-replacement", 200ms));
  EXPECT_FALSE(wait_for_verdict(*consumer_, "pod/0-replacement", Verdict::kDead, 2s));
  EXPECT_EQ(consumer_->watcher->get_verdict("pod/0"), Verdict::kDead);
}

}  // namespace
}  // namespace kvhandoff::simulation
