#include "tools/cli/bench_command.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <filesystem>
#include <memory>
#include <tuple>

#include "os/limits.h"
#include "tools/bench/demo.h"
#include "tools/bench/files.h"
#include "tools/bench/progress.h"
#include "tools/bench/record_writer.h"
#include "tools/bench/remote_run.h"
#include "tools/bench/staged_run.h"
#include "tools/cli/settings_flags.h"

namespace kvhandoff::cli {
namespace {

namespace fs = std::filesystem;

/// As a shell reports a process that a signal ended.
constexpr int kSignalExitCodeBase = 128;

struct BenchOptions {
  fs::path scenario_file;
  fs::path trace_file;
  fs::path output_directory;
  fs::path baseline_file;
  bench::TraceOptions trace;
  bench::ScenarioInputs inputs;
  SettingsFlags settings;
  std::vector<std::string> gateway_urls;
  bool omit_faults = false;
  bool is_paired = false;
  bool sends_session_ids = false;
};

struct ReportOptions {
  fs::path directory;
  std::vector<fs::path> event_paths;
  fs::path fault_file;
  fs::path baseline_file;
};

void run_interruptibly(const Task& command) {
  try {
    command();
  } catch (const bench::Interrupted& interruption) {
    bench::print_progress("Interrupted: the run has stopped, and no report was written");
    throw CLI::RuntimeError(kSignalExitCodeBase + interruption.signal_number);
  }
}

bench::Scenario load_scenario(const BenchOptions& options) {
  bench::ScenarioInputs inputs = options.inputs;
  inputs.directory = options.scenario_file.parent_path();
  inputs.cpu_count = os::get_cpu_count();
  inputs.override_settings = [&](cluster::Settings settings) {
    return options.settings.get_settings(std::move(settings));
  };
  if (!options.trace_file.empty()) {
    inputs.trace = bench::parse_file(options.trace_file, [&](std::string_view text) {
      return bench::parse_trace(text, options.trace);
    });
  }
  const auto build_scenario = [&](std::string_view text) {
    return bench::build_scenario(bench::parse_json(text), std::move(inputs));
  };
  bench::Scenario scenario = options.scenario_file.empty()
                                 ? build_scenario("{}")
                                 : bench::parse_file(options.scenario_file, build_scenario);
  if (options.omit_faults) scenario.faults.clear();
  scenario.sends_session_ids = options.sends_session_ids;
  return scenario;
}

std::optional<bench::Baseline> load_baseline(const fs::path& file, std::uint64_t request_count,
                                             const fs::path& output_directory) {
  if (file.empty()) return std::nullopt;
  if (std::error_code ignored; fs::equivalent(file, output_directory / "report.json", ignored)) {
    throw std::invalid_argument(
        fmt::format("--baseline-report {} is in the output directory, and would be overwritten",
                    file.string()));
  }
  return bench::read_baseline(file, request_count);
}

void print_summary(const bench::Report& report, const fs::path& directory) {
  fmt::print("{}Report: {}\n", bench::format_summary(report), (directory / "report.html").string());
}

void run_bench(const BenchOptions& options) {
  // A reader of the progress lines that goes away, such as `head`, must not end the run.
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  const bench::Scenario scenario = load_scenario(options);
  if (options.is_paired && scenario.faults.empty()) {
    throw std::invalid_argument("--paired needs a scenario with faults or random_faults");
  }
  bench::RunOptions run_options{
      .output_directory = options.output_directory,
      .baseline =
          load_baseline(options.baseline_file, scenario.trace.size(), options.output_directory),
      .is_paired = options.is_paired};
  for (const std::string& url : options.gateway_urls) {
    run_options.gateways.push_back(bench::parse_gateway_url(url));
  }
  const bench::RunResult result = bench::run_and_report(scenario, run_options);
  print_summary(result.report, result.record_directory);
  if (!result.report.has_passed() ||
      (result.baseline_report && !result.baseline_report->has_passed())) {
    throw CLI::RuntimeError(1);
  }
}

void run_report(const ReportOptions& options) {
  const bench::OutputDirectory directory(options.directory);
  // Every input is read before the first file is replaced.
  std::ignore = directory.get_replaceable_path("report.json");
  std::ignore = directory.get_replaceable_path("report.html");
  std::optional<bench::ExternalFaults> faults;
  if (!options.fault_file.empty()) faults = read_external_faults(directory, options.fault_file);
  const std::uint64_t request_count = check::count_planned_requests(options.directory);
  const auto baseline =
      options.baseline_file.empty()
          ? read_paired_baseline(directory, request_count)
          : load_baseline(options.baseline_file, request_count, options.directory);
  std::optional<check::Record> record;
  if (!options.event_paths.empty()) {
    record = bench::import_events(directory, bench::list_event_files(options.event_paths));
  }
  if (faults) bench::write_faults(options.directory, faults->faults, faults->settings);
  if (faults || !record) record = check::read_record(options.directory);
  const bench::Report report = bench::write_reports(*record, directory, baseline);
  print_summary(report, options.directory);
  // As for `check`, a record without events is incomplete.
  if (!report.has_passed() || record->events.empty()) throw CLI::RuntimeError(1);
}

void add_baseline_flag(CLI::App& command, fs::path& file) {
  command
      .add_option("--baseline-report", file,
                  "report.json of the same run with --no-faults. It supplies the paired waits, and "
                  "only refusals beyond its count lower the fault goodput")
      ->check(CLI::ExistingFile);
}

void add_traffic_flags(CLI::App& command, BenchOptions& options) {
  CLI::Option* trace =
      command
          .add_option("--trace", options.trace_file,
                      "Replay this Mooncake, Qwen-Bailian, Azure or BurstGPT trace")
          ->check(CLI::ExistingFile)
          ->group("Traffic");
  const CLI::Range factor_range(1e-6, 1e6);
  const CLI::Range count_range(1, std::numeric_limits<int>::max());
  const auto add_trace_flag = [&](const char* name, auto& value, const CLI::Range& range,
                                  const char* description) {
    command.add_option(name, value, description)->check(range)->needs(trace)->group("Traffic");
  };
  add_trace_flag("--max-requests", options.trace.max_request_count, count_range,
                 "Use only this many requests from the start of the file");
  add_trace_flag("--time-scale", options.trace.time_scale, factor_range,
                 "Multiply timestamps and delays: 0.1 replays ten times faster");
  add_trace_flag("--input-length-scale", options.trace.input_length_scale, factor_range,
                 "Multiply input lengths");
  add_trace_flag("--output-length-scale", options.trace.output_length_scale, factor_range,
                 "Multiply output lengths");
  add_trace_flag("--max-input-length", options.trace.max_input_length, count_range,
                 "Shorten longer prompts to this many tokens, after scaling");
  add_trace_flag("--max-output-length", options.trace.max_output_length, count_range,
                 "Shorten longer outputs to this many tokens, after scaling");
  command
      .add_option_function<std::string>(
          "--timestamp-unit",
          [&options](const std::string& unit) {
            options.trace.timestamp_unit_ms = unit == "s" ? 1000 : 1;
          },
          "The unit of the trace's numeric timestamps; default: that of its format")
      ->check(CLI::IsMember({"ms", "s"}))
      ->needs(trace)
      ->group("Traffic");
  command
      .add_flag("--send-session-id", options.sends_session_ids,
                "Name each turn's conversation in X-Session-ID")
      ->group("Traffic");
  command.add_option("--seed", options.inputs.seed, "Replace the seed of the generated traffic")
      ->excludes(trace)
      ->group("Traffic");
  command
      .add_option("--rate-scale", options.inputs.rate_scale,
                  "Multiply the generated traffic's rates")
      ->check(factor_range)
      ->excludes(trace)
      ->group("Traffic");
}

void add_bench_command(CLI::App& app) {
  auto options = std::make_shared<BenchOptions>();
  CLI::App* command = app.add_subcommand(
      "bench", "Start a cluster, send traffic, inject faults, check the record and write reports");
  command->add_option("--scenario", options->scenario_file, "JSON: settings, traffic and faults")
      ->check(CLI::ExistingFile);
  command->add_option("--output-dir", options->output_directory, "Receives the record and reports")
      ->required();
  command->add_flag("--no-faults", options->omit_faults, "Send the same traffic without faults");
  add_baseline_flag(*command, options->baseline_file);
  command
      ->add_option("--gateway", options->gateway_urls,
                   "Drive the running cluster at this URL instead of starting one; repeatable. The "
                   "settings must be that cluster's")
      ->type_name("URL");
  command
      ->add_flag(
          "--paired", options->is_paired,
          "Run the traffic without faults into no-faults/ first, and compare each turn with it")
      ->excludes("--no-faults", "--baseline-report", "--gateway");
  add_traffic_flags(*command, *options);
  options->settings.add_flags(*command);
  command->get_option("--port")->default_str("0");
  command->callback([options] { run_interruptibly([&] { run_bench(*options); }); });
}

void add_report_command(CLI::App& app) {
  auto options = std::make_shared<ReportOptions>();
  CLI::App* command = app.add_subcommand(
      "report",
      "Check a run's record and write its reports again, with events from other machines");
  command->add_option("DIR", options->directory, "The output directory of `bench`")
      ->required()
      ->check(CLI::ExistingDirectory);
  command
      ->add_option(
          "--events", options->event_paths,
          "Event files of all nodes, or directories that hold them as *.jsonl, rotated or not")
      ->check(CLI::ExistingPath);
  command
      ->add_option("--faults", options->fault_file,
                   "JSON Lines: the faults that were injected from outside, with at_unix_ms")
      ->check(CLI::ExistingFile);
  add_baseline_flag(*command, options->baseline_file);
  command->callback([options] { run_report(*options); });
}

void add_demo_command(CLI::App& app) {
  auto directory = std::make_shared<fs::path>();
  CLI::App* command = app.add_subcommand(
      "demo", "Pause a pod of a small cluster under load, and show what its users waited");
  command->add_option("--output-dir", *directory,
                      "Receives the record and reports; by default a new temporary directory");
  command->callback([directory] {
    run_interruptibly([&] {
      if (!bench::run_demo(*directory)) throw CLI::RuntimeError(1);
    });
  });
}

}  // namespace

void add_bench_commands(CLI::App& app) {
  add_demo_command(app);
  add_bench_command(app);
  add_report_command(app);
}

}  // namespace kvhandoff::cli
