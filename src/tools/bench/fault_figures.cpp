#include <algorithm>
#include <map>

#include "tools/bench/figures.h"
#include "tools/bench/json_format.h"
#include "tools/bench/request_share.h"

namespace kvhandoff::bench {
namespace {

namespace json = boost::json;

constexpr std::size_t kSlowestRequestCount = 10;

/// A request that was assigned to a pod, with its handoff incomplete during that pod's fault.
struct AffectedRequest {
  const RequestHistory* history;
  const Handoff* handoff;
  const Episode* episode;
  /// The unloaded prefill time of the tokens that it would have computed without the fault.
  double prefill_ms;

  /// `kNeverMs` if no token arrived.
  [[nodiscard]] double get_added_ttft_ms() const {
    const check::RequestRecord& request = *history->request;
    return request.first_token_ms.value_or(kNeverMs) -
           std::max(episode->start_ms, request.sent_ms) - prefill_ms;
  }
  [[nodiscard]] double get_ttft_ms() const { return bench::get_ttft_ms(*history->request); }
  [[nodiscard]] double get_extra_wait_ms() const { return get_ttft_ms() - prefill_ms; }
  /// `kNeverMs` if it did not leave the pod. Before its admission, it leaves by a new dispatch.
  [[nodiscard]] double get_fallback_delay_ms() const {
    const bool is_replaced = !handoff->was_admitted && handoff->end_ms < history->request->end_ms;
    const double leave_ms = is_replaced ? handoff->end_ms : handoff->fallback_ms;
    return std::max(0.0, leave_ms - std::max(episode->start_ms, handoff->assigned_ms));
  }
};

/// What a set of episodes did to the requests.
struct FaultImpact {
  std::vector<const Episode*> episodes;
  std::vector<AffectedRequest> requests;
  /// The other requests that arrived during the episodes.
  std::vector<const check::RequestRecord*> bystanders;
  std::uint64_t refused_count = 0;
};

class ImpactIndex {
 public:
  ImpactIndex(const RunAnalysis& analysis, const std::optional<Baseline>& baseline)
      : assignments(analysis.histories, analysis.record.run.settings.pods),
        episodes_(analysis.episodes),
        baseline_(baseline) {
    for (const Episode& episode : episodes_) {
      episodes_by_pod_[episode.pod].push_back(&episode);
      total.episodes.push_back(&episode);
      by_kind[episode.kind].episodes.push_back(&episode);
    }
    for (const RequestHistory& history : analysis.histories) {
      count_transfers_in_flight(history);
      if (history.result == Result::kRefused) {
        add_refusal(*history.request);
      } else if (history.result != Result::kCancelled && history.result != Result::kRejected) {
        if (!add_if_affected(history)) add_if_bystander(*history.request);
      }
    }
  }

  AssignmentLog assignments;
  FaultImpact total;
  std::map<std::string, FaultImpact> by_kind;
  std::map<const Episode*, std::uint64_t> affected_counts;
  std::map<const Episode*, std::uint64_t> in_flight_counts;

 private:
  void count_transfers_in_flight(const RequestHistory& history) {
    for (const Handoff& handoff : history.handoffs) {
      const double end_ms = std::min(handoff.transfer_end_ms, handoff.end_ms);
      for (const Episode* episode : episodes_by_pod_[handoff.pod]) {
        if (handoff.transfer_start_ms <= episode->start_ms && episode->start_ms < end_ms) {
          ++in_flight_counts[episode];
        }
      }
    }
  }

  void add_refusal(const check::RequestRecord& request) {
    for (const Episode& episode : episodes_) {
      if (!overlaps_episode(episode, request.sent_ms, request.end_ms)) continue;
      ++total.refused_count;
      ++by_kind[episode.kind].refused_count;
      return;
    }
  }

  [[nodiscard]] double get_fault_free_prefill_ms(const RequestHistory& history) const {
    const std::uint64_t line = history.request->line;
    return baseline_ && baseline_->prefill_times_ms_by_line.contains(line)
               ? baseline_->prefill_times_ms_by_line.at(line)
               : history.prefill_ms;
  }

  /// A request counts once, for the first episode that it met. A stream that moves to the pod has
  /// no first token at stake.
  bool add_if_affected(const RequestHistory& history) {
    for (const Handoff& handoff : history.handoffs) {
      if (handoff.was_refused) continue;
      for (const Episode* episode : episodes_by_pod_[handoff.pod]) {
        if (!overlaps_episode(*episode, handoff.assigned_ms, handoff.end_ms) ||
            history.request->first_token_ms.value_or(kNeverMs) < episode->start_ms) {
          continue;
        }
        total.requests.push_back({&history, &handoff, episode, get_fault_free_prefill_ms(history)});
        by_kind[episode->kind].requests.push_back(total.requests.back());
        ++affected_counts[episode];
        return true;
      }
    }
    return false;
  }

