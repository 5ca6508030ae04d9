#pragma once

#include <algorithm>

#include "kvhandoff/types.h"

namespace kvhandoff::gateway {

/// A token bucket for the further dispatches of requests that a decode instance has refused. An
/// instance parses a body before it refuses it, so unbounded redirects would multiply the work of a
/// fleet that refuses most requests. See journal/bugs/refusals-keep-workers-starved.md.
class RedirectBudget {
 public:
  static constexpr double kCapacity = 32;
  static constexpr double kTokensPerSecond = 2;

  /// Call it at each first token. Slow instances are asked first, so a fleet with room would run
  /// out of tokens unless their refusals of a served request were free.
  void record_success(std::size_t slow_refusal_count) {
    add_tokens(1 + static_cast<double>(slow_refusal_count));
  }
  void advance_time(Duration interval) {
    add_tokens(kTokensPerSecond * std::chrono::duration<double>(interval).count());
  }
  [[nodiscard]] bool has_token() const { return token_count_ >= 1; }
  void take_token() { --token_count_; }

 private:
  void add_tokens(double count) { token_count_ = std::min(token_count_ + count, kCapacity); }

  double token_count_ = kCapacity;
};

}  // namespace kvhandoff::gateway
