#pragma once

#include <algorithm>
#include <deque>
#include <string>

#include "kvhandoff/types.h"

namespace kvhandoff::serving {

/// Pods whose speeds differ by a factor of 2 are healthy, so only a larger slowdown is evidence.
inline constexpr double kToleratedSlowdown = 2.5;

/// What one decode worker has lately seen of the prefill fleet. A handoff is judged against the
/// other pods: if all are slow, that is load or the network, and fallbacks would only use up the
/// reserve for failures.
class PeerBaseline {
 public:
  /// Records what a rank of `pod` reported of its own compute.
  void record_slowdown(const std::string& pod, double slowdown) {
    std::erase_if(slowdowns_, [&](const auto& report) { return report.first == pod; });
    if (slowdowns_.size() == kMaxSampleCount / 8) slowdowns_.pop_front();
    slowdowns_.emplace_back(pod, slowdown);
  }

  /// Whether `slowdown` exceeds the median of the other pods by more than kToleratedSlowdown.
  /// One above 20 is never put down to load, nor one above 10 if no other pod is known.
  [[nodiscard]] bool is_outlier(const std::string& pod, double slowdown) const {
    std::size_t peer_count = 0;
    std::size_t faster_count = 0;
    for (const auto& [other_pod, other_slowdown] : slowdowns_) {
      if (other_pod == pod) continue;
      ++peer_count;
      if (slowdown > kToleratedSlowdown * other_slowdown) ++faster_count;
    }
    return 2 * faster_count > peer_count ||
           slowdown > (peer_count > 0 ? 8 : 4) * kToleratedSlowdown;
  }

  /// Records how late a handoff from `host` was delivered.
  void record_lateness(const std::string& host, Duration lateness) {
    if (latenesses_.size() == kMaxSampleCount) latenesses_.pop_front();
    latenesses_.emplace_back(host, lateness);
  }

  /// The lateness that the network may explain: twice the most that other hosts have recently had.
  [[nodiscard]] Duration get_tolerated_lateness(const std::string& host) const {
    Duration max_lateness{};
    for (const auto& [other_host, lateness] : latenesses_) {
      if (lateness > max_lateness && other_host != host) max_lateness = lateness;
    }
    return 2 * max_lateness;
  }

 private:
  static constexpr std::size_t kMaxSampleCount = 64;

  /// In both, the oldest comes first. The first has one entry for each pod.
  std::deque<std::pair<std::string, double>> slowdowns_;
  std::deque<std::pair<std::string, Duration>> latenesses_;
};

}  // namespace kvhandoff::serving
