// Several groups of trackers, each of which watches a share of the fleet.
#include <fmt/format.h>

#include <set>

#include "library/liveness/tracker_groups.h"
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

using liveness::select_group;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr std::size_t kPodCount = 8;

std::vector<Address> parse_addresses(const std::vector<std::string>& texts) {
  std::vector<Address> addresses(texts.size());
  std::ranges::transform(texts, addresses.begin(), Address::parse);
  return addresses;
}

/// Trackers 0 to 2 are the group with index 0, and trackers 3 to 5 the one with index 1.
class TrackerGroups : public Testbed {
 protected:
  TrackerGroups() {
    start_trackers(3, FailureScope::kPod, /*group_count=*/2);
    for (std::size_t index = 0; index < kPodCount; ++index) {
      start_rank({.domain = {"host/0", fmt::format("pod/{}", index)}});
    }
    consumer_ = &start_consumer({}, {.advertisement = ConsumerInfo{"decode/0", "service"}});
    world_.run_for(2s);
  }

  Rank& get_rank_of_group(std::size_t group_index) {
    return *std::ranges::find_if(ranks_, [&](const Rank& rank) {
      return select_group(rank.options.domain.pod, 2) == group_index;
    });
  }
  [[nodiscard]] bool has_lease(const Rank& rank) const {
    return consumer_->watcher->has_lease(rank.options.domain.pod);
  }

  Consumer* consumer_;
};

TEST_F(TrackerGroups, EveryNodeSeesTheWholeFleet) {
  for (Rank& rank : ranks_) {
    EXPECT_TRUE(rank.source->is_registered());
    EXPECT_EQ(transfer_request(rank, *consumer_), std::nullopt);
  }
  const std::vector<PodStatus> pods = consumer_->watcher->get_pods();
  EXPECT_EQ(pods.size(), kPodCount);
  EXPECT_TRUE(std::ranges::is_sorted(pods, {}, &PodStatus::domain));
  for (const auto& node : trackers_) {
    EXPECT_TRUE(node->tracker->has_caught_up());
    EXPECT_EQ(node->tracker->get_pods(), pods);
  }
}

TEST_F(TrackerGroups, OnlyThePodsGroupVotesOnIt) {
  const Rank& rank = get_rank_of_group(1);
  rank.process.cut_power();
  EXPECT_TRUE(wait_for_silent_death(*consumer_, rank.options.domain.pod, 600ms));
  world_.run_for(1s);
  for (const char* name : {"vote", "verdict"}) {
    std::set<std::string> nodes;
    for (const LoggedEvent& event : events_.find_events(name)) nodes.insert(event.node);
    EXPECT_THAT(nodes, ElementsAre("tracker/3", "tracker/4", "tracker/5")) << name;
  }
}

TEST_F(TrackerGroups, LossOfAGroupEndsOnlyTheLeasesOfItsPods) {
  trackers_[0]->process.kill();
  trackers_[1]->process.kill();
  trackers_[3]->process.kill();
  world_.run_for(1500ms);
  EXPECT_FALSE(has_lease(get_rank_of_group(0)));
  EXPECT_TRUE(has_lease(get_rank_of_group(1)));
  EXPECT_TRUE(consumer_->watcher->has_quorum());
}

TEST_F(TrackerGroups, WatcherReportsTheLossOfOneMajority) {
  EXPECT_TRUE(consumer_->watcher->has_all_quorums());
  trackers_[3]->process.kill();
  trackers_[4]->process.kill();
  world_.run_for(1500ms);
  EXPECT_FALSE(consumer_->watcher->has_all_quorums());
}

TEST_F(TrackerGroups, RankOfAnyGroupMatchesAConsumer) {
  const std::string name = "decode/1";
  const std::string pod = select_group("pod/a", 2) != select_group(name, 2) ? "pod/a" : "pod/b";
  ASSERT_NE(select_group(pod, 2), select_group(name, 2));
  const Consumer& consumer = start_consumer(
      {}, {.fingerprint = "second model", .advertisement = ConsumerInfo{name, "second service"}});
  world_.run_for(3s);
  ASSERT_THAT(consumer.watcher->get_registration_error(), HasSubstr("no prefill rank"));

  const Rank& rank = start_rank({.domain = {"host/0", pod}, .fingerprint = "second model"});
  world_.run_for(3s);
  ASSERT_TRUE(rank.source->is_registered());
  EXPECT_TRUE(consumer.watcher->is_registered());
}

TEST_F(TrackerGroups, RollingRestartEndsNoLease) {
  const auto has_all_leases = [&] {
    return std::ranges::all_of(ranks_, [&](const Rank& rank) { return has_lease(rank); });
  };
  for (std::size_t index = 0; index < trackers_.size(); ++index) {
    restart_tracker(index);
    const Tracker& tracker = *trackers_[index]->tracker;
    ASSERT_TRUE(world_.run_until([&] { return tracker.has_caught_up() || !has_all_leases(); }, 2s));
    ASSERT_TRUE(has_all_leases());
  }
}

