#include "kvhandoff/policy/rescue_policy.h"

namespace kvhandoff::policy {
namespace {

/// A handoff is compared with at least this many outcomes, even if they precede its start.
constexpr std::size_t kMinPeerCount = 3;

}  // namespace

void RescuePolicy::record_delivery(Duration lost_time) {
  spent_ = std::max(spent_ - kRescuesPerDelivery, 0.0);
  outcomes_[outcome_count_++ % outcomes_.size()] = {lost_time};
}

void RescuePolicy::record_late_handoff(const HandoffForecast& forecast) {
  outcomes_[outcome_count_++ % outcomes_.size()] = {forecast.lost_time, std::string(forecast.host)};
}

bool RescuePolicy::may_rescue(const HandoffForecast& forecast) const {
  const Duration excess = get_excess_time(forecast);
  if (excess <= Duration::zero() || spent_ + 1 > budget_) return false;
  std::size_t peer_count = 0;
  std::size_t slow_count = 0;
  for (std::size_t age = 1; age <= std::min(outcome_count_, outcomes_.size()); ++age) {
    const std::size_t index = outcome_count_ - age;
    if (index < forecast.start_index && peer_count >= kMinPeerCount) break;
    const Outcome& outcome = outcomes_[index % outcomes_.size()];
    if (outcome.late_host == forecast.host) continue;
    ++peer_count;
    if (outcome.lost_time >= excess / 2) ++slow_count;
  }
  return 2 * slow_count < std::max(peer_count, kMinPeerCount);
}

bool RescuePolicy::try_rescue(const HandoffForecast& forecast, Duration alternative_time) {
  if (!may_rescue(forecast) || forecast.remaining_time <= alternative_time + max_lost_time_ / 8) {
    return false;
  }
  ++spent_;
  return true;
}

}  // namespace kvhandoff::policy
