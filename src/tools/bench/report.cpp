#include "tools/bench/report.h"

#include <algorithm>
#include <map>

#include "tools/bench/figures.h"
#include "tools/bench/files.h"
#include "tools/bench/html_report.h"
#include "tools/bench/json_format.h"

namespace kvhandoff::bench {
namespace {

namespace json = boost::json;

constexpr std::size_t kMaxListedViolationCount = 100;

void append_fields(const json::object& fields, json::object& target) {
  target.insert(fields.begin(), fields.end());
}

json::object describe_check_result(const check::CheckResult& result) {
  json::array promises;
  for (const check::Coverage& coverage : result.coverage) {
    const auto violation_count = std::count_if(
        result.violations.begin(), result.violations.end(),
        [&](const check::Violation& violation) { return violation.promise == coverage.promise; });
    json::object skipped_counts;
    for (const auto& [description, count] : coverage.exemptions)
      skipped_counts[description] = count;
    promises.push_back(json::object{{"promise", to_string(coverage.promise)},
                                    {"exercised", coverage.is_exercised},
                                    {"violation_count", violation_count},
                                    {"summary", coverage.summary},
                                    {"skipped", skipped_counts}});
  }
  json::array violations;
  for (const check::Violation& violation : result.violations) {
    if (violations.size() == kMaxListedViolationCount) break;
    violations.push_back(json::object{
        {"rule", violation.rule}, {"time_ms", violation.time_ms}, {"message", violation.message}});
  }
  json::array false_verdicts;
  for (const check::FalseVerdict& verdict : result.false_verdicts) {
    false_verdicts.push_back(json::object{{"time_ms", verdict.time_ms},
                                          {"pod", verdict.pod},
                                          {"verdict", verdict.verdict},
                                          {"evidence", verdict.evidence}});
  }
  return {{"promises", promises}, {"violations", violations}, {"false_verdicts", false_verdicts}};
}

/// Each period in which one gateway limited a pod to trial handoffs.
json::array list_degradations(const check::Record& record) {
  json::array periods;
  std::map<std::pair<std::string_view, std::string_view>, std::size_t> open_indexes;
  for (const check::EventRecord& event : record.events) {
    if (event.event == "pod_degraded") {
      open_indexes[{event.node, event.pod}] = periods.size();
      periods.push_back(json::object{{"pod", event.pod},
                                     {"gateway", event.node},
                                     {"start_ms", event.time_ms},
                                     {"end_ms", nullptr}});
    } else if (event.event == "pod_restored") {
      if (const auto entry = open_indexes.extract({event.node, event.pod})) {
        periods[entry.mapped()].as_object()["end_ms"] = event.time_ms;
      }
    }
  }
  return periods;
}

}  // namespace

Report write_reports(const check::Record& record, const OutputDirectory& directory,
                     const std::optional<Baseline>& baseline) {
  const RunAnalysis analysis(record, read_token_gaps(directory.get_path()));
  Report report{.figures = compute_traffic_figures(analysis)};
  json::object& figures = report.figures;
  // A local run always has a final state, so it is checked even if its events are missing.
  if (!record.events.empty() || record.final_state) report.check_result = check_record(record);
  const check::CheckResult result = report.check_result.value_or(check::CheckResult());
  report.violation_count = report.check_result
                               ? result.violations.size()
                               : figures.at("wrong_output").to_number<std::uint64_t>();
  report.is_complete = report.check_result
                           ? std::ranges::count(result.violations, check::Promise::kCompleteRecord,
                                                &check::Violation::promise) == 0
                           : figures.at("succeeded") != 0;
  figures["false_verdict_count"] = result.false_verdicts.size();
  figures["promise_violation_count"] = report.violation_count;
  figures["promises_checked"] = report.check_result.has_value();
  figures["degradations"] = list_degradations(record);
  figures[kBaselineZeroKey] = baseline ? json::value(baseline->zero_unix_ms) : nullptr;
  figures["ready_ms"] = record.run.ready_ms;
  append_fields(compute_fault_figures(analysis, baseline), figures);
  const std::vector<PairedTurn> turns = list_paired_turns(analysis, baseline);
  figures["sessions"] = compute_session_figures(analysis, turns, baseline);
  figures["work"] = compute_work_figures(analysis);
  figures["ttft_phases"] = compute_phase_figures(turns);
  figures["devices"] = compute_device_figures(analysis);
  figures["unsent"] = record.run.unsent_count;
  figures["steal_seconds"] = to_nullable(record.run.steal_seconds);
  append_fields(compute_resource_figures(record), figures);
  figures["goodput_per_cpu_second"] =
      compute_ratio(figures.at("good_turn_count").to_number<double>(),
                    figures.at("cpu_seconds").to_number<double>());
  append_fields(describe_check_result(result), figures);
  figures["timeline"] = compute_timeline(analysis);

  const std::filesystem::path html_path = directory.get_replaceable_path("report.html");
  write_json_file(directory.get_replaceable_path("report.json"), figures);
  write_file(html_path,
             [&](std::ostream& file) { file << render_html_report(analysis, figures, turns); });
  return report;
}

}  // namespace kvhandoff::bench
