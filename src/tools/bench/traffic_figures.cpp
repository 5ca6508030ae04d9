#include <algorithm>
#include <boost/json/value_from.hpp>
#include <cmath>
#include <map>

#include "tools/bench/figures.h"

namespace kvhandoff::bench {
namespace {

namespace json = boost::json;

constexpr double kGoodTtftOverPrefillMs = 2000;
constexpr double kGoodTokenGapMs = 100;
constexpr double kMaxTimelineEntryCount = 600;

bool is_good_turn(const RequestHistory& history) {
  const check::RequestRecord& request = *history.request;
  return history.result == Result::kSucceeded &&
         get_ttft_ms(request) <= history.prefill_ms + kGoodTtftOverPrefillMs &&
         request.p99_token_gap_ms.value_or(0) <= kGoodTokenGapMs;
}

/// Accumulates a subset of the requests.
struct RequestTotals {
  void add_request(const RequestHistory& history) {
    const check::RequestRecord& request = *history.request;
    ++request_count;
    ++result_counts[history.result];
    if (is_good_turn(history)) ++good_count;
    if (request.wrong_output) ++wrong_output_count;
    send_lags_ms.push_back(request.send_lag_ms);
    max_token_gap_ms = std::max(max_token_gap_ms, request.max_token_gap_ms.value_or(0));
    if (history.result == Result::kRefused) refusals_ms.push_back(request.end_ms - request.sent_ms);
    if (request.first_token_ms) {
      ttfts_ms.push_back(*request.first_token_ms - request.sent_ms);
      ttfts_over_prefill_ms.push_back(ttfts_ms.back() - history.prefill_ms);
    }
    bool fell_back = false;
    const bool is_planned_local = history.is_planned_local();
    for (const Handoff& handoff : history.handoffs) {
      if (handoff.fallback_ms != kNeverMs && handoff.fallback_reason != "short_prefill") {
        fell_back = true;
        ++fallback_reason_counts[std::string(handoff.fallback_reason)];
      }
    }
    if (is_planned_local) ++planned_local_count;
    if (fell_back || (request.path == "local_prefill" && !is_planned_local)) ++fallback_count;
  }

