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
/// The limit settles where one handoff in five is later than this.
constexpr Duration kTargetLateness = milliseconds(50);
constexpr double kLimitIncrement = 0.125;
constexpr double kLimitDecrement = 0.5;
constexpr double kSlowStartIncrement = 2;
/// Handoffs that stop being overdue this soon had ended already, while this gateway was paused.
constexpr Duration kMinOverloadTime = milliseconds(100);
/// Handoffs that are late even with so few open are not delayed by load, so the limit ends.
constexpr double kMinLimit = 4;
/// The limit also ends when it has refused nothing for this long.
constexpr Duration kLimitIdleTimeout = milliseconds(1000);

}  // namespace

bool HandoffLimit::try_enter(TimePoint now) {
  const bool is_overdue = has_many_overdue_handoffs(now);
  if (limit_ &&
      (limit_->handoff_count < kMinLimit || now - limit_->last_refusal_time >= kLimitIdleTimeout ||
       (!is_overdue && now - limit_->start_time < kMinOverloadTime))) {
    limit_.reset();
  }
  const auto open_count = static_cast<double>(handoffs_.size());
  if (is_overdue && !limit_) limit_ = Limit{.handoff_count = open_count / 4, .start_time = now};
  if (!is_overdue && (!limit_ || open_count < limit_->handoff_count)) return true;
  limit_->last_refusal_time = now;
  return false;
}

HandoffLimit::Handle HandoffLimit::add_handoff(TimePoint now, Duration expected_time) {
  return handoffs_.emplace(now + 2 * expected_time, now);
}

void HandoffLimit::record_completion(TimePoint now, Handle handle) {
  const auto [expected_end, start_time] = *handle;
  if (!limit_ || start_time < limit_->start_time) return;
  if (now - expected_end > kTargetLateness) {
    limit_->has_seen_late_handoff = true;
    limit_->handoff_count -= kLimitDecrement;
  } else {
    limit_->handoff_count += limit_->has_seen_late_handoff ? kLimitIncrement : kSlowStartIncrement;
  }
}

bool HandoffLimit::has_many_overdue_handoffs(TimePoint now) const {
  const std::size_t count = std::clamp(handoffs_.size() / 4, kMinOverdueCount, kMaxOverdueCount);
  return handoffs_.size() >= count &&
         std::next(handoffs_.begin(), static_cast<int>(count) - 1)->first + kOverdueLateness <= now;
}

}  // namespace kvhandoff::serving
