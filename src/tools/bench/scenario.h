// A scenario file: a topology, traffic and faults. docs/bench.md describes its keys.
#pragma once

#include <boost/json/object.hpp>
#include <filesystem>
#include <functional>
#include <limits>
#include <optional>

#include "tools/bench/fault_plan.h"
#include "tools/bench/trace.h"
#include "tools/cluster/settings.h"

namespace kvhandoff::bench {

struct Scenario {
  cluster::Settings settings;
  Trace trace;
  FaultPlan faults;
  double warmup_ms = 0;
  /// The planned end of the arrivals, which is not before the last request.
  double traffic_end_ms = 0;
  /// A follow-up that is due after this time is not sent, which bounds a run that falls behind.
  double cutoff_ms = std::numeric_limits<double>::infinity();
  bool sends_session_ids = false;
};

/// What the command line and the machine add to a scenario file.
struct ScenarioInputs {
  /// The scenario file's directory, to which its paths are relative.
  std::filesystem::path directory;
  /// Replaces the generated traffic.
  std::optional<Trace> trace;
  /// If set, it returns the file's settings with those of the command line applied.
  std::function<cluster::Settings(cluster::Settings)> override_settings;
  /// Replaces the seed of the traffic.
  std::optional<std::uint64_t> seed;
  /// Multiplies every rate of the traffic.
  double rate_scale = 1;
  /// Sizes the default rate.
  std::size_t cpu_count = 1;
};

/// Throws std::invalid_argument that names the key.
[[nodiscard]] Scenario build_scenario(const boost::json::value& document, ScenarioInputs inputs);

}  // namespace kvhandoff::bench
