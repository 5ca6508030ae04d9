// The probes that a tracker sends to overdue ranks.
#include "library/tracker/liveness_prober.h"

#include "library/timeouts.h"
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

class LivenessProbes : public Testbed {
 protected:
  /// Requests probes of `rank_count` ranks that never answer, for as long as a probe stays open.
  void probe_silent_ranks(std::uint64_t rank_count) {
    for (Duration time{}; time + 2 * timeouts::kLivenessProbeInterval < timeouts::kRankLossTimeout;
         time += timeouts::kLivenessProbeInterval) {
      for (std::uint64_t process_id = 1; process_id <= rank_count; ++process_id) {
        prober_.request_probe({"pod", 0, process_id, listener_->get_address()}, [] {});
      }
      world_.run_for(timeouts::kLivenessProbeInterval);
    }
  }

  std::vector<std::unique_ptr<Stream>> streams_;
  std::unique_ptr<Listener> listener_ = world_.start_process("silent").listen(
      {"silent", 1}, Traffic::kData,
      [this](auto stream) { streams_.push_back(std::move(stream)); });
  tracker::LivenessProber prober_{world_.start_process("tracker"), tracker_options_};
};

TEST_F(LivenessProbes, BackOffWhileTheEarlierOnesAreOpen) {
  probe_silent_ranks(1);
  EXPECT_EQ(streams_.size(), 4);
}

TEST_F(LivenessProbes, ReachALiveRankHoweverManyOthersAreSilent) {
  constexpr std::size_t kSilentRankCount = 600;
  probe_silent_ranks(kSilentRankCount);
  EXPECT_GE(streams_.size(), kSilentRankCount);
  EXPECT_LE(streams_.size(), kSilentRankCount + 192);

  bool has_passed = false;
  prober_.request_probe({"live", 0, 0, start_rank().options.listen_address},
                        [&] { has_passed = true; });
  world_.run_for(10ms);
  EXPECT_TRUE(has_passed);
}

}  // namespace
}  // namespace kvhandoff::simulation
