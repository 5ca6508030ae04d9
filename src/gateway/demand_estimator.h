#pragma once

#include <deque>
#include <optional>

#include "kvhandoff/types.h"

namespace kvhandoff::gateway {

/// Derives the number of instances that one role needs from samples of the whole fleet's usage. It
/// does no I/O and reads no clock. journal/scaling-signal.md has the alternatives.
class DemandEstimator {
 public:
  static constexpr Duration kSampleInterval = std::chrono::seconds(1);

  /// What happened since the previous sample.
  struct Sample {
    /// At least `kSampleInterval`.
    Duration duration = kSampleInterval;
    /// The instance time that the admitted requests used.
    std::chrono::duration<double> used_time{};
    double admitted_count = 0;
    double refused_count = 0;
    /// The most instances of the role on one host.
    std::size_t host_instance_count = 0;
  };

  struct Estimate {
    /// How many instances the admitted and the refused requests would keep busy.
    double demand = 0;
    /// With headroom, and with the reserve for a lost host.
    std::size_t required_count = 0;
  };

  void add_sample(const Sample& sample);
  /// Empty for the first samples.
  [[nodiscard]] const std::optional<Estimate>& get_estimate() const { return estimate_; }

 private:
  struct Entry {
    Sample sample;
    /// That of the window which ends with `sample`.
    double demand = 0;
  };

  /// The newest one first.
  std::deque<Entry> entries_;
  /// `Estimate::required_count` without the reserve.
  std::size_t serving_count_ = 1;
  std::optional<Estimate> estimate_;
};

}  // namespace kvhandoff::gateway
