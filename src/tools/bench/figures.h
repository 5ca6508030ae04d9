// The sections of report.json. docs/bench.md defines each figure.
#pragma once

#include <boost/json/object.hpp>
#include <optional>
#include <span>

#include "tools/bench/baseline.h"
#include "tools/bench/episodes.h"
#include "tools/bench/paired_turns.h"
#include "tools/bench/request_history.h"
#include "tools/bench/statistics.h"
#include "tools/bench/token_gaps.h"
#include "tools/check/record.h"

namespace kvhandoff::bench {

/// A record with the views of it that several sections need.
struct RunAnalysis {
  RunAnalysis(const check::Record& run_record, std::vector<TokenGapInterval> gaps)
      : record(run_record),
        histories(build_request_histories(record)),
        episodes(list_episodes(record)),
        decode_episodes(list_decode_episodes(record)),
        token_gaps(std::move(gaps)) {}

  const check::Record& record;
  std::vector<RequestHistory> histories;
  std::vector<Episode> episodes;
  std::vector<Episode> decode_episodes;
  std::vector<TokenGapInterval> token_gaps;
};

[[nodiscard]] boost::json::object to_json(const Percentiles& percentiles);
[[nodiscard]] boost::json::object summarize_values(std::vector<double> values);
/// Null if `denominator` is 0.
template <typename Numerator, typename Denominator>
[[nodiscard]] boost::json::value compute_ratio(Numerator numerator, Denominator denominator) {
  if (denominator == 0) return nullptr;
  return static_cast<double>(numerator) / static_cast<double>(denominator);
}
/// `transfer`, `history_load` if a load supplied half of the prompt, `second_attempt`,
/// `planned_local`, `local_fallback`, or `none` without a token.
[[nodiscard]] std::string_view get_path_name(const RequestHistory& history);

/// Counts, rates and latencies of all requests.
[[nodiscard]] boost::json::object compute_traffic_figures(const RunAnalysis& analysis);

/// One entry for each second, or for each of at most about 600 longer intervals.
[[nodiscard]] boost::json::array compute_timeline(const RunAnalysis& analysis);

/// `affected`, `bystander_ttft_ms`, `fault_kinds`, `slowest_affected`, `storm_inter_token_ms` and
/// `episodes`. Without `baseline`, every refusal during a fault is a miss.
[[nodiscard]] boost::json::object compute_fault_figures(const RunAnalysis& analysis,
                                                        const std::optional<Baseline>& baseline);

/// `sessions`: session goodput and paired waits. `turns` are those of `list_paired_turns`.
[[nodiscard]] boost::json::object compute_session_figures(const RunAnalysis& analysis,
                                                          std::span<const PairedTurn> turns,
                                                          const std::optional<Baseline>& baseline);

/// `work`: tokens, bytes and paths of the requests after the warm-up.
[[nodiscard]] boost::json::object compute_work_figures(const RunAnalysis& analysis);

/// `ttft_phases`: the parts of the TTFT of all turns and of the affected ones.
[[nodiscard]] boost::json::object compute_phase_figures(std::span<const PairedTurn> turns);

/// `devices`: the busy share of each role's devices after the warm-up.
[[nodiscard]] boost::json::object compute_device_figures(const RunAnalysis& analysis);

/// `cpu_seconds` of the whole cluster, and `roles`.
[[nodiscard]] boost::json::object compute_resource_figures(const check::Record& record);

}  // namespace kvhandoff::bench
