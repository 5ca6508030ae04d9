#include "tools/bench/paired_turns.h"

#include <algorithm>
#include <map>
#include <unordered_map>
#include <unordered_set>

#include "tools/bench/figures.h"

namespace kvhandoff::bench {
namespace {

/// Other turns count against an episode until this long after its end, while caches refill.
constexpr double kAftermathMs = 15'000;

/// A node that has a conversation's state in its cache.
struct HistoryHolder {
  std::string_view node;
  double since_ms;
};

/// The time in which a turn's user waited for the first token. A response that failed later keeps
/// its user waiting until then, and a turn that was not sent forever.
struct Wait {
  double begin_ms;
  double end_ms;
};

Wait get_wait(const PairedTurn& turn) {
  const check::RequestRecord& request = *turn.request;
  if (turn.history == nullptr) return {request.sent_ms, kNeverMs};
  return {request.sent_ms,
          request.correct ? request.first_token_ms.value_or(request.end_ms) : request.end_ms};
}

/// The pod that prefilled the turn, if any did, and each decode worker that generated for it.
std::vector<HistoryHolder> list_holders(const RequestHistory& history) {
  std::vector<HistoryHolder> holders;
  for (const check::EventRecord* event : history.events) {
    if (event->event != "first_token") continue;
    holders.push_back({event->node, event->time_ms});
    if (event->reason != "transfer") continue;
    // The pod had the state before the transfer ended, which may have been before its fault.
    const auto handoff = std::ranges::find(history.handoffs, event->attempt, &Handoff::attempt);
    holders.push_back({event->pod, handoff == history.handoffs.end()
                                       ? event->time_ms
                                       : std::min(event->time_ms, handoff->assigned_ms)});
  }
  return holders;
}

class ExposureClassifier {
 public:
  explicit ExposureClassifier(const RunAnalysis& analysis) {
    for (const auto* episodes : {&analysis.episodes, &analysis.decode_episodes}) {
      for (const Episode& episode : *episodes) {
        latest_episodes_.push_back(&episode);
        episodes_by_node_[episode.pod].push_back(&episode);
      }
    }
    std::ranges::stable_sort(latest_episodes_, std::greater(), &Episode::start_ms);
  }

  /// Call it for the turns of each conversation in their order.
  void classify_turn(PairedTurn& turn) {
    const Wait wait = get_wait(turn);
    const Episode* history_episode = take_lost_history(turn.request->conversation, wait);
    const auto assign_exposure = [&](Exposure exposure, const Episode* episode) {
      if (turn.episode != nullptr || episode == nullptr) return;
      turn.exposure = exposure;
      turn.episode = episode;
    };
    if (turn.history != nullptr) {
      assign_exposure(Exposure::kInFlight, find_pod_episode(*turn.history, wait));
      assign_exposure(Exposure::kInFlight, find_decode_episode(*turn.history, wait));
      std::vector<HistoryHolder> holders = list_holders(*turn.history);
      if (turn.request->conversation != 0 && !holders.empty()) {
        holders_by_conversation_[turn.request->conversation] = std::move(holders);
      }
    }
    assign_exposure(Exposure::kLostHistory, history_episode);
    assign_exposure(Exposure::kNearFault, find_recent_episode(wait));
  }

 private:
  template <typename Predicate>
  const Episode* find_episode(std::string_view node, const Predicate& predicate) const {
    const auto entry = episodes_by_node_.find(node);
    if (entry == episodes_by_node_.end()) return nullptr;
    const auto episode = std::ranges::find_if(
        entry->second, [&](const Episode* candidate) { return predicate(*candidate); });
    return episode == entry->second.end() ? nullptr : *episode;
  }

  [[nodiscard]] const Episode* find_overlap(std::string_view node, double begin_ms,
                                            double end_ms) const {
    if (begin_ms > end_ms) return nullptr;
    return find_episode(
        node, [&](const Episode& episode) { return overlaps_episode(episode, begin_ms, end_ms); });
  }

