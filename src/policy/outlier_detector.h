// A sequential test of whether one pod's handoffs are later than those of its peers.
#pragma once

#include <array>

#include "kvhandoff/types.h"

namespace kvhandoff::policy {

/// Handoffs are graded by their slowdown against the baseline. Level 0 starts above a slowdown of
/// 1.5, and each further level at twice that. An abandoned handoff reaches every level.
inline constexpr std::size_t kLevelCount = 5;

/// The number of levels that `slowdown` reaches.
[[nodiscard]] std::size_t count_levels(double slowdown);

/// How many handoffs reached each level.
struct LevelCounts {
  double total = 0;
  std::array<double, kLevelCount> reached{};

  /// Multiplies the earlier counts by `retention`, and adds one handoff.
  void add_handoff(std::size_t level_count, double retention = 1);
};

/// The handoffs of all pods that one selector has timed.
struct FleetLevelCounts {
  LevelCounts cumulative;
  LevelCounts recent;

  void add_handoff(std::size_t level_count);
};

/// A cumulative sum of log-likelihood ratios for each level. The alternative hypothesis is that
/// most of the pod's handoffs reach the level. The null hypothesis is that the pod is at most twice
/// as slow as its peers, so it reaches the level no more often than they reach the level below.
/// Load or noise that delays every pod therefore adds no evidence.
class OutlierDetector {
 public:
  enum class Result {
    kInconclusive,
    /// The pod is later than its peers, but one pause or failure could explain that.
    kSignificant,
    /// The late handoffs also started over a longer time than any verdict takes, and the last
    /// one started after the first had ended, so they did not all wait in one queue.
    kPersistent,
  };

  /// `fleet` does not count this handoff yet.
  [[nodiscard]] Result add_handoff(TimePoint start_time, TimePoint end_time,
                                   std::size_t level_count, const FleetLevelCounts& fleet);

 private:
  /// The handoffs since the evidence of one level was last 0.
  struct Run {
    double evidence = 0;
    /// Handoffs that start from this time on show that the lateness persists.
    TimePoint persistence_time;
    /// `FleetLevelCounts::cumulative` at the start of the run, plus the pod's handoffs since. The
    /// difference from the present counts is what the peers did during the run.
    LevelCounts excluded;
  };

  /// For the levels from 1.
  std::array<Run, kLevelCount - 1> runs_;
};

}  // namespace kvhandoff::policy
