#include "gateway/relay_monitor.h"

#include <algorithm>

#include "gateway/stream_relay.h"

namespace kvhandoff::gateway {
namespace {

using timeouts::kGatewayTickInterval;

/// A thread counts as running until a probe has waited for this long.
constexpr Duration kProbeTimeout = 2 * kGatewayTickInterval;

bool needs_check(const RequestEntry& entry) {
  return !entry.is_flowing() || entry.client_silence >= timeouts::kKeepAliveInterval;
}

/// The time since `time`, as the ticks since then would have counted it.
Duration count_ticks(TimePoint time, TimePoint now) {
  return (std::max(now - time, Duration{}) / kGatewayTickInterval + 1) * kGatewayTickInterval;
}

}  // namespace

bool RelayMonitor::update_entry(RequestEntry& entry, TimePoint now) {
  if (entry.relay == nullptr || !needs_check(entry)) return true;
  if (const TimePoint time = entry.relay->get_event_time(); time != TimePoint{}) {
    entry.output_silence = std::min(entry.output_silence, count_ticks(time, now));
  }
  if (const TimePoint time = entry.relay->get_output_time(); time != TimePoint{}) {
    entry.client_silence = std::min(entry.client_silence, count_ticks(time, now));
  }
  const auto is_thread_running = [&](Runtime* thread) { return is_running(thread, now); };
  if (!needs_check(entry) ||
      std::ranges::all_of(entry.relay->get_input_threads(), is_thread_running)) {
    return true;
  }
  entry.output_silence -= kGatewayTickInterval;
  entry.client_silence -= kGatewayTickInterval;
  return false;
}

bool RelayMonitor::probe_threads(TimePoint now) {
  for (Probe& probe : probes_) {
    // So a pause gives one sample, however long it is.
    const Duration delay = probe.delay->load();
    if (delay == Duration::max()) continue;
    probe.starvation.add_sample(delay);
    *probe.delay = Duration::max();
    probe.start_time = now;
    probe.thread->post(
        [thread = probe.thread, result = probe.delay, now] { *result = thread->get_time() - now; });
  }
  return std::ranges::any_of(probes_, &net::StarvationDetector::is_starved, &Probe::starvation);
}

bool RelayMonitor::is_running(const Runtime* relay_thread, TimePoint now) const {
  return std::ranges::none_of(probes_, [&](const Probe& probe) {
    return probe.thread == relay_thread && probe.delay->load() == Duration::max() &&
           now - probe.start_time >= kProbeTimeout;
  });
}

}  // namespace kvhandoff::gateway
