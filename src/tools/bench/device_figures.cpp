#include <algorithm>
#include <map>

#include "backends/fake/fake_model.h"
#include "tools/bench/figures.h"
#include "tools/bench/run_clock.h"

namespace kvhandoff::bench {
namespace {

namespace json = boost::json;
using check::EventRecord;
using Intervals = std::vector<std::pair<double, double>>;

struct DeviceActivity {
  /// A prompt had started and not ended.
  Intervals prefills;
  Intervals streams;
};

/// The time of the event that ends the work which `history.events[start_index]` begins. A killed
/// node writes none, so its work lasts until the request moves on.
double find_work_end_ms(const RequestHistory& history, std::size_t start_index) {
  const EventRecord& start = *history.events[start_index];
  const std::string_view end_name = start.event == "compute_start" ? "compute_end" : "decode_end";
  double move_ms = history.request->end_ms;
  for (const EventRecord* event : std::span(history.events).subspan(start_index + 1)) {
    if (event->event == end_name && event->node == start.node) return event->time_ms;
    if (event->event == "fallback" || event->event == "dispatch") {
      move_ms = std::min(move_ms, event->time_ms);
    }
  }
  return move_ms;
}

/// The share of the time after the warm-up that lies in at least one of `intervals`.
double compute_covered_share(Intervals intervals, const check::RunInfo& run) {
  std::ranges::sort(intervals);
  double covered_ms = 0;
  double position_ms = run.warmup_ms;
  for (const auto& interval : intervals) {
    const double end_ms = std::min(interval.second, run.traffic_end_ms);
    covered_ms += std::max(0.0, end_ms - std::max(interval.first, position_ms));
    position_ms = std::max(position_ms, end_ms);
  }
  return covered_ms / (run.traffic_end_ms - run.warmup_ms);
}

json::object describe_spread(std::vector<double> shares) {
  std::ranges::sort(shares);
  return {{"mean", compute_mean(shares)},          {"min", shares.front()},
          {"p10", shares[shares.size() / 10]},     {"p50", shares[shares.size() / 2]},
          {"p90", shares[shares.size() * 9 / 10]}, {"max", shares.back()}};
}

/// A device runs at full time during a prefill, and otherwise only for the steps of its streams.
json::object describe_role(const std::map<std::string_view, DeviceActivity>& devices,
                           std::size_t device_count, const check::RunInfo& run) {
  const double step_share =
      run.settings.decode_step_us / 1000 / Milliseconds(model::kDecodeStepInterval).count();
  std::vector<double> prefill_shares(device_count - std::min(device_count, devices.size()));
  std::vector<double> busy_shares = prefill_shares;
  for (const auto& [node, activity] : devices) {
    const double prefill_share = compute_covered_share(activity.prefills, run);
    Intervals intervals = activity.streams;
    intervals.insert(intervals.end(), activity.prefills.begin(), activity.prefills.end());
    const double stream_only_share = compute_covered_share(intervals, run) - prefill_share;
    prefill_shares.push_back(prefill_share);
    busy_shares.push_back(prefill_share + stream_only_share * step_share);
  }
  return {{"count", busy_shares.size()},
          {"busy_share", describe_spread(busy_shares)},
          {"prefill_share", describe_spread(prefill_shares)}};
}

}  // namespace

json::object compute_device_figures(const RunAnalysis& analysis) {
  std::map<std::string_view, DeviceActivity> ranks;
  std::map<std::string_view, DeviceActivity> workers;
  for (const RequestHistory& history : analysis.histories) {
    for (std::size_t index = 0; index < history.events.size(); ++index) {
      const EventRecord& event = *history.events[index];
      const bool is_prefill = event.event == "compute_start";
      if (!is_prefill && event.event != "first_token") continue;
      DeviceActivity& activity = (is_prefill && !event.pod.empty() ? ranks : workers)[event.node];
      (is_prefill ? activity.prefills : activity.streams)
          .emplace_back(event.time_ms, find_work_end_ms(history, index));
    }
  }
  const check::RunInfo& run = analysis.record.run;
  json::object roles;
  const bool has_compute_events = std::ranges::any_of(
      analysis.histories,
      [](const RequestHistory& history) { return history.computed_token_count.has_value(); });
  if (run.traffic_end_ms <= run.warmup_ms || !has_compute_events) return roles;
  if (!ranks.empty()) {
    const std::size_t count_per_pod =
        run.settings.sharding == "striped" ? 1 : run.settings.ranks_per_pod;
    roles["prefill"] = describe_role(ranks, run.settings.pods * count_per_pod, run);
  }
  if (!workers.empty()) roles["decode"] = describe_role(workers, run.settings.decode_workers, run);
  return roles;
}

}  // namespace kvhandoff::bench
