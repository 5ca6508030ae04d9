// Sources, loaders and trackers on a simulated world.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "kvhandoff/loader.h"
#include "kvhandoff/source.h"
#include "kvhandoff/tracker.h"
#include "simulation/world/event_log.h"
#include "simulation/world/world.h"

namespace kvhandoff {

inline void PrintTo(FallbackReason reason, std::ostream* output) {
  *output << to_string(reason);
}
inline void PrintTo(Verdict verdict, std::ostream* output) {
  *output << to_string(verdict);
}

}  // namespace kvhandoff

namespace kvhandoff::simulation {

using namespace std::chrono_literals;

inline constexpr std::size_t kBlockBytes = 4096;
inline constexpr std::size_t kPoolBlocks = 1024;
inline constexpr BlockLayout kLayout{.block_bytes = kBlockBytes,
                                     .total_bytes = 4 * kBlockBytes - 7};

/// Fills `blocks` with bytes that depend on `seed` and on their offset.
void fill_blocks(const BlockList& blocks, std::uint64_t seed);
[[nodiscard]] std::string copy_bytes(const BlockList& blocks);

/// An offer, and what its callbacks reported.
struct TestOffer {
  std::optional<Offer> offer;
  Ticket ticket;
  std::string content;
  int cancel_count = 0;
  /// One element for each call of `on_released`.
  std::vector<bool> releases;
};

/// A load, and what its callback reported.
struct TestLoad {
  [[nodiscard]] bool has_succeeded() const { return end_time && !fallback_reason; }

  LoadId id = 0;
  std::optional<TimePoint> end_time;
  std::optional<FallbackReason> fallback_reason;
  std::string content;
};

struct Rank {
  /// Attaches pooled blocks, or `blocks` if given, and publishes nothing.
  TestOffer& create_offer(const BlockLayout& layout = kLayout,
                          std::optional<BlockList> blocks = std::nullopt);
  /// Publishes everything and destroys the handle, as a producer that is done.
  TestOffer& publish_offer(const BlockLayout& layout = kLayout,
                           std::optional<BlockList> blocks = std::nullopt);
  /// Overwrites every free block, as new requests would.
  void reuse_free_blocks();
  /// Reports progress every 100 ms for `duration`, as an engine that is busy with other requests.
  void report_progress_for(Duration duration);

  Process& process;
  SourceOptions options;
  BlockPool pool{{.block_bytes = kBlockBytes,
                  .capacity_bytes = kPoolBlocks * kBlockBytes,
                  .is_unpinned = true}};
  std::deque<TestOffer> offers{};
  std::unique_ptr<Source> source{};
  std::unique_ptr<Timer> progress_timer{};
};

struct Consumer {
  TestLoad& start_load(const Ticket& ticket, const LoadOptions& options = {});

  Process& process;
  BlockPool pool{{.block_bytes = kBlockBytes, .capacity_bytes = kPoolBlocks * kBlockBytes}};
  std::deque<TestLoad> loads{};
  std::unique_ptr<FleetWatcher> watcher{};
  std::unique_ptr<Loader> loader{};
};

struct TrackerNode {
  Process& process;
  std::unique_ptr<Tracker> tracker;
};

/// Every test on it also fails if borrowed memory changes under a reader.
class Testbed : public ::testing::Test {
 protected:
  explicit Testbed(const NetworkOptions& options = {}) : world_(1, options) {}
  void TearDown() override;

  /// Nodes that start afterwards use these trackers. Each group has `tracker_count` of them.
  void start_trackers(std::size_t tracker_count = 3, FailureScope scope = FailureScope::kPod,
                      std::size_t group_count = 1);
  /// Kills the tracker, and starts an empty one at its address.
  void restart_tracker(std::size_t tracker_index);
  /// The node is called like "pod/0/rank/1". Pass `options` of a dead rank to restart it.
  Rank& start_rank(SourceOptions options = {.domain = {"host/0", "pod/0"}});
  std::vector<Rank*> start_pod(const FailureDomain& domain, std::uint32_t rank_count);
  Consumer& start_consumer(LoaderOptions options = {}, FleetWatcherOptions watcher_options = {});

  /// Runs until `load` has ended, for at most 60 s, and returns how long that took.
  Duration wait_for_load(const TestLoad& load);
  /// Offers a new request on `rank` and loads it. Checks the content if the load succeeds.
  std::optional<FallbackReason> transfer_request(Rank& rank, Consumer& consumer);
  [[nodiscard]] bool wait_for_verdict(const Consumer& consumer, const std::string& pod,
                                      Verdict verdict, Duration timeout);
  /// Whether `pod`, which has just gone silent, is quarantined within `quarantine_timeout`, has no
  /// lease from then on, and is dead at most 1 s later.
  [[nodiscard]] bool wait_for_silent_death(const Consumer& consumer, const std::string& pod,
                                           Duration quarantine_timeout);
  void set_data_conditions(const Rank& rank, const DataConditions& conditions);
  /// Cuts the traffic both ways between two processes, or between one and all others.
  void set_partitioned(bool is_partitioned, const Process& process, const Process* peer = nullptr);

  World world_;
  EventLog events_{world_};
  TrackerOptions tracker_options_;
  std::deque<std::optional<TrackerNode>> trackers_;
  std::deque<Rank> ranks_;
  std::deque<Consumer> consumers_;
};

}  // namespace kvhandoff::simulation
