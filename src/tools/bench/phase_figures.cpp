#include <algorithm>
#include <array>
#include <cmath>

#include "tools/bench/figures.h"

namespace kvhandoff::bench {
namespace {

namespace json = boost::json;
using check::EventRecord;

/// The phases up to `kDelivery` follow each other, and their sum is `kTotal`.
enum Phase : std::uint8_t {
  kUpload,
  kPlacement,
  kFailedAttempts,
  kHistoryLoad,
  kPrefillQueue,
  kPrefillCompute,
  kTransferTail,
  kFirstStep,
  kDelivery,
  kTotal,
  kLeastPossible,
  kPhaseCount,
};

constexpr std::array<const char*, kPhaseCount> kPhaseNames{
    "upload",        "placement",       "failed_attempts", "history_load",
    "prefill_queue", "prefill_compute", "transfer_tail",   "first_step",
    "delivery",      "total",           "least_possible"};

using PhaseTimes = std::array<double, kPhaseCount>;

/// The `first_token` of the attempt whose token the client received first, or null.
const EventRecord* find_first_token_event(const RequestHistory& history, double first_token_ms) {
  const EventRecord* result = nullptr;
  for (const EventRecord* event : history.events) {
    if (event->event == "first_token" && event->time_ms - event->uncertainty_ms <= first_token_ms) {
      result = event;
    }
  }
  return result;
}

/// When each phase up to `kFirstStep` ended, or -`kNeverMs` if no event shows that.
PhaseTimes find_phase_ends(const RequestHistory& history, const EventRecord& first_token) {
  PhaseTimes ends_ms;
  ends_ms.fill(-kNeverMs);
  ends_ms[kFirstStep] = first_token.time_ms;
  const bool is_local = first_token.reason != "transfer";
  bool is_admitted = false;
  for (const EventRecord* event : history.events) {
    if (event == &first_token) break;
    const std::string_view name = event->event;
    const bool is_final_attempt = event->attempt == first_token.attempt;
    const bool is_final_device = is_local ? event->node == first_token.node
                                          : is_final_attempt && event->pod == first_token.pod;
    is_admitted |= name == "admit";
    if (name == "request") ends_ms[kUpload] = event->time_ms;
    if (name == "dispatch") ends_ms[is_admitted ? kFailedAttempts : kPlacement] = event->time_ms;
    if (name == "fallback") {
      ends_ms[event->reason == "short_prefill" && ends_ms[kFailedAttempts] == -kNeverMs
                  ? kPlacement
                  : kFailedAttempts] = event->time_ms;
    }
    if (name == "history_load_end") ends_ms[kHistoryLoad] = event->time_ms;
    if (name == "compute_start" && is_final_device) ends_ms[kPrefillQueue] = event->time_ms;
    if (name == "compute_end" && is_final_device) ends_ms[kPrefillCompute] = event->time_ms;
    if (name == "transfer_end" && is_final_attempt && !is_local)
      ends_ms[kTransferTail] = event->time_ms;
  }
  return ends_ms;
}

/// Empty if the turn has no token, or no events of its prefill.
std::optional<PhaseTimes> compute_phase_times(const RequestHistory& history) {
  const check::RequestRecord& request = *history.request;
  if (!request.first_token_ms) return std::nullopt;
  const double first_token_ms = *request.first_token_ms;
  const EventRecord* first_token = find_first_token_event(history, first_token_ms);
  if (first_token == nullptr) return std::nullopt;
  PhaseTimes times_ms = find_phase_ends(history, *first_token);
  if (times_ms[kPrefillQueue] == -kNeverMs) return std::nullopt;
  // An instance writes `compute_end` after it has published its last bytes, so it may be late.
  if (times_ms[kPrefillCompute] == -kNeverMs) times_ms[kPrefillCompute] = first_token->time_ms;
  if (times_ms[kTransferTail] != -kNeverMs) {
    times_ms[kPrefillCompute] = std::min(times_ms[kPrefillCompute], times_ms[kTransferTail]);
  }
  times_ms[kDelivery] = first_token_ms;
  double begin_ms = request.sent_ms;
  for (double& time_ms : std::span(times_ms).first(kTotal)) {
    const double end_ms = std::max(begin_ms, std::min(time_ms, first_token_ms));
    time_ms = end_ms - std::exchange(begin_ms, end_ms);
  }
  times_ms[kTotal] = get_ttft_ms(request);
  times_ms[kLeastPossible] = history.prefill_ms;
  return times_ms;
}

/// The slowest 1% are the turns that are furthest above their least possible time.
json::object describe_phases(std::vector<PhaseTimes> turns) {
  std::ranges::sort(turns, std::greater(), [](const PhaseTimes& times_ms) {
    return times_ms[kTotal] - times_ms[kLeastPossible];
  });
  const std::size_t slowest_count = (turns.size() + 99) / 100;
  json::object phases;
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    std::vector<double> values_ms;
    values_ms.reserve(turns.size());
    for (const PhaseTimes& times_ms : turns) values_ms.push_back(times_ms.at(phase));
    json::object summary = summarize_values(values_ms);
    summary["mean"] = compute_mean(values_ms);
    summary["slowest"] = compute_mean(std::span(values_ms).first(slowest_count));
    phases[kPhaseNames.at(phase)] = std::move(summary);
  }
  return {{"count", turns.size()}, {"phases_ms", phases}};
}

}  // namespace

json::object compute_phase_figures(std::span<const PairedTurn> turns) {
  std::vector<PhaseTimes> all;
  std::vector<PhaseTimes> affected;
  for (const PairedTurn& turn : turns) {
    if (turn.history == nullptr) continue;
    const std::optional<PhaseTimes> times_ms = compute_phase_times(*turn.history);
    if (!times_ms) continue;
    all.push_back(*times_ms);
    if (turn.is_affected()) affected.push_back(*times_ms);
  }
  return {{"all", describe_phases(std::move(all))},
          {"affected", describe_phases(std::move(affected))}};
}

}  // namespace kvhandoff::bench
