#include "kvhandoff/policy/instance_selector.h"

#include <gmock/gmock.h>

#include <map>

namespace kvhandoff::policy {
namespace {

using namespace std::chrono_literals;
using enum OutlierDetector::Outcome;
using testing::ElementsAre;
using testing::Key;

/// A power of 2, so that 1,024 tokens take exactly a second.
constexpr UnitTime kUnitTime(1.0 / 1024);

class Selector : public testing::Test {
 protected:
  void create_instances(InstanceRole role, InstanceId count, std::uint64_t seed = 1) {
    selector_ = InstanceSelector(role, seed);
    for (InstanceId id = 0; id < count; ++id) {
      set_availability(id, Availability::kAvailable);
      selector_.update_load(now_, id, {kUnitTime});
    }
  }
  void set_availability(InstanceId id, Availability availability) {
    const std::string name = std::to_string(id);
    selector_.update_instance(id, {{"host/" + name, "pod/" + name}, availability, {}, 100'000});
  }
  Choice select_instance() { return selector_.select_instance(now_, demand_).value(); }
  BookingId add_booking() { return selector_.add_booking(now_, demand_, select_instance()); }

  /// Places a request at each `interval`. With `is_queued` it stays booked, and otherwise it ends.
  std::map<InstanceId, int> count_choices(int request_count, bool is_queued = false,
                                          Duration interval = {}) {
    std::map<InstanceId, int> counts;
    for (int index = 0; index < request_count; ++index, now_ += interval) {
      const Choice choice = select_instance();
      ++counts[choice.instance_id];
      max_wait_ = std::max(max_wait_, choice.wait);
      const BookingId booking_id = selector_.add_booking(now_, demand_, choice);
      if (!is_queued) selector_.end_booking(booking_id);
      selector_.add_prefixes(choice.instance_id, prefixes_.keys, 0);
    }
    return counts;
  }
  void degrade_first_instance() {
    for (InstanceId index = 0; index < 20; ++index) {
      now_ += 2ms;
      selector_.record_result(now_, index % 2, now_ - 1ms, index % 2 == 0 ? kError : kSuccess);
    }
    ASSERT_EQ(selector_.get_degraded_domains().size(), 1);
  }

  InstanceSelector selector_{InstanceRole::kPrefill, 1};
  PromptPrefixes prefixes_;
  Demand demand_{.token_count = 1024, .prefixes = &prefixes_};
  TimePoint now_{1h};
  Duration max_wait_{};
};

TEST_F(Selector, GivesASuspectDomainOnlyTrialsUnlessTheOthersHaveLongQueues) {
  create_instances(InstanceRole::kPrefill, 2);
  for (InstanceId index = 0; index < 12 || !selector_.is_suspect({"host/0", "pod/0"}); ++index) {
    now_ += 50ms;
    const bool is_first = index >= 12 && index % 2 == 0;
    selector_.record_result(now_, is_first ? 0 : 1, now_ - 1ms, is_first ? kSlowDevice : kSuccess);
    ASSERT_LT(index, 100);
  }
  ASSERT_TRUE(selector_.get_degraded_domains().empty());
  const auto count_first_choices = [&](Duration other_wait) {
    int count = 0;
    for (int index = 0; index < 100; ++index) {
      selector_.update_load(now_, 1, {.unit_time = kUnitTime, .wait = other_wait});
      count += count_choices(1, /*is_queued=*/false, 10ms)[0];
    }
    return count;
  };

  EXPECT_EQ(count_first_choices(100ms), 10);
  EXPECT_EQ(count_first_choices(600ms), 100);
}

TEST_F(Selector, DegradedDomainThatHasPassedATrialRelievesLongQueues) {
  create_instances(InstanceRole::kPrefill, 2);
  degrade_first_instance();
  selector_.add_wait(now_, 1, 1s);
  EXPECT_EQ(select_instance().instance_id, 1);
  selector_.record_result(now_, 0, now_, kSuccess);
  EXPECT_EQ(select_instance().instance_id, 0);
  selector_.record_result(now_, 0, now_, kError);
  EXPECT_EQ(select_instance().instance_id, 1);
}

TEST_F(Selector, UsesALastResortOnlyIfNoOtherInstanceIsAcceptable) {
  EXPECT_FALSE(selector_.select_instance(now_, demand_));
  create_instances(InstanceRole::kPrefill, 100);
  prefixes_ = {{1}, {1}};
  selector_.add_prefixes(0, prefixes_.keys, 0);
  set_availability(0, Availability::kUnavailable);
  for (InstanceId id = 1; id < 99; ++id) set_availability(id, Availability::kLastResort);
  selector_.add_wait(now_, 99, 1min);
  EXPECT_EQ(selector_.count_available_instances(), 1);
  EXPECT_EQ(select_instance().instance_id, 99);
  demand_.accepts = [](InstanceId id) { return id < 2; };
  EXPECT_EQ(select_instance().instance_id, 1);
  selector_.remove_instance(1);
  EXPECT_FALSE(selector_.select_instance(now_, demand_));
}

TEST_F(Selector, IgnoresRemovedInstancesAndTheirBookings) {
  create_instances(InstanceRole::kPrefill, 1);
  const Choice choice = select_instance();
  const BookingId booking_id = add_booking();
  for (int repetition = 0; repetition < 2; ++repetition) selector_.remove_instance(0);
  selector_.confirm_booking(booking_id);
  selector_.end_booking(booking_id);
  selector_.end_booking(selector_.add_booking(now_, demand_, choice));
  selector_.update_load(now_, 0, {.wait = 1s});
  EXPECT_EQ(selector_.record_result(now_, 0, now_, kError), OutlierDetector::Change::kNone);
  EXPECT_EQ(selector_.get_wait(now_, 0), 0s);
}

TEST_F(Selector, BookingCountsUntilThePublishedLoadIncludesIt) {
  create_instances(InstanceRole::kPrefill, 1);
  demand_.prefixes = nullptr;
  const BookingId booking_id = add_booking();
  selector_.update_load(now_, 0, {kUnitTime, 2s});
  EXPECT_EQ(select_instance().wait, 3s);
  EXPECT_EQ(select_instance().published_wait, 2s);
  selector_.confirm_booking(booking_id);
  selector_.update_load(now_, 0, {kUnitTime, 3s});
  selector_.end_booking(booking_id);
  now_ += 1s;
  EXPECT_EQ(select_instance().wait, 2s);
  EXPECT_EQ(select_instance().published_wait, 2s);
}

TEST_F(Selector, UrgentRequestWaitsOnlyForUrgentWork) {
  create_instances(InstanceRole::kPrefill, 1);
  selector_.update_load(now_, 0, {kUnitTime, 9s, 1s});
  selector_.end_booking(add_booking());
  demand_.is_urgent = true;
  const BookingId booking_id = add_booking();
  selector_.end_booking(add_booking());
  EXPECT_EQ(select_instance().wait, 2s);
  selector_.confirm_booking(booking_id);
  selector_.update_load(now_, 0, {kUnitTime, 10s, 2s});
  selector_.end_booking(booking_id);
  EXPECT_EQ(select_instance().wait, 2s);
}

TEST_F(Selector, UrgentRequestOvertakesTheShorterQueue) {
  create_instances(InstanceRole::kPrefill, 2);
  selector_.update_load(now_, 0, {kUnitTime, 9s});
  selector_.update_load(now_, 1, {kUnitTime, 2s});
  demand_.is_urgent = true;
  EXPECT_THAT(count_choices(20), ElementsAre(Key(1)));
}

TEST_F(Selector, UrgentWaitLastsAsLongAsTheQueue) {
  create_instances(InstanceRole::kPrefill, 1);
  selector_.update_load(now_, 0, {kUnitTime, 2s, 450ms});
  demand_.is_urgent = true;
  now_ += 1s;
  EXPECT_EQ(select_instance().wait, 450ms);
  now_ += 900ms;
  EXPECT_EQ(select_instance().wait, 100ms);
}

TEST_F(Selector, AvoidedInstanceGetsOnlyWhatWouldWaitMuchLongerElsewhere) {
  create_instances(InstanceRole::kPrefill, 2);
  demand_.avoids = [](InstanceId id) { return id == 0; };
  selector_.update_load(now_, 1, {kUnitTime, 400ms});
  EXPECT_THAT(count_choices(20), ElementsAre(Key(1)));
  selector_.update_load(now_, 1, {kUnitTime, 600ms});
  EXPECT_THAT(count_choices(20), ElementsAre(Key(0)));
}

TEST_F(Selector, UnequalInstancesGetWorkInProportionToTheirSpeed) {
  create_instances(InstanceRole::kPrefill, 2);
  selector_.update_load(now_, 1, {2 * kUnitTime});
  EXPECT_NEAR(count_choices(300, /*is_queued=*/true)[0], 200, 2);
}

TEST_F(Selector, IdleOrUnmeasuredInstanceIsAssumedToHaveTheTypicalSpeed) {
  set_availability(0, Availability::kAvailable);
  EXPECT_EQ(select_instance().service_time, estimate_time(1024, kAssumedUnitTime));
  create_instances(InstanceRole::kPrefill, 5);
  selector_.update_load(now_, 0, {30 * kUnitTime});
  for (const InstanceId id : {1, 2, 3}) selector_.update_load(now_, id, {.wait = 1s});
  for (const InstanceId accepted_id : {0, 1}) {
    demand_.accepts = [=](InstanceId id) { return id == accepted_id; };
    EXPECT_EQ(select_instance().service_time, 1s);
  }
}

TEST_F(Selector, ShareOfExcludedInstancesSpreadsEvenly) {
  create_instances(InstanceRole::kPrefill, 100);
  demand_.accepts = [](InstanceId id) { return id >= 90; };
  for (const auto& [id, count] : count_choices(10'000)) EXPECT_NEAR(count, 1000, 150) << id;
}

TEST_F(Selector, ComparesABoundedSampleAndStopsAtAnIdlePrefillInstance) {
  create_instances(InstanceRole::kPrefill, 500);
  int visit_count = 0;
  demand_.accepts = [&](InstanceId) { return ++visit_count > 0; };
  select_instance();
  EXPECT_EQ(visit_count, 1);
  for (InstanceId id = 0; id < 500; ++id) selector_.add_wait(now_, id, 1s);
  select_instance();
  EXPECT_LT(visit_count, 50);
}

TEST_F(Selector, ConversationStaysWithItsCacheUntilThatIsOverwritten) {
  for (const InstanceRole role : {InstanceRole::kPrefill, InstanceRole::kDecode}) {
    create_instances(role, 200);
    prefixes_ = {{1, 2, 3}, {0.5, 0.75, 1}};
    selector_.add_prefixes(7, std::span(prefixes_.keys).first(2), 768);
    selector_.add_wait(now_, 7, 100ms);
    EXPECT_EQ(select_instance().instance_id, 7);
    EXPECT_EQ(select_instance().service_time, 250ms);
    selector_.add_prefixes(7, {}, 100'000);
    EXPECT_NE(select_instance().instance_id, 7);
  }
}

TEST_F(Selector, FindsTheHistoriesOfSeveralInstances) {
  create_instances(InstanceRole::kPrefill, 20);
  prefixes_ = {{1, 2, 3, 4}, {0.25, 0.5, 0.75, 1}};
  for (InstanceId id = 1; id <= 3; ++id) selector_.add_prefixes(id, {&id, 1}, 0);
  const auto is_history = [](InstanceId id) { return testing::FieldsAre(id, 256 * id, id); };
  set_availability(3, Availability::kUnavailable);
  EXPECT_THAT(selector_.find_histories(demand_, 2), ElementsAre(is_history(3), is_history(2)));
  selector_.update_instance(1, {{"other", "other"}, Availability::kAvailable, {}, 100'000});
  selector_.clear_prefixes(3);
  EXPECT_THAT(selector_.find_histories(demand_, 4), ElementsAre(is_history(2), is_history(1)));
  selector_.remove_prefixes(2, prefixes_.keys);
  EXPECT_THAT(selector_.find_histories(demand_, 4), ElementsAre(is_history(1)));
  selector_.remove_instance(1);
  EXPECT_THAT(selector_.find_histories(demand_, 4), testing::IsEmpty());
}

TEST_F(Selector, SessionKeyAttractsARequestButChangesNoEstimate) {
  for (const InstanceRole role : {InstanceRole::kPrefill, InstanceRole::kDecode}) {
    create_instances(role, 200);
    prefixes_ = {{1}, {0.9}, /*session_key=*/5};
    selector_.add_prefixes(7, {&*prefixes_.session_key, 1}, 0);
    selector_.add_wait(now_, 7, 100ms);
    EXPECT_EQ(select_instance().instance_id, 7);
    EXPECT_EQ(select_instance().cached_share, 0);
    EXPECT_EQ(select_instance().service_time, 1s);
    selector_.add_prefixes(8, prefixes_.keys, 0);
    EXPECT_EQ(select_instance().instance_id, 8);
  }
}

TEST_F(Selector, InstanceWithoutAPrefixCacheHasNoHits) {
  selector_.update_instance(0, {{"host", "pod"}, Availability::kAvailable});
  prefixes_ = {{1}, {1}};
  selector_.add_prefixes(0, prefixes_.keys, 0);
  EXPECT_EQ(select_instance().cached_share, 0);
}

TEST_F(Selector, HotPrefixSpreadsOverPrefillInstances) {
  create_instances(InstanceRole::kPrefill, 16);
  prefixes_ = {{1}, {0.75}};
  // With hits, this is 12.5 instances' work.
  EXPECT_GE(count_choices(5000, /*is_queued=*/true, 20ms).size(), 13);
  EXPECT_LE(max_wait_, 1500ms);
}

TEST_F(Selector, HotPrefixSpreadsOverDecodeInstances) {
  create_instances(InstanceRole::kDecode, 8);
  prefixes_ = {{1}, {1}};
  std::array<std::size_t, 8> stream_counts{};
  for (int index = 0; index < 800; ++index, now_ += 10ms) {
    const InstanceId id = count_choices(1).begin()->first;
    selector_.update_load(now_, id, {.unit_time = kUnitTime, .stream_count = ++stream_counts[id]});
  }
  for (const std::size_t count : stream_counts) EXPECT_GE(count, 90);
}

TEST_F(Selector, EmptyDecodeInstanceFillsAtABoundedRate) {
  create_instances(InstanceRole::kDecode, 200);
  for (InstanceId id = 1; id < 200; ++id) {
    selector_.update_load(now_, id, {.unit_time = kUnitTime, .stream_count = 150});
  }
  int count = 0;
  for (std::uint64_t key = 0; key < 10'000; ++key) {
    demand_.affinity_key = key;
    count += count_choices(1)[0];
  }
  // An equal share is 50.
  EXPECT_GT(count, 75);
  EXPECT_LT(count, 150);
}

TEST_F(Selector, FallbackWorkOfOneHostSpreadsOverDecodeInstances) {
  create_instances(InstanceRole::kDecode, 2);
  selector_.update_load(now_, 1, {.unit_time = kUnitTime, .stream_count = 1});
  demand_.prefill_host = "host/a";
  const BookingId booking_id = add_booking();
  selector_.confirm_booking(booking_id);
  EXPECT_EQ(select_instance().instance_id, 1);
  demand_.prefill_host = "host/b";
  EXPECT_EQ(select_instance().instance_id, 0);
  selector_.end_booking(booking_id);
  demand_.prefill_host = "host/a";
  EXPECT_EQ(select_instance().instance_id, 0);
}

TEST_F(Selector, DecodeInstanceWithoutMemoryComesLast) {
  create_instances(InstanceRole::kDecode, 2);
  selector_.update_load(now_, 0, {.free_tokens = 2000});
  selector_.update_load(now_, 1, {.wait = 1min, .free_tokens = 2000});
  demand_.is_urgent = true;
  add_booking();
  EXPECT_EQ(select_instance().wait, 1min);
  add_booking();
  EXPECT_FALSE(select_instance().has_room);
}

TEST_F(Selector, AllRoutersPreferTheSameFewInstancesForAnAffinityKey) {
  demand_.affinity_key = 12'345;
  std::map<InstanceId, int> counts;
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    create_instances(InstanceRole::kDecode, 100, seed);
    for (int index = 0; index < 10; ++index) {
      demand_.prefill_host = std::to_string(index);
      counts.merge(count_choices(1, /*is_queued=*/true));
    }
  }
  EXPECT_GT(counts.size(), 1);
  EXPECT_LE(counts.size(), 8);
}

TEST_F(Selector, InstanceThatFailsQuicklyGetsOnlyTrials) {
  create_instances(InstanceRole::kPrefill, 4);
  degrade_first_instance();
  for (const InstanceId id : {1, 2, 3}) selector_.add_wait(now_, id, 1s);
  demand_.is_urgent = true;
  EXPECT_EQ(count_choices(1000)[0], 0);
  demand_.is_urgent = false;
  EXPECT_NEAR(count_choices(1000)[0], 10, 2);
}

TEST_F(Selector, DegradedInstanceStaysDegradedAfterAPause) {
  create_instances(InstanceRole::kPrefill, 4);
  degrade_first_instance();
  set_availability(0, Availability::kUnavailable);
  now_ += 800ms;
  set_availability(0, Availability::kAvailable);
  EXPECT_LE(count_choices(1000)[0], 12);
}

TEST_F(Selector, DegradedInstanceServesAllRequestsWhenItsPeerIsLost) {
  create_instances(InstanceRole::kPrefill, 2);
  degrade_first_instance();
  set_availability(1, Availability::kUnavailable);
  EXPECT_EQ(count_choices(1000)[0], 1000);
  EXPECT_TRUE(selector_.get_degraded_domains().empty());
}

TEST_F(Selector, InstanceInANewDomainHasNoHistory) {
  create_instances(InstanceRole::kDecode, 2);
  degrade_first_instance();
  selector_.update_instance(0, {{"successor", "successor"}, Availability::kAvailable});
  EXPECT_TRUE(selector_.get_degraded_domains().empty());
}

TEST_F(Selector, ShortSuffixStaysWithItsCacheIfItCanOvertakeTheQueue) {
  create_instances(InstanceRole::kPrefill, 2);
  prefixes_ = {{42}, {0.75}};
  selector_.add_prefixes(0, prefixes_.keys, 768);
  InstanceLoad load{.unit_time = kUnitTime, .wait = 5s, .urgent_wait = 100ms};
  load.overtakable_times = {3s, 2s};
  selector_.update_load(now_, 0, load);
  EXPECT_EQ(select_instance().instance_id, 0);
  EXPECT_EQ(select_instance().published_wait, 100ms);
  load.overtakable_times = {400ms, 4600ms};
  selector_.update_load(now_, 0, load);
  EXPECT_EQ(select_instance().instance_id, 1);
}

TEST_F(Selector, RequestThatGoesFirstAndItsLoadWaitForTheRunningStep) {
  create_instances(InstanceRole::kPrefill, 1);
  selector_.update_instance(0, {.domain = {"host/0", "pod/0"},
                                .availability = Availability::kAvailable,
                                .work_model = {.step_tokens = 512},
                                .can_load_history = true});
  demand_.is_urgent = true;
  demand_.loadable_tokens = 768;
  demand_.load_cost.latency = 40ms;
  EXPECT_EQ(select_instance().wait, 40ms);
  selector_.update_load(now_, 0, {.unit_time = kUnitTime, .wait = 5s});
  EXPECT_EQ(select_instance().wait, 290ms);
}

TEST_F(Selector, WaitLimitAllowsForTheTimeThatAHitSaves) {
  create_instances(InstanceRole::kPrefill, 2);
  prefixes_ = {{1}, {0.75}};
  selector_.add_prefixes(0, prefixes_.keys, 0);
  demand_.max_wait = 200ms;
  selector_.update_load(now_, 0, {kUnitTime, 900ms});
  EXPECT_EQ(select_instance().instance_id, 0);
  EXPECT_EQ(select_instance().get_net_wait(), 150ms);
  selector_.update_load(now_, 0, {kUnitTime, 1000ms});
  EXPECT_EQ(select_instance().instance_id, 1);
}

TEST_F(Selector, LoadsAHistoryIfThatIsSoonerThanItsHolderAndThanComputingIt) {
  create_instances(InstanceRole::kPrefill, 2);
  selector_.update_instance(1, {{"host/1", "pod/1"}, Availability::kAvailable, {}, 100'000, true});
  prefixes_ = {{1}, {0.75}};
  selector_.add_prefixes(0, prefixes_.keys, 0);
  demand_.loadable_tokens = 768;
  demand_.load_cost = {10ms, kUnitTime / 6};
  selector_.update_load(now_, 0, {kUnitTime, 100ms});
  EXPECT_EQ(select_instance().instance_id, 0);
  selector_.update_load(now_, 0, {kUnitTime, 5s});
  const Choice load = select_instance();
  EXPECT_EQ(load.instance_id, 1);
  EXPECT_EQ(load.history_share, 0.75);
  EXPECT_NEAR(load.get_total_time() / 1ms, 10 + 125 + 250, 1);
  demand_.load_cost.token_time = 2 * kUnitTime;
  EXPECT_EQ(select_instance().history_share, 0);
  EXPECT_EQ(select_instance().get_total_time(), 1s);
}

TEST_F(Selector, RestartedInstanceGetsOneNewConversationAtATime) {
  create_instances(InstanceRole::kPrefill, 2);
  selector_.update_instance(1, {{"host/1", "pod/1"}, Availability::kAvailable, {}, 100'000, true});
  prefixes_ = {{1}, {0.25}};
  selector_.add_prefixes(0, prefixes_.keys, 0);
  demand_.loadable_tokens = 256;
  demand_.load_cost = {5ms};
  int restarted_count = 0;
  for (int index = 0; index < 50; ++index, now_ += 100ms) {
    const Choice choice = select_instance();
    selector_.end_booking(selector_.add_booking(now_, demand_, choice));
    restarted_count += choice.instance_id == 1 ? 1 : 0;
  }
  EXPECT_THAT(restarted_count, testing::AllOf(testing::Ge(1), testing::Le(5)));
}

TEST_F(Selector, SharedPrefixLeavesNoDecodeInstanceUnused) {
  create_instances(InstanceRole::kDecode, 8);
  prefixes_ = {{1}, {0.125}};
  for (InstanceId id = 0; id < 7; ++id) {
    selector_.add_prefixes(id, prefixes_.keys, 0);
    selector_.update_load(now_, id, {.unit_time = kUnitTime, .stream_count = id == 6 ? 12U : 6U});
  }
  // The instance 7 is the second choice of this key.
  demand_.affinity_key = 6;
  EXPECT_EQ(select_instance().instance_id, 7);
}

TEST_F(Selector, HistoryDoesNotMoveIntoACacheUnderPressure) {
  create_instances(InstanceRole::kPrefill, 2);
  selector_.update_instance(1, {{"host/1", "pod/1"}, Availability::kAvailable, {}, 100'000, true});
  prefixes_ = {{1}, {0.875}};
  selector_.add_prefixes(0, prefixes_.keys, 0);
  demand_.loadable_tokens = 896;
  selector_.update_load(now_, 0, {kUnitTime, 300ms});
  EXPECT_EQ(select_instance().instance_id, 1);
  selector_.update_load(now_, 1, {.unit_time = kUnitTime, .cache_pressure = 0.1});
  EXPECT_EQ(select_instance().instance_id, 0);
}

TEST_F(Selector, ColdPromptPrefersAShortQueueToACacheUnderPressure) {
  create_instances(InstanceRole::kPrefill, 2);
  selector_.update_load(now_, 0, {.unit_time = kUnitTime, .wait = 10ms, .cache_pressure = 0.25});
  selector_.update_load(now_, 1, {.unit_time = kUnitTime, .wait = 100ms});
  EXPECT_EQ(select_instance().instance_id, 1);
}

TEST_F(Selector, ColdPromptAvoidsAnInstanceWithManyCachedTurns) {
  create_instances(InstanceRole::kPrefill, 2);
  prefixes_ = {{1}, {0.125}};
  selector_.add_prefixes(0, prefixes_.keys, 0);
  EXPECT_EQ(select_instance().instance_id, 0);
  selector_.update_load(now_, 0, {.unit_time = kUnitTime, .cached_turn_share = 0.5});
  int other_count = 0;
  for (int index = 0; index < 20; ++index)
    other_count += select_instance().instance_id == 1 ? 1 : 0;
  EXPECT_GT(other_count, 0);
  prefixes_ = {{1}, {0.5}};
  EXPECT_EQ(select_instance().instance_id, 0);
}

TEST_F(Selector, LongUrgentPromptPrefersCachedTurnsToSharingADeviceWithAnotherLongPrompt) {
  create_instances(InstanceRole::kPrefill, 2);
  demand_.token_count = 8 * 1024;
  demand_.is_urgent = true;
  selector_.update_load(now_, 0, {.unit_time = kUnitTime, .wait = 4s, .urgent_wait = 100ms});
  selector_.update_load(
      now_, 1,
      {.unit_time = kUnitTime, .wait = 700ms, .urgent_wait = 700ms, .cached_turn_share = 0.5});
  EXPECT_EQ(select_instance().instance_id, 1);
}

}  // namespace
}  // namespace kvhandoff::policy
