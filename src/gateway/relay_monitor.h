#pragma once

#include <atomic>
#include <map>

#include "gateway/context.h"

namespace kvhandoff::gateway {

/// Keeps the ticks of requests right while relay threads have their connections.
class RelayMonitor {
 public:
  /// Call it at each tick, after the silences of `entry` have grown. It lowers them to what the
  /// relay thread has seen. It returns false, and takes the growth back, while that thread does not
  /// run: its delay is no evidence against an instance.
  [[nodiscard]] bool update_entry(RequestEntry& entry, TimePoint now);

 private:
  /// An empty task for a thread.
  struct Probe {
    std::shared_ptr<std::atomic<bool>> is_pending = std::make_shared<std::atomic<bool>>();
    TimePoint start_time{};
  };

  [[nodiscard]] bool is_running(Runtime& relay_thread, TimePoint now);

  std::map<const Runtime*, Probe> probes_;
};

}  // namespace kvhandoff::gateway
