// Puts events from several machines on the load generator's clock. Wall clocks may be wrong by any
// amount, so the offsets come from pairs of events in which one caused the other.
// See journal/clock-alignment.md.
#pragma once

#include <cstddef>
#include <vector>

#include "tools/check/record.h"

namespace kvhandoff::check {

/// The load generator's clock.
inline constexpr std::size_t kReferenceClockIndex = 0;
/// The `uncertainty_ms` of a clock that causal pairs do not bound on both sides.
inline constexpr double kUnboundedUncertaintyMs = 1e9;

struct ClockAssignment {
  /// For each clock, what to add to a reading to get the run's time. It is exact for the reference
  /// clock, and comes from the wall clock for the others.
  std::vector<double> estimated_offsets_ms;
  /// The clock of each of `Record::events`.
  std::vector<std::size_t> clock_indices;
};

/// Converts every time in `record.events` from its own clock, and sets `uncertainty_ms`. Throws
/// std::runtime_error if no constant offsets put causes before their effects.
void align_clocks(const ClockAssignment& clocks, Record& record);

}  // namespace kvhandoff::check
