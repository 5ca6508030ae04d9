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
/// Signs of contention that are at most this far apart belong to one overload.
constexpr Duration kMaxContentionGap = milliseconds(200);
/// The limit settles where one handoff in five is later than its target.
constexpr Duration kMinTargetLateness = milliseconds(20);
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
/// rises above their lateness. It outlasts the backlog that other gateways admitted at the onset.
constexpr Duration kLowLimitTimeout = milliseconds(1000);
constexpr Duration kTargetHalfLife = milliseconds(2000);
/// The limit ends when, for this long, it has refused nothing or admitted only local prefills,
/// which give no feedback.
constexpr Duration kLimitIdleTimeout = milliseconds(1000);

}  // namespace

bool HandoffLimit::try_enter(TimePoint now, std::size_t waiting_count) {
  const bool is_overdue = has_many_overdue_handoffs(now);
  const bool is_overloaded = is_overdue || has_sustained_contention(now);
  if (limit_ && (now - limit_->last_refusal_time >= kLimitIdleTimeout ||
                 now - limit_->local_only_start.value_or(now) >= kLimitIdleTimeout ||
                 (!is_overloaded && now - limit_->start_time < kMinOverloadTime))) {
    limit_.reset();
  }
  if (!limit_ && !is_overloaded) return true;
  const auto request_count = static_cast<double>(waiting_count);
  if (!limit_) {
    limit_ = Limit{.request_count = std::max(request_count / 4, kMinLimit),
                   .target_lateness = kMinTargetLateness,
                   .start_time = now,
                   .last_high_time = now};
  }
  if (is_overdue || request_count >= limit_->request_count) {
    limit_->last_refusal_time = now;
    return false;
  }
  if (!limit_->local_only_start) limit_->local_only_start = now;
  return true;
}

HandoffLimit::Handle HandoffLimit::add_handoff(TimePoint now, Duration queue_wait,
                                               Duration prefill_time) {
  if (limit_) limit_->local_only_start.reset();
  return handoffs_.emplace(now + queue_wait + 2 * prefill_time, now);
}

void HandoffLimit::record_completion(TimePoint now, Handle handle) {
  const auto [expected_end, start_time] = *handle;
  if (!limit_ || start_time < limit_->start_time) return;
  Limit& limit = *limit_;
  adapt_target(now, now - expected_end, limit);
  if (now - expected_end > limit.target_lateness) {
    limit.is_slow_start = false;
    limit.request_count = std::max(limit.request_count - kLimitDecrement, kMinLimit);
  } else if (limit.is_slow_start) {
    limit.request_count += kSlowStartIncrement;
  } else {
    limit.request_count += kLimitIncrement + kFairIncrement / limit.request_count;
  }
}

void HandoffLimit::adapt_target(TimePoint now, Duration lateness, Limit& limit) {
  if (limit.request_count > kLowLimit) limit.last_high_time = now;
  if (lateness > limit.target_lateness && now - limit.last_high_time >= kLowLimitTimeout) {
    limit.target_lateness = std::min(2 * lateness, kOverdueLateness);
    limit.is_slow_start = true;
    limit.last_high_time = limit.target_time = now;
  } else if (!limit.is_slow_start && now - limit.target_time >= kTargetHalfLife) {
    limit.target_lateness = std::max(limit.target_lateness / 2, kMinTargetLateness);
    limit.target_time = now;
  }
}

void HandoffLimit::record_contention(TimePoint now) {
  if (now - last_contention_time_ > kMaxContentionGap) contention_start_ = now;
  last_contention_time_ = now;
}

bool HandoffLimit::has_sustained_contention(TimePoint now) const {
  return now - last_contention_time_ <= kMaxContentionGap &&
         last_contention_time_ - contention_start_ >= kOverdueLateness;
}

bool HandoffLimit::has_many_overdue_handoffs(TimePoint now) const {
  const std::size_t count = std::clamp(handoffs_.size() / 4, kMinOverdueCount, kMaxOverdueCount);
  return handoffs_.size() >= count &&
         std::next(handoffs_.begin(), static_cast<int>(count) - 1)->first + kOverdueLateness <= now;
}

}  // namespace kvhandoff::serving
