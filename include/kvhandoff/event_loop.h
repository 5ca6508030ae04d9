#pragma once

#include <memory>
#include <string>
#include <vector>

#include "kvhandoff/event.h"
#include "kvhandoff/runtime.h"

namespace kvhandoff {

enum class Transport { kTcp };

struct EventLoopOptions {
  /// Carries `Traffic::kData`. Both ends of a connection use the same one.
  Transport transport = Transport::kTcp;
  /// The TCP algorithm for data sockets. Empty means the host's default, except that connections
  /// over loopback use Reno, and that BBR replaces Reno only after loss or queueing. If
  /// the kernel refuses an algorithm, the host's default stays in force.
  std::string congestion_control{};
  /// The CPUs on which the I/O thread may run. Empty means those of all the process's threads, so
  /// that the thread does not inherit the one core to which OpenMP has pinned its creator. If the
  /// environment tells OpenMP to bind threads, the parent process's CPUs are added.
  std::vector<int> cpu_affinity{};
  /// Receives `lookup_failed`, `fast_path_degraded` and `task_failed` on the I/O thread.
  EventSink on_event = ignore_event;
};

/// Starts one I/O thread and returns its runtime. Destroying the runtime, from another thread, runs
/// the tasks that were already posted and joins the thread. The thread blocks all asynchronous
/// signals, SIGPIPE included. It reports an exception from a task or callback as `task_failed`,
/// and continues. Throws std::exception if `options.transport` or `options.cpu_affinity` is
/// unavailable.
[[nodiscard]] std::unique_ptr<Runtime> start_event_loop(const EventLoopOptions& options = {});

}  // namespace kvhandoff
