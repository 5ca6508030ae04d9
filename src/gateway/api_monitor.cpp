#include "gateway/api_monitor.h"

#include <fmt/format.h>

#include <utility>

#include "agent/timeouts.h"
#include "library/net/units.h"

namespace kvhandoff::gateway {
namespace {

/// Limits the probes of an API that answers them, while its requests are slow to arrive.
constexpr Duration kMinProbeInterval = std::chrono::milliseconds(200);

}  // namespace

void ApiMonitor::start_probing(http::Client& client) {
  client_ = &client;
  probe_time_.emplace();
  send_probe();
}

void ApiMonitor::stop_probing() {
  client_ = nullptr;
  probe_.reset();
  probe_time_.reset();
}

void ApiMonitor::request_probe() {
  if (!probe_time_ && backoff_time_ <= Duration::zero()) probe_time_.emplace();
}

void ApiMonitor::handle_tick(Duration timeout) {
  if (client_ == nullptr) return;
  if (backoff_time_ > Duration::zero()) backoff_time_ -= timeouts::kGatewayTickInterval;
  if (!probe_time_) return;
  *probe_time_ += timeouts::kGatewayTickInterval;
  if (*probe_time_ > timeout) {
    const bool has_connected = probe_ && probe_->has_connected();
    return finish_probe(has_connected ? State::kUnresponsive : State::kUnreachable,
                        fmt::format("no {} within {} ms", has_connected ? "answer" : "connection",
                                    net::to_milliseconds(timeout)));
  }
  if (!probe_) send_probe();
}

void ApiMonitor::send_probe() {
  probe_ = client_->start_exchange({.method = "GET", .path = "/health"},
                                   [this] { handle_probe_progress(); });
}

void ApiMonitor::handle_probe_progress() {
  if (probe_->is_complete()) return finish_probe(State::kResponsive, "");
  if (probe_->is_refused()) return finish_probe(State::kUnreachable, probe_->get_error());
  // One reset proves nothing, so the next tick tries again.
  if (!probe_->get_error().empty()) probe_.reset();
}

void ApiMonitor::finish_probe(State state, std::string failure) {
  is_refused_ = probe_ && probe_->is_refused();
  probe_.reset();
  probe_time_ = state == State::kResponsive ? std::nullopt : std::optional(Duration{});
  backoff_time_ = kMinProbeInterval;
  failure_ = std::move(failure);
  if (std::exchange(state_, state) != state) on_change_();
}

}  // namespace kvhandoff::gateway
