#include "serving/handoff_limit.h"

#include <algorithm>
#include <iterator>

namespace kvhandoff::serving {
namespace {

using std::chrono::milliseconds;

/// Longer than a silent pod goes unnoticed, so that a pod failure causes no refusal.
constexpr Duration kOverdueLateness = milliseconds(600);
/// A few overdue handoffs point at one rank rather than at the fleet.
constexpr std::size_t kMinOverdueCount = 32;
constexpr std::size_t kMaxOverdueCount = 128;
/// The limit settles where one handoff in five is later than its target.
constexpr Duration kInitialTargetLateness = milliseconds(20);
constexpr double kLimitIncrement = 0.125;
/// Added in each round trip, whatever the limit, so that the gateways converge to equal limits.
constexpr double kFairIncrement = 2;
constexpr double kLimitDecrement = 0.5;
constexpr double kSlowStartIncrement = 2;
/// Handoffs that stop being overdue this soon had ended already, while this gateway was paused.
constexpr Duration kMinOverloadTime = milliseconds(100);
constexpr double kMinLimit = 4;
constexpr double kLowLimit = 6;
/// Handoffs that stay late for this long below `kLowLimit` are not delayed by load, so the target
/// doubles. It outlasts the backlog that other gateways admitted at the onset.
constexpr Duration kLowLimitTimeout = milliseconds(1000);
/// The limit ends when it has refused nothing for this long.
constexpr Duration kLimitIdleTimeout = milliseconds(1000);

}  // namespace

bool HandoffLimit::try_enter(TimePoint now, std::size_t waiting_count) {
  const bool is_overdue = has_many_overdue_handoffs(now);
  if (limit_ && (now - limit_->last_refusal_time >= kLimitIdleTimeout ||
                 (!is_overdue && now - limit_->start_time < kMinOverloadTime))) {
    limit_.reset();
  }
  const auto request_count = static_cast<double>(waiting_count);
  if (is_overdue && !limit_) {
    limit_ = Limit{.request_count = request_count / 4,
                   .target_lateness = kInitialTargetLateness,
                   .start_time = now,
                   .last_high_time = now};
  }
  if (!is_overdue && (!limit_ || request_count < limit_->request_count)) return true;
  limit_->last_refusal_time = now;
  return false;
}

HandoffLimit::Handle HandoffLimit::add_handoff(TimePoint now, Duration queue_wait,
                                               Duration prefill_time) {
  return handoffs_.emplace(now + queue_wait + 2 * prefill_time, now);
}

void HandoffLimit::record_end(TimePoint now, Handle handle) {
  const auto [expected_end, start_time] = *handle;
  if (!limit_ || start_time < limit_->start_time) return;
  Limit& limit = *limit_;
  if (limit.request_count > kLowLimit) limit.last_high_time = now;
  if (now - expected_end <= limit.target_lateness) {
    limit.request_count += limit.is_slow_start
                               ? kSlowStartIncrement
                               : kLimitIncrement + kFairIncrement / limit.request_count;
    return;
  }
  limit.is_slow_start = false;
  limit.request_count = std::max(limit.request_count - kLimitDecrement, kMinLimit);
  if (now - limit.last_high_time >= kLowLimitTimeout) {
    limit.target_lateness *= 2;
    limit.last_high_time = now;
  }
}

bool HandoffLimit::has_many_overdue_handoffs(TimePoint now) const {
  const std::size_t count = std::clamp(handoffs_.size() / 4, kMinOverdueCount, kMaxOverdueCount);
  return handoffs_.size() >= count &&
         std::next(handoffs_.begin(), static_cast<int>(count) - 1)->first + kOverdueLateness <= now;
}

}  // namespace kvhandoff::serving
