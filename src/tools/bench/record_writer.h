// Writes the files of docs/run-record.md.
#pragma once

#include <filesystem>
#include <span>

#include "tools/bench/fault_plan.h"
#include "tools/bench/load_plan.h"
#include "tools/bench/output_directory.h"
#include "tools/bench/response.h"
#include "tools/bench/run_clock.h"
#include "tools/bench/scenario.h"
#include "tools/check/record.h"

namespace kvhandoff::bench {

struct RunTimes {
  RunClock clock;
  double ready_ms = 0;
  double end_ms = 0;
  /// The CPU time that the hypervisor withheld during the traffic.
  double steal_seconds = 0;
};

/// Reserves disk space for the files of the three functions below. Each must then be written.
void reserve_record_space(const std::filesystem::path& directory, const Scenario& scenario);
/// The same for samples.jsonl and final_state.json.
void reserve_sample_space(const std::filesystem::path& directory, const Scenario& scenario,
                          std::size_t node_count);

void write_run_info(const std::filesystem::path& directory, const Scenario& scenario,
                    const RunTimes& times, std::span<const Response> responses);

/// Checks each response against the reference model, and writes requests.jsonl.
void write_requests(const LoadPlan& plan, const model::ModelOptions& model,
                    std::span<const Response> responses);

/// `faults` is sorted by time.
void write_faults(const std::filesystem::path& directory, std::span<const AppliedFault> faults,
                  const cluster::Settings& settings);

/// Writes events.jsonl with `check::merge_event_files`, and returns the whole record.
[[nodiscard]] check::Record import_events(const OutputDirectory& directory,
                                          const std::vector<std::filesystem::path>& event_files);

}  // namespace kvhandoff::bench
