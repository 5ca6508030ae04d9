#pragma once

#include <array>
#include <string>
#include <unordered_map>

#include "kvhandoff/types.h"

namespace kvhandoff::gateway {

/// The delay that a gateway has recently had with over a third of the hosts, and so is no evidence
/// against one of them. Only delays that have ended count, so lost hosts cannot raise it.
///
/// It does no I/O and reads no clock. See journal/congested-gateways.md.
class CommonDelay {
 public:
  struct Options {
    /// The timeouts already allow for this much.
    Duration normal_delay;
    Duration max_allowance;
    /// A sample counts for between one and two of these.
    Duration window;
  };

  explicit CommonDelay(const Options& options) : options_(options) {}

  void record_delay(const std::string& host, Duration delay);
  /// Updates the allowance.
  void advance_time(Duration interval);
  /// Twice the common delay's excess over `Options::normal_delay`.
  [[nodiscard]] Duration get_allowance() const { return allowance_; }

 private:
  static constexpr Duration kNoSample = Duration::min();

  const Options options_;
  /// For each host, the longest delay of the current window and that of the previous one.
  std::unordered_map<std::string, std::array<Duration, 2>> max_delays_;
  Duration window_age_{};
  /// Whether the allowance may have changed.
  bool has_changed_ = false;
  Duration allowance_{};
};

}  // namespace kvhandoff::gateway
