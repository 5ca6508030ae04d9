// When a request leaves a handoff that is slow, but has not failed.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "kvhandoff/types.h"

namespace kvhandoff::policy {

/// The state of a running handoff.
struct HandoffForecast {
  /// How far it has fallen behind. The wait that its prefill instance stated does not count.
  Duration lost_time{};
  Duration remaining_time{};
  /// Other handoffs of its domain have just failed, so half the lost time is enough.
  bool is_suspect = false;
  std::string_view host{};
  /// `RescuePolicy::get_outcome_count` at its start.
  std::size_t start_index = 0;
};

/// One rule: a handoff that has lost `max_lost_time`, beyond twice what most handoffs have lost
/// meanwhile, is given up if the best alternative ends sooner by a margin. These rescues share a
/// budget, as retries do in Envoy, so that they cannot feed each other. The rescue from a dead or
/// stalled source needs no permission.
///
/// It does no I/O and reads no clock. One thread at a time uses it.
class RescuePolicy {
 public:
  /// What one delivered handoff adds to the budget.
  static constexpr double kRescuesPerDelivery = 0.1;
  /// The budget holds this many rescues for each instance of one host, and at least `kMinBudget`.
  static constexpr double kBudgetPerInstance = 4;
  static constexpr double kMinBudget = 64;

  explicit RescuePolicy(Duration max_lost_time) : max_lost_time_(max_lost_time) {}

  void set_instances_per_host(std::size_t count) {
    budget_ = std::max(kMinBudget, kBudgetPerInstance * static_cast<double>(count));
  }
  void record_delivery(Duration lost_time);
  /// Call it once for each handoff that becomes `is_late`. If all hosts are slow, their rescues
  /// would leave no delivery to show it.
  void record_late_handoff(const HandoffForecast& forecast);
  /// The number of calls of these two.
  [[nodiscard]] std::size_t get_outcome_count() const { return outcome_count_; }

  [[nodiscard]] bool is_late(const HandoffForecast& forecast) const {
    return get_excess_time(forecast) > Duration::zero();
  }
  /// Whether `try_rescue` can succeed. It saves the search for an alternative.
  [[nodiscard]] bool may_rescue(const HandoffForecast& forecast) const;
  /// `alternative_time` is the time until local prefill or a second attempt would end.
  [[nodiscard]] bool try_rescue(const HandoffForecast& forecast, Duration alternative_time);

 private:
  struct Outcome {
    Duration lost_time{};
    /// Empty for a delivery.
    std::optional<std::string> late_host{};
  };

  [[nodiscard]] Duration get_excess_time(const HandoffForecast& forecast) const {
    return forecast.lost_time - max_lost_time_ / (forecast.is_suspect ? 2 : 1);
  }

  Duration max_lost_time_;
  double budget_ = kMinBudget;
  double spent_ = 0;
  /// A ring buffer.
  std::array<Outcome, 32> outcomes_{};
  std::size_t outcome_count_ = 0;
};

}  // namespace kvhandoff::policy