  [[nodiscard]] const Episode* find_pod_episode(const RequestHistory& history, Wait wait) const {
    for (const Handoff& handoff : history.handoffs) {
      const Episode* episode =
          find_overlap(handoff.pod, handoff.assigned_ms, std::min(handoff.end_ms, wait.end_ms));
      if (episode != nullptr && !handoff.was_refused) return episode;
    }
    return nullptr;
  }

  /// A request depends on a decode worker from its dispatch until the next one.
  [[nodiscard]] const Episode* find_decode_episode(const RequestHistory& history, Wait wait) const {
    const Episode* first_episode = nullptr;
    double end_ms = wait.end_ms;
    for (std::size_t index = history.events.size(); index-- > 0;) {
      const check::EventRecord& event = *history.events[index];
      if (event.event != "dispatch") continue;
      if (const Episode* episode = find_overlap(event.peer, event.time_ms, end_ms)) {
        first_episode = episode;
      }
      end_ms = std::min(end_ms, event.time_ms);
    }
    return first_episode;
  }

  /// A node that keeps its cache withholds the history only during the episode. Each loss affects
  /// one turn, so this removes the holders that it finds.
  const Episode* take_lost_history(std::uint64_t conversation, Wait wait) {
    const Episode* first_episode = nullptr;
    std::erase_if(holders_by_conversation_[conversation], [&](const HistoryHolder& holder) {
      const Episode* episode = find_episode(holder.node, [&](const Episode& candidate) {
        return overlaps_episode(candidate, candidate.loses_cache ? holder.since_ms : wait.begin_ms,
                                wait.end_ms);
      });
      if (episode != nullptr &&
          (first_episode == nullptr || episode->start_ms < first_episode->start_ms)) {
        first_episode = episode;
      }
      return episode != nullptr;
    });
    return first_episode;
  }

  [[nodiscard]] const Episode* find_recent_episode(Wait wait) const {
    const auto episode = std::ranges::find_if(latest_episodes_, [&](const Episode* candidate) {
      return overlaps_episode(*candidate, wait.begin_ms - kAftermathMs, wait.end_ms);
    });
    return episode == latest_episodes_.end() ? nullptr : *episode;
  }

  /// By descending `start_ms`.
  std::vector<const Episode*> latest_episodes_;
  std::map<std::string_view, std::vector<const Episode*>> episodes_by_node_;
  std::unordered_map<std::uint64_t, std::vector<HistoryHolder>> holders_by_conversation_;
};

/// A turn without a token in the baseline is compared with the least possible TTFT.
double compute_paired_wait_ms(const PairedTurn& turn, const Baseline& baseline) {
  if (turn.history == nullptr) return kNeverMs;
  const auto entry = baseline.ttfts_ms_by_line.find(turn.request->line);
  return get_ttft_ms(*turn.request) -
         (entry == baseline.ttfts_ms_by_line.end() ? turn.history->prefill_ms : entry->second);
}

}  // namespace

std::vector<PairedTurn> list_paired_turns(const RunAnalysis& analysis,
                                          const std::optional<Baseline>& baseline) {
  std::vector<PairedTurn> turns;
  std::unordered_set<std::uint64_t> sent_lines;
  for (const RequestHistory& history : analysis.histories) {
    turns.push_back({history.request, &history});
    sent_lines.insert(history.request->line);
  }
  if (baseline) {
    for (const check::RequestRecord& request : baseline->requests) {
      if (!sent_lines.contains(request.line)) turns.push_back({&request});
    }
  }
  ExposureClassifier classifier(analysis);
  for (PairedTurn& turn : turns) {
    classifier.classify_turn(turn);
    if (baseline && !baseline->requests.empty()) {
      turn.paired_wait_ms = compute_paired_wait_ms(turn, *baseline);
    }
  }
  std::erase_if(turns, [&](const PairedTurn& turn) {
    return turn.request->outcome == "cancelled" ||
           (!turn.is_affected() && turn.request->sent_ms < analysis.record.run.warmup_ms);
  });
  return turns;
}

}  // namespace kvhandoff::bench
