#include "backends/vllm/api_monitor.h"

namespace kvhandoff::vllm {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(250);
/// The silence after which a server that has requests is probed.
constexpr int kProbeDelayTicks = std::chrono::seconds(1) / kTickInterval;
/// An API server is one Python thread, which a large request can occupy for a second or more.
constexpr int kProbeTimeoutTicks = std::chrono::seconds(3) / kTickInterval;

}  // namespace

ApiMonitor::ApiMonitor(Runtime& runtime, Address address, Task on_change)
    : runtime_(runtime),
      address_(std::move(address)),
      on_change_(std::move(on_change)),
      timer_(runtime, kTickInterval, [this] { handle_tick(); }) {
  start_probe();
}

void ApiMonitor::set_waiting(bool is_waiting) {
  is_waiting_ = is_waiting;
  if (is_waiting) timer_.start();
}

void ApiMonitor::record_input() {
  if (is_responsive_) silent_tick_count_ = 0;
}

void ApiMonitor::record_failure() {
  if (!is_responsive_) return;
  set_responsive(false);
  start_probe();
}

void ApiMonitor::handle_tick() {
  ++silent_tick_count_;
  if (probe_) {
    if (silent_tick_count_ < kProbeTimeoutTicks) return;
    set_responsive(false);
    start_probe();
  } else if (!is_responsive_ || silent_tick_count_ >= kProbeDelayTicks) {
    start_probe();
  } else if (!is_waiting_) {
    silent_tick_count_ = 0;
    timer_.stop();
  }
}

void ApiMonitor::start_probe() {
  silent_tick_count_ = 0;
  timer_.start();
  const http::Request request{.method = "GET", .path = "/health"};
  probe_ = std::make_unique<http::ClientExchange>(runtime_, address_, request, [this] {
    if (!probe_->is_complete() && probe_->get_error().empty()) return;
    const bool has_passed = probe_->is_complete() && probe_->get_response().status == 200;
    probe_.reset();
    silent_tick_count_ = 0;
    set_responsive(has_passed);
  });
}

void ApiMonitor::set_responsive(bool is_responsive) {
  if (std::exchange(is_responsive_, is_responsive) != is_responsive) on_change_();
}

}  // namespace kvhandoff::vllm
