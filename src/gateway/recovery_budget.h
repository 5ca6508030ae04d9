#pragma once

#include "kvhandoff/types.h"

namespace kvhandoff::gateway {

/// A token bucket for speculative work: a second attempt beside a live one, and a history copy.
/// Work that proves useful returns its token, and never more. So wasted work is bounded by the
/// capacity, a share of the successes and a small constant rate, and cannot cause more of itself.
///
/// It does no I/O and reads no clock. See journal/recovery-budget.md.
class RecoveryBudget {
 public:
  static constexpr double kMinCapacity = 32;
  static constexpr double kTokensPerSuccess = 0.1;
  static constexpr double kTokensPerSecond = 0.25;
  /// A pause of this length rarely ends by itself. Its request may overdraw the budget by one
  /// capacity, and an overdraft is repaid faster.
  static constexpr Duration kLongPause = std::chrono::seconds(1);
  static constexpr double kOverdraftTokensPerSecond = 2;

  /// The capacity covers the requests of one busy instance, or of a tenth of the instances.
  void set_load(std::size_t request_count, std::size_t instance_count);
  void advance_time(Duration interval);
  /// Call it at each first token.
  void record_success() { add_tokens(kTokensPerSuccess); }

  /// For a request on which no instance has worked for `pause`.
  [[nodiscard]] bool has_token(Duration pause = {}) const {
    return spent_ + 1 <= (pause >= kLongPause ? 2 : 1) * capacity_;
  }
  /// For work that no accepted request waits for. It leaves half of the capacity to failovers.
  [[nodiscard]] bool has_spare_token() const { return spent_ + 1 <= capacity_ / 2; }
  void take_token() { ++spent_; }
  void return_token() { add_tokens(1); }

 private:
  void add_tokens(double count);

  double capacity_ = kMinCapacity;
  double spent_ = 0;
};

}  // namespace kvhandoff::gateway
