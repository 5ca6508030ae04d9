// How much of the traffic a pod got during and after its fault.
#pragma once

#include <span>

#include "tools/bench/episodes.h"
#include "tools/bench/request_history.h"

namespace kvhandoff::bench {

/// The requests that were assigned from 2 s after an episode's start until its end.
struct RequestShare {
  double assigned_count = 0;
  /// What the pod would get if all pods got the same number.
  double fair_count = 0;
};

/// The first pod of each request, in order of time.
class AssignmentLog {
 public:
  AssignmentLog(std::span<const RequestHistory> histories, std::size_t pod_count);

  [[nodiscard]] RequestShare count_share(const Episode& episode) const;
  /// From the episode's end until its pod has had 75% of its fair share, over as many later
  /// requests as would give it 20. Empty if that never happens.
  [[nodiscard]] std::optional<double> find_recovery_ms(const Episode& episode) const;

 private:
  struct Assignment {
    double time_ms;
    std::string_view pod;
  };

  [[nodiscard]] std::span<const Assignment> get_assignments(double begin_ms, double end_ms) const;

  std::vector<Assignment> assignments_;
  std::size_t pod_count_;
};

}  // namespace kvhandoff::bench
