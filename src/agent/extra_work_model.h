#pragma once

#include <map>

#include "kvhandoff/agent/agent.h"

namespace kvhandoff::agent {

/// Learns what each kind of `ExtraWork` costs, from the first steps that have it. Later steps teach
/// it nothing, so it cannot absorb a slowdown of the device. It does no I/O and reads no clock.
///
/// It keeps times, and converts them at each use. So it stays right while the device's unit time is
/// corrected, as after a calibration with only such steps.
class ExtraWorkModel {
 public:
  /// Whether the cost of each kind is final.
  [[nodiscard]] bool is_known(std::span<const ExtraWork> parts) const;
  /// In the units of `policy::WorkModel`. A kind without a sample costs nothing.
  [[nodiscard]] double estimate_work(std::span<const ExtraWork> parts,
                                     policy::UnitTime unit_time) const;
  /// A step of `model_work` and `parts` took `time`.
  void add_sample(std::span<const ExtraWork> parts, double model_work, Duration time,
                  policy::UnitTime unit_time);

 private:
  /// A unit of the kind takes `time`, minus the time of `other_work`.
  struct Sample {
    policy::UnitTime time{};
    double other_work = 0;
  };

  std::map<std::string, std::vector<Sample>> samples_by_kind_;
};

}  // namespace kvhandoff::agent
