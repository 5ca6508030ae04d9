#pragma once

#include <atomic>
#include <cstdint>
#include <span>

#include "kvhandoff/types.h"
#include "serving/role.h"

namespace kvhandoff::cluster {

/// The health and readiness of each rank of a pod, in memory that forked processes share. One probe
/// can then cover the whole pod.
class PodStatusTable {
 public:
  /// How often each rank calls `publish_status`.
  static constexpr Duration kPublishInterval = std::chrono::milliseconds(100);

  /// Throws std::system_error if the memory cannot be mapped.
  explicit PodStatusTable(std::uint32_t rank_count);
  PodStatusTable(const PodStatusTable&) = delete;
  PodStatusTable& operator=(const PodStatusTable&) = delete;
  ~PodStatusTable();

  void publish_status(TimePoint now, std::uint32_t rank, const serving::Role& role);
  /// A rank that has drained is healthy from then on, although it publishes nothing.
  void record_exit(std::uint32_t rank);

  /// These two consider every rank but rank 0, which answers the probes. A rank that has not
  /// started yet is healthy.
  [[nodiscard]] bool are_siblings_healthy(TimePoint now) const;
  [[nodiscard]] bool are_siblings_ready(TimePoint now) const;

 private:
  struct Entry {
    std::atomic<TimePoint> healthy_until{TimePoint::max()};
    std::atomic<TimePoint> ready_until{TimePoint::min()};
  };
  static_assert(std::atomic<TimePoint>::is_always_lock_free, "processes share the entries");

  std::span<Entry> entries_;
};

}  // namespace kvhandoff::cluster
