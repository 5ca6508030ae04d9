#include "tools/bench/request_share.h"

#include <algorithm>

namespace kvhandoff::bench {
namespace {

constexpr double kOnsetMs = 2000;
constexpr std::size_t kWindowFairCount = 20;
constexpr std::size_t kRecoveredCount = 15;

}  // namespace

AssignmentLog::AssignmentLog(std::span<const RequestHistory> histories, std::size_t pod_count)
    : pod_count_(std::max<std::size_t>(pod_count, 1)) {
  for (const RequestHistory& history : histories) {
    const auto handoff = std::ranges::find(history.handoffs, false, &Handoff::was_refused);
    if (handoff != history.handoffs.end() && handoff->assigned_ms != kNeverMs) {
      assignments_.push_back({handoff->assigned_ms, handoff->pod});
    }
  }
  std::ranges::sort(assignments_, {}, &Assignment::time_ms);
}

std::span<const AssignmentLog::Assignment> AssignmentLog::get_assignments(double begin_ms,
                                                                          double end_ms) const {
  const auto find_position = [this](double time_ms) {
    return std::ranges::lower_bound(assignments_, time_ms, {}, &Assignment::time_ms);
  };
  return {find_position(begin_ms), find_position(std::max(begin_ms, end_ms))};
}

RequestShare AssignmentLog::count_share(const Episode& episode) const {
  const auto assignments = get_assignments(episode.start_ms + kOnsetMs, episode.end_ms);
  return {static_cast<double>(std::ranges::count(assignments, episode.pod, &Assignment::pod)),
          static_cast<double>(assignments.size()) / static_cast<double>(pod_count_)};
}

std::optional<double> AssignmentLog::find_recovery_ms(const Episode& episode) const {
  const auto assignments = get_assignments(episode.end_ms, kNeverMs);
  const std::size_t window_size = kWindowFairCount * pod_count_;
  std::size_t assigned_count = 0;
  for (std::size_t index = 0; index < assignments.size(); ++index) {
    if (assignments[index].pod == episode.pod) ++assigned_count;
    if (index >= window_size && assignments[index - window_size].pod == episode.pod) {
      --assigned_count;
    }
    if (assigned_count == kRecoveredCount) return assignments[index].time_ms - episode.end_ms;
  }
  return std::nullopt;
}

}  // namespace kvhandoff::bench
