#include "tools/bench/html_report.h"

#include <boost/algorithm/string/replace.hpp>
#include <cmath>

#include "tools/bench/json_format.h"

namespace kvhandoff::bench {
namespace {

namespace json = boost::json;

/// The build assembles it from the files in src/tools/bench/page.
constexpr std::string_view kPageTemplate =
#include "report_page.inc"
    ;

std::string_view get_category(const RequestHistory& history) {
  if (history.result == Result::kRefused) return "refused";
  if (history.result == Result::kFailed || history.result == Result::kRejected) return "failed";
  if (history.result == Result::kCancelled) return "cancelled";
  return history.request->path == "transfer" ? "transfer" : "local_prefill";
}

double round_time(double time_ms) {
  return std::round(time_ms * 10) / 10;
}

/// Rows instead of objects, which would triple the size of a page with 100,000 requests.
json::array list_request_rows(const RunAnalysis& analysis) {
  json::array rows;
  for (const RequestHistory& history : analysis.histories) {
    const check::RequestRecord& request = *history.request;
    const double wait_ms = request.first_token_ms.value_or(request.end_ms) - request.sent_ms;
    rows.push_back(json::array{request.request_id, round_time(request.sent_ms), round_time(wait_ms),
                               get_category(history), request.pod, request.input_length});
  }
  return rows;
}

/// The wait is null for a turn without a correct response.
json::array list_paired_rows(std::span<const PairedTurn> turns) {
  json::array rows;
  for (const PairedTurn& turn : turns) {
    if (!turn.paired_wait_ms) continue;
    rows.push_back(
        json::array{round_time(turn.request->sent_ms),
                    turn.request->correct ? to_nullable(std::round(*turn.paired_wait_ms)) : nullptr,
                    turn.is_affected() ? 1 : 0});
  }
  return rows;
}

json::array list_liveness_events(const check::Record& record) {
  json::array events;
  for (const check::EventRecord& event : record.events) {
    if (event.event != "verdict" && event.event != "readmit") continue;
    events.push_back(json::object{{"time_ms", event.time_ms},
                                  {"pod", event.pod},
                                  {"verdict", event.event == "verdict" ? event.verdict : "healthy"},
                                  {"detail", event.detail}});
  }
  return events;
}

/// The faults of pods are among the report's episodes.
json::array list_other_faults(const check::Record& record) {
  json::array faults;
  for (const check::FaultRecord& fault : record.faults) {
    if (!fault.pods.empty() || !fault.error.empty()) continue;
    faults.push_back(json::object{{"target", fault.target},
                                  {"kind", fault.action + " " + get_target_type(fault.target)},
                                  {"start_ms", fault.start_ms},
                                  {"end_ms", fault.end_ms.value_or(record.run.end_ms)}});
  }
  return faults;
}

json::object describe_run(const check::RunInfo& run) {
  const check::RunSettings& settings = run.settings;
  return {{"pods", settings.pods},
          {"ranks_per_pod", settings.ranks_per_pod},
          {"decode_workers", settings.decode_workers},
          {"kv_bytes_per_token", settings.kv_bytes_per_token},
          {"liveness", settings.liveness},
          {"transport", settings.transport},
          {"cpu_count", run.cpu_count},
          {"traffic_end_ms", run.traffic_end_ms}};
}

}  // namespace

std::string render_html_report(const RunAnalysis& analysis, const json::object& figures,
                               std::span<const PairedTurn> turns) {
  json::object data{{"run", describe_run(analysis.record.run)}, {"report", figures}};
  data["requests"] = list_request_rows(analysis);
  data["paired_turns"] = list_paired_rows(turns);
  data["liveness_events"] = list_liveness_events(analysis.record);
  data["other_faults"] = list_other_faults(analysis.record);
  // Without '<', no string can close the script element. The page inserts strings only as text.
  const std::string text =
      boost::replace_all_copy(format_json(json::value(std::move(data))), "<", "\\u003c");
  return boost::replace_first_copy(std::string(kPageTemplate), "{{data}}", text);
}

}  // namespace kvhandoff::bench
