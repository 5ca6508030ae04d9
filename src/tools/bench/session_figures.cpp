#include <algorithm>
#include <boost/json/value_from.hpp>
#include <map>
#include <unordered_set>

#include "tools/bench/figures.h"

namespace kvhandoff::bench {
namespace {

namespace json = boost::json;

constexpr double kMaxPairedWaitMs = 1000;
constexpr std::uint64_t kLongHistoryTokens = 100'000;
/// Session goodput is void unless the run without faults reaches both shares.
constexpr double kMinServedShare = 0.999;
constexpr double kMinTimelyShare = 0.95;
/// A timely turn has its first token within this much of its least prefill time.
constexpr double kTimelyMarginMs = 1000;

/// How well one run served its turns after the warm-up.
struct Service {
  Service(std::span<const check::RequestRecord> requests, std::uint64_t unsent_count,
          const check::RunInfo& run)
      : count(unsent_count) {
    for (const check::RequestRecord& request : requests) {
      if (request.sent_ms < run.warmup_ms || request.outcome == "cancelled") continue;
      ++count;
      if (!request.correct) continue;
      ++served_count;
      if (get_ttft_ms(request) <= get_least_prefill_ms(run.settings, request) + kTimelyMarginMs) {
        ++timely_count;
      }
    }
  }

  [[nodiscard]] json::object to_json() const {
    return {{"count", count},
            {"timely_count", timely_count},
            {"served_share", compute_ratio(served_count, count)},
            {"timely_share", compute_ratio(timely_count, count)}};
  }

  [[nodiscard]] bool is_below_share(std::uint64_t part_count, double share) const {
    return count == 0 || static_cast<double>(part_count) / static_cast<double>(count) < share;
  }

  std::uint64_t count;
  std::uint64_t served_count = 0;
  std::uint64_t timely_count = 0;
};

class TurnGroup {
 public:
  void add_turn(const PairedTurn& turn) {
    ++count_;
    if (turn.exposure == Exposure::kInFlight) ++in_flight_count_;
    if (turn.paired_wait_ms) {
      waits_ms_.push_back(*turn.paired_wait_ms);
      if (turn.is_correct() && *turn.paired_wait_ms <= kMaxPairedWaitMs) ++good_count_;
    }
    if (turn.history == nullptr) {
      ++unsent_count_;
      return;
    }
    ++path_counts_[std::string(get_path_name(*turn.history))];
    if (!turn.is_correct()) ++(turn.history->result == Result::kRefused ? refused_ : failed_);
  }

  [[nodiscard]] json::object to_json() const {
    return {{"count", count_},
            {"in_flight_count", in_flight_count_},
            {"good_count", good_count_},
            {"good_share", compute_ratio(good_count_, waits_ms_.size())},
            {"paired_wait_ms", summarize_values(waits_ms_)},
            {"refused", refused_},
            {"failed", failed_},
            {"unsent", unsent_count_},
            {"paths", json::value_from(path_counts_)}};
  }

 private:
  std::uint64_t count_ = 0;
  std::uint64_t in_flight_count_ = 0;
  std::uint64_t good_count_ = 0;
  std::uint64_t refused_ = 0;
  std::uint64_t failed_ = 0;
  std::uint64_t unsent_count_ = 0;
  std::vector<double> waits_ms_;
  std::map<std::string, std::uint64_t> path_counts_;
};

/// The turns of a set of episodes.
struct SessionImpact {
  void add_turn(const PairedTurn& turn) {
    (turn.is_affected() ? affected : others).add_turn(turn);
    const check::RequestRecord& request = *turn.request;
    if (turn.is_affected() &&
        request.input_length >=
            request.new_length.value_or(request.input_length) + kLongHistoryTokens) {
      long_histories.add_turn(turn);
    }
  }

  [[nodiscard]] json::object to_json() const {
    return {{"affected", affected.to_json()},
            {"long_histories", long_histories.to_json()},
            {"others", others.to_json()}};
  }

