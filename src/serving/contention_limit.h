// Admission for a cluster whose fake devices share fewer CPUs than there are devices. Each device
// then slows down as others become busy, which no measurement at admission time can foresee. So the
// gateway limits how many are busy. See journal/independent-check.md. No I/O and no clock.
#pragma once

#include <cstddef>
#include <optional>
#include <set>

#include "kvhandoff/types.h"

namespace kvhandoff::serving {

/// The nodes that run on one machine.
struct SharedMachine {
  std::size_t cpu_count = 1;
  std::size_t rank_count = 0;
  std::size_t worker_count = 0;
  std::size_t gateway_count = 1;
};

/// The devices that one request keeps busy until its first token.
struct DeviceClaim {
  /// 0 for local prefill, which takes one decode worker.
  std::size_t rank_count = 0;
  /// Summed over those devices.
  Duration cpu_time{};
  TimePoint first_token_deadline;
  /// It meets its deadline while devices take at most this multiple of their nominal time.
  double max_slowdown = 1;
};

class ContentionLimit {
 public:
  /// Without `machine`, every device has its own CPU and every claim is allowed.
  explicit ContentionLimit(std::optional<SharedMachine> machine) : machine_(machine) {}

  /// The claim of a request that would wait behind the open claims.
  [[nodiscard]] DeviceClaim create_claim(TimePoint now, std::size_t rank_count,
                                         Duration prefill_time, std::size_t state_bytes,
                                         TimePoint first_token_deadline) const;
  /// Whether, with `claim` added, the CPUs finish all claims before the earliest deadline, or the
  /// slowdown is within the limit of every claim.
  [[nodiscard]] bool can_add_claim(TimePoint now, const DeviceClaim& claim) const;
  void add_claim(const DeviceClaim& claim);
  /// `claim` equals one that was added.
  void remove_claim(const DeviceClaim& claim);

 private:
  struct Usage {
    std::size_t device_count = 0;
    Duration cpu_time{};
  };

  std::optional<SharedMachine> machine_;
  Usage rank_usage_;
  Usage worker_usage_;
  std::multiset<double> max_slowdowns_;
  std::multiset<TimePoint> deadlines_;
};

}  // namespace kvhandoff::serving
