// The `faults` and `random_faults` of a scenario, expanded into one schedule.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "tools/bench/json_fields.h"
#include "tools/bench/load_plan.h"
#include "tools/cluster/fault.h"

namespace kvhandoff::bench {

struct PlannedFault {
  double at_ms = 0;
  cluster::Fault fault;
};

/// Sorted by `at_ms`. Faults with equal times keep the scenario's order.
using FaultPlan = std::vector<PlannedFault>;

/// A fault that was injected. docs/run-record.md defines the times.
struct AppliedFault {
  cluster::Fault fault;
  double start_ms = 0;
  double applied_ms = 0;
  std::string error;
};

/// Reads `faults`. Throws std::invalid_argument that names the entry.
[[nodiscard]] FaultPlan read_faults(JsonFields& scenario, const cluster::Settings& settings);

/// Draws faults that do not overlap, from `options`, the value of `random_faults`. The last one is
/// over by `default_end_ms` unless `options` has `end_ms`.
[[nodiscard]] FaultPlan draw_random_faults(JsonFields& options, const cluster::Settings& settings,
                                           double default_end_ms);

/// When `faults[index]` was over: by its own duration, or by a later `heal` or `restart` of its
/// target. Empty if it lasted to the end. `faults` is sorted by time.
[[nodiscard]] std::optional<double> find_fault_end_ms(std::span<const AppliedFault> faults,
                                                      std::size_t index,
                                                      const cluster::Settings& settings);

[[nodiscard]] std::vector<GatewayOutage> list_gateway_outages(const FaultPlan& plan,
                                                              const cluster::Settings& settings);

}  // namespace kvhandoff::bench
