#include "tools/bench/staged_run.h"

#include <fmt/format.h>

#include <cstdio>
#include <tuple>

#include "tools/bench/local_run.h"
#include "tools/bench/progress.h"
#include "tools/bench/record_writer.h"
#include "tools/bench/remote_run.h"

namespace kvhandoff::bench {
namespace {

namespace fs = std::filesystem;

/// Keeps the staged files after an error if nodes have written logs, which may explain it.
std::vector<fs::path> run_cluster(const Scenario& scenario, const fs::path& directory,
                                  StagedRecord& staged_record) {
  try {
    return run_local_scenario(scenario, directory);
  } catch (const Interrupted&) {
    throw;
  } catch (const std::exception&) {
    if (const fs::path logs = directory / kClusterDirectoryName / "logs"; fs::exists(logs)) {
      staged_record.keep_files();
      print_progress(fmt::format("The nodes' logs are in {}", logs.string()));
    }
    throw;
  }
}

Report finish_record(const fs::path& path, const std::vector<fs::path>& event_files,
                     const std::optional<Baseline>& baseline) {
  const OutputDirectory directory(path);
  return write_reports(
      event_files.empty() ? check::read_record(path) : import_events(directory, event_files),
      directory, baseline);
}

Report run_baseline(Scenario scenario, StagedRecord& staged_record) {
  const fs::path path = staged_record.get_path() / kBaselineDirectoryName;
  fs::create_directory(path);
  scenario.faults.clear();
  const std::vector<fs::path> event_files = run_cluster(scenario, path, staged_record);
  try {
    release_reserved_space(path);
    return finish_record(path, event_files, std::nullopt);
  } catch (const std::runtime_error& error) {
    staged_record.keep_files();
    throw std::runtime_error(
        fmt::format("{}. This run's record is in {}", error.what(), path.string()));
  }
}

}  // namespace

RunResult run_and_report(const Scenario& scenario, const RunOptions& options) {
  const OutputDirectory directory(options.output_directory);
  StagedRecord staged_record(
      directory, {.has_cluster = options.gateways.empty(), .has_baseline = options.is_paired});
  const fs::path& path = staged_record.get_path();
  RunResult result{.record_directory = directory.get_path()};
  std::optional<Baseline> baseline = options.baseline;
  if (options.is_paired) {
    print_progress("Run 1 of 2: without faults");
    result.baseline_report = run_baseline(scenario, staged_record);
    baseline = read_baseline(path / kBaselineDirectoryName / "report.json", scenario.trace.size());
    fmt::print("{}", format_summary(*result.baseline_report));
    // The load generator's processes inherit this buffer.
    std::ignore = std::fflush(stdout);
    print_progress("\nRun 2 of 2: with faults");
  }
  std::vector<fs::path> event_files;
  if (options.gateways.empty()) {
    event_files = run_cluster(scenario, path, staged_record);
  } else {
    run_remote_scenario(scenario, options.gateways, path);
  }
  const bool is_committed = staged_record.commit([&] {
    result.report = finish_record(path, event_files, baseline);
    return result.report.is_complete &&
           (!result.baseline_report || result.baseline_report->is_complete);
  });
  if (!is_committed) {
    result.record_directory = path;
    print_progress(fmt::format(
        "This run's record is incomplete or has no successful request, so it is in {}, and the "
        "earlier record stays",
        path.string()));
  }
  return result;
}

}  // namespace kvhandoff::bench
