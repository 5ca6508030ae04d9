// The README's known issues of registration. Each test fails once its issue is fixed.
#include <gtest/gtest-spi.h>

#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

class KnownIssueOfRegistration : public Testbed {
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

// `has_caught_up` decides a tracker's /readyz.
TEST_F(KnownIssueOfRegistration, TrackerWithAWrongSecretIsReady) {
  tracker_options_.secret = "the secret of the other two trackers";
  start_trackers();
  world_.run_for(5s);
  tracker_options_.secret = "a secret that no other tracker has";
  restart_tracker(0);
  world_.run_for(10s);
  ASSERT_GT(events_.count_events("connection_rejected"), 0);
  EXPECT_TRUE(trackers_[1]->tracker->has_caught_up());
  const bool is_ready = trackers_[0]->tracker->has_caught_up();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_ready), "is_ready");
}

TEST_F(KnownIssueOfRegistration, DuplicateLogsNoErrorWithALongHeartbeatTimeout) {
  tracker_options_.heartbeat_timeout = 2500ms;
  start_trackers();
  const Rank& original = start_rank();
  world_.run_for(5s);
  const Rank& duplicate = start_duplicate(original);
  world_.run_for(15s);
  EXPECT_TRUE(original.source->is_registered());
  EXPECT_FALSE(duplicate.source->is_registered());
  const auto error_count = events_.count_events("registration_error");
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(error_count, 0), "error_count");
}

TEST_F(KnownIssueOfRegistration, DuplicateDisplacesALiveRankAfterAllTrackersRestart) {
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
  const bool has_kept_rank = original.source->is_registered();
  EXPECT_NE(duplicate.source->is_registered(), has_kept_rank);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_kept_rank), "has_kept_rank");
}

}  // namespace
}  // namespace kvhandoff::simulation
