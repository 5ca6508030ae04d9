#include "tools/check/clock_alignment.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <map>
#include <stdexcept>

#include "tools/check/request_index.h"

namespace kvhandoff::check {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
/// How fast two machines' monotonic clocks are assumed to diverge, until the pairs show more.
constexpr double kDriftRate = 100e-6;
/// The most that drift may displace an effect relative to its cause.
constexpr double kMaxDriftMs = 1024;

/// Within one attempt, the events with the first name precede those with the second.
constexpr std::array<std::pair<std::string_view, std::string_view>, 5> kCausalPairs = {{
    {"dispatch", "admit"},
    {"dispatch", "refuse"},
    {"dispatch", "offer"},
    {"offer", "transfer_start"},
    {"prefill_start", "transfer_end"},
}};

struct Reading {
  std::size_t clock_index = kReferenceClockIndex;
  double time_ms = 0;
};

/// For clocks (a, b): offset[a] - offset[b] is at most this value.
using Constraints = std::map<std::pair<std::size_t, std::size_t>, double>;

/// Its readings already include the estimated offsets, so it constrains their corrections.
class ConstraintCollector {
 public:
  ConstraintCollector(const ClockAssignment& clocks, const Record& record)
      : clocks_(clocks), record_(record), index_(record) {}

  Constraints collect_constraints() {
    for (const RequestRecord& request : record_.requests) add_request(request);
    add_first_admissions();
    return std::move(constraints_);
  }

 private:
  Reading get_reading(const EventRecord& event) const {
    const std::size_t clock_index = clocks_.clock_indices[&event - record_.events.data()];
    return {clock_index, event.time_ms + clocks_.estimated_offsets_ms[clock_index]};
  }

  void add_pair(Reading cause, Reading effect) {
    if (cause.clock_index == effect.clock_index) return;
    double& bound =
        constraints_.try_emplace({cause.clock_index, effect.clock_index}, kInfinity).first->second;
    bound = std::min(bound, effect.time_ms - cause.time_ms);
  }

  void add_request(const RequestRecord& request) {
    const RequestHistory& history = index_.get_history(request.request_id);
    const std::vector<const EventRecord*> arrivals = history.events.select_events("request");
    // With a reused id, equal attempt numbers would pair unrelated events.
    if (arrivals.size() != 1) return;
    add_pair({.time_ms = request.sent_ms}, get_reading(*arrivals.front()));
    if (request.outcome == "completed" || request.first_token_ms) {
      const Reading response{.time_ms = request.first_token_ms.value_or(request.end_ms)};
      add_pair(get_reading(*arrivals.front()), response);
      // After a second dispatch, the client's first token may come from either attempt.
      const EventRecord* first_token = history.events.find_event("first_token");
      if (first_token != nullptr && history.events.select_events("dispatch").size() == 1) {
        add_pair(get_reading(*first_token), response);
      }
    }
    for (const auto& [attempt, events] : history.attempts) add_attempt(events);
  }

  void add_attempt(const EventList& events) {
    for (const auto& [cause_name, effect_name] : kCausalPairs) {
      // The load of a second attempt or of a history does not wait for the offer.
      if (cause_name == "offer" && (events.find_event("second_attempt") != nullptr ||
                                    is_history_event(*events.get_events().front())))
        continue;
      std::vector<const EventRecord*> causes = events.select_events(cause_name);
      // After a refusal, the same attempt is dispatched to another decode worker. A striped load
      // waits only for the first rank's offer.
      if (cause_name != "prefill_start" && causes.size() > 1) {
        causes.erase(causes.begin() + 1, causes.end());
      }
      for (const EventRecord* cause : causes) {
        for (const EventRecord* effect : events.select_events(effect_name)) {
          add_pair(get_reading(*cause), get_reading(*effect));
        }
      }
    }
  }

