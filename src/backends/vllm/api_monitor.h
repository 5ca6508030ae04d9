#pragma once

#include <memory>

#include "http/client_exchange.h"
#include "library/net/periodic_timer.h"

namespace kvhandoff::vllm {

/// Finds out whether an instance's API server answers this gateway. Heartbeats cannot tell: they
/// come from other processes, start before the server listens, and go to the trackers.
///
/// It sends GET /health until the server first answers, and afterwards only while a request waits
/// for a server that has been silent. Times are counted in timer ticks, so a paused gateway reports
/// no failure.
class ApiMonitor {
 public:
  /// `on_change` runs when `is_responsive` changes. It must not destroy the monitor.
  ApiMonitor(Runtime& runtime, Address address, Task on_change);

  [[nodiscard]] const Address& get_address() const { return address_; }
  [[nodiscard]] bool is_responsive() const { return is_responsive_; }

  /// Says whether any request waits for the server.
  void set_waiting(bool is_waiting);
  /// Bytes of a response arrived.
  void record_input();
  /// A connection failed. The server is unresponsive until it passes a probe.
  void record_failure();

 private:
  void handle_tick();
  void start_probe();
  void set_responsive(bool is_responsive);

  Runtime& runtime_;
  Address address_;
  Task on_change_;
  bool is_responsive_ = false;
  bool is_waiting_ = false;
  /// Ticks since the last input or since the start of `probe_`, whichever is later.
  int silent_tick_count_ = 0;
  std::unique_ptr<http::ClientExchange> probe_;
  net::PeriodicTimer timer_;
};

}  // namespace kvhandoff::vllm
