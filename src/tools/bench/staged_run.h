// Runs a scenario, and replaces the record in an output directory together with its baseline, its
// nodes' logs and its reports.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "tools/bench/report.h"
#include "tools/bench/scenario.h"

namespace kvhandoff::bench {

struct RunOptions {
  std::filesystem::path output_directory;
  /// Empty to start a cluster.
  std::vector<Address> gateways{};
  std::optional<Baseline> baseline{};
  /// Runs the scenario without its faults first, as the baseline.
  bool is_paired = false;
};

struct RunResult {
  Report report;
  /// Only with `is_paired`.
  std::optional<Report> baseline_report;
  /// The output directory, or a subdirectory if an incomplete record did not replace the earlier.
  std::filesystem::path record_directory;
};

/// Call it while the process has one thread. Throws `Interrupted` on SIGINT.
[[nodiscard]] RunResult run_and_report(const Scenario& scenario, const RunOptions& options);

}  // namespace kvhandoff::bench