  /// A tracker admits an incarnation after its rank started. No other pair involves one particular
  /// tracker, since everything else follows from any majority.
  void add_first_admissions() {
    std::map<std::pair<std::string_view, std::size_t>, Reading> first_starts;
    for (const EventRecord* event : index_.get_events("node_start")) {
      const Reading start = get_reading(*event);
      Reading& first =
          first_starts.try_emplace({event->node, start.clock_index}, start).first->second;
      first.time_ms = std::min(first.time_ms, start.time_ms);
    }
    // A name can move to another machine, so only an offer shows where an incarnation ran.
    std::map<std::pair<std::string_view, std::optional<std::uint64_t>>, Reading> incarnation_starts;
    for (const EventRecord* offer : index_.get_events("offer")) {
      const auto start = first_starts.find({offer->node, get_reading(*offer).clock_index});
      if (start == first_starts.end()) continue;
      incarnation_starts.try_emplace({offer->pod, offer->incarnation}, start->second);
    }
    for (const EventRecord* readmit : index_.get_events("readmit")) {
      const auto start = incarnation_starts.find({readmit->pod, readmit->incarnation});
      if (start != incarnation_starts.end()) add_pair(start->second, get_reading(*readmit));
    }
  }

  const ClockAssignment& clocks_;
  const Record& record_;
  RequestIndex index_;
  Constraints constraints_;
};

struct OffsetBounds {
  std::vector<double> lower_ms;
  std::vector<double> upper_ms;
};

/// Bellman-Ford from the reference clock, in both directions. Returns nothing if the constraints,
/// each relaxed by `drift_ms`, contradict each other.
std::optional<OffsetBounds> solve_constraints(const Constraints& constraints,
                                              std::size_t clock_count, double drift_ms) {
  OffsetBounds bounds{std::vector(clock_count, -kInfinity), std::vector(clock_count, kInfinity)};
  bounds.lower_ms[kReferenceClockIndex] = bounds.upper_ms[kReferenceClockIndex] = 0;
  for (std::size_t round = 0; round <= clock_count; ++round) {
    const OffsetBounds previous = bounds;
    for (const auto& [pair, bound_ms] : constraints) {
      const auto [cause, effect] = pair;
      const double limit_ms = bound_ms + drift_ms;
      bounds.upper_ms[cause] = std::min(bounds.upper_ms[cause], bounds.upper_ms[effect] + limit_ms);
      bounds.lower_ms[effect] =
          std::max(bounds.lower_ms[effect], bounds.lower_ms[cause] - limit_ms);
    }
    if (bounds.lower_ms == previous.lower_ms && bounds.upper_ms == previous.upper_ms) return bounds;
  }
  return std::nullopt;
}

struct Correction {
  double offset_ms = 0;
  double uncertainty_ms = 0;
};

std::vector<Correction> compute_corrections(const ClockAssignment& clocks, const Record& record) {
  const std::size_t clock_count = clocks.estimated_offsets_ms.size();
  std::vector<Correction> corrections(clock_count);
  if (clock_count == 1) return corrections;

  const Constraints constraints = ConstraintCollector(clocks, record).collect_constraints();
  // Drift can hide in message delays, so a consistent solution does not show that there was none.
  double drift_ms = 1 + kDriftRate * std::max(0.0, record.run.end_ms);
  std::optional<OffsetBounds> bounds;
  while (!(bounds = solve_constraints(constraints, clock_count, drift_ms))) {
    if ((drift_ms *= 2) <= kMaxDriftMs) continue;
    throw std::runtime_error(
        fmt::format("cannot align the nodes' clocks: effects precede their causes by more than {} "
                    "ms under any offsets, so the event files may come from different runs",
                    kMaxDriftMs));
  }
  for (std::size_t index = kReferenceClockIndex + 1; index < clock_count; ++index) {
    const double lower_ms = bounds->lower_ms[index];
    const double upper_ms = bounds->upper_ms[index];
    corrections[index] =
        std::isfinite(upper_ms - lower_ms)
            ? Correction{(lower_ms + upper_ms) / 2, (upper_ms - lower_ms) / 2 + drift_ms}
            : Correction{std::clamp(0.0, lower_ms, upper_ms), kUnboundedUncertaintyMs};
  }
  return corrections;
}

}  // namespace

void align_clocks(const ClockAssignment& clocks, Record& record) {
  const std::vector<Correction> corrections = compute_corrections(clocks, record);
  for (std::size_t index = 0; index < record.events.size(); ++index) {
    const std::size_t clock_index = clocks.clock_indices[index];
    const Correction& correction = corrections[clock_index];
    const double offset_ms = clocks.estimated_offsets_ms[clock_index] + correction.offset_ms;
    EventRecord& event = record.events[index];
    event.add_time_offset(offset_ms);
    event.uncertainty_ms = correction.uncertainty_ms;
  }
}

}  // namespace kvhandoff::check
