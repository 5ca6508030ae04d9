// A second process with the identity of a live rank.
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

class DuplicateRank : public Testbed {
 protected:
  /// Starts a second process for the rank of `original`, at another address.
  Rank& start_duplicate(const Rank& original) {
    Process& process = world_.start_process("duplicate");
    SourceOptions options = original.options;
    options.listen_address = {};
    options.on_event = events_.create_sink(process);
    Rank& rank = ranks_.emplace_back(Rank{process, options});
    rank.source = std::make_unique<Source>(process, std::move(options));
    return rank;
  }
};

TEST_F(DuplicateRank, LogsAnErrorWithALongHeartbeatTimeout) {
  tracker_options_.heartbeat_timeout = 2500ms;
  start_trackers();
  const Rank& original = start_rank();
  world_.run_for(5s);
  const Rank& duplicate = start_duplicate(original);
  world_.run_for(15s);
  EXPECT_TRUE(original.source->is_registered());
  EXPECT_FALSE(duplicate.source->is_registered());
  EXPECT_EQ(events_.count_events("registration_error"), 1);
}

TEST_F(DuplicateRank, DisplacesNoLiveRankAfterAllTrackersRestart) {
  start_trackers();
  const Rank& original = start_rank();
  world_.run_for(2s);
  const Rank& duplicate = start_duplicate(original);
  world_.run_for(2s);
  ASSERT_TRUE(original.source->is_registered());
  ASSERT_FALSE(duplicate.source->is_registered());

  // The pause makes the duplicate reconnect first.
  original.process.pause();
  for (std::size_t index = 0; index < trackers_.size(); ++index) restart_tracker(index);
  world_.run_for(300ms);
  original.process.resume();
  world_.run_for(10s);
  EXPECT_TRUE(original.source->is_registered());
  EXPECT_FALSE(duplicate.source->is_registered());
  EXPECT_EQ(trackers_[0]->tracker->get_pods().at(0).ranks.at(0).data_address,
            original.source->get_address());
}

TEST_F(DuplicateRank, TakesARankThatWasLostTogetherWithAllTrackers) {
  start_trackers();
  const Rank& original = start_rank();
  world_.run_for(2s);
  Rank& duplicate = start_duplicate(original);
  Consumer& consumer = start_consumer();
  world_.run_for(2s);
  for (std::size_t index = 0; index < trackers_.size(); ++index) restart_tracker(index);
  original.process.kill();
  world_.run_for(4s);
  EXPECT_TRUE(duplicate.source->is_registered());
  EXPECT_EQ(transfer_request(duplicate, consumer), std::nullopt);
}

}  // namespace
}  // namespace kvhandoff::simulation
