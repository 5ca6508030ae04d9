#include "gateway/context.h"

#include "gateway/client_request.h"

namespace kvhandoff::gateway {
namespace {

/// With this many overdue requests, the bottleneck may be the gateway's own CPU. It then starts one
/// request in each pass of its event loop, so new work gets only the time that tokens and refusals
/// leave. Otherwise the passes grow, and clients queue unseen in the kernel. This acts at once,
/// while the admission controller paces only a lasting starvation.
constexpr std::size_t kPacingOverdueCount = 16;
/// Among similar prompts, a higher device limit comes only from an error of the estimate.
constexpr int kPassingRatio = 2;

}  // namespace

http::RequestError create_shutdown_error() {
  return {503, "shutting_down", "", "the gateway exits before the response would end"};
}

http::Response create_response_without_retry(const http::RequestError& error) {
  if (http::Response response = error.to_response(); response.status != 503) return response;
  const std::string message = std::string(error.what()) + "; a retry can repeat its tool calls";
  return http::RequestError(424, "tools_may_have_run", "", message).to_response();
}

bool Context::try_start_request(const ClientRequest& request) {
  // The comparison baseline holds none.
  if (is_baseline) return true;
  if (is_at_overdue_limit() || is_at_device_limit(request)) return false;
  const bool has_backlog = overdue_count >= kPacingOverdueCount;
  if (has_backlog && has_started_in_pass) return false;
  if (!admission.try_start_request(runtime.get_time())) return false;
  if (has_backlog) {
    has_started_in_pass = true;
    schedule_release();
  }
  return true;
}

bool Context::is_at_device_limit(const ClientRequest& request) const {
  const std::size_t device_limit = request.get_device_limit();
  return dispatched_count >= device_limit &&
         prefill_pool.get_selector().count_available_instances() > device_limit;
}

bool Context::can_pass_held_requests(const ClientRequest& request) const {
  const ClientRequest& first = *held_requests.front();
  return kPassingRatio * request.get_prefill_time() < first.get_prefill_time() &&
         is_at_device_limit(first) && !is_at_device_limit(request);
}

ClientRequest* Context::find_next_held_request() const {
  if (held_requests.empty()) return nullptr;
  if (!is_at_device_limit(*held_requests.front())) return held_requests.front();
  const auto entry = std::ranges::find_if(held_requests, [this](const ClientRequest* request) {
    return can_pass_held_requests(*request);
  });
  return entry != held_requests.end() ? *entry : nullptr;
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
    while (ClientRequest* request = find_next_held_request()) {
      if (!try_start_request(*request)) break;
      request->release_hold();
    }
  });
}

}  // namespace kvhandoff::gateway
