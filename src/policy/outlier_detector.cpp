#include "policy/outlier_detector.h"

#include <algorithm>
#include <cmath>

namespace kvhandoff::policy {
namespace {

/// The share of a degraded pod's handoffs that the alternative hypothesis expects to be late.
constexpr double kDegradedLateShare = 0.9;
/// A pod that is not degraded reaches this evidence about once in e^14, or a million, handoffs.
constexpr double kSignificantEvidence = 14;
/// Longer than the trackers take to exclude a pod that has failed outright.
constexpr Duration kPersistenceTime = std::chrono::milliseconds(750);
/// The recent counts cover about this many handoffs.
constexpr double kRecentHandoffCount = 256;

}  // namespace

std::size_t count_levels(double slowdown) {
  std::size_t level_count = 0;
  while (level_count < kLevelCount && slowdown > std::ldexp(1.5, level_count)) ++level_count;
  return level_count;
}

void LevelCounts::add_handoff(std::size_t level_count, double retention) {
  total = total * retention + 1;
  for (std::size_t level = 0; level < kLevelCount; ++level) {
    reached[level] = reached[level] * retention + (level < level_count ? 1 : 0);
  }
}

void FleetLevelCounts::add_handoff(std::size_t level_count) {
  cumulative.add_handoff(level_count);
  recent.add_handoff(level_count, 1 - 1 / kRecentHandoffCount);
}

OutlierDetector::Result OutlierDetector::add_handoff(TimePoint start_time, TimePoint end_time,
                                                     std::size_t level_count,
                                                     const FleetLevelCounts& fleet) {
  Result result = Result::kInconclusive;
  for (std::size_t level = 1; level < kLevelCount; ++level) {
    Run& run = runs_[level - 1];
    const bool is_late = level < level_count;
    if (run.evidence == 0) {
      if (!is_late) continue;
      run = {.persistence_time = std::max(start_time + kPersistenceTime, end_time),
             .excluded = fleet.cumulative};
    }
    // The recent share shows the usual noise, and the concurrent one the onset of a load.
    const double recent_share = (fleet.recent.reached[level - 1] + 1) / (fleet.recent.total + 2);
    const double concurrent_share =
        (fleet.cumulative.reached[level - 1] - run.excluded.reached[level - 1]) /
        (fleet.cumulative.total - run.excluded.total + 1);
    const double peer_share = std::max(recent_share, concurrent_share);
    const double likelihood_ratio =
        is_late ? kDegradedLateShare / peer_share : 1 - kDegradedLateShare;
    run.evidence = std::clamp(run.evidence + std::log(likelihood_ratio), 0.0, kSignificantEvidence);
    run.excluded.add_handoff(level_count);
    if (run.evidence == kSignificantEvidence) {
      result = std::max(
          result, start_time >= run.persistence_time ? Result::kPersistent : Result::kSignificant);
    }
  }
  return result;
}

}  // namespace kvhandoff::policy