  TurnGroup affected;
  TurnGroup long_histories;
  TurnGroup others;
};

json::object describe_impacts(const std::map<std::string, SessionImpact>& impacts) {
  json::object descriptions;
  for (const auto& [name, impact] : impacts) descriptions[name] = impact.to_json();
  return descriptions;
}

bool has_same_traffic(const check::Record& record, const Baseline& baseline) {
  std::unordered_map<std::uint64_t, const check::RequestRecord*> requests_by_line;
  for (const check::RequestRecord& request : record.requests) {
    requests_by_line[request.line] = &request;
  }
  return std::ranges::all_of(baseline.requests, [&](const check::RequestRecord& request) {
    const auto entry = requests_by_line.find(request.line);
    return entry == requests_by_line.end() ||
           (entry->second->input_length == request.input_length &&
            entry->second->output_length == request.output_length);
  });
}

/// Sets `baseline` and `void_reason`.
void judge_baseline(const check::Record& record, const std::optional<Baseline>& baseline,
                    json::object& figures) {
  figures["baseline"] = nullptr;
  if (!baseline || baseline->requests.empty()) {
    figures["void_reason"] = "there is no run without faults";
    return;
  }
  const std::uint64_t planned_count = record.requests.size() + record.run.unsent_count;
  const Service service(baseline->requests,
                        planned_count - std::min(planned_count, baseline->requests.size()),
                        record.run);
  figures["baseline"] = service.to_json();
  json::value& reason = figures["void_reason"];
  if (!has_same_traffic(record, *baseline)) {
    reason = "the run without faults had other traffic";
  } else if (service.is_below_share(service.served_count, kMinServedShare)) {
    reason = "the run without faults served under 99.9%";
  } else if (service.is_below_share(service.timely_count, kMinTimelyShare)) {
    reason = "the run without faults served under 95% within 1 s";
  }
}

/// The responses that a decode worker was generating when its episode began. Their TTFT cannot show
/// the fault.
json::object describe_interrupted_streams(const RunAnalysis& analysis) {
  std::uint64_t correct_count = 0;
  std::vector<double> gaps_ms;
  for (const RequestHistory& history : analysis.histories) {
    const check::RequestRecord& request = *history.request;
    const auto is_interrupted = [&](const check::EventRecord* event) {
      return event->event == "first_token" &&
             std::ranges::any_of(analysis.decode_episodes, [&](const Episode& episode) {
               return event->time_ms <= episode.start_ms && episode.start_ms < request.end_ms &&
                      episode.pod == event->node;
             });
    };
    if (history.result == Result::kCancelled ||
        std::ranges::none_of(history.events, is_interrupted)) {
      continue;
    }
    if (request.correct) ++correct_count;
    gaps_ms.push_back(request.max_token_gap_ms.value_or(0));
  }
  return {{"count", gaps_ms.size()},
          {"correct_count", correct_count},
          {"max_token_gap_ms", summarize_values(gaps_ms)}};
}

std::size_t count_conversations(const check::Record& record) {
  std::unordered_set<std::uint64_t> conversations{0};
  for (const check::RequestRecord& request : record.requests) {
    conversations.insert(request.conversation);
  }
  return conversations.size() - 1;
}

}  // namespace

json::object compute_session_figures(const RunAnalysis& analysis, std::span<const PairedTurn> turns,
                                     const std::optional<Baseline>& baseline) {
  TurnGroup all;
  TurnGroup background;
  SessionImpact total;
  std::map<std::string, SessionImpact> by_kind;
  std::map<std::string, SessionImpact> by_role;
  std::map<const Episode*, SessionImpact> by_episode;
  for (const PairedTurn& turn : turns) {
    all.add_turn(turn);
    if (turn.episode == nullptr) {
      background.add_turn(turn);
      continue;
    }
    total.add_turn(turn);
    by_kind[turn.episode->kind].add_turn(turn);
    by_role[get_target_type(turn.episode->pod) == "decode" ? "decode" : "prefill"].add_turn(turn);
    by_episode[turn.episode].add_turn(turn);
  }
  json::array episodes;
  for (const auto* role_episodes : {&analysis.episodes, &analysis.decode_episodes}) {
    for (const Episode& episode : *role_episodes) {
      json::object entry = by_episode[&episode].to_json();
      entry.insert({{"node", episode.pod}, {"kind", episode.kind}, {"start_ms", episode.start_ms}});
      episodes.push_back(std::move(entry));
    }
  }

  const check::Record& record = analysis.record;
  json::object figures = total.to_json();
  judge_baseline(record, baseline, figures);
  const json::value goodput =
      figures.at("void_reason").is_null() ? figures.at("affected").at("good_share") : nullptr;
  figures.insert(
      {{"goodput", goodput},
       {"conversation_count", count_conversations(record)},
       {"service", Service(record.requests, record.run.unsent_count, record.run).to_json()},
       {"background", background.to_json()},
       {"all", all.to_json()},
       {"interrupted_streams", describe_interrupted_streams(analysis)},
       {"kinds", describe_impacts(by_kind)},
       {"roles", describe_impacts(by_role)},
       {"episodes", episodes}});
  return figures;
}

}  // namespace kvhandoff::bench