  std::uint64_t request_count = 0;
  std::uint64_t good_count = 0;
  std::uint64_t wrong_output_count = 0;
  std::uint64_t fallback_count = 0;
  std::uint64_t planned_local_count = 0;
  std::map<Result, std::uint64_t> result_counts;
  std::map<std::string, std::uint64_t> fallback_reason_counts;
  double max_token_gap_ms = 0;
  std::vector<double> ttfts_ms;
  std::vector<double> ttfts_over_prefill_ms;
  std::vector<double> refusals_ms;
  std::vector<double> send_lags_ms;
};

std::size_t count_peak_open_streams(const check::Record& record) {
  std::vector<std::pair<double, double>> intervals;
  for (const check::RequestRecord& request : record.requests) {
    if (request.first_token_ms) intervals.emplace_back(request.sent_ms, request.end_ms);
  }
  return compute_peak_overlap(intervals);
}

void add_inter_token_figures(const RunAnalysis& analysis, double max_gap_ms,
                             json::object& figures) {
  Histogram all_gaps;
  Histogram unaffected_gaps;
  Histogram fault_free_gaps;
  for (const TokenGapInterval& interval : analysis.token_gaps) {
    const double end_ms = interval.time_ms + kTokenGapIntervalMs;
    if (end_ms <= analysis.record.run.warmup_ms) continue;
    const bool is_during_fault = std::any_of(
        analysis.episodes.begin(), analysis.episodes.end(), [&](const Episode& episode) {
          return overlaps_episode(episode, interval.time_ms, end_ms);
        });
    for (const auto& [gap_ms, count] : interval.buckets) {
      all_gaps.add_value(gap_ms, count);
      if (!is_during_fault) fault_free_gaps.add_value(gap_ms, count);
      if (is_during_fault && interval.path == "transfer") unaffected_gaps.add_value(gap_ms, count);
    }
  }
  // The requests have the exact maximum, which a bucket's center may exceed by 0.5%.
  Percentiles all = all_gaps.compute_percentiles();
  if (all.max <= max_gap_ms * 1.01) {
    all = {all.count, std::min(all.p50, max_gap_ms), std::min(all.p99, max_gap_ms), max_gap_ms};
  }
  figures["inter_token_ms"] = to_json(all);
  figures["unaffected_inter_token_ms"] = to_json(unaffected_gaps.compute_percentiles());
  figures["fault_free_inter_token_ms"] = to_json(fault_free_gaps.compute_percentiles());
}

}  // namespace

json::object to_json(const Percentiles& percentiles) {
  const auto round_value = [](double value) { return std::round(value * 100) / 100; };
  return {{"p50", round_value(percentiles.p50)},
          {"p99", round_value(percentiles.p99)},
          {"max", round_value(percentiles.max)},
          {"count", percentiles.count}};
}

json::object summarize_values(std::vector<double> values) {
  return to_json(compute_percentiles(std::move(values)));
}

json::object compute_traffic_figures(const RunAnalysis& analysis) {
  const check::RunInfo& run = analysis.record.run;
  RequestTotals all;
  RequestTotals measured;
  for (const RequestHistory& history : analysis.histories) {
    all.add_request(history);
    if (history.request->sent_ms >= run.warmup_ms) measured.add_request(history);
  }
  // A trace that is one burst has no duration of its own.
  const double end_ms = run.traffic_end_ms > run.warmup_ms ? run.traffic_end_ms : run.end_ms;
  const auto get_rate = [&](std::uint64_t count) {
    return static_cast<double>(count) * 1000 / (end_ms - run.warmup_ms);
  };
  json::object figures{{"request_count", all.request_count},
                       {"succeeded", all.result_counts[Result::kSucceeded]},
                       {"refused", all.result_counts[Result::kRefused]},
                       {"failed", all.result_counts[Result::kFailed]},
                       {"rejected", all.result_counts[Result::kRejected]},
                       {"cancelled", all.result_counts[Result::kCancelled]},
                       {"wrong_output", all.wrong_output_count},
                       {"good_turn_count", all.good_count},
                       {"fallback_count", all.fallback_count},
                       {"planned_local_count", all.planned_local_count},
                       {"fallback_reasons", json::value_from(all.fallback_reason_counts)},
                       {"peak_open_streams", count_peak_open_streams(analysis.record)},
                       {"offered_per_second", get_rate(measured.request_count)},
                       {"turns_per_second", get_rate(measured.result_counts[Result::kSucceeded])},
                       {"goodput", get_rate(measured.good_count)},
                       {"ttft_ms", summarize_values(measured.ttfts_ms)},
                       {"ttft_minus_prefill_ms", summarize_values(measured.ttfts_over_prefill_ms)},
                       {"refusal_ms", summarize_values(measured.refusals_ms)},
                       {"send_lag_ms", summarize_values(measured.send_lags_ms)}};
  add_inter_token_figures(analysis, measured.max_token_gap_ms, figures);
  return figures;
}

json::array compute_timeline(const RunAnalysis& analysis) {
  const double interval_ms =
      1000 * std::max(1.0, std::ceil(analysis.record.run.end_ms / 1000 / kMaxTimelineEntryCount));
  const auto get_index = [&](double time_ms) {
    return static_cast<std::size_t>(std::clamp(time_ms, 0.0, analysis.record.run.end_ms) /
                                    interval_ms);
  };
  std::vector<RequestTotals> intervals(get_index(analysis.record.run.end_ms) + 1);
  std::vector<std::uint64_t> open_counts(intervals.size());
  for (const RequestHistory& history : analysis.histories) {
    const check::RequestRecord& request = *history.request;
    intervals[get_index(request.sent_ms)].add_request(history);
    if (!request.first_token_ms) continue;
    for (auto index = get_index(request.sent_ms) + 1; index <= get_index(request.end_ms); ++index) {
      ++open_counts[index];
    }
  }
  json::array timeline;
  for (std::size_t index = 0; index < intervals.size(); ++index) {
    RequestTotals& totals = intervals[index];
    timeline.push_back(json::object{{"time_ms", static_cast<double>(index) * interval_ms},
                                    {"duration_ms", interval_ms},
                                    {"sent", totals.request_count},
                                    {"good", totals.good_count},
                                    {"refused", totals.result_counts[Result::kRefused]},
                                    {"failed", totals.result_counts[Result::kFailed]},
                                    {"fallbacks", totals.fallback_count},
                                    {"open_streams", open_counts[index]},
                                    {"ttft_p99_ms", compute_percentiles(totals.ttfts_ms).p99}});
  }
  return timeline;
}

}  // namespace kvhandoff::bench