  void add_if_bystander(const check::RequestRecord& request) {
    const auto episode = std::ranges::find_if(episodes_, [&](const Episode& candidate) {
      return overlaps_episode(candidate, request.sent_ms, request.sent_ms);
    });
    if (episode == episodes_.end()) return;
    total.bystanders.push_back(&request);
    by_kind[episode->kind].bystanders.push_back(&request);
  }

  const std::vector<Episode>& episodes_;
  const std::optional<Baseline>& baseline_;
  std::map<std::string_view, std::vector<const Episode*>> episodes_by_pod_;
};

json::object summarize_requests(const FaultImpact& impact,
                                double (AffectedRequest::*get_value)() const) {
  std::vector<double> values;
  for (const AffectedRequest& request : impact.requests) {
    const double value = (request.*get_value)();
    if (value != kNeverMs) values.push_back(value);
  }
  return summarize_values(std::move(values));
}

json::object summarize_episodes(const FaultImpact& impact, std::optional<double> Episode::*member) {
  std::vector<double> values;
  for (const Episode* episode : impact.episodes) {
    if (const std::optional<double>& value = episode->*member) values.push_back(*value);
  }
  return summarize_values(std::move(values));
}

json::object summarize_bystanders(const FaultImpact& impact) {
  std::vector<double> ttfts_ms;
  for (const check::RequestRecord* request : impact.bystanders) {
    if (request->first_token_ms) ttfts_ms.push_back(*request->first_token_ms - request->sent_ms);
  }
  return summarize_values(std::move(ttfts_ms));
}

/// The TTFT of the same requests in the run without faults.
json::object summarize_baseline_bystanders(const FaultImpact& impact,
                                           const std::optional<Baseline>& baseline) {
  std::vector<double> ttfts_ms;
  for (const check::RequestRecord* request : impact.bystanders) {
    if (baseline && baseline->ttfts_ms_by_line.contains(request->line)) {
      ttfts_ms.push_back(baseline->ttfts_ms_by_line.at(request->line));
    }
  }
  return summarize_values(std::move(ttfts_ms));
}

json::object describe_shares(const FaultImpact& impact, const AssignmentLog& assignments) {
  RequestShare total;
  std::vector<double> recoveries_ms;
  for (const Episode* episode : impact.episodes) {
    const RequestShare share = assignments.count_share(*episode);
    total.assigned_count += share.assigned_count;
    total.fair_count += share.fair_count;
    if (const auto recovery_ms = assignments.find_recovery_ms(*episode)) {
      recoveries_ms.push_back(*recovery_ms);
    }
  }
  return {{"assigned_count", total.assigned_count},
          {"fair_count", total.fair_count},
          {"recovery_ms", summarize_values(std::move(recoveries_ms))}};
}

json::object describe_impact(const FaultImpact& impact, double refusal_miss_count,
                             const AssignmentLog& assignments,
                             const std::optional<Baseline>& baseline) {
  const auto count_good_requests = [&](double budget_ms) {
    return std::ranges::count_if(impact.requests, [&](const AffectedRequest& request) {
      return request.history->result == Result::kSucceeded &&
             request.get_added_ttft_ms() <= budget_ms;
    });
  };
  const double total_count = static_cast<double>(impact.requests.size()) + refusal_miss_count;
  const auto get_fault_goodput = [&](double budget_ms) {
    return total_count == 0 ? 1 : static_cast<double>(count_good_requests(budget_ms)) / total_count;
  };
  return {
      {"count", impact.requests.size()},
      {"fault_goodput", get_fault_goodput(1000)},
      {"fault_goodput_500ms", get_fault_goodput(500)},
      {"good_count", count_good_requests(1000)},
      {"good_count_500ms", count_good_requests(500)},
      {"refusal_miss_count", refusal_miss_count},
      {"episode_count", impact.episodes.size()},
      {"added_ttft_ms", summarize_requests(impact, &AffectedRequest::get_added_ttft_ms)},
      {"ttft_ms", summarize_requests(impact, &AffectedRequest::get_ttft_ms)},
      {"extra_wait_ms", summarize_requests(impact, &AffectedRequest::get_extra_wait_ms)},
      {"fallback_delay_ms", summarize_requests(impact, &AffectedRequest::get_fallback_delay_ms)},
      {"bystander_ttft_ms", summarize_bystanders(impact)},
      {"baseline_bystander_ttft_ms", summarize_baseline_bystanders(impact, baseline)},
      {"request_share", describe_shares(impact, assignments)},
      {"detection_ms", summarize_episodes(impact, &Episode::detection_ms)},
      {"verdict_to_last_transfer_start_ms",
       summarize_episodes(impact, &Episode::last_transfer_start_ms)},
      {"verdict_to_last_view_ms", summarize_episodes(impact, &Episode::last_view_ms)},
      {"recovery_to_transfer_ms", summarize_episodes(impact, &Episode::recovery_ms)}};
}

json::array list_slowest_requests(std::vector<AffectedRequest> requests) {
  std::stable_sort(requests.begin(), requests.end(), [](const auto& left, const auto& right) {
    return left.get_added_ttft_ms() > right.get_added_ttft_ms();
  });
  requests.resize(std::min(requests.size(), kSlowestRequestCount));
  json::array entries;
  for (const AffectedRequest& affected : requests) {
    const check::RequestRecord& request = *affected.history->request;
    entries.push_back(
        json::object{{"request_id", request.request_id},
                     {"pod", affected.episode->pod},
                     {"kind", affected.episode->kind},
                     {"outcome", request.outcome},
                     {"input_length", request.input_length},
                     {"sent_ms", request.sent_ms},
                     {"added_ttft_ms", to_nullable(affected.get_added_ttft_ms())},
                     {"ttft_ms", to_nullable(affected.get_ttft_ms())},
                     {"fallback_delay_ms", to_nullable(affected.get_fallback_delay_ms())},
                     {"fallback_reason", affected.handoff->fallback_reason}});
  }
  return entries;
}

json::array describe_episodes(ImpactIndex& index) {
  json::array entries;
  for (const Episode* episode : index.total.episodes) {
    entries.push_back(json::object{
        {"pod", episode->pod},
        {"kind", episode->kind},
        {"start_ms", episode->start_ms},
        {"end_ms", episode->end_ms},
        {"affected_count", index.affected_counts[episode]},
        {"transfers_in_flight", index.in_flight_counts[episode]},
        {"share_recovery_ms", to_nullable(index.assignments.find_recovery_ms(*episode))},
        {"detection_ms", to_nullable(episode->detection_ms)},
        {"verdict_to_last_transfer_start_ms", to_nullable(episode->last_transfer_start_ms)},
        {"verdict_to_last_view_ms", to_nullable(episode->last_view_ms)},
        {"recovery_to_transfer_ms", to_nullable(episode->recovery_ms)}});
  }
  return entries;
}

/// The token gaps of streams with a completed transfer, from each episode's start until its last
/// affected request has a first token. The quiet rest of a long fault would dilute the percentiles.
json::object summarize_storm_gaps(const RunAnalysis& analysis, const FaultImpact& total) {
  std::map<const Episode*, double> storm_ends_ms;
  for (const AffectedRequest& affected : total.requests) {
    const check::RequestRecord& request = *affected.history->request;
    double& end_ms = storm_ends_ms[affected.episode];
    end_ms = std::max(end_ms, request.first_token_ms.value_or(request.end_ms));
  }
  Histogram gaps;
  for (const TokenGapInterval& interval : analysis.token_gaps) {
    const auto overlaps_interval = [&](const auto& storm) {
      return storm.first->start_ms < interval.time_ms + kTokenGapIntervalMs &&
             interval.time_ms <= storm.second;
    };
    if (interval.path != "transfer" || std::ranges::none_of(storm_ends_ms, overlaps_interval))
      continue;
    for (const auto& [gap_ms, count] : interval.buckets) gaps.add_value(gap_ms, count);
  }
  return to_json(gaps.compute_percentiles());
}

double count_refusal_misses(const RunAnalysis& analysis, const FaultImpact& total,
                            const std::optional<Baseline>& baseline) {
  if (!baseline || total.episodes.empty()) {
    return static_cast<double>(total.refused_count);
  }
  const auto refused_count = std::count_if(
      analysis.histories.begin(), analysis.histories.end(),
      [](const RequestHistory& history) { return history.result == Result::kRefused; });
  return std::max(
      0.0, static_cast<double>(refused_count) - static_cast<double>(baseline->refused_count));
}

/// The kinds share the misses in proportion to the refusals during their faults.
double get_miss_share(const FaultImpact& kind, const FaultImpact& total) {
  if (total.refused_count == 0) {
    return static_cast<double>(kind.episodes.size()) / static_cast<double>(total.episodes.size());
  }
  return static_cast<double>(kind.refused_count) / static_cast<double>(total.refused_count);
}

}  // namespace

json::object compute_fault_figures(const RunAnalysis& analysis,
                                   const std::optional<Baseline>& baseline) {
  ImpactIndex index(analysis, baseline);
  const double miss_count = count_refusal_misses(analysis, index.total, baseline);
  json::object kinds;
  for (const auto& [kind, impact] : index.by_kind) {
    kinds[kind] = describe_impact(impact, miss_count * get_miss_share(impact, index.total),
                                  index.assignments, baseline);
  }
  return {{"affected", describe_impact(index.total, miss_count, index.assignments, baseline)},
          {"bystander_ttft_ms", summarize_bystanders(index.total)},
          {"fault_kinds", kinds},
          {"slowest_affected", list_slowest_requests(index.total.requests)},
          {"storm_inter_token_ms", summarize_storm_gaps(analysis, index.total)},
          {"episodes", describe_episodes(index)}};
}

}  // namespace kvhandoff::bench
