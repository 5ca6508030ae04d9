#pragma once

#include <atomic>
#include <vector>

#include "gateway/context.h"
#include "library/net/starvation_detector.h"

namespace kvhandoff::gateway {

/// Keeps the ticks of requests right while relay threads have their connections.
class RelayMonitor {
 public:
  void add_thread(Runtime& relay_thread) { probes_.push_back({&relay_thread}); }
  /// Call it at each tick while there are requests. Returns whether a thread lacks CPU time.
  [[nodiscard]] bool probe_threads(TimePoint now);
  /// Call it at each tick, after the silences of `entry` have grown. It lowers them to what the
  /// relay thread has seen. It returns false, and takes the growth back, while that thread does not
  /// run: its delay is no evidence against an instance.
  [[nodiscard]] bool update_entry(RequestEntry& entry, TimePoint now);

 private:
  /// An empty task for a thread.
  struct Probe {
    Runtime* thread = nullptr;
    /// How long the task has waited, or the maximum until it runs.
    std::shared_ptr<std::atomic<Duration>> delay = std::make_shared<std::atomic<Duration>>();
    TimePoint start_time{};
    net::StarvationDetector starvation{timeouts::kMaxGatewayDelay};
  };

  [[nodiscard]] bool is_running(const Runtime* relay_thread, TimePoint now) const;

  std::vector<Probe> probes_;
};

}  // namespace kvhandoff::gateway
