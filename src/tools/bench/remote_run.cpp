#include "tools/bench/remote_run.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <random>
#include <regex>
#include <tuple>

#include "tools/bench/files.h"
#include "tools/bench/load_generator.h"
#include "tools/bench/node_sampling.h"
#include "tools/bench/progress.h"
#include "tools/bench/record_writer.h"
#include "tools/cluster/credentials.h"

namespace kvhandoff::bench {
namespace {

constexpr Range kUnixTimeRangeMs{1e12, 1e13};
/// The record includes node events for this long after the last response, such as buffer releases.
constexpr double kRemoteDrainMs = 3000;

AppliedFault read_external_fault(const boost::json::value& value, std::size_t line,
                                 double zero_unix_ms, const cluster::Settings& settings) {
  JsonFields fields(value, fmt::format("line {}: ", line));
  const double start_ms = fields.get_number("at_unix_ms", kUnixTimeRangeMs) - zero_unix_ms;
  try {
    const auto fault = cluster::Fault::from_json(fields.get_unread_fields());
    fault.validate(settings);
    return {fault, start_ms, start_ms};
  } catch (const std::invalid_argument& error) {
    throw std::invalid_argument(fmt::format("line {}: {}", line, error.what()));
  }
}

/// Sorts the files of one node in the order in which it wrote them: `NAME.jsonl-DATE` by ascending
/// date, `NAME.jsonl.N` by descending N, and then `NAME.jsonl`.
using RotationKey = std::tuple<std::filesystem::path, std::int64_t, std::string>;

/// Empty unless `path` has the name of an event file, or one that a rotation gives it.
std::optional<RotationKey> parse_event_file_name(const std::filesystem::path& path) {
  static const std::regex pattern(
      R"((.+\.jsonl)(?:\.(\d{1,9})|([-._]\d[\d._-]*))?(?:\.(?:gz|bz2|lz4|xz|zst))?)");
  const std::string name = path.filename();
  std::smatch match;
  if (!std::regex_match(name, match, pattern)) return std::nullopt;
  std::int64_t position = match[3].matched ? std::numeric_limits<std::int64_t>::min() : 1;
  if (match[2].matched) position = -std::stoll(match[2]);
  return RotationKey{path.parent_path() / match[1].str(), position, match[3]};
}

}  // namespace

Address parse_gateway_url(std::string_view url) {
  constexpr std::string_view kScheme = "http://";
  if (!url.starts_with(kScheme)) {
    throw std::invalid_argument(fmt::format("--gateway must be http://HOST:PORT, got \"{}\"", url));
  }
  url.remove_prefix(kScheme.size());
  if (url.ends_with('/')) url.remove_suffix(1);
  if (url.ends_with("/v1")) url.remove_suffix(3);
  return Address::parse(url);
}

void run_remote_scenario(const Scenario& scenario, std::span<const Address> gateways,
                         const std::filesystem::path& directory) {
  if (!scenario.faults.empty()) {
    throw std::invalid_argument(
        "the scenario has faults, which cannot be injected through --gateway; pass --no-faults, "
        "inject them yourself and give their times to `kvhandoff report --faults`");
  }
  // The nodes' event files may also hold the requests of other runs.
  const LoadPlan plan{
      .trace = scenario.trace,
      .chat_prompts = ChatPrompts(scenario.trace, scenario.settings.get_model_options()),
      .cutoff_ms = scenario.cutoff_ms,
      .sends_session_ids = scenario.sends_session_ids,
      .gateway_count = gateways.size(),
      .request_id_prefix = fmt::format("run-{:08x}-", std::random_device()()),
      .api_key = cluster::select_client_key(cluster::read_gateway_api_keys(scenario.settings)),
      .output_directory = directory};
  LoadGenerator load(plan);
  reserve_record_space(directory, scenario);
  RunTimes times{.clock = load.start(gateways)};
  {
    const os::ScopedSignalMask interrupt_guard = defer_interrupts();
    const double start_steal_seconds = read_steal_seconds();
    wait_for_load(load, times.clock, scenario.traffic_end_ms);
    times.steal_seconds = read_steal_seconds() - start_steal_seconds;
  }
  times.end_ms = times.clock.get_now_ms() + kRemoteDrainMs;
  write_run_info(directory, scenario, times, load.get_responses());
  write_faults(directory, {}, scenario.settings);
  print_progress("Checking every output against the reference model");
  write_requests(plan, scenario.settings.get_model_options(), load.get_responses());
  os::replace_file(directory / "events.jsonl", "");
}

ExternalFaults read_external_faults(const OutputDirectory& output_directory,
                                    const std::filesystem::path& fault_file) {
  const std::filesystem::path& directory = output_directory.get_path();
  const std::filesystem::path recorded_file = output_directory.get_replaceable_path("faults.jsonl");
  // Only a local run has these files, but it is kept if it cannot write one of them.
  const bool is_local_run = std::filesystem::exists(directory / "final_state.json") ||
                            std::filesystem::exists(directory / "samples.jsonl");
  if (is_local_run && !std::filesystem::is_empty(recorded_file)) {
    throw std::runtime_error(
        fmt::format("--faults could replace faults that bench injected; if {} has only imported "
                    "ones, empty it first",
                    recorded_file.string()));
  }
  cluster::Settings settings;
  const double zero_unix_ms = parse_file(directory / "run.json", [&](std::string_view text) {
    const boost::json::value run = parse_json(text);
    cluster::apply_settings(settings, run.at("settings").as_object());
    return JsonFields(run, "").get_number("zero_unix_ms", kUnixTimeRangeMs);
  });
  std::vector<AppliedFault> faults;
  parse_file(fault_file, [&](std::string_view text) {
    visit_json_lines(text, [&](const boost::json::value& value, std::size_t line) {
      faults.push_back(read_external_fault(value, line, zero_unix_ms, settings));
      return true;
    });
  });
  std::stable_sort(faults.begin(), faults.end(), [](const auto& left, const auto& right) {
    return left.start_ms < right.start_ms;
  });
  return {std::move(faults), std::move(settings)};
}

std::vector<std::filesystem::path> list_event_files(std::span<const std::filesystem::path> paths) {
  std::vector<std::filesystem::path> files;
  for (const std::filesystem::path& path : paths) {
    if (!std::filesystem::is_directory(path)) {
      files.push_back(path);
      continue;
    }
    for (const auto& entry : std::filesystem::recursive_directory_iterator(path)) {
      if (parse_event_file_name(entry.path())) files.push_back(entry.path());
    }
  }
  for (std::filesystem::path& file : files) file = std::filesystem::weakly_canonical(file);
  std::ranges::sort(files, {}, [](const std::filesystem::path& file) {
    return std::pair(parse_event_file_name(file).value_or(RotationKey{file, 1, ""}), file);
  });
  files.erase(std::unique(files.begin(), files.end()), files.end());
  return files;
}

}  // namespace kvhandoff::bench
