#include "gateway/context.h"

#include "gateway/client_request.h"

namespace kvhandoff::gateway {
namespace {

/// With this many overdue requests, the bottleneck may be the gateway's own CPU. It then starts one
/// request in each pass of its event loop, so new work gets only the time that tokens and refusals
/// leave. Otherwise the passes grow, and clients queue unseen in the kernel.
constexpr std::size_t kPacingOverdueCount = 16;

}  // namespace

bool Context::try_start_request(const ClientRequest& request) {
  // The comparison baseline holds none.
  if (is_baseline) return true;
  const policy::InstanceSelector& selector = prefill_pool.get_selector();
  const std::size_t device_limit = request.get_device_limit();
  if (is_at_overdue_limit() ||
      (dispatched_count >= device_limit && selector.count_available_instances() > device_limit)) {
    return false;
  }
  if (overdue_count < kPacingOverdueCount) return true;
  schedule_release();
  return !std::exchange(has_started_in_pass, true);
}

Duration Context::estimate_hold_time(TimePoint now) const {
  if (held_requests.empty()) return {};
  const Duration time = admission.estimate_hold_time(now, held_requests.size());
  if (is_at_overdue_limit()) return time;
  // The throughput of a new gateway is that of the few devices which it uses so far.
  const std::size_t device_limit = admission.get_device_limit();
  return time * device_limit /
         std::max(device_limit, prefill_pool.get_selector().count_available_instances());
}

void Context::schedule_release() {
  if (std::exchange(is_release_scheduled, true)) return;
  release_timer->start({}, [this] {
    is_release_scheduled = has_started_in_pass = false;
    while (!held_requests.empty() && try_start_request(*held_requests.front())) {
      held_requests.front()->release_hold();
    }
  });
}

}  // namespace kvhandoff::gateway
