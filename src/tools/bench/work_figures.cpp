#include <algorithm>
#include <boost/json/value_from.hpp>
#include <map>
#include <unordered_map>

#include "backends/fake/fake_model.h"
#include "tools/bench/figures.h"
#include "tools/check/request_index.h"

namespace kvhandoff::bench {
namespace {

namespace json = boost::json;

struct WorkTotals {
  /// `new_length` includes the tokens of the conversation's turns that got no answer.
  void add_request(const RequestHistory& history, std::uint64_t new_length) {
    const check::RequestRecord& request = *history.request;
    ++path_counts[std::string(get_path_name(history))];
    for (const check::EventRecord* event : history.events) {
      const bool is_history = check::is_history_event(*event);
      if (event->event == "transfer_end") {
        byte_count += event->bytes.value_or(0);
        history_byte_count += is_history ? event->bytes.value_or(0) : 0;
      }
      if (event->event == "abandon" && !is_history) ++abandoned_count;
      if (event->event == "history_load_end") ++load_count;
    }
    loaded_token_count += history.loaded_token_count;
    failed_load_count += history.failed_load_count;
    const std::uint64_t computed_count = history.computed_token_count.value_or(0);
    computed_token_count += computed_count;
    if (!request.first_token_ms) return;
    prompt_token_count += request.input_length;
    new_token_count += new_length;
    hit_token_count += request.input_length - std::min(request.input_length, computed_count);
  }

  std::uint64_t prompt_token_count = 0;
  std::uint64_t new_token_count = 0;
  std::uint64_t computed_token_count = 0;
  std::uint64_t hit_token_count = 0;
  std::uint64_t byte_count = 0;
  std::uint64_t abandoned_count = 0;
  std::uint64_t load_count = 0;
  std::uint64_t failed_load_count = 0;
  std::uint64_t loaded_token_count = 0;
  std::uint64_t history_byte_count = 0;
  double offered_prefill_ms = 0;
  std::map<std::string, std::uint64_t> path_counts;
};

WorkTotals sum_work(const RunAnalysis& analysis) {
  WorkTotals totals;
  // The tokens that each conversation has added since its last answer.
  std::unordered_map<std::uint64_t, std::uint64_t> unanswered_counts;
  for (const RequestHistory& history : analysis.histories) {
    const check::RequestRecord& request = *history.request;
    std::uint64_t& unanswered_count = unanswered_counts[request.conversation];
    const std::uint64_t new_length = std::min(
        request.input_length, unanswered_count + request.new_length.value_or(request.input_length));
    const bool is_carried = request.conversation != 0 && !request.first_token_ms;
    unanswered_count = is_carried ? new_length + request.output_length : 0;
    if (request.sent_ms < analysis.record.run.warmup_ms) continue;
    totals.add_request(history, new_length);
    if (request.sent_ms <= analysis.record.run.traffic_end_ms) {
      totals.offered_prefill_ms += history.prefill_ms;
    }
  }
  return totals;
}

}  // namespace

std::string_view get_path_name(const RequestHistory& history) {
  if (!history.request->first_token_ms) return "none";
  if (history.request->path != "transfer") {
    return history.is_planned_local() ? "planned_local" : "local_fallback";
  }
  const auto is_second_attempt = [&](const check::EventRecord* event) {
    return event->event == "second_attempt" && event->time_ms <= history.request->first_token_ms;
  };
  if (std::ranges::any_of(history.events, is_second_attempt)) return "second_attempt";
  return 2 * history.loaded_token_count >= history.request->input_length &&
                 history.loaded_token_count > 0
             ? "history_load"
             : "transfer";
}

json::object compute_work_figures(const RunAnalysis& analysis) {
  const WorkTotals totals = sum_work(analysis);
  const check::RunInfo& run = analysis.record.run;
  const check::RunSettings& settings = run.settings;
  const bool has_token_counts = totals.computed_token_count > 0;
  const auto to_full_size = [&](std::uint64_t byte_count) {
    return byte_count / std::max<std::uint64_t>(1, settings.kv_bytes_per_token) *
           model::ModelOptions().kv_bytes_per_token;
  };
  return {
      {"prompt_tokens", totals.prompt_token_count},
      {"new_tokens", totals.new_token_count},
      {"computed_tokens", totals.computed_token_count},
      {"computed_over_new", has_token_counts
                                ? compute_ratio(totals.computed_token_count, totals.new_token_count)
                                : nullptr},
      {"hit_rate", has_token_counts
                       ? compute_ratio(totals.hit_token_count, totals.prompt_token_count)
                       : nullptr},
      {"offered_load", compute_ratio(totals.offered_prefill_ms,
                                     static_cast<double>(settings.pods) * settings.ranks_per_pod *
                                         (run.traffic_end_ms - run.warmup_ms))},
      {"paths", json::value_from(totals.path_counts)},
      {"bytes", totals.byte_count},
      {"full_size_bytes", to_full_size(totals.byte_count)},
      {"history_loads",
       {{"count", totals.load_count},
        {"failed_count", totals.failed_load_count},
        {"tokens", totals.loaded_token_count},
        {"bytes", totals.history_byte_count},
        {"full_size_bytes", to_full_size(totals.history_byte_count)}}},
      {"abandoned_transfer_count", totals.abandoned_count}};
}

}  // namespace kvhandoff::bench
