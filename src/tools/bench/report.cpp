#include "tools/bench/report.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "tools/bench/figures.h"
#include "tools/bench/files.h"
#include "tools/bench/html_report.h"

namespace kvhandoff::bench {
namespace {

namespace json = boost::json;

constexpr std::size_t kMaxListedViolationCount = 100;
/// Above this p99, the latencies say as much about the load generator as about the cluster.
constexpr double kSendLagWarningMs = 100;

void append_fields(const json::object& fields, json::object& target) {
  target.insert(fields.begin(), fields.end());
}

json::object describe_check_result(const check::CheckResult& result) {
  json::array promises;
  for (const check::Coverage& coverage : result.coverage) {
    const auto violation_count = std::count_if(
        result.violations.begin(), result.violations.end(),
        [&](const check::Violation& violation) { return violation.promise == coverage.promise; });
    promises.push_back(json::object{{"promise", to_string(coverage.promise)},
                                    {"exercised", coverage.is_exercised},
                                    {"violation_count", violation_count},
                                    {"summary", coverage.summary}});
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

double get_number(const json::value& figures, std::string_view pointer) {
  return figures.at_pointer(pointer).to_number<double>();
}

std::string format_percentiles(const json::value& figures, const std::string& pointer) {
  if (get_number(figures, pointer + "/count") == 0) return "none";
  return fmt::format("p50 {:.0f}, p99 {:.0f}, max {:.0f} ms", get_number(figures, pointer + "/p50"),
                     get_number(figures, pointer + "/p99"), get_number(figures, pointer + "/max"));
}

std::string format_fault_kind(std::string_view kind, const json::value& impact) {
  if (get_number(impact, "/count") + get_number(impact, "/refusal_miss_count") == 0) {
    return fmt::format("\nFault: {}\n  affected        no request\n  detection       {}\n", kind,
                       format_percentiles(impact, "/detection_ms"));
  }
  return fmt::format(
      "\nFault: {}\n"
      "  affected        {} requests, and {:.0f} refusals counted as misses\n"
      "  fault goodput   {:.1f}% within 500 ms, {:.1f}% within 1 s\n"
      "  detection       {}\n  fallback delay  {}\n  added TTFT      {}\n  raw TTFT        {}\n"
      "  bystander TTFT  {}\n",
      kind, get_number(impact, "/count"), get_number(impact, "/refusal_miss_count"),
      100 * get_number(impact, "/fault_goodput_500ms"), 100 * get_number(impact, "/fault_goodput"),
      format_percentiles(impact, "/detection_ms"), format_percentiles(impact, "/fallback_delay_ms"),
      format_percentiles(impact, "/added_ttft_ms"), format_percentiles(impact, "/ttft_ms"),
      format_percentiles(impact, "/bystander_ttft_ms"));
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
  figures["false_verdict_count"] = result.false_verdicts.size();
  figures["promise_violation_count"] = report.violation_count;
  figures["promises_checked"] = report.check_result.has_value();
  figures["degradations"] = list_degradations(record);
  figures["ready_ms"] = record.run.ready_ms;
  append_fields(compute_fault_figures(analysis, baseline), figures);
  append_fields(compute_resource_figures(record), figures);
  const auto cpu_seconds = figures.at("cpu_seconds").to_number<double>();
  figures["goodput_per_cpu_second"] =
      cpu_seconds > 0 ? json::value(figures.at("good_turn_count").to_number<double>() / cpu_seconds)
                      : json::value(nullptr);
  append_fields(describe_check_result(result), figures);
  figures["timeline"] = compute_timeline(analysis);

  write_json_file(directory.get_replaceable_path("report.json"), figures);
  write_file(directory.get_replaceable_path("report.html"),
             [&](std::ostream& file) { file << render_html_report(analysis, figures); });
  return report;
}

std::string format_summary(const Report& report) {
  const json::value figures = report.figures;
  const auto get_figure = [&](std::string_view pointer) { return get_number(figures, pointer); };
  std::string text = fmt::format(
      "Requests        {}: {} succeeded, {} refused, {} failed, {} rejected, {} cancelled\n"
      "Outputs         {} wrong; {} fell back\n"
      "Goodput         {:.1f} of {:.1f} turns/s offered; {} open streams at the peak\n"
      "TTFT            {}\nInter-token     {}\nFalse verdicts  {}\n",
      get_figure("/request_count"), get_figure("/succeeded"), get_figure("/refused"),
      get_figure("/failed"), get_figure("/rejected"), get_figure("/cancelled"),
      get_figure("/wrong_output"), get_figure("/fallback_count"), get_figure("/goodput"),
      get_figure("/offered_per_second"), get_figure("/peak_open_streams"),
      format_percentiles(figures, "/ttft_ms"), format_percentiles(figures, "/inter_token_ms"),
      report.check_result ? fmt::to_string(get_figure("/false_verdict_count")) : "not checked");
  if (get_figure("/send_lag_ms/p99") > kSendLagWarningMs) {
    text += fmt::format("warning: requests were sent late ({}), and latencies include that lag\n",
                        format_percentiles(figures, "/send_lag_ms"));
  }
  for (const auto& kind : figures.at("fault_kinds").as_object()) {
    text += format_fault_kind(kind.key(), kind.value());
  }
  return text + "\n" +
         (report.check_result ? check::format_result(*report.check_result)
                              : "The record has no node events, so only outputs were checked. Add "
                                "them with `kvhandoff report --events`.\n");
}

}  // namespace kvhandoff::bench
