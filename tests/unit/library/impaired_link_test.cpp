// A pod on a slow or lossy link may be quarantined, but is not declared dead.
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

class ImpairedLink : public Testbed {
 protected:
  ImpairedLink() : Testbed({.retransmission_delay = 200ms}) {
    start_trackers(3);
    start_pod({"host/0", "pod/0"}, 8);
    consumer_ = &start_consumer();
    world_.run_for(2s);
  }

  void set_link_conditions(const LinkConditions& conditions) {
    for (const Rank& rank : ranks_) {
      world_.get_network().set_link_conditions(rank.process.get_node(), conditions);
    }
  }

  Consumer* consumer_;
};

TEST_F(ImpairedLink, PacketLossOf15PercentEndsNoIncarnation) {
  set_link_conditions({.loss_probability = 0.15});
  world_.run_for(10min);
  RecordProperty("dead_votes", static_cast<int>(events_.count_events("vote", "dead")));
  EXPECT_EQ(events_.count_events("view", "dead"), 0);
  EXPECT_EQ(consumer_->watcher->find_pod("pod/0").value().dead_through, 0);
  set_link_conditions({});
  EXPECT_TRUE(wait_for_verdict(*consumer_, "pod/0", Verdict::kHealthy, 25s));
}

TEST_F(ImpairedLink, OutageOfOneSecondQuarantinesThePodAndKeepsItsOffers) {
  const Ticket ticket = ranks_[0].publish_offer().ticket;
  for (const Rank& rank : ranks_) set_partitioned(true, rank.process);
  world_.run_for(600ms);
  EXPECT_EQ(consumer_->loader->check_ticket(ticket), FallbackReason::kPodQuarantined);
  world_.run_for(400ms);
  for (const Rank& rank : ranks_) set_partitioned(false, rank.process);
  ASSERT_TRUE(wait_for_verdict(*consumer_, "pod/0", Verdict::kHealthy, 500ms));
  const TestLoad& load = consumer_->start_load(ticket);
  wait_for_load(load);
  EXPECT_TRUE(load.has_succeeded());
  EXPECT_EQ(events_.count_events("vote", "dead"), 0);
}

TEST_F(ImpairedLink, VotesOfSingleTrackersAtDifferentTimesDoNotAddUp) {
  set_data_conditions(ranks_[0], {.is_frozen = true});
  for (const auto& tracker : trackers_) {
    set_partitioned(true, ranks_[1].process, &tracker->process);
    world_.run_for(2s);
    set_partitioned(false, ranks_[1].process, &tracker->process);
    world_.run_for(2s);
  }
  EXPECT_EQ(events_.count_events("vote", "dead"), 3);
  EXPECT_EQ(events_.count_events("view", "dead"), 0);
  EXPECT_EQ(consumer_->watcher->get_verdict("pod/0"), Verdict::kQuarantined);
}

TEST_F(ImpairedLink, AnotherProcessAtTheAddressDoesNotKeepALostRankAlive) {
  ranks_[0].process.cut_power();
  const Source other_source(world_.start_process("other"),
                            {.listen_address = ranks_[0].options.listen_address,
                             .domain = {"host/1", "pod/1"},
                             .rank = 0});
  EXPECT_TRUE(wait_for_silent_death(*consumer_, "pod/0", 600ms));
}

}  // namespace
}  // namespace kvhandoff::simulation
