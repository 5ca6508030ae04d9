#include "tools/bench/baseline.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <cmath>

#include "tools/bench/files.h"
#include "tools/bench/json_fields.h"
#include "tools/bench/request_history.h"

namespace kvhandoff::bench {
namespace {

constexpr Range kCountRange{0, 1e15};

std::uint64_t parse_refused_count(std::string_view report_text, std::uint64_t request_count) {
  const boost::json::value document = parse_json(report_text);
  JsonFields fields(document, "");
  const std::uint64_t baseline_count = fields.get_integer("request_count", kCountRange) +
                                       fields.find_integer("unsent", kCountRange).value_or(0);
  if (baseline_count != request_count) {
    fields.throw_error("request_count", fmt::format("is {}, but this run has {} requests",
                                                    baseline_count, request_count));
  }
  if (!fields.find_objects("episodes").empty()) {
    fields.throw_error("episodes", "is not empty; make the baseline with --no-faults");
  }
  return fields.get_integer("refused", kCountRange);
}

void read_prefill_times(const std::filesystem::path& directory, Baseline& baseline) {
  const check::Record record = check::read_record(directory);
  if (!record.faults.empty()) {
    throw std::invalid_argument(fmt::format(
        "the run in {} has faults; make the baseline with --no-faults", directory.string()));
  }
  baseline.zero_unix_ms = record.run.zero_unix_ms;
  for (const RequestHistory& history : build_request_histories(record)) {
    if (history.result != Result::kSucceeded || !history.computed_token_count) continue;
    baseline.prefill_times_ms_by_line[history.request->line] =
        get_prefill_ms(record.run.settings,
                       std::min(*history.computed_token_count, history.request->input_length));
  }
}

}  // namespace

Baseline read_baseline(const std::filesystem::path& report_file, std::uint64_t request_count) {
  Baseline baseline{parse_file(report_file, [&](std::string_view text) {
    return parse_refused_count(text, request_count);
  })};
  const std::filesystem::path directory = report_file.parent_path();
  if (!exists(directory / "requests.jsonl")) return baseline;
  check::Record record;
  baseline.requests = check::read_requests(directory / "requests.jsonl", record);
  for (const check::RequestRecord& request : baseline.requests) {
    if (request.first_token_ms) baseline.ttfts_ms_by_line[request.line] = get_ttft_ms(request);
  }
  if (exists(directory / "run.json") && exists(directory / "events.jsonl") &&
      exists(directory / "faults.jsonl")) {
    read_prefill_times(directory, baseline);
  }
  return baseline;
}

std::optional<Baseline> read_paired_baseline(const OutputDirectory& directory,
                                             std::uint64_t request_count) {
  const std::filesystem::path report_file = directory.get_replaceable_path("report.json");
  if (!exists(report_file)) return std::nullopt;
  boost::json::error_code error;
  // A damaged report has no figures to lose.
  const boost::json::value report = boost::json::parse(os::read_file(report_file, SIZE_MAX), error);
  const auto find_value = [&](std::string_view pointer) {
    const boost::json::value* value = report.find_pointer(pointer, error);
    return value != nullptr && !value->is_null() ? value : nullptr;
  };
  const boost::json::value* zero = find_value(fmt::format("/{}", kBaselineZeroKey));
  // Earlier versions did not name the baseline.
  if (zero == nullptr && find_value("/sessions/baseline") == nullptr) return std::nullopt;
  const std::filesystem::path baseline_file =
      directory.get_path() / kBaselineDirectoryName / "report.json";
  if (exists(baseline_file)) {
    Baseline baseline = read_baseline(baseline_file, request_count);
    if (zero == nullptr || std::abs(zero->to_number<double>() - baseline.zero_unix_ms) < 1) {
      return baseline;
    }
  }
  throw std::invalid_argument(fmt::format(
      "{} has figures from a baseline, which would be lost; pass that --baseline-report again, or "
      "remove this file",
      report_file.string()));
}

}  // namespace kvhandoff::bench
