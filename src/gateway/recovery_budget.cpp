#include "gateway/recovery_budget.h"

#include <algorithm>

namespace kvhandoff::gateway {
namespace {

/// The requests of a busy instance, relative to the mean.
constexpr double kBusyInstanceFactor = 1.5;
constexpr double kMinRequestShare = 0.1;

}  // namespace

void RecoveryBudget::set_load(std::size_t request_count, std::size_t instance_count) {
  const double share = std::max(
      kBusyInstanceFactor / std::max(static_cast<double>(instance_count), 1.0), kMinRequestShare);
  capacity_ = std::max(share * static_cast<double>(request_count), kMinCapacity);
  // Requests that have ended leave no debt beyond the overdraft.
  spent_ = std::min(spent_, 2 * capacity_);
}

void RecoveryBudget::advance_time(Duration interval) {
  const double rate = spent_ > capacity_ ? kOverdraftTokensPerSecond : kTokensPerSecond;
  add_tokens(rate * std::chrono::duration<double>(interval).count());
}

void RecoveryBudget::add_tokens(double count) {
  spent_ = std::max(spent_ - count, 0.0);
}

}  // namespace kvhandoff::gateway