TEST_F(TrackerGroups, RouterListsAndConfirmsEachConsumerOnce) {
  std::vector<std::string> listed_names;
  bool is_usable = false;
  const FleetWatcher::Subscription subscription =
      start_consumer({}, {.is_router = true})
          .watcher->subscribe(
              {.on_consumer = [&](const ConsumerInfo& consumer,
                                  bool /*is_listed*/) { listed_names.push_back(consumer.name); },
               .is_consumer_usable = [&](const ConsumerInfo& /*consumer*/) { return is_usable; }});
  world_.run_for(1s);
  ASSERT_NE(select_group("decode/0", 2), select_group("decode/3", 2));
  const Consumer& other =
      start_consumer({}, {.advertisement = ConsumerInfo{"decode/3", "other service"}});
  world_.run_for(1s);
  EXPECT_FALSE(other.watcher->is_registered());
  is_usable = true;
  EXPECT_TRUE(world_.run_until([&] { return other.watcher->is_registered(); }, 150ms));
  EXPECT_THAT(listed_names, ElementsAre("decode/0", "decode/3"));
}

TEST_F(TrackerGroups, PodWhoseListLacksItsGroupGetsNoLease) {
  const std::string name = "pod/new";
  const std::size_t other_group = 1 - select_group(name, 2);
  const Source source(
      world_.start_process("pod/new/rank/0"),
      {.domain = {"host/0", name},
       .trackers = liveness::split_trackers(tracker_options_.trackers).at(other_group)});
  world_.run_for(2s);
  ASSERT_TRUE(source.is_registered());
  EXPECT_FALSE(consumer_->watcher->has_lease(name));
  EXPECT_EQ(consumer_->watcher->get_pods().size(), kPodCount);
}

// As when a name still leads to an address that a tracker of another group has taken.
TEST_F(TrackerGroups, TrackerOfAnotherGroupRefusesARank) {
  std::vector<Address> trackers = tracker_options_.trackers;
  for (Address& tracker : trackers) tracker.tracker_group = 3 - tracker.tracker_group;
  Process& process = world_.start_process("pod/new/rank/0");
  const Source source(process, {.domain = {"host/0", "pod/new"},
                                .trackers = trackers,
                                .on_event = events_.create_sink(process)});
  world_.run_for(2s);
  EXPECT_FALSE(source.is_registered());
  std::set<std::string> nodes;
  for (const LoggedEvent& logged : events_.find_events("connection_rejected")) {
    EXPECT_THAT(logged.event.detail, HasSubstr("tracker has group"));
    nodes.insert(logged.node);
  }
  EXPECT_TRUE(nodes.contains("pod/new/rank/0"));
}

TEST_F(TrackerGroups, TrackerNeedsAGroupOfTheList) {
  EXPECT_THAT([&] { const Tracker tracker(world_.start_process("tracker/6"), tracker_options_); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("this tracker has group 0")));
}

TEST_F(Testbed, TrackerRefusesGroupsWithHostScope) {
  EXPECT_THAT([&] { start_trackers(3, FailureScope::kHost, /*group_count=*/2); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("needs trackers without groups")));
}

TEST(TrackerList, IsSplitByGroupWhateverItsOrder) {
  EXPECT_THAT(liveness::split_trackers(parse_addresses({"a:1/7", "[::1]:2/3", "c:3/7"})),
              ElementsAre(parse_addresses({"[::1]:2/3"}), parse_addresses({"a:1/7", "c:3/7"})));
  EXPECT_EQ(Address::parse("[::1]:2/3").to_string(), "[::1]:2/3");
}

TEST(TrackerList, RefusesInvalidGroups) {
  for (const char* text : {"a:1/", "a:1/0", "a:1/65536", "a:1/b", "a:/1", "a:1/1/1"}) {
    EXPECT_THROW(Address::parse(text), std::invalid_argument) << text;
  }
  const auto expect_error = [](const std::vector<std::string>& texts, const char* message) {
    EXPECT_THAT([&] { static_cast<void>(liveness::split_trackers(parse_addresses(texts))); },
                ThrowsMessage<std::invalid_argument>(HasSubstr(message)));
  };
  expect_error({"a:1/1", "b:1"}, "b:1 without a group");
  expect_error({"a:1/1", "a:1/2"}, "a:1 twice");
}

// Nodes of different versions must select the same group. This is SipHash-2-4 with a key of zeros.
TEST(TrackerList, SelectsAGroupByAFixedHash) {
  EXPECT_EQ(select_group("", 1'000'003), 0x1e924b9d737700d7U % 1'000'003);
}

}  // namespace
}  // namespace kvhandoff::simulation
