#include "gateway/select_action.h"

#include <algorithm>
#include <array>

#include "agent/timeouts.h"

namespace kvhandoff::gateway {
namespace {

using enum Alternative;

/// The worst alternative that justifies another attempt. Nothing means that none does.
struct HealthPolicy {
  std::string_view name;
  /// For an attempt beside this one.
  std::optional<Alternative> to_hedge{};
  /// For an attempt in place of this one.
  std::optional<Alternative> to_replace{};
};

/// By `AttemptHealth`. The `RecoveryBudget` bounds the attempts of all rows together.
constexpr std::array<HealthPolicy, 8> kPolicies{{{"working"},
                                                 {"slow", kBusy},
                                                 {"backlogged", kBusy, kBusy},
                                                 {"retiring", kFast, kFast},
                                                 {"draining", kBusy, kBusy},
                                                 {"queued", kBusy, kReady},
                                                 {"silent", kBusy, kBusy},
                                                 {"stalled", kBusy, kBusy}}};

const HealthPolicy& get_policy(AttemptHealth health) {
  return kPolicies.at(static_cast<std::size_t>(health));
}

/// Which of two attempts in their engines will have the earlier first token is only an estimate. So
/// a request that its deadline can still fail keeps both until then.
bool is_ahead(const AttemptStatus& attempt, const AttemptStatus& other, bool has_begun) {
  return std::pair(attempt.state, attempt.min_run_time) >
             std::pair(other.state, other.max_run_time) &&
         (has_begun || attempt.state == AttemptState::kGenerating ||
          other.state == AttemptState::kDispatched);
}

std::optional<std::size_t> find_loser(const RequestStatus& status) {
  if (status.attempts.size() == kMaxLiveAttemptCount &&
      status.attempts[0].health == AttemptHealth::kRetiring &&
      status.attempts[1].output_delay > kMaxHandoverTime) {
    return 1;
  }
  for (std::size_t index = 0; index < status.attempts.size(); ++index) {
    const AttemptStatus& attempt = status.attempts[index];
    const AttemptStatus& other = status.attempts[status.attempts.size() - 1 - index];
    if (other.health == AttemptHealth::kWorking && is_ahead(other, attempt, status.has_begun))
      return index;
    // It would only take the room of a request that can be in time.
    if (attempt.state == AttemptState::kQueued && status.is_start_too_late) return index;
  }
  return std::nullopt;
}

/// The less advanced of two attempts, which is the newer one in a tie.
std::optional<std::size_t> find_replaced_attempt(const RequestStatus& status) {
  if (status.attempts.size() < kMaxLiveAttemptCount) return std::nullopt;
  const auto get_progress = [&](std::size_t index) {
    return std::pair(status.attempts[index].state, status.attempts[index].min_run_time);
  };
  return static_cast<std::size_t>(get_progress(1) <= get_progress(0));
}

/// A response that has begun is late rather than cut, unless no instance works on it.
bool is_late_and_idle(const RequestStatus& status) {
  return status.is_deadline_due && status.idle_time >= timeouts::kLateResponseTimeout &&
         std::ranges::all_of(status.attempts, [](const AttemptStatus& attempt) {
           return attempt.health >= AttemptHealth::kQueued;
         });
}

}  // namespace

std::string_view to_string(AttemptHealth health) {
  return get_policy(health).name;
}

std::optional<Alternative> find_required_alternative(const RequestStatus& status) {
  if (status.is_exhausted || status.is_start_too_late) return std::nullopt;
  const std::optional<std::size_t> replaced_index = find_replaced_attempt(status);
  Alternative required = kLastResort;
  for (std::size_t index = 0; index < status.attempts.size(); ++index) {
    const HealthPolicy& policy = get_policy(status.attempts[index].health);
    const std::optional<Alternative> alternative =
        index == replaced_index ? policy.to_replace : policy.to_hedge;
    if (!alternative) return std::nullopt;
    required = std::max(required, *alternative);
  }
  return required;
}

Action select_action(const RequestStatus& status) {
  using enum Action::Kind;
  if (const std::optional<std::size_t> index = find_loser(status)) return {kCancel, index};
  if (status.has_begun ? status.idle_time >= timeouts::kLastResortTimeout
                       : status.is_deadline_due) {
    return {kTimeOut};
  }
  const std::optional<Alternative> required = find_required_alternative(status);
  if (required && status.alternative >= required) return {kStart, find_replaced_attempt(status)};
  if (is_late_and_idle(status)) return {kTimeOut};
  if (!status.attempts.empty()) return {kWait};
  if (status.is_exhausted) return {kFail};
  return {status.can_wait ? kWait : kRefuse};
}

}  // namespace kvhandoff::gateway
