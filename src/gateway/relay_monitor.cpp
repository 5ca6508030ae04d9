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
  const auto is_thread_running = [&](Runtime* thread) { return is_running(*thread, now); };
  if (!needs_check(entry) ||
      std::ranges::all_of(entry.relay->get_input_threads(), is_thread_running)) {
    return true;
  }
  entry.output_silence -= kGatewayTickInterval;
  entry.client_silence -= kGatewayTickInterval;
  return false;
}

bool RelayMonitor::is_running(Runtime& relay_thread, TimePoint now) {
  Probe& probe = probes_[&relay_thread];
  if (*probe.is_pending) return now - probe.start_time < kProbeTimeout;
  if (now - probe.start_time >= kProbeTimeout) {
    *probe.is_pending = true;
    probe.start_time = now;
    relay_thread.post([is_pending = probe.is_pending] { *is_pending = false; });
  }
  return true;
}

}  // namespace kvhandoff::gateway
